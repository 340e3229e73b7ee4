import pytest

from airfare_lab import record
from airfare_lab.audit import check
from airfare_lab.scenario import Pause


@pytest.mark.parametrize("kind", [record.Request, record.Fault, record.Prices, record.Listing, record.Cost, record.End])
def test_missing_lines_are_the_drivers_fault(story, kind):
    story.start(1, "s", "ab")
    story.bounce("f", 15, 17)
    scenario, lines = story.files()
    assert check(scenario, lines) == {}
    assert "driver" in check(scenario, [line for line in lines if not isinstance(line, kind)])


@pytest.mark.parametrize(("late", "broken"), [(0.4, set()), (0.6, {"driver"})])
def test_a_fault_may_be_half_a_second_late(story, late, broken):
    story.fault(Pause(5, "f"), late=late)
    assert story.broken() == broken


@pytest.mark.parametrize(("listed_at", "breaches"), [(20.4, []), (20.6, [10, 10.1]), (24, [10, 13.5])])
def test_a_late_listing_is_dated_from_when_its_home_became_able_to_answer_and_from_10_s_before_it_came(
    story, listed_at, breaches
):
    story.start(1, "s", "ab")
    story.bounce("a", 3, 4)
    story.bounce("b", 3, 10)
    story.lines.append(record.Listing(listed_at, "a", {"s": None}))
    assert [breach.t for breach in check(*story.files()).get("driver", [])] == pytest.approx(breaches)
