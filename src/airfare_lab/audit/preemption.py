"""The promises that make the rule of preemption exact: `preemption` and `resume`."""

from collections.abc import Iterator
from functools import partial

import numpy as np

from airfare_lab.audit.admission import MEMORY_S
from airfare_lab.audit.bases import BaseLoads
from airfare_lab.audit.grants import RESUME_S, could_run
from airfare_lab.audit.run import CEILING, ROUNDING, Breach, Run
from airfare_lab.audit.signal import INSTANT_S, Signal, Span
from airfare_lab.audit.streams import History

CAUSE_S = 15.0  # the mesh must have changed within this time before a stream is preempted
SHUT_OUT_S = 10.0  # a stream that has had no room for this long is no excuse for preempting another
ROOM_TO_RESUME = 0.945


class Preemptions:
    def __init__(self, run: Run, bases: BaseLoads) -> None:
        self._run = run
        self._bases = bases

    def preemption(self) -> Iterator[Breach]:
        for stream in self._run.streams.values():
            for t, _ in stream.preempted.spans():
                if why := self._why_needless(stream, t):
                    yield Breach(t, f"{stream.name} was preempted, though {why}")

    def resume(self, not_before: float = 0.0) -> Iterator[Breach]:
        for stream in self._run.streams.values():
            for since, until in self._run.spans(stream.preempted):
                due = Signal.during(max(since + RESUME_S, not_before), min(until, stream.stop.sent))
                if due.ever():
                    yield from self._needless_wait(stream, due & could_run(self._run, stream, since, until))

    def _why_needless(self, stream: History, t: float) -> str | None:
        last_active = max((end for _, end in stream.active.spans() if end <= t), default=min(t, stream.opening.sent))
        span = last_active - MEMORY_S, t
        above = [
            rival
            for rival in self._bases.rivals(stream, span)
            if rival.may_outrank(stream) and not self._is_shut_out(rival, (last_active - SHUT_OUT_S, t))
        ]
        load = self._bases.at_the_worst(stream, span, above)
        if load <= CEILING - ROUNDING:
            return f"it fits beside those that outrank it, at {load:.3f}"
        changes = self._run.mesh_changes
        mesh_changed = np.any((changes >= last_active - CAUSE_S) & (changes <= t))
        lately = last_active - CAUSE_S, last_active - INSTANT_S
        one_is_coming_back = any((rival.waiting & rival.route.whole).ever(*lately) for rival in above)
        return None if mesh_changed or one_is_coming_back else "the mesh had not changed"

    def _is_shut_out(self, stream: History, span: Span) -> bool:
        if not (stream.preempted.always(*span) and stream.route.whole.always(*span)):
            return False
        kept_routes = (path for path, routed in stream.route.paths.items() if routed.always(*span))
        return any(self._bases.at_the_best(stream, path, span) > CEILING + ROUNDING for path in kept_routes)

    def _needless_wait(self, stream: History, due: Signal) -> Iterator[Breach]:
        for path, routed in stream.route.paths.items():
            if not (due & routed).ever():
                continue
            load = self._bases.at_the_worst_lately(stream, path, RESUME_S, partial(History.may_outrank, other=stream))
            for t, _ in (due & routed & ~(load > ROOM_TO_RESUME)).spans():
                yield Breach(t, f"{stream.name} is still preempted, though it would fit, at {load.at(t):.3f}")
