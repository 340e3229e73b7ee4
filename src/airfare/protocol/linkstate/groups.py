"""Groups: the maximal cliques of conflicting links."""

from collections.abc import Callable, Collection, Iterator, Mapping
from functools import partial
from itertools import islice
from typing import TypeAlias
from zlib import crc32

from airfare.protocol.constants import RESUME_LIMIT
from airfare.protocol.wire import encode, ends_of

Members: TypeAlias = tuple[int, ...]
"""A group's links, in order."""

MAX_GROUPS = 2048  # around one link; their number can grow exponentially


class Cover(tuple[int, ...]):
    """A link and all its rivals, which stand in for its groups if it has too many.

    Their airtimes add up to more than any of those groups takes. So a cover limits raises and upper layers as a group
    does, which wastes air, but it preempts no stream.
    """


def groups_around(
    own: Collection[int],
    links: Collection[int],
    hears: Mapping[int, Collection[int]],
    seats: Callable[[int], float] = lambda link: 0,
) -> list[Members]:
    """Returns the groups among `links` that contain a link of `own`.

    Two relays count as hearing each other if either says so. A link with more than `MAX_GROUPS` groups gets a `Cover`,
    and only those groups that may have to preempt a stream, given the airtime of the `seats` on each link. If even
    those are too many to find, all its rivals count as one group, which is stricter than any of them.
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
    conflicts = [(near[a] | near[b]) & ~(1 << bit) for bit, (a, b) in enumerate(map(ends_of, order))]

    def members(mask: int) -> Members:
        return tuple(order[bit] for bit in _bits(mask))

    def is_roomy(mask: int) -> bool:
        return _most_airtime(conflicts, {bit: seats(order[bit]) for bit in _bits(mask)}) <= RESUME_LIMIT

    found: list[Members] = []
    done = 0
    for bit, link in enumerate(order):
        if link in own:
            search = partial(_cliques, conflicts, 1 << bit, conflicts[bit] & ~done, conflicts[bit] & done)
            everyone = members(conflicts[bit] | 1 << bit)
            if len(cliques := list(islice(search(), MAX_GROUPS + 1))) <= MAX_GROUPS:
                found += map(members, cliques)
            elif len(cliques := list(islice(search(is_roomy), MAX_GROUPS + 1))) <= MAX_GROUPS:
                found += [Cover(everyone), *map(members, filter(None, cliques))]
            else:
                found.append(everyone)
            done |= 1 << bit
    return found


def digest(members: Members) -> int:
    """Returns a short name for a group, which is the same at every guard."""
    return crc32(encode(members))


def _cliques(
    conflicts: list[int], clique: int, candidates: int, excluded: int, skip: Callable[[int], bool] | None = None
) -> Iterator[int]:
    """Yields the maximal cliques by the Bron-Kerbosch algorithm, with Tomita's choice of pivot.

    Candidates that conflict with all the others, as they do at a hub, join the clique at once. It does not look
    among links for which `skip` is true, and yields 0 in their place, so that the caller can count the work.
    """
    stack = [(clique, candidates, excluded)]
    while stack:
        clique, candidates, excluded = stack.pop()
        if any(not candidates & ~conflicts[bit] for bit in _bits(excluded)):
            continue
        if skip and skip(clique | candidates):
            yield 0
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


def _most_airtime(conflicts: list[int], airtimes: Mapping[int, float]) -> float:
    """Returns a bound on the airtime of any clique among these links, which is exact if they are a clique.

    It colours the links greedily. Links of one colour do not conflict, so a clique has at most one of each.
    """
    colours: list[int] = []
    most = 0.0
    for bit in sorted(airtimes, key=lambda bit: -airtimes[bit]):
        free = next((n for n, colour in enumerate(colours) if not colour & conflicts[bit]), len(colours))
        if free == len(colours):
            colours.append(0)
            most += airtimes[bit]
        colours[free] |= 1 << bit
    return most


def _bits(mask: int) -> Iterator[int]:
    while mask:
        yield (mask & -mask).bit_length() - 1
        mask &= mask - 1
