"""Two zones, whose stewards are s and t, come into earshot of each other at b and y."""

import pytest

from airfare_lab.scenario import Cap, Control, Hearing, Pause, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import LADDERS, chain, kept_promises, link, mesh, rates, replies, start
from tests.protocol.zones.relays import SECOND_RADIO

RADIOS = SECOND_RADIO, link("tw", channel=7)
CUT, PREEMPTION = ("news", 5), ("flat", 0.7)


@pytest.mark.parametrize(("ladder", "mbps"), [CUT, PREEMPTION])
@pytest.mark.parametrize("hops", [2, 3, 4])
def test_two_full_zones_fit_within_2_s_of_first_touching_so_far_from_their_stewards(hops, ladder, mbps):
    ways = *chain("sef"[: hops - 1] + "a"), *chain("tpq"[: hops - 1] + "x")
    links = *RADIOS, *ways, link("ab", mbps), link("xy", mbps), "ha", "ix"
    starts = start(0, "hb", "one", ladder), start(1, "iy", "other", ladder)
    kept_promises(mesh(links, *starts, hears=(Hearing("b", "y", 1, ((20, 26),)),), duration_s=26))


def test_a_relay_far_from_its_steward_keeps_it_when_another_member_or_an_idle_relay_comes_into_earshot():
    links = SECOND_RADIO, *chain("sefab"), *chain("spqxy"), "qw"
    hears = tuple(Hearing("a", stranger, 1, ((15, 20),)) for stranger in "xw")
    starts = start(5, "ab", "one", "news"), start(5, "xy", "other", "news")
    simulation = Simulation(mesh(links, *starts, hears=hears, duration_s=20))
    for tenth in range(145, 180):
        simulation.run_until(tenth / 10)
        assert [simulation.relay(name).status().stewards[1] for name in "ax"] == ["s", "s"]


@pytest.mark.parametrize("gap_s", [1, 2.2, 3])
def test_a_start_is_answered_in_time_beside_a_busy_zone_that_is_heard_only_for_moments(gap_s):
    spans = tuple((t, t + 0.3) for t in (5 + n * (0.3 + gap_s) for n in range(20)) if t < 24)
    links = *RADIOS, "sa", "tx", link("ab", 5), link("xy", 5)
    starts = start(0, "sb", "one", "news"), start(12.3, "ty", "other", "news")
    kept_promises(mesh(links, *starts, hears=(Hearing("b", "y", 1, spans),), duration_s=25))


@pytest.mark.parametrize("contact_s", [0.12, 0.7, 1.5])
def test_a_start_is_answered_in_time_while_three_pairs_of_two_busy_zones_hear_each_other_in_turn(contact_s):
    def spans(first):
        return tuple((t, t + contact_s) for t in (first + n * (contact_s + 2.2) for n in range(10)) if t < 23)

    links = *RADIOS, "sa", "tx", link("ab", 5), link("xy", 5), "uv"
    hears = tuple(Hearing(*pair, 1, spans(first)) for pair, first in (("by", 4.9), ("ax", 4.7), ("bv", 3.9)))
    starts = start(0, "sb", "one", "news"), start(0, "uv", "third"), start(12.3, "ty", "other", "news")
    kept_promises(mesh(links, *starts, hears=hears, duration_s=25))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each contact ends before the zones have both ruled")
def test_a_start_is_answered_in_time_while_two_busy_zones_keep_touching_for_a_few_seconds():
    links = *RADIOS, "sa", "tx", link("ab", 5), link("xy", 5)
    long = (3.97, 7.39), (13.47, 16.75), (20.4, 22.77), (25.04, 27.68)
    brief = (5.18, 5.56), (7.94, 8.19), (11.75, 12.21), (15.63, 15.76), (18.45, 18.77), (22.18, 22.53), (27, 27.33)
    hears = Hearing("a", "y", 1, long), Hearing("b", "t", 1, brief)
    starts = start(0, "sb", "one", "news"), start(0, "ty", "two", "news"), start(12.3, "ty", "other", "news")
    for seed in range(49, 55):
        kept_promises(mesh(links, *starts, hears=hears, control=Control(150, 20, 0.01), seed=seed, duration_s=28))


def after_a_flicker(mbps, control, *events, beyond=(), **options):
    """The zones are busy while their hearing comes and goes. It stays from 14 s."""
    hears = (Hearing("b", "y", 1, ((8, 9.5), (10, 11.5), (12, 13.5), (14, 27))),)
    small = [start(t, ends, f"{ends}{t}", "small") for t in (0, 8.5) for ends in ("ab", "xy")]
    links, ladders = (*RADIOS, "sa", "tx", link("ab", mbps), link("xy", mbps)), LADDERS | {"small": ((10, 50.0),)}
    scenario = mesh((*links, *beyond), *small, *events, hears=hears, duration_s=27, control=control, ladders=ladders)
    return kept_promises(scenario, **options)[1]


@pytest.mark.parametrize("t", [14.3, 15.3])
def test_two_visitors_that_rise_at_once_after_a_flicker_do_not_take_the_same_airtime(t):
    starts = start(0, "ab", "one", "news"), start(0, "xy", "other", "news")
    caps = [Cap(at, name, kbps) for at, kbps in ((4, 500), (t, None)) for name in ("one", "other")]
    lines = after_a_flicker(5, Control(150, 20), *starts, *caps)
    assert [max(each.kbps for each in rates(lines, name) if each.t > t) for name in ("one", "other")] == [2000, 2000]


@pytest.mark.parametrize("t", [14.5, 15.9])
def test_of_two_visitors_that_start_at_once_after_a_flicker_the_one_that_does_not_fit_is_refused(t):
    lines = after_a_flicker(0.9, Control(5, 2), start(t, "sb", "one"), start(t, "ty", "other"))
    assert [reply.result for reply in replies(lines) if reply.t > t] == ["ok", "refused"]


@pytest.mark.parametrize("hop_ms", [5, 150])
def test_of_two_visitors_whose_starts_were_held_up_elsewhere_the_one_that_does_not_fit_is_refused(hop_ms):
    """Both routes become whole in a moment in which the zones lose each other's datagrams."""
    beyond = link("bc", channel=8), link("yz", channel=9)
    pauses = [fault for relay in "cz" for fault in (Pause(10.9, relay), Resume(14.7, relay))]
    hazards = Hazards(losses=tuple(OneWayLoss(*ends, 14.6, 15.6, 1) for ends in ("by", "yb")))
    starts = start(11, "ac", "one"), start(11, "xz", "other")
    lines = after_a_flicker(0.9, Control(hop_ms, 2), *starts, *pauses, beyond=beyond, hazards=hazards)
    assert [reply.result for reply in replies(lines) if reply.t > 14] == ["ok", "refused"]


@pytest.mark.parametrize("ends", ["bd", "db"])
def test_a_zone_that_went_out_of_earshot_during_a_fade_preempts_nobody_for_that_fade_when_it_is_heard_again(ends):
    links = link("bc", ((0, 10), (9, 0.6), (11, 10))), link("bd", 2), "xy"
    starts = start(0, "cb", "first", priority=1), start(0, "xy", "theirs", priority=1), start(0, ends, "second")
    kept_promises(mesh(links, *starts, hears=(Hearing("b", "x", 1, ((0, 10), (19, 30))),), duration_s=24))
