"""A stream that fits loses its base layer neither to a restart nearby, nor to a ruling that has been withdrawn."""

from itertools import pairwise

import pytest

from airfare.model.stream import State
from airfare_lab import record
from airfare_lab.scenario import Control, Crash, Restart, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import link, mesh, rates, start
from tests.protocol.zones.relays import SECOND_RADIO


def preempted(links, *events):
    lines = Simulation(mesh(links, *events, duration_s=25)).finish()
    return {line.stream for line in lines if isinstance(line, record.Rate) and line.state is State.PREEMPTED}


@pytest.mark.parametrize("ends", ["ab", "ba"])
def test_a_start_leaves_room_for_the_seats_of_a_dead_guard_at_the_slow_end_of_a_link(ends):
    guard, receiver = ends
    links = link(ends, 2, back=4), link(receiver + "c", 1.5), link(guard + "z", channel=6)
    running = start(0, ends, "one"), start(0, ends, "two"), start(0, receiver + "c", "rival")
    new = start(13, "c" + receiver, "new", priority=1)
    assert not preempted(links, *running, Crash(10, guard), new, Restart(16, guard))


@pytest.mark.parametrize("off_s", [0.3, 2.5, 4])
def test_a_new_steward_preempts_nobody_on_the_capacity_of_a_links_slow_direction(off_s):
    links = link("ab", 20, back=0.03), link("bc", 1.2), "bs", SECOND_RADIO
    starts = start(0, "ab", "one", priority=1), start(0, "bc")
    assert not preempted(links, *starts, Crash(8, "a"), Restart(8 + off_s, "a"), Crash(16, "s"))


@pytest.mark.parametrize("at", [9.62, 9.72, 9.82])
def test_a_stream_that_resumes_is_not_preempted_for_a_start_that_is_pending(at):
    links = link("ae", 20, back=0.3), link("da", 3)
    running = (start(n / 4, ends, f"s{n}") for n, ends in enumerate(["ea", "de", "ad", "da", "de"]))
    assert not preempted(links, *running, start(at, "da", "new", priority=1), Crash(10, "a"), Restart(10.1, "a"))


def test_a_preemption_that_is_withdrawn_while_it_is_in_the_mail_stalls_nobody():
    far_home = link("xy", channel=12), link("yz", channel=11), SECOND_RADIO
    links = *far_home, link("sc", ((0, 40), (10, 0.53), (10.2, 2))), "sa", "ab"
    starts = start(0, "xc", "other", "news", priority=1), start(0, "ab")
    hazards = Hazards(losses=(OneWayLoss("s", "a", 10, 10.6, 1),))
    lines = Simulation(mesh(links, *starts, duration_s=15), hazards).finish()
    assert State.STALLED not in {rate.state for rate in rates(lines, "s")}


@pytest.mark.parametrize("stopped_s", [0.3, 0.6, 0.9, 1.2])
def test_no_stream_gives_way_for_a_lower_rank_that_was_stopped_just_before_the_fade(stopped_s, at=20):
    """Five base layers fit after the fade. The sixth's close has seven slow hops to go."""
    east, west = [*[f"e{n}" for n in range(6)], "hub"], [*[f"w{n}" for n in range(5)], "d"]
    hops = [*pairwise(east), *pairwise(west), ("hub", "n"), ("hub", "m")]
    links = [link(("hub", "d"), ((0, 26), (at, 2.728))), *(link(ends, channel=n) for n, ends in enumerate(hops, 2))]
    starts = [*(start(1 + n / 5, ("w0", "n"), f"s{n}") for n in range(5)), start(10, ("e0", "d"), "last")]
    lines = Simulation(mesh(links, *starts, Stop(at - stopped_s, "last"), control=Control(150), duration_s=25)).finish()
    assert all([rate.state for rate in rates(lines, f"s{n}")] == [State.ACTIVE] for n in range(5))
