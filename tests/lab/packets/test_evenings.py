"""Evenings' files, and the judging of their outcomes. Nothing here plays one."""

import pytest
from msgspec.structs import replace

from airfare_lab.packets.air import Lag
from airfare_lab.packets.compare import failures, table
from airfare_lab.packets.outcome import Outcome, Viewing
from airfare_lab.packets.plot import draw
from airfare_lab.packets.script import BUILT_IN, Sharing, load, paths_from
from airfare_lab.wifi.ns3 import CannotPlay

VALLEY = (BUILT_IN / "valley.toml").read_text()


def outcome(quality, freezes_s=(), delay_ms=100):
    viewings = [Viewing(quality, 2, list(freezes_s), watched_s=100)]
    return Outcome(viewings, 2, delay_ms, 30, 0, True, 15, 3, Lag(0.01, 0))


@pytest.mark.parametrize("name", ["valley", "crowded", "storm", "string"])
def test_the_built_in_evenings_load(name):
    assert load(name).households


def test_a_rooftop_is_served_by_its_nearest_gateway_and_not_over_a_backup():
    storm = load("storm")
    paths = paths_from(storm.graph(), storm.gateways)
    assert (paths["barn"], paths["hall"]) == (["quarry", "farm", "barn"], ["town", "north", "hall"])


@pytest.mark.parametrize(
    ("right", "wrong", "complaint"),
    [
        ('at = "ridge"', 'at = "rigde"', "no link ends at rigde"),
        ('["town", "south"]', '["town", "sooth"]', "no gateway reaches"),
        ('["church", "farm"], mcs = 1', '["church", "inn"], mcs = 1', "no link between church and inn"),
        ('["church", "farm"], mcs = 1', '["church", "farm"], mbps = 1', "`mcs` for a village's link"),
        ("from_s = 9,", "from_s = 95,", "not before its `until_s`"),
        ("duration_s", "length_s", "unknown field `length_s`"),
        ("north = 26", "nroth = 26", "nroth"),
    ],
)
def test_a_mistake_in_a_file_is_named(tmp_path, right, wrong, complaint):
    (path := tmp_path / "evening.toml").write_text(VALLEY.replace(right, wrong, 1))
    with pytest.raises(CannotPlay, match=complaint):
        load(str(path))


def test_a_frozen_picture_scores_nothing():
    assert outcome(80, freezes_s=[10, 15]).mean_quality == 60


@pytest.mark.parametrize(
    ("ours", "complaint"),
    [
        (outcome(84.6), None),
        (outcome(84.4), "VMAF is over 0.5 lower, beside autorate"),
        (outcome(90, delay_ms=300), "no less delay"),
        (outcome(90, freezes_s=[2.1]), "froze"),
        (replace(outcome(90), lag=Lag(0.2, 0)), "ns-3 fell behind"),
        (replace(outcome(90), slowest_download_mbps=0.2), "a download received under"),
    ],
)
def test_airfare_must_be_level_with_the_best_rival_and_have_less_delay(ours, complaint):
    rivals = {Sharing.FIXED: [outcome(80, delay_ms=50)], Sharing.AUTORATE: [outcome(84, (), 300), outcome(86, (), 300)]}
    found = " ".join(failures(load("valley"), rivals | {Sharing.AIRFARE: [ours]}))
    assert complaint in found if complaint else not found


def test_the_table_and_the_plot_show_the_means_of_the_runs(tmp_path):
    rows = {Sharing.FIXED: [outcome(80), outcome(83)], Sharing.AIRFARE: [outcome(85)]}
    assert "| fixed shaper | 81.5 |" in table(rows)
    draw({"valley": rows}, tmp_path / "plot.svg")
    assert "81.5" in (tmp_path / "plot.svg").read_text()
