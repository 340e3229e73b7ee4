"""The promises that make the rule of preemption exact: `preemption` and `resume`.

`preemption` is broken if a stream is preempted although its base layer fits beside those that outrank it, at the worst
from 6 s before it was last active. It is also broken if there was no cause in the 15 s before then. A cause is a fade
or a new link or conflict in its groups, a new route for it or for a stream above it, the return of such a stream, or
the lapse of its seat. A stream above it that is shut out, because it does not fit even at the best, is no excuse.
A stream ranks last until news of its admission, or of its move, can have reached its stewards. So for a round trip and
a second after it begins to send on a path, every other stream counts as above it. So it does if its very first grant
says `preempted`, unless its home has restarted since it asked.

`resume` is broken if a stream has been preempted for 10 s on a whole and unchanged route, although at the worst in that
time its base layer and those of the active streams that outrank it load its groups to 0.945 or less.
"""

from collections.abc import Iterator
from functools import partial
from itertools import takewhile

import numpy as np

from airfare.model.stream import State
from airfare_lab.audit.admission import MEMORY_S, SEAT_S
from airfare_lab.audit.bases import BaseLoads
from airfare_lab.audit.grants import RESUME_S, could_run
from airfare_lab.audit.run import CEILING, ROUNDING, Breach, Run
from airfare_lab.audit.signal import INSTANT_S, Signal, Span
from airfare_lab.audit.streams import History
from airfare_lab.scenario import Restart

CAUSE_S = 15.0  # a stream's own groups must have changed within this time before it is preempted
SHUT_OUT_S = 10.0  # a stream that has had no room for this long is no excuse for preempting another
STEWARD_TRIP_S = 1.0  # news of an admission takes this long to pass from a path to its steward, and a ruling back
ROOM_TO_RESUME = 0.945
NO_CAUSE = "nothing had changed in its groups"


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

    def evictions(self, ranks_are_known: bool = True) -> Iterator[Breach]:
        """The breaches of `preemption` that late news cannot explain, since there was no news.

        A start evicts nobody, whatever its rank. So this can be judged even if a clock's jump has changed the ranks.
        """
        for stream in self._run.streams.values():
            for t, _ in stream.preempted.spans():
                if not self._had_a_cause(stream, t, ranks_are_known):
                    yield Breach(t, f"{stream.name} was preempted, though {NO_CAUSE}")

    def _why_needless(self, stream: History, t: float) -> str | None:
        if not self._had_a_cause(stream, t):
            return NO_CAUSE
        span = _last_active(stream, t) - MEMORY_S, t
        above = self._above(stream, t, ranks_are_known=not self._is_newcomer(stream, t))
        load = self._bases.at_the_peak(stream, span, above, enough=CEILING - ROUNDING)
        return f"it fits beside those that outrank it, at {load:.3f}" if load <= CEILING - ROUNDING else None

    def _is_newcomer(self, stream: History, t: float) -> bool:
        """Whether its steward may not yet have known that it was admitted to its present path."""
        rates = [rate for rate in stream.rates if rate.state is State.ACTIVE and rate.t <= t]
        if not rates:  # Its first grant can be a ruling that was made while it was still a start.
            return t == stream.admitted and not self._was_interrupted(stream)
        path, control = rates[-1].path, self._run.air.scenario.control
        began_at = min(rate.t for rate in takewhile(lambda rate: rate.path == path, reversed(rates)))
        hop_s = (control.hop_delay_ms + control.jitter_ms) / 1000
        return t <= began_at + 2 * (len(path or ()) - 1) * hop_s + STEWARD_TRIP_S

    def _was_interrupted(self, stream: History) -> bool:
        """Whether its home restarted before the first grant. A saved start then comes back at its rank."""
        home, asked_at = stream.start.home, stream.opening.sent
        restarts = (t for t, fault in self._run.air.faults if isinstance(fault, Restart) and fault.relay == home)
        return any(asked_at <= t <= stream.admitted for t in restarts)

    def _above(self, stream: History, t: float, ranks_are_known: bool = True) -> list[History]:
        last_active = _last_active(stream, t)
        return [
            rival
            for rival in self._bases.rivals(stream, (last_active - MEMORY_S, t))
            if not ranks_are_known
            or (rival.may_outrank(stream) and not self._is_shut_out(rival, (last_active - SHUT_OUT_S, t)))
        ]

    def _had_a_cause(self, stream: History, t: float, ranks_are_known: bool = True) -> bool:
        """Whether anything but a start can have taken its air. A relay that was away for a moment is no cause."""
        last_active, above = _last_active(stream, t), self._above(stream, t, ranks_are_known)
        span, lately = (last_active - CAUSE_S, t), (last_active - CAUSE_S, last_active - INSTANT_S)
        return (
            t >= last_active + SEAT_S
            or any((rival.waiting & rival.route.whole).ever(*lately) for rival in above)
            or any((rival.stalled & rival.route.whole).ever(*span) for rival in above)
            or any(len(each.route.number.between(*span)) > 1 for each in (stream, *above))
            or self._groups_have_shrunk(stream, span)
        )

    def _groups_have_shrunk(self, stream: History, span: Span) -> bool:
        """Whether a link in use in its groups has faded or come up, or two of them have begun to conflict."""
        air, in_groups = self._run.air, set().union(*self._bases.groups_of(stream, span))
        links = {link for link in in_groups if self._bases.is_in_use(link, span)}
        began = [*(air.up[link] for link in links), *air.conflicts(links).values()]
        has_faded = any(np.any(np.diff(air.kbps[link].between(*span)) < 0) for link in links)
        return has_faded or any(np.any(np.diff(when.between(*span).astype(float)) > 0) for when in began)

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


def _last_active(stream: History, t: float) -> float:
    return max((end for _, end in stream.active.spans() if end <= t), default=min(t, stream.opening.sent))
