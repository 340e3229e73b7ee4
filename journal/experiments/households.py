"""One gate and its relay under 3,000 households, 500 of them busy. Run it as root, from the repository."""

import asyncio
import os
import socket
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from airfare.client import Client
from airfare_lab.packets.mesh import Mesh
from airfare_lab.packets.rooftop import API
from airfare_lab.packets.script import Habit, Plan, Script, Trunk

HOUSEHOLDS, BUSY, SECONDS = 3000, 500, 60
BUSY_PACKETS_PER_S, PACKET_BYTES = 25, 1400
SCRIPT = Script(SECONDS, ("town",), (Plan("far", Habit.WATCH),), trunks=(Trunk(("town", "far"), 400),))


def address(number):
    return f"10.64.{16 + number // 250}.{1 + number % 250}"


def cpu_s(process):
    """With that of the programs that it has run."""
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:17])) / os.sysconf("SC_CLK_TCK")


def resident_mb(process):
    return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * 4096 / 1e6


async def draw(source):
    began = time.monotonic()
    for tick in range(SECONDS * BUSY_PACKETS_PER_S):
        light = range(BUSY + tick % BUSY_PACKETS_PER_S, HOUSEHOLDS, BUSY_PACKETS_PER_S)
        for number in [*range(BUSY), *light]:
            source.sendto(bytes(PACKET_BYTES), (address(number), 9))
        await asyncio.sleep(began + tick / BUSY_PACKETS_PER_S - time.monotonic())


async def evening(mesh):
    gateway, far = mesh.rooftops.values()
    gateway.configure('[[gate.households]]\nprefix = "10.64.0.0/16"\nlength = 32')
    far.namespace.run("ip route add local 10.64.16.0/20 dev lo")
    gateway.namespace.run(f"ip route add 10.64.16.0/20 via {far.v4} dev to-far onlink")
    mesh.provider.run(f"ip route add 10.64.16.0/20 via {gateway.v4} dev to-town onlink")
    for rooftop in gateway, far:
        rooftop.start_relay()
    gateway.start_gate()
    await asyncio.sleep(10)
    with mesh.internet.entered():
        source = socket.socket(type=socket.SOCK_DGRAM)
    async with Client(API) as client:
        drawing, processes = asyncio.create_task(draw(source)), (gateway.gate, gateway.relay)
        for second in range(10, SECONDS + 1, 10):
            before = [cpu_s(each) for each in processes]
            await asyncio.sleep(10)
            running = [each for each in await client.sessions() if each.grant.kbps]
            costs = [
                f"{10 * (cpu_s(p) - s):.0f}%, {resident_mb(p):.0f} MB" for p, s in zip(processes, before, strict=True)
            ]
            delivered = sum(each.delivered_kbps or 0 for each in running) / 1000
            print(f"{second} s: {len(running)} streams deliver {delivered:.0f} Mbps; gate {costs[0]}; relay {costs[1]}")
        await drawing
    print("stalls:", (gateway.folder / "relay.log").read_text().count("is stalled"))


with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
    mesh = Mesh(stack, Path(folder), SCRIPT)
    mesh.route()
    with mesh.gateways[0].namespace.entered():
        asyncio.run(evening(mesh))
