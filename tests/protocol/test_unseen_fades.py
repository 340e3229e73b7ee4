"""A base load holds only at the capacities at which it was told. A link may fade while its relays cannot say so."""

import pytest

from airfare_lab.audit import check
from airfare_lab.scenario import Crash, Hearing, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start
from tests.protocol.silence.rivals import (
    BOTH_WAYS,
    WRONG,
    admitted_at,
    play,
)


@pytest.mark.slow
@pytest.mark.parametrize("pair", ["ab", "AB"])
@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
@pytest.mark.parametrize("fades_at", [12.5, 14.5], ids=["while they are down", "after their restart"])
def test_no_start_takes_the_seats_that_restarted_relays_owe_on_a_link_that_has_faded(fades_at, disk, pair):
    links = "aA", link("bB", ((0, 5), (fades_at, 0.6))), link("hb", channel=2)
    away = *(Crash(12, relay) for relay in "hbB"), Restart(13, "b", disk), Restart(13, "B", disk), Restart(21, "h")
    broken, _ = play([pair], (), (0, 0), start(0, "hB", "rival"), *away, start(17, "aA", "ours", "300"), links=links)
    assert not broken & WRONG


def test_a_start_that_fits_beside_the_seats_of_a_faded_link_does_not_wait_for_them():
    links = "aA", link("bB", ((0, 5), (12.5, 2.5))), link("hb", channel=2)
    away = Crash(12, "h"), Crash(12, "b"), Restart(13, "b")
    _, lines = play(["ab"], (), (0, 0), start(0, "hB", "rival"), *away, start(15, "aA", "ours", "300"), links=links)
    assert admitted_at(lines, "ours") < 18


def beside_a_rival_that_fades_in_a_loss(seconds):
    links = "aA", link("bB", ((0, 2), (12, 0.6)))
    starts = start(0, "bB", "rival"), start(16, "aA", "ours", "400")
    return play(["ab"], BOTH_WAYS, (10, 10 + seconds), *starts, mbps=1, links=links)[0]


def test_a_silent_rival_whose_beacons_arrive_may_fade_however_long_the_loss():
    assert not beside_a_rival_that_fades_in_a_loss(90) & WRONG


def test_upper_layers_never_take_the_air_of_a_silent_rival_whose_beacons_arrive():
    starts = start(0, "bB", "rival", "news"), start(1, "aA", "ours", "news")
    assert "overload" not in play(["ab"], BOTH_WAYS, (10, 70), *starts, mbps=5)[0]


def test_no_start_is_squeezed_in_beside_a_rival_that_fades_in_a_loss_of_35_s():
    assert "squeezed" not in beside_a_rival_that_fades_in_a_loss(35)


@pytest.mark.slow
@pytest.mark.parametrize("pair", ["ab", "aB", "Ab", "AB"])
@pytest.mark.parametrize("ways", [(1, -1), (1,), (-1,)], ids=["both ways", "from us", "to us"])
@pytest.mark.parametrize("until", [29, 45])
def test_no_start_is_squeezed_in_beside_an_idle_rival_onto_which_a_stream_is_rerouted_in_the_silence(pair, ways, until):
    detour = link("hb", cost=2, channel=2), link("bB", 1), link("Bz", channel=3)
    links = "aA", *detour, link("hz", ((0, 40), (12, 0)), channel=4)
    starts = start(0, "hz", "rival", "800"), start(22, "aA", "ours", "300")
    lost = [pair[::way] for way in ways]
    assert "squeezed" not in play([pair], lost, (10, until), *starts, mbps=1, links=links, reroute_s=0)[0]


def beside_a_dead_idle_relay(links, hears):
    events = Crash(5, "b"), start(8, "aA", "ours", "50")
    return play(hears, (), (0, 45), *events, links=("aA", link("aw", channel=2), link("ax", channel=3), *links))


def test_a_small_start_does_not_wait_beside_a_dead_relay_that_has_no_neighbour_out_of_our_range():
    assert not beside_a_dead_idle_relay(["ab"], [])[0]


def test_beside_any_other_it_is_admitted_within_50_s():
    broken, lines = beside_a_dead_idle_relay(["bB"], ["ab"])
    assert broken <= {"answer"}
    assert admitted_at(lines, "ours") < 58


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-reroute-onto-a-silent-rival.md")
def test_a_small_start_is_answered_within_10_s_beside_a_dead_relay_that_had_no_streams():
    assert not beside_a_dead_idle_relay(["bB"], ["ab"])[0]


def test_after_a_power_cut_a_relay_that_has_lost_its_disk_is_told_what_its_neighbours_owe():
    links = [link("hx", channel=2), link("xb", channel=3), link("bB", 0.9), link("aA", 0.9), link("na", channel=4)]
    back = *(Restart(10.5, relay) for relay in "xbBa"), Restart(10.5, "A", "empty"), Restart(17, "h")
    starts = start(0, "hB", "admitted"), start(10.6, "nA", "newcomer", priority=1)
    scenario = mesh(links, *starts, *(Crash(10, relay) for relay in "hxbBaA"), *back, hears=(Hearing("A", "B", 1),))
    assert not check(scenario, Simulation(scenario).finish()).keys() & WRONG


def test_after_a_power_cut_the_seats_of_several_small_streams_are_kept():
    names = {"b": "admitted", "c": "second", "d": "third"}
    links = [link("aA", 1), *(link(relay + relay.upper(), 1) for relay in names)]
    links += [link("h" + relay, channel=number) for number, relay in enumerate(names, 2)]
    hears = tuple(Hearing(*pair, 1) for pair in ("ab", "ac", "ad", "bc", "bd", "cd"))
    cut = *(Crash(10, each) for each in "haAbBcCdD"), *(Restart(10.5, each) for each in "aAbBcCdD"), Restart(17, "h")
    starts = [start(0, "h" + relay.upper(), name, "tiny") for relay, name in names.items()]
    ladders = {"tiny": ((20, 50.0),), "large": ((910, 50.0),)}
    scenario = mesh(links, *starts, *cut, start(10.6, "aA", "new", "large", priority=1), hears=hears, ladders=ladders)
    assert not check(scenario, Simulation(scenario).finish()).keys() & WRONG
