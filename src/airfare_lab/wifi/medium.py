"""A scenario's radios in ns-3: how well each hears each other over time, and the frames that pass between them."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import count
from typing import TypeVar

from msgspec import Struct

from airfare.model.marks import DEMOTED_MARKS, MARKS
from airfare.radio.capacity.readings import Counters
from airfare.radio.frames import HEADER_BYTES, Frame
from airfare.radio.neighbourhood import RTS_THRESHOLD_BYTES
from airfare_lab.scenario import WARM_UP_S, Fade, Heal, Link, Partition, Scenario
from airfare_lab.wifi.ns3 import CannotPlay, Ns3
from airfare_lab.wifi.physics import SENSED_DBM, SILENT_DBM, best_mcs, priority_of

EVERYONE = -1
LONGEST_FLIGHT_S = 5.0  # a receiver may hold a frame for longer, to put it in order, but then it counts as lost

_Value = TypeVar("_Value")


class Antenna(Struct, frozen=True, order=True):
    """A relay has one radio on each channel that its links use."""

    relay: str
    channel: int


class Queues(Struct, frozen=True):
    """The 802.11 priority of each layer, base first."""

    usual: tuple[int, ...]
    demoted: tuple[int, ...]  # while a radio's queue overflows


MARKED = Queues(tuple(map(priority_of, MARKS)), tuple(priority_of(DEMOTED_MARKS.get(mark, mark)) for mark in MARKS))


class Flight(Struct, frozen=True):
    sent_at: float
    sender: Antenna
    frame: Frame


class Medium:
    def __init__(self, ns3: Ns3, scenario: Scenario, queues: Queues) -> None:
        self.antennas = sorted({Antenna(end, link.channel) for link in scenario.links for end in (link.a, link.b)})
        self._ns3 = ns3
        self._queues = queues
        self._demoting: set[Antenna] = set()
        self._relays_choose_rts = scenario.choose_rts and not (scenario.rts or scenario.bridged)
        self._using_rts: set[Antenna] = set()
        self._numbers = {antenna: number for number, antenna in enumerate(self.antennas)}
        self._of_relay: dict[str, list[int]] = defaultdict(list)
        self._links = {frozenset((link.a, link.b)): link for link in scenario.links}
        self._signals = {frozenset((signal.a, signal.b)): signal.dbm for signal in scenario.signals}
        self._sides = [(e.t, _side(e)) for e in scenario.events if isinstance(e, Partition | Heal)]
        self._flights: dict[int, Flight] = {}
        self._flight_numbers = count()
        self._spent_us = [0] * len(self.antennas)
        for link in scenario.links:
            if link.mcs is None or frozenset((link.a, link.b)) not in self._signals:
                raise CannotPlay(
                    f"the link from {link.a} to {link.b} needs an `mcs` and an entry in `signals`. "
                    "`airfare village` writes such a scenario"
                )
        for antenna, number in self._numbers.items():
            self._of_relay[antenna.relay].append(number)
            ns3.tell("radio")
        self._pairs = [pair for signal in scenario.signals for pair in self._facing(signal.a, signal.b)]
        self._build()
        if scenario.rician_db is not None:
            ns3.tell("fading", scenario.rician_db)
        if scenario.codel:
            ns3.tell("codel")

    def radios_of(self, relay: str) -> list[int]:
        return self._of_relay[relay]

    def hop(self, sender: str, receiver: str) -> tuple[int, int]:
        """The radios at the two ends of a link."""
        channel = self._links[frozenset((sender, receiver))].channel
        return self._numbers[Antenna(sender, channel)], self._numbers[Antenna(receiver, channel)]

    def send(self, t: float, sender: Antenna, frame: Frame) -> None:
        """A radio's link-local address is just its relay's name."""
        to = EVERYONE if frame.to is None else self._numbers[Antenna(frame.to.decode(), sender.channel)]
        number = next(self._flight_numbers)
        self._flights[number] = Flight(t, sender, frame)
        size = HEADER_BYTES + len(frame.payload)
        priorities = self._priorities(sender)
        priority = priorities[: MARKS.index(frame.dscp) + 1][-1] if frame.dscp in MARKS else priority_of(frame.dscp)
        self._ns3.tell("at", t, "send", self._numbers[sender], to, number, size, priority)

    def demote(self, t: float, antenna: Antenna, demoting: bool) -> None:
        if demoting != (antenna in self._demoting):
            self._demoting ^= {antenna}
            self._ns3.tell("at", t, "queues", self._numbers[antenna], *self._priorities(antenna))

    def set_rts(self, t: float, antenna: Antenna, on: bool) -> None:
        if self._relays_choose_rts and on != (antenna in self._using_rts):
            self._using_rts ^= {antenna}
            self._ns3.tell("at", t, "rts", self._numbers[antenna], RTS_THRESHOLD_BYTES if on else -1)

    def run_until(self, end: float) -> list[tuple[float, Antenna, Flight]]:
        """Returns the frames that arrive meanwhile: when, and where."""
        arrivals = self._ns3.ask("run", end)
        return [(t, self.antennas[radio], self._flights[n]) for t, radio, n in arrivals if n in self._flights]

    def forget_flights(self, now: float) -> None:
        self._flights = {n: flight for n, flight in self._flights.items() if flight.sent_at > now - LONGEST_FLIGHT_S}

    def counters(self) -> dict[Antenna, dict[str, Counters]]:
        """What each radio's driver shows, by neighbour."""
        found: dict[Antenna, dict[str, Counters]] = defaultdict(dict)
        for radio, station, *values in self._ns3.ask("stations"):
            found[self.antennas[radio]][self.antennas[station].relay] = Counters(*values)
        return found

    def signal_dbm(self, now: float, antenna: Antenna, relay: str) -> float:
        """The mean that a driver would show, which fast fading leaves as it is."""
        return self._dbm(self._numbers[antenna], self._numbers[Antenna(relay, antenna.channel)], now)

    def control_airtime(self, now: float) -> dict[str, float]:
        """The seconds of control frames that each relay has sent or sensed on its busiest channel since the last call.

        Frames that overlap are each counted in full.
        """
        before, self._spent_us = self._spent_us, self._ns3.ask("airtime")
        own = [(new - old) / 1e6 for old, new in zip(before, self._spent_us, strict=True)]
        total = own.copy()
        for one, other in self._pairs:
            if self._dbm(one, other, now) >= SENSED_DBM:
                total[one] += own[other]
                total[other] += own[one]
        return {relay: max(total[radio] for radio in radios) for relay, radios in self._of_relay.items() if radios}

    def _priorities(self, antenna: Antenna) -> tuple[int, ...]:
        return self._queues.demoted if antenna in self._demoting else self._queues.usual

    def _build(self) -> None:
        """Block acks are agreed while every link is whole, and only then does the scenario's air take over."""
        for one, other in self._pairs:
            self._ns3.tell("signal", one, other, self._signals[self._ends(one, other)])
        for radio in self._numbers.values():
            self._ns3.tell("queues", radio, *self._queues.usual)
        for link in self._links.values():
            for hop in self.hop(link.a, link.b), self.hop(link.b, link.a):
                for priority in sorted({*self._queues.usual, *self._queues.demoted}):
                    self._ns3.tell("prime", *hop, priority)
        self._ns3.tell("begin", -WARM_UP_S)
        for one, other in self._pairs:
            for t in sorted({-WARM_UP_S, *self._changes(one, other)}):
                mcs = self._mcs(one, other, t)
                self._ns3.tell("at", t, "signal", one, other, self._dbm(one, other, t))
                self._ns3.tell("at", t, "mcs", one, other, mcs)
                self._ns3.tell("at", t, "mcs", other, one, mcs)

    def _facing(self, a: str, b: str) -> Iterator[tuple[int, int]]:
        """The radios of two relays that share a channel."""
        for one in self._of_relay[a]:
            if (other := self._numbers.get(Antenna(b, self.antennas[one].channel))) is not None:
                yield one, other

    def _ends(self, one: int, other: int) -> frozenset[str]:
        return frozenset((self.antennas[one].relay, self.antennas[other].relay))

    def _link(self, one: int, other: int) -> Link | None:
        link = self._links.get(self._ends(one, other))
        return link if link and link.channel == self.antennas[one].channel else None

    def _changes(self, one: int, other: int) -> Iterator[float]:
        yield from (t for t, _ in self._sides)
        if link := self._link(one, other):
            yield from (fade.t for fade in link.fades)
            yield from (t for t, _ in link.mbps[1:])

    def _dbm(self, one: int, other: int, t: float) -> float:
        ends, link = self._ends(one, other), self._link(one, other)
        side = _latest([(-math.inf, frozenset[str]()), *self._sides], t)
        parted = len(ends & side) == 1
        if parted or (link and _latest(link.mbps, max(t, 0)) == 0):
            return SILENT_DBM
        dbm = _fade(link, t).dbm if link else None
        return self._signals[ends] if dbm is None else dbm

    def _mcs(self, one: int, other: int, t: float) -> int:
        """Relays that hear each other without a link talk at the rate that their signal allows."""
        link = self._link(one, other)
        if link is None or link.mcs is None:
            return best_mcs(self._signals[self._ends(one, other)])
        mcs = _fade(link, t).mcs
        return link.mcs if mcs is None else mcs


def _fade(link: Link, t: float) -> Fade:
    return max((fade for fade in link.fades if fade.t <= t), key=lambda fade: fade.t, default=Fade(0))


def _side(event: Partition | Heal) -> frozenset[str]:
    return frozenset(event.side if isinstance(event, Partition) else ())


def _latest(steps: Sequence[tuple[float, _Value]], t: float) -> _Value:
    return [value for since, value in steps if since <= t][-1]
