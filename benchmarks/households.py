"""Load tests of a gate, with real relays and real TCP in network namespaces. They need root.

    python -m benchmarks.households browse    # 3,000 households fetch a page every 5 to 40 s, over 500 Mbps
    python -m benchmarks.households watch     # 60 players fetch a segment every 2 s, over the same cables
    python -m benchmarks.households fill      # 30 downloads begin at once beside base layers, on 50 Mbps of shared air

`--airfare PATH` tests another installation, and `--airfare none` the same network with no relay and no gate.

    internet - gateway - hub ))) village - households
                      studio ))) hall

The four radios hear each other, and take turns in one queue that knows no priorities. Only `fill` has a studio and a
hall. In the other tests, the hub reaches the village by a cable.
"""

import argparse
import asyncio
import os
import random
import resource
import socket
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from statistics import fmean, quantiles
from typing import Any

import aiohttp
import uvloop

from airfare_lab.harness.namespace import Namespace
from airfare_lab.packets.rooftop import AIRFARE, API, INTERNET, Rooftop, attach, write_mesh_key

PAGE_BYTES, SEGMENT_BYTES, ENDLESS_BYTES = 300_000, 500_000, 2**40
CHUNK = bytes(100_000)
PAGE_TIMEOUT_S = 30  # A page that takes longer counts as this.
WEB_PORT, VIDEO_PORT = 80, 5004
CABLE_MBPS, AIR_MBPS, AIR_QUEUE_PACKETS = 500, 50, 420  # The air's queue holds 0.1 s.
BASE_KBPS, BASE_PACKET_BYTES = 10_000, 1200
DOWNLOADS = 30
SO_RCVBUFFORCE = 33

Figures = dict[str, float]


