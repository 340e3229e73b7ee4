"""The promise that every request gets an `answer`, with the two cases in which that may be late."""

from collections.abc import Iterator
from math import inf

from airfare_lab.audit.bases import BaseLoads
from airfare_lab.audit.run import Breach, Run
from airfare_lab.audit.signal import ALWAYS, INSTANT_S, NEVER, Signal, greatest
from airfare_lab.audit.streams import Exchange, History
from airfare_lab.audit.unseen import lacks_room_beside_the_unseen
from airfare_lab.record import Listing
from airfare_lab.scenario import WARM_UP_S, Restart, Resume

ANSWER_S = 10.0
BEHIND_A_LOST_START_S = 20.0
"""The time allowed for a start, if another start through one of its groups lost its path while it was pending."""
LOST_SEAT_S = 15.0
"""How long the relays beyond the break may then keep a seat for the other start."""
UNREMEMBERED_S = 615.0
"""The time allowed, beside a live neighbour, for a relay that has lost its disk, and that no neighbour remembers."""
MEETING_S = 3.0
"""A neighbour remembers a relay once their link has worked for this long."""


def answer(run: Run, bases: BaseLoads, but_for_the_unseen: bool = False) -> Iterator[Breach]:
    """With `but_for_the_unseen`, a start's time runs only while it has room beside the seats that are unseen."""
    for stream in run.streams.values():
        for exchange in stream.exchanges:
            is_slow = exchange.answered > exchange.sent + ANSWER_S
            if not is_slow:
                continue
            able = able_to_answer(run, stream.start.home)
            if but_for_the_unseen:
                able &= ~kept_waiting(run, bases, stream, exchange)
            if (t := _overdue_at(run, able, exchange, allowed_s(bases, stream, exchange))) < inf:
                waited_s = min(exchange.answered, run.duration_s) - exchange.sent
                yield Breach(t, f"{exchange} had no answer for {waited_s:.1f} s")


def allowed_s(bases: BaseLoads, stream: History, exchange: Exchange) -> float:
    may_be_late = exchange is stream.opening and _is_behind_a_lost_start(bases, stream)
    return BEHIND_A_LOST_START_S if may_be_late else ANSWER_S


def kept_waiting(run: Run, bases: BaseLoads, stream: History, exchange: Exchange) -> Signal:
    return lacks_room_beside_the_unseen(run, bases, stream) if exchange is stream.opening else NEVER


def able_to_answer(run: Run, home: str) -> Signal:
    """When everything within 2 hops of a relay works, and it is not waiting because nobody remembers it."""
    return run.air.sound_around(home) & ~waits_unremembered(run, home)


def waits_unremembered(run: Run, home: str) -> Signal:
    return greatest(_wait_from(run, home, t) for t in _disk_losses(run, home) if not _is_remembered(run, home, t))


def _overdue_at(run: Run, able: Signal, exchange: Exchange, within_s: float) -> float:
    due, end = exchange.sent + within_s, min(exchange.answered, run.duration_s)
    if due >= end:
        return inf
    overdue = able.lowest(ANSWER_S) & Signal.during(due, end)
    return next((t for t, _ in overdue.spans()), inf)


def _is_behind_a_lost_start(bases: BaseLoads, stream: History) -> bool:
    begin, end = stream.opening.sent - LOST_SEAT_S, stream.opening.answered
    return any(begin <= t <= end for rival in bases.rivals(stream, (begin, end)) for t in _lost_while_pending(rival))


def _lost_while_pending(stream: History) -> Iterator[float]:
    """The times at which its route broke while its start waited for an answer."""
    asked, answered = stream.opening.sent, stream.opening.answered
    return (t for _, t in stream.route.whole.spans() if asked <= t <= answered and t < inf)


def _disk_losses(run: Run, relay: str) -> list[float]:
    restarts = ((t, fault) for t, fault in run.air.faults if isinstance(fault, Restart))
    return [t for t, restart in restarts if restart.relay == relay and restart.disk != "kept"]


def _is_remembered(run: Run, home: str, t: float) -> bool:
    """Whether some neighbour has met it since that neighbour last lost its own disk."""
    for neighbour, link in run.air.neighbours[home].items():
        since = max([-WARM_UP_S, *(lost_at for lost_at in _disk_losses(run, neighbour) if lost_at <= t)])
        if (run.air.working[link] & Signal.during(since)).lowest(MEETING_S).ever(since, t - INSTANT_S):
            return True
    return False


def _wait_from(run: Run, home: str, lost_at: float) -> Signal:
    """The wait begins again if the relay is restarted or paused, and it ends when the relay lists its streams."""
    until = _has_had_company_at(run, home, lost_at)
    for t, fault in run.air.faults:
        if isinstance(fault, Restart | Resume) and fault.relay == home and lost_at < t < until:
            until = _has_had_company_at(run, home, t)
    listings = (line.t for line in run.each(Listing) if line.relay == home and line.t > lost_at)
    return Signal.during(lost_at, min([until, *listings]))


def _has_had_company_at(run: Run, home: str, since: float) -> float:
    """Returns when the wait is over. Only the time with a live neighbour counts, if the relay has any links."""
    links = [run.air.working[link] for link in run.air.neighbours[home].values()]
    left_s = UNREMEMBERED_S - ANSWER_S
    for begin, end in (greatest(links or [ALWAYS]) & Signal.during(since)).spans():
        if begin + left_s <= end:
            return begin + left_s
        left_s -= end - begin
    return inf
