"""The checker passes an honest record, and catches each lie that is written into it."""

from collections.abc import Callable

import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from . import air, always, steady_states, timely, verdict
from .history import History
from .record import Case, Exchange, Expectation, Fault, Following, Grant, Record, Stream
from .valley import Link, Valley

LADDER = [(1000, 50.0), (2000, 70.0), (4000, 90.0)]
PATH = ("a", "b", "c")
FULL = {"why": "full", "group": {"links": [["a", "b"]]}}


def grant(count: int, kbps: int = 0, state: str = "active", cause: dict | None = None) -> Grant:
    return Grant((1, count), state, kbps, PATH, cause)


def ask(record: Record, t: float, verb: str, result: str, told: Grant | None = None, **details) -> Exchange:
    answer = {"result": result, "grant": told and to_builtins(told) | {"stream": "news"}, "cause": FULL}
    fields = {"stream": "news", "body": None, "ended": t + 0.5, "status": 200, "answer": answer} | details
    record.exchanges.append(Exchange(len(record.exchanges), "a", verb, sent=t, **fields))
    return record.exchanges[-1]


def honest() -> Record:
    """One stream, which is capped, squeezed by a fade, stalled by a crash, left in peace, and stopped."""
    record = Record(
        Valley([*PATH], [Link("a", "b", 36, 10, 1), Link("b", "c", 36, 10, 1)], [], False),
    )
    record.steady_states = [(30, 70)]
    record.streams["news"] = Stream("news", "a", "c", LADDER, 0, 1, 0)
    record.faults = [Fault("fade", ["b", "c"], 10, 15, factor=0.2), Fault("crash", ["b"], 20, 26)]
    ask(record, 0, "start", "ok", grant(1, 1000))
    ask(record, 5, "cap", "ok", grant(4, 2000), body={"kbps": 2000})
    ask(record, 75, "stop", "ok", grant(9, state="stopped"))
    grants = [(1, grant(2, 1000)), (2, grant(3, 4000)), (5.2, grant(4, 2000)), (11, grant(5, 1000))]
    grants += [(17, grant(6, 2000)), (21.4, grant(7, state="stalled")), (29, grant(8, 2000))]
    record.followings.append(Following("news", 0.6, 76, 200, [*grants, (75.2, grant(9, state="stopped"))]))
    listed = {"stream": record.streams["news"].terms | {"name": "news"}, "cap": 2000}
    listed["grant"] = to_builtins(grant(8, 2000)) | {"stream": "news"}
    ask(record, 40, "list", "", stream=None, answer=[listed])
    for t in (*range(12, 20), 27):
        record.exchanges.append(Exchange(-t, "b", "status", None, None, t, t + 0.1, 200, {"price_total": 10}))
    record.close(80)
    return record


def retold(index: int, t: float, told: Grant) -> Callable[[Record], None]:
    return lambda record: record.followings[0].grants.__setitem__(index, (t, told))


def preempted(t: float, cause: dict | None) -> Callable[[Record], None]:
    def doctor(record: Record) -> None:
        grants = [step for step in record.followings[0].grants if step[0] < t]
        record.followings[0].grants = [*grants, (t, grant(99, state="preempted", cause=cause))]

    return doctor


def refused(record: Record) -> None:
    record.streams["film"] = Stream("film", "a", "c", LADDER, 0, 1, 50)
    ask(record, 50, "start", "refused", stream="film", status=409)


def started_late(other_asked: float, took_s: float) -> Callable[[Record], None]:
    """Relay b crashes at 20 s. Another start was pending for 0.5 s from `other_asked`."""

    def doctor(record: Record) -> None:
        for name in ("other", "film"):
            record.streams[name] = Stream(name, "a", "c", LADDER, 0, 1, 50)
        ask(record, other_asked, "start", "refused", stream="other", status=409)
        ask(record, 30, "start", "refused", stream="film", status=409, ended=30 + took_s)

    return doctor


def refused_for(cause: dict) -> Callable[[Record], None]:
    def doctor(record: Record) -> None:
        refused(record)
        record.exchanges[-1].answer["cause"] = cause

    return doctor


def late_after_two_faults(record: Record) -> None:
    record.faults.append(Fault("crash", ["c"], 21, 26))
    retold(5, 23.1, grant(7, state="stalled"))(record)


