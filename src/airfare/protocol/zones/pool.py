"""Stewards whose zones share streams tell each other their problems in still air, and each works out advice from those.

No steward can find the best whole layers alone where large streams cross several zones. So each floods a *bulletin* to
the others, as a link-state protocol does. It lists the zone's neighbours and, while its air is still, has its part of
the problem. The pool is the zones that those lists lead to, so the bulletin of a dead steward soon counts for nothing.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from airfare.protocol.allocation.allocator import Allocator
from airfare.protocol.allocation.statement import Statement
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.encoding import Count, Value, encode
from airfare.protocol.zones import constants as c
from airfare.protocol.zones.advice import Adviser, Solver
from airfare.protocol.zones.courier import PageWriter
from airfare.protocol.zones.messages import Borders, Page
from airfare.protocol.zones.roll import Member


class Bulletin(Value, frozen=True):
    neighbours: tuple[Count, ...]
    statement: Statement | None


_decode = msgpack.Decoder(Bulletin).decode


class _Issue(NamedTuple):
    """One version of a zone's bulletin."""

    version: int
    bulletin: Bulletin
    pages: list[Page]


class _Border(NamedTuple):
    """The way to a neighbouring zone's steward."""

    courier: Member
    membership: int  # the courier's, in that zone
    versions: dict[int, int]  # of the bulletins that have crossed it, by their authors


class Pool:
    def __init__(self, zone: int, clock: Clock, allocator: Allocator, solver: Solver) -> None:
        self._zone, self._clock = zone, clock
        self._pooling = allocator.pooling
        self._couriers: dict[Member, tuple[Borders, PageWriter]] = {}
        self._borders: dict[int, _Border] = {}  # by zone
        self._issues: dict[int, _Issue] = {}  # the latest of each author, the least recent first
        self._unread: dict[int, dict[int, Page]] = {}  # the pages so far of each author's next
        self._reviewed_at = -math.inf
        self._review_alarm = Alarm(clock, lambda: allocator.worker.decide(self._review))
        self._adviser = Adviser(clock, allocator, solver)

    def close(self) -> None:
        self._adviser.close()
        self._review_alarm.cancel()

    def on_planned(self) -> None:
        if self._borders:
            still_at = -math.inf if self._has_stated else self._pooling.still_at
            self._review_alarm.by(max(still_at, self._reviewed_at + c.RESTATE_S, self._clock.now))

    @property
    def _has_stated(self) -> bool:
        own = self._issues.get(self._zone)
        return own is not None and own.bulletin.statement is not None

    def on_borders(self, member: Member, borders: Borders | None) -> None:
        old = self._couriers.pop(member, None)
        if borders:
            self._couriers[member] = borders, old[1] if old else PageWriter(member.mailbox)
        if old or borders:
            self._choose_couriers()
            self._review_soon()

    def on_page(self, page: Page) -> None:
        known = self._issues.get(page.author)
        if page.author != self._zone and not (known and known.version >= page.version):
            self._collect(page)
        if (border := self._borders.get(page.neighbour)) and page.author in self._issues:
            border.versions[page.author] = max(border.versions.get(page.author, 0), page.version)

    def _choose_couriers(self) -> None:
        """Keeps each courier for as long as it can, and otherwise takes the nearest."""
        ways: defaultdict[int, list[tuple[Member, int]]] = defaultdict(list)
        for member in sorted(self._couriers, key=lambda member: member.delay_s):
            for zone, membership in self._couriers[member][0].memberships:
                ways[zone].append((member, membership))
        ways.pop(self._zone, None)
        kept = {zone: old for zone, old in self._borders.items() if (old.courier, old.membership) in ways.get(zone, ())}
        self._borders = {zone: kept.get(zone) or _Border(*ways[zone][0], {}) for zone in sorted(ways)}

    def _collect(self, page: Page) -> None:
        unread = self._unread.setdefault(page.author, {})
        if page.version >= unread.get(page.number, page).version:
            unread[page.number] = page
        pages = [unread[n] for n in range(page.count) if n in unread and unread[n].version == page.version]
        if len(pages) == page.count:
            del self._unread[page.author]
            self._issues.pop(page.author, None)
            self._issues[page.author] = _Issue(page.version, _read(pages), pages)
            self._review_soon()
        elif len(self._unread) > c.MAX_BULLETINS:
            del self._unread[next(iter(self._unread))]

    def _review_soon(self) -> None:
        self._review_alarm.by(max(self._reviewed_at + c.POOL_GAP_S, self._clock.now))

    def _review(self) -> None:
        self._reviewed_at = self._clock.now
        still_at = self._pooling.still_at
        is_still = self._clock.now >= still_at
        if not is_still and self._borders:
            self._review_alarm.by(still_at)
        takes_part = is_still and bool(self._borders) and bool(self._issues or self._pooling.is_needed)
        if not (takes_part or self._has_stated):
            return
        zones = self._zones()
        self._publish(self._pooling.statement() if takes_part else None)
        self._pass_on(zones)
        bulletins = [self._issues[zone].bulletin for zone in sorted(zones) if zone in self._issues]
        statements = [bulletin.statement for bulletin in bulletins if bulletin.statement]
        self._adviser.consider(statements if takes_part and self._pooling.needs_advice else [])

    def _zones(self) -> list[int]:
        """Returns the pool's zones, nearest first, up to about `MAX_POOL_ZONES`."""
        zones = [self._zone, *self._borders]
        for zone in zones:
            if len(zones) <= c.MAX_POOL_ZONES and zone != self._zone and (issue := self._issues.get(zone)):
                zones += [each for each in issue.bulletin.neighbours[: c.MAX_POOL_ZONES] if each not in zones]
        return zones

    def _publish(self, statement: Statement | None) -> None:
        own, bulletin = self._issues.get(self._zone), Bulletin(tuple(self._borders)[: c.MAX_POOL_ZONES], statement)
        if not (own and own.bulletin == bulletin):
            version = own.version + 1 if own else 1
            pages = list(_pages_of(bulletin, self._zone, version))
            if len(pages) > c.MAX_PAGES:
                self._publish(None)
            else:
                self._issues[self._zone] = _Issue(version, bulletin, pages)

    def _pass_on(self, zones: list[int]) -> None:
        """A zone's own neighbours have its bulletins from itself."""
        for author in filter(self._issues.__contains__, zones):
            version, bulletin, pages = self._issues[author]
            served = () if author == self._zone else (author, *bulletin.neighbours)
            for zone, border in self._borders.items():
                if zone not in served and border.versions.get(author, 0) < version:
                    border.versions[author] = version
                    for page in pages:
                        self._couriers[border.courier][1].put(replace(page, neighbour=zone))
        for author in [each for each in self._issues if each not in zones][: -c.MAX_BULLETINS]:
            del self._issues[author]
            for border in self._borders.values():
                border.versions.pop(author, None)


def _pages_of(bulletin: Bulletin, author: int, version: int) -> Iterator[Page]:
    packed = zlib.compress(encode(bulletin))
    starts = range(0, len(packed), c.PAGE_BYTES)
    for number, start in enumerate(starts):
        yield Page(0, 0, author, version, number, len(starts), packed[start : start + c.PAGE_BYTES])


def _read(pages: list[Page]) -> Bulletin:
    """A bulletin that cannot be read counts as one with no statement."""
    try:
        return _decode(zlib.decompressobj().decompress(b"".join([page.text for page in pages]), c.MAX_BULLETIN_BYTES))
    except (zlib.error, DecodeError):
        return Bulletin((), None)
