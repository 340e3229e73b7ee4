"""The namespaces of an evening: rooftops, the households behind them, and the internet behind the gateways.

    internet ── provider ─┬─ gateway ── rooftop ── household
                          └─ gateway …

The provider's router stands where an operator would put a shaper, so a shaper there sees all that a gateway receives.
"""

import asyncio
from contextlib import ExitStack, closing
from pathlib import Path

import networkx as nx
from msgspec import Struct

from airfare.client import Client
from airfare.model.gate import REPORT_S
from airfare_lab.harness.namespace import Namespace
from airfare_lab.packets.rooftop import API, HOUSEHOLDS, INTERNET, Rooftop, attach, write_mesh_key
from airfare_lab.packets.script import Plan, Script, paths_from
from airfare_lab.packets.trunk import TrunkRadios

PROVIDER = "10.99.1.1"
GATE_TOML = f'[[gate.households]]\nprefix = "{HOUSEHOLDS}"\nlength = 24'


class Household(Struct, frozen=True):
    plan: Plan
    namespace: Namespace
    address: str
    subnet: str


class Mesh:
    """The villages have no radios until `Air` gives them some. All of it ends with the `stack`."""

    def __init__(self, stack: ExitStack, folder: Path, script: Script) -> None:
        def namespace() -> Namespace:
            return stack.enter_context(closing(Namespace()))

        def router() -> Namespace:
            made = namespace()
            made.set("ipv4/ip_forward", 1)
            for interfaces in "all", "default":
                made.set(f"ipv4/conf/{interfaces}/send_redirects", 0)
            return made

        write_mesh_key(folder)
        self._script, self.graph = script, script.graph()
        self.rooftops = {name: Rooftop(name, n, router(), folder / name) for n, name in enumerate(self.graph, 1)}
        self.gateways = [self.rooftops[name] for name in script.gateways]
        self.provider, self.internet = router(), namespace()
        self.server_address = attach(self.provider, self.internet, "servers", INTERNET)
        for gateway in self.gateways:
            self.provider.join(f"to-{gateway.name}", gateway.namespace, "uplink")
            self.provider.run(f"ip address add {PROVIDER}/32 dev to-{gateway.name}")
            gateway.namespace.run(f"ip route add default via {PROVIDER} dev uplink onlink")
        self._trunks = {
            frozenset(trunk.between): TrunkRadios(namespace(), [self.rooftops[n] for n in trunk.between], trunk.mbps)
            for trunk in script.trunks
        }
        self.households = []
        for number, plan in enumerate(script.households):
            host, subnet = namespace(), f"10.64.{number}.0/24"
            address = attach(self.rooftops[plan.at].namespace, host, f"lan{number}", subnet)
            self.households.append(Household(plan, host, address, subnet))

    def set_trunk(self, between: tuple[str, str], mbps: float) -> None:
        self.graph.edges[between]["mbps"] = mbps
        self._trunks[frozenset(between)].set_mbps(mbps)

    def paths(self) -> dict[str, list[str]]:
        """To each rooftop from its nearest gateway, over the links that work."""
        return paths_from(self._working(), self._script.gateways)

    def route(self) -> None:
        """Does a routing daemon's work. A real one drops routes when hellos are lost, which would decide a row."""
        graph, from_gateway = self._working(), self.paths()
        for name, rooftop in self.rooftops.items():
            hops = {to: path[1] for to, path in paths_from(graph, (name,)).items() if to != name}
            routes = [f"{prefix} {self._via(name, hop)}" for to, hop in hops.items() for prefix in self._prefixes(to)]
            if len(path := from_gateway.get(name, [])) > 1:
                routes.append(f"default {self._via(name, path[-2])}")
            _replace_routes(rooftop.namespace, routes)
        _replace_routes(
            self.provider,
            [
                f"{prefix} via {self.rooftops[path[0]].v4} dev to-{path[0]} onlink"
                for name, path in from_gateway.items()
                for prefix in self._prefixes(name)
            ],
        )

    async def start_airfare(self) -> None:
        for gateway in self.gateways:
            gateway.configure(GATE_TOML)
        for rooftop in self.rooftops.values():
            rooftop.start_relay()
        for gateway in self.gateways:
            gateway.start_gate()
        for rooftop in self.rooftops.values():
            with rooftop.namespace.entered():
                async with Client(API, patience_s=60) as client:
                    await client.sessions()
        await asyncio.sleep(5 * REPORT_S)  # for the gates to install their tables

    def _working(self) -> "nx.Graph[str]":
        return nx.subgraph_view(self.graph, filter_edge=lambda a, b: self.graph.edges[a, b]["mbps"] > 0)

    def _prefixes(self, rooftop: str) -> list[str]:
        return [self.rooftops[rooftop].v4, *(each.subnet for each in self.households if each.plan.at == rooftop)]

    def _via(self, here: str, neighbour: str) -> str:
        village = self.graph.edges[here, neighbour]["village"]
        interface = f"to-{neighbour}" if village is None else f"wlan{village}"
        return f"via {self.rooftops[neighbour].v4} dev {interface} onlink"


def _replace_routes(namespace: Namespace, routes: list[str]) -> None:
    namespace.feed("ip -batch -", [f"route replace {route}" for route in routes])
