"""Plays a story in network namespaces, with airfare or without, and records what each household gets."""

import asyncio
import contextlib
import errno
import signal
import socket
import threading
import time

from airfare_lab.packets.mesh import Mesh
from airfare_lab.packets.receivers import Call
from airfare_lab.packets.script import Habit, Plan, Script
from tests.radio.linux.traffic import Download
from tests.soak.story import GATEWAY, Trouble, Use

BUFFER_S, LAST_PACKETS_S = 12, 3
FIRST_PORT = 8000
CUBIC = b"cubic"


class Film:
    """A player that asks for one segment at a time, and rests while its buffer is full."""

    def __init__(self, server, household, address, port, home):
        with server.entered(), socket.create_server((address, port)) as listener:
            with household.entered():
                self._player = socket.create_connection((address, port), timeout=30)
            self._server = listener.accept()[0]
        self._player.settimeout(None)
        self._server.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, CUBIC)
        self.received, self._segment_s, self._segment_bytes = 0, home.segment_s, 125 * home.film_kbps * home.segment_s
        for work in self._serve, self._play:
            threading.Thread(target=work, daemon=True).start()

    def close(self):
        for end in self._player, self._server:
            with end, contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _serve(self):
        with contextlib.suppress(OSError):
            while self._server.recv(1000):
                self._server.sendall(bytes(self._segment_bytes))

    def _play(self):
        empty_at = 0
        with contextlib.suppress(OSError):
            while True:
                self._player.sendall(bytes(200))
                whole = self.received + self._segment_bytes
                while self.received < whole:
                    if not (data := self._player.recv(65536)):
                        return
                    self.received += len(data)
                empty_at = max(empty_at, time.monotonic()) + self._segment_s
                time.sleep(max(empty_at - BUFFER_S - time.monotonic(), 0))


def play(story, folder, is_shaped):
    """Returns the kbps of each household in each second, and the delays of each call's packets in each second."""
    folder.mkdir(parents=True)
    plans = tuple(Plan(home.at, Habit.WATCH) for home in story.homes)
    with contextlib.ExitStack() as stack:
        mesh = Mesh(stack, folder, Script(story.seconds, (GATEWAY,), plans, trunks=tuple(story.trunks)))
        mesh.route()
        return asyncio.run(_Run(story, mesh, is_shaped).play())


class _Run:
    def __init__(self, story, mesh, is_shaped):
        self._story, self._mesh, self._is_shaped = story, mesh, is_shaped

    async def play(self):
        if self._is_shaped:
            await self._mesh.start_airfare()
        self._began_at = time.monotonic()
        living = asyncio.gather(*map(self._live, range(len(self._story.homes))))
        calling = asyncio.gather(*(self._call(each, way) for each in self._story.callers for way in ("to", "from")))
        _, rates, calls = await asyncio.gather(self._cause_faults(), living, calling)
        return rates, dict(calls)

    async def _call(self, number, way):
        mesh, household, began_at = self._mesh, self._mesh.households[number], time.time()
        ends = (mesh.internet, household.namespace, household.address)
        ends = ends if way == "to" else (household.namespace, mesh.internet, mesh.server_address)
        call = Call(*ends, port=FIRST_PORT + number)
        talking = asyncio.create_task(call.talk())
        await self._until(self._story.seconds + LAST_PACKETS_S)
        talking.cancel()
        seconds = [[] for _ in range(self._story.seconds)]
        for sent_at, delay_s in call.delays.items():
            if (second := int(sent_at - began_at)) < len(seconds):
                seconds[second].append(round(delay_s, 4))
        return f"the call {way} household {number}", seconds

    async def _until(self, second):
        await asyncio.sleep(self._began_at + second - time.monotonic())

    async def _live(self, number):
        kbps = [0] * self._story.seconds
        for spell in self._story.homes[number].spells:
            if not (flow := await self._keep_connecting(number, spell)):
                continue
            with contextlib.closing(flow):
                for second in spell:
                    before = flow.received
                    await self._until(second + 1)
                    kbps[second] = round((flow.received - before) / 125)
        return kbps

    async def _keep_connecting(self, number, spell):
        """An outage can leave no route. The seconds without a connection count as silent."""
        for second in spell:
            await self._until(second)
            try:
                return await asyncio.to_thread(self._connect, number)
            except TimeoutError:
                return None
            except OSError as error:
                if error.errno not in (errno.EHOSTUNREACH, errno.ENETUNREACH):
                    raise
        return None

    def _connect(self, number):
        mesh, home, port = self._mesh, self._story.homes[number], FIRST_PORT + number
        household = mesh.households[number]
        if home.use is Use.FILM:
            return Film(mesh.internet, household.namespace, mesh.server_address, port, home)
        if home.use is Use.UPLOAD:
            return Download(household.namespace, mesh.internet, mesh.server_address, port, CUBIC)
        return Download(mesh.internet, household.namespace, household.address, port, CUBIC)

    async def _cause_faults(self):
        for fault in self._story.faults:
            await self._until(fault.seconds.start)
            if fault.trouble in (Trouble.FADE, Trouble.OUTAGE):
                await self._weaken(fault)
            elif self._is_shaped and fault.trouble is Trouble.FLUSH:
                self._mesh.rooftops[fault.rooftop].namespace.run("nft flush ruleset")
            elif self._is_shaped:
                await self._signal(fault)

    async def _weaken(self, fault):
        link = fault.trunk.between
        mbps = self._mesh.graph.edges[link]["mbps"]
        self._mesh.set_trunk(link, fault.trunk.mbps if fault.trouble is Trouble.FADE else 0)
        await self._until(fault.seconds.stop)
        self._mesh.set_trunk(link, mbps)

    async def _signal(self, fault):
        rooftop = self._mesh.rooftops[fault.rooftop]
        is_gate = fault.program == "gate"
        process, start = (rooftop.gate, rooftop.start_gate) if is_gate else (rooftop.relay, rooftop.start_relay)
        process.send_signal(signal.Signals[fault.trouble.name])
        await self._until(fault.seconds.stop)
        if fault.trouble is Trouble.SIGSTOP:
            process.send_signal(signal.SIGCONT)
        else:
            await asyncio.to_thread(process.wait)
            start()
