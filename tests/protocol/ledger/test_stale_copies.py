"""A home loses its disk and goes on without its voters. A stale copy then returns before the later ones."""

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare.model.stream import Cause, State, Why
from airfare.protocol.constants import REMEMBER_S
from airfare.protocol.ledger import doubt, history
from airfare.protocol.wire import name_hash
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import confirmed, crash, in_doubt, listing, play, replicas, restart, star
from tests.protocol.ledger.test_gaps import CAM, start_and_follow
from tests.protocol.ledger.test_merges import COPY, NEW, OWN, THEIRS, after
from tests.protocol.meshes import ask, link, mesh

MERGED = doubt.of_a_merge(NEW, COPY, OWN)
JOINED, LATER = history.joined(OWN, COPY), replace(COPY, version=(2, 20))


@pytest.mark.parametrize("away_s", [0, REMEMBER_S + 20], ids=["abandoned", "and forgotten"])
def test_a_stream_that_had_ended_by_itself_does_not_run_again(away_s):
    t = 30 + away_s
    faults = *crash(0, "vw"), Crash(15, "x"), *crash(t, "hyd"), Restart(t + 1, "h", "empty"), *restart(t + 1, "vw")
    simulation = play(star("xyvwd", *faults, Restart(t + 80, "x"), *restart(t + 90, "yd"), duration_s=999))
    simulation.run_until(10)
    start_and_follow(simulation)
    simulation.run_until(20)
    confirmed(simulation, stream.Stop("cam", why=Why.ABANDONED))
    assert in_doubt(simulation, t + 85) == {"cam"}
    assert listing(simulation, t + 100) == {}


def test_nor_does_one_that_began_under_1_0_0():
    abandoned = replace(NEW, end=State.STOPPED, cause=Cause(Why.ABANDONED), changed=(THEIRS, 15))
    assert after(MERGED, abandoned, JOINED, LATER).end


def test_a_start_that_a_later_copy_has_refused_leaves_no_trace():
    refused = after(MERGED, None, JOINED, LATER)
    assert doubt.informed(refused, LATER, {}, JOINED, {name_hash("x")}) is None


def test_an_earlier_copy_does_not_bring_it_back():
    refused, earlier = after(MERGED, None, JOINED, LATER), replace(COPY, ledger_id=7)
    assert doubt.informed(refused, earlier, {"cam": NEW}, JOINED, {name_hash("x")}) is None


def test_a_start_stays_although_a_copy_from_before_it_lacks_it():
    assert after(MERGED, None, JOINED, replace(COPY, version=(2, 1))) == MERGED


def test_a_later_stream_takes_the_name_of_the_refused_one():
    again = replace(NEW, born=(THEIRS, 15), changed=(THEIRS, 15))
    assert after(MERGED, again, JOINED, LATER).born == again.born
    assert after(after(MERGED, None, JOINED, replace(COPY, version=(2, 12))), again, JOINED, LATER).born == again.born


def test_a_stop_of_a_stream_that_was_abandoned_already_holds_in_the_other_history():
    simulation = play(star("xyd"))
    simulation.run_until(10)
    start_and_follow(simulation)
    confirmed(simulation, stream.Stop("cam", why=Why.ABANDONED))
    ledger = simulation.relay("h")._roles.ledger
    [abandoned] = ledger.sessions.values()
    own = history.with_a_new_term(replace(ledger.manifest, fence=1000), 99)
    running = replace(abandoned, end=None, cause=None)
    confirmed(simulation, stream.Stop("cam"))
    [stopped] = ledger.sessions.values()
    assert after(running, stopped, own, ledger.manifest).end


@pytest.mark.parametrize("order", ["abc", "bac", "bca"])
def test_a_stopped_stream_waits_for_the_voters_that_only_a_redirect_names(order):
    """a misses the stop, by when p, q and r are the replicas. h goes on with g, which it had never met."""
    links = [link(f"h{name}", 90 - n, channel=n + 1) for n, name in enumerate("abcpqrg")]
    simulation = play(mesh(links, *crash(0, "pqrg"), Crash(13, "a"), *restart(14, "pqr"), duration_s=300))
    simulation.run_until(10)
    confirmed(simulation, replace(CAM, stream=replace(CAM.stream, to="b")))
    ask(simulation, "h", stream.Refresh("cam"))
    for t, name in (20, "b"), (40, "c"):
        simulation.add(Crash(t, name), Restart(60, name))
        simulation.run_until(t + 1)
        confirmed(simulation, stream.Cap("cam", 1000 + t))
    assert replicas(simulation, 70) == "pqr"
    confirmed(simulation, stream.Stop("cam"))
    returns = [Restart(160 + 5 * n, name) for n, name in enumerate(order)]
    simulation.add(*crash(80, "hbcpqr"), *restart(81, "hg", "empty"), *returns, *restart(185, "pqr"))
    assert not listing(simulation, 180)
    assert listing(simulation, 200) == {}


def test_a_merged_stream_that_nobody_follows_leaves_its_name_free():
    faults = *crash(20, "hxyz"), Restart(21, "h", "empty"), Restart(100, "x")
    simulation = play(star("xyzvd", *faults, duration_s=200))
    simulation.run_until(10)
    start_and_follow(simulation)
    assert in_doubt(simulation, 105) == {"cam"}
    simulation.run_until(130)
    confirmed(simulation, replace(CAM, stream=replace(CAM.stream, to="d"), waited_s=0.1))