def late_beside_a_slow_relay(record: Record) -> None:
    record.exchanges.append(Exchange(-1, "a", "status", None, None, 19, 19.1, 200, {"turn_gap_s": 1}))
    retold(5, 21.94, grant(7, state="stalled"))(record)


def stalled_by_a_bystander(record: Record) -> None:
    valley = record.valley
    record.valley = Valley([*valley.relays, "d"], [*valley.links, Link("a", "d", 40, 10, 1)], [], reroutes=True)
    record.faults.append(Fault("crash", ["d"], 50, 55))
    record.followings[0].grants[7:7] = [(51, grant(9, state="stalled")), (53, grant(10, 2000))]


def overloaded_before_a_break(record: Record) -> None:
    record.faults[:] = [Fault("fade", ["a", "b"], 10, 15, factor=0.1), Fault("crash", ["c"], 10, 26)]


def beside_a_reroute(doctor: Callable[[Record], None], t: float) -> Callable[[Record], None]:
    def both(record: Record) -> None:
        valley = record.valley
        record.valley = Valley([*valley.relays, "d"], [*valley.links, Link("a", "d", 40, 10, 1)], [], reroutes=True)
        record.faults.append(Fault("crash", ["d"], t - 1, t + 1))
        doctor(record)

    return both


def refused_yet_listed(record: Record) -> None:
    record.exchanges[0].answer["result"] = "refused"
    listing(record)[0]["grant"].update(state="preempted", kbps=0)


def shown_and_taken_back(record: Record) -> None:
    record.exchanges[0].answer["result"] = "unavailable"
    listing(record).clear()


def disowned(doctor: Callable[[Record], None], crash: bool) -> Callable[[Record], None]:
    """The sender says at 33 s that its start has had no answer."""

    def both(record: Record) -> None:
        doctor(record)
        record.faults += [Fault("crash", ["a"], 31, 32)] * crash
        ask(record, 33, "start", "unavailable", status=503)

    return both


def unanswered_only_before_the_crash(record: Record) -> None:
    """The crash ends the request, and the sender never tells the restarted home that it had no answer."""
    shown_and_taken_back(record)
    record.faults.append(Fault("crash", ["a"], 31, 32))
    ask(record, 30.8, "start", "unavailable", status=503)


def listed_after_a_crash(state: str, crash_at: float = 31) -> Callable[[Record], None]:
    """A start with no answer is listed in that state at 35 s. It is asked again at 37 s, and is gone at 40 s."""

    def doctor(record: Record) -> None:
        shown = listing(record).pop() | {"cap": None, "grant": to_builtins(grant(1, state=state)) | {"stream": "news"}}
        record.exchanges, record.followings = [record.exchanges[3]], []
        record.faults = [Fault("crash", ["a"], crash_at, crash_at + 1)]
        ask(record, 30, "start", "unavailable", status=503)
        ask(record, 35, "list", "", stream=None, answer=[shown])
        ask(record, 37, "start", "refused", status=409)

    return doctor


def granted_from_an_unwritable_disk(record: Record) -> None:
    record.faults += [Fault("failing disk", ["a"], 33, 45), Fault("crash", ["a"], 34, 35)]
    record.exchanges.append(Exchange(-1, "a", "status", None, None, 36, 36.1, 200, {"price_total": 0}))


def stalled_after_catching_up(record: Record) -> None:
    """The home restarts, and answers again, before its replica's disk fails."""
    record.faults += [Fault("crash", ["a"], 31, 32), Fault("failing disk", ["b"], 41, 60)]
    record.followings[0].grants[7:7] = [(31, grant(9, state="stalled")), (61, grant(10, 2000))]


def rival(record: Record, name: str, t: float, base: int, path: tuple[str, ...] = PATH, priority: int = 1) -> Following:
    """Another stream, which is admitted at that time."""
    record.streams[name] = Stream(name, path[0], path[-1], [(base, 50.0)], priority, 1, t)
    told = Grant((1, 1), "active", base, path)
    ask(record, t, "start", "ok", told, stream=name).answer["grant"]["stream"] = name
    record.followings.append(Following(name, t + 0.5, 80, 200, [(t + 0.6, replace(told, version=(1, 2)))]))
    return record.followings[-1]


def admitted_during_a_stall(record: Record) -> None:
    record.faults[1].relays = ["c"]
    rival(record, "film", 24, 9000, ("a", "b"))


def evicted_by_a_start(record: Record) -> None:
    rival(record, "film", 50, 4000)
    preempted(51, FULL)(record)


