"""A relay in mid-path comes back at once, while the senders of the streams through it still run."""

from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, rates, start

LADDERS = {"far": ((1500, 50.0),), "near": ((500, 50.0), (1500, 60.0), (5250, 80.0), (7000, 90.0))}


def most_kbps(*faults):
    """The most that the senders have in force at once. The last link may carry 10,450 kbps."""
    links = [
        link(ends, 11 if ends == "fg" else 40, channel=n) for n, ends in enumerate(["ab", "bc", "cx", "xf", "fg"], 1)
    ]
    starts = *(start(0, "ag", f"far{n}", "far") for n in range(3)), start(8, "fg", "near", "near")
    scenario = mesh(links, *starts, *faults, ladders=LADDERS, duration_s=25)
    lines, in_force, most = Simulation(scenario).finish(), {}, 0
    for rate in sorted((rate for each in starts for rate in rates(lines, each.stream)), key=lambda rate: rate.t):
        in_force[rate.stream] = rate.kbps
        most = max(most, sum(in_force.values()))
    return most


def test_a_near_stream_leaves_room_for_the_base_layers_of_far_ones():
    assert most_kbps() == 3 * 1500 + 5250


def test_a_near_stream_is_not_raised_into_the_air_of_far_ones_when_a_relay_before_it_restarts_at_once():
    assert most_kbps(Crash(12, "x"), Restart(12.13, "x")) <= 10_450
