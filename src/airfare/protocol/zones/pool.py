"""Stewards whose zones share streams pool their problems in still air, and all solve the same one.

No steward can find the best whole layers alone where large streams cross several zones. So each floods a *bulletin* to
the others, as a link-state protocol does. It lists the zone's neighbours and, while its air is still, has its part of
the problem. The pool is the zones that those lists lead to, so the bulletin of a dead steward soon counts for nothing.

A steward that has every part solves the joint problem, and gives its own streams those layers. Until then, or if the
pool is too large, it bargains. A solution sets only targets, so a stale one cannot overload a group.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from airfare.protocol.allocation import joint
from airfare.protocol.allocation.allocator import Allocator
from airfare.protocol.allocation.fallback import report_failure
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.encoding import Count, Value, encode
from airfare.protocol.worker import Worker
from airfare.protocol.zones import constants as c
from airfare.protocol.zones.advice import Adviser
from airfare.protocol.zones.courier import PageWriter
from airfare.protocol.zones.messages import Borders, Page
from airfare.protocol.zones.roll import Member


class Bulletin(Value, frozen=True):
    neighbours: tuple[Count, ...]
    part: joint.Part | None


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
    def __init__(self, zone: int, clock: Clock, allocator: Allocator) -> None:
        self._zone, self._clock, self._allocator = zone, clock, allocator
        self._agreement = allocator.agreement
        self._couriers: dict[Member, tuple[Borders, PageWriter]] = {}
        self._borders: dict[int, _Border] = {}  # by zone
        self._issues: dict[int, _Issue] = {}  # the latest of each author, the least recent first
        self._unread: dict[int, dict[int, Page]] = {}  # the pages so far of each author's next
        self._given: list[joint.Part] = []  # as of the last review, if it had them all
        self._solution: dict[int, joint.Award] | None = None  # until it has been adopted
        self._reviewed_at, self._awaited_until = -math.inf, math.inf
        self._solver = Worker(clock)  # which is not the steward's own, so that no cut waits for it
        self._review_alarm = Alarm(clock, lambda: allocator.worker.decide(self._review))
        self._solve_alarm = Alarm(clock, lambda: self._solver.decide(self._solve))
        self._adviser = Adviser(clock, allocator, self._solver)

    def close(self) -> None:
        self._adviser.close()
        self._review_alarm.cancel()
        self._solve_alarm.cancel()
        self._solver.close()

    def on_planned(self) -> None:
        if self._given and self._clock.now < self._agreement.still_at:
            self._give([])
            self._review_soon()
        elif self._borders:
            own = self._issues.get(self._zone)
            still_at = -math.inf if own and own.bulletin.part else self._agreement.still_at
            self._review_alarm.by(max(still_at, self._reviewed_at + c.RESTATE_S, self._clock.now))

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
        still_at, own = self._agreement.still_at, self._issues.get(self._zone)
        is_still = self._clock.now >= still_at
        if not is_still and self._borders:
            self._review_alarm.by(still_at)
        takes_part = is_still and bool(self._borders) and bool(self._issues or self._agreement.is_needed)
        if not (takes_part or (own and own.bulletin.part)):
            return
        zones = self._zones()
        self._publish(self._own_part() if takes_part else None)
        self._pass_on(zones)
        parts = [part for zone in sorted(zones) if (issue := self._issues.get(zone)) and (part := issue.bulletin.part)]
        if len(zones) > c.MAX_POOL_ZONES or not all(part.statement.binds for part in parts):
            self._give([])
        elif len(parts) == len(zones):
            self._awaited_until = math.inf
            self._give(parts)
        elif not self._awaits_a_successor(zones, parts):
            self._give([])
        self._adviser.consider(parts if takes_part and self._agreement.needs_advice and not self._given else [])

    def _awaits_a_successor(self, zones: list[int], parts: list[joint.Part]) -> bool:
        """A solution stands for a while if all that is missing is the first bulletin of a new steward."""
        if not self._given or len(parts) < sum(zone in self._issues for zone in zones):
            return False
        self._awaited_until = min(self._awaited_until, self._clock.now + c.FIRST_BULLETIN_S)
        if is_awaited := self._clock.now < self._awaited_until:
            self._review_alarm.by(self._awaited_until)
        return is_awaited

    def _own_part(self) -> joint.Part | None:
        """Layers that were never agreed are only a hint, so a change in them alone is not worth a bulletin."""
        own, new = self._issues.get(self._zone), self._agreement.part()
        old = own.bulletin.part if own else None
        return old if old and new and not new.is_agreed and new.statement == old.statement else new

    def _zones(self) -> list[int]:
        """Returns the pool's zones, nearest first. Of a pool that is too large, it returns enough to show that."""
        zones = [self._zone, *self._borders]
        for zone in zones:
            if len(zones) <= c.MAX_POOL_ZONES and zone != self._zone and (issue := self._issues.get(zone)):
                zones += [each for each in issue.bulletin.neighbours[: c.MAX_POOL_ZONES] if each not in zones]
        return zones

    def _publish(self, part: joint.Part | None) -> None:
        own, bulletin = self._issues.get(self._zone), Bulletin(tuple(self._borders)[: c.MAX_POOL_ZONES], part)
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

    def _give(self, parts: list[joint.Part]) -> None:
        """The last solution stands while the next is worked out, and ends as soon as a part is missing."""
        solution, self._solution = self._solution, None
        if parts != self._given:
            self._given, solution = parts, None if parts else {}
            self._solve_alarm.within(0)
        if solution is not None:
            self._agreement.adopt(solution)
            self._allocator.wake()
            self._review_soon()

    def _solve(self) -> None:
        if parts := self._given:
            try:
                solution = joint.solve(parts)
            except Exception:
                report_failure()
                solution = {}
            if parts is self._given:
                self._solution = solution
                self._review_alarm.within(0)


def _pages_of(bulletin: Bulletin, author: int, version: int) -> Iterator[Page]:
    packed = zlib.compress(encode(bulletin))
    starts = range(0, len(packed), c.PAGE_BYTES)
    for number, start in enumerate(starts):
        yield Page(0, 0, author, version, number, len(starts), packed[start : start + c.PAGE_BYTES])


def _read(pages: list[Page]) -> Bulletin:
    """A bulletin that cannot be read counts as one with no part."""
    try:
        return _decode(zlib.decompressobj().decompress(b"".join([page.text for page in pages]), c.MAX_BULLETIN_BYTES))
    except (zlib.error, DecodeError):
        return Bulletin((), None)
