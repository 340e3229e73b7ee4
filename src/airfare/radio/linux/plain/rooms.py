"""The parts of a gate's links that streams' upper layers leave to households. Nothing here does any I/O."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping

from msgspec.structs import replace

from airfare.model.gate import GateReport
from airfare.model.room import HouseholdsRoom
from airfare.protocol.ports import Link
from airfare.radio.linux.plain.stated import StatedTails, channel_limit, link_limit


class Rooms:
    def __init__(self) -> None:
        self._rooms: dict[int, HouseholdsRoom] = {}  # by the numbers of the limits that streams are under

    def leave(
        self,
        now: float,
        stated: StatedTails,
        report: GateReport,
        links: dict[str, Link],
        exits: Mapping[str, str],
        crossed: Iterable[str],
    ) -> dict[str, Link]:
        """`exits` has each link's interface, and `crossed` each stream's link."""
        streams = Counter[int]()
        for tail, count in Counter(crossed).items() if report.needs or self._rooms else ():
            if tail in links:
                numbers = {link_limit(exits[tail]), *(number for _, number in _limits(stated, tail, links[tail]))}
                streams.update(dict.fromkeys(numbers, count))
        used, weights = defaultdict[int, float](float), defaultdict[int, float](float)
        for name, kbps in report.limits_kbps().items() if streams else ():
            if kbps and (need := report.needs.get(name)):
                for number in link_limit(name), *map(channel_limit, stated.channels_of(name)):
                    used[number] += need.kbps / kbps
                    weights[number] += need.weight
        self._rooms = {number: self._rooms.get(number) or HouseholdsRoom() for number in streams}
        parts = {n: room.follow(now, used[n], weights[n], streams[n]) for n, room in self._rooms.items()}

        def with_room(tail: str, link: Link) -> Link:
            if part := parts.get(link_limit(exits[tail])):
                link = replace(link, ceiling_kbps=min(link.ceiling_kbps or math.inf, max((1 - part) * link.kbps, 1)))
            own = tuple((key, parts[number]) for key, number in _limits(stated, tail, link) if parts.get(number))
            return replace(link, households_parts=own)

        return {tail: with_room(tail, link) for tail, link in links.items()} if any(parts.values()) else links


def _limits(stated: StatedTails, tail: str, link: Link) -> Iterator[tuple[int, int]]:
    """Each limit's number in the link's readings, and among all the limits."""
    yield 0, link_limit(stated.name_of(tail))
    yield from ((number, number) for number, _ in link.shared_limits)