class Network:
    def __init__(
        self, stack: ExitStack, folder: Path, program: Path | None, *, shares_air: bool, is_alone: bool = False
    ) -> None:
        self._stack, self.is_managed = stack, program is not None
        write_mesh_key(folder)
        names = "gateway", "hub", "village", *["studio", "hall"] * shares_air
        self.roofs = {name: Rooftop(name, n, self._router(), folder / name) for n, name in enumerate(names, 1)}
        self.gateway, hub, village = (self.roofs[name] for name in names[:3])
        self.internet, self.homes = self._router(), self._router()
        self.server = attach(self.gateway.namespace, self.internet, "uplink", INTERNET)
        homes = attach(village.namespace, self.homes, "lan", "10.64.0.0/24")
        self.homes.run("ip route add local 10.65.0.0/16 dev lo")
        village.namespace.run(f"ip route add 10.65.0.0/16 via {homes}")
        self._join("trunk", [self.gateway, hub], 2 * CABLE_MBPS, 2000, "")
        if shares_air:
            self._join("last", [self.roofs[name] for name in names[1:]], AIR_MBPS, AIR_QUEUE_PACKETS, "channel = 36")
            _route(self.roofs["studio"], self.roofs["hall"].v4, self.roofs["hall"], "last")
        else:
            self._join("last", [hub, village], CABLE_MBPS, 2000, "")
        for here, there, interface in (self.gateway, hub, "trunk"), (hub, village, "last"):
            _route(here, "10.64.0.0/15", there, interface)
            _route(there, "default", here, interface)
        self.gateway.configure('[[gate.households]]\nprefix = "10.65.0.0/16"\nlength = 32')
        self.relays = names[:1] if is_alone else names
        if program:
            for roof in (self.roofs[name] for name in self.relays):
                roof.program = program
                if b"--one-disk" not in subprocess.check_output([program, "setup", "--help"]):  # before release 4
                    roof.config.write_text(roof.config.read_text().replace("one_disk = true", ""))
                roof.start_relay()
            self.gateway.start_gate()

    async def ask(self, relay: str, method: str, path: str, body: object = None) -> Any:
        """By plain HTTP, which every release speaks. It asks again until the relay agrees."""
        with self.roofs[relay].namespace.entered():
            async with asyncio.timeout(60), aiohttp.ClientSession(raise_for_status=True) as session:
                while True:
                    with suppress(aiohttp.ClientError):
                        async with session.request(method, API + path, json=body) as answer:
                            return await answer.json()
                    await asyncio.sleep(0.2)

    async def fetch(self, household: int, size: int, received: Counter[int] | None = None) -> None:
        loop, buffer = asyncio.get_running_loop(), bytearray(2**18)
        with self.homes.entered():
            connection = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        with connection:
            connection.bind((f"10.65.{household // 250}.{household % 250 + 2}", 0))
            await loop.sock_connect(connection, (self.server, WEB_PORT))
            connection.send(b"%d\n" % size)
            while count := await loop.sock_recv_into(connection, buffer):
                if received is not None:
                    received[household] += count

    async def timed(self, household: int, size: int) -> float:
        began = time.monotonic()
        try:
            await asyncio.wait_for(self.fetch(household, size), PAGE_TIMEOUT_S)
        except OSError:
            return PAGE_TIMEOUT_S
        return time.monotonic() - began

    def gateway_cpu_s(self) -> float:
        """Of its relay and its gate, with the programs that they have run. The kernel's forwarding is left out."""
        programs = (self.gateway.relay, self.gateway.gate) if self.is_managed else ()
        stats = (Path(f"/proc/{each.pid}/stat").read_text().rpartition(")")[2].split() for each in programs)
        return sum(int(ticks) for stat in stats for ticks in stat[11:15]) / os.sysconf("SC_CLK_TCK")

    def _router(self) -> Namespace:
        router = self._stack.enter_context(closing(Namespace()))
        router.set("ipv4/ip_forward", 1)
        return router

    def _join(self, interface: str, roofs: list[Rooftop], mbps: int, packets: int, channel: str) -> None:
        """On a channel, all packets wait in one queue. A cable has a queue for each direction."""
        medium = self._router()
        medium.run("ip link add medium type bridge mcast_snooping 0", "ip link set medium up")
        medium.run("ip link add air up type ifb")
        for roof in roofs:
            roof.namespace.join(interface, medium, port := f"at-{roof.name}")
            roof.add(interface, f"mbps = {mbps}\n{channel}")
            medium.run(f"ip link set {port} master medium")
            if channel:
                to_air = "protocol all u32 match u32 0 0 action mirred egress redirect dev air"
                medium.run(f"tc qdisc add dev {port} ingress", f"tc filter add dev {port} ingress {to_air}")
        for device in ["air"] if channel else [f"at-{roof.name}" for roof in roofs]:
            medium.run(
                f"tc qdisc add dev {device} root handle 1: tbf rate {mbps * 1029}kbit burst {mbps * 120} limit 1",
                f"tc qdisc add dev {device} parent 1:1 pfifo limit {packets}",
            )


def _route(here: Rooftop, prefix: str, there: Rooftop, interface: str) -> None:
    here.namespace.run(f"ip route add {prefix} via {there.v4} dev {interface} onlink")


async def _answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError, ValueError, RuntimeError, asyncio.CancelledError), closing(writer):
        for _ in range(int(await reader.readline()) // len(CHUNK)):
            writer.write(CHUNK)
            await writer.drain()


async def repeat(network: Network, households: int, size: int, gaps_s: tuple[float, float], seconds: float) -> Figures:
    """Each household fetches this many bytes again and again, with gaps in that range."""
    times: list[float] = []

    async def household(number: int) -> None:
        draw = random.Random(number)
        due_at = began + draw.uniform(0, fmean(gaps_s))
        while due_at < began + seconds:
            await asyncio.sleep(due_at - time.monotonic())
            times.append(await network.timed(number, size))
            due_at = max(due_at + draw.uniform(*gaps_s), time.monotonic())

    began, cpu_s = time.monotonic(), network.gateway_cpu_s()
    fetching = asyncio.gather(*map(household, range(households)))
    await asyncio.sleep(seconds)
    cpu_percent = 100 * (network.gateway_cpu_s() - cpu_s) / seconds
    await fetching
    percentiles = quantiles(times, n=100)
    figures = {"fetches": len(times), "p50_s": percentiles[49], "p95_s": percentiles[94], "cpu_percent": cpu_percent}
    return figures | {"flowing_mbps": len(times) * size * 8e-6 / seconds}


def play_base_layer(network: Network, seconds: float) -> Figures:
    studio, hall = network.roofs["studio"], network.roofs["hall"]
    with studio.namespace.entered():
        out = socket.socket(type=socket.SOCK_DGRAM)
    with hall.namespace.entered():
        inlet = socket.socket(type=socket.SOCK_DGRAM)
    with out, inlet:
        inlet.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**27)  # It holds them all until they are counted.
        inlet.bind(to := (hall.v4, VIDEO_PORT))
        began, gap_s, arrived = time.monotonic(), BASE_PACKET_BYTES / 125 / BASE_KBPS, 0
        for number in range(sent := round(seconds / gap_s)):
            time.sleep(max(began + number * gap_s - time.monotonic(), 0))
            out.sendto(bytes(BASE_PACKET_BYTES), to)
        inlet.settimeout(1)
        with suppress(TimeoutError):
            while inlet.recv(BASE_PACKET_BYTES):
                arrived += 1
    return {"base_sent": sent, "base_lost": sent - arrived}