def preempted_for_a_loser(record: Record) -> None:
    """The better stream has not fitted since a fade that lasts. The lesser one fits, even after a second fade."""
    record.faults[:] = [Fault("fade", ["b", "c"], 3, 80, factor=0.3), Fault("fade", ["a", "b"], 49, 80, factor=0.9)]
    rival(record, "film", 0, 3000).grants.append((4, grant(3, state="preempted", cause=FULL)))
    preempted(50, FULL)(record)


def preempted_rightly(record: Record) -> None:
    """Its base layer does not fit during the fade, and it comes back afterward."""
    record.faults[0].factor = 0.1
    retold(3, 11, grant(5, state="preempted", cause=FULL))(record)


def preempted_again(record: Record) -> None:
    preempted_rightly(record)
    record.faults.append(Fault("fade", ["a", "b"], 49, 55, factor=0.9))
    preempted(50, FULL)(record)


def late_after_three_faults(record: Record) -> None:
    late_after_two_faults(record)
    record.faults += [Fault("pause", ["a"], 21.2, 22.2), Fault("pause", ["c"], 20.2, 20.9)]


def relinked(record: Record, *links: Link) -> None:
    record.valley = Valley([*PATH], list(links), [], False)


def lopsided(record: Record) -> None:
    relinked(record, Link("b", "a", 36, 10, 1, back=0.5), Link("b", "c", 36, 10, 1))


def lopsided_the_other_way(record: Record) -> None:
    relinked(record, Link("a", "b", 36, 10, 1, back=0.5), Link("b", "c", 36, 10, 1))


def wobbling(record: Record) -> None:
    relinked(record, *(replace(link, wobble=(0.995, 1.005)) for link in record.valley.links))


def wobbling_and_a_layer_short(record: Record) -> None:
    wobbling(record)
    retold(6, 29, grant(8, 1000))(record)


def runs_after_unknown(record: Record) -> None:
    record.exchanges[0].status, record.exchanges[0].answer = 0, None
    ask(record, 0.55, "stop", "unknown", status=404, ended=0.58)


def stopped_as(why: str) -> Callable[[Record], None]:
    return retold(6, 29, grant(8, state="stopped", cause={"why": why}))


def capped_again(t: float) -> Callable[[Record], None]:
    """The listing goes on showing the cap that was sent at 5 s."""
    return lambda record: ask(record, t, "cap", "ok", grant(4, 2000), body={"kbps": 3000})


def admitted_after_a_short_crash(record: Record) -> None:
    record.faults[1].ended = 20.6
    rival(record, "film", 24, 9000, ("a", "b"))


def overloaded_behind_a_loss(record: Record) -> None:
    """The two links conflict only because b hears d, whose datagrams it is not getting."""
    links = [Link("a", "b", 40, 10, 1), Link("b", "c", 36, 10, 1), Link("d", "e", 36, 10, 1)]
    record.valley = Valley([*"abcde"], links, [("b", "d", 36)], False)
    record.faults.append(Fault("loss", ["d", "b"], 45, 80))
    rival(record, "film", 50, 9000, ("d", "e"))


def suspected_until(t: float) -> Callable[[Record], None]:
    def doctor(record: Record) -> None:
        record.followings[0] = replace(record.followings[0], closed=t, timed_out=True, suspicions=[(t - 0.03, 1.02)])

    return doctor


def suspected_in_a_blink(record: Record) -> None:
    record.faults.append(Fault("pause", ["b"], 48, 48.3))
    suspected_until(50)(record)


def lost_after_disks_that_went_one_by_one(record: Record) -> None:
    record.faults += [Fault("crash", [relay], t, t + 1, disk="empty") for relay, t in (("a", 6), ("b", 27))]
    stopped_as("lost")(record)


def abandoned_after_its_follower_was_back(record: Record) -> None:
    record.valley = replace(record.valley, abandon_after_s=1)
    record.followings[0].opened = 1.9
    del record.followings[0].grants[0]
    stopped_as("abandoned")(record)


def undone_by_a_cap_that_was_given_up(record: Record) -> None:
    ask(record, 3, "cap", "", body={"kbps": 3000}, status=0, answer=None)
    listing(record)[0].update(cap=3000)


