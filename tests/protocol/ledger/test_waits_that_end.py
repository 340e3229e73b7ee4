"""With every relay up, each request gets a final answer, and a failing disk keeps no stream from resuming."""

import pytest
from msgspec.structs import replace

from airfare.model.stream import NEW_NUMBER, Cap, Refresh, Result, Revise, Show, Start, State, Stop, Stream
from airfare.model.words import reply_words
from airfare.protocol.relay import Relay
from airfare.protocol.sessions import constants
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Hazards
from tests.protocol.flows.test_tails import mixed
from tests.protocol.ledger.stars import (
    REMEMBER_S,
    STARTS,
    confirmed,
    crash,
    listing,
    refused_after_trust_disk,
    restart,
    star,
)
from tests.protocol.ledger.test_uptime import without_a_clock
from tests.protocol.meshes import LADDERS, ask, link, wait

FILM, NEWS = (Start(Stream(name, "X", LADDERS["news"], 1)) for name in ("film", "news"))


def reboot(simulation, disk="kept"):
    simulation.add(Crash(simulation.now, "h"), Restart(simulation.now + 1, "h", disk))
    wait(simulation, 1.01)


def as_new(name, trust_disk, **options):
    return Relay(name, is_new=trust_disk, **options)


@pytest.mark.parametrize("make_relay", [Relay, as_new], ids=["trusted", "new"])
@pytest.mark.parametrize("when", ["at once", "later", "after a restart"])
@pytest.mark.parametrize("kind", [Stop, Refresh])
def test_a_receipt_from_a_lone_gateways_lost_disk_holds_nothing_up(kind, when, make_relay):
    simulation = Simulation(mixed(["hX"], duration_s=999), make_relay=make_relay)
    simulation.run_until(5)
    old = kind("film", receipt=confirmed(simulation, FILM).grant.receipt)
    simulation.trust_disk("h")
    reboot(simulation, "empty")
    wait(simulation, 0 if when == "at once" else 10)
    if when == "after a restart":
        reboot(simulation)
    assert ask(simulation, "h", old).result is Result.OK
    for _ in range(2):
        assert [ask(simulation, "h", each).result for each in (NEWS, Show("typo"))] == [Result.OK, Result.UNKNOWN]
        assert listing(simulation, simulation.now).keys() == ({"news"} if kind is Stop else {"news", "film"})
        reboot(simulation)


def test_a_lone_gateways_restored_backup_still_waits_for_the_operator():
    """It may be from before the first neighbour, which would have later changes."""
    simulation = Simulation(mixed(["hX"], duration_s=999))
    simulation.run_until(5)
    confirmed(simulation, FILM)
    backup = simulation.back_up("h")
    simulation.add(Crash(simulation.now, "h"), Restart(simulation.now + 1, "h"))
    simulation.restore(backup, is_noticed=True)
    assert listing(simulation, 60) is None


@pytest.mark.parametrize("after_s", [30, REMEMBER_S + 30])
def test_a_gateway_that_was_alone_takes_starts_as_soon_as_it_has_a_neighbour_again(after_s):
    def without_consent(name, saves_alone, **options):
        return Relay(name, **options)

    links = ["hX", "hx", link("hy", ((0, 0), (20 + after_s, 40)))]
    simulation = Simulation(
        mixed(links, *crash(10, "hx"), Restart(11, "h"), duration_s=999), make_relay=without_consent
    )
    simulation.run_until(5)
    simulation.trust_disk("h")
    simulation.run_until(30 + after_s)
    assert ask(simulation, "h", NEWS).result is Result.OK


@pytest.mark.parametrize("is_back", [True, False])
@pytest.mark.parametrize("change", [Cap("capped", 1000), Revise("capped", LADDERS["flat"], 1.0)], ids=type)
def test_a_change_that_was_numbered_before_trust_disk_is_refused_in_the_end(change, is_back):
    simulation = Simulation(star("xd", *STARTS, *crash(10, "hxd"), *restart(11, "hd"), duration_s=999))
    simulation.run_until(9)
    change = replace(change, number=ask(simulation, "h", replace(change, number=NEW_NUMBER)).number)
    simulation.trust_disk("h")
    simulation.run_until(20)
    assert ask(simulation, "h", change).result is Result.UNAVAILABLE  # x may have it.
    simulation.add(*restart(simulation.now, "x" * is_back))
    wait(simulation, 0 if is_back else REMEMBER_S)
    refused_after_trust_disk(simulation, change)


def test_streams_that_were_revised_to_one_ladder_count_it_once_after_a_restart(monkeypatch):
    monkeypatch.setattr(constants, "MAX_REMEMBERED_LAYERS", 3 * len(LADDERS["news"]))
    simulation = Simulation(star("xd", duration_s=999))
    simulation.run_until(5)
    for name in "pqrs":
        confirmed(simulation, Start(Stream(name, "d", LADDERS["flat"], 1)))
        confirmed(simulation, Revise(name, (*LADDERS["news"],), 1.0))
    reboot(simulation)
    wait(simulation, 5)
    assert ask(simulation, "h", Start(Stream("next", "d", LADDERS["flat"], 1))).result is Result.OK


