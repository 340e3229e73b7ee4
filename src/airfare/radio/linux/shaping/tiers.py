"""Sorts a radio's links into tiers by their speed, so that no download can turn to a slower one faster than its fence.

HTB counts bytes, and a byte takes more airtime on a slower link. So the households of each slower tier have a copy of
the lanes, under a class that may send only a step more than it did at the last reading. A fence's pace is the rate
that fits in its airtime under the worst mix that those classes allow. Nothing here does any I/O.
"""

import math
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

SLOWER_TIERS = range(1, 5)
LEAST_RATIO = 1.15  # of the speeds of two tiers. A link counts as if it were the slowest in its tier
GROWTH, FIRST_STEP = 1.25, 0.04  # for each reading. An idle tier has the second, as a share of the airtime
_BEFORE_THE_LANES = 0x7000


def tiers_of(links_kbps: Mapping[str, float]) -> dict[str, int]:
    """Returns the tier of each link that is not among the fastest."""
    speeds = {name: max(kbps, 1) for name, kbps in links_kbps.items()}
    fastest, slowest = max(speeds.values(), default=1), min(speeds.values(), default=1)
    ratio = max((fastest / slowest) ** (1 / SLOWER_TIERS.stop), LEAST_RATIO)
    tiers = {name: int(math.log(fastest / kbps, ratio)) for name, kbps in speeds.items()}
    return {name: min(tier, SLOWER_TIERS[-1]) for name, tier in tiers.items() if tier}


class Tier(NamedTuple):
    slowest_kbps: float  # of its links
    ceiling_kbps: float  # of its lanes
    unsorted_kbps: float = 0  # what else is being sent over its links beyond their grants, as by films that borrow


def tier_of(links_kbps: Collection[float], sent_kbps: float, unsorted_kbps: float, airtime: float) -> Tier:
    """Takes what its lanes have just sent, and the airtime that the radio has for traffic with no grant."""
    slowest_kbps = max(min(links_kbps), 1)
    return Tier(slowest_kbps, GROWTH * sent_kbps + FIRST_STEP * airtime * slowest_kbps, unsorted_kbps)


def fitting_kbps(airtime: float, tiers: Iterable[Tier]) -> float:
    """The rate that fits in that airtime even if the slowest tiers take all that their ceilings allow."""
    total_kbps = 0.0
    for tier in sorted(tiers):
        kbps = min(tier.ceiling_kbps + tier.unsorted_kbps, airtime * tier.slowest_kbps)
        total_kbps, airtime = total_kbps + kbps, airtime - kbps / tier.slowest_kbps
    return total_kbps


def tier_mask(tier: int) -> int:
    """The bits in which a lane's number differs from its copy's. The copies lie from 0xC000 up, and below 0xFC00."""
    return ((0xB + tier) << 12 | 0xC00) ^ _BEFORE_THE_LANES


def tier_class(tier: int) -> int:
    return _BEFORE_THE_LANES ^ tier_mask(tier)
