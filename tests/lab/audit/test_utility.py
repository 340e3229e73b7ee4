import math

import msgspec
import pytest

from airfare.lab.audit.optimum import solve
from airfare.lab.audit.run import Run
from airfare.lab.audit.utility import problem_at
from airfare.model.stream import State


@pytest.mark.parametrize(
    ("links", "rates"),
    [
        ("12 23 34 45 36 67", {"12345": 1 / 6, "763": 1 / 2, "6321": 1 / 4, "54": 1 / 2}),
        ("12 23 34 45", {"12345": 2 / 15, "12": 0.8, "23": 0.4, "34": 0.4, "45": 0.8}),
    ],
)
def test_the_optimum_of_textbook_meshes(story, monkeypatch, links, rates):
    """One channel, a capacity of 2 with no margin, and the utility ln x. A rate of 1 is 60 layers of 100 kbps."""
    monkeypatch.setattr("airfare.lab.audit.optimum.GAP", 0)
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
def test_a_calm_must_end_near_the_optimum(story, kbps, broken):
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


def test_a_lone_stream_may_be_one_layer_short(story):
    story.duration_s = 40
    story.start(1, "s", "ab", 2000)
    assert story.broken() == set()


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
