"""The promises about what a sender is told: `base`, `stale`, `stall` and `version`."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from airfare.lab.audit.run import Breach, Run
from airfare.lab.audit.signal import NEVER, Signal
from airfare.lab.audit.streams import History
from airfare.lab.record import Thin
from airfare.lab.scenario import Restart
from airfare.model.stream import State

MOVE_S = 10.0  # to leave a path that is no longer the route
NOTICE_S = 3.0  # for a sender to learn of a break
RESUME_S = 10.0
ENDING_S = 2.0  # a stream may be silenced this long before it is told its final state


def base(run: Run) -> Iterator[Breach]:
    for stream in run.streams.values():
        layers = {kbps for kbps, _ in stream.ladder}
        if (t := stream.opening.acknowledged) < (stream.rates[0].t if stream.rates else inf):
            yield Breach(t, f"{stream.name} was admitted with no grant")
        for rate in stream.rates:
            if rate.kbps not in (layers if rate.state is State.ACTIVE else {0}):
                yield Breach(rate.t, f"{stream.name} is {rate.state} at {rate.kbps} kbps")
            if rate.state is State.ACTIVE and not rate.path:
                yield Breach(rate.t, f"{stream.name} is active on no path")
        for path, on in stream.paths.items():
            for t, _ in run.spans(on & ~stream.route.paths.get(path, NEVER).highest(MOVE_S)):
                yield Breach(t, f"{stream.name} is active on {'>'.join(path)}, which is not its route")
        for thin in stream.thins:
            if thin.kbps not in (None, *layers) and not (thin.kbps == 0 and _is_silencing(run, stream, thin)):
                yield Breach(thin.t, f"{thin.relay} thins {stream.name} to {thin.kbps} kbps")


def _is_silencing(run: Run, stream: History, thin: Thin) -> bool:
    """Whether the stream is off that relay, or about to be."""
    end = thin.t + NOTICE_S
    staying = any(thin.relay in path and on.always(thin.t, end) for path, on in stream.paths.items())
    return end >= run.duration_s or not staying


def stale(run: Run) -> Iterator[Breach]:
    for flow in run.flows:
        for begin, end in run.spans(flow.on & ~run.air.whole(flow.path).highest(NOTICE_S)):
            yield Breach(begin, f"{flow.stream.name} is active for {end - begin:.2f} s too long on a broken path")


def stall(run: Run) -> Iterator[Breach]:
    for stream in run.streams.values():
        for since, until in run.spans(stream.while_in(State.STALLED)):
            if not _is_ending(run, stream, since):
                yield from _needless_stall(run, stream, since, until)


def _is_ending(run: Run, stream: History, since: float) -> bool:
    """Whether a stall only silences the stream until its final state has been saved."""
    if min(stream.ended, run.duration_s) <= since + ENDING_S:
        return True
    never_resumed = stream.ended < inf and not stream.active.ever(since, stream.ended)
    return never_resumed and not run.air.sound_around(stream.start.home).always(since - RESUME_S, since + ENDING_S)


def _needless_stall(run: Run, stream: History, since: float, until: float) -> Iterator[Breach]:
    home = stream.start.home
    could_run = stream.route.whole.lowest(RESUME_S) & stream.route.number.steady(RESUME_S)
    restarts = (t for t, fault in run.air.faults if isinstance(fault, Restart) and fault.relay == home)
    if any(since - NOTICE_S <= t <= until for t in restarts):
        could_run &= run.air.sound_around(home).lowest(RESUME_S)
    for begin, end in (could_run & Signal.during(since, until)).spans():
        yield Breach(begin, f"{stream.name} is stalled for {end - begin:.2f} s although its route is whole")


def version(run: Run) -> Iterator[Breach]:
    for stream in run.streams.values():
        for last, rate in pairwise(stream.rates):
            if last.state.final and rate.state is not last.state:
                yield Breach(rate.t, f"{stream.name} is {rate.state} after it was {last.state}")
            elif rate.version < last.version or (rate.version == last.version and rate.state is not State.STALLED):
                yield Breach(rate.t, f"{stream.name} applies version {rate.version} after {last.version}")
