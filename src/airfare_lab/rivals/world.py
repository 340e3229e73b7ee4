"""The world in which rivals run. It models delay alone, in ticks of one hop, and flatters them in every other way.

Groups are known for free, no datagram is lost, and nothing is saved. An all-knowing gate admits, preempts and resumes.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from math import ceil
from typing import Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array

from airfare_lab.audit.groups import Group
from airfare_lab.audit.run import CEILING, Run
from airfare_lab.audit.signal import Array
from airfare_lab.audit.utility import layer_utilities
from airfare_lab.scenario import Cap, Fault, Scenario, Stop, StreamEvent

Ints: TypeAlias = NDArray[np.int64]
Mask: TypeAlias = NDArray[np.bool_]

ADMITTED_LOAD = 0.92
MIN_TICK_S = 0.02
LEARNING_TICKS = 2  # news of a link takes two hops to reach the rest of its group


class Unmodelled(Exception):
    """A scenario that this world cannot play."""


@dataclass(frozen=True)
class Instant:
    """The streams that want air, and what it costs them."""

    wanting: Mask  # admitted or soon to be, and not preempted
    top: Ints  # the highest layer under each cap
    groups: csr_array  # groups by links; the row of one that does not exist now is empty
    per_kbps: Array  # each link's airtime for one kbps


class Rival(Protocol):
    def start_ticks(self) -> Ints:
        """How long each start waits for its answer."""

    def layers(self, tick: int, sent_kbps: Array) -> Ints:
        """What each sender now chooses, given what they sent in the last tick. It is asked at every tick, in order."""


class World:
    """Streams are numbered in the order of their starts."""

    def __init__(self, scenario: Scenario) -> None:
        run = Run(scenario, [])
        self.streams = list(run.streams.values())
        if any(isinstance(event, Fault) for event in scenario.events) or not all(
            w.values.all() for w in run.air.working
        ):
            raise Unmodelled("the rivals have no model of faults, or of links that are down")
        if not self.streams or not all(stream.route.paths for stream in self.streams):
            raise Unmodelled("the rivals need streams, and a route for each")
        self.scenario = scenario
        self.tick_s = max(MIN_TICK_S, (scenario.control.hop_delay_ms + scenario.control.jitter_ms / 2) / 1000)
        self.times: Array = np.arange(ceil(scenario.duration_s / self.tick_s), dtype=np.float64) * self.tick_s
        self.paths = [next(iter(stream.route.paths)) for stream in self.streams]
        self.hops: Ints = np.array([len(path) - 1 for path in self.paths])
        crossings = [(i, far, link) for i, path in enumerate(self.paths) for far, link in enumerate(run.air.hops(path))]
        self.hop_stretch: Array = np.array([stretch for path in self.paths for _, stretch in run.air.crossings(path)])
        self.hop_stream, self.hop_far, self.hop_link = np.array(crossings, dtype=np.int64).reshape(-1, 3).T
        self.links = len(scenario.links)
        self.crossing = csr_array((self.hop_stretch, (self.hop_link, self.hop_stream)), (self.links, len(self.hops)))
        self.kbps = _padded([np.array([kbps for kbps, _ in stream.ladder]) for stream in self.streams])
        self.utility = _padded([layer_utilities(stream) for stream in self.streams])
        self.instants = list(self._instants(run))

    def at(self, tick: int) -> Instant:
        return self.instants[max(0, tick)]

    def airtime(self, tick: int) -> csr_array:
        """Groups by streams, for one kbps."""
        now = self.at(tick)
        return csr_array(now.groups.multiply(now.per_kbps)) @ self.crossing

    def loads(self, now: Instant, kbps: Array) -> Array:
        return np.asarray(now.groups @ (self.crossing @ kbps * now.per_kbps))

    def _instants(self, run: Run) -> Iterator[Instant]:
        members = np.zeros((len(run.groups), self.links))
        for row, group in zip(members, run.groups, strict=True):
            row[list(group.links)] = 1
        groups = csr_array(members)
        per_kbps = 1 / np.array([kbps.sample(self.times) for kbps in run.air.kbps]).T
        numbers = {stream.name: i for i, stream in enumerate(self.streams)}
        admitted, caps = np.zeros(len(self.streams), dtype=bool), np.full(len(self.streams), np.inf)
        last_layer = np.array([len(stream.ladder) - 1 for stream in self.streams])
        events = [event for event in reversed(self.scenario.events) if isinstance(event, StreamEvent)]
        for tick, exists in enumerate(_maximal(run.groups, groups, self.times)):
            now = Instant(admitted.copy(), last_layer, csr_array(groups.multiply(exists[:, None])), per_kbps[tick])
            now.groups.eliminate_zeros()
            while events and events[-1].t <= self.times[tick]:
                event = events.pop()
                i = numbers[event.stream]
                if isinstance(event, Cap):
                    caps[i] = event.kbps or np.inf
                elif isinstance(event, Stop):
                    now.wanting[i] = False
                else:
                    self._admit(now, i)
            admitted = now.wanting
            top = last_layer.clip(max=(self.kbps <= caps[:, None]).sum(1) - 1)
            yield Instant(self._running(now), top, now.groups, now.per_kbps)

    def _fullest(self, now: Instant, stream: int) -> float:
        """The base load of a stream's fullest group."""
        mine = self.loads(now, (np.arange(len(self.hops)) == stream) * 1.0) > 0
        return float(self.loads(now, self.kbps[:, 0] * now.wanting)[mine].max(initial=0))

    def _admit(self, now: Instant, stream: int) -> None:
        now.wanting[stream] = True
        now.wanting[stream] = self._fullest(now, stream) <= ADMITTED_LOAD

    def _running(self, now: Instant) -> Mask:
        """Goes down the admitted streams in rank order, and runs each whose base layer fits."""
        over = np.flatnonzero(self.loads(now, self.kbps[:, 0] * now.wanting) > CEILING)
        running = now.wanting.copy()
        if len(over):
            airtime = (csr_array(now.groups[over].multiply(now.per_kbps)) @ self.crossing).toarray() * self.kbps[:, 0]
            load = np.zeros(len(over))
            for i in sorted(np.flatnonzero(running & airtime.any(0)), key=lambda i: -self.streams[i].start.priority):
                running[i] = (load + airtime[:, i]).max() <= CEILING
                load += airtime[:, i] * running[i]
        return running


def _padded(rows: list[Array]) -> Array:
    """Short ladders repeat their top layer."""
    width = max(map(len, rows))
    return np.array([np.pad(row, (0, width - len(row)), "edge") for row in rows], dtype=np.float64)


def _maximal(groups: list[Group], members: csr_array, times: Array) -> Mask:
    """At each time, which groups exist and are no part of a larger one."""
    present = np.array([group.present.sample(times) for group in groups]).reshape(len(groups), len(times))
    within = (members @ members.T).toarray() == members.sum(1)[:, None]
    np.fill_diagonal(within, False)
    return np.asarray((present > 0) & (csr_array(within) @ present == 0)).T
