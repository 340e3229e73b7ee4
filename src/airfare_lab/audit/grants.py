"""The promises about what a sender is told: `base`, `stale`, `stall` and `version`.

`base`: an active stream runs at a layer of its ladder, on a path that was its route in the last 10 s. A relay thins it
only to a whole layer, or to 0 while it is being stalled or preempted.

`stale`: no stream is active on a path that has been broken throughout the last 3 s.

`stall`: no stream is stalled on a route that has been whole and unchanged for 10 s. After its home's restart, faults
within 2 hops of the home excuse a stall.

`version`: a sender applies only a higher version, except to stall itself, and never leaves `stopped`.
"""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from airfare.model.stream import State
from airfare_lab.audit.run import Breach, Run
from airfare_lab.audit.signal import NEVER, Signal, greatest
from airfare_lab.audit.streams import History
from airfare_lab.record import Thin
from airfare_lab.scenario import Restart

MOVE_S = 10.0  # the time allowed to leave a path that is no longer the route
NOTICE_S = 3.0  # the time allowed for a sender to learn of a break
RESUME_S = 10.0
ENDING_S = 2.0  # a stream may be silenced this long before it is told that it has stopped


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
        yield from _left_dark(run, stream)


def _is_silencing(run: Run, stream: History, thin: Thin) -> bool:
    """Whether the stream is stalled or preempted, or is about to be unless a break keeps that from its home."""
    end = thin.t + NOTICE_S
    paths = (path for path, on in stream.paths.items() if thin.relay in path and on.at(thin.t))
    ways_home = (path[: path.index(thin.relay) + 1] for path in paths)
    news_is_lost = any(not run.air.whole(way).always(thin.t, end) for way in ways_home if len(way) > 1)
    # A signal has no room for a state that ends in the instant in which it began.
    is_told = any(thin.t <= rate.t <= end and rate.state is not State.ACTIVE for rate in stream.rates)
    return end >= run.duration_s or news_is_lost or is_told or not stream.active.always(thin.t, end)


def _left_dark(run: Run, stream: History) -> Iterator[Breach]:
    """A thinning to 0 must be lifted when its stream comes back."""
    if any(thin.kbps == 0 for thin in stream.thins):
        dark = greatest(
            on & ~limit for path, on in stream.paths.items() for relay in path if (limit := stream.thinning(relay))
        )
        for t, _ in run.spans(dark.lowest(NOTICE_S)):
            yield Breach(t, f"{stream.name} has been active for {NOTICE_S:g} s while thinned to 0")


def stale(run: Run) -> Iterator[Breach]:
    for flow in run.flows:
        for begin, end in run.spans(flow.on & ~run.air.whole(flow.path).highest(NOTICE_S)):
            yield Breach(begin, f"{flow.stream.name} is active for {end - begin:.2f} s too long on a broken path")


def stall(run: Run) -> Iterator[Breach]:
    for stream in run.streams.values():
        for since, until in run.spans(stream.stalled):
            if min(stream.ended, run.duration_s) <= since + ENDING_S:
                continue
            needless = Signal.during(since, until) & could_run(run, stream, since, until) & ~_stop_is_stuck(run, stream)
            for begin, end in needless.spans():
                yield Breach(begin, f"{stream.name} is stalled for {end - begin:.2f} s although its route is whole")


def could_run(run: Run, stream: History, since: float, until: float) -> Signal:
    """When neither its route nor its home excuses a stream that has had no airtime between two times."""
    home = stream.start.home
    routed = stream.route.settled(RESUME_S)
    restarts = (t for t, fault in run.air.faults if isinstance(fault, Restart) and fault.relay == home)
    is_first_grant = bool(stream.rates) and since <= stream.rates[0].t  # A start that met a crash may begin stalled.
    if any((stream.opening.sent if is_first_grant else since - NOTICE_S) <= t <= until for t in restarts):
        return routed & run.air.sound_around(home).lowest(RESUME_S)
    return routed


def _stop_is_stuck(run: Run, stream: History) -> Signal:
    """When its stop has been asked for, and a fault near its home may keep that from being saved."""
    if stream.stop.sent == inf:
        return NEVER
    sound = run.air.sound_around(stream.start.home).lowest(RESUME_S + ENDING_S).ahead(ENDING_S)
    return Signal.during(stream.stop.sent) & ~sound


def version(run: Run) -> Iterator[Breach]:
    for stream in run.streams.values():
        for last, rate in pairwise(stream.rates):
            if last.state is State.STOPPED and rate.state is not last.state:
                yield Breach(rate.t, f"{stream.name} is {rate.state} after it was {last.state}")
            elif rate.version < last.version or (rate.version == last.version and rate.state is not State.STALLED):
                yield Breach(rate.t, f"{stream.name} applies version {rate.version} after {last.version}")
