"""A steward fills a group just as a link falls slightly, and the first copies of that report are lost."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from airfare_lab.scenario import Cap, Hearing
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import kept_promises, link, mesh, rates, start

RADIOS_OF_S = [link("s" + leaf, channel=20 + n) for n, leaf in enumerate("xyz")]  # which make it the steward
CROWD = "pq", "rt", "uv"
FALLS_AT = [14.71 + n / 5 for n in range(7)]


def cross(at, base_kbps=500, is_crowded=False):
    """The far stream's cap is lifted at 14 s. Its upper layer takes the group to 93.6%, and the fall to 95.1%."""
    way = [link(ends, channel=n) for n, ends in enumerate(pairwise("ijklma"), 2)]
    links = [link("ab", 2.617), link("bs", 2.617), link("ca", ((0, 2.617), (at, 2.43))), *way, *RADIOS_OF_S]
    links += [link(ends, channel=20) for ends in CROWD if is_crowded]
    crowd = tuple(Hearing("s", relay, 20) for relay in "".join(CROWD) if is_crowded)
    ladders = {"far": ((base_kbps, 50.0), (1950, 62.0)), "near": ((500, 50.0),)}
    events = start(0, "ib", "far", "far"), Cap(1, "far", base_kbps), start(0, "ca", "near", "near")
    scenario = mesh(links, *events, Cap(14, "far", 1950), hears=crowd, ladders=ladders, duration_s=22)
    _, lines = kept_promises(scenario, hazards=Hazards(losses=(OneWayLoss("c", "a", at, at + 0.2, 1),)))
    return [rate.kbps for rate in rates(lines, "far") if rate.t > 14]


@pytest.mark.parametrize("base_kbps", [500, 1700], ids=["a large raise", "a small raise"])
@pytest.mark.parametrize("is_crowded", [False, True], ids=["quiet air", "crowded air"])
def test_a_raise_that_crosses_a_slight_fall_is_taken_back_within_2_s_of_the_fall(is_crowded, base_kbps):
    histories = [cross(at, base_kbps, is_crowded)[-2:] for at in FALLS_AT]
    assert histories.count([1950, base_kbps]) > len(FALLS_AT) / 2


def test_a_backlogs_stream_whose_raise_crosses_a_slight_fall_is_cut_within_2_s(monkeypatch):
    def after_a_wait(request, **fields):
        return replace(request, **fields | {"waited_s": 5} if "waited_s" in fields else fields)

    monkeypatch.setattr("airfare_lab.simulator.driver.replace", after_a_wait)
    histories = [cross(at, 1700)[-2:] for at in FALLS_AT]
    assert histories.count([1950, 1700]) > len(FALLS_AT) / 2
