"""Groups: the maximal cliques of conflicting links."""

from collections.abc import Collection, Iterator, Mapping
from itertools import islice
from typing import TypeAlias
from zlib import crc32

from airfare.protocol.wire import encode, ends_of

Members: TypeAlias = tuple[int, ...]
"""A group's links, in order."""

MAX_GROUPS = 2048  # around one link; their number can grow exponentially


def groups_around(own: Collection[int], links: Collection[int], hears: Mapping[int, Collection[int]]) -> list[Members]:
    """Returns the groups among `links` that contain a link of `own`.

    Two relays count as hearing each other if either says so. A link with more than `MAX_GROUPS` groups gets a single
    group of all the links that conflict with it, which is stricter than any of them.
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
    found, done = [], 0
    for bit, link in enumerate(order):
        if link in own:
            search = _cliques(conflicts, 1 << bit, conflicts[bit] & ~done, conflicts[bit] & done)
            cliques = list(islice(search, MAX_GROUPS + 1))
            for clique in cliques if len(cliques) <= MAX_GROUPS else [conflicts[bit] | 1 << bit]:
                found.append(tuple(order[member] for member in _bits(clique)))
            done |= 1 << bit
    return found


def digest(members: Members) -> int:
    """Returns a short name for a group, which is the same at every guard."""
    return crc32(encode(members))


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
