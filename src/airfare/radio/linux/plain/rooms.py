"""The parts of a gate's links that streams' upper layers leave to households. Nothing here does any I/O."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping

from msgspec.structs import replace

from airfare.model.gate import Need
from airfare.model.room import HouseholdsRoom
from airfare.protocol.ports import Link
from airfare.radio.linux.plain.stated import StatedTails, channel_limit, link_limit


class Rooms:
    def __init__(self) -> None:
        self.needs: Mapping[str, Need] = {}  # by link, as the gate has last reported
        self._rooms: dict[int, HouseholdsRoom] = {}  # by the numbers of the limits that streams are under

    def leave(self, now: float, stated: StatedTails, links: dict[str, Link], crossed: Iterable[str]) -> dict[str, Link]:
        """`crossed` has the link of each stream."""
        streams = Counter[int]()
        for tail, count in Counter(crossed).items():
            if tail in links:
                streams.update(dict.fromkeys({number for _, number in _limits(stated, tail, links[tail])}, count))
        used, weights = defaultdict[int, float](float), defaultdict[int, float](float)
        for name, need in self.needs.items() if streams else ():
            for number in link_limit(name), *map(channel_limit, stated.channels_of(name)):
                used[number] += need.part
                weights[number] += need.weight
        self._rooms = {number: self._rooms.get(number) or HouseholdsRoom() for number in streams}
        parts = {n: room.follow(now, used[n], weights[n], streams[n]) for n, room in self._rooms.items()}

        def with_parts(tail: str, link: Link) -> Link:
            own = tuple((key, parts[number]) for key, number in _limits(stated, tail, link) if parts.get(number))
            return replace(link, households_parts=own)

        return {tail: with_parts(tail, link) for tail, link in links.items()} if any(parts.values()) else links


def _limits(stated: StatedTails, tail: str, link: Link) -> Iterator[tuple[int, int]]:
    """Each limit's number in the link's readings, and among all the limits."""
    yield 0, link_limit(stated.name_of(tail))
    yield from ((number, number) for number, _ in link.shared_limits)
