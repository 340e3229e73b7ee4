"""Counts each stream's packets where they enter this router and where they leave it, with an nftables table."""

import contextlib
from collections import Counter
from collections.abc import Iterable, Sequence, Set

from msgspec import Struct

from airfare.radio.linux.arrival.spots import REFUSED, Point, Spot, Tally, counting_rules, quotes
from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.elements import Element
from airfare.radio.linux.datapath.nftables import offloaded_devices
from airfare.radio.linux.datapath.ruleset import NamedSet, Ruleset
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.netlink import NETFILTER

TABLE = "inet airfare_arrival"
SEGMENT_BYTES = 1500  # An offloaded packet counts as one packet for each of these.
MAX_EMPTY = 32  # An empty set is kept for the next stream of its kind, but costs packets a look-up.


class Counters:
    def __init__(self) -> None:
        self._channel = Channel(NETFILTER)
        self._table = Table(TABLE, self._channel)
        self._elements: dict[Tally, Tracked[str, str]] = {}
        self._rules: Ruleset | None = None
        self._uses: Counter[Spot] = Counter()
        self._totals: dict[str, dict[bytes, Element]] = {}  # at the last reading
        self._refused: set[Element] = set()  # likewise

    @property
    def is_failing(self) -> bool:
        return self._table.failing

    def add(self, spots: Iterable[Spot]) -> None:
        for spot in spots:
            if spot.tally not in self._elements:
                self._elements[spot.tally], self._rules = Tracked(), None
            self._uses[spot] += 1
            self._elements[spot.tally][spot.text] = ""

    def discard(self, spots: Iterable[Spot]) -> None:
        for spot in spots:
            self._uses[spot] -= 1
            if not self._uses[spot]:
                del self._uses[spot], self._elements[spot.tally][spot.text]

    async def write(self, mesh: Sequence[str]) -> None:
        """A relay that has never carried a stream needs no table, and its packets meet no rules."""
        if sum(not each for each in self._elements.values()) > MAX_EMPTY:
            self._elements, self._rules = {tally: each for tally, each in self._elements.items() if each}, None
        if self._rules is None:
            sets = {tally.name: NamedSet(tally.declaration, each) for tally, each in self._elements.items()}
            self._rules = counting_rules(self._elements) | Ruleset(sets=sets)
        if self._uses or self._table.is_loaded:
            await self._table.apply(Ruleset.for_mesh(mesh) | self._rules)

    async def read(self) -> "Reading | None":
        """None if another program has disturbed the counters."""
        totals = {}
        with contextlib.suppress(OSError):
            # What has left is read last, so that it includes all that was counted before.
            for tally in sorted(self._elements, key=lambda each: each.point in (Point.LEFT, Point.EXITED)):
                if self._elements[tally] and tally.point is not Point.WATCHED:
                    totals[tally.name] = {each.key: each for each in await self._table.read(tally.name)}
            refused = await self._newly_refused()
            if not await self._table.has_other_rules():
                before, self._totals = self._totals, totals
                return Reading(before, totals, refused, is_partial=bool(await self._channel.read(offloaded_devices)))
        self._totals = {}
        await self._table.check()
        return None

    async def _newly_refused(self) -> set[tuple[str, bytes]]:
        """They matter only before a tail."""
        tailed = {tally.version for tally, each in self._elements.items() if each and tally.point is Point.RETURNED}
        before, self._refused = self._refused, {e for each in tailed for e in await self._table.read(REFUSED[each])}
        return {quote for each in self._refused - before for quote in quotes(each.key)}

    async def check(self) -> None:
        await self._table.check()

    async def remove(self) -> None:
        await self._table.remove()


class Count(Struct, frozen=True, gc=False):
    packets: int = 0
    bytes: int = 0


NOTHING = Count()


class Reading(Struct, frozen=True):
    before: dict[str, dict[bytes, Element]]
    after: dict[str, dict[bytes, Element]]
    refused: Set[tuple[str, bytes]]  # the `Key.quote` of each stream about whose packets a new error has come
    is_partial: bool  # A flowtable takes packets past the counters, but only those that the firewall has let through.

    def count(self, spot: Spot) -> Count | None:
        """Since the last reading. None if it is new, or has been made anew."""
        try:
            before, after = self.before[spot.set_name][spot.packed], self.after[spot.set_name][spot.packed]
        except KeyError:
            return None
        if after.packets == before.packets:
            return NOTHING
        packets, size = after.packets - before.packets, after.bytes - before.bytes
        return None if packets < 0 else Count(max(packets, size // SEGMENT_BYTES), size)

    def least_packets(self, spot: Spot) -> int:
        """An offloaded or reassembled packet counts as one."""
        before, after = (each.get(spot.set_name, {}).get(spot.packed) for each in (self.before, self.after))
        return max(after.packets - before.packets, 0) if before and after else 0

    def packets(self, spot: Spot | None) -> int:
        return count.packets if spot and (count := self.count(spot)) else 0

    def total(self, spots: Iterable[Spot]) -> Count:
        counts = [count for each in spots if (count := self.count(each))]
        return Count(sum(each.packets for each in counts), sum(each.bytes for each in counts))
