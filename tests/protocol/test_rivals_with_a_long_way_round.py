"""Two rivals stop hearing each other just as a start is decided, and only a long path still joins them."""

from itertools import pairwise

import pytest

from airfare.model.stream import State
from airfare_lab.audit import check
from airfare_lab.scenario import Hearing
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss, SlowProcessor
from tests.protocol.meshes import link, mesh, rates, start


def play(way_round, lost_at, more_links=(), more_hears=(), after_s=1.5, priority=5, slow="", until=25):
    """The fade leaves room for only one of the two streams."""
    detour = [link(ends, channel=n) for n, ends in enumerate(pairwise(way_round), 3)]
    links = [link("ha", channel=2), link("ab", 1.25), link("xy", ((0, 1.25), (lost_at + after_s, 0.625))), *detour]
    starts = start(0, "xy", "old"), start(10, "hb", "new", priority=priority)
    scenario = mesh([*links, *more_links], *starts, hears=(Hearing("a", "x", 1), *more_hears), duration_s=until)
    losses = OneWayLoss("a", "x", lost_at, until, 1), OneWayLoss("x", "a", lost_at, until, 1)
    processors = tuple(SlowProcessor(relay, begin=8, event_s=0.016) for relay in slow)
    lines = Simulation(scenario, Hazards(losses=losses, processors=processors)).finish()
    return check(scenario, lines), lines


@pytest.mark.parametrize("way_round", ["aklmx", "aklmnx", "aklmnopqrx"])
def test_an_overload_ends_within_2_s_although_the_way_round_has_four_hops_or_more(way_round):
    assert not any("overload" in play(way_round, 10.5 + n / 10)[0] for n in range(8))


def test_an_overload_ends_within_2_s_although_a_relay_on_the_way_round_hears_a_crowd():
    idle = [link(ends, channel=30) for ends in ("lw", "pq", "rs", "tu")]
    crowd = [Hearing("l", relay, 30) for relay in "pqrstu"]
    assert not any("overload" in play("aklmx", 10.8 + n / 10, idle, crowd)[0] for n in range(6))


@pytest.mark.slow
@pytest.mark.parametrize("slow", ["", "a", "l", "x"])
@pytest.mark.parametrize("priority", [0, 5])
@pytest.mark.parametrize("after_s", [0.3, 0.8, 1.5])
def test_an_overload_ends_within_2_s_whichever_relay_is_slow_and_whichever_stream_ranks_higher(after_s, priority, slow):
    for lost_at in (10.6 + n / 10 for n in range(12)):
        broken, lines = play("aklmx", lost_at, after_s=after_s, priority=priority, slow=slow)
        assert broken.keys() <= {"preemption", "answer"}
        if rates(lines, "new"):
            assert rates(lines, "new" if priority else "old")[-1].state is State.ACTIVE


def test_an_overload_ends_within_2_s_although_the_fade_follows_the_loss_at_once_and_the_way_round_has_nine_hops():
    assert not any("overload" in play("aklmnopqrx", 11.5 + n / 10, after_s=0.3, priority=0)[0] for n in range(3))


@pytest.mark.parametrize("steward", ["x", "y"])
@pytest.mark.parametrize("way_round", ["aklmnx", "aklmnopqrx"])
@pytest.mark.parametrize("after_s", [0.3, 1.5, 3, 5, 7, 9, 11, 14])
def test_rivals_beyond_a_short_search_end_an_overload_in_time_and_settle_on_the_higher_rank(
    after_s, way_round, steward
):
    radios = [link("y" + leaf, channel=30 + n) for n, leaf in enumerate("vz") if steward == "y"]
    broken, lines = play(way_round, 11.7, radios, after_s=after_s, priority=0, until=45)
    assert broken.keys() <= {"preemption", "resume"}
    assert [rates(lines, name)[-1].state for name in ("old", "new")] == [State.ACTIVE, State.PREEMPTED]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rival must first be found, and join again")
def test_a_stream_that_gave_way_to_a_rival_nine_hops_round_resumes_within_10_s():
    assert not any("resume" in play("aklmnopqrx", 11.7, after_s=s, priority=0, until=45)[0] for s in (1, 1.5, 2))


@pytest.mark.parametrize("lost_at", [10.8 + n / 10 for n in range(6)])
def test_with_no_way_round_a_start_that_was_promised_preempts_in_time_and_for_good(lost_at):
    broken, lines = play("", lost_at)
    assert not broken
    assert [rate.state for rate in rates(lines, "old")] == [State.ACTIVE, State.PREEMPTED]


def with_a_far_rival(way_round, steward, after_s):
    """The stream of the lower rank has six hops to `a`, and both run when the rivals lose each other."""
    detour = [link(ends, channel=n) for n, ends in enumerate(pairwise(way_round), 3)]
    way = [link(ends, channel=n) for n, ends in enumerate(pairwise("cdefgha"), 20)]
    radios = [link("y" + leaf, channel=30 + n) for n, leaf in enumerate("vz") if steward == "y"]
    links = [*way, link("ab", 1.25), link("xy", ((0, 1.25), (14 + after_s, 0.625))), *detour, *radios]
    scenario = mesh(links, start(0, "xy", "old"), start(3, "cb", "new"), hears=(Hearing("a", "x", 1),), duration_s=28)
    losses = OneWayLoss("a", "x", 14, 28, 1), OneWayLoss("x", "a", 14, 28, 1)
    return check(scenario, Simulation(scenario, Hazards(losses=losses)).finish())


@pytest.mark.parametrize("way_round", ["aklmnox", "aklmnopqrx"])
@pytest.mark.parametrize("after_s", [0.05, 0.8, 3, 4, 5])
def test_a_guard_that_is_its_own_steward_ends_an_overload_in_time_although_the_rivals_sender_is_far(after_s, way_round):
    assert "overload" not in with_a_far_rival(way_round, "x", after_s)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a guard makes room for a rival that does not answer"
)
@pytest.mark.parametrize("moments", [(0.05, 0.3, 0.8), (3.5, 4, 4.5)], ids=["as the loss begins", "as sessions end"])
def test_an_overload_ends_in_time_although_the_way_round_is_long_and_the_steward_is_not_the_guard(moments):
    assert not any("overload" in with_a_far_rival("aklmnopqrx", "y", after_s) for after_s in moments)
