"""Makes a mesh of what a map says, and notes what it leaves out or guesses."""

import re
import unicodedata
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from math import cos, dist, radians, sin
from statistics import median

import networkx as nx

from airfare.model.notes import Notes
from airfare.model.stream import MAX_HOPS
from airfare.model.summary import METRES_PER_DEGREE
from airfare_lab.generate import radio
from airfare_lab.generate.maps.parts import Edge, Node, Parts
from airfare_lab.generate.mesh import Hop, Mesh, Roof, airtime_cost, roofs_out_of_reach

GUESSED_LENGTH_M = 300.0  # of a link with an end that the map does not place
LONGEST_RADIO_M = 150_000.0
CABLE_MBPS = 100.0
LEAST_MBPS, LEAST_COST = 0.1, 0.001
RELAYS_PER_GUESSED_GATEWAY = 100
LONGEST_NAME = 52  # leaves room for a number, and for the ending of a household's address
GUESSED_GATEWAYS, GUESSED_CAPACITIES = "Guessed gateways", "Guessed the capacities"


def build_mesh(parts: Parts) -> Mesh:
    notes = parts.notes
    nodes = merge_nodes(parts.nodes)
    built, edges = _sort_links(nodes, parts.edges, notes)
    working = nx.Graph((edge.a, edge.b) for edge in edges)
    gateways = {key for key, node in nodes.items() if node.gateway}
    if not parts.has_all_gateways:
        gateways |= _guess_gateways(built, working, gateways, notes)
    reached = {key for island in nx.connected_components(working) if island & gateways for key in island}
    cut_off = _cut_off(nodes, built, reached, gateways, notes)
    edges = [edge for edge in edges if edge.a in reached]
    if not edges:
        return Mesh({}, [], notes.lines())
    nodes = {key: replace(node, gateway=key in gateways) for key, node in nodes.items() if key in reached}
    names = _relay_names(nodes, notes)
    nodes = {names[key]: node for key, node in nodes.items()}
    edges = [replace(edge, a=names[edge.a], b=names[edge.b]) for edge in edges]
    if any(edge.cost is None for edge in edges):
        notes.add("Guessed the routes, by least airtime, since the map has no one kind of cost for every link")
        edges = [replace(edge, cost=None) for edge in edges]
    roofs = _roofs(nodes, edges, notes)
    by_speed = sorted(((_hop(edge, roofs), edge) for edge in edges), key=lambda pair: pair[0].mbps)
    best = {frozenset((edge.a, edge.b)): (hop, edge) for hop, edge in by_speed}.values()
    if len(best) < len(edges):
        notes.add("Kept the best link of each pair of nodes that has several, or one for each direction")
    for _, edge in best:
        _note_guesses(edge, notes)
    mesh = Mesh(roofs, [hop for hop, _ in best], is_imported=True, cut_off=cut_off)
    for name in roofs_out_of_reach(mesh):
        notes.add(f"Roofs over {MAX_HOPS} hops from their gateway, which no stream reaches", name)
    return replace(mesh, notes=notes.lines())


def merge_nodes(nodes: Iterable[Node]) -> dict[str, Node]:
    """The graphs of a collection may each list a node, and say different things of it."""
    merged: dict[str, Node] = {}
    for node in nodes:
        first = merged.get(node.id, node)
        merged[node.id] = Node(
            node.id,
            first.degrees or node.degrees,
            first.gateway or node.gateway,
            max(first.clients, node.clients),
            first.is_online or node.is_online,
            tuple(dict.fromkeys((*first.addresses, *node.addresses))),
            first.label or node.label,
        )
    return merged


def _sort_links(nodes: Mapping[str, Node], edges: Iterable[Edge], notes: Notes) -> tuple[nx.Graph, list[Edge]]:
    """Returns the mesh as it was built, with every link whether it works or not, and then the links that work."""
    owners = find_owners(nodes)
    built, working = nx.Graph(), []
    for edge in edges:
        a, b = owners.get(edge.a), owners.get(edge.b)
        if a is None or b is None:
            notes.add("Left out links to a node that the map does not list", edge)
            continue
        if a != b:
            built.add_edge(a, b)
        if not edge.delivered > 0:
            notes.add("Left out links that are down", edge)
        elif not (nodes[a].is_online and nodes[b].is_online):
            notes.add("Left out links to a node that is offline", edge)
        elif a != b:
            working.append(replace(edge, a=a, b=b))
    return built, working


