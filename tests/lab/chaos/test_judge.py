import pytest

from airfare.model.stream import State
from airfare_lab.audit import check
from airfare_lab.chaos import Outcome, Tally
from airfare_lab.chaos.judge import LATE, is_lateness, judge
from airfare_lab.chaos.timetable import Timetable
from airfare_lab.chaos.trial import Climate, Trial, draw_trial
from airfare_lab.record import Prices
from airfare_lab.scenario import Pause, Resume
from airfare_lab.simulator.hazards import ClockJump, DiskState, DiskTrouble, Habits, Hazards, OneWayLoss, SlowProcessor
from tests.lab.audit.story import Story


@pytest.mark.parametrize(
    ("relay", "begin", "end", "broken"),
    [
        pytest.param("f", 14, 21, set(), id="until it crashed"),
        pytest.param("f", 19.9, 21, {"prices"}, id="only once it had reserved new prices for long"),
        pytest.param("f", 1, 8.5, {"prices"}, id="long before"),
        pytest.param("f", 30, 45, {"prices"}, id="only since"),
        pytest.param("a", 14, 45, {"prices"}, id="another relay's"),
    ],
)
def test_old_prices_are_excused_only_by_the_disk_that_could_not_save_newer_ones(relay, begin, end, broken):
    story = Story(duration_s=60)
    story.start(1, "s", "ab")
    story.bounce("f", crash=20, restart=40, loaded=0.1)
    story.lines = [Prices(x.t, "f", 0.1) if isinstance(x, Prices) and x.t < 8 else x for x in story.lines]
    scenario, lines = story.files()
    hazards = Hazards(disks=(DiskTrouble(relay, begin, end, DiskState.FULL),))
    trial = Trial(Climate.BAD_DISKS, Timetable(((0, 45),), 60, 60), scenario, hazards)
    assert judge(trial, scenario, lines).broken.keys() == broken


def findings(story, climate=Climate.FAIR, hazards=None):
    scenario, lines = story.files()
    return judge(Trial(climate, Timetable(((0, 45),), 60, 60), scenario, hazards or Hazards()), scenario, lines)


def judged(story, climate=Climate.FAIR, hazards=None):
    return findings(story, climate, hazards).broken.keys()


EVERY_HAZARD = Hazards(
    losses=(OneWayLoss("a", "b", 5, 40, 1),),
    disks=(DiskTrouble("a", 5, 40, DiskState.FULL),),
    jumps=(ClockJump("a", 5, 3600),),
    processors=(SlowProcessor("b", 5, 40, 0.1, longest_s=3),),
)


@pytest.mark.parametrize("climate", Climate)
def test_no_hazard_excuses_a_stale_rate_or_an_overload(climate):
    story = Story(duration_s=60)
    story.link("ab", (20, 0.2))
    story.start(1, "s", "abc")
    story.fault(Pause(10, "c"))
    assert judged(story, climate, EVERY_HAZARD) >= {"stale", "overload", "queue"}


def test_a_wait_that_harsh_air_excuses_is_counted_and_shown():
    story = Story(duration_s=40)
    story.start(1, "s", "ab", wait=20)
    broken, excused = findings(story, Climate.HARSH)
    tally = Tally()
    tally.add(Outcome(draw_trial(1), broken, [], excused=excused))
    assert not broken and "excused a breach (answer in 1)" in str(tally)


@pytest.mark.parametrize("climate", [Climate.ONE_WAY, Climate.HARSH, Climate.HARSH_STEADY])
def test_bad_air_excuses_no_squeezed_start_and_no_eviction(climate):
    story = Story(duration_s=60)
    story.link("ab", mbps=0.9)
    story.start(1, "humble", "ab")
    story.tell(20.2, "humble", State.PREEMPTED)
    story.start(20, "grand", "ab", priority=5)
    assert judged(story, climate, Hazards(losses=(OneWayLoss("a", "b", 15, 25, 1),))) >= {"squeezed", "preemption"}


def test_a_stale_rate_is_wrong_and_not_only_late():
    story = Story()
    story.start(1, "s", "abc")
    story.fault(Pause(10, "c"))
    story.tell(13.2, "s", State.STALLED)
    scenario, lines = story.files()
    (breach,) = check(scenario, lines)["stale"]
    assert not is_lateness("stale", breach, lines)


def test_a_clock_that_jumps_excuses_no_eviction():
    story = Story(duration_s=60)
    story.link("ab", mbps=0.9)
    story.start(1, "humble", "ab")
    story.tell(20.2, "humble", State.PREEMPTED)
    story.start(20, "grand", "ab", priority=5)
    assert "eviction" in judged(story, Climate.WILD_CLOCKS, Hazards(jumps=(ClockJump("a", 10, 3600),)))


@pytest.mark.parametrize(
    ("mbps", "channel", "back_at", "verdict"),
    [
        pytest.param(0.9, 3, 25, LATE, id="needs more than its share"),
        pytest.param(10, 3, 25, "answer", id="fits in its share"),
        pytest.param(0.9, 4, 25, "answer", id="the silent relay is on another channel"),
        pytest.param(0.9, 3, 11, "answer", id="the relay has long been back"),
    ],
)
def test_a_late_start_is_listed_apart_only_if_it_lacked_room_beside_a_silent_relay(mbps, channel, back_at, verdict):
    story = Story(duration_s=60)
    story.link("de", mbps=mbps, channel=3)
    story.link("ef", channel=channel)
    story.fault(Pause(5, "f"))
    story.fault(Resume(back_at, "f"))
    story.start(10, "s", "abcde", wait=20)
    assert judged(story) & {LATE, "answer"} == {verdict}


def beside_a_dead_relay(wait, mbps=0.9):
    story = Story(duration_s=90)
    story.link("de", mbps=mbps, channel=3)
    story.link("ef", channel=3)
    story.fault(Pause(5, "f"))
    story.start(10, "s", "abcde", wait=wait)
    return judged(story) & {LATE, "answer"}


def test_a_start_may_wait_beside_a_dead_relay_for_55_s_and_no_longer():
    assert beside_a_dead_relay(wait=54) == {LATE}
    assert "answer" in beside_a_dead_relay(wait=56)


def test_a_dead_relay_does_not_explain_the_wait_of_a_start_that_plainly_does_not_fit():
    assert beside_a_dead_relay(wait=20, mbps=0.5) == {"answer"}


@pytest.mark.parametrize(
    ("shows_versions", "crash", "mbps"),
    [
        pytest.param(False, 1.6, 0.9, id="its home cannot know that it ran"),
        pytest.param(True, 1.6, 0.9, id="its sender shows a version"),
        pytest.param(False, 2.1, 0.9, id="its home had time to save its rank"),
        pytest.param(False, 1.6, 2, id="there is free air"),
    ],
)
def test_a_stream_that_has_run_may_not_lose_its_rank(shows_versions, crash, mbps):
    story = Story(duration_s=60)
    story.link("ab", mbps=mbps)
    story.start(1, "s", "ab", wait=0.5)
    story.bounce("a", crash=crash, restart=4)
    story.tell(crash, "s", State.STALLED)
    story.start(15, "other", "ba")
    broken = judged(story, hazards=Hazards(habits=Habits(show_versions=shows_versions)))
    assert "recovery" in broken
