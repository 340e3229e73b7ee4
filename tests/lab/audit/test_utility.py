import math

import msgspec
import pytest

from airfare.model.stream import State
from airfare_lab import record
from airfare_lab.audit.optimum import solve
from airfare_lab.audit.run import Run
from airfare_lab.audit.utility import delivered, problem_at


@pytest.mark.parametrize(
    ("links", "rates"),
    [
        ("12 23 34 45 36 67", {"12345": 1 / 6, "763": 1 / 2, "6321": 1 / 4, "54": 1 / 2}),
        ("12 23 34 45", {"12345": 2 / 15, "12": 0.8, "23": 0.4, "34": 0.4, "45": 0.8}),
    ],
)
def test_the_optimum_of_textbook_meshes(story, monkeypatch, links, rates):
    """One channel, a capacity of 2 with no margin, and the utility ln x. A rate of 1 is 60 layers of 100 kbps."""
    monkeypatch.setattr("airfare_lab.audit.optimum.GAP", 0)
    story.links.clear()
    for ends in links.split():
        story.link(ends, mbps=12 / 0.95 + 1e-6)
    for path in rates:
        story.start(1, path, path, 100)
    scenario, lines = story.files()
    ladder = tuple((100 * layer, float(layer)) for layer in range(1, 61))
    solution = solve(problem_at(Run(msgspec.structs.replace(scenario, ladders={"news": ladder}), lines), 5))
    assert [(layer + 1) / 60 for layer in solution.layers] == pytest.approx(list(rates.values()))
    assert solution.bound == pytest.approx(sum(math.log(rate * 60) for rate in rates.values()))


@pytest.mark.parametrize(("kbps", "broken"), [(4000, set()), (2000, {"optimum"})])
def test_a_steady_state_must_end_near_the_optimum(story, kbps, broken):
    story.duration_s = 40
    story.link("ab", mbps=100)
    for name in "stuvwx":
        story.start(1, name, "ab")
        story.rate(4, name, kbps)
    assert story.broken() == broken
    figures = story.verdict().figures
    share = 1 if kbps == 4000 else math.log(82 / 50) / math.log(91 / 50)
    assert (figures.calm_share, figures.picture) == pytest.approx((share, share), abs=1e-3)
    assert figures.settle_95_s == (None if broken else 2.5)


@pytest.mark.parametrize(("wait", "early_s", "broken"), [(601, 2.9, False), (601, 3.1, True), (590, 1, True)])
def test_room_may_be_made_for_a_start_just_before_its_answer_if_it_has_waited_for_ten_minutes(
    story, wait, early_s, broken
):
    story.duration_s = 620
    story.start(1, "s", "ab", 4000)
    story.start(2, "late", "ab", wait=wait)
    story.rate(2 + wait - early_s, "s", 500)
    assert ("optimum" in story.broken()) == broken


def test_not_even_one_layer_is_forgiven(story):
    story.duration_s = 40
    story.start(1, "s", "ab", 2000)
    assert story.broken() == {"optimum"}


@pytest.mark.parametrize(
    ("low", "high", "broken"),
    [
        pytest.param(10, 10.19, {"optimum"}, id="a wobble is a steady state"),
        pytest.param(10, 10.21, set(), id="more is not"),
        pytest.param(4.28, 4.3, set(), id="the optimum gets the lowest capacity over 1.02"),
        pytest.param(4.28, 4.28, {"optimum"}, id="but all of a still link's"),
    ],
)
def test_a_steady_state_may_wobble(story, low, high, broken):
    story.duration_s = 40
    story.link("ab", *((t, high if t % 2 else low) for t in range(1, 40)), mbps=low)
    story.start(1, "s", "ab", 2000)
    assert story.broken() == broken


@pytest.mark.parametrize(("back", "broken"), [(24.5, {"resume", "optimum"}), (25.5, {"resume"})])
def test_a_stream_that_comes_back_late_begins_a_new_steady_state(story, back, broken):
    story.duration_s = 40
    story.link("ab", (3, 0.4), (5, 10))
    story.start(1, "s", "ab")
    story.tell(4, "s", State.PREEMPTED)
    story.rate(back, "s", 500)
    assert story.broken() == broken


