"""Two hops of the same streams come into earshot, so that those streams take twice the airtime in one group."""

from itertools import pairwise

from airfare_lab.scenario import Hearing
from tests.protocol.meshes import kept_promises, link, mesh, rates, start


def test_streams_are_halved_and_not_cut_to_their_base_layers_when_two_of_their_hops_begin_to_conflict():
    hops = zip(pairwise("abcdef"), (1, 2, 3, 4, 1), strict=True)
    links = [link(ends, 36 if channel == 1 else 100, channel=channel) for ends, channel in hops]
    starts = [start(1 + n / 10, "af", f"s{n}", "news") for n in range(8)]
    scenario = mesh(links, *starts, hears=(Hearing("b", "e", 1, ((20, 30),)),), duration_s=30)
    _, lines = kept_promises(scenario)
    assert min(rate.kbps for each in starts for rate in rates(lines, each.stream) if 20 < rate.t < 30) >= 1000
