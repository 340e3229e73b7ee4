"""Two zones, whose stewards are s and t, come into earshot of each other at b and y."""

import pytest

from airfare_lab.scenario import Hearing
from tests.protocol.meshes import chain, kept_promises, link, mesh, start
from tests.protocol.zones.relays import SECOND_RADIO

OPEN_BUG = pytest.mark.stewards_bug("see journal/breaking-the-stewards.md")
RADIOS = SECOND_RADIO, link("tw", channel=7)
CUT, PREEMPTION = ("news", 5), ("flat", 0.7)
TOO_FAR = [pytest.param(*case, marks=OPEN_BUG) for case in [(3, *CUT), (4, *CUT), (4, *PREEMPTION)]]


@pytest.mark.parametrize(("hops", "ladder", "mbps"), [(2, *CUT), (2, *PREEMPTION), (3, *PREEMPTION), *TOO_FAR])
def test_two_full_zones_fit_within_2_s_of_first_touching_so_far_from_their_stewards(hops, ladder, mbps):
    ways = *chain("sef"[: hops - 1] + "a"), *chain("tpq"[: hops - 1] + "x")
    links = *RADIOS, *ways, link("ab", mbps), link("xy", mbps), "ha", "ix"
    starts = start(0, "hb", "one", ladder), start(1, "iy", "other", ladder)
    kept_promises(mesh(links, *starts, hears=(Hearing("b", "y", 1, ((20, 26),)),), duration_s=26))


@pytest.mark.parametrize("gap_s", [1, pytest.param(2.2, marks=OPEN_BUG), 3])
def test_a_start_is_answered_in_time_beside_a_busy_zone_that_is_heard_only_for_moments(gap_s):
    spans = tuple((t, t + 0.3) for t in (5 + n * (0.3 + gap_s) for n in range(20)) if t < 24)
    links = *RADIOS, "sa", "tx", link("ab", 5), link("xy", 5)
    starts = start(0, "sb", "one", "news"), start(12.3, "ty", "other", "news")
    kept_promises(mesh(links, *starts, hears=(Hearing("b", "y", 1, spans),), duration_s=25))
