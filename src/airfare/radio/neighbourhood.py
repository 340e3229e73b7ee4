"""All that one interface does on the air, free of sockets and clocks. Linux and ns-3 both run it."""

import os
from collections.abc import Callable, Iterable, Mapping, Sequence

from airfare.model.status import LinkStatus
from airfare.protocol.ports import Send
from airfare.radio.capacity.estimator import Estimator
from airfare.radio.capacity.readings import Counters, Reading, between
from airfare.radio.discovery import Discovery, Neighbour, Self
from airfare.radio.frames import Frame, Kind

TICK_S = 0.1
"""Between calls of `look_around` and of `measure`."""


class Neighbourhood:
    """Finds the neighbours, addresses datagrams to them, and learns what the link to each can carry."""

    def __init__(
        self,
        relay: str,
        keys: Sequence[bytes],
        estimator: Estimator,
        random_bytes: Callable[[int], bytes] = os.urandom,
    ) -> None:
        self.discovery = Discovery(relay, keys, random_bytes)
        self.neighbours: dict[str, Neighbour] = {}  # as of the last look around
        self.estimator = estimator
        self._counters: Mapping[str, Counters] = {}
        self._counted_at = 0.0

    def look_around(self, now: float, says: Self) -> list[Frame]:
        self.neighbours = self.discovery.neighbours(now)
        if now < self.discovery.deadline:
            return []
        return [Frame(Kind.BEACON, None, self.discovery.beacon(now, says, self.estimator.strain))]

    def address(self, send: Send) -> list[Frame]:
        """Wi-Fi retries a unicast and sends it faster, so multicast is kept for datagrams with several readers."""
        readers = [self.neighbours[name].source for name in send.to if name in self.neighbours]
        if len(readers) > 1:
            return [Frame(Kind.CONTROL, None, send.datagram)]
        return [Frame(Kind.CONTROL, reader, send.datagram) for reader in readers]

    def hear(self, now: float, source: bytes, kind: int, payload: bytes) -> list[Frame]:
        """Takes any frame but the relay's own datagrams, and returns what answers it. Raises BadFrame."""
        if kind == Kind.BEACON:
            self.discovery.hear(now, source, payload)
        return []

    def measure(
        self, now: float, guesses: Mapping[str, float], counters: Mapping[str, Counters], uses: Iterable[LinkStatus]
    ) -> None:
        """`guesses` are the driver's or the operator's, in kbps. Everything is by neighbour."""
        readings: dict[str, Reading] = {}
        for name, after in counters.items():
            before = self._counters.get(name)
            if before and (reading := between(before, after, now - self._counted_at)):
                readings[name] = reading
        self._counters, self._counted_at = counters, now
        nearby = max((each.strain for each in self.neighbours.values()), default=0)
        self.estimator.update(now, guesses, readings, {use.to: use for use in uses}, nearby)
