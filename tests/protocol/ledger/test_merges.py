"""Two histories of a ledger are merged, and each keeps what it has confirmed."""

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare.model.stream import Result
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import (
    MANY_RESTARTS,
    REMEMBER_S,
    TRUSTED_RESTARTS,
    backups,
    confirmed,
    crash,
    in_doubt,
    listing,
    play,
    refused_after_trust_disk,
    replicas,
    restart,
    restore,
    served,
    star,
)
from tests.protocol.ledger.test_gaps import CAM, outvoted, start_and_follow
from tests.protocol.ledger.two_boxes import Box, History
from tests.protocol.meshes import LADDERS, ask, link, mesh, start


@TRUSTED_RESTARTS
def test_a_start_that_was_in_use_returns_however_long_the_right_disk_was_away():
    simulation, back_at = outvoted(start_and_follow, 3 * REMEMBER_S)
    assert listing(simulation, back_at + 10) == {"first": None, "cam": None}


@TRUSTED_RESTARTS
def test_an_outvoted_start_does_not_return_if_its_retry_was_stopped_and_has_been_forgotten():
    simulation, back_at = outvoted(start_and_follow, 3 * REMEMBER_S)
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Stop("cam"))
    assert listing(simulation, back_at + 10) == {"first": None}


def a_stale_copy_returns():
    """One replica is off at the stop. h loses its disk, and goes on with the two voters that are not replicas."""
    simulation = play(star("xyzvwd", duration_s=200))
    simulation.run_until(10)
    start_and_follow(simulation)
    stale, *others = replicas(simulation, simulation.now)
    simulation.add(Crash(13, stale), Crash(20, others[0]), Restart(40, others[0]))
    simulation.run_until(21)
    confirmed(simulation, stream.Cap("cam", 1000))
    simulation.add(Crash(50, others[1]), Restart(70, others[1]))
    simulation.run_until(51)
    confirmed(simulation, stream.Cap("cam", 2000))
    last = replicas(simulation, 80)
    confirmed(simulation, stream.Stop("cam"))
    simulation.add(*crash(85, "h" + last), Restart(86, "h", "empty"), Restart(160, stale))
    return simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/what-only-a-redirect-knows.md")
def test_a_stale_copy_brings_back_no_stream_that_only_redirects_know_of():
    simulation = a_stale_copy_returns()
    assert (listing(simulation, 170), in_doubt(simulation, 170)) == ({}, set())


def test_the_doubt_that_a_stale_copy_brings_ends_once_every_relay_is_up():
    simulation = a_stale_copy_returns()
    simulation.run_until(170)
    simulation.add(*restart(170, simulation.relay("h").status().missing_voters))
    simulation.run_until(175)
    simulation.add(*restart(175, [name for name, host in simulation.hosts.items() if host.relay is None]))
    assert (listing(simulation, 185), in_doubt(simulation, 185)) == ({}, set())


def test_a_stopped_stream_that_a_stale_copy_brings_back_never_runs():
    simulation = a_stale_copy_returns()
    assert all(served(simulation, t) == {} for t in range(161, 199))


def test_a_start_returns_with_its_replicas_although_a_spare_box_has_gone_on_with_other_neighbours():
    """The spare, with its empty disk, cannot know that the home's own box was serving the stream meanwhile."""
    simulation = play(star("xyzvw", *crash(0, "vw"), *restart(20, "vw"), duration_s=200))
    simulation.run_until(10)
    start_and_follow(simulation)
    simulation.add(*crash(60, "hxyz"), Restart(61, "h", "empty"), *restart(140, "xyz"))
    assert "cam" in listing(simulation, 150)


def test_a_stream_that_a_listing_has_lacked_does_not_return_with_replicas_that_were_given_up():
    faults = *crash(20, "hxyz"), Restart(21, "h", "empty"), *restart(700, "xyz")
    simulation = play(star("xyzvd", *faults, duration_s=800))
    simulation.run_until(10)
    start_and_follow(simulation)
    before, after = listing(simulation, 699), listing(simulation, 720)
    assert before in (None, after)


def test_a_start_from_a_stale_copy_does_not_run_before_the_copy_with_its_stop_is_read():
    """h goes on with z and d, and d misses the stop. h is restored to before that, and goes on with x and y."""
    faults = *crash(16, "hxy"), Restart(17, "h"), *crash(120, "hz"), *restart(121, "hxy")
    simulation = play(star("xyzvd", *faults, Crash(120, "v"), Restart(121, "v"), duration_s=300))
    old = backups(simulation, 15, "h")
    simulation.run_until(90)
    confirmed(simulation, start := replace(CAM, stream=replace(CAM.stream, to="v"), new_name=True))
    simulation.add(Crash(simulation.now + 1, "d"), Restart(200, "d"), Restart(220, "z"))
    simulation.run_until(95)
    confirmed(simulation, stream.Stop(start.stream.name))
    restore(simulation, 120.5, old | {"v": {}})
    assert in_doubt(simulation, 215) == {"cam"}
    assert (listing(simulation, 230), in_doubt(simulation, 230)) == ({}, set())