def with_a_bystander(record: Record) -> None:
    """The relay d is the home's other neighbour, on another channel."""
    valley = record.valley
    record.valley = replace(valley, relays=[*valley.relays, "d"], links=[*valley.links, Link("a", "d", 40, 10, 1)])


def evicted_while_something_else_fails(record: Record) -> None:
    with_a_bystander(record)
    record.faults.append(Fault("fade", ["a", "d"], 49, 55, factor=0.5))
    evicted_by_a_start(record)


def evicted_by_a_start_that_is_refused(record: Record) -> None:
    record.faults.append(Fault("fade", ["a", "b"], 49, 55, factor=0.9))
    record.streams["film"] = Stream("film", "a", "c", [(4000, 50.0)], 1, 1, 49)
    ask(record, 49.8, "start", "refused", stream="film", status=409)
    preempted(50, FULL)(record)


def cut_for_the_first_fall_only(record: Record) -> None:
    """Each rate fits the capacity of 2 s before, but the group is over 95% from 60.1 s to 63 s."""
    record.faults += [Fault("fade", ["b", "c"], 60, 61.5, factor=0.25), Fault("fade", ["b", "c"], 61.4, 70, factor=0.2)]
    record.followings[0].grants.insert(7, (63, grant(9, 1000)))


def raised_in_a_fade(record: Record) -> None:
    record.followings[0].grants.insert(4, (13, grant(6, 2000)))


def overloaded_after_a_blink(record: Record) -> None:
    record.faults.append(Fault("pause", ["b"], 50, 50.2))
    rival(record, "film", 50.3, 4000).closed = 51.5


def ok_without_air(record: Record) -> None:
    following = rival(record, "film", 50, 4000)
    following.grants = [(50.6, Grant((1, 2), "stalled", 0, ()))]
    record.exchanges[-1].answer["grant"].update(state="stalled", kbps=0, path=())


def stalled_for_a_dead_neighbour(record: Record) -> None:
    with_a_bystander(record)
    record.faults += [Fault("crash", ["a"], 31, 32), Fault("crash", ["d"], 30, 60)]
    record.followings[0].grants[7:7] = [(31, grant(9, state="stalled")), (61, grant(10, 2000))]


def on_a_path_that_was_never_its_route(record: Record) -> None:
    links = [*record.valley.links, *(Link(*ends, 40, 10, 5) for ends in ("ad", "dc")), Link("a", "c", 44, 10, 3)]
    record.valley = Valley([*"abcd"], links, [], reroutes=True)
    retold(5, 23, Grant((1, 7), "active", 2000, ("a", "d", "c")))(record)


def overloaded_tail(record: Record) -> None:
    record.valley = Valley([*PATH], [*record.valley.links, Link("c", "T", 40, 1, 1)], [], False, plain=("T",))
    retold(6, 29, Grant((1, 8), "active", 2000, PATH, tail="T"))(record)


def with_a_detour(record: Record, channel: int) -> None:
    record.valley = Valley([*PATH], [*record.valley.links, Link("a", "c", channel, 10, 5)], [], reroutes=True)


def ask_for_a_film(record: Record, t: float, kbps: int, result: str) -> None:
    record.streams["film"] = Stream("film", "a", "b", [(kbps, 50.0)], 0, 1, t)
    answer = ask(record, t, "start", result, stream="film").answer
    if result == "ok":
        answer["grant"] = to_builtins(Grant((1, 50), "active", kbps, ("a", "b"))) | {"stream": "film"}


def refused_for_two_routes_of_one_stream(record: Record) -> None:
    with_a_detour(record, channel=36)
    record.faults.append(Fault("fade", ["b", "c"], 45, 60, factor=0))
    ask_for_a_film(record, 50, 6500, "refused")


def refused_for_streams_that_took_turns(record: Record) -> None:
    ask_for_a_film(record, 78, 6500, "refused")
    record.streams["next"] = replace(record.streams["news"], name="next")
    ask(record, 77, "start", "ok", grant(20, 1000), stream="next").answer["grant"]["stream"] = "next"


def squeezed_beside_a_stall(kbps: int, reroutes: bool) -> Callable[[Record], None]:
    def doctor(record: Record) -> None:
        if reroutes:
            with_a_detour(record, channel=40)
        record.faults[1] = Fault("fade", ["b", "c"], 20, 28, factor=0)
        ask_for_a_film(record, 25, kbps, "ok")

    return doctor


