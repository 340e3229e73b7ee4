"""Two zones that share air, and lose each other's datagrams while starts arrive on both sides.

Rivals normally join each other's zones unasked, so only such a loss shows whether stewards wait for their roll calls.
"""

from itertools import pairwise
from random import Random
from string import ascii_lowercase

import networkx as nx

from airfare_lab.chaos.timetable import Timetable
from airfare_lab.chaos.zones import Mesh
from airfare_lab.scenario import Hearing, Link, Start
from airfare_lab.simulator.hazards import OneWayLoss

SHARE = 0.1  # of the runs that aim at stewards
LONGEST_LOSS_S = 30  # after 40 s of silence, the promises let a rival be taken for dead


def draw_rivals(rng: Random, timetable: Timetable) -> tuple[Mesh, list[Start], tuple[OneWayLoss, ...]]:
    """Draws two short chains that hear each other. Only a way round on other channels joins them."""
    names = rng.sample(ascii_lowercase, 16)
    sides = [[names.pop() for _ in range(rng.randint(2, 3))] for _ in range(2)]
    way_round = [sides[0][0], *names[: rng.choice([1, 3, 6, 6])], sides[1][0]]
    links = [Link(a, b, 1, 1, ((0, round(rng.uniform(1.5, 3), 2)),)) for side in sides for a, b in pairwise(side)]
    links += [Link(a, b, 36 + 4 * hop, 1, ((0, 40),)) for hop, (a, b) in enumerate(pairwise(way_round))]
    one, other = (rng.choice(side) for side in sides)
    first, last = timetable.acts[0]
    end = min(last, first + LONGEST_LOSS_S)
    ways = rng.sample([(one, other), (other, one)], rng.randint(1, 2))
    starts = []
    for number in range(rng.randint(6, 10)):
        home, to = rng.sample(sides[number % 2], 2)
        starts.append(Start(round(rng.uniform(first / 2, end), 3), f"s{number}", home, to, "usual"))
    mesh = Mesh("deaf rivals", nx.Graph([(link.a, link.b) for link in links]), tuple(links), (Hearing(one, other, 1),))
    return mesh, sorted(starts, key=lambda start: start.t), tuple(OneWayLoss(*way, first, end, 1.0) for way in ways)
