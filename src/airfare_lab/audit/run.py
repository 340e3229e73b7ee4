"""A scenario joined with its record. Each derived signal is computed when a check first needs it."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from airfare_lab import record
from airfare_lab.audit.air import Air, Path
from airfare_lab.audit.groups import Conflicts, Group
from airfare_lab.audit.signal import DIGITS, NEVER, Array, Signal, greatest, instants, least, total
from airfare_lab.audit.streams import History, read_histories
from airfare_lab.scenario import Fault, Scenario

CEILING = 0.95
"""The highest load that a group may have."""
ROUNDING = 1e-9

_Line = TypeVar("_Line", bound=record.Line)


class Breach(Struct, frozen=True, order=True):
    """One case of a broken promise."""

    t: float
    what: str


@dataclass(frozen=True)
class Flow:
    """A stream on one of its paths."""

    stream: History
    path: Path
    hops: list[int]
    on: Signal
    forwarded: list[Signal]  # kbps onto each hop, after thinning and breaks; and last, what arrives


class Run:
    def __init__(self, scenario: Scenario, lines: Sequence[record.Line]) -> None:
        self.scenario = scenario
        self.duration_s = scenario.duration_s
        self.lines = sorted((replace(line, t=round(line.t, DIGITS)) for line in lines), key=lambda line: line.t)
        faults = ((line.t, scenario.events[line.event]) for line in self.each(record.Fault))
        self.air = Air(scenario, [(t, event) for t, event in faults if isinstance(event, Fault)])
        self.streams = read_histories(self.air, self.lines)

    def each(self, kind: type[_Line]) -> list[_Line]:
        return [line for line in self.lines if isinstance(line, kind)]

    def spans(self, signal: Signal) -> Iterator[tuple[float, float]]:
        """The stretches of the run in which a signal is true."""
        return ((begin, min(end, self.duration_s)) for begin, end in signal.spans() if begin < self.duration_s)

    @cached_property
    def upsets(self) -> Array:
        """When any hearing, relay or route changed."""
        routes = [stream.route.number for stream in self.streams.values()]
        return np.union1d(instants([NEVER, *self.air.listed, *routes])[1:], [t for t, _ in self.air.faults])

    @cached_property
    def mesh_changes(self) -> Array:
        """When any hearing, relay, route or capacity changed."""
        return np.union1d(self.upsets, instants([NEVER, *self.air.kbps])[1:])

    @cached_property
    def flows(self) -> list[Flow]:
        return [self._flow(stream, path, on) for stream in self.streams.values() for path, on in stream.paths.items()]

    @cached_property
    def conflicts(self) -> Conflicts:
        paths = {path for stream in self.streams.values() for path in (*stream.paths, *stream.route.paths)}
        return Conflicts(self.air, {link for path in paths for link in self.air.hops(path)})

    @cached_property
    def groups(self) -> list[Group]:
        return self.conflicts.groups()

    @cached_property
    def carried(self) -> dict[int, Signal]:
        """The kbps that relays forward onto each link that is ever used, stretched where it is lopsided."""
        return sum_by_link(
            (link, kbps.scaled(stretch))
            for flow in self.flows
            for (link, stretch), kbps in zip(self.air.crossings(flow.path), flow.forwarded, strict=False)
        )

    @cached_property
    def loads(self) -> dict[Group, Signal]:
        """Each group's load from what relays forward, at each instant's capacities."""
        airtime = {link: kbps / self.air.kbps[link] for link, kbps in self.carried.items()}
        return {group: group.load(airtime) for group in self.groups}

    @cached_property
    def crowding(self) -> dict[int, Signal]:
        """The load of each link's fullest group."""
        loads = defaultdict(list)
        for group, load in self.loads.items():
            for link in group.links:
                loads[link].append(load)
        return {link: greatest(loads[link]) for link in self.carried}

    def _flow(self, stream: History, path: Path, on: Signal) -> Flow:
        hops = self.air.hops(path)
        kbps = stream.kbps * on
        forwarded = []
        for relay, link in zip(path, hops, strict=False):
            if limit := stream.thinning(relay):
                kbps = least((kbps, limit))
            if not self.air.working[link].values.all():
                kbps *= self.air.working[link]
            forwarded.append(kbps)
        return Flow(stream, path, hops, on, [*forwarded, least((kbps, stream.thinning(path[-1]) or kbps))])


def sum_by_link(parts: Iterable[tuple[int, Signal]]) -> dict[int, Signal]:
    found = defaultdict(list)
    for link, part in parts:
        found[link].append(part)
    return {link: total(its) for link, its in found.items()}
