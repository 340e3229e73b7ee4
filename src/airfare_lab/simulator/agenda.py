"""The event queue that drives virtual time."""

from collections.abc import Callable
from typing import TypeAlias

from airfare_lab.scenario import WARM_UP_S

Action: TypeAlias = Callable[[], None]

Arrival: TypeAlias = tuple[bytes, bool]
"""A datagram, and whether it is lazy."""

Entry: TypeAlias = tuple[float, int, int, Arrival | Action]
"""A time, a tiebreak, a host's index, and the datagram that the host receives then or the action that it takes.

Each host draws tiebreaks from a range of its own, so their order does not depend on which hosts share a core.
It is a plain tuple because the heap compares millions of them.
"""


TIEBREAKS_PER_HOST = 1 << 40


class Agenda:
    """The pending events of the hosts on one core."""

    __slots__ = ("heap", "now")

    def __init__(self) -> None:
        self.now = -WARM_UP_S
        self.heap: list[Entry] = []
