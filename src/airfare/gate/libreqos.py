"""Reads LibreQoS's `network.json`, and version 3's `libreqos_network.json`, which has the circuits too.

Each reader raises ValueError for a file that LibreQoS would refuse as well. `sheet.py` reads `ShapedDevices.csv`.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Annotated, NamedTuple, TypeAlias

import msgspec
from msgspec import Meta, Struct

from airfare.gate.sheet import tidy
from airfare.model.notes import Notes
from airfare.model.tree import MAX_MBPS, MIN_MBPS

NETWORK_FILE = "network.json"
SCHEMA_VERSION = 2  # of `libreqos_network.json`

_Rate: TypeAlias = Annotated[float, Meta(ge=0)]


class Node(NamedTuple):
    """A site or an access point. Its rates count whole frames, and are None where nothing limits it."""

    name: str
    parent: str | None
    mbps: float | None
    upload_mbps: float | None
    label: str | None = None


class Plan(Struct, frozen=True):
    """In Mbps, with 0 for none."""

    commit_down_mbps: _Rate = 0
    commit_up_mbps: _Rate = 0
    ceil_down_mbps: _Rate = 0
    ceil_up_mbps: _Rate = 0


class _Match(Struct, frozen=True):
    mode: str = "ip"
    prefixes: tuple[str, ...] = ()


class _Device(Struct, frozen=True):
    ipv4: tuple[str, ...] = ()
    ipv6: tuple[str, ...] = ()


class Circuit(Struct):
    id: str
    parent: str
    plan: Plan
    display_name: str | None = None
    match: _Match = _Match()
    devices: tuple[_Device, ...] = ()

    @property
    def prefixes(self) -> list[str]:
        """LibreQoS shapes the devices' addresses, and does not check that `match` has them all."""
        addresses = (each for device in self.devices for each in (*device.ipv4, *device.ipv6))
        return list(dict.fromkeys((*self.match.prefixes, *addresses)))


@dataclass
class Network:
    nodes: list[Node] = field(default_factory=list)
    circuits: list[Circuit] = field(default_factory=list)
    # The node that shapes a circuit which names this ID, or this name. A virtual site at the top has none.
    by_id: dict[str, str | None] = field(default_factory=dict)
    by_name: dict[str, str | None] = field(default_factory=dict)


class _Site(Struct):
    mbps: _Rate | None = msgspec.field(name="downloadBandwidthMbps", default=None)
    upload_mbps: _Rate | None = msgspec.field(name="uploadBandwidthMbps", default=None)
    children: dict[str, object] | None = None
    id: str | int | None = None
    name: str | None = None
    type: str | None = None
    virtual: bool | None = False


class _NewNode(Struct):
    id: str
    name: str
    parent: str | None = None
    rate: Plan | None = None


class _NewFile(Struct):
    match: _Match = _Match()
    topology: list[_NewNode] = []
    circuits: list[Circuit] = []


def is_network(document: object) -> bool:
    """The `network.json` of a flat network is an empty object."""
    if not isinstance(document, dict):
        return False
    keys = {"downloadBandwidthMbps", "children"}
    has_sites = any(isinstance(site, dict) and site.keys() & keys for site in document.values())
    return not document or has_sites or is_version_3(document)


def is_version_3(document: object) -> bool:
    return isinstance(document, dict) and not isinstance(document.get("schema_version", {}), dict)


def read_network(document: object, notes: Notes) -> Network:
    try:
        return _read_version_3(document, notes) if is_version_3(document) else _read_sites(document, notes)
    except msgspec.ValidationError as error:
        raise ValueError(error) from None


def _read_sites(document: object, notes: Notes) -> Network:
    network, names = Network(), set()
    waiting = list(_children(None, msgspec.convert(document, dict[str, object])))
    for parent, name, site in waiting:
        is_virtual = site.virtual or site.type == "virtual"  # It only gathers statistics, and limits nothing.
        shaped_at = parent if is_virtual else name
        waiting += _children(shaped_at, site.children or {})
        if site.id is not None:
            network.by_id[str(site.id)] = shaped_at
        network.by_name.setdefault(tidy(site.name or name), shaped_at)
        if is_virtual:
            notes.add("Left out virtual sites, and joined their children to their parents", name)
            continue
        if name in names:
            raise ValueError(f"two sites are named {name!r}")
        names.add(name)
        network.nodes.append(Node(name, parent, _limit(site.mbps), _limit(site.upload_mbps), site.name))
    network.by_name |= {name: name for name in names}
    return network


def _children(parent: str | None, sites: dict[str, object]) -> Iterator[tuple[str | None, str, _Site]]:
    for name, about in sites.items():
        try:
            yield parent, tidy(name), msgspec.convert(about, _Site, strict=False)
        except msgspec.ValidationError as error:
            raise ValueError(f"site {name!r}: {error}") from None


def _read_version_3(document: object, notes: Notes) -> Network:
    assert isinstance(document, dict)
    if document["schema_version"] != SCHEMA_VERSION:
        raise ValueError(f"only schema_version {SCHEMA_VERSION} of libreqos_network.json is known")
    file = msgspec.convert(document, _NewFile)
    if file.match.mode != "ip":
        raise ValueError(f"its circuits are matched by {file.match.mode!r}, and airfare knows households by address")
    for kind, ids in ("nodes", [each.id for each in file.topology]), ("circuits", [each.id for each in file.circuits]):
        if repeated := [each for each, count in Counter(ids).items() if count > 1]:
            raise ValueError(f"two {kind} have the id {repeated[0]!r}")
    counts = Counter(tidy(each.name) for each in file.topology)
    names = {
        each.id: name if (name := tidy(each.name)) and counts[name] == 1 else tidy(f"{name} ({each.id})")
        for each in file.topology
    }
    network = Network(circuits=file.circuits, by_id=dict(names))
    for each in file.topology:
        if each.parent is not None and each.parent not in names:
            raise ValueError(f"the parent {each.parent!r} of the node {each.id!r} is no node")
        rate = each.rate or Plan()
        if rate.commit_down_mbps or rate.commit_up_mbps:
            notes.add("Ignored the committed rates of nodes, since households share a full link", names[each.id])
        limits = _limit(rate.ceil_down_mbps), _limit(rate.ceil_up_mbps)
        network.nodes.append(Node(names[each.id], names.get(each.parent or ""), *limits))
    return network


def _limit(mbps: float | None) -> float | None:
    return max(mbps, 2 * MIN_MBPS) if mbps and mbps <= MAX_MBPS else None
