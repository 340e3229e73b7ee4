"""A few real relays in network namespaces, with static routes."""

import asyncio
import contextlib
import json
import os
import shutil
import socket
import time
import urllib.request
from itertools import pairwise

from airfare.client import Client, Sender
from airfare.model.stream import Result, Stream
from airfare.radio.linux.shaping.classes import FRESH_LANES, LANES
from airfare.radio.linux.shaping.pace import LaneCounts
from airfare_lab.harness.namespace import Namespace
from airfare_lab.packets.rooftop import API, Rooftop, attach, write_mesh_key
from tests.radio.linux.traffic import Traffic, until

LADDER = ((500, 55.0), (1000, 70.0), (2000, 82.0), (4000, 91.0))
TOP = LADDER[-1][0]
PORT = 5004
PATIENCE_S = 60
FIRST_LANES = *FRESH_LANES[: LaneCounts().fresh], *LANES[: LaneCounts().steady]


class Roofs(dict):
    """Rooftops with one-letter names. `wire` joins two of them, and `route` gives a path to one destination."""

    def __init__(self, stack, folder):
        self.stack, self.folder = stack, folder
        write_mesh_key(folder)

    def __missing__(self, name):
        self[name] = Rooftop(name, len(self) + 1, self.namespace(), self.folder / name)
        self[name].namespace.set("ipv4/ip_forward", 1)
        for interfaces in "all", "default":
            self[name].namespace.set(f"ipv4/conf/{interfaces}/rp_filter", 0)
        return self[name]

    def namespace(self):
        return self.stack.enter_context(contextlib.closing(Namespace()))

    def wire(self, a, b, settings="mbps = 100", suffix=""):
        self[a].namespace.join(f"to-{b}{suffix}", self[b].namespace, f"to-{a}{suffix}")
        self[a].add(f"to-{b}{suffix}", settings)
        self[b].add(f"to-{a}{suffix}", settings)

    def share(self, names, interface, settings):
        """Puts these rooftops on one bridge, whose namespace it returns. Each one's port there is `at-NAME`."""
        air = self.namespace()
        air.run("ip link add air type bridge mcast_snooping 0", "ip link set air up")
        for name in names:
            self[name].namespace.join(interface, air, f"at-{name}")
            self[name].add(interface, settings)
            air.run(f"ip link set at-{name} master air")
        return air

    def route(self, path, prefix=None, suffix=""):
        for here, there in pairwise(path):
            way = f"via {self[there].v4} dev to-{there}{suffix} onlink"
            self[here].namespace.run(f"ip route replace {prefix or self[path[-1]].v4} {way}")

    def household(self, name, subnet):
        host = self.namespace()
        return host, attach(self[name].namespace, host, f"lan{subnet.split('.')[2]}", subnet)

    def start(self):
        for rooftop in self.values():
            rooftop.start_relay()
        for name in self:
            wait(lambda name=name: self.status(name).get("ready"), f"{name} to be ready")

    def crash(self, name):
        self[name].relay.kill()
        self[name].relay.wait()

    def observe(self, name, *, may_count=True):
        if not may_count:
            self[name].privileges = "-all"
        config = self[name].config
        config.write_text(config.read_text().replace('kind = "linux"', 'kind = "linux"\nobserve_only = true'))

    def get(self, name, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with self[name].namespace.entered(), contextlib.suppress(OSError), opener.open(API + path, timeout=5) as answer:
            return answer.read().decode()
        return "{}"

    def status(self, name):
        return json.loads(self.get(name, "/v1/status"))

    def play(self, home, story):
        async def main():
            async with Client(API, patience_s=PATIENCE_S) as client:
                return await story(client)

        with self[home].namespace.entered():
            return asyncio.run(main())

    def traffic(self, source, sink, address, port=PORT):
        return self.stack.enter_context(contextlib.closing(Traffic(source, sink, address, port)))


def wait(condition, what):
    asyncio.run(until(condition, what, PATIENCE_S))


def stream(name, to, ladder=LADDER):
    return Stream(name, to, ladder, time.time(), port=PORT)


async def start(starter, stream):
    """A start is refused until the relays on its route have met."""
    deadline = time.monotonic() + PATIENCE_S
    while (reply := await starter.start(stream)).result is not Result.OK:
        assert time.monotonic() < deadline, reply
        await asyncio.sleep(0.1)


@contextlib.asynccontextmanager
async def at_the_top(client, name, to):
    async with Sender(client, name) as sender:
        await start(sender, stream(name, to))
        await until(lambda: sender.grant.kbps == TOP, "the top layer", PATIENCE_S)
        yield sender


async def received_kbps(traffic, seconds=1.0):
    """Sends every layer, and returns what arrives after the first second."""
    playing = asyncio.create_task(traffic.play(LADDER, lambda: TOP))
    await asyncio.sleep(1 + seconds)
    playing.cancel()
    return traffic.kbps(time.time() - seconds, time.time())


async def receives_the_top(traffic):
    """In one window of 3 s. It counts the packets that were sent then, since a busy machine can delay the sender."""
    playing = asyncio.create_task(traffic.play(LADDER, lambda: TOP))
    await asyncio.sleep(1)
    first = traffic.sent.copy()
    await asyncio.sleep(3)
    playing.cancel()
    await asyncio.sleep(0.5)
    sent = {layer: range(first[layer], traffic.sent[layer]) for layer in range(len(LADDER))}
    lost = sum(len(traffic.lost(layer, numbers)) for layer, numbers in sent.items())
    assert lost < 0.15 * sum(map(len, sent.values()))


class Marks:
    """Sends UDP with any mark, and counts the marks with which it arrives."""

    def __init__(self, stack, source, sink, address, port):
        v6 = ":" in address
        level = socket.IPPROTO_IPV6 if v6 else socket.IPPROTO_IP
        self._to, self._mark = (address, port), (level, socket.IPV6_TCLASS if v6 else socket.IP_TOS)
        self._out, self._in = (stack.enter_context(udp_socket(each, address)) for each in (source, sink))
        self._in.setsockopt(level, socket.IPV6_RECVTCLASS if v6 else socket.IP_RECVTOS, 1)
        self._in.bind(self._to)

    async def arriving(self, dscp, count=1, size=1200):
        """One at a time, so that no queue overflows. A packet that is lost has no entry."""
        self._out.setsockopt(*self._mark, dscp << 2)
        marks = []
        for _ in range(count):
            self._out.sendto(bytes(size), self._to)
            for _ in range(500):
                with contextlib.suppress(BlockingIOError):
                    marks.append(self._in.recvmsg(2048, 64)[1][0][2][0] >> 2)
                    break
                await asyncio.sleep(0.001)
        return marks

    async def comes_to_keep(self, dscp):
        deadline = time.monotonic() + PATIENCE_S
        while (marks := await self.arriving(dscp)) != [dscp]:
            assert time.monotonic() < deadline, marks
            await asyncio.sleep(0.05)


def wall(namespace, hook, rule, kind="filter"):
    namespace.feed("nft -f -", [f"table inet wall {{ chain c {{ type {kind} hook {hook}; {rule}; }}; }}"])


def udp_socket(namespace, address):
    with namespace.entered():
        return socket.socket(
            socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK
        )


def wrap(program, lines, folder, monkeypatch):
    """Puts shell lines before each run of a program. They see its input as `$script`."""
    (folder / "bin").mkdir(exist_ok=True)
    (path := folder / "bin" / program).write_text(
        f'#!/bin/sh\nscript=$(cat)\n{lines}\necho "$script" | exec {shutil.which(program)} "$@"\n'
    )
    path.chmod(0o755)
    monkeypatch.setenv("PATH", f"{path.parent}:{os.environ['PATH']}")
