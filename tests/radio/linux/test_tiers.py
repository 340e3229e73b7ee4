"""How much airtime a flood can take when it turns to a slower link, before its fence has read the new mix."""

import math

import pytest
from hypothesis import given
from hypothesis import strategies as st

from airfare.radio.linux.shaping.tiers import Tier, fitting_kbps, tier_of, tiers_of

SPARE, SLOW_KBPS = 0.75, 20_000


def fence(links_kbps, sent_kbps):
    """Returns the pace, and each link's tier."""
    numbers = dict.fromkeys(links_kbps, 0) | tiers_of(links_kbps)
    tiers = {}
    for number in set(numbers.values()):
        names = [name for name in links_kbps if numbers[name] == number]
        tiers[number] = tier_of([links_kbps[n] for n in names], sum(sent_kbps.get(n, 0) for n in names), 0, SPARE)
    tiers[0] = Tier(tiers[0].slowest_kbps, math.inf)
    return fitting_kbps(SPARE, tiers.values()), {name: tiers[number] for name, number in numbers.items()}


@pytest.mark.parametrize("ratio", [1.1, 1.45, 1.6, 10, 100])
def test_a_flood_that_turns_to_a_slower_link_stays_within_its_fence(ratio):
    links_kbps = {"fast": ratio * SLOW_KBPS, "slow": SLOW_KBPS}
    pace_kbps, tiers = fence(links_kbps, {"fast": SPARE * links_kbps["fast"]})
    assert min(pace_kbps, tiers["slow"].ceiling_kbps) / SLOW_KBPS <= SPARE
    assert pace_kbps > 0.9 * SPARE * links_kbps["fast"]


@given(st.lists(st.tuples(st.floats(500, 500_000), st.floats(0, 50_000), st.floats(0, 1)), min_size=1, max_size=12))
def test_no_mix_that_the_classes_allow_exceeds_the_fence(links):
    links_kbps = {str(n): kbps for n, (kbps, _, _) in enumerate(links)}
    left_kbps, tiers = fence(links_kbps, {str(n): sent for n, (_, sent, _) in enumerate(links)})
    room, airtime = {tier: tier.ceiling_kbps for tier in tiers.values()}, 0
    for (name, link_kbps), (_, _, greed) in zip(links_kbps.items(), links, strict=True):
        kbps = greed * min(left_kbps, room[tiers[name]])
        left_kbps, room[tiers[name]], airtime = left_kbps - kbps, room[tiers[name]] - kbps, airtime + kbps / link_kbps
    assert airtime <= SPARE + 1e-9


def test_a_download_over_a_slow_link_has_the_whole_fence_after_ten_readings():
    sent_kbps = 0
    for _ in range(10):
        pace_kbps, tiers = fence({"fast": 10 * SLOW_KBPS, "slow": SLOW_KBPS}, {"slow": sent_kbps})
        sent_kbps = min(pace_kbps, tiers["slow"].ceiling_kbps)
    assert sent_kbps == pytest.approx(SPARE * SLOW_KBPS)
