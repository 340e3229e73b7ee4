"""The stated links behind a gate, as places on the map."""

from collections.abc import Collection, Iterator
from typing import NamedTuple

from airfare.model.gate import GateLink, GateReport, LinkLoad
from airfare.model.tree import MAX_DEPTH, StatedLink

TAIL_MARK = " » "  # between a relay's name and its tail's. No relay's name has it, since those are ASCII.


class Branch(NamedTuple):
    places: tuple[str, ...]  # from the last relay, not counting it, to its own far end
    near: str  # the place at its near end
    link: GateLink

    @property
    def fuller(self) -> LinkLoad:
        return max(self.link.down, self.link.up, key=load_of)


def branches(gate: str, report: GateReport, relays: Collection[str]) -> Iterator[tuple[str, Branch]]:
    """Each with the name by which a stream's path has it. A link that leads to a relay is drawn as that relay's."""
    ways: dict[str | None, tuple[str, ...]] = {}
    for link in report.links:
        way = ways.get(link.parent, (gate,))
        if link.name in relays:
            ways[link.name] = (link.name,)
        elif link.is_stated:
            ways[link.name] = (*way[-MAX_DEPTH:], gate + TAIL_MARK + link.name)
            yield gate + TAIL_MARK + StatedLink(link.name).tail, Branch(ways[link.name][1:], way[-1], link)
        else:
            ways[link.name] = way


def load_of(way: LinkLoad) -> float:
    """Slow stations can fill a sector well under its capacity."""
    load = way.rate_kbps / way.capacity_kbps if way.capacity_kbps else 0
    return round(max(load, 0.95 * way.is_full), 3)
