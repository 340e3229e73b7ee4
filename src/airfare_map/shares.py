"""Shares the map's memory among relays of which any may lie.

A liar can invent any number of names and addresses, but the map learns of them all through that liar. So each relay has
a *sponsor*, the relay through which it was found, and what a sponsor has brought in counts against the sponsor's share.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping

Sponsors = Mapping[str, str | None]
"""Each relay's sponsor, in the order in which the relays were found. There are no cycles."""


def over_their_share(sponsors: Sponsors, sizes: Mapping[str, int], budget: int) -> Iterator[str]:
    """Yields the relays that must shrink if all are to fit in the budget.

    A share is divided max-min fairly between a relay and those that it sponsors, each with all that they sponsor in
    turn. Where it does not divide evenly, the relay itself comes first, and then those that were found first.
    """
    sponsored: dict[str | None, list[str]] = defaultdict(list)
    for name, sponsor in sponsors.items():
        sponsored[sponsor].append(name)
    downward: list[str | None] = [None]
    for each in downward:
        downward += sponsored[each]
    totals: dict[str | None, int] = {}
    for each in reversed(downward):
        totals[each] = sizes.get(each or "", 0) + sum(totals[name] for name in sponsored[each])
    shares: dict[str | None, int] = {None: budget}
    for each in downward:
        size = sizes.get(each or "", 0)
        own, *theirs = _divide(shares[each], [size, *(totals[name] for name in sponsored[each])])
        shares.update(zip(sponsored[each], theirs, strict=True))
        if each is not None and own < size:
            yield each


def is_found_through(sponsors: Sponsors, name: str | None, other: str) -> bool:
    while name is not None and name != other:
        name = sponsors[name]
    return name is not None


def _divide(whole: int, wants: list[int]) -> list[int]:
    parts = [0] * len(wants)
    for served, place in enumerate(sorted(range(len(wants)), key=wants.__getitem__)):
        parts[place] = min(wants[place], -(-whole // (len(wants) - served)))
        whole -= parts[place]
    return parts
