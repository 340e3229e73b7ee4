"""Shares a guard's usable link budgets among the flows that ask for more than they have reserved.

Rival guards' links count at their budgets. The guard's own links count at their reservations, which it knows exactly.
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
    reserved: float
    groups: tuple[int, ...]


class ReservationRequest(NamedTuple):
    link: int
    rates: tuple[float, ...]  # the kbps of each number of layers, from 1
    reservation: int
    requested: int


def draw(links: Sequence[LinkAir], rivals: Sequence[float], requests: Sequence[ReservationRequest]) -> list[int]:
    """Returns the layers that each request may reserve.

    `rivals` is the airtime that other guards may take in each group. Base layers go first, in the order given. Airtime
    is set aside for a base layer that does not fit yet, because upper layers would otherwise take it as it comes free.
    """
    air = _Air(links, rivals)
    bases = [air.grant(request, request.reservation, most=1) for request in requests]
    for request, reservation in zip(requests, bases, strict=True):
        if not reservation:
            air.take(request.link, request.rates[0])
    return [
        air.grant(request, reservation, request.requested) for request, reservation in zip(requests, bases, strict=True)
    ]


class _Air:
    """Tracks the kbps reserved on each of the guard's links, and the airtime taken in each group."""

    def __init__(self, links: Sequence[LinkAir], rivals: Sequence[float]) -> None:
        self._links = links
        self._reserved = [0.0] * len(links)
        self._taken = list(rivals)
        for number, link in enumerate(links):
            self.take(number, link.reserved)

    def take(self, link: int, kbps: float) -> None:
        self._reserved[link] += kbps
        for group in self._links[link].groups:
            self._taken[group] += kbps / self._links[link].capacity

    def grant(self, request: ReservationRequest, reservation: int, most: int) -> int:
        """Raises a reservation as far as there is room, up to `most` layers, and returns it."""
        if reservation >= most:
            return reservation
        link, reserved, kbps = self._links[request.link], self._reserved[request.link], (0, *request.rates)
        others = [self._taken[group] - reserved / link.capacity for group in link.groups]
        affordable = kbps[reservation] + headroom(link.usable, reserved, link.capacity, others) + ROUNDING_KBPS
        layers = min(most, bisect_right(request.rates, affordable))
        self.take(request.link, kbps[layers] - kbps[reservation])
        return layers