def test_a_stop_that_a_full_disk_cannot_save_keeps_no_other_stream_in_doubt():
    """Only the replicas have the cap, and the stop is repeated before they have reported."""
    scenario = star("xyd", *STARTS, Crash(30, "h"), Restart(31, "h"))
    simulation = Simulation(scenario, Hazards(disks=(DiskTrouble("h", 9, 99, DiskState.FULL),)))
    simulation.run_until(10)
    assert ask(simulation, "h", Cap("capped", 1000)).result is Result.UNAVAILABLE
    simulation.run_until(31.001)
    assert ask(simulation, "h", Stop("stopped")).result is Result.UNAVAILABLE
    simulation.run_until(45)
    assert (simulation.grant("capped").state, simulation.grant("capped").kbps) == (State.ACTIVE, 1000)


@pytest.mark.parametrize("state", [DiskState.FULL, DiskState.FAILING])
@pytest.mark.parametrize("neighbours", ["", "x", "xyz"], ids=["alone", "one replica", "three, of which one is dead"])
def test_a_home_that_cannot_write_resumes_its_streams_after_each_restart_and_confirms_nothing(neighbours, state):
    scenario = mixed(["hX", *(f"h{name}" for name in neighbours)], *crash(20, neighbours[2:]), duration_s=999)
    simulation = Simulation(scenario, Hazards(disks=(DiskTrouble("h", 19, 100, state),)))
    simulation.run_until(5)
    seen = confirmed(simulation, FILM).grant.version
    simulation.run_until(20)
    for _ in range(3):
        reboot(simulation)
        wait(simulation, 8)
        grant = ask(simulation, "h", Refresh("film", seen)).grant
        assert (grant.state, grant.version > seen) == (State.ACTIVE, True)
        seen = grant.version
        assert ask(simulation, "h", Cap("film", 500, NEW_NUMBER)).result is Result.UNAVAILABLE
    simulation.run_until(100)
    assert confirmed(simulation, Cap("film", 500)).grant.kbps == 500


@pytest.mark.parametrize(
    ("faults", "full_until", "awaited"),
    [
        (crash(10, "xd"), 0, ("d", "x")),
        ([*crash(10, "hxd"), *restart(11, "hd")], 0, ("x",)),
        ([], 99, ("h",)),
    ],
    ids=["dead replicas", "a power cut", "a full disk"],
)
def test_a_request_that_waits_names_the_disks_that_it_waits_for(faults, full_until, awaited):
    hazards = Hazards(disks=(DiskTrouble("h", 10, full_until, DiskState.FULL),) if full_until else ())
    simulation = Simulation(star("xd", *STARTS, *faults), hazards)
    simulation.run_until(15)
    assert (reply := ask(simulation, "h", Stop("stopped"))).waits_for == awaited
    assert reply_words("stopped", reply).endswith(", ".join(awaited))


@pytest.mark.parametrize("state", [DiskState.FULL, DiskState.FAILING])
@pytest.mark.parametrize("neighbours", ["", "x", "xyz"], ids=["alone", "one replica", "three, of which one is dead"])
def test_a_home_with_no_clock_gives_out_no_version_until_it_can_save_its_epoch(neighbours, state):
    scenario = mixed(["hX", *(f"h{name}" for name in neighbours)], *crash(20, neighbours[2:]), duration_s=999)
    simulation = Simulation(scenario, Hazards(disks=(DiskTrouble("h", 19, 100, state),)), make_relay=without_a_clock)
    simulation.run_until(5)
    seen = confirmed(simulation, FILM).grant.version
    simulation.run_until(20)
    for _ in range(2):
        reboot(simulation)
        assert ask(simulation, "h", Refresh("film")).result is Result.UNAVAILABLE
    simulation.run_until(110)
    grant = confirmed(simulation, Refresh("film")).grant
    assert (grant.state, grant.version > seen) == (State.ACTIVE, True)


def with_a_clock_that_restarts(name, wall_time, **options):
    """Each boot after the first begins at one later time, as with a clock that is set from a file."""
    return Relay(name, wall_time=1000 * bool(options["saved"]), **options)


LIKE_A_RIGHT_CLOCK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/a-failing-disk-kept-streams-stalled.md"
)


@pytest.mark.parametrize(
    ("make_relay", "shows_its_version"),
    [
        (Relay, False),
        (with_a_clock_that_restarts, True),
        pytest.param(with_a_clock_that_restarts, False, marks=LIKE_A_RIGHT_CLOCK),
    ],
)
def test_versions_rise_although_a_home_could_save_its_last_epoch_nowhere(make_relay, shows_its_version):
    hazards = Hazards(disks=(DiskTrouble("h", 19, 99, DiskState.FULL),))
    simulation = Simulation(mixed(["hX"], duration_s=999), hazards, make_relay=make_relay)
    simulation.run_until(5)
    confirmed(simulation, FILM)
    simulation.run_until(20)
    reboot(simulation)
    seen = max(confirmed(simulation, Refresh("film")).grant.version for _ in range(20))
    reboot(simulation)
    assert confirmed(simulation, Refresh("film", seen if shows_its_version else None)).grant.version > seen
