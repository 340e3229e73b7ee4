"""What olsrd's `jsoninfo` plugin serves at `/all`. Of that, only `topology` is needed."""

from collections.abc import Iterator
from typing import Annotated

import msgspec
from msgspec import Meta, Struct, field

from airfare_lab.generate.maps.metrics import find_metric
from airfare_lab.generate.maps.parts import Edge, Node, Parts


class _Link(Struct):
    source: str = field(name="lastHopIP")
    target: str = field(name="destinationIP")
    cost: Annotated[float, Meta(ge=0, le=2**32)] = field(name="tcEdgeCost")


class _Address(Struct, rename="camel"):
    ip_address: str


class _Aliases(Struct, rename="camel"):
    """Older releases have `ipAddress` where newer ones have `main`."""

    aliases: list[_Address]
    ip_address: str = ""
    main: _Address | None = None


class _Network(Struct):
    gateway: str
    genmask: int


class _Info(Struct):
    topology: list[_Link]
    mid: list[_Aliases] = []
    hna: list[_Network] = []


def read_olsrd(document: object, parts: Parts) -> None:
    info = msgspec.convert(document, _Info, strict=False)
    if info.topology:
        metric = find_metric("olsr", "etx", [link.cost for link in info.topology])
        parts.notes.add(f"Read the links' costs as {metric.description}")
        parts.nodes += _nodes(info)
        for link in info.topology:
            parts.edges.append(Edge(link.source, link.target, False, metric.quality(link.cost).delivered, link.cost))


def _nodes(info: _Info) -> Iterator[Node]:
    """A router that announces a default route is a gateway."""
    gateways = {network.gateway for network in info.hna if network.genmask == 0}
    aliases = {
        each.main.ip_address if each.main else each.ip_address: tuple(alias.ip_address for alias in each.aliases)
        for each in info.mid
    }
    for address in dict.fromkeys(end for link in info.topology for end in (link.source, link.target)):
        yield Node(address, None, address in gateways, 0, addresses=aliases.get(address, ()))
