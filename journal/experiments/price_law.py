"""Plots a group's price under our gain and under a careless one: python journal/experiments/price_law.py OUT.svg

Twelve streams cross seven hops to one tight link, which loses half its capacity at 60 s.
"""

import sys
from itertools import pairwise
from unittest.mock import patch

from matplotlib import pyplot

from airfare.protocol.constants import PRICE_GAIN
from airfare_lab.scenario import Control, Link, Scenario, Site, Start
from airfare_lab.simulator import Simulation

RELAYS = "abcdefgh"
CARELESS_GAIN = 0.4
DURATION_S = 120
LADDER = tuple((kbps := round(500 * 1.2**n), 100 * kbps / (kbps + 800)) for n in range(16))


def prices(gain: float) -> list[float]:
    links = [Link(a, b, channel, 1, ((0, 200),)) for channel, (a, b) in enumerate(pairwise(RELAYS[:-1]))]
    links.append(Link(*RELAYS[-2:], 99, 1, ((0, 40), (60, 20))))
    starts = tuple(Start(n / 4, f"s{n}", RELAYS[0], RELAYS[-1], "film", weight=1 + n / 12) for n in range(12))
    scenario = Scenario(
        duration_s=DURATION_S,
        control=Control(160, 20, 0.01),
        relays=tuple(map(Site, RELAYS)),
        links=tuple(links),
        ladders={"film": LADDER},
        events=starts,
    )
    simulation, seen = Simulation(scenario), []
    with patch("airfare.protocol.policy.prices.PRICE_GAIN", gain):
        for t in range(DURATION_S):
            simulation.run_until(t)
            seen.append(simulation.relay(RELAYS[-2]).price_total)
    return seen


pyplot.rcParams["svg.fonttype"] = "none"
figure, panels = pyplot.subplots(1, 2, figsize=(9, 3), sharey=True, layout="constrained")
for panel, name, gain in zip(panels, ("ours", "careless"), (PRICE_GAIN, CARELESS_GAIN), strict=True):
    panel.plot(prices(gain))
    panel.axvline(60, color="grey", linestyle=":")
    panel.set(
        title=f"{name}: a gain of {gain}", xlabel="seconds (the capacity halves at 60)", yscale="log", ylim=(0.1, 300)
    )
panels[0].set_ylabel("the group's price")
figure.savefig(sys.argv[1], metadata={"Date": None})