def stalled_by_a_repair(record: Record) -> None:
    record.valley = Valley([*PATH], [*record.valley.links, Link("a", "c", 40, 10, 1)], [], reroutes=True)
    record.faults.append(Fault("fade", ["a", "c"], -60, 55, factor=0))
    record.followings[0].grants[7:7] = [(57.5, grant(9, state="stalled"))]


def expecting(expectation: Expectation) -> Callable[[Record], None]:
    return lambda record: record.expectations.append(expectation)


def listing(record: Record) -> list[dict]:
    return record.exchanges[3].answer


LIES = {
    "a rate under the base layer": (always.base, retold(3, 11, grant(5, 700))),
    "an older version": (always.versions, retold(4, 17, grant(3, 4000))),
    "a stream back from a stop": (always.finality, lambda r: ask(r, 78, "start", "ok", grant(10, 1000))),
    "a stop that nobody asked for": (always.finality, retold(6, 29, grant(8, state="stopped"))),
    "a lost start": (always.durability, lambda r: listing(r).clear()),
    "a stream that nobody started": (always.durability, lambda r: listing(r)[0]["grant"].update(stream="other")),
    "a lost cap": (always.durability, lambda r: listing(r)[0].update(cap=None)),
    "a forgotten stream": (always.durability, lambda r: ask(r, 50, "why", "unknown", status=404)),
    "a rate over the cap": (always.caps, retold(4, 17, grant(6, 4000))),
    "an ok from a failing disk": (always.no_false_ok, lambda r: r.faults.append(Fault("failing disk", ["a"], 4, 8))),
    "forgotten prices": (always.prices, lambda r: r.exchanges[-1].answer.update(price_total=0)),
    "a server error": (always.soundness, lambda r: ask(r, 50, "why", "ok", status=500)),
    "a stream that was gone and runs": (always.finality, lambda r: ask(r, 35, "cap", "gone", status=410)),
    "a refused start that was kept": (always.durability, refused_yet_listed),
    "a start that was shown and taken back": (always.listings, shown_and_taken_back),
    "a start that was disowned with no crash": (always.listings, disowned(shown_and_taken_back, crash=False)),
    "a start that was disowned before the crash": (always.listings, unanswered_only_before_the_crash),
    "a start that was disowned after its ok": (always.durability, disowned(lambda r: listing(r).clear(), crash=True)),
    "a start that ran after a crash and was taken back": (always.listings, listed_after_a_crash("active")),
    "a stalled start that was taken back with no crash": (always.listings, listed_after_a_crash("stalled", 50)),
    "a stalled start that was sent after the crash": (always.listings, listed_after_a_crash("stalled", 29.5)),
    "a stalled start that nobody disowned": (always.listings, listed_after_a_crash("stalled")),
    "an ok with no replica": (always.no_false_ok, lambda r: r.faults.append(Fault("failing disk", ["b"], 4, 8))),
    "a grant from an unwritable disk": (always.unwritable, granted_from_an_unwritable_disk),
    "a home that falls silent": (timely.signs_of_life, lambda r: setattr(r.followings[0], "timed_out", True)),
    "a suspicion of a whole path that runs out": (timely.signs_of_life, suspected_until(50)),
    "a suspicion that runs out after a short pause": (timely.signs_of_life, suspected_in_a_blink),
    "an answer that says active after a break": (
        timely.stall_reports,
        lambda r: ask(r, 23.1, "why", "ok", grant(6, 2000)),
    ),
    "a stream that is lost with disks that went one by one": (always.finality, lost_after_disks_that_went_one_by_one),
    "a stream that is abandoned after its follower is back": (always.finality, abandoned_after_its_follower_was_back),
    "a cap that was given up and undoes a later one": (always.durability, undone_by_a_cap_that_was_given_up),
    "a needless refusal while routes change": (air.admission, beside_a_reroute(refused, 50)),
    "a needless preemption while routes change": (air.preemption, beside_a_reroute(preempted(11.5, FULL), 11)),
    "a refusal for both routes of one stream": (air.admission, refused_for_two_routes_of_one_stream),
    "a refusal for streams that took turns": (air.admission, refused_for_streams_that_took_turns),
    "a start in the seat of a rerouted stream": (air.squeezed, squeezed_beside_a_stall(9000, reroutes=True)),
    "a start in a seat on a link that is down": (air.squeezed, squeezed_beside_a_stall(8000, reroutes=False)),
    "a stall for a move that had room": (air.moves, stalled_by_a_repair),
    "a stall for a replica's disk": (timely.service, stalled_after_catching_up),
    "a late cut": (air.overload, retold(3, 12.2, grant(5, 1000))),
    "a needless refusal": (air.admission, refused),
    "a needless preemption": (air.preemption, preempted(11.5, FULL)),
    "a late stall": (timely.stalls, retold(5, 23.1, grant(7, state="stalled"))),
    "a late stall after two faults": (timely.stalls, late_after_two_faults),
    "a slow stall on a short path": (timely.stall_bound, retold(5, 21.94, grant(7, state="stalled"))),
    "a slow stall beside a relay that takes turns": (timely.stall_bound, late_beside_a_slow_relay),
    "a stall for a fault elsewhere": (timely.service, stalled_by_a_bystander),
    "an overload before a break": (air.overload, overloaded_before_a_break),
    "a refusal as busy": (air.causes, refused_for({"why": "busy", "group": None})),
    "a group that is none": (air.causes, refused_for({"why": "full", "group": {"links": [["a", "c"]]}})),
    "a path off the route": (timely.paths, retold(6, 29, Grant((1, 8), "active", 2000, ("a", "c")))),
    "a home that says nothing": (timely.replies, lambda r: ask(r, 18, "why", "ok", ended=28.2)),
    "a late resumption": (timely.service, retold(6, 36.6, grant(8, 2000))),
    "a late answer": (timely.answers, lambda r: ask(r, 50, "why", "ok", ended=60.2)),
    "a late start behind none that lost its path": (timely.answers, started_late(18, took_s=10.2)),
    "a late start behind one that lost its path": (timely.answers, started_late(19.8, took_s=10.2)),
    "a start that was listed as stalled and taken back": (always.listings, listed_after_a_crash("stalled")),
    "a start that runs after its stop got unknown": (always.finality, runs_after_unknown),
    "a start that is cancelled with no stop": (always.finality, refused_for({"why": "cancelled", "group": None})),
    "a followed stream that is abandoned": (always.finality, stopped_as("abandoned")),
    "a stream that is lost while a disk has it": (always.finality, stopped_as("lost")),
    "an old cap that undoes a newer one": (always.durability, capped_again(20)),
    "a start in a seat whose relay had crashed": (air.squeezed, admitted_after_a_short_crash),
    "an overload behind lost datagrams": (air.overload, overloaded_behind_a_loss),
    "a poor picture": (steady_states.optimum, retold(6, 29, grant(8, 1000))),
    "a poor picture on wobbling links": (steady_states.optimum, wobbling_and_a_layer_short),
    "an overload in the weak direction": (air.overload, lopsided),
    "a relay's name in place of an address": (always.durability, lambda r: listing(r)[0]["stream"].update(to="c")),
    "a cap that is gone with no stop": (always.durability, lambda r: ask(r, 50, "cap", "gone", body={"kbps": None})),
    "a start in a running stream's air": (air.squeezed, lambda r: rival(r, "film", 50, 4000)),
    "a start in a stalled stream's seat": (air.squeezed, admitted_during_a_stall),
    "a start that evicts": (air.preemption, evicted_by_a_start),
    "a preemption for a stream that is shut out": (air.preemption, preempted_for_a_loser),
    "a second preemption that is needless": (air.preemption, preempted_again),
    "a stream that never comes back": (air.resume, preempted(11.5, FULL)),
    "a stream that waits for one that does not run": (air.resume, preempted_for_a_loser),
    "a stall past 3 s after three faults": (timely.stalls, late_after_three_faults),
    "a state that a case rules out": (always.expectations, expecting(Expectation("news", 15, 25, ("active",)))),
    "a rate that a case rules out": (always.expectations, expecting(Expectation("news", 30, 40, ("active",), 4000))),
    "an eviction while something else fails": (air.preemption, evicted_while_something_else_fails),
    "an eviction for a start that is refused": (air.preemption, evicted_by_a_start_that_is_refused),
    "an overload that a second fall prolongs": (air.long_overloads, cut_for_the_first_fall_only),
    "a raise in a fade": (air.overload, raised_in_a_fade),
    "an overload just after a short pause": (air.overload, overloaded_after_a_blink),
    "an ok with no air": (air.seated, ok_without_air),
    "a stall for a dead neighbour": (timely.service, stalled_for_a_dead_neighbour),
    "a detour that was never the route": (timely.paths, on_a_path_that_was_never_its_route),
    "a stream that stays preempted when it is cut off": (timely.preempted_on_a_break, preempted(11.5, FULL)),
    "an ok while the only neighbour is dead": (always.no_false_ok, lambda r: ask(r, 22, "cap", "ok", body={"kbps": 0})),
    "an overloaded tail": (air.overload, overloaded_tail),
    "a bad observation": (always.expectations, lambda r: r.observations.append(Case(1, False, "refused"))),
}


