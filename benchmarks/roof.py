"""Measures the processor time and the memory of a Linux relay, in network namespaces. It needs root.

    python -m benchmarks.roof [idle] [observing] [busy] [hub] [busy-hub]

It measures whichever airfare its interpreter has, so an older release can be measured from this checkout.
The share of a core includes any programs that the relay runs.

| case      | what is measured                                                                                  |
| idle      | a relay with two neighbours, which shapes. `observing` is the same with `observe_only`            |
| busy      | that relay, while 200 streams cross it and one of its links fades every 5 s                       |
| hub       | an idle relay with 528 neighbours on four sectors. They send beacons and answer probes, no more   |
| busy-hub  | that hub's radio and enforcer with no allocator, told that 1,000 streams leave by 100 of its links |
"""

import asyncio
import contextlib
import select
import socket
import struct
import sys
import tempfile
import time
from collections.abc import Sequence
from ipaddress import IPv6Address
from itertools import pairwise
from pathlib import Path
from random import Random

import uvloop

from airfare.client import Client
from airfare.model.stream import Result, Stream
from airfare.protocol.ports import Crossing, LinkUse, Survey
from airfare.radio.discovery import Self
from airfare.radio.frames import Frame, FrameKind
from airfare.radio.linux.enforcer import TcEnforcer
from airfare.radio.linux.radio import LinuxRadio
from airfare.radio.linux.wire import EVERYONE, Wire
from airfare.radio.neighbourhood import Neighbourhood
from airfare.radio.settings import InterfaceSettings, LinuxSettings
from airfare_lab.harness.namespace import Namespace
from airfare_lab.packets.rooftop import API, Rooftop
from benchmarks.processes import memory_mb, processor_s

KEY, PORT = bytes(range(32)), 7401
LADDER = (500, 40.0), (1000, 60.0), (2000, 75.0), (4000, 90.0)
SECTORS, SPOKES = {f"sector{number}": 36 + 4 * number for number in range(4)}, 132
STREAMS, HUBS_STREAMS, HUBS_BUSY_LINKS = 200, 1000, 100
SETTLE_S, MEASURE_S, FADE_S = 20, 30, 5


async def cost_of(pid: int) -> str:
    await asyncio.sleep(SETTLE_S)
    before_s = processor_s(pid)
    await asyncio.sleep(MEASURE_S)
    share = (processor_s(pid) - before_s) / MEASURE_S
    return f"{share:.2%} of a core, {memory_mb(pid)} MB"


class Bench(contextlib.ExitStack):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder
        (folder / "mesh.key").write_text(KEY.hex())

    def namespace(self) -> Namespace:
        return self.enter_context(contextlib.closing(Namespace()))

    def row(self, case: str) -> str:
        a, b, c = roofs = [Rooftop(name, at, self.namespace(), self.folder / name) for at, name in enumerate("abc", 1)]
        (figure := self.folder / "mbps").write_text("600")
        capacity = f'capacity_file = "{figure}"' if case == "busy" else "mbps = 600"
        for channel, (here, there) in zip((36, 149), pairwise(roofs), strict=True):
            here.namespace.join(f"to-{there.name}", there.namespace, f"to-{here.name}")
            here.add(f"to-{there.name}", f"channel = {channel}\n{capacity}")
            there.add(f"to-{here.name}", f"channel = {channel}\n{capacity}")
            here.namespace.set("ipv4/ip_forward", 1)
            here.namespace.run(f"ip route add {c.v4} via {there.v4} dev to-{there.name} onlink")
        if case == "observing":
            b.config.write_text(b.config.read_text().replace('"linux"', '"linux"\nobserve_only = true'))
        for each in roofs:
            each.start_relay()
        with a.namespace.entered():
            return asyncio.run(while_streaming(b.relay.pid, c.v4, figure) if case == "busy" else cost_of(b.relay.pid))

    def hub(self, case: str) -> str:
        hub, spokes = Rooftop("hub", 1, self.namespace(), self.folder / "hub"), self.namespace()
        for sector, channel in SECTORS.items():
            hub.namespace.join(sector, spokes, sector)
            hub.add(sector, f"channel = {channel}\nmbps = 300")
            spokes.run(f"ip link set {sector} address {mac_of(0).hex(':')}")
            spokes.feed("ip -batch -", [f"address add {address_of(each)}/64 dev {sector}" for each in range(SPOKES)])
        this = sys.executable, "-m", "benchmarks.roof"
        spokes.spawn([*this, "--spokes"], self.folder / "spokes.log")
        if case == "hub":
            hub.start_relay()
        else:
            hub.relay = hub.namespace.spawn([*this, "--radio"], hub.folder / "relay.log")
        cost = asyncio.run(cost_of(hub.relay.pid))
        trusted = hub.namespace.run("nft list table inet airfare_demotion")
        return f"{cost}, {sum(mac_of(each).hex(':') in trusted for each in range(SPOKES))} of {SPOKES} spokes known"


