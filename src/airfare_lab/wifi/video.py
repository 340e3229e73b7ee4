"""Has ns-3 send the video that senders are granted, thin it as relays say, and count what arrives."""

from collections import defaultdict
from itertools import pairwise

from airfare.model.ladder import Kbps
from airfare_lab import record
from airfare_lab.scenario import Crash, RelayFault, Restart, Resume, Scenario, Start
from airfare_lab.wifi.medium import Medium
from airfare_lab.wifi.ns3 import Ns3


class Video:
    def __init__(self, ns3: Ns3, medium: Medium, scenario: Scenario) -> None:
        starts = [event for event in scenario.events if isinstance(event, Start)]
        self._ns3 = ns3
        self._medium = medium
        self._events = scenario.events
        self._names = [start.stream for start in starts]
        self._numbers = {name: number for number, name in enumerate(self._names)}
        self._rates = {start.stream: [kbps for kbps, _ in scenario.ladders[start.ladder]] for start in starts}
        self._paths: dict[str, tuple[str, ...]] = {}
        self._thinned: dict[str, set[str]] = defaultdict(set)  # streams, by relay

    def follow(self, line: record.Line) -> None:
        """Takes each line of the record as it is written."""
        match line:
            case record.Rate():
                self._play(line)
            case record.Thin():
                self._thin(line.t, line.stream, line.relay, line.kbps)
            case record.Fault() if isinstance(fault := self._events[line.event], RelayFault):
                self._suffer(line.t, fault)

    def tally(self, second: int) -> list[record.Packets]:
        """What became of the packets that were sent from `second` to the next. It is final a second after that."""
        sent = {name: [0] * len(rates) for name, rates in self._rates.items()}
        got = {name: [0] * len(rates) for name, rates in self._rates.items()}
        for number, layer, *counts in self._ns3.ask("tally", second):
            name = self._names[number]
            sent[name][layer], got[name][layer] = counts
        return [record.Packets(second + 1, name, (*sent[name],), (*got[name],)) for name in sent if any(sent[name])]

    def _play(self, rate: record.Rate) -> None:
        number = self._numbers[rate.stream]
        if rate.path and rate.path != self._paths.get(rate.stream):
            self._paths[rate.stream] = rate.path
            radios = [radio for hop in pairwise(rate.path) for radio in self._medium.hop(*hop)]
            self._ns3.tell("at", rate.t, "route", number, *radios)
        steps = pairwise([0, *self._rates[rate.stream]])
        layers = [total - below if total <= rate.kbps else 0 for below, total in steps]
        self._ns3.tell("at", rate.t, "layers", number, *layers)

    def _thin(self, t: float, stream: str, relay: str, kbps: Kbps | None) -> None:
        self._thinned[relay].add(stream)
        layers = sum(kbps is None or rate <= kbps for rate in self._rates[stream])
        for radio in self._medium.radios_of(relay):
            self._ns3.tell("at", t, "thin", self._numbers[stream], radio, layers)

    def _suffer(self, t: float, fault: RelayFault) -> None:
        """A crashed or paused relay carries nothing, and a crash lifts its thinning."""
        for radio in self._medium.radios_of(fault.relay):
            self._ns3.tell("at", t, "power", radio, int(isinstance(fault, Restart | Resume)))
        if isinstance(fault, Crash):
            for stream in sorted(self._thinned[fault.relay]):
                self._thin(t, stream, fault.relay, None)
