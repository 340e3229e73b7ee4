"""A relay that was away has forgotten its seats. No start may take them while their streams are on their way back."""

import pytest

from airfare.model.stream import Start, State, Stream
from airfare.protocol.ports import Answer
from airfare_lab.audit import check
from airfare_lab.scenario import Crash, Hearing, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, kept_promises, link, mesh, rates, replies, start, wait

SIZES = LADDERS | {"large": ((700, 50.0),), "small": ((300, 50.0),)}
LADDER_PAIRS = pytest.mark.parametrize(("old", "new"), [("flat", "flat"), ("large", "small")])
AWAY = {
    "crash": (Crash(6, "b"), Restart(7, "b")),
    "crash of 0.6 s": (Crash(6, "b"), Restart(6.6, "b")),
    "lost disk": (Crash(6, "b"), Restart(7, "b", "empty")),
    "pause": (Pause(6, "b"), Resume(7.5, "b")),
    "with its home": (Crash(6, "b"), Crash(6, "h"), Restart(7, "b"), Restart(12, "h")),
    "twice": (Crash(6, "b"), Crash(6, "h"), Restart(7, "b"), Crash(9, "b"), Restart(9.5, "b"), Restart(13, "h")),
}


def assert_nobody_is_evicted(scenario):
    lines = Simulation(scenario).finish()
    assert State.PREEMPTED not in [rate.state for rate in rates(lines, "admitted")]
    assert replies(lines)[-1].result == "refused"
    assert not check(scenario, lines).keys() - {"answer"}


@pytest.mark.slow
@LADDER_PAIRS
@pytest.mark.parametrize("pair", ["ab", "Ab"])
@pytest.mark.parametrize("faults", AWAY.values(), ids=AWAY)
def test_a_start_does_not_evict_a_stream_whose_guard_was_away_for_a_moment(faults, pair, old, new):
    links = [link("aA", 0.9), link("bB", 0.9), link("hb", channel=2)]
    starts = start(0, "hB", "admitted", old), start(6, "aA", "newcomer", new, priority=5)
    assert_nobody_is_evicted(mesh(links, *starts, *faults, hears=(Hearing(*pair, 1),), ladders=SIZES))


@LADDER_PAIRS
@pytest.mark.parametrize("boots_at", [13, 18])
def test_a_start_does_not_evict_a_stream_whose_home_boots_later_after_a_power_cut(boots_at, old, new):
    cut = *(Crash(10, relay) for relay in "abc"), Restart(10.5, "b"), Restart(10.5, "c"), Restart(boots_at, "a")
    starts = start(0, "ab", "admitted", old), start(10.6, "cb", "newcomer", new, priority=1)
    links = [link("ab", 0.9), link("cb", 0.9), link("aw", channel=2)]
    assert_nobody_is_evicted(mesh(links, *starts, *cut, ladders=SIZES))


def test_after_a_power_cut_seats_are_kept_for_a_home_that_nobody_near_them_hears():
    links = [link("hx", channel=2), link("xb", channel=3), link("bB", 0.9), link("aA", 0.9)]
    cut = *(Crash(10, relay) for relay in "hxbBaA"), *(Restart(10.5, relay) for relay in "xbBaA"), Restart(17, "h")
    starts = start(0, "hB", "admitted"), start(10.6, "aA", "newcomer", priority=1)
    assert_nobody_is_evicted(mesh(links, *starts, *cut, hears=(Hearing("A", "B", 1),)))


def test_a_start_that_fits_beside_the_forgotten_seats_does_not_wait_for_them():
    links = [link("aA", 2), link("bB", 2), link("hb", channel=2)]
    events = start(0, "hB", "admitted"), Crash(6, "b"), Crash(6, "h"), Restart(7, "b"), start(8, "aA", "newcomer")
    _, lines = kept_promises(mesh(links, *events, hears=(Hearing("a", "b", 1),)))
    assert rates(lines, "newcomer")[0].t < 10


def test_forgotten_seats_lapse_if_their_streams_do_not_come_back():
    links = [link("aA", 0.9), link("bB", 0.9), link("hb", channel=2)]
    events = start(0, "hB", "admitted"), Crash(6, "b"), Crash(6, "h"), Restart(7, "b"), start(12, "aA", "newcomer")
    _, lines = kept_promises(mesh(links, *events, hears=(Hearing("a", "b", 1),)))
    assert 17 < rates(lines, "newcomer")[0].t < 22


def test_a_restart_that_is_long_past_keeps_no_start_waiting_at_a_relay_that_only_now_hears_of_it():
    links = [link("aA", 0.9), link("bB", 0.9), link("hb", channel=2)]
    events = start(0, "hB", "admitted"), Crash(8, "b"), Crash(8, "h"), Restart(9, "b"), start(30, "aA", "newcomer")
    _, lines = kept_promises(mesh(links, *events, hears=(Hearing("a", "b", 1, ((0, 7), (29, 40))),)))
    assert rates(lines, "newcomer")[0].t < 33


