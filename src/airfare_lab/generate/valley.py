"""Larkfield Valley at any size. It grows by adding villages, so its density stays the same."""

from dataclasses import replace
from math import ceil, dist, sqrt

import networkx as nx
import numpy as np
from numpy.random import Generator

from airfare_lab.generate import radio
from airfare_lab.generate.mesh import Hop, Mesh, Roof, airtime_cost, nearby

RELAYS_PER_VILLAGE = 20
VILLAGES_PER_GATEWAY = 5
VILLAGE_SPACING_M = 2000.0
VILLAGE_RADIUS_M = 420.0
FARM_SHARE = 0.3  # of relays, scattered between the villages
HOUSEHOLDS_PER_RELAY = 5.0
LINK_RANGE_M = 4000.0
LINKS_CHOSEN = 3  # by each relay; others may choose it too
LINKS_OF_A_GATEWAY = 10
DISH_MBPS = 400.0


def valley(relays: int, rng: Generator) -> Mesh:
    roofs = _roofs(relays, rng)
    graph = nx.Graph()
    for a, b in nearby(roofs, LINK_RANGE_M):
        clear = radio.snr_db(dist(a.position, b.position), masts=a.gateway + b.gateway)
        graph.add_edge(a.name, b.name, snr=clear + rng.normal(0, radio.SHADOWING_DB))
    chosen = {tuple(sorted(edge)) for edge in nx.maximum_spanning_tree(graph, weight="snr").edges}
    for roof in roofs:
        best = sorted(graph[roof.name], key=lambda other: -graph[roof.name][other]["snr"])
        for other in best[: min(LINKS_OF_A_GATEWAY, relays // 8) if roof.gateway else LINKS_CHOSEN]:
            if graph[roof.name][other]["snr"] >= radio.USABLE_SNR_DB:
                chosen.add(tuple(sorted((roof.name, other))))
    hops = [_hop(a, b, graph[a][b]["snr"]) for a, b in sorted(chosen)]
    return Mesh({roof.name: roof for roof in roofs}, hops)


def with_one_gateway(mesh: Mesh) -> Mesh:
    """Only the middlemost gateway has an uplink, and it feeds the others over dishes."""
    gateways = [roof for roof in mesh.roofs.values() if roof.gateway]
    middle = min(gateways, key=lambda roof: sum(dist(roof.position, other.position) for other in gateways))
    dishes = [
        Hop(middle.name, roof.name, None, DISH_MBPS, airtime_cost(DISH_MBPS)) for roof in gateways if roof is not middle
    ]
    replaced = {frozenset((dish.a, dish.b)) for dish in dishes}
    hops = [hop for hop in mesh.hops if frozenset((hop.a, hop.b)) not in replaced]
    roofs = {name: replace(roof, gateway=roof is middle) for name, roof in mesh.roofs.items()}
    return replace(mesh, roofs=roofs, hops=hops + dishes)


def _hop(a: str, b: str, snr_db: float) -> Hop:
    """A weak link that the mesh cannot do without gets a larger antenna."""
    snr_db = max(snr_db, radio.USABLE_SNR_DB)
    mbps = float(radio.mbps(snr_db))
    return Hop(a, b, snr_db, mbps, airtime_cost(mbps))


def _roofs(relays: int, rng: Generator) -> list[Roof]:
    """Villages stand on a jittered grid, three times as long as it is wide. Some are much hungrier than others."""
    villages = ceil(relays / RELAYS_PER_VILLAGE)
    rows = max(1, round(sqrt(villages / 3)))
    cells = np.array([divmod(village, rows) for village in range(villages)]) * VILLAGE_SPACING_M
    centres = cells + rng.uniform(-0.2, 0.2, cells.shape) * VILLAGE_SPACING_M
    appetite = rng.lognormal(0, 0.6, villages)
    roofs = []
    for i in range(relays):
        village = i % villages
        column, row = divmod(village, rows)  # gateways are a knight's move apart, so every village is beside one
        gateway = i < villages and (column + 2 * row) % VILLAGES_PER_GATEWAY == min(2, villages - 1)
        if gateway:
            x, y = centres[village]
        elif rng.random() < FARM_SHARE:
            x, y = cells[village] + rng.uniform(-0.5, 0.5, 2) * VILLAGE_SPACING_M
        else:
            x, y = centres[village] + rng.normal(0, VILLAGE_RADIUS_M, 2)
        households = float(appetite[village] * rng.exponential(HOUSEHOLDS_PER_RELAY))
        roofs.append(Roof(f"r{i:0{len(str(relays - 1))}}", (round(x), round(y)), households, gateway))
    return roofs