async def fill(network: Network, seconds: float) -> Figures:
    """The first household opens eight connections. From the fourth second on, others fetch two pages a second."""
    if network.is_managed:
        stream = {"to": network.roofs["hall"].v4, "ladder": [[BASE_KBPS, 50]], "port": VIDEO_PORT}
        await network.ask("studio", "PUT", "/v1/streams/news", stream)
    playing = asyncio.create_task(asyncio.to_thread(play_base_layer, network, 2 + seconds))
    await asyncio.sleep(2)
    received: Counter[int] = Counter()
    downloads = [asyncio.create_task(network.fetch(n, ENDLESS_BYTES, received)) for n in [*[0] * 7, *range(DOWNLOADS)]]
    await asyncio.sleep(4)
    received.clear()
    pages, began = [], time.monotonic()
    for number in range(round(2 * (seconds - 4))):
        pages.append(asyncio.create_task(network.timed(DOWNLOADS + number, PAGE_BYTES)))
        await asyncio.sleep(0.5)
    mbps = [received[n] * 8e-6 / (time.monotonic() - began) for n in range(DOWNLOADS)]
    percentiles = quantiles(await asyncio.gather(*pages), n=100, method="inclusive")
    for download in downloads:
        download.cancel()
    return await playing | {
        "page_p50_s": percentiles[49],
        "page_p95_s": percentiles[94],
        "downloads_mbps": sum(mbps),
        "least_share": min(mbps) / fmean(mbps),
        "share_of_eight_connections": mbps[0] / fmean(mbps),
    }


async def measure(network: Network, test: str, households: int | None) -> Figures:
    with network.internet.entered():
        listener = socket.create_server((network.server, WEB_PORT), backlog=2000)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    with closing(await asyncio.start_server(_answer, sock=listener, backlog=2000)):
        if network.is_managed:
            for name in network.relays:
                await network.ask(name, "GET", "/v1/streams")
            await asyncio.sleep(5)  # for the gate to find its relay
        if test == "fill":
            return await fill(network, seconds=24)
        if test == "watch":
            return await repeat(network, households or 60, SEGMENT_BYTES, (2, 2), seconds=30)
        return await repeat(network, households or 3000, PAGE_BYTES, (5, 40), seconds=45)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("test", choices=["browse", "watch", "fill"])
    parser.add_argument("--households", type=int, help="how many browse or watch")
    parser.add_argument("--airfare", default=str(AIRFARE), help="the program to test, or `none`")
    # Gains the cost of a gateway whose mesh has no other relay. Off because the other relays' work is then not
    # measured. Turn it on after a change to tails. See journal/routers-with-no-relay.md.
    parser.add_argument("--alone", action="store_true", help="run a relay at the gateway only, to browse or watch")
    given = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    program = None if given.airfare == "none" else Path(given.airfare).absolute()
    with tempfile.TemporaryDirectory(prefix="airfare-households-") as folder, ExitStack() as stack:
        network = Network(stack, Path(folder), program, shares_air=given.test == "fill", is_alone=given.alone)
        figures = uvloop.run(measure(network, given.test, given.households))
    print(given.test, *(f"{name}={value:.5g}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
