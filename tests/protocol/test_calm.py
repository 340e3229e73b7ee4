"""A few streams whose layers are large beside the air that is left."""

from airfare.lab.scenario import Crash, Partition
from airfare.lab.simulator import Simulation
from airfare.protocol.constants import THAW_PERIODS
from airfare.protocol.guarding.crowd import Crowd
from tests.protocol.meshes import LADDERS, kept_promises, link, mesh, rates, start

LUMPY = LADDERS | {
    "small": ((500, 50.0), (1000, 60.0)),
    "large": ((500, 30.0), (3500, 70.0)),
    "poor": ((500, 50.0), (900, 51.0)),
    "huge": ((500, 10.0), (2500, 90.0)),
}


def settled_rates(mbps, *ladders):
    starts = [start(n, "ac", f"s{n}", ladder) for n, ladder in enumerate(ladders)]
    links = [link("ab", channel=2), link("bc", mbps)]
    simulation, lines = kept_promises(mesh(links, *starts, ladders=LUMPY, duration_s=90))
    assert max(line.t for each in starts for line in rates(lines, each.stream)) < 30
    return [simulation.grant(each.stream).kbps for each in starts]


def test_a_large_step_is_not_left_out_for_a_small_one_that_is_only_denser():
    assert settled_rates(4.5, "small", "large") == [500, 3500]


def test_air_that_nothing_better_fits_in_goes_to_a_layer_far_below_the_price():
    assert sorted(settled_rates(4.3, "huge", "huge", "poor")) == [500, 900, 2500]


def test_a_settled_group_takes_up_a_price_when_a_fade_ends_elsewhere_on_its_streams_paths():
    ladders = {"keen": ((100, 30.0), (1100, 90.0)), "mild": ((100, 50.0), (1100, 60.0))}
    links = [link("ab", 10.5), link("bc", 7.5, channel=2), link("bd", ((0, 2.2), (50, 40)), channel=3)]
    keen, mild = (
        [start(0, ends, f"{ends}{n}", ladder) for n in range(8)] for ends, ladder in (("ac", "keen"), ("ad", "mild"))
    )
    simulation, _ = kept_promises(mesh(links, *keen, *mild, ladders=ladders, duration_s=80))
    assert [sum(simulation.grant(each.stream).kbps == 1100 for each in kind) for kind in (keen, mild)] == [6, 2]


def test_a_price_stands_through_an_error_that_lasts_and_again_after_a_thaw():
    crowd = Crowd((1,), [], 1.0)
    crowd.settled = True
    assert all(crowd.price_stands(2.0) for _ in range(30))
    assert [crowd.price_stands(-2.0) for _ in range(30)].count(False) == 1 + THAW_PERIODS


def test_a_start_that_cannot_be_saved_holds_no_more_than_its_base_layer():
    links = [link("ab", 5.5), link("ax", channel=2), link("ay", channel=3)]
    events = start(0, "ab", "running", "news"), Partition(5, ("a", "b")), start(6, "ab", "unsaved", "news", weight=9)
    simulation = Simulation(mesh(links, *events))
    simulation.run_until(25)
    assert simulation.grant("running").kbps == 4000


def test_a_stalled_stream_takes_no_room_from_those_that_run():
    events = start(0, "ac", "stalls", "news", weight=9), start(1, "ab", "runs", "news"), Crash(10, "c")
    simulation, _ = kept_promises(mesh([link("ab", 3.5), link("bc", channel=2)], *events, duration_s=50))
    assert simulation.grant("runs").kbps == 2000
