"""What the map sends, and how much, as seen on the wire. No client of ours speaks to a relay meanwhile."""

import asyncio
import re
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from . import web
from .directed import NEWS, enter
from .programs import program, spare_port
from .rooftops import rooftops
from .stage import Run, Stage
from .valley import draw_valley

RUNS: list[Run] = []
BUDGET_KBPS = 200
CLOSED_AFTER_S = 60
"""The map takes a page for closed this long after its last request. No document says how soon it must."""
ETH_P_IP, SO_RCVBUFFORCE = 0x0800, 33


class Wire:
    def __init__(self, stage: Stage) -> None:
        self.stage, self._apis = stage, set(stage.mesh.ports.values())
        self.sizes: list[tuple[float, int]] = []
        """Of the IP packets to and from the relays' APIs."""
        self.methods: set[bytes] = set()

    def kbps(self, since: float) -> float:
        return sum(size for t, size in self.sizes if t >= since) / 125 / (self.stage.now() - since)

    @contextmanager
    def tapped(self) -> Iterator[None]:
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as tap:
            tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**25)
            tap.bind(("lo", ETH_P_IP))
            asyncio.get_running_loop().add_reader(tap, self._read, tap)
            try:
                yield
            finally:
                asyncio.get_running_loop().remove_reader(tap)

    def _read(self, tap: socket.socket) -> None:
        with suppress(BlockingIOError):
            while packet := tap.recv(200):
                size, source, to = (int.from_bytes(packet[at : at + 2]) for at in (2, 20, 22))
                if packet[9] == socket.IPPROTO_TCP and {source, to} & self._apis:
                    self.sizes.append((self.stage.now(), size))
                    if to in self._apis and (payload := packet[20 + 4 * (packet[32] >> 4) :]):
                        self.methods.add(payload.partition(b" ")[0])


@enter(RUNS, partial(draw_valley, size=30), launch=rooftops, watched=False, subscribes=False)
async def map_on_a_budget(stage: Stage) -> None:
    """With a page open, with none, and with a third of the relays paused or dead.

    The relays are started by hand, since `airfare up` has a map of its own.
    """
    relays, port, wire = stage.valley.relays, spare_port(stage), Wire(stage)

    async def start(home: str) -> str:
        stream = stage.name(f"from-{home}", home, min(stage.valley.graph[home]), NEWS)
        await stage.clients.ask_patiently(stream, "start", stream.terms)
        return stream.name

    async def look() -> str:
        await asyncio.sleep(1)
        return str((await web.fetch(port, "GET", "/api/view"))[1])

    async def seconds_to_show(home: str) -> float:
        name, began = await start(home), stage.now()
        while name not in await look() and stage.now() < began + 60:
            pass
        return stage.now() - began

    await asyncio.gather(*map(start, relays[:10]))
    async with program(stage, "map", f"127.0.0.1:{stage.mesh.ports[relays[0]]}"):
        listening = re.findall(rf"(\w+):{port:04X} 0+:0000 0A", Path("/proc/self/net/tcp").read_text())
        stage.observe(listening == ["0100007F"], f"the map listens on {listening}")
        async with web.opened(port, "GET", "/") as (_, page):
            elsewhere = re.findall(rb'(?:src|href)="(?:https?:)?//[^"]*', await page.read())
        stage.observe(not elsewhere, f"its page needs {elsewhere}")
        with wire.tapped():
            since = stage.now()
            for _ in range(40):
                await look()
            kbps = wire.kbps(since)
            stage.observe(BUDGET_KBPS / 10 < kbps <= BUDGET_KBPS, f"with a page open, it causes {kbps:.0f} kbps")
            await asyncio.sleep(CLOSED_AFTER_S + 5)
            since = stage.now()
            await asyncio.sleep(40)
            kbps = wire.kbps(since)
            stage.observe(kbps <= BUDGET_KBPS / 10, f"with no page open, it causes {kbps:.1f} kbps")
        stage.observe(wire.methods == {b"GET"}, f"it has sent {wire.methods}")
        usual_s = max([await seconds_to_show(home) for home in relays[10:13]])
        for relay in relays[-5:]:
            await stage.saboteur.kill(relay)
        pauses = asyncio.gather(*(stage.saboteur.pause(40, 40, relay) for relay in relays[-10:-5]))
        for home in relays[13:17]:
            stage.in_time(await seconds_to_show(home), 2 * usual_s + 2, "showing a new stream beside slow relays")
        await pauses
