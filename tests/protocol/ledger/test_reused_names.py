"""A new call under an old stream's name is a new stream, and a relay's name decides nothing."""

from itertools import product

import pytest
from msgspec.structs import replace

from airfare.model.stream import NEW_NUMBER, Cap, Refresh, Result, Revise, Show, Start, State, Stop, Stream, Why
from airfare.protocol.ledger.census import name_hash, unnamed
from airfare.protocol.ledger.facts import STRANGER, Member
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import REMEMBER_S, confirmed, crash, listing, restart, star
from tests.protocol.ledger.test_spare_boxes import CAM, beside_a_spare
from tests.protocol.ledger.test_uptime import without_a_clock
from tests.protocol.meshes import LADDERS, ask, link, mesh, wait

NEWS = Start(Stream("news", "d", ((12_000, 70.0),), 1))
FILM = Start(replace(NEWS.stream, name="film", asked_at=2))


def abandoned_beside_a_dead_neighbour():
    """The link to d has room for one stream. That was `news`, and is now `film`."""
    simulation = Simulation(star("xyzd", Crash(10, "z"), Crash(10, "h"), Restart(11, "h"), Restart(30, "z")))
    simulation.run_until(3)
    confirmed(simulation, NEWS)
    simulation.run_until(20)
    confirmed(simulation, Stop("news", Why.ABANDONED))
    simulation.run_until(35)
    confirmed(simulation, FILM)
    return simulation


@pytest.mark.parametrize(
    ("asked", "result"),
    [
        (NEWS, Result.REFUSED),
        (Start(replace(NEWS.stream, asked_at=40)), Result.REFUSED),
        (replace(NEWS, number=NEW_NUMBER), Result.NUMBERED),
        (Cap("news", 20_000), Result.UNKNOWN),
        (Revise("news", NEWS.stream.ladder, 2.0), Result.UNKNOWN),
        (Show("news"), Result.UNKNOWN),
    ],
)
def test_a_request_under_an_abandoned_name_evicts_nobody(asked, result):
    simulation = abandoned_beside_a_dead_neighbour()
    assert ask(simulation, "h", asked).result is result
    assert listing(simulation, simulation.now + 5) == {"film": None}
    assert simulation.relay("h").session("film").grant.state is State.ACTIVE


def test_a_start_under_an_abandoned_name_that_fits_is_a_new_stream_with_its_own_rank():
    simulation = abandoned_beside_a_dead_neighbour()
    confirmed(simulation, Stop("film"))
    assert confirmed(simulation, Start(replace(NEWS.stream, asked_at=40))).grant.state is State.ACTIVE
    assert simulation.relay("h").session("news").stream.asked_at == 40


NO_ORDER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows which of the two came first")


@pytest.mark.parametrize(
    ("asked_at", "after_s", "make_relay"),
    [
        *product([9], [30, REMEMBER_S + 30], [Relay, without_a_clock]),
        (1, REMEMBER_S + 30, Relay),
        pytest.param(1, REMEMBER_S + 30, without_a_clock, marks=NO_ORDER),
    ],
)
def test_a_stop_that_a_lost_disk_has_dated_ends_no_new_stream(asked_at, after_s, make_relay):
    """Only x keeps its disk, and returns with the stop. The lost disk had run for longer than the new one has."""
    links = [link("hx"), link("hd")]
    simulation = Simulation(mesh(links, duration_s=9999), make_relay=make_relay)
    cam = Stream("cam", "d", LADDERS["flat"], 1)
    simulation.run_until(880)
    confirmed(simulation, Start(cam))
    confirmed(simulation, Stop("cam"))
    simulation.add(*crash(900, "hxd"), *restart(901, "hd", "empty"))
    simulation.trust_disk("h")
    simulation.run_until(901 + after_s)
    confirmed(simulation, Start(replace(cam, asked_at=asked_at)))
    simulation.add(Restart(simulation.now, "x"))
    assert listing(simulation, simulation.now + 20) == {"cam": None}


@pytest.mark.parametrize("names", [("old-mill", "ridge"), ("old mill", "east ridge"), ("unnamed 7", unnamed(2**52))])
def test_a_new_neighbour_saves_no_start_while_all_the_old_ones_are_off_whatever_their_names(names):
    links = [*(link(("h", name)) for name in names), link("hd", ((0, 0), (20, 40)))]
    simulation = Simulation(mesh(links, *crash(10, names), *restart(50, names), duration_s=99))
    simulation.run_until(30)
    assert ask(simulation, "h", replace(NEWS, new_name=True)).result is Result.UNAVAILABLE
    simulation.run_until(50)
    confirmed(simulation, replace(NEWS, new_name=True))


def test_the_placeholders_of_earlier_stores_are_still_known_as_such():
    assert all(Member(name, 1).is_a_placeholder for name in (STRANGER, unnamed(name_hash("x"))))


def test_a_change_with_no_receipt_is_refused_while_two_live_streams_have_had_its_name():
    simulation, _ = beside_a_spare("abcd", until=100, is_trusted=True)
    twins = {box: Start(replace(CAM.stream, name="twin", to=to)) for box, to in ("ha", "nb")}
    receipts = [ask(simulation, box, start).grant.receipt for box, start in twins.items()]
    simulation.run_until(115)
    for request in Stop("twin"), Cap("twin", 600), Revise("twin", LADDERS["news"], 1.0):
        assert ask(simulation, "h", request).result is Result.CONFLICT
    for receipt in receipts:
        assert confirmed(simulation, Refresh("twin", receipt=receipt)).grant.state is State.ACTIVE
        confirmed(simulation, Stop("twin", receipt=receipt))
    wait(simulation, 1)
    assert ask(simulation, "h", Stop("twin")).result is Result.OK
