"""Relays with the Linux radio, each in a network namespace, and real packets between the hosts behind them.

Every link passes through one more namespace, the air. That limits it to its capacity, with a buffer of 0.5 s.
It delays IPv6, in which relays talk, by the valley's time for a hop. Streams are in IPv4, and wait only in queues.
"""

import asyncio
import json
import os
import socket
import sys
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

from airfare_lab.harness.namespace import Namespace

from . import web
from .rooftops import Rooftops
from .valley import Link, Valley

BUFFER_S = 0.5
HEADERS = 1.06
ETH_P_IPV6 = 0x86DD
SOL_PACKET, PACKET_VNET_HDR = 263, 15


class Routers(Rooftops):
    """Each relay's API is also reached on its port of our own loopback."""

    def __init__(self, valley: Valley, folder: Path, first_port: int) -> None:
        super().__init__(valley, folder, first_port)
        self._stack = ExitStack()
        self.routers = {relay: self._namespace() for relay in valley.relays}
        self.hosts = {relay: self._namespace() for relay in valley.relays}
        """Each stands for all the households of its relay."""
        self.settings: dict[str, str] = {}
        """Lines for a relay's `[radio]`, and further tables, from its next start."""
        self._air = self._namespace()

    def address(self, relay: str, household: int = 0) -> str:
        return f"10.{64 + self._valley.relays.index(relay)}.{household}.2"

    def overflows(self, a: str, b: str) -> int:
        """The packets from a for which the link's buffer had no room."""
        return json.loads(self._air.run(f"tc -statistics -json qdisc show dev {b}-{a}"))[0]["drops"]

    async def run(self, relay: str, *commands: str) -> str:
        """In a thread, since the kernel can keep a command waiting for seconds."""
        return await asyncio.to_thread(self.routers[relay].run, *commands)

    async def start_gate(self, relay: str) -> asyncio.subprocess.Process:
        command = sys.executable, "-m", "airfare", "gate", "--config", self.disk(relay) / "relay.toml"
        self._processes[f"gate at {relay}"] = gate = await self._spawn(relay, command)
        return gate

    async def order(self, path: str, **body: object) -> None:
        match body:
            case {"a": str(a), "b": str(b), "factor": float(factor) | int(factor)}:
                await asyncio.to_thread(self._fade, self._valley.link_at[frozenset((a, b))], factor)
            case _:
                await super().order(path, **body)

    async def __aexit__(self, *_: object) -> None:
        await super().__aexit__()
        self._stack.close()

    async def _open(self) -> None:
        self._air.set("ipv6/conf/default/disable_ipv6", 1)
        for relay, router in self.routers.items():
            router.set("ipv4/ip_forward", 1)
            for interfaces in "all", "default":
                router.set(f"ipv4/conf/{interfaces}/rp_filter", 0)
            self._attach_households(relay)
            server = await asyncio.start_server(partial(self._pass_on, relay), "127.0.0.1", self.ports[relay])
            self._stack.callback(server.close)
        for link in self._valley.links:
            self._wire(link)
        for relay in self._valley.graph:
            routes = self._valley.routes[relay]
            for to, (_, hop, *_) in ((to, route) for to, route in routes.items() if to != relay):
                way = f"via {self._router_address(hop)} dev to-{hop} onlink"
                self.routers[relay].run(f"ip route add {self._prefix(to)} {way}")
        await super()._open()

    def _namespace(self) -> Namespace:
        return self._stack.enter_context(closing(Namespace()))

    def _router_address(self, relay: str) -> str:
        return f"10.99.0.{1 + self._valley.relays.index(relay)}"

    def _prefix(self, relay: str) -> str:
        return self.address(relay).removesuffix("2") + "0/16"

    def _attach_households(self, relay: str) -> None:
        router, host, address = self.routers[relay], self.hosts[relay], self.address(relay)
        gateway = address.removesuffix("2") + "1"
        router.join("lan", host, "eth0")
        router.run(f"ip address add {gateway}/30 dev lan", f"ip route add {self._prefix(relay)} via {address}")
        host.run(f"ip address add {address}/30 dev eth0", f"ip route add default via {gateway}")
        host.run(f"ip route add local {self._prefix(relay)} dev lo table main")

    def _wire(self, link: Link) -> None:
        directions = (link.a, link.b), (link.b, link.a)
        for here, there in directions:
            self.routers[here].join(f"to-{there}", self._air, f"{here}-{there}")
            self.routers[here].run(f"ip address add {self._router_address(here)}/32 dev to-{there}")
        ports = {here: self._port_in_the_air(f"{here}-{there}") for here, there in directions}
        for here, there in directions:
            hook = f'type filter hook ingress device "{here}-{there}" priority 0'
            rules = f'{hook}; ether type != ip6 fwd to "{there}-{here}"'
            self._air.feed("nft -f -", [f"table netdev {here}_{there} {{ chain pass {{ {rules}; }}; }}"])
            asyncio.get_running_loop().add_reader(ports[here], self._delay, ports[here], ports[there])
        self._fade(link, 1)

    def _port_in_the_air(self, interface: str) -> socket.socket:
        with self._air.entered():
            port = self._stack.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK))
        port.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)  # It carries word of a checksum that is still to be filled in.
        port.bind((interface, ETH_P_IPV6))
        self._stack.callback(asyncio.get_running_loop().remove_reader, port)
        return port

    def _delay(self, source: socket.socket, sink: socket.socket) -> None:
        def deliver(frame: bytes) -> None:
            with suppress(OSError):
                sink.send(frame)

        with suppress(OSError):
            asyncio.get_running_loop().call_later(self._valley.hop_delay_ms / 1000, deliver, source.recv(4096))

    def _fade(self, link: Link, factor: float) -> None:
        """The air changes first, and the relays read of it afterwards."""
        rate, buffer = round(link.mbps * factor * 1000 * HEADERS), round(link.mbps * 125_000 * BUFFER_S)
        queue = f"root handle 1: tbf rate {rate}kbit burst 20000 limit {buffer}"
        ends = f"{link.a}-{link.b}", f"{link.b}-{link.a}"
        self._air.feed("tc -batch -", (f"qdisc replace dev {end} {queue}" for end in ends))
        (draft := self.folder.with_name("draft")).write_text(f"{link.mbps * factor}\n")
        draft.replace(self._capacity_file(link))

    def _capacity_file(self, link: Link) -> Path:
        return self.folder.with_name(f"{link.a}-{link.b}.mbps")

    async def _pass_on(self, relay: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            with closing(sink), suppress(*web.BROKEN):
                while data := await source.read(2**16):
                    sink.write(data)

        with self.routers[relay].entered():
            inner = socket.socket()
        with closing(writer), closing(inner), suppress(*web.BROKEN, asyncio.CancelledError):
            inner.connect(("127.0.0.1", self.ports[relay]))
            from_relay, to_relay = await asyncio.open_connection(sock=inner.dup())
            await asyncio.gather(copy(reader, to_relay), copy(from_relay, writer))

    def _config(self, relay: str) -> str:
        lines = [f'name = "{relay}"', 'key_file = "../mesh.key"', 'data_dir = "."']
        lines += ["one_disk = true"] * (len(self.ports) == 1)  # Only then, since older releases refuse the setting.
        lines += ["[api]", f"port = {self.ports[relay]}", "[radio]", 'kind = "linux"', self.settings.get(relay, "")]
        for peer in self._valley.graph[relay]:
            link = self._valley.link_at[frozenset((relay, peer))]
            lines += ["[[radio.interfaces]]", f'name = "to-{peer}"', f"channel = {link.channel}", "learn = false"]
            lines.append("width_mhz = 5")  # so that a scenario's channels do not overlap
            lines.append(f'capacity_file = "{self._capacity_file(link)}"')
        return "\n".join(lines)

    async def _spawn(self, relay: str, command: tuple) -> asyncio.subprocess.Process:
        with self.routers[relay].entered():
            namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self._stack.callback(os.close, namespace)
        return await super()._spawn(relay, ("nsenter", f"--net=/proc/{os.getpid()}/fd/{namespace}", *command))


def routers(valley: Valley, seed: int, folder: Path, first_port: int) -> Routers:
    return Routers(valley, folder, first_port)
