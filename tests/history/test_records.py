"""What the gate blames for a household's rate."""

import pytest

from airfare.cli.history import _worst_spell_words
from airfare.gate.records import Records
from airfare.gate.tree import Figures
from airfare.history.sums import Subject, Sums, period_of
from airfare.model.history import OWN_RADIO, Kind, Period, Series, Use
from airfare.model.quotes import PathPrice
from airfare.model.tree import StatedLink
from tests.gate.towers import Towers


class Evening(Towers):
    """It is its own recorder."""

    def __init__(self, *links):
        super().__init__(*links)
        self._sums, self._seconds = {}, 0

    def advance(self, _, seconds):
        self._seconds += seconds

    def sums(self, subject, name):
        return self._sums.setdefault(subject, Sums(name))

    def record(self):
        self.run(20)
        records = Records(self.tree, self)
        for _ in range(41):
            self.run(0.5)
            records.sample(self.now, self.now)

    def use(self, subject):
        is_link = isinstance(subject, str)
        sums = self._sums[
            Subject(Kind.LINK, subject) if is_link else Subject(Kind.HOUSEHOLD, subject.listed.prefixes[0])
        ]
        return period_of(0, self._seconds, sums.figures, sums.causes, str).down


def test_each_household_is_told_its_own_limit():
    evening = Evening(StatedLink("north", mbps=12), StatedLink("south", mbps=100), StatedLink("east", mbps=20))
    [crowded, *_], [light] = evening.add("north", 4), evening.add("north", kbps=300)
    [planned], [weak], [far] = evening.add("south", ceiling_kbps=5000), evening.add("east"), evening.add("south")
    evening.tree.tell(evening.household(weak), Figures(4000, 4000, 1000))
    share = evening.household(far).shares[0]
    share.quoted = PathPrice(1e-4, 1e-4, 3000, dearest=1e-4, bottleneck=("mill", "ford"))
    share.quoted_kbps = share.quoted_download_kbps = 3000
    evening.record()
    causes = [evening.use(each).limited_by for each in (crowded, light, planned, weak, far)]
    assert causes == ["north", None, None, OWN_RADIO, "mill > ford"]
    assert [evening.use(each).at_plan_s > 10 for each in (planned, weak)] == [True, False]
    assert evening.use("mill > ford").congested_s > 10 and evening.use("south").congested_s == 0


def test_a_sector_whose_airtime_a_slow_station_fills_is_full_at_half_its_rate():
    evening = Evening(StatedLink("north", mbps=100))
    slow, quick = evening.add("north", 2)
    evening.tree.tell(evening.household(slow), Figures(4000, 4000, 1000))
    evening.record()
    assert evening.use(quick).limited_by == "north" and 45_000 < evening.use("north").congested_kbps < 60_000


@pytest.mark.parametrize("tower_mbps", [100, 26, 20])
def test_the_gain_from_doubling_a_sector_is_near_what_doubling_it_gives(tower_mbps):
    def evening_with(mbps):
        evening = Evening(StatedLink("tower", mbps=tower_mbps), StatedLink("north", mbps=mbps, parent="tower"))
        evening.add("north", 6)
        evening.record()
        return evening.use("north")

    before, after = evening_with(18), evening_with(36)
    assert before.gain_kbps == pytest.approx(after.kbps - before.kbps, abs=2500)


def test_a_small_sector_under_a_full_tower_may_gain_what_its_households_would_win_from_the_others():
    def evening_with(mbps):
        sectors = StatedLink("north", mbps=mbps, parent="tower"), StatedLink("south", mbps=100, parent="tower")
        evening = Evening(StatedLink("tower", mbps=20), *sectors)
        evening.add("north", 4), evening.add("south")
        evening.record()
        return evening.use("north")

    before, after = evening_with(4), evening_with(8)
    assert before.gain_kbps >= 0.95 * (after.kbps - before.kbps) > 3000


def test_a_link_that_is_upgraded_later_is_not_said_to_have_faded():
    full, upgraded = Use(10_000, 10_000, 60, 10_000), Use(0, 40_000)
    link = Series("north", 60, [Period(0, 60, full, Use()), Period(60, 60, upgraded, Use())])
    assert _worst_spell_words(link, 0, 60, upward=False).endswith("when it could carry 10 Mbps")


def test_doubling_a_tower_gains_no_more_than_its_sectors_have_room_for():
    evening = Evening(StatedLink("tower", mbps=20), StatedLink("north", mbps=24, parent="tower"))
    evening.add("north", 6)
    evening.record()
    assert 2000 < evening.use("tower").gain_kbps < 6000


def test_the_time_in_which_the_gate_counted_nothing_does_not_lower_a_households_rate():
    evening = Evening(StatedLink("north", mbps=12))
    [household], records = evening.add("north", kbps=3000), Records(evening.tree, evening)
    evening.run(20)
    for step in range(120):
        if 40 <= step < 80:
            evening.now += 0.5
            records.note_lapse()
        else:
            evening.run(0.5)
        records.sample(evening.now, evening.now)
    assert evening.use(household).kbps == pytest.approx(3000, rel=0.05)


def test_a_links_limit_is_recorded_as_it_was_stated():
    evening = Evening(StatedLink("north", mbps=40))
    evening.add("north", kbps=300)
    evening.record()
    assert evening.use("north").limit_kbps == pytest.approx(40_000, rel=0.003)
