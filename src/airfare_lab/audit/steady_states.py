"""The steady states of a run: spans in which nothing happens, except that capacities may wobble."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from math import inf

import numpy as np

from airfare.model.stream import State
from airfare_lab.audit.grants import RESUME_S
from airfare_lab.audit.run import Run
from airfare_lab.audit.signal import Array, instants
from airfare_lab.record import Listing, Reply, Request

STEADY_STATE_S = 30.0  # the optimum is due after this long
WOBBLE = 1.02  # in steady state, the most that a link's highest capacity may be over its lowest
LATE_MOVE_S = 20.0  # a stream that is preempted or comes back later than this begins a new steady state
LONG_WAIT_S = 600.0  # a start can wait this long for a dead replica, and asks for airtime only after that
MAKING_ROOM_S = 3.0  # so others may slow down for it this long before its answer


@dataclass(frozen=True, eq=False)
class SteadyState:
    begin: float
    end: float
    kbps: Array  # the capacity of each link, as used for the optimum


def find_steady_states(run: Run) -> list[SteadyState]:
    """Returns the steady states that last long enough to be judged.

    A small step in an otherwise constant mesh is both a wobble and the start of a steady state with no wobble, which
    has a higher optimum. So the search runs once with wobble allowed, and once without.
    """
    requests = [line.t for line in run.lines if isinstance(line, Request | Reply)]
    events = np.union1d(run.upsets, [0, *requests, *_ends_of_long_waits(run), run.duration_s]).clip(0, run.duration_s)
    quiet = [(begin, end) for begin, end in pairwise(events.tolist()) if end - begin > STEADY_STATE_S]
    steady_states = (
        steady_state for span in quiet for wobble in (WOBBLE, 1.0) for steady_state in _split(run, *span, wobble)
    )
    return list(
        {
            (steady_state.begin, steady_state.end): steady_state
            for steady_state in steady_states
            if steady_state.end - steady_state.begin > STEADY_STATE_S
        }.values()
    )


def _ends_of_long_waits(run: Run) -> Iterator[float]:
    for opening in (stream.opening for stream in run.streams.values()):
        if opening.sent + LONG_WAIT_S <= opening.answered < inf:
            yield opening.answered - MAKING_ROOM_S


def _split(run: Run, begin: float, end: float, wobble: float) -> Iterator[SteadyState]:
    """Cuts a span with no request or fault wherever a capacity strays too far, or a stream moves late."""
    moves = _moves(run)
    times = np.union1d(instants(run.air.kbps), list(moves))
    times = np.append(begin, times[(times > begin) & (times < end)])
    capacities = np.array([kbps.sample(times) for kbps in run.air.kbps]).reshape(-1, len(times)).T
    lowest = highest = capacities[0]
    for t, kbps in zip(times.tolist(), capacities, strict=True):
        strays = np.any(np.maximum(highest, kbps) > wobble * np.minimum(lowest, kbps))
        if strays or (t in moves and t > begin + LATE_MOVE_S):
            yield _steady_state(begin, t, lowest, highest)
            begin, lowest, highest = t, kbps, kbps
        lowest, highest = np.minimum(lowest, kbps), np.maximum(highest, kbps)
    yield _steady_state(begin, end, lowest, highest)


def _steady_state(begin: float, end: float, lowest: Array, highest: Array) -> SteadyState:
    return SteadyState(begin, end, np.where(highest > lowest, lowest / WOBBLE, lowest))


def _moves(run: Run) -> set[float]:
    """When a stream was preempted or came back, or a home that had restarted began to take up its streams."""
    changes = (change for stream in run.streams.values() for change in pairwise(stream.rates))
    moves = {rate.t for last, rate in changes if {last.state, rate.state} == {State.ACTIVE, State.PREEMPTED}}
    return moves | {line.t for line in run.each(Listing) if _was_awaited(run, line)}


def _was_awaited(run: Run, listing: Listing) -> bool:
    """Whether a start was waiting for the home that has now answered, or a stalled stream that then comes back."""
    t, streams = listing.t, (stream for stream in run.streams.values() if stream.start.home == listing.relay)
    return any(
        stream.opening.sent <= t <= stream.opening.answered
        or (stream.stalled.at(t) and not stream.stalled.always(t, t + RESUME_S))
        for stream in streams
    )
