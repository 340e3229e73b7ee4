"""One relay's radios in ns-3. What they do on the air is `Neighbourhood`, as on Linux."""

import math
from collections.abc import Iterable, Mapping
from functools import partial
from random import Random

from msgspec.structs import replace

from airfare.protocol.ports import Link, Send, Survey
from airfare.radio.capacity.estimator import Estimator
from airfare.radio.capacity.readings import Counters
from airfare.radio.discovery import Self
from airfare.radio.frames import Frame, FrameKind
from airfare.radio.neighbourhood import SETTLE_S, TICK_S, Neighbourhood
from airfare.radio.script import Script, Surveyor
from airfare.radio.settings import MAX_CHANNEL
from airfare_lab.simulator.host import KEYS, Host
from airfare_lab.wifi.medium import Antenna, Flight, Medium

PROCESS_JITTER_S = 0.004  # a real process takes a moment. Without it, all who hear a broadcast answer in one slot


class Rooftop:
    """It is both the host's `Radio` and its `Instruments`."""

    host: Host

    def __init__(self, script: Script, medium: Medium, seed: int, make_estimator: type[Estimator]) -> None:
        self.script = script
        self.sent_bytes = 0
        self.due = -math.inf
        self._medium = medium
        self._make_estimator = make_estimator
        self._rng = Random(f"{seed}/{script.relay}/wifi")
        self._antennas = [medium.antennas[radio] for radio in medium.radios_of(script.relay)]
        self._sent_at = -math.inf
        self.counters: Mapping[Antenna, Mapping[str, Counters]] = {}

    def switch_on(self) -> "Rooftop":
        self.interfaces = {
            antenna: Neighbourhood(antenna.relay, KEYS, self._rng.randbytes, self._make_estimator)
            for antenna in self._antennas
        }
        self._surveyor = Surveyor(self.script)  # for the routes, and for what the drivers claim
        self._claimed = self._survey = Survey({}, frozenset(), routing=-1)
        self._settled_at: float | None = None
        return self

    def follow(self, script: Script) -> None:
        self._surveyor.follow(script)

    def next_hop(self, to: str) -> str | None:
        return self._surveyor.next_hop(to)

    def send(self, now: float, send: Send) -> None:
        self.sent_bytes += len(send.datagram)
        for antenna, interface in self.interfaces.items():
            self._transmit(now, antenna, interface.address(send))

    def receive(self, now: float, antenna: Antenna, flight: Flight) -> None:
        frame = flight.frame
        if frame.kind is FrameKind.CONTROL:
            self.host.receive(frame.payload)
        elif self.host.running:
            answers = self.interfaces[antenna].hear(now, flight.sender.relay.encode(), frame.kind, frame.payload)
            self._transmit(now, antenna, answers)

    def read(self, now: float) -> Survey | None:
        self.due = now + TICK_S * self._rng.uniform(1, 1.05)
        if self._settled_at is None:
            self._settled_at = now + SETTLE_S
            self.due = now + self._rng.uniform(0, TICK_S)  # relays do not start in step
            return None
        self._claimed = self._surveyor.read(now) or self._claimed
        assert self.host.relay
        uses = self.host.relay.uses()
        for antenna, interface in self.interfaces.items():
            claims = self._claims(antenna)
            faint = interface.discovery.faint_relays(now, partial(self._signal_dbm, now, antenna))
            interface.discovery.unneeded = {relay.name for relay in faint} - claims.keys()
            if now < self._settled_at:
                interface.discovery.hurry()
            self._transmit(now, antenna, interface.look_around(now, _says(antenna)))
            probes = interface.learn(now, claims, self.counters.get(antenna, {}), uses)
            self._transmit(now, antenna, probes)
            self._medium.demote(now, antenna, interface.demoting)
            self._medium.set_rts(now, antenna, interface.wants_rts)
        return self._take_survey() if now >= self._settled_at else None

    def _signal_dbm(self, now: float, antenna: Antenna, relay: Self) -> float | None:
        """A bridged radio shows no counters, and no signals either."""
        return self._medium.signal_dbm(now, antenna, relay.name) if self.counters else None

    def _claims(self, antenna: Antenna) -> dict[str, float]:
        links = self._claimed.links.items()
        return {name: link.kbps for name, link in links if link.channel == antenna.channel and link.kbps}

    def _take_survey(self) -> Survey | None:
        last = self._survey
        hears = frozenset(
            (name, antenna.channel) for antenna, interface in self.interfaces.items() for name in interface.neighbours
        )
        links = {name: self._learned(name, claimed) for name, claimed in self._claimed.links.items()}
        faint = frozenset(name for interface in self.interfaces.values() for name in interface.faint)
        beaconing = frozenset(name for interface in self.interfaces.values() for name in interface.beaconing)
        reading = links, hears, self._claimed.routing, faint, beaconing
        if reading == (last.links, last.hears, last.routing, last.faint, last.beaconing):
            return None
        healed = frozenset(name for name, _ in hears) - {name for name, _ in last.hears}
        self._survey = replace(self._claimed, links=links, hears=hears, healed=healed, faint=faint, beaconing=beaconing)
        return self._survey

    def _learned(self, name: str, claimed: Link) -> Link:
        learned = self.interfaces[Antenna(self.script.relay, claimed.channel)].link(name, claimed.channel)
        return learned if learned and claimed.kbps else Link(claimed.channel, 0)

    def _transmit(self, now: float, antenna: Antenna, frames: Iterable[Frame]) -> None:
        last = None
        for frame in frames:
            if not (frame.kind is last is FrameKind.PROBE):  # A relay sends a train or a pair with no pause.
                self._sent_at = max(self._sent_at, now + self._rng.uniform(0, PROCESS_JITTER_S))
            last = frame.kind
            self._medium.send(self._sent_at, antenna, frame)


def _says(antenna: Antenna) -> Self:
    """Its address is its relay's name. The blanks make the beacon as long as a real one."""
    addresses = antenna.relay.encode(), bytes(16), bytes(4)
    return Self(antenna.relay, min(antenna.channel, MAX_CHANNEL), mac=bytes(6), addresses=addresses)
