"""The mesh of every trial: a trunk of relays from the town, and then a link to each house."""

from itertools import pairwise

from airfare_lab.scenario import Control, Link, Scenario, Site

TRUNK = "town", "hop-1", "hop-2", "hop-3", "hop-4", "hop-5", "village"
PATH_MBPS = 6
AMPLE_MBPS = 1000


def valley(houses: list[str], trunk_mbps: float, house_mbps: float) -> Scenario:
    """Each link has a channel to itself."""
    ends = [(a, b, trunk_mbps) for a, b in pairwise(TRUNK)] + [(TRUNK[-1], house, house_mbps) for house in houses]
    return Scenario(
        name="players",
        duration_s=3600,
        control=Control(hop_delay_ms=150, jitter_ms=20, loss=0.01),
        relays=tuple(Site(name) for name in (*TRUNK, *houses)),
        links=tuple(Link(a, b, channel, 10, ((0, mbps),)) for channel, (a, b, mbps) in enumerate(ends)),
    )
