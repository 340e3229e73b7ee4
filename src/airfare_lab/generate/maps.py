"""Reads an operator's map: NetJSON NetworkGraph, or meshviewer JSON. The radio model fills in what it does not say."""

from collections import Counter
from dataclasses import dataclass
from math import cos, dist, radians, sin
from pathlib import Path
from statistics import median
from typing import Annotated, Literal, TypeAlias

import msgspec
import networkx as nx
from msgspec import Meta, Struct

from airfare.model.stream import Name
from airfare.model.summary import METRES_PER_DEGREE
from airfare_lab.files import BadFile, read_bytes
from airfare_lab.generate import radio
from airfare_lab.generate.mesh import Hop, Mesh, Roof, airtime_cost
from airfare_lab.scenario import Channel, Positive, Share

GUESSED_LENGTH_M = 300.0  # of a link with an end that the map does not place
CABLE_MBPS = 100.0
RELAYS_PER_GUESSED_GATEWAY = 100
WIRED = {"vpn", "other", "tunnel", "ethernet", "cable", "fiber", "fibre", "wired"}

_Latitude: TypeAlias = Annotated[float, Meta(ge=-90, le=90)]
_Longitude: TypeAlias = Annotated[float, Meta(ge=-180, le=180)]


class _Location(Struct):
    """Meshviewer spells it out; NetJSON maps do not."""

    latitude: _Latitude | None = None
    longitude: _Longitude | None = None
    lat: _Latitude | None = None
    lng: _Longitude | None = None

    def degrees(self) -> tuple[float, float] | None:
        north, east = (self.lat, self.lng) if self.latitude is None else (self.latitude, self.longitude)
        return None if north is None or east is None else (north, east)


@dataclass(frozen=True)
class _Node:
    name: str
    location: _Location | None
    gateway: bool
    clients: int


@dataclass(frozen=True)
class _Edge:
    a: str
    b: str
    wired: bool
    delivered: float = 1.0  # share of frames
    cost: float | None = None
    mbps: float | None = None
    channel: int | None = None


class _NetNodeProperties(Struct):
    location: _Location | None = None
    gateway: bool = False
    clients: Annotated[int, Meta(ge=0)] = 0


class _NetNode(Struct):
    id: Name
    location: _Location | None = None
    properties: _NetNodeProperties | None = None


class _NetLinkProperties(Struct):
    type: str | None = None
    mbps: Positive | None = None
    channel: Channel | None = None


class _NetLink(Struct):
    source: str
    target: str
    cost: Annotated[float, Meta(ge=0, le=1e9)] | None = None
    properties: _NetLinkProperties | None = None


class _NetworkGraph(Struct):
    type: Literal["NetworkGraph"]
    nodes: list[_NetNode]
    links: list[_NetLink]
    metric: str | None = None

    def parts(self) -> tuple[list[_Node], list[_Edge]]:
        nodes, edges = [], []
        for node in self.nodes:
            about = node.properties or _NetNodeProperties()
            nodes.append(_Node(node.id, node.location or about.location, about.gateway, about.clients))
        for link in self.links:
            known = link.properties or _NetLinkProperties()
            delivered = 1 / max(1, link.cost or 1) if (self.metric or "").lower() == "etx" else 1.0
            wired = (known.type or "").lower() in WIRED
            edges.append(_Edge(link.source, link.target, wired, delivered, link.cost, known.mbps, known.channel))
        return nodes, edges


class _ViewerNode(Struct):
    node_id: Name
    location: _Location | None = None
    is_online: bool = True
    is_gateway: bool = False
    clients: Annotated[int, Meta(ge=0)] = 0


class _ViewerLink(Struct):
    source: str
    target: str
    type: str = "wifi"
    source_tq: Share = 1.0
    target_tq: Share = 1.0


class _Meshviewer(Struct):
    nodes: list[_ViewerNode]
    links: list[_ViewerLink]

    def parts(self) -> tuple[list[_Node], list[_Edge]]:
        """A quality of 0 means that only the other end has reported."""
        nodes = [_Node(n.node_id, n.location, n.is_gateway, n.clients) for n in self.nodes if n.is_online]
        qualities = [[tq for tq in (link.source_tq, link.target_tq) if tq] for link in self.links]
        pairs = zip(self.links, qualities, strict=True)
        return nodes, [_Edge(link.source, link.target, link.type in WIRED, min(tqs)) for link, tqs in pairs if tqs]


class _Kind(Struct):
    type: str | None = None


def read_map(path: Path) -> Mesh:
    """Leaves out relays with no link, and links to relays that are offline or unknown. Raises BadFile."""
    data = read_bytes(path)
    try:
        netjson = msgspec.json.decode(data, type=_Kind).type is not None
        found = (
            msgspec.json.decode(data, type=_NetworkGraph) if netjson else msgspec.json.decode(data, type=_Meshviewer)
        )
    except (msgspec.DecodeError, RecursionError) as error:
        raise BadFile(f"{path}: not a NetJSON NetworkGraph or a meshviewer file: {error}") from None
    nodes, edges = found.parts()
    names = {node.name for node in nodes}
    edges = [edge for edge in edges if edge.a != edge.b and {edge.a, edge.b} <= names]
    if not edges:
        raise BadFile(f"{path}: No link joins two of its nodes - at `$.links`")
    roofs = _roofs(nodes, edges)
    hops = sorted((_hop(edge, roofs) for edge in edges), key=lambda hop: hop.mbps)
    return Mesh(roofs, list({frozenset((hop.a, hop.b)): hop for hop in hops}.values()))  # the best of each pair's


def _roofs(nodes: list[_Node], edges: list[_Edge]) -> dict[str, Roof]:
    graph = nx.Graph((edge.a, edge.b) for edge in edges)
    nodes = [node for node in nodes if node.name in graph]
    surveyed = _project({n.name: where for n in nodes if n.location and (where := n.location.degrees())})
    positions = _place_the_rest(graph, surveyed)
    busiest = Counter(dict(graph.degree)).most_common(1 + len(nodes) // RELAYS_PER_GUESSED_GATEWAY)
    gateways = {node.name for node in nodes if node.gateway} or {name for name, _ in busiest}
    return {
        n.name: Roof(n.name, positions[n.name], 1 + n.clients, n.name in gateways, n.name in surveyed) for n in nodes
    }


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


def _hop(edge: _Edge, roofs: dict[str, Roof]) -> Hop:
    a, b = roofs[edge.a], roofs[edge.b]
    length_m = dist(a.position, b.position) if a.surveyed and b.surveyed else GUESSED_LENGTH_M
    snr_db = None if edge.wired else max(radio.USABLE_SNR_DB, radio.snr_db(length_m))
    mbps = edge.mbps or max(1.0, edge.delivered * (CABLE_MBPS if snr_db is None else float(radio.mbps(snr_db))))
    return Hop(edge.a, edge.b, snr_db, mbps, edge.cost or airtime_cost(mbps), edge.channel)
