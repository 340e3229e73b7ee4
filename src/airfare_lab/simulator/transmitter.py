"""Applies the scenario's loss, delay and duplication to one relay's datagrams."""

from collections.abc import Callable, Iterator, Mapping
from random import Random
from typing import Protocol

from msgspec import Struct

from airfare.protocol.ports import Send, Survey
from airfare.radio.script import Script
from airfare_lab.scenario import Scenario
from airfare_lab.simulator.agenda import Entry
from airfare_lab.simulator.beacons import BeaconSurveyor
from airfare_lab.simulator.hazards import Hazards

MAX_DATAGRAM_BYTES = 1400
LATEST_REPLAY_S = 30.0


class Address(Struct, frozen=True):
    """A host's index, and how to get an entry onto its agenda, which may be on another core."""

    index: int
    post: Callable[[Entry], None]


class Instruments(Protocol):
    """Gives a relay its radio readings and routes, from one start until the next crash."""

    due: float
    """When to read next."""

    def read(self, now: float) -> Survey | None:
        """Returns a new survey, or None if nothing has changed."""

    def next_hop(self, to: str) -> str | None: ...

    def follow(self, script: Script) -> None:
        """Switches to a script in which the radio conditions have been changed."""


class Radio(Protocol):
    """The radio interface that a host uses. `Transmitter` implements it for the fluid model."""

    script: Script
    sent_bytes: int

    def send(self, now: float, send: Send) -> None: ...

    def switch_on(self) -> Instruments:
        """Called at each start of the relay."""


class Transmitter:
    def __init__(
        self,
        scenario: Scenario,
        hazards: Hazards,
        script: Script,
        addresses: Mapping[str, Address],
        tiebreaks: Iterator[int],
    ) -> None:
        self.script = script
        self.sent_bytes = 0
        self._control = scenario.control
        self._losses = [loss for loss in hazards.losses if loss.relay == script.relay]
        self._overheard, self._replayed = hazards.overhearing, hazards.replayed
        self._addresses = addresses
        self._tiebreaks = tiebreaks
        self._random = Random(f"{scenario.seed}/{script.relay}/air").random

    def switch_on(self) -> BeaconSurveyor:
        return BeaconSurveyor(self.script)

    def send(self, now: float, send: Send) -> None:
        datagram, control, random, script = send.datagram, self._control, self._random, self.script
        arrival = datagram, send.lazy
        assert len(datagram) <= MAX_DATAGRAM_BYTES, f"{script.relay} sent a datagram of {len(datagram)} bytes"
        self.sent_bytes += len(datagram)
        earliest, jitter_s = now + control.hop_delay_ms / 1000, control.jitter_ms / 1000
        for to in script.reach if self._overheard else sorted(send.to):
            if random() < control.loss or not script.reaches(to, now) or (self._losses and self._lost(now, to)):
                continue
            address = self._addresses[to]
            address.post((earliest + jitter_s * random(), next(self._tiebreaks), address.index, arrival))
            if random() < control.duplicate:
                address.post((earliest + jitter_s * random(), next(self._tiebreaks), address.index, arrival))
            if self._replayed and random() < self._replayed:
                late = earliest + jitter_s + LATEST_REPLAY_S * random() ** 2
                address.post((late, next(self._tiebreaks), address.index, arrival))

    def _lost(self, now: float, to: str) -> bool:
        return any(
            each.to == to and each.begin <= now < each.end and self._random() < each.loss for each in self._losses
        )
