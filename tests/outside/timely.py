"""The promises about stalls, routes and answers. A machine that starves the relays can break them."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy

from .history import AWAY_S, LEVER_S, History, Story, breaks
from .record import Case, Exchange, Fault, Following
from .valley import hops

STALL_S = 3
NOTICE_S = 1.07
LONGEST_SILENCE_S = 1.77
HOP_S = 0.18
LOST_NEWS_S = 0.45
FORGIVEN_S = 1.05
FROZEN_HOME_S = 0.43
SUSPICIOUS_BEATS_S = 0.15
"""Three heartbeats, while a home suspects a path."""
RESUME_S = 10
ANSWER_S = 10


def _cuts(fault: Fault, path: Sequence[str]) -> bool:
    return any(breaks(fault, set(hop)) for hop in hops(path))


@dataclass(frozen=True)
class Outage:
    """A stream that stayed active for `late_s` on a broken path. `further` faults cut it too, just before or after."""

    t: float
    late_s: float
    path: tuple[str, ...]
    fault: Fault
    further: list[Fault]

    @property
    def reckoned_s(self) -> float:
        """What the documented timers add up to, for this path and these faults."""
        alone_s = max(NOTICE_S + HOP_S * (len(self.path) - 1), LONGEST_SILENCE_S)
        return alone_s + sum(map(self._delay_s, self.further))

    def _delay_s(self, fault: Fault) -> float:
        lost_s = FROZEN_HOME_S if breaks(fault, {self.path[0]}) else LOST_NEWS_S
        length_s = fault.ended - fault.began
        return max(lost_s, length_s) if length_s <= FORGIVEN_S else lost_s

    def within(self, limit_s: float) -> Case:
        what = f"active on {self.path} {self.late_s:.2f} s into {self.fault}, with {len(self.further)} more faults"
        excess_s = self.late_s - limit_s
        return Case(self.t, excess_s <= 0, f"{what}; the limit is {limit_s:.2f} s", excess=excess_s)


def _began(fault: Fault) -> float:
    return fault.began + (LEVER_S if fault.harm in ("partition", "fade") else 0)


def _mended(fault: Fault, path: Sequence[str]) -> float:
    """When the fault stopped cutting this path."""
    if fault.harm == "wrong key":
        return fault.ended - 1
    return max((fault.restarted[relay] for relay in path if relay in fault.restarted), default=fault.ended)


def _outages(history: History) -> Iterator[Outage]:
    for fault in history.record.faults:
        began = _began(fault)
        others = [other for other in history.faults(began - FORGIVEN_S, began + STALL_S) if other is not fault]
        for story in history.stories.values():
            for (since, grant), (until, _) in pairwise(story.applied):
                if not (grant and grant.state == "active" and began < until and _cuts(fault, grant.path)):
                    continue
                if since < (mended := _mended(fault, grant.path)):
                    further = [other for other in others if _cuts(other, grant.path)]
                    yield Outage(until, min(until, mended) - began, grant.path, fault, further)


def stalls(history: History) -> Iterator[Case]:
    """No stream is active 3 s after a break, whatever else fails meanwhile."""
    return (outage.within(STALL_S) for outage in _outages(history))


def stall_reports(history: History) -> Iterator[Case]:
    """Nor does an answer or a listing say `active` then, although the sender may have stalled itself long before."""
    for name, story in history.stories.items():
        for told in (sighting for sighting in story.sightings if sighting.grant.state == "active"):
            path = told.grant.path
            for fault in history.faults(told.asked - STALL_S, told.t):
                late_s = told.asked - _began(fault)
                if _cuts(fault, path) and told.t < _mended(fault, path):
                    what = f"{name} is said to be active on {path} {late_s:.2f} s into {fault}"
                    yield Case(told.t, late_s <= STALL_S, what, excess=late_s - STALL_S)


def preempted_on_a_break(history: History) -> Iterator[Case]:
    """A stream that is cut off is told `stalled` within 3 s, even if it was preempted."""
    for fault in () if history.valley.reroutes else history.record.faults:
        began = _began(fault)
        for name, story in history.stories.items():
            for (since, grant), (until, _) in pairwise(story.applied):
                if grant and grant.state == "preempted":
                    route = history.route(story.stream)
                    mended = min(_mended(fault, route), story.stopping)
                    if _cuts(fault, route) and max(since, began + STALL_S) < min(until, mended):
                        late_s = min(until, mended) - began
                        what = f"{name} is preempted on {route} {late_s:.2f} s into {fault}"
                        yield Case(began + late_s, False, what, excess=late_s - STALL_S)


def stall_bound(history: History) -> Iterator[Case]:
    """A stall takes 1.77 s, or 1.07 s and 0.18 s a hop if that is more, and what further faults add.

    Doing the harm and hearing of it get 0.1 s. Those are the timers for a relay that falls silent.
    A loss in one direction has only the 3 s of `stalls`.
    """
    silences = (outage for outage in _outages(history) if outage.fault.harm != "loss")
    return (outage.within(outage.reckoned_s + LEVER_S) for outage in silences)


def service(history: History) -> Iterator[Case]:
    """No stream is stalled once its route has been whole for 10 s, whatever its home may be waiting for."""
    for name, story in history.stories.items():
        if name in history.record.false_versions:
            continue
        stream, route = story.stream, history.route(story.stream)
        end = min(story.stopping, story.over, history.record.ended)
        # A sender that ignores an `ok`, as if it were lost, does not follow yet.
        followed = min((following.opened for following in story.followings), default=end)
        for t in numpy.arange(min(max(followed, story.admitted) + 1, end), end, 0.25):
            away = any(left <= t < back + 1 for left, back in story.absences) and not _hung_up_on(story, t)
            if away or story.states(t, t) != {"stalled"}:
                yield Case(t, True, "")
                continue
            since = t - RESUME_S
            excused = history.broken(route, since, t) or not history.route_steady(stream, since, t)
            if excused and history.valley.reroutes and history.routes_known(since, t):
                excused = not history.whole_route(stream, since, t)
            if not excused:
                until = next((at for at, grant in story.applied if t < at and grant and grant.state != "stalled"), end)
                what = f"{name} is stalled on {route} until {min(until, end):.2f}: {story.during(t, t)[0]}"
                yield Case(t, False, what, excess=min(until, end) - t)


def _hung_up_on(story: Story, t: float) -> bool:
    return any(following.status == 404 and following.closed <= t for following in story.followings)


def paths(history: History) -> Iterator[Case]:
    """A stream is held on its route, or on one that it has had in the last 10 s."""
    for name, story in history.stories.items():
        for sighting in (sighting for sighting in story.sightings if sighting.grant.state == "active"):
            path = list(sighting.grant.path)
            kept = path == history.route(story.stream)
            span = max(sighting.asked, sighting.t - 1) - RESUME_S, sighting.t
            if not kept and not history.routes_known(*span):
                kept = all(history.valley.graph.has_edge(*hop) for hop in pairwise(path))
            elif not kept:
                kept = sighting.grant.path in history.routes(story.stream, *span)
            yield Case(sighting.t, kept, f"{name} is held on {path}, and routed on {history.route(story.stream)}")


def signs_of_life(history: History) -> Iterator[Case]:
    """No follower that keeps the third rule has to give up on a running home, except to hear of a real break."""
    for name, story in history.stories.items():
        for following in (following for following in story.followings if following.status == 200):
            t, suspicions = following.closed, following.suspicions[-3:]
            if not history.broken([story.stream.home], t - FORGIVEN_S, t):
                kept = not following.timed_out or _told_of_a_break(history, following)
                yield Case(t, kept, f"{name} gave up, after the suspicions {suspicions}")


def _told_of_a_break(history: History, following: Following) -> bool:
    """Whether heartbeats came until their suspicion was too old, and the path was cut for longer than is forgiven."""
    if not (following.suspicions and following.grants):
        return False
    (heard_at, _), (_, grant), t = following.suspicions[-1], following.grants[-1], following.closed
    cuts = (fault for fault in history.faults(t - STALL_S, t) if _cuts(fault, grant.path))
    real = any(fault.harm == "crash" or fault.ended - fault.began > FORGIVEN_S for fault in cuts)
    return t - heard_at <= SUSPICIOUS_BEATS_S and real


def replies(history: History) -> Iterator[Case]:
    """Whatever fails around it, a running home says something within 10 s, and hangs up after a final grant."""
    for name, story in history.stories.items():
        spans = [(each.verb, each.sent, each.ended, ANSWER_S) for each in story.requests if not each.retried]
        for following in story.followings:
            spans += [
                ("final grant", t, following.closed, 1) for t, grant in following.grants if grant.state == "stopped"
            ]
        for what, since, until, limit_s in spans:
            if not history.broken([story.stream.home], since, until):
                excess_s = until - since - limit_s
                yield Case(until, excess_s <= 0, f"a {what} of {name} took {until - since:.2f} s", excess=excess_s)


def _waits(tries: list[Exchange], end: float) -> Iterator[tuple[float, float]]:
    """The spans in which a client kept asking, up to its first definite answer."""
    since = tries[0].sent
    for this, following in zip(tries, [*tries[1:], None], strict=True):
        if this.definite or following is None or following.sent - this.ended > AWAY_S:
            yield since, min(this.ended, end)
            if this.definite or following is None:
                return
            since = following.sent


def answers(history: History) -> Iterator[Case]:
    """No request goes without a definite answer for 10 s in which all within two hops of its home works."""
    errands: dict[int, list[Exchange]] = defaultdict(list)
    for story in history.stories.values():
        for request in story.requests:
            errands[request.errand].append(request)
    troubles = history.broken, history.disk_failed, history.datagrams_lost
    for tries in errands.values():
        first, near = tries[0], history.valley.near(tries[0].relay, 2)
        for since, until in _waits(tries, history.record.ended):
            moments = numpy.arange(since + ANSWER_S, until, 0.1)
            overdue = (t for t in moments if not any(trouble(near, t - ANSWER_S, t) for trouble in troubles))
            due = next(overdue, until)
            what = (
                f"a {first.verb} of {first.stream} at {first.relay} waited from {since:.2f}, and was due at {due:.2f}"
            )
            yield Case(until, due == until, what, excess=until - due)


STALLS = (stalls, stall_reports, preempted_on_a_break)
"""A stream that is cut off must be reported as stalled, so a breach of these is a wrong answer."""
MESH_TIMES = (stall_bound, service, signs_of_life, answers)
TIMES = (*MESH_TIMES, replies)
"""A reply needs only the home, so it is due on any air."""
PROMISES = (*STALLS, *TIMES, paths)
