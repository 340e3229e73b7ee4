from collections import Counter
from itertools import pairwise

import pytest

from airfare.model.ladder import slopes
from airfare_lab.audit.run import Run
from airfare_lab.audit.steady_states import find_steady_states
from airfare_lab.generate import PRESETS, generate
from airfare_lab.scenario import Crash, Restart, Start, load, save


def routes(scenario):
    return [path for stream in Run(scenario, []).streams.values() for path in stream.route.paths]


@pytest.mark.slow
@pytest.mark.parametrize("relays", [3, 12, 80])
@pytest.mark.parametrize("preset", PRESETS)
def test_every_preset_comes_at_any_size_and_its_streams_have_routes(preset, relays, tmp_path):
    try:
        scenario = generate(preset, relays=relays)
    except ValueError:
        assert (preset, relays) == ("drop", 3)
        return
    save(scenario, tmp_path / "scenario.json")
    assert load(tmp_path / "scenario.json") == scenario
    assert len(scenario.relays) == relays
    assert len(routes(scenario)) == sum(isinstance(event, Start) for event in scenario.events) > 0


def test_a_seed_gives_one_scenario():
    assert generate("demo", seed=4) == generate("demo", seed=4) != generate("demo", seed=5)


def test_a_steady_state_has_250_streams_of_2_to_7_hops_in_still_air():
    scenario = generate("calm")
    hops = [len(path) - 1 for path in routes(scenario)]
    assert (len(scenario.relays), len(hops)) == (600, 250)
    assert sum(2 <= count <= 7 for count in hops) >= 245
    assert all(len(link.mbps) == 1 for link in scenario.links)
    assert all(hearing.spans is None for hearing in scenario.hears)


def test_the_drop_hits_80_streams_far_from_their_senders():
    scenario = generate("drop")
    (trunk,) = (link for link in scenario.links if len(link.mbps) > 1)
    assert trunk.mbps[1][1] == pytest.approx(0.4 * trunk.mbps[0][1])
    far = Counter(
        i >= 4 for path in routes(scenario) for i, hop in enumerate(pairwise(path)) if {*hop} == {trunk.a, trunk.b}
    )
    assert far[True] >= 75


def test_a_rough_valley_has_lopsided_links_and_brief_dips():
    links = generate("rough", relays=60).links
    assert min(link.back for link in links) < 0.7 < 1.4 < max(link.back for link in links)
    assert any(late < early / 4 for link in links for (_, early), (_, late) in pairwise(link.mbps))


def test_one_gateway_is_home_to_most_streams():
    starts = [event for event in generate("gateway", relays=300, streams=100).events if isinstance(event, Start)]
    assert Counter(start.home for start in starts).most_common(1)[0][1] > 0.7 * len(starts)


def test_a_lumpy_hamlet_wobbles_and_is_steady():
    scenario = generate("lumpy")
    assert all(len(link.mbps) > 1 for link in scenario.links)
    assert find_steady_states(Run(scenario, []))


def test_some_rooftops_stay_dark_after_a_blackout():
    kinds = Counter(type(event) for event in generate("blackout", relays=100).events)
    assert 85 < kinds[Restart] < kinds[Crash] == 100


def test_some_ladders_are_not_concave():
    curves = [slopes(ladder, 1) for ladder in generate("demo").ladders.values()]
    assert any(curve != sorted(curve, reverse=True) for curve in curves)
