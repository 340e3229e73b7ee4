"""Meshes that are large enough for several stewards on one channel, some of whom carry no stream."""

from collections.abc import Callable
from itertools import product
from random import Random
from string import ascii_lowercase
from typing import NamedTuple

import networkx as nx

from airfare_lab.chaos import meshes
from airfare_lab.chaos.timetable import Timetable
from airfare_lab.scenario import Hearing, Link

SEEDS = range(10**11, 10**12)
"""For these seeds, chaos draws such a mesh and aims its faults at the stewards."""
SIDE_CHANNEL = 149  # of a bystander's second radio

SHAPES: dict[str, Callable[[Random], nx.Graph]] = {
    "chain": lambda rng: nx.path_graph(rng.randint(7, 12)),
    "ring": lambda rng: nx.cycle_graph(rng.randint(8, 17)),
    "grid": lambda rng: nx.grid_2d_graph(rng.randint(2, 3), rng.randint(5, 6)),
    "tree": lambda rng: meshes.SHAPES["tree"](rng.randint(10, 16), rng),
    "villages": lambda rng: nx.connected_caveman_graph(rng.randint(3, 4), 4),
    "hamlet": lambda rng: meshes.SHAPES["village"](rng.randint(3, 6), rng),
}


class Mesh(NamedTuple):
    shape: str
    graph: nx.Graph
    links: tuple[Link, ...]
    hears: tuple[Hearing, ...]
    bystanders: tuple[str, ...] = ()  # no stream begins or ends at these, and no route between the others crosses them


def draw_mesh(rng: Random, timetable: Timetable) -> Mesh:
    """In a third of the meshes the air changes only where chaos fades it, so that an overload has few excuses."""
    shape = rng.choice(list(SHAPES))
    names = rng.sample(["".join(letters) for letters in product(ascii_lowercase, repeat=2)], 32)
    graph = SHAPES[shape](rng)
    graph = nx.relabel_nodes(graph, {node: names.pop() for node in graph})
    channels, is_steady = rng.choice([(1,), (1,), (1,), (1, 6), (1, 6, 11)]), rng.random() < 1 / 3
    links, hears = meshes.draw_air(rng, graph, timetable, is_steady, crowded=False, channels=channels)
    spurs = [each for link in rng.choices(links, k=rng.choice([0, 0, 1, 2, 3])) for each in _spur(rng, link, names)]
    graph.add_edges_from((link.a, link.b) for link in spurs)
    is_flat = len({link.channel for link in (*links, *spurs)}) == 1
    return Mesh(f"flat {shape}" if is_flat else shape, graph, (*links, *spurs), hears, tuple(link.b for link in spurs))


def _spur(rng: Random, beside: Link, names: list[str]) -> list[Link]:
    """Draws a dead end of one or two hops. It leads to a relay with a second radio, which is a likely steward."""
    links, at = [], beside.a
    for channel in [*[beside.channel] * rng.randint(1, 2), SIDE_CHANNEL]:
        links.append(Link(at, at := names.pop(), channel, 1, ((0, 40),)))
    return links