@pytest.mark.parametrize("promise", [*always.PROMISES, *air.PROMISES, *timely.PROMISES, *steady_states.PROMISES])
def test_an_honest_record_passes(promise):
    for vary in (lambda record: None, preempted_rightly, lopsided_the_other_way, wobbling):
        record = honest()
        vary(record)
        assert [case for case in promise(History(record)) if not case.kept] == []


@pytest.mark.parametrize("lie", LIES)
def test_a_lie_is_caught(lie):
    promise, doctor = LIES[lie]
    record = honest()
    doctor(record)
    assert not all(case.kept for case in promise(History(record)))


def test_caps_that_overlap_may_take_effect_in_either_order():
    record = honest()
    capped_again(5.1)(record)
    assert all(case.kept for case in always.durability(History(record)))


OF_THE_BRIEF = (air.overload, air.long_overloads, *timely.STALLS, *steady_states.PROMISES)


@pytest.mark.parametrize("lie", [lie for lie, (promise, _) in LIES.items() if promise in OF_THE_BRIEF])
def test_an_overload_a_stale_rate_and_a_missed_optimum_are_wrong_and_never_only_late(lie):
    promise, doctor = LIES[lie]
    record = honest()
    doctor(record)
    assert list(verdict.breaches(History(record), (promise,))) == [("wrong", promise.__name__)]


