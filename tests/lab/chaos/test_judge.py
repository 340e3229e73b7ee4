import pytest

from airfare_lab.chaos.judge import judge
from airfare_lab.chaos.timetable import Timetable
from airfare_lab.chaos.trial import Climate, Trial
from airfare_lab.record import Prices
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Hazards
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
    assert judge(trial, scenario, lines).keys() == broken
