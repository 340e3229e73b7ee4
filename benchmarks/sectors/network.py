"""Towers and sectors in network namespaces, and the shapers that can stand at their gateway.

    server - internet (20 ms) - gateway ~ north ~ n1, n2
                                        ~ south ~ s1, s2

A ~ is a bridged radio, with a plain queue of 300 kB in each direction. Only the gateway runs anything but Linux.
"""

import random
import sys
import threading
from contextlib import ExitStack, closing
from pathlib import Path

from airfare_lab.harness.namespace import Namespace
from airfare_lab.harness.processes import Process
from airfare_lab.packets.rooftop import INTERNET, Rooftop, attach, write_mesh_key
from benchmarks.sectors.story import DETOUR_S, UPWARD_SHARE, Link

INTERNET_S = 0.02
TUNED_SHARE = 0.95  # of a link's rate, which every shaper is given
FRAME_PER_PAYLOAD = 1514 / 1472  # airfare's settings count payload
PLAN_MBPS = 25
ROUGHNESS = 0.3


class Network:
    def __init__(self, stack: ExitStack, folder: Path, links: list[Link], congestion_control: str) -> None:
        self._stack, self._folder, self._congestion_control = stack, folder, congestion_control
        self.links = {link.name: link for link in links}
        self.routers = {name: self._router() for name in ("gateway", *self.links)}
        self._addresses = {name: f"10.99.0.{number}" for number, name in enumerate(self.routers, 1)}
        self._air, self.gateway = self._router(), self.routers["gateway"]
        self._mbps, self._setting_rates = dict[str, float](), threading.Lock()
        self.logs: list[Path] = []
        self.programs: list[Process] = []  # airfare's
        self._join_internet()
        for link in links:
            self._join(link)

    def start(self, namespace: Namespace, *roles: str) -> Process:
        self.logs.append(log := self._folder / f"traffic{len(self.logs)}.log")
        program = sys.executable, "-m", "benchmarks.sectors.traffic"
        return namespace.spawn([*program, self._congestion_control, *roles], log)

    def set_rate(self, link: Link, mbps: float, *, is_upward: bool = False) -> None:
        with self._setting_rates:
            self._mbps[port := f"{link.name}-{'up' if is_upward else 'down'}"] = mbps
            self._air.feed("tc -batch -", [_radio(port, mbps)])

    def roughen(self, draw: random.Random) -> None:
        """Moves each sector's downward rate to somewhere near its mean."""
        ports = [f"{link.name}-down" for link in self.links.values() if link.roles]
        with self._setting_rates:
            rates = {port: self._mbps[port] * draw.uniform(1 - ROUGHNESS, 1 + ROUGHNESS) for port in ports}
            self._air.feed("tc -batch -", [_radio(port, mbps) for port, mbps in rates.items()])

    def prepare_detour(self, sector: Link) -> None:
        self._add_delay(self.routers[sector.parent], DETOUR_S)

    def take_detour(self, sector: Link) -> None:
        self.routers[sector.parent].run(f"ip rule add iif to-gateway to {_prefix(sector)} table 9")

    def build_tree(self) -> None:
        """An HTB tree in each direction, with a class and a short queue for each household."""
        for device in "uplink", *(f"to-{each.name}" for each in self.links.values() if not each.roles):
            self.gateway.run(f"tc qdisc add dev {device} root handle 1: htb")
        lines = []
        for link in self.links.values():
            self.tell_tree(link, link.mbps)
            for number, address in enumerate(link.addresses, 0x100 * link.number):
                for device, side in (self._device(link), "dst"), ("uplink", "src"):
                    lines += [
                        f"class add dev {device} parent {self._class(link)} classid 1:{number:x} "
                        f"htb rate 100kbit ceil {PLAN_MBPS}mbit quantum 1514",
                        f"qdisc add dev {device} parent 1:{number:x} pfifo limit 40",
                        f"filter add dev {device} protocol ip prio 1 u32 match ip {side} {address} flowid 1:{number:x}",
                    ]
        self.gateway.feed("tc -batch -", lines)

    def tell_tree(self, link: Link, mbps: float) -> None:
        parent = self._class(self.links[link.parent]) if link.roles else "1:"
        for device, its_mbps in (self._device(link), mbps), ("uplink", UPWARD_SHARE * link.mbps):
            ceiling = f"{1000 * TUNED_SHARE * its_mbps:.0f}kbit"
            rates = f"rate {'1mbit' if link.roles else ceiling} ceil {ceiling} quantum 1514"
            self.gateway.run(f"tc class replace dev {device} parent {parent} classid {self._class(link)} htb {rates}")

    def start_airfare(self, program: Path, settings: str) -> None:
        """It is told what the tree is told of the downward rates, and nothing of the upward ones."""
        write_mesh_key(self._folder)
        roof = Rooftop("gateway", 1, self.gateway, self._folder / "gateway")
        rows = [f"{each},{each},{PLAN_MBPS},\n" for link in self.links.values() for each in link.addresses]
        (roof.folder / "households.csv").write_text("".join(["name,prefixes,ceiling,weight\n", *rows]))
        for link in self.links.values():
            mbps = f"mbps = {TUNED_SHARE * link.mbps / FRAME_PER_PAYLOAD:.2f}"
            stated = f'[[radio.plain_links]]\nname = "{link.name}"\nprefixes = ["{_prefix(link)}"]'
            table = stated if link.roles else f'[[radio.interfaces]]\nname = "to-{link.name}"'
            roof.configure(f"{table}\n{mbps}")
        roof.configure(f'[households]\nfile = "households.csv"\n[gate]\n{settings}')
        roof.program = program
        roof.start_relay()
        roof.start_gate()
        self.programs = [roof.relay, roof.gate]

    def drop_timestamps(self) -> None:
        for name in self.links:
            rule = "add rule mute asked icmp type timestamp-request drop"
            chain = "add chain mute asked { type filter hook input priority 0; }"
            self.routers[name].feed("nft -f -", ["add table mute", chain, rule])

    def _device(self, link: Link) -> str:
        return f"to-{link.parent if link.roles else link.name}"

    def _class(self, link: Link) -> str:
        return f"1:{list(self.links).index(link.name) + 1}"

    def _router(self) -> Namespace:
        router = self._stack.enter_context(closing(Namespace()))
        router.set("ipv4/ip_forward", 1)
        for devices in "all", "default":
            router.set(f"ipv4/conf/{devices}/rp_filter", 0)
        return router

    def _join_internet(self) -> None:
        internet, server = self._router(), self._router()
        address = attach(internet, server, "servers", INTERNET)
        internet.join("mesh", self.gateway, "uplink")
        internet.run("ip address add 192.0.2.1/24 dev mesh", "ip route add 10.0.0.0/8 via 192.0.2.2")
        self.gateway.run("ip address add 192.0.2.2/24 dev uplink", "ip route add default via 192.0.2.1")
        self._add_delay(internet, INTERNET_S)
        internet.run("ip rule add iif mesh table 9")
        self.start(server, f"serve@{address}")

    def _add_delay(self, router: Namespace, seconds: float) -> None:
        router.run("ip tuntap add slow mode tun", "ip link set slow up txqueuelen 5000")
        router.run("ip route add default dev slow table 9")
        self.start(router, f"delay@slow@{seconds}")

    def _join(self, link: Link) -> None:
        self._air.run(f"ip link add {link.name} up type bridge mcast_snooping 0")
        for near, far, port in (link.parent, link.name, "up"), (link.name, link.parent, "down"):
            self.routers[near].join(f"to-{far}", self._air, f"{link.name}-{port}")
            self._air.run(f"ip link set {link.name}-{port} master {link.name}")
            self.routers[near].run(f"ip address add {self._addresses[near]}/32 dev to-{far}")
        self._route(link.name, "default", link.parent)
        self._route(link.parent, self._addresses[link.name], link.name)
        if link.roles:
            self.routers[link.name].run(f"ip route add local {_prefix(link)} dev lo")
            self._route(link.parent, _prefix(link), link.name)
            self._route("gateway", _prefix(link), link.parent)
        self.set_rate(link, link.mbps)
        self.set_rate(link, UPWARD_SHARE * link.mbps, is_upward=True)

    def _route(self, here: str, prefix: str, there: str) -> None:
        self.routers[here].run(f"ip route add {prefix} via {self._addresses[there]} dev to-{there} onlink")


def _radio(port: str, mbps: float) -> str:
    return f"qdisc replace dev {port} root tbf rate {max(1000 * mbps, 1):.0f}kbit burst 6k limit 300k"


def _prefix(sector: Link) -> str:
    return f"10.64.{sector.number}.0/24"
