"""Groups: the maximal cliques of conflicting links."""

from collections.abc import Collection, Iterator, Mapping
from functools import reduce
from itertools import islice
from operator import or_
from typing import TypeAlias
from zlib import crc32

from airfare.protocol.encoding import LINK_BYTES, ends_of

Members: TypeAlias = tuple[int, ...]
"""A group's links, in order."""

MAX_GROUPS = 2048  # around one link; their number can grow exponentially
MAX_BRANCHES = 2048  # in one search for the heaviest of them, which is NP-hard


class Cover(tuple[int, ...]):
    """A link and all its rivals, which stand in for its groups if it has too many.

    Their airtimes add up to more than any of those groups takes. So a cover limits upper layers as a group does, which
    wastes air. It refuses and preempts nobody: the `heaviest` groups do that (`guarding/covers.py`).
    """

    link: int
    conflicts: dict[int, int]  # by link: its rivals, as a mask of `bits`
    bits: dict[int, int]  # by link
    gave_up = False  # whether a search has, so that a heavier group may have been missed

    def heaviest(self, airtimes: Mapping[int, float]) -> tuple[Members, float]:
        """Returns the group whose links have the most airtime, and that airtime. It is found by branch and bound."""
        rivals = sorted(set(self) - {self.link}, key=lambda link: (-airtimes[link], link))
        best: tuple[Members, float] = (self.link,), -1
        stack: list[tuple[Members, float, list[int]]] = [((self.link,), airtimes[self.link], rivals)]
        for _ in range(MAX_BRANCHES):
            if not stack:
                break
            clique, airtime, candidates = stack.pop()
            if airtime + self._bound(candidates, airtimes) <= best[1] + 1e-12:
                continue
            if not candidates:
                best = tuple(sorted(clique)), airtime
                continue
            first, *rest = candidates
            beside_first = [link for link in rest if self.conflicts[first] & self.bits[link]]
            if len(beside_first) < len(rest):
                stack.append((clique, airtime, rest))
            stack.append(((*clique, first), airtime + airtimes[first], beside_first))
        self.gave_up |= bool(stack)
        return best

    def _bound(self, links: list[int], airtimes: Mapping[int, float]) -> float:
        """Returns a bound on the airtime of any clique among these links, which come heaviest first.

        It colours the links greedily. Links of one colour do not conflict, so a clique has at most one of each.
        """
        colours: list[int] = []
        most = 0.0
        for link in links:
            free = next((n for n, colour in enumerate(colours) if not colour & self.conflicts[link]), len(colours))
            if free == len(colours):
                colours.append(0)
                most += airtimes[link]
            colours[free] |= self.bits[link]
        return most


def groups_around(own: Collection[int], links: Collection[int], hears: Mapping[int, Collection[int]]) -> list[Members]:
    """Returns the groups among `links` that contain a link of `own`, or a `Cover` for one with over `MAX_GROUPS`.

    Two relays count as hearing each other if either says so.
    """
    order = sorted(links)
    touching: dict[int, int] = {}  # sets of links are bit masks
    for bit, link in enumerate(order):
        for end in ends_of(link):
            touching[end] = touching.get(end, 0) | 1 << bit
    near = dict(touching)
    for relay, at_relay in touching.items():
        for other in hears.get(relay, ()):
            if other in touching:
                near[relay] |= touching[other]
                near[other] |= at_relay
    conflicts = [reduce(or_, map(near.__getitem__, ends_of(link))) & ~(1 << bit) for bit, link in enumerate(order)]

    def members(mask: int) -> Members:
        return tuple(order[bit] for bit in _bits(mask))

    found: list[Members] = []
    done = 0
    for bit, link in enumerate(order):
        if link in own:
            search = _cliques(conflicts, 1 << bit, conflicts[bit] & ~done, conflicts[bit] & done)
            if len(cliques := list(islice(search, MAX_GROUPS + 1))) <= MAX_GROUPS:
                found += map(members, cliques)
                done |= 1 << bit
            else:
                cover = Cover(members(conflicts[bit] | 1 << bit))
                cover.link, cover.conflicts = link, dict(zip(order, conflicts, strict=True))
                cover.bits = {each: 1 << place for place, each in enumerate(order)}
                found.append(cover)
    return found


def digest(members: Members) -> int:
    """Returns a short name for a group, which is the same at every guard."""
    return crc32(b"".join([link.to_bytes(LINK_BYTES) for link in members]))


def _cliques(conflicts: list[int], clique: int, candidates: int, excluded: int) -> Iterator[int]:
    """Yields the maximal cliques by the Bron-Kerbosch algorithm, with Tomita's choice of pivot.

    Candidates that conflict with all the others, as they do at a hub, join the clique at once.
    """
    stack = [(clique, candidates, excluded)]
    while stack:
        clique, candidates, excluded = stack.pop()
        if any(not candidates & ~conflicts[bit] for bit in _bits(excluded)):
            continue
        for bit in _bits(candidates):
            if candidates & ~conflicts[bit] == 1 << bit:
                clique, candidates, excluded = clique | 1 << bit, candidates ^ 1 << bit, excluded & conflicts[bit]
        if not candidates | excluded:
            yield clique
            continue
        _, pivot = max(((conflicts[bit] & candidates).bit_count(), bit) for bit in _bits(candidates | excluded))
        for bit in _bits(candidates & ~conflicts[pivot]):
            stack.append((clique | 1 << bit, candidates & conflicts[bit], excluded & conflicts[bit]))
            candidates ^= 1 << bit
            excluded |= 1 << bit


def _bits(mask: int) -> Iterator[int]:
    while mask:
        yield (mask & -mask).bit_length() - 1
        mask &= mask - 1