@pytest.mark.parametrize(("mbps", "cut_at"), [(4.3, 41), (4.3, 36), (4.8, 41)])
def test_a_dip_just_before_an_ok_is_a_breach_even_if_the_base_layer_needs_the_room(story, mbps, cut_at):
    story.duration_s = 50
    story.link("ab", mbps=mbps)
    story.start(1, "s", "ab", 4000)
    story.start(2, "new", "ab", wait=40)
    story.rate(cut_at, "s", 2000)
    assert "optimum" in story.broken()


def test_a_stalled_stream_that_comes_back_late_does_not_put_off_the_optimum(story):
    story.duration_s = 50
    story.start(1, "s", "ab", 4000)
    story.tell(4, "s", State.STALLED)
    story.rate(40, "s", 4000)
    assert story.broken() == {"stall", "optimum"}


def test_the_optimum_knows_the_slow_way_along_a_lopsided_link(story):
    story.duration_s = 40
    story.link("ab", back=0.25)
    story.start(1, "s", "ba", 2000)
    assert story.verdict().figures.calm_share == 1


def test_less_than_the_base_layer_costs_utility(story):
    story.link("ab", (10, 0.25 / 0.95))
    story.start(1, "s", "ab", weight=3)
    run = Run(*story.files())
    assert delivered(run, run.flows[0]).at(11) == pytest.approx(3 * math.log(0.5))


def test_outages_and_stranded_streams_are_counted(story):
    story.start(0, "s", "ab", wait=1)
    story.tell(7, "s", State.PREEMPTED)
    story.tell(8, "s", State.STALLED)
    figures = story.verdict().figures
    assert (figures.outages, figures.stranded) == (10, 1)


def test_a_raise_is_undone_if_it_lasts_under_four_seconds_unless_its_sender_asked(story):
    story.start(0, "s", "ab")
    for t, kbps in [(6, 1000), (9.9, 500), (11, 1000), (16, 2000), (17.5, 1000)]:
        story.rate(t, "s", kbps)
    story.cap(17, "s", 1000)
    assert story.verdict().figures.undone == 0.5


def test_the_optimum_respects_caps(story):
    story.start(1, "s", "ab", 1000)
    story.cap(2, "s", 1500)
    assert story.verdict().figures.picture == 1


def test_thinned_layers_are_not_delivered(story):
    story.start(1, "s", "abc", 4000)
    story.thin(20, "s", "b", 500)
    assert story.verdict().figures.picture == pytest.approx(0.5)


def test_figures_of_service(story):
    story.link("ab", (15, 0.8))
    story.start(0, "s", "ab", wait=1)
    story.start(1, "t", "ab", wait=1)
    story.rate(4, "s", 1000)
    story.rate(10, "s", 500)
    story.tell(16, "t", State.PREEMPTED)
    figures = story.verdict().figures
    assert figures.served == pytest.approx((20 + 10) / (20 + 19), abs=1e-3)
    assert figures.overfull == pytest.approx(2 / (24 + 14), abs=1e-3)
    assert figures.switches == pytest.approx(60 / (24 + 14), abs=1e-3)
    assert (figures.start_p50_s, figures.preempted, figures.syncs_per_min) == (1, 1, 12)


def test_a_listing_ends_a_steady_state_only_if_a_stream_was_waiting_for_that_home(story):
    story.duration_s = 45
    story.start(1, "s", "ab")
    story.lines.append(record.Listing(25, "a", {"s": None}))
    assert story.broken() == {"optimum"}


def test_a_listing_does_not_end_a_steady_state_if_the_waiting_stream_stays_stalled(story):
    story.duration_s = 45
    story.link("bc", (2, 0), channel=1)
    story.start(0, "cut off", "abc")
    story.tell(2.5, "cut off", State.STALLED)
    story.start(1, "s", "de")
    story.lines.append(record.Listing(25, "a", {"cut off": None}))
    assert story.broken() == {"optimum"}
