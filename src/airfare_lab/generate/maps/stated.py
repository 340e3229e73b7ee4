"""What an operator knows better than the map does."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from difflib import get_close_matches
from pathlib import Path

from airfare.errors import UserError
from airfare_lab.generate.maps.build import find_owners, merge_nodes
from airfare_lab.generate.maps.parts import Edge, Node, Parts
from airfare_lab.generate.maps.table import read_table


@dataclass(frozen=True)
class Stated:
    gateways: Sequence[str] = ()  # these replace the map's
    links: Path | None = None  # a CSV file, whose rows correct the map's links or add to them
    radio_mbps: float | None = None  # of each radio link that has no capacity of its own

    def apply(self, parts: Parts) -> None:
        """Raises UserError if a name is not on the map."""
        names = _Names(parts.nodes)
        if gateways := {names.find(name, "--gateway") for name in self.gateways}:
            parts.nodes = [replace(node, gateway=node.id in gateways) for node in parts.nodes]
            parts.has_all_gateways = True
        if self.links:
            _correct_links(parts, self.links, names)
        for i, edge in enumerate(parts.edges):
            if self.radio_mbps and not edge.wired and edge.mbps is None:
                parts.edges[i] = replace(edge, mbps=self.radio_mbps * edge.delivered)
                parts.notes.add(f"Gave radio links with no capacity {self.radio_mbps:g} Mbps, less losses", edge)


class _Names:
    """An operator may name a node by its id, one of its addresses, or its label."""

    def __init__(self, nodes: Iterable[Node]) -> None:
        self._nodes = merge_nodes(nodes)
        self._owners = find_owners(self._nodes)

    def find(self, name: str, source: object) -> str:
        if name in self._owners:
            return self._owners[name]
        ids = [key for key, node in self._nodes.items() if node.label == name]
        if len(ids) > 1:
            raise UserError(f"{source}: several nodes are named {name!r}. Give one of their ids: {ids}")
        if not ids:
            close = get_close_matches(name, [node.label or key for key, node in self._nodes.items()], 1)
            hint = f" Did you mean {close[0]!r}?" if close else ""
            raise UserError(f"{source}: the map has no node {name!r}.{hint}")
        return ids[0]

    def ends(self, edge: Edge) -> frozenset[str | None]:
        return frozenset(map(self._owners.get, (edge.a, edge.b)))


def _correct_links(parts: Parts, path: Path, names: _Names) -> None:
    """An empty cell keeps what the map says."""
    table = Parts(notes=parts.notes)
    read_table(path, table)
    rows = [replace(row, a=names.find(row.a, path), b=names.find(row.b, path)) for row in table.edges]
    stated = {names.ends(row): row for row in rows}
    for i, edge in enumerate(parts.edges):
        if row := stated.get(names.ends(edge)):
            cells = {key: cell for key, cell in vars(row).items() if cell is not None}
            if row.mbps is None:
                del cells["delivered"]
            parts.edges[i] = replace(edge, **cells)
    mapped = set(map(names.ends, parts.edges))
    for ends, row in stated.items():
        if ends not in mapped:
            parts.edges.append(row)
            parts.notes.add("Added links that the map does not have", row)
    placed = [replace(node, id=names.find(node.id, path), is_online=False) for node in table.nodes if node.degrees]
    parts.nodes = placed + parts.nodes  # The first position of a node counts, and the map says whether it is online.