def _guess_gateways(built: nx.Graph, working: nx.Graph, known: set[str], notes: Notes) -> set[str]:
    """Many maps leave out the tunnels that join their islands to the internet, so every island gets a gateway.

    The islands are those of the mesh as it was built. Roofs that a failure has cut off gain no gateway by it.
    """
    guessed = set()
    for island in nx.connected_components(built):
        if known.isdisjoint(island):
            busiest = sorted((key for key in island if key in working), key=lambda key: (-built.degree[key], key))
            for key in busiest[: 1 + len(island) // RELAYS_PER_GUESSED_GATEWAY]:
                notes.add(f"{GUESSED_GATEWAYS}, the best-connected nodes of each island that has none", key)
                guessed.add(key)
    return guessed


def _cut_off(
    nodes: Mapping[str, Node], built: nx.Graph, reached: set[str], gateways: set[str], notes: Notes
) -> tuple[Roof, ...]:
    """Notes each node that is left out, and returns those whose households would watch if they had a route."""
    owners, roofs = find_owners(nodes), []
    for key, node in nodes.items():
        if key in reached or owners[key] != key:
            continue
        if not node.is_online:
            notes.add("Left out nodes that are offline", key)
        elif key in gateways or key not in built:
            notes.add("Left out nodes that have no working link", key)
        else:
            notes.add("Left out nodes that have no working route to a gateway", key)
            roofs.append(Roof(key, (0, 0), 1 + node.clients, surveyed=False, label=node.label or key))
    return tuple(roofs)


def find_owners(nodes: Mapping[str, Node]) -> dict[str, str]:
    """The id of the node that each name stands for. An address that two nodes claim stands for neither.

    olsrd may list a router's second address as a node too. That node is the same router.
    """
    claims: dict[str, set[str]] = {}
    for key, node in nodes.items():
        for address in node.addresses:
            claims.setdefault(address, set()).add(key)
    aliases = {address: min(keys) for address, keys in claims.items() if len(keys) == 1}
    return {key: key for key in nodes} | aliases | {key: key for key, node in nodes.items() if node.addresses}


def _relay_names(ids: Iterable[str], notes: Notes) -> dict[str, str]:
    """A relay's name is short, and in printable ASCII."""
    plain = {key: re.sub(r"[^ -~]", "", unicodedata.normalize("NFKD", key))[:LONGEST_NAME].strip() for key in ids}
    taken = {key for key, name in plain.items() if key == name} | {""}
    names = {}
    for key, name in plain.items():
        if key != name or not key:
            stem, number = name or "node", 1
            while name in taken:
                number += 1
                name = f"{stem}-{number}"
            taken.add(name)
            notes.add("Renamed nodes whose ids cannot be relays' names", f"{key} to {name}")
        names[key] = name
    return names


def _roofs(nodes: Mapping[str, Node], edges: Sequence[Edge], notes: Notes) -> dict[str, Roof]:
    graph = nx.Graph((edge.a, edge.b) for edge in edges)
    degrees = {name: node.degrees for name, node in nodes.items() if node.degrees}
    for name in _misplaced(_project(degrees), edges):
        notes.add(f"Ignored positions over {LONGEST_RADIO_M / 1000:.0f} km from every radio neighbour", name)
        del degrees[name]
    surveyed = _project(degrees)
    for name in nodes:
        if name not in surveyed:
            notes.add(f"Guessed the positions of nodes that have none, {GUESSED_LENGTH_M:.0f} m from a neighbour", name)
    positions = _place_the_rest(graph, surveyed)
    return {
        name: Roof(name, positions[name], 1 + node.clients, node.gateway, name in surveyed, node.label or node.id)
        for name, node in nodes.items()
    }


def _misplaced(surveyed: Mapping[str, tuple[float, float]], edges: Iterable[Edge]) -> list[str]:
    """Those that no radio could reach from where they claim to be, as when latitude and longitude are swapped."""
    radios = nx.Graph((e.a, e.b) for e in edges if not e.wired and e.a in surveyed and e.b in surveyed)
    far_out = (name for name in radios if dist(surveyed[name], (0, 0)) > LONGEST_RADIO_M / 2)
    return [name for name in far_out if all(dist(surveyed[name], surveyed[n]) > LONGEST_RADIO_M for n in radios[name])]


def _note_guesses(edge: Edge, notes: Notes) -> None:
    if edge.mbps is None:
        basis = f"cables, as {CABLE_MBPS:g} Mbps less losses" if edge.wired else "radio links, from length and losses"
        notes.add(f"{GUESSED_CAPACITIES} of {basis}", edge)
    if not edge.wired:
        notes.add("Guessed which radios interfere, which no map records")
        if edge.channel is None:
            notes.add("Guessed the channels of radio links", edge)


def _project(degrees: dict[str, tuple[float, float]]) -> dict[str, tuple[float, float]]:
    if not degrees:
        return {}
    north0, east0 = (median(axis) for axis in zip(*degrees.values(), strict=True))
    across = METRES_PER_DEGREE * cos(radians(north0))
    return {
        name: (round((east - east0) * across), round((north - north0) * METRES_PER_DEGREE))
        for name, (north, east) in degrees.items()
    }


def _place_the_rest(graph: nx.Graph, surveyed: dict[str, tuple[float, float]]) -> dict[str, tuple[float, float]]:
    """Each goes beside a neighbour that has a place, at a turn of the golden angle from the last."""
    positions = dict(surveyed)
    for i, part in enumerate(nx.connected_components(graph)):
        root = min(part & surveyed.keys() or part)
        positions.setdefault(root, (0, 5 * i * GUESSED_LENGTH_M))
        for parent, child in nx.bfs_edges(graph, root):
            (x, y), turn = positions[parent], 2.4 * len(positions)
            positions.setdefault(
                child, (round(x + GUESSED_LENGTH_M * cos(turn)), round(y + GUESSED_LENGTH_M * sin(turn)))
            )
    return positions


def _hop(edge: Edge, roofs: dict[str, Roof]) -> Hop:
    a, b = roofs[edge.a], roofs[edge.b]
    length_m = dist(a.position, b.position) if a.surveyed and b.surveyed else GUESSED_LENGTH_M
    snr_db = None if edge.wired else max(radio.USABLE_SNR_DB, radio.snr_db(length_m))
    mbps = edge.mbps or max(1.0, edge.delivered * (CABLE_MBPS if snr_db is None else float(radio.mbps(snr_db))))
    cost = airtime_cost(mbps) if edge.cost is None else max(edge.cost, LEAST_COST)
    return Hop(edge.a, edge.b, snr_db, max(mbps, LEAST_MBPS), cost, edge.channel)
