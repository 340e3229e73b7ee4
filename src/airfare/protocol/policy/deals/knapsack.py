"""A cluster's claims as a knapsack, with one dimension for each group. Streams and groups are numbered from 0.

Every home must come to the same answer, so whatever works on it uses no clock, and only arithmetic that IEEE 754 pins.
"""

from collections.abc import Sequence
from typing import NamedTuple

from airfare.protocol.wire import Claim

FULL = 1 << 48  # a group's room
FIELD = 51  # bits for a group's load, of which the highest is set by an overload
MASK = (1 << FIELD) - 1
LAST = MASK >> 1  # the value of a field whose group is exactly full


class Step(NamedTuple):
    """Some layers of one stream, above its base."""

    kbps: float
    utility: float
    air: int


class Knapsack:
    """All groups' loads are fields of one integer: add a step's `air`, and it fits unless that shows an `overload`."""

    def __init__(self, claims: Sequence[Claim]) -> None:
        numbers: dict[tuple[int, int], int] = {}
        self.rooms = [{numbers.setdefault(s.key, len(numbers)): s.bps / 1000 for s in each.stakes} for each in claims]
        self.steps = [_steps(claim, rooms) for claim, rooms in zip(claims, self.rooms, strict=True)]
        self.members: list[list[int]] = [[] for _ in numbers]
        for stream, rooms in enumerate(self.rooms):
            for group in rooms:
                self.members[group].append(stream)
        ones = sum(1 << FIELD * group for group in numbers.values())
        self.empty, self.overload = ones * (LAST - FULL), ones * (LAST + 1)


def _steps(claim: Claim, rooms: dict[int, float]) -> list[Step]:
    return [
        Step(kbps, utility, sum(int(kbps / room * FULL) << FIELD * group for group, room in rooms.items()))
        for kbps, utility in claim.layers
        if kbps <= min(rooms.values())
    ]
