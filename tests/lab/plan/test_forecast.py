from dataclasses import replace

import networkx as nx
import numpy as np
import pytest

from airfare_lab.audit.optimum import Problem, solve
from airfare_lab.audit.run import CEILING, Run
from airfare_lab.generate import Stated, read_map
from airfare_lab.generate.valley import valley
from airfare_lab.plan.evening import Activity, Crowd, draw_evening
from airfare_lab.plan.forecast import forecast
from airfare_lab.plan.sharing import LADDER, QUALITY, VIDEO_KBPS
from airfare_lab.scenario import Scenario, Start
from airfare_lab.simulator import simulate


def one_still_moment(evening, routes, activities=None):
    kbps = np.array([[1000 * link.mbps[0][1] for link in evening.air.links]])
    return replace(evening, kbps=kbps, routes=routes, activities=activities or [Activity.WATCHES] * len(routes))


@pytest.fixture
def forecast_for(tmp_path):
    """Each viewer's route is a word, with a letter for each roof. The gateway is g."""

    def found(rows, routes, uplink_mbps=None, activities=None):
        (tmp_path / "map.csv").write_text("\n".join(["from,to,mbps,type,channel", *rows]))
        evening = draw_evening(read_map(tmp_path / "map.csv", Stated(["g"])), Crowd(2000), 4, uplink_mbps, seed=1)
        return forecast(one_still_moment(evening, [tuple(route) for route in routes], activities))

    return found


def upgrades(found):
    return [link.a + link.b for link in (found.evening.air.links[each.link] for each in found.upgrades)]


def test_a_roofs_radios_on_overlapping_channels_share_their_airtime(forecast_for):
    def quality(other):
        return forecast_for(["g,a,20,radio,1", f"g,b,20,radio,{other}"], ["ga", "gb"] * 6).airfare.quality

    assert quality(1) == quality(3) < quality(6)


def test_when_twice_as_many_watch_as_fit_airfare_serves_half_and_otherwise_all_buffer(forecast_for):
    found = forecast_for(["g,a,10,cable"], ["ga"] * 38)
    assert (found.unshaped.served, found.shaped.served, found.airfare.served, found.upgraded.served) == (0, 0, 0.5, 1)
    assert found.shaped.quality == pytest.approx(27.5, rel=0.03) and found.airfare.quality == 27.5


def test_no_shaping_favours_the_near_viewer_and_a_shaper_does_not(forecast_for):
    found = forecast_for(["g,a,5.3,cable", *(f"{a},{b},99,cable" for a, b in ["ab", "bc", "cd"])], ["ga", "gabcd"])
    assert (found.unshaped.kbps.tolist(), found.shaped.kbps.tolist()) == ([4000, 1000], [2000, 2000])


def test_airfare_and_a_shaper_give_less_to_a_viewer_whose_slow_link_takes_shared_air(forecast_for):
    found = forecast_for(["g,a,60,radio,36", "g,b,3,radio,36"], ["gb"] + ["ga"] * 8)
    assert found.unshaped.kbps[0] == 2000
    for outcome in (found.shaped, found.airfare):
        assert outcome.kbps[0] < 2000 and outcome.quality > found.unshaped.quality + 5


def test_two_slow_links_in_a_row_gain_only_when_both_are_upgraded(forecast_for):
    found = forecast_for(["g,a,10,cable", "a,b,10,cable", "g,c,20,cable"], ["gab"] * 10 + ["gc"] * 5)
    assert upgrades(found) in (["gc", "ga", "ab"], ["gc", "ab", "ga"])
    gains = [(95.5 - 90.1) * 5 / 15, 0, (80.8 - 68.5) * 10 / 15]
    assert [upgrade.gain for upgrade in found.upgrades] == pytest.approx(gains)


def test_a_gateway_alone_protects_a_call_and_favours_films_on_a_link_that_a_download_fills(forecast_for):
    activities = [Activity.WATCHES] * 4 + [Activity.CALLS, Activity.DOWNLOADS]
    found = forecast_for(["g,a,16,cable,"], ["ga"] * 6, activities=activities)
    assert (found.unshaped.whole_calls.tolist(), found.gateways_alone.whole_calls.tolist()) == ([0], [1])
    assert found.gateways_alone.quality > found.unshaped.quality
    assert 0 < found.gateways_alone.downloads_kbps[0] < found.unshaped.downloads_kbps[0]


def test_a_gateway_alone_does_not_see_that_two_roofs_share_a_channel_and_a_hub_does(forecast_for):
    rows, routes = ["g,a,20,radio,1", "a,b,20,radio,1", "a,c,20,radio,1"], ["gab", "gac", "gab"]
    found = forecast_for(rows, routes, activities=[Activity.WATCHES, Activity.CALLS, Activity.DOWNLOADS])
    assert [each.whole_calls[0] for each in (found.gateways_alone, found.with_hubs, found.airfare)] == [0, 1, 1]


def test_a_full_uplink_is_the_bottleneck_and_no_link_is_advised(forecast_for):
    found = forecast_for(["g,a,100,cable", "g,b,100,cable"], ["ga", "gb"] * 5, uplink_mbps=11)
    assert (found.uplink_share, found.upgrades, found.airfare.quality) == (1, [], 70)


def test_the_first_relay_goes_where_viewers_part_and_none_goes_inside_a_gap(forecast_for):
    rows = ["g,a,900,cable", "a,h,900,cable", "h,b,900,cable", "b,c,5,cable", "h,d,900,cable"]
    assert forecast_for(rows, ["gahbc", "gahd"] * 4).relays == {"h": 1}


@pytest.fixture(scope="module")
def village():
    evening = draw_evening(valley(30, np.random.default_rng(3)), Crowd(40), 3, None, seed=3)
    return forecast(one_still_moment(evening, evening.routes[:40]))


def test_the_forecast_overloads_no_group_and_is_near_the_audits_optimum(village):
    every_group = tuple(map(tuple, nx.find_cliques(nx.from_scipy_sparse_array(village.evening.conflicts))))
    airtime = replace(village.evening, groups=every_group).airtime
    for outcome in (village.unshaped, village.shaped, village.airfare):
        assert 0.9 < (airtime @ outcome.kbps).max() < CEILING + 1e-6
    best = solve(Problem([VIDEO_KBPS] * 40, [np.log(QUALITY / QUALITY[0])] * 40, airtime, CEILING))
    assert village.airfare.quality == pytest.approx(QUALITY[best.layers].mean(), abs=0.5)


@pytest.mark.slow
def test_the_forecast_is_within_a_point_of_simulated_relays(village):
    mesh = village.evening.air.scenario
    starts = tuple(Start(n / 10, f"s{n}", route[0], route[-1], "v") for n, route in enumerate(village.evening.routes))
    scenario = Scenario(
        duration_s=40, relays=mesh.relays, links=mesh.links, hears=mesh.hears, ladders={"v": LADDER}, events=starts
    )
    streams = Run(scenario, simulate(scenario, 1)).streams.values()
    simulated = replace(village.airfare, kbps=np.array([stream.kbps.at(39) for stream in streams]))
    assert village.airfare.quality == pytest.approx(simulated.quality, abs=1)