def test_every_check_has_a_lie_that_it_catches():
    assert set(verdict.PROMISES) <= {promise for promise, _ in LIES.values()}


def test_a_reply_is_due_on_harsh_air_too():
    record = honest()
    record.valley = replace(record.valley, loss=0.2)
    ask(record, 50, "why", "ok", ended=62.5)
    assert list(verdict.breaches(History(record))) == [("excused", "answers"), ("late", "replies")]


@pytest.mark.parametrize("lie", LIES)
def test_harsh_air_hides_no_lie_and_excuses_no_overload_or_stale_rate(lie):
    promise, doctor = LIES[lie]
    record = honest()
    doctor(record)
    record.valley = replace(record.valley, loss=0.2)
    kinds = {kind for kind, _ in verdict.breaches(History(record), (promise,))}
    assert kinds
    assert kinds == {"wrong"} or promise not in (air.overload, air.long_overloads, *timely.STALLS)


def test_a_breach_is_reported_with_its_promises_and_its_size():
    record = honest()
    ask(record, 50, "why", "ok", ended=62.5)
    cases = verdict.breaches(History(record))["late", "replies"]
    assert verdict.summary("any", "late", "replies", cases) == "replies (D32) was LATE 1 times, by up to 2.50 s"


@pytest.mark.parametrize("check", [check for check in verdict.PROMISES if check is not always.expectations])
def test_the_list_of_promises_cites_every_check(check):
    assert verdict.promises_citing(f"{check.__name__}()")


def test_a_tie_between_routes_goes_to_the_neighbour_with_the_smallest_name():
    links = [Link(*ends, 36, 10, cost) for ends, cost in {"ac": 1, "cd": 2, "ab": 2, "bd": 1}.items()]
    valley = Valley([*"abcd"], links, [], reroutes=True)
    assert (valley.routes["a"]["d"], valley.route_without(set(), "a", "d")) == ([*"abd"], (*"abd",))


@pytest.mark.parametrize(("after_s", "factor", "is_kept"), [(1, 0.15, True), (3, 0.15, False), (1, 0.9, False)])
def test_a_stream_ranks_last_for_its_first_round_trip_but_is_preempted_only_for_lack_of_room(after_s, factor, is_kept):
    record = honest()
    record.faults.append(Fault("fade", ["b", "c"], 50.2, 55, factor=factor))
    rival(record, "film", 50, 1000).grants.append((50.5 + after_s, grant(3, state="preempted", cause=FULL)))
    assert all(case.kept for case in air.preemption(History(record))) is is_kept
