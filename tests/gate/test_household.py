import pytest

from airfare.gate.household import USE_SAMPLES, Demand, Household, Usage
from airfare.gate.settings import GateSettings, Pool
from airfare.model.ladder import check_ladder
from airfare.model.stream import Match

SETTINGS = GateSettings((Pool("10.64.0.0/12", 24),))


def drawing(rates, granted_kbps=0):
    usage = Usage(SETTINGS)
    usage.granted_kbps = granted_kbps
    for kbps in rates:
        usage.sample(kbps)
    return usage


@pytest.mark.parametrize(
    ("rates", "demand"),
    [
        ([0, 200], Demand.MODERATE),
        ([200, 200], Demand.HEAVY),
        ([4000] + [0] * 14, Demand.MODERATE),
        ([4000] + [0] * 15, Demand.QUIET),
    ],
    ids=["a-page", "a-download", "a-resting-player", "gone"],
)
def test_demand_follows_what_is_drawn(rates, demand):
    assert drawing(rates).demand is demand


def test_a_download_is_never_capped():
    assert drawing([8000] * 20, granted_kbps=8000).next_cap(None) is None


def test_a_player_gives_back_what_it_leaves_unused_and_keeps_room_to_climb():
    usage = drawing([5000, 0, 0, 0, 0] * 4, granted_kbps=16_000)
    assert usage.next_cap(None) == 3500
    assert usage.next_cap(3000) == 3000


def test_a_cap_that_is_used_up_is_raised():
    assert drawing([2000] * 10, granted_kbps=2000).next_cap(2400) == 7000


def test_a_grant_that_has_only_just_risen_is_not_taken_for_unused():
    usage = drawing([500] * USE_SAMPLES, granted_kbps=500)
    usage.granted_kbps = 8000
    usage.sample(3000)
    assert usage.next_cap(None) is None


@pytest.mark.parametrize("light_kbps", [8, 400, 700, 100_000])
def test_the_base_layer_takes_no_air_to_speak_of(light_kbps):
    check_ladder(ladder := SETTINGS.ladder(light_kbps))
    assert ladder[0][0] == 1 and all(kbps > light_kbps for kbps, _ in ladder[1:])


def test_an_upload_is_picked_out_by_its_source_and_ends_at_the_gateway():
    household = Household(Pool("fd00:1::/32", 56, uploads_to="fd99::1"), "fd00:1:0:100::")
    assert (household.to, household.match) == ("fd99::1", Match(source="fd00:1:0:100::/56", destination="::/0"))
