import pytest

from airfare.model.stream import State
from airfare_lab.scenario import Control, Hearing


@pytest.mark.parametrize(("cut_at", "broken"), [(11.9, set()), (12.1, {"overload"})])
def test_a_fall_in_capacity_has_two_seconds_of_grace(story, cut_at, broken):
    story.link("ab", (10, 3.9))
    story.start(1, "s", "abc", 4000)
    story.rate(cut_at, "s", 2000)
    assert story.broken() == broken
    assert story.verdict().figures.reaction_s == pytest.approx(cut_at - 10)


def test_falls_in_a_row_make_one_long_spell_although_each_is_cut_in_time(story):
    story.link("ab", (10, 4.1), (11.4, 2.05))
    story.start(1, "s", "ab", 4000)
    story.rate(11.5, "s", 2000)
    story.rate(12.9, "s", 1000)
    assert story.broken() == {"overload"}
    assert story.verdict().figures.reaction_s == pytest.approx(1.5)
    assert story.verdict().figures.spell_max_s == pytest.approx(2.9)


def test_a_viewer_sees_a_thinning_that_passes_but_sees_a_cut_only_once(story):
    story.start(1, "s", "abc", 4000)
    for t, kbps in (10, 2000), (11, None), (15, 2000), (17, None):
        story.thin(t, "s", "b", kbps)
    story.rate(16, "s", 2000)
    figures = story.verdict().figures
    assert figures.seen_switches == pytest.approx(3 * figures.switches, abs=1e-3)


def test_a_raise_has_no_grace(story):
    story.link("ab", mbps=4.1)
    story.start(1, "s", "ab", 2000)
    story.rate(5, "s", 4000)
    story.rate(5.01, "s", 2000)
    assert story.broken() == {"overload"}


def test_both_directions_share_a_link(story):
    story.link("ab", mbps=8.2)
    story.start(1, "there", "ab", 4000)
    story.start(1, "back", "ba", 4000)
    assert story.broken() == {"overload"}


@pytest.mark.parametrize(("path", "broken"), [("ab", set()), ("ba", {"overload", "queue"})])
def test_each_direction_of_a_lopsided_link_has_its_own_capacity(story, path, broken):
    story.link("ab", back=0.3)
    story.start(1, "s", path, 4000)
    assert story.broken() == broken


@pytest.mark.parametrize(("heard_until", "broken"), [(11.9, set()), (12.1, {"overload"})])
def test_a_conflict_counts_once_it_has_lasted(story, heard_until, broken):
    story.link("ab", channel=9, mbps=8.2)
    story.link("ef", channel=9, mbps=8.2)
    story.hears.append(Hearing("b", "e", 9, ((10, heard_until),)))
    story.start(1, "s", "ab", 4000)
    story.start(1, "t", "ef", 4000)
    assert story.broken() == broken


@pytest.mark.parametrize(("channel", "broken"), [(9, {"overload"}), (1, set())])
def test_an_idle_link_makes_its_ends_hear_each_other_on_its_channel(story, channel, broken):
    story.link("ab", channel=9, mbps=8.2)
    story.link("bc", channel=channel)
    story.link("cd", channel=9, mbps=8.2)
    story.start(1, "s", "ab", 4000)
    story.start(1, "t", "cd", 4000)
    assert story.broken() == broken


def test_a_stream_loads_nothing_past_a_break(story):
    story.link("ab", (10, 0))
    story.link("bc", channel=1, mbps=4.5)
    story.start(1, "cut off", "abc", 2000)
    story.start(1, "other", "bc", 2000)
    story.rate(10.5, "other", 4000)
    story.tell(12.5, "cut off", State.STALLED)
    assert story.broken() == set()


@pytest.mark.parametrize(("thinned", "broken"), [(False, {"queue"}), (True, set())])
def test_thinning_keeps_a_buffer_from_overflowing(story, thinned, broken):
    story.link("bc", (10, 1.1), channel=1, mbps=5)
    story.start(1, "s", "abc", 4000)
    if thinned:
        story.thin(10.2, "s", "b", 1000)
    story.rate(11.5, "s", 1000)
    assert story.broken() == broken
    assert story.verdict().figures.queue_s == pytest.approx((0.2 if thinned else 1.5) * 2.9 / 5, abs=1e-3)


def test_a_start_that_does_not_fit_is_squeezed_in(story):
    story.link("ab", mbps=1.02)
    story.start(1, "s", "ab")
    story.start(2, "t", "ab")
    assert story.broken() == {"overload", "squeezed"}


def test_heavy_loss_excuses_a_wait_which_is_counted_and_no_overload(story):
    story.control = Control(loss=0.2)
    story.link("ab", mbps=4.1)
    story.start(1, "s", "ab", 4000)
    story.rate(3, "s", 3999)
    story.start(2, "slow", "de", wait=11)
    assert story.broken() == {"base", "overload"}
    assert len(story.verdict().excused["answer"]) == 1
