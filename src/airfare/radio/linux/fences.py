"""Gives each interface's `Fence` its load and its neighbours' bids, and turns its share of the air into a pace.

HTB counts bytes, and a byte takes more airtime on a slower link. So where a radio's links differ, its pace follows the
mix of neighbours to which it has just been sending.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from statistics import median_low

from msgspec import Struct

from airfare.protocol.ports import Crossing, LinkUse
from airfare.radio.fence import Bid, Load
from airfare.radio.linux.interface import Interface
from airfare.radio.linux.shaping.pace import PACE_HEADERS, is_household

NO_BID = Bid()
LEAST_PACE_KBPS = 128
"""Control traffic ignores the pace, but HTB charges for it. Under a lower one, that debt could last for a minute."""
COUNT_S, COUNT_S_PER_LINK = 0.1, 0.002  # between readings of that mix. A hub reads it less often, to bound the cost.
ASSUMED_KBPS = (
    64  # This much is added to the mix on the median link, which thus stands for traffic that has yet to come.
)


class _Carried(Struct):
    """The streams on one link."""

    granted_kbps: float = 0  # to apps
    borrowers: int = 0
    is_fragile: bool = False


class _Sent(Struct):
    """What one radio has just been sending, in payload."""

    granted_kbps: float = 0  # within apps' grants and their margin
    unused: float = 0  # the airtime of the rest of those
    other: float = 0  # the airtime of all else
    other_link_kbps: float = 0  # the rate at which that would fill the air


class Fences:
    def __init__(self, interfaces: Sequence[Interface]) -> None:
        self._interfaces = interfaces
        self._carried: dict[str, _Carried] = {}  # by neighbour
        self._reserved_kbps: dict[str, float] = {}  # likewise, as of the last survey
        self._mixes: dict[Interface, dict[str, float]] = {}  # the kbps to each neighbour, where they must be counted
        self._has_mixes = asyncio.Event()

    async def keep_counting(self, sent_kbps: Callable[[str], Awaitable[Mapping[bytes, float]]]) -> None:
        """Runs for ever. `sent_kbps` reads an interface's rates by MAC address."""
        while await self._has_mixes.wait():
            for interface, mix in list(self._mixes.items()):
                by_mac = await sent_kbps(interface.settings.name)
                mix.clear()
                mix.update((each.name, kbps) for each in interface.heard if (kbps := by_mac.get(each.mac)))
            await asyncio.sleep(max(COUNT_S, COUNT_S_PER_LINK * sum(len(each.heard) for each in self._mixes)))
            if not self._mixes:
                self._has_mixes.clear()

    def lag_behind(self, uses: Mapping[str, LinkUse]) -> bool:
        """Whether a reservation has leapt since the last call, so that a sender may be waiting for the fences."""
        before = self._reserved_kbps
        self._reserved_kbps = {name: use.reserved_kbps for name, use in uses.items() if not use.lent}
        return any(
            kbps - before.get(name, 0) > each.fence.step_share * each.radio_kbps[name]
            for name, kbps in self._reserved_kbps.items() - before.items()
            for each in self._interfaces
            if name in each.radio_kbps
        )

    def note(self, crossings: Sequence[Crossing]) -> None:
        """A stream that is stalled or preempted sends nothing, so it must not hold anyone back."""
        running = [each for each in crossings if each.layers]
        self._carried = {each.next_hop: _Carried() for each in running}
        for each in running:
            carried = self._carried[each.next_hop]
            carried.granted_kbps += 0 if is_household(each.borrows, each.base_kbps) else each.kbps
            carried.borrowers += each.borrows
            carried.is_fragile |= not each.borrows

    def pace_kbps(self, now: float, interface: Interface) -> float | None:
        """Moves the interface's fence, and returns how fast it may send. None means as fast as it can."""
        links, fence, fastest_kbps = interface.radio_kbps, interface.fence, interface.fastest_kbps()
        carried = [(each, links[name]) for name, each in self._carried.items() if name in links]
        granted_kbps = sum(each.granted_kbps for each, _ in carried)
        sent = self._sent(interface, granted_kbps)
        load = Load(
            other=sent.other,
            reserved=sum(each.granted_kbps / kbps for each, kbps in carried if kbps),
            borrowers=sum(each.borrowers for each, _ in carried),
            is_fragile=any(each.is_fragile for each, _ in carried),
        )
        fence.step(now, load, list(self._bids_around(now, interface)) if links else ())
        interface.neighbourhood.discovery.announce(fence.bid)
        if fence.spare is None or not interface.settings.pace or interface.unmeasured():
            self._mixes.pop(interface, None)
            return interface.pace_kbps()
        if interface not in self._mixes and min(links.values()) < fastest_kbps:
            self._mixes[interface] = {}
            self._has_mixes.set()
        kbps = sent.granted_kbps + (fence.spare + sent.unused) * sent.other_link_kbps
        return min(max(kbps, fence.margin * granted_kbps, LEAST_PACE_KBPS), fastest_kbps)

    def _sent(self, interface: Interface, granted_kbps: float) -> _Sent:
        links, margin = interface.radio_kbps, interface.fence.margin
        median_kbps = median_low(links.values()) if links and interface.fence.bid else interface.fastest_kbps()
        if not (mix := self._mixes.get(interface)):
            other_kbps = max(interface.sent_kbps / PACE_HEADERS - margin * granted_kbps, 0)
            return _Sent(margin * granted_kbps, 0, other_kbps / max(median_kbps, 1), median_kbps)
        sent, other_kbps = _Sent(), 0.0
        for name in mix.keys() | self._carried.keys():
            if link_kbps := links.get(name):
                kbps = mix.get(name, 0) / PACE_HEADERS
                allowed_kbps = margin * self._carried[name].granted_kbps if name in self._carried else 0
                sent.granted_kbps += min(kbps, allowed_kbps)
                sent.unused += max(allowed_kbps - kbps, 0) / link_kbps
                sent.other += max(kbps - allowed_kbps, 0) / link_kbps
                other_kbps += max(kbps - allowed_kbps, 0)
        sent.other_link_kbps = (other_kbps + ASSUMED_KBPS) / (sent.other + ASSUMED_KBPS / max(median_kbps, 1))
        return sent

    def _bids_around(self, now: float, interface: Interface) -> Iterator[Bid]:
        """Two radios of one relay that are on the same channel share the air, with all that either of them hears."""
        for each in self._interfaces:
            if each is interface or (each.channel is not None and each.channel == interface.channel):
                if each is not interface:
                    yield each.fence.bid or NO_BID
                for neighbour in each.neighbours.values():
                    yield (neighbour.bid and neighbour.standing_bid(now)) or NO_BID
