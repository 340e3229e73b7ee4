"""The promises that nobody is turned away without need: `refusal` and `preemption`."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cached_property
from math import inf

import numpy as np

from airfare.lab.audit.air import Path
from airfare.lab.audit.run import CEILING, ROUNDING, Breach, Run
from airfare.lab.audit.signal import Array, Signal, instants
from airfare.lab.audit.streams import History
from airfare.model.stream import State

MEMORY_S = 6.0  # how far back "at the worst" looks
ROOMY = 0.90
EVICTION_CAUSE_S = 15.0
RANK_TIE_S = 0.25
SAVING_S = 0.5  # a verdict is saved before it is told, and the route that it was reached on may change meanwhile


class Admissions:
    def __init__(self, run: Run) -> None:
        self._run = run

    def refusal(self) -> Iterator[Breach]:
        for stream in self._run.streams.values():
            begin, end = stream.opening.sent - MEMORY_S, stream.opening.answered
            if stream.refused and stream.route.whole.always(begin, end):
                load = self._worst_load(stream, begin, end, begin, lambda other: not other.refused)
                if load <= ROOMY:
                    yield Breach(
                        end, f"{stream.name} was refused, though base layers load its groups to {load:.3f} at most"
                    )

    def preemption(self) -> Iterator[Breach]:
        for stream in self._run.streams.values():
            if (t := stream.first(State.PREEMPTED)) < inf:
                yield from self._judge_preemption(stream, t)

    def _judge_preemption(self, stream: History, t: float) -> Iterator[Breach]:
        last_active = max((end for _, end in stream.active.spans() if end <= t), default=min(t, stream.opening.sent))
        begin = last_active - MEMORY_S
        instants = [begin] if stream.admitted < inf else [begin, last_active]  # one that never ran: when it asked
        routed = [at for at in instants if any(when.at(at) for when in stream.route.paths.values())] or [begin]
        load = min(self._worst_load(stream, begin, t, at, lambda other: _may_outrank(other, stream)) for at in routed)
        if load <= CEILING - ROUNDING:
            yield Breach(t, f"{stream.name} was preempted, though it fits beside those that outrank it, at {load:.3f}")
        elif not np.any((self._changes >= last_active - EVICTION_CAUSE_S) & (self._changes <= t)):
            yield Breach(t, f"{stream.name} was preempted, though the mesh had not changed")

    def _worst_load(
        self, stream: History, begin: float, end: float, routed_at: float, counts: Callable[[History], bool]
    ) -> float:
        """Of the base layers in the stream's fullest group, at the worst in a span.

        Its groups are those of the paths that carried it, and of its routes at `routed_at` and at the end.
        """
        air = self._run.air
        used = [path for path, when in stream.paths.items() if when.ever(begin, end)]
        routed = stream.route.paths.items()
        routes = [path for path, when in routed if when.at(routed_at) or when.ever(end - SAVING_S, end)]
        mine = {link for path in (*used, *routes) for link in air.hops(path)}
        groups = self._run.conflicts.around(mine, begin, end)
        airtime = {}
        for link in set().union(*groups):
            rivals = {other for other, when in self._claims_on[link] if counts(other) and when.ever(begin, end)}
            kbps = sum(other.base_kbps for other in rivals - {stream}) + stream.base_kbps * (link in mine)
            capacities = air.kbps[link].between(begin, end)
            airtime[link] = kbps / capacities[capacities > 0].min(initial=inf)
        return max((sum(airtime[link] for link in group) for group in groups), default=0.0)

    @cached_property
    def _claims_on(self) -> dict[int, list[tuple[History, Signal]]]:
        found = defaultdict(list)
        for stream in self._run.streams.values():
            for path, when in _claims(stream):
                for link in self._run.air.hops(path):
                    found[link].append((stream, when))
        return found

    @cached_property
    def _changes(self) -> Array:
        return mesh_changes(self._run)


def mesh_changes(run: Run) -> Array:
    """When any capacity, hearing, relay or route changed."""
    routes = [stream.route.number for stream in run.streams.values()]
    return np.union1d(
        instants([Signal.of(0), *run.air.kbps, *run.air.listed, *routes])[1:], [t for t, _ in run.air.faults]
    )


def _claims(stream: History) -> Iterator[tuple[Path, Signal]]:
    """Where and when it held air or may have been asking for it."""
    yield from stream.paths.items()
    alive = Signal.during(stream.opening.sent, stream.ended)
    for path, when in stream.route.paths.items():
        yield path, when & alive


def _may_outrank(other: History, stream: History) -> bool:
    if other.start.priority != stream.start.priority:
        return other.start.priority > stream.start.priority
    return other.opening.sent <= stream.opening.sent + RANK_TIE_S