@pytest.mark.slow
@pytest.mark.parametrize("home_is_back_at", [35, 61])
@pytest.mark.parametrize("ends", ["aA", "bB"], ids=["beside its link", "on its link"])
def test_a_recovered_start_whose_sender_has_gone_does_not_evict_a_stream_whose_guard_was_away(ends, home_is_back_at):
    """It never had its `ok`. Its air has gone to another stream, so it waits until it is abandoned."""
    links = [
        link("aA", 0.9),
        link("bB", 0.9),
        link("gb", channel=2),
        link("h" + ends[0], channel=3),
        link("hw", channel=4),
    ]
    away = *(Crash(60, relay) for relay in "gbB"), Restart(61, "b"), Restart(61, "B"), Restart(67, "g")
    scenario = mesh(
        links, start(25, "gB", "admitted", "large"), *away, hears=(Hearing("a", "b", 1),), ladders=SIZES, duration_s=80
    )
    simulation = Simulation(scenario)
    simulation.run_until(5)
    simulation.hosts["h"].ask(Start(Stream("gone", ends[1], SIZES["small"], 0.0, priority=5)), lambda reply: None)

    def crash_before_the_ok(host, output):
        if isinstance(output, Answer) and host.name == "h":
            simulation.add(Crash(simulation.now, "h"), Restart(home_is_back_at, "h"))

    simulation.watch(crash_before_the_ok)
    states = [rate.state for rate in rates(simulation.finish(), "admitted")]
    assert states == [State.ACTIVE, State.STALLED, State.ACTIVE]


@pytest.mark.parametrize("rivals_boot_at", [10.5, 15])
def test_after_a_power_cut_seats_are_kept_although_every_relay_near_them_has_lost_its_disk(rivals_boot_at):
    links = [link("hx", channel=2), link("xb", channel=3), link("bB", 0.9), link("aA", 0.9), link("na", channel=4)]
    lost = [Restart(rivals_boot_at if relay in "bB" else 10.5, relay, "empty") for relay in "bBaA"]
    cut = *(Crash(10, relay) for relay in "hxbBaA"), *lost, Restart(10.5, "x"), Restart(17, "h")
    starts = start(0, "hB", "admitted"), start(10.6, "nA", "newcomer", priority=1)
    lines = Simulation(mesh(links, *starts, *cut, hears=(Hearing("A", "B", 1),))).finish()
    assert State.PREEMPTED not in [rate.state for rate in rates(lines, "admitted")]


NO_WITNESS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/two-old-images-and-a-seat.md"
)


@pytest.mark.parametrize("old", ["bB", pytest.param("xbB", marks=NO_WITNESS)])
def test_after_a_power_cut_seats_are_kept_although_both_ends_of_their_link_have_old_images(old, is_noticed=False):
    links = [link("hx", channel=2), link("xb", channel=3), link("bB", 0.9), link("aA", 0.9), link("na", channel=4)]
    cut = *(Crash(10, relay) for relay in "hxbBaA"), *(Restart(10.5, relay) for relay in "xbBaA"), Restart(17, "h")
    starts = start(2, "hB", "admitted"), start(10.6, "nA", "newcomer", priority=1)
    simulation = Simulation(mesh(links, *starts, *cut, hears=(Hearing("A", "B", 1),)))
    simulation.run_until(1)
    images = simulation.back_up(old)
    simulation.run_until(10.2)
    simulation.restore(images, is_noticed=is_noticed)
    assert State.PREEMPTED not in [rate.state for rate in rates(simulation.finish(), "admitted")]


@pytest.mark.parametrize("old", ["xbB", "xbBaA"])
def test_a_relay_that_knows_its_store_for_a_restored_backup_does_not_trust_the_seats_in_it(old):
    test_after_a_power_cut_seats_are_kept_although_both_ends_of_their_link_have_old_images(old, is_noticed=True)


def test_a_recovered_stream_that_nobody_follows_does_not_wait_for_its_own_seat():
    simulation = Simulation(mesh([link("ab", 1), link("aw", channel=2)], ladders=SIZES))
    simulation.run_until(5)
    simulation.hosts["a"].ask(Start(Stream("s", "b", SIZES["large"], 0.0)), lambda reply: None)
    wait(simulation, 3)
    simulation.add(Crash(8, "a"), Restart(9, "a"))
    simulation.run_until(14)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE


def test_a_relay_that_has_lost_its_disk_tells_a_new_neighbour_that_it_owes_nothing():
    events = Crash(5, "b"), Restart(6, "b", "empty"), start(9.5, "aA")
    _, lines = kept_promises(mesh(["aA", "bB"], *events, hears=(Hearing("a", "b", 1, ((9, 40),)),)))
    assert rates(lines, "s")[0].t < 13


def test_a_neighbour_that_stays_off_after_a_power_cut_holds_up_starts_only_while_its_seats_are_owed():
    cut = *(Crash(10, relay) for relay in "aAbB"), Restart(11, "a"), Restart(11, "A")
    lines = Simulation(mesh(["aA", "bB"], *cut, start(11.1, "aA"), hears=(Hearing("a", "b", 1),))).finish()
    assert 21 < rates(lines, "s")[0].t < 27