async def while_streaming(pid: int, to: str, figure: Path) -> str:
    async def fade() -> None:
        while True:
            for mbps in 300, 600:
                await asyncio.sleep(FADE_S)
                figure.write_text(str(mbps))

    await asyncio.sleep(SETTLE_S / 2)
    async with Client(API, patience_s=60) as client:
        streams = (Stream(f"s{each}", to, LADDER, time.time(), port=5000 + each) for each in range(STREAMS))
        replies = await asyncio.gather(*map(client.start, streams))
    fading = asyncio.create_task(fade())
    cost = await cost_of(pid)
    fading.cancel()
    return f"{cost}, {sum(each.result is Result.OK for each in replies)} streams"


def address_of(spoke: int) -> IPv6Address:
    return IPv6Address("fe80::1:0") + spoke


def mac_of(spoke: int) -> bytes:
    return bytes([2, 0, 0, 0, 1, spoke])


def play_spokes() -> None:
    """Each spoke hears only the hub, as on a real sector. They share one MAC address, as behind a bridged radio."""

    def send(index: int, source: bytes, frames: Sequence[Frame]) -> None:
        sender = socket.IPPROTO_IPV6, socket.IPV6_PKTINFO, source + struct.pack("=I", index)
        for frame in frames:
            with contextlib.suppress(OSError):
                to = str(IPv6Address(frame.to or EVERYONE)), PORT, 0, index
                wire.socket.sendmsg([bytes([frame.kind]), frame.payload], [sender], 0, to)

    wire, sectors = Wire(PORT), dict[int, dict[bytes, tuple[Neighbourhood, Self]]]()
    wire.socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
    for sector, channel in SECTORS.items():
        wire.move(None, index := socket.if_nametoindex(sector))
        all_say = [
            Self(f"{sector}-{n}", channel, mac_of(n), (address_of(n).packed,), None, True) for n in range(SPOKES)
        ]
        sectors[index] = {says.addresses[0]: (Neighbourhood(says.name, [KEY]), says) for says in all_say}
    while True:
        while select.select([wire.socket], [], [], 0)[0]:
            data, [(_, _, to)], _, (host, _, _, index) = wire.socket.recvmsg(2048, 64)
            for source in () if data[0] == FrameKind.CONTROL else sectors[index] if to[:16] == EVERYONE else [to[:16]]:
                answers = sectors[index][source][0].hear(time.monotonic(), IPv6Address(host).packed, data[0], data[1:])
                send(index, source, answers)
        now = time.monotonic()
        for index, spokes in sectors.items():
            for source, (spoke, says) in spokes.items():
                if now >= spoke.discovery.deadline:
                    send(index, source, spoke.look_around(now, says))
        select.select([wire.socket], [], [], 0.002)


class BusyHub:
    """Stands in for the allocator. A few links carry most of the streams."""

    def __init__(self) -> None:
        links = Random().sample([f"{sector}-{each}" for sector in SECTORS for each in range(SPOKES)], HUBS_BUSY_LINKS)
        hops = links + Random().choices(links, [1 / (n + 1) for n in range(len(links))], k=HUBS_STREAMS - len(links))
        self._uses = {hop: LinkUse(500 * hops.count(hop), 500 * hops.count(hop), 0.6, 0.6) for hop in links}
        self._crossings = [
            Crossing("far", f"s{each}", "10.64.0.1", 5000 + each, links[0], hop, 1, 500)
            for each, hop in enumerate(hops)
        ]

    async def run(self) -> None:
        settings = LinuxSettings(tuple(InterfaceSettings(name, channel, 300) for name, channel in SECTORS.items()))
        radio = LinuxRadio("hub", settings, [KEY], enforcer := TcEnforcer(settings))
        await radio.open(self)
        await enforcer.open()
        await asyncio.Event().wait()

    def previewed(self, survey: Survey) -> bool:
        return False

    def surveyed(self, survey: Survey) -> None: ...

    def received(self, datagrams: Sequence[bytes]) -> None: ...

    def uses(self) -> dict[str, LinkUse]:
        return dict(self._uses)

    def crossings(self) -> list[Crossing]:
        return list(self._crossings)


def main(cases: Sequence[str]) -> None:
    for case in cases or ("idle", "observing", "busy", "hub", "busy-hub"):
        with tempfile.TemporaryDirectory() as folder, Bench(Path(folder)) as bench:
            print(f"{case}: {bench.hub(case) if case.endswith('hub') else bench.row(case)}", flush=True)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["--spokes"]:
            play_spokes()
        case ["--radio"]:
            uvloop.run(BusyHub().run())
        case cases:
            main(cases)
