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
        for rate in stream.rates:
            if rate.kbps not in (layers if rate.state is State.ACTIVE else {0}):
                yield Breach(rate.t, f"{stream.name} is {rate.state} at {rate.kbps} kbps")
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
    restarted = {fault.relay: t for t, fault in reversed(run.air.faults) if isinstance(fault, Restart)}
    for stream in run.streams.values():
        if stream.first(State.STALLED) == inf:
            continue
        sound = run.air.sound_around(stream.start.home)
        catching_up = Signal.during(restarted.get(stream.start.home, inf)) & ~sound.lowest(RESUME_S)
        could_run = stream.route.whole.lowest(RESUME_S) & stream.route.number.steady(RESUME_S)
        for begin, end in run.spans(stream.while_in(State.STALLED) & could_run & ~catching_up):
            ending = min(stream.ended, run.duration_s) <= begin + ENDING_S
            unsaved = stream.ended < inf and not sound.always(begin - RESUME_S, stream.ended)
            if not ending and not (unsaved and not stream.active.ever(begin, stream.ended)):
                yield Breach(begin, f"{stream.name} is stalled for {end - begin:.2f} s although its route is whole")


def version(run: Run) -> Iterator[Breach]:
    for stream in run.streams.values():
        for last, rate in pairwise(stream.rates):
            if last.state.final and rate.state is not last.state:
                yield Breach(rate.t, f"{stream.name} is {rate.state} after it was {last.state}")
            elif rate.version < last.version or (rate.version == last.version and rate.state is not State.STALLED):
                yield Breach(rate.t, f"{stream.name} applies version {rate.version} after {last.version}")
