"""Times how long a real origin's viewers go without video after a power cut that leaves replicas dead.

    PYTHONPATH=. python journal/experiments/viewers_after_a_power_cut.py VIEWERS NEIGHBOURS DEAD OFF_S

The gateway has that many neighbours, each on a channel of its own. Every relay is killed, and all but the dead ones
start again after OFF_S. Each viewer behind a live neighbour fetches one segment a second. See ../no-successors.md.
"""

import asyncio
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import aiohttp

from airfare_lab.emulator.layout import find_ports
from tests.daemon.rooftops import Rooftop, wait_for
from tests.players.servers import free_port, origin
from tests.video.titles import write_title

VIEWERS, NEIGHBOURS, DEAD, OFF_S = map(int, sys.argv[1:])


def star(folder):
    base, names = find_ports(None, range(NEIGHBOURS + 1), "127.0.0.1", "127.0.0.1"), range(NEIGHBOURS + 1)
    for n in names:
        config = f'name = "r{n}"\nkey_file = "mesh.key"\ndata_dir = "disk"\n[api]\nport = {base + n}\n'
        config += f'[radio]\nkind = "emulated"\nport = {base + n}\nhop_delay_ms = 20\nloss = 0.005\n'
        for peer in [0] if n else names[1:]:
            config += (
                f'[radio.peers.r{peer}]\nhost = "127.0.0.1"\nport = {base + peer}\nmbps = 300\nchannel = {n + peer}\n'
            )
        yield Rooftop(folder / f"r{n}", base + n, config)


async def watch(url, n, served):
    connector = aiohttp.TCPConnector(local_addr=(f"127.0.{1 + n // 250}.{1 + n % 250}", 0))
    async with aiohttp.ClientSession(connector=connector) as player:
        await asyncio.sleep(n / 50)
        while True:
            async with player.get(f"{url}/to/r{1 + DEAD + n % (NEIGHBOURS - DEAD)}/low-01.m4s") as response:
                assert response.status == 200 and await response.read(), response.status
                served.append((time.monotonic(), "mb=389" in response.headers["CMSD-Dynamic"]))
            await asyncio.sleep(1)


async def first(records, since, is_held):
    def times():
        return [next((at for at, its in each if at > since and its == is_held), 0) for each in records]

    while not all(times()):
        await asyncio.sleep(0.2)
    waits = sorted(at - since for at in times())
    return f"median {waits[len(waits) // 2]:.1f} s, worst {waits[-1]:.1f} s"


async def measure(folder, relays):
    records, port, options = [[] for _ in range(VIEWERS)], free_port(), ("--any-relay", "--host=127.0.0.1")
    serving = origin(write_title(folder / "title"), relays[0].url, port, folder / "origin.log", *options)
    async with serving, asyncio.timeout(300), asyncio.TaskGroup() as group:
        viewers = [group.create_task(watch(f"http://127.0.0.1:{port}", n, each)) for n, each in enumerate(records)]
        await asyncio.sleep(VIEWERS / 50 + 10)
        cut_at = time.monotonic()
        for each in relays:
            each.process.kill()
        await asyncio.sleep(OFF_S)
        for each in relays[:1] + relays[1 + DEAD :]:
            each.process.wait(), each.start()
        print("playing again after the relay's start:", await first(records, cut_at + OFF_S, True), flush=True)
        back_at = time.monotonic()
        for each in relays[1 : 1 + DEAD]:
            each.process.wait(), each.start()
        print("at the top rendition after the repair:", await first(records, back_at, False))
        for viewer in viewers:
            viewer.cancel()


with ExitStack() as stack:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    relays = list(star(folder))
    for relay in relays:
        relay.start("--trust-disk")
        stack.callback(relay.stop)
    wait_for(lambda: len(relays[0].call("GET", "/v1/status")[1]["replicas"]) == NEIGHBOURS, 60)
    asyncio.run(measure(folder, relays))
