"""How a guard shares its links' usable budgets among the flows that ask for more than they hold.

Rivals' links count at their budgets. The guard's own links count at what they hold, which it knows exactly.
"""

from bisect import bisect_right
from collections.abc import Sequence
from typing import NamedTuple

from airfare.protocol.kernel.budget import headroom

ROUNDING_KBPS = 1e-6


class LinkAir(NamedTuple):
    """One of the guard's links, in kbps."""

    capacity: float
    usable: float
    held: float
    groups: tuple[int, ...]


class Request(NamedTuple):
    link: int
    rates: tuple[float, ...]  # the kbps of each number of layers, from 1
    hold: int
    asked: int


def draw(links: Sequence[LinkAir], rivals: Sequence[float], requests: Sequence[Request]) -> list[int]:
    """The layers that each request may hold. `rivals` is the airtime that other guards may take in each group.

    Base layers go first, in the order given. The air of one that does not fit yet is set aside, or upper layers would
    take it as it comes free.
    """
    air = _Air(links, rivals)
    bases = [air.grant(request, request.hold, most=1) for request in requests]
    for request, hold in zip(requests, bases, strict=True):
        if not hold:
            air.take(request.link, request.rates[0])
    return [air.grant(request, hold, request.asked) for request, hold in zip(requests, bases, strict=True)]


class _Air:
    """What each of the guard's links holds, and what is taken of each group."""

    def __init__(self, links: Sequence[LinkAir], rivals: Sequence[float]) -> None:
        self._links = links
        self._held = [0.0] * len(links)
        self._taken = list(rivals)
        for number, link in enumerate(links):
            self.take(number, link.held)

    def take(self, link: int, kbps: float) -> None:
        self._held[link] += kbps
        for group in self._links[link].groups:
            self._taken[group] += kbps / self._links[link].capacity

    def grant(self, request: Request, hold: int, most: int) -> int:
        """Raises a hold as far as there is room, up to `most` layers, and returns it."""
        if hold >= most:
            return hold
        link, held, kbps = self._links[request.link], self._held[request.link], (0, *request.rates)
        others = [self._taken[group] - held / link.capacity for group in link.groups]
        affordable = kbps[hold] + headroom(link.usable, held, link.capacity, others) + ROUNDING_KBPS
        layers = min(most, bisect_right(request.rates, affordable))
        self.take(request.link, kbps[layers] - kbps[hold])
        return layers