@pytest.mark.parametrize("is_late", [False, True])
@TRUSTED_RESTARTS
def test_a_later_stream_of_the_other_history_takes_the_name_of_an_earlier_one(is_late):
    def stop_and_start_again(simulation):
        confirmed(simulation, stream.Stop("first"))
        simulation.run_until(50 + REMEMBER_S)
        for request in stream.Start(replace(CAM.stream, name="first")), stream.Cap("first", 1000):
            confirmed(simulation, request)
        simulation.run_until(simulation.now + 1)

    simulation, back_at = outvoted(stop_and_start_again, 80 + REMEMBER_S * is_late)
    assert listing(simulation, back_at + 10) == {"first": 1000}
    assert ask(simulation, "h", stream.Stop("first")).result is Result.OK


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(20))
def test_two_boxes_lose_nothing_in_a_random_history(seed):
    run = History(seed)
    assert not run.play(), "\n".join(run.story)


def test_a_disk_keeps_its_start_although_it_yields_to_a_ledger_that_has_gone_on_five_times():
    """h goes on with x, y and v from an empty disk, and has five power cuts. Its backup then goes on with z and d."""
    simulation = play(star("xyzvd", *crash(16, "hzd"), Restart(17, "h", "empty"), duration_s=1000))
    old = backups(simulation, 15, "h")
    for t in range(100, 250, 30):
        simulation.add(*crash(t, "hxyv"), *restart(t + 1, "hxv"), Restart(t + 20, "y"))
    simulation.add(*crash(300, "hxyv"), *restart(301, "hzd"), Crash(400, "h"), *restart(400, "xyv"), Restart(401, "h"))
    restore(simulation, 300.5, old)
    simulation.run_until(380)
    confirmed(simulation, replace(CAM, stream=replace(CAM.stream, to="d"), new_name=True))
    assert listing(simulation, 420) == {"cam": None}


def test_a_start_returns_with_its_replicas_although_a_spare_box_has_restarted_many_times_meanwhile():
    simulation = play(star("xyzvw", *crash(0, "vw"), *restart(20, "vw"), duration_s=400))
    simulation.run_until(10)
    start_and_follow(simulation)
    confirmed(simulation, stream.Cap("cam", 1000))
    simulation.add(*crash(60, "hxyz"), Restart(61, "h", "empty"), *restart(300, "xyz"))
    for t in range(130, 130 + 10 * (MANY_RESTARTS + 1), 10):
        simulation.add(Crash(t, "h"), Restart(t + 1, "h"))
    assert listing(simulation, 310) == {"cam": 1000}


def with_a_spare_box():
    """The spare, n, has a backup of h, and the cables of b and c from 20 s until it is switched off at 800 s."""
    links = []
    for channel, name in enumerate("abcd", 1):
        moved = name in "bc"
        links.append(link(f"h{name}", ((0, 90), (20, 0), (802, 90)) if moved else 90, channel=channel))
        links.append(link(f"n{name}", ((0, 0), (22, 90 * moved), (800, 0)), channel=channel))
    faults = Crash(0, "n"), Restart(23, "n"), Crash(800, "n")
    simulation = Simulation(mesh(links, start(10, "ha", "cam", "news"), *faults, duration_s=999), make_relay=Box)
    restore(simulation, 21, {"n": backups(simulation, 15, "h")["h"]})
    simulation.trust_disk("n")
    simulation.run_until(80)
    return simulation


def test_only_the_box_that_needed_no_trust_disk_confirms_a_cap_although_neither_knew_of_the_other():
    simulation = with_a_spare_box()
    confirmed(simulation, stream.Cap("cam", 900))
    refused_after_trust_disk(simulation, stream.Cap("cam", 500), box="n")
    assert listing(simulation, 850) == {"cam": 900}


def test_a_spare_boxs_start_is_merged_although_the_home_has_forgotten_many_stops():
    simulation = with_a_spare_box()
    film = stream.Start(stream.Stream("film", "b", LADDERS["flat"], 0), new_name=True)
    for request in film, stream.Cap("film", 1000):
        assert ask(simulation, "n", request).result is Result.OK
    for hundred in range(5):
        ask(simulation, "h", *(stream.Stop(f"other{100 * hundred + n}") for n in range(100)))
    assert "film" in listing(simulation, 830)


@TRUSTED_RESTARTS
def test_a_start_returns_although_the_home_has_gone_on_without_its_disk_at_many_restarts():
    simulation, back_at = outvoted(start_and_follow, 500)
    for t in range(70, 70 + 30 * MANY_RESTARTS, 30):
        simulation.add(*crash(t, "hxz"), *restart(t + 1, "hxz"))
    simulation.run_until(back_at + 10)
    assert ask(simulation, "h", stream.Refresh("cam")).result is Result.OK
