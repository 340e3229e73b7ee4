"""Keeps starts out of the seats that both ends of a link have forgotten, as they do in a power cut.

Each relay saves a bound on the base layers of its links. After a restart it *owes* that much on each, until the streams
have had time to come back, or the relay at the other end turns out to know better.
"""

from collections.abc import Callable
from typing import TypeAlias

from msgspec import DecodeError, msgpack

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import OWED_S
from airfare.protocol.disk import Disk
from airfare.protocol.flows.flow import Flow
from airfare.protocol.transport.peer import Peer
from airfare.protocol.zones.constants import SEATS_FALL_S, SEATS_SLACK
from airfare.protocol.zones.messages import Memory

Seats: TypeAlias = dict[str, list[float]]
"""By neighbour, the kbps of the base layers that go to it, and of those that come from it."""

_decode = msgpack.Decoder(dict[str, tuple[float, float]]).decode


class Debts:
    def __init__(self, clock: Clock, disk: Disk, has_lost_its_disk: bool, on_change: Callable[[], None]) -> None:
        self._disk, self._on_change = disk, on_change
        try:
            self._owed = _decode(disk.image.get("seats", b"\x80"))
        except DecodeError as error:
            raise ValueError(f"the seats are damaged: {error}") from None
        self.memory = Memory.NONE if has_lost_its_disk else Memory.SAVED if self._owed else Memory.WHOLE
        self._present: Seats = {}
        self._saved: Seats = {name: list(kbps) for name, kbps in self._owed.items()}
        self._knows_better: set[Peer] = set()
        self._lowering = Alarm(clock, self._lower)
        if self.memory is not Memory.WHOLE:
            Alarm(clock, self._lapse).within(OWED_S)

    def owed_on_link_to(self, peer: Peer) -> tuple[float, float] | None:
        if self.memory is Memory.WHOLE or peer in self._knows_better:
            return None
        if self.memory is Memory.SAVED:
            return self._owed.get(peer.name)
        return (peer.link.kbps, 0) if peer.link and peer.link.kbps else None

    def on_hello(self, peer: Peer, memory: Memory) -> None:
        if memory > self.memory and peer not in self._knows_better:
            self._knows_better.add(peer)
            self._on_change()

    def count(self, flow: Flow, sign: int) -> None:
        """Adds a flow's base layer to its links, or takes it off."""
        for way, peer in enumerate((flow.target, flow.sender)):
            if peer:
                present = self._present.setdefault(peer.name, [0, 0])
                present[way] += sign * flow.terms.rates[0]
                if present[way] > self._saved.setdefault(peer.name, [0, 0])[way]:
                    self._saved[peer.name][way] = _with_slack(present[way], flow.terms.rates[0])
                    self._disk.put("seats", self._saved)
        if sign < 0:
            self._lowering.within(SEATS_FALL_S)

    def _lapse(self) -> None:
        self.memory = Memory.WHOLE
        self._on_change()
        self._lower()

    def _lower(self) -> None:
        pairs = (zip(saved, self._present.get(name, (0, 0)), strict=True) for name, saved in self._saved.items())
        is_loose = any(saved > (1 + 2 * SEATS_SLACK) * present for pair in pairs for saved, present in pair)
        if is_loose and self.memory is Memory.WHOLE:
            self._present = {name: kbps for name, kbps in self._present.items() if max(kbps) > 1e-6}
            self._saved = {name: [max(each, 0) for each in kbps] for name, kbps in self._present.items()}
            self._disk.put("seats", self._saved)


def _with_slack(kbps: float, base_kbps: float) -> float:
    """Leaves room for as many more such base layers as fit in the slack, so that a busy link is seldom saved."""
    return kbps + SEATS_SLACK * kbps // base_kbps * base_kbps
