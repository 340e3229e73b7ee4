"""Checks the real `kernel.reservations.draw`: a guard of two links raises reservations beside other links' load.

Each link has a group of its own, and they share a third. Amounts are whole units, and the second link is twice as fast.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import product
from typing import NamedTuple

from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.kernel.reservations import LinkAir, ReservationRequest, draw

GROUPS = (0, 2), (1, 2)  # the groups of each link
SPEEDS = 1, 2
RATES = 2, 3, 5  # an upper layer is smaller than a base layer, so it could slip in ahead of one
ROOM = 6  # the airtime of a group, in units of the slower link


class World(NamedTuple):
    reservations: tuple[int, ...]  # of each flow, in layers
    usable: tuple[int, ...]  # the usable budget of each link
    rivals: tuple[int, ...]  # the airtime that other links take in each group


@dataclass(frozen=True)
class Guard:
    flows: tuple[int, ...]  # the link of each flow
    layers: int

    @property
    def name(self) -> str:
        return (
            f"reservations of {len(self.flows)} flows on links {' '.join(map(str, self.flows))}, {self.layers} layers"
        )

    def initial(self) -> Iterator[World]:
        for usable in product((1, 3, 5, 10), repeat=2):
            for rivals in product((0, 3), (0, 4), range(ROOM + 1)):
                yield World((0,) * len(self.flows), usable, rivals)

    def check(self, world: World) -> None:
        assert self._fits(world, world.reservations), "a reservation has passed a budget, or has taken a rival's air"

    def moves(self, world: World) -> Iterator[tuple[object, World]]:
        for flow, reservation in enumerate(world.reservations):
            for layers in range(reservation):
                yield (
                    ("flow", flow, "falls to", layers),
                    world._replace(reservations=_with(world.reservations, flow, layers)),
                )
        for asked in product(*[range(reservation, self.layers + 1) for reservation in world.reservations]):
            reservations = self._draw(world, asked)
            self._check_a_draw(world, asked, reservations)
            yield ("the flows ask for", asked), world._replace(reservations=reservations)

    def _draw(self, world: World, asked: tuple[int, ...]) -> tuple[int, ...]:
        unit = MAX_LOAD / ROOM
        links = [
            LinkAir(SPEEDS[n] / unit, world.usable[n], self._reserved(world.reservations, n), GROUPS[n]) for n in (0, 1)
        ]
        waiting = [flow for flow, reservation in enumerate(world.reservations) if reservation < asked[flow]]
        requests = [
            ReservationRequest(self.flows[flow], RATES, world.reservations[flow], asked[flow]) for flow in waiting
        ]
        drawn = dict(zip(waiting, draw(links, [each * unit for each in world.rivals], requests), strict=True))
        return tuple(drawn.get(flow, reservation) for flow, reservation in enumerate(world.reservations))

    def _check_a_draw(self, world: World, asked: tuple[int, ...], reservations: tuple[int, ...]) -> None:
        """Checks that a draw gave exactly the upper layers that fit after every waiting base layer is counted."""
        with_bases = tuple(max(reservation, min(ask, 1)) for reservation, ask in zip(reservations, asked, strict=True))
        only_bases = tuple(min(new, max(old, 1)) for old, new in zip(world.reservations, reservations, strict=True))
        for flow, (old, new, ask) in enumerate(zip(world.reservations, reservations, asked, strict=True)):
            link = self.flows[flow]
            assert old <= new <= ask, "a reservation falls, or passes what was asked"
            if new > max(old, 1):
                assert self._fits(world, with_bases, link), "an upper layer takes the air that a base layer waits for"
            if new < ask:
                more = _with(with_bases if new else only_bases, flow, new + 1)
                assert not self._fits(world, more, link), "a layer that has room is not reserved"

    def _reserved(self, reservations: tuple[int, ...], link: int) -> int:
        return sum(
            RATES[reservation - 1]
            for reservation, on in zip(reservations, self.flows, strict=True)
            if reservation and on == link
        )

    def _fits(self, world: World, reservations: tuple[int, ...], *links: int) -> bool:
        """Whether the reservations fit on the given links, or on both if none is given."""

        def load(group: int) -> float:
            return world.rivals[group] + sum(
                self._reserved(reservations, n) / SPEEDS[n] for n in (0, 1) if group in GROUPS[n]
            )

        def fits(link: int) -> bool:
            return self._reserved(reservations, link) <= world.usable[link] and all(
                load(group) <= ROOM for group in GROUPS[link]
            )

        return all(map(fits, links or (0, 1)))


def _with(reservations: tuple[int, ...], flow: int, layers: int) -> tuple[int, ...]:
    return *reservations[:flow], layers, *reservations[flow + 1 :]


def cases(quick: bool) -> list[Guard]:
    if quick:
        return [Guard((0, 1), layers=3), Guard((0, 0), layers=2), Guard((1, 1), layers=2)]
    return [Guard(flows, layers=3) for flows in product((0, 1), repeat=3)] + [Guard((0, 1, 1, 0), layers=3)]
