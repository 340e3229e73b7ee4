"""Two relays may meet on any number of channels over the years."""

from msgspec.structs import replace

from airfare.model.stream import Result
from airfare_lab.scenario import Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, replies, start


def test_a_link_carries_its_first_stream_after_it_has_changed_channel_a_dozen_times():
    """As radar or automatic channel selection makes it do. Neither relay restarts meanwhile."""
    simulation = Simulation(mesh([link("ab", channel=100)], start(60, "ab"), duration_s=90))
    for n in range(1, 14):
        simulation.run_until(4 * n)
        simulation.scenario = replace(simulation.scenario, links=(link("ab", channel=100 + 4 * n),))
        simulation._amend_air()
    assert [reply.result for reply in replies(simulation.finish())] == [Result.OK]


def test_a_link_carries_its_first_stream_after_its_ends_have_met_on_many_channels():
    hears = tuple(Hearing("a", "b", 100 + n, ((n / 4, n / 4 + 0.2),)) for n in range(30))
    lines = Simulation(mesh(["ab"], start(15, "ab"), hears=hears, duration_s=90)).finish()
    assert [reply.result for reply in replies(lines)] == ["ok"]
