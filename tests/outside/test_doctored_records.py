"""The checker passes an honest record, and catches each lie that is written into it."""

from collections.abc import Callable

import pytest
from msgspec import to_builtins

from . import always, calms, timely
from .history import History
from .record import Exchange, Fault, Following, Grant, Record, Stream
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
    record.calms = [(30, 70)]
    record.streams["news"] = Stream("news", "a", "c", LADDER, 0, 1, 0)
    record.faults = [Fault("fade", ["b", "c"], 10, 15, factor=0.2), Fault("crash", ["b"], 20, 26)]
    ask(record, 0, "start", "ok", grant(1, 1000))
    ask(record, 5, "cap", "ok", grant(4, 2000), body={"kbps": 2000})
    ask(record, 75, "stop", "ok", grant(9, state="stopped"))
    grants = [(1, grant(2, 1000)), (2, grant(3, 4000)), (5.2, grant(4, 2000)), (11, grant(5, 1000))]
    grants += [(17, grant(6, 2000)), (21.4, grant(7, state="stalled")), (29, grant(8, 2000))]
    record.followings.append(Following("news", 0.6, 76, 200, [*grants, (75.2, grant(9, state="stopped"))]))
    listed = {"stream": to_builtins(record.streams["news"]), "cap": 2000}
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


def refused_for(cause: dict) -> Callable[[Record], None]:
    def doctor(record: Record) -> None:
        refused(record)
        record.exchanges[-1].answer["cause"] = cause

    return doctor


def late_after_two_faults(record: Record) -> None:
    record.faults.append(Fault("crash", ["c"], 21, 26))
    retold(5, 23.1, grant(7, state="stalled"))(record)


def stalled_by_a_bystander(record: Record) -> None:
    valley = record.valley
    record.valley = Valley([*valley.relays, "d"], [*valley.links, Link("a", "d", 40, 10, 1)], [], reroutes=True)
    record.faults.append(Fault("crash", ["d"], 50, 55))
    record.followings[0].grants[7:7] = [(51, grant(9, state="stalled")), (53, grant(10, 2000))]


def overloaded_before_a_break(record: Record) -> None:
    record.faults[:] = [Fault("fade", ["a", "b"], 10, 15, factor=0.1), Fault("crash", ["c"], 10, 26)]


def two_layers_short(record: Record) -> None:
    record.exchanges[1].body = {"kbps": None}
    retold(6, 29, grant(8, 1000))(record)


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


def granted_from_an_unwritable_disk(record: Record) -> None:
    record.faults += [Fault("failing disk", ["a"], 33, 45), Fault("crash", ["a"], 34, 35)]
    record.exchanges.append(Exchange(-1, "a", "status", None, None, 36, 36.1, 200, {"price_total": 0}))


def stalled_after_catching_up(record: Record) -> None:
    """The home restarts, and answers again, before its witness's disk fails."""
    record.faults += [Fault("crash", ["a"], 31, 32), Fault("failing disk", ["b"], 41, 60)]
    record.followings[0].grants[7:7] = [(31, grant(9, state="stalled")), (61, grant(10, 2000))]


def listing(record: Record) -> list[dict]:
    return record.exchanges[3].answer


LIES = {
    "a rate under the base layer": (always.base, retold(3, 11, grant(5, 700))),
    "an older version": (always.versions, retold(4, 17, grant(3, 4000))),
    "a stream back from a stop": (always.finality, lambda r: ask(r, 78, "start", "ok", grant(10, 1000))),
    "a stop that nobody asked for": (always.finality, retold(6, 29, grant(8, state="stopped"))),
    "a lost start": (always.durability, lambda r: listing(r).clear()),
    "a lost cap": (always.durability, lambda r: listing(r)[0].update(cap=None)),
    "a forgotten stream": (always.durability, lambda r: ask(r, 50, "why", "unknown", status=404)),
    "a rate over the cap": (always.caps, retold(4, 17, grant(6, 4000))),
    "an ok from a failing disk": (always.no_false_ok, lambda r: r.faults.append(Fault("failing disk", ["a"], 4, 8))),
    "forgotten prices": (always.prices, lambda r: r.exchanges[-1].answer.update(price_total=0)),
    "a server error": (always.soundness, lambda r: ask(r, 50, "why", "ok", status=500)),
    "a stream that was gone and runs": (always.finality, lambda r: ask(r, 35, "cap", "gone", status=410)),
    "a refused start that was kept": (always.durability, refused_yet_listed),
    "a start that was shown and taken back": (always.durability, shown_and_taken_back),
    "an ok with no witness": (always.no_false_ok, lambda r: r.faults.append(Fault("failing disk", ["b"], 4, 8))),
    "a grant from an unwritable disk": (always.unwritable, granted_from_an_unwritable_disk),
    "a home that falls silent": (timely.signs_of_life, lambda r: setattr(r.followings[0], "timed_out", True)),
    "a needless refusal while routes change": (timely.admission, beside_a_reroute(refused, 50)),
    "a needless preemption while routes change": (timely.preemption, beside_a_reroute(preempted(11.5, FULL), 11)),
    "a stall for a witness's disk": (timely.service, stalled_after_catching_up),
    "a late cut": (timely.overload, retold(3, 12.2, grant(5, 1000))),
    "a needless refusal": (timely.admission, refused),
    "a needless preemption": (timely.preemption, preempted(11.5, FULL)),
    "a late stall": (timely.stalls, retold(5, 23.1, grant(7, state="stalled"))),
    "a late stall after two faults": (timely.stalls, late_after_two_faults),
    "a slow stall on a short path": (timely.stall_bound, retold(5, 21.6, grant(7, state="stalled"))),
    "a stall for a fault elsewhere": (timely.service, stalled_by_a_bystander),
    "an overload before a break": (timely.overload, overloaded_before_a_break),
    "a hasty busy": (timely.causes, refused_for({"why": "busy", "group": None})),
    "a group that is none": (timely.causes, refused_for({"why": "full", "group": {"links": [["a", "c"]]}})),
    "a path off the route": (timely.paths, retold(6, 29, Grant((1, 8), "active", 2000, ("a", "c")))),
    "a home that says nothing": (timely.replies, lambda r: ask(r, 18, "why", "ok", ended=28.2)),
    "a late resumption": (timely.service, retold(6, 36.6, grant(8, 2000))),
    "a late answer": (timely.answers, lambda r: ask(r, 50, "why", "ok", ended=60.2)),
    "a poor picture": (calms.optimum, retold(6, 29, grant(8, 1000))),
    "a picture that is two layers short": (calms.optimum_or_layer, two_layers_short),
}


@pytest.mark.parametrize("promise", [*always.PROMISES, *timely.PROMISES, *calms.PROMISES])
def test_an_honest_record_passes(promise):
    assert [case for case in promise(History(honest())) if not case.kept] == []


@pytest.mark.parametrize("lie", LIES)
def test_a_lie_is_caught(lie):
    promise, doctor = LIES[lie]
    record = honest()
    doctor(record)
    assert not all(case.kept for case in promise(History(record)))
