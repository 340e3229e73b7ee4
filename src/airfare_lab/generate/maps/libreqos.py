"""LibreQoS's tree of sites and access points, each with the rate that it is shaped to."""

from collections import Counter

from airfare.gate.libreqos import read_network
from airfare_lab.generate.maps.parts import Edge, Node, Parts

ROOT = "(shaper)"  # The file leaves out the machine that it is on.


def read_libreqos(document: object, parts: Parts) -> None:
    parts.notes.add(f"Took each rate for a link from the site's parent that shares no air. The top is named {ROOT}")
    network = read_network(document, parts.notes)
    if not network.nodes:
        raise ValueError("it is empty, as LibreQoS's file is for a flat network, so it has no links")
    clients = Counter(network.by_id.get(circuit.parent) for circuit in network.circuits)
    parts.nodes.append(Node(ROOT, None, gateway=True, clients=0))
    for node in network.nodes:
        parts.nodes.append(Node(node.name, None, gateway=False, clients=clients[node.name], label=node.label))
        parts.edges.append(Edge(node.parent or ROOT, node.name, wired=True, cost=1, mbps=node.mbps))
