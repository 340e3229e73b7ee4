"""Reads LibreQoS's `network.json`, and version 3's `libreqos_network.json`, which has the circuits too.

Each reader raises ValueError for a file that LibreQoS would refuse as well. `sheet.py` reads `ShapedDevices.csv`.
"""

import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import chain, count
from typing import Annotated, NamedTuple, TypeAlias

import msgspec
from msgspec import Meta, Struct

from airfare.model.notes import Notes
from airfare.model.text import tidy
from airfare.model.tree import MAX_MBPS, MIN_MBPS

NETWORK_FILE = "network.json"
MAX_NAME_LENGTH = 200
CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f]")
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
        """LibreQoS shapes the devices' addresses, so `match` may be out of date. It counts only if there are none."""
        addresses = (each for device in self.devices for each in (*device.ipv4, *device.ipv6))
        return list(dict.fromkeys(addresses) or self.match.prefixes)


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


def shown(name: str) -> str:
    """LibreQoS takes any name, such as one that a billing system has encoded twice."""
    return CONTROL_CHARACTER.sub("\N{REPLACEMENT CHARACTER}", tidy(name))[:MAX_NAME_LENGTH].strip()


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
    network, names, taken = Network(), dict[str, str](), set[str]()  # The names are by their keys in the file.
    waiting = list(_children(None, msgspec.convert(document, dict[str, object])))
    for parent, key, site in waiting:
        is_virtual = site.virtual or site.type == "virtual"  # It only gathers statistics, and limits nothing.
        alike = chain([shown(key)], (f"{shown(key)[: MAX_NAME_LENGTH - 10]} ({n})".strip() for n in count(2)))
        name = next(each for each in alike if each and each not in taken)
        shaped_at = parent if is_virtual else name
        waiting += _children(shaped_at, site.children or {})
        if site.id is not None:
            network.by_id[str(site.id)] = shaped_at
        for spelling in site.name or key, tidy(site.name or key):
            network.by_name.setdefault(spelling, shaped_at)
        if is_virtual:
            notes.add("Left out virtual sites, and joined their children to their parents", name)
            continue
        if key in names:
            raise ValueError(f"two sites are named {key!r}")
        names[key] = name
        taken.add(name)
        if name != shown(key):
            notes.add("Numbered sites whose names look the same as others'", name)
        if site.mbps is None or site.upload_mbps is None:
            notes.add("Set no limit where sites lack downloadBandwidthMbps or uploadBandwidthMbps", name)
        network.nodes.append(Node(name, parent, _limit(site.mbps), _limit(site.upload_mbps), site.name))
    network.by_name |= {tidy(key): name for key, name in reversed(names.items())} | names
    return network


def _children(parent: str | None, sites: dict[str, object]) -> Iterator[tuple[str | None, str, _Site]]:
    for key, about in sites.items():
        try:
            yield parent, key, msgspec.convert(about, _Site, strict=False)
        except msgspec.ValidationError as error:
            raise ValueError(f"site {key!r}: {error}") from None


def _read_version_3(document: object, notes: Notes) -> Network:
    assert isinstance(document, dict)
    if document["schema_version"] != SCHEMA_VERSION:
        raise ValueError(f"only schema_version {SCHEMA_VERSION} of libreqos_network.json is known")
    file = msgspec.convert(document, _NewFile)
    if file.match.mode != "ip":
        raise ValueError(f"its circuits are matched by {file.match.mode!r}, and airfare knows households by address")
    for kind, ids in ("nodes", [each.id for each in file.topology]), ("circuits", [each.id for each in file.circuits]):
        if repeated := [each for each, times in Counter(ids).items() if times > 1]:
            raise ValueError(f"two {kind} have the id {repeated[0]!r}")
    counts = Counter(shown(each.name) for each in file.topology)
    names = {
        each.id: name
        if (name := shown(each.name)) and counts[name] == 1
        else shown(f"{name[: MAX_NAME_LENGTH // 2]} ({each.id})")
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
