"""A busy mesh of routers is upgraded from the Debian package of 3.0.0 to this version's, as docs/install.md says.

    make upgrade-test

That builds both packages first, so it needs the project's history. These runs are played only if they are named.
"""

import asyncio
import importlib
import random
import socket
import sys
from collections import Counter
from contextlib import AbstractContextManager, ExitStack, suppress
from functools import partial
from pathlib import Path
from unittest import mock

from airfare import __version__
from tests.releases.next_version import PROJECT

from . import air, always, library, timely
from .directed import chain, link, mesh
from .gateway import POOL
from .mesh import listens
from .packets import admit
from .routers import Routers
from .stage import Run, Stage
from .valley import Valley

OLD, NEW = "3.0.0", __version__
UNPACKED = PROJECT / "build/upgrade"
GATEWAY, GATE_PRIORITY = "a", -(2**31)
DOWNLOADERS_LINKS = *chain("abef", 150, channel=36), link("ac", 60, channel=44), link("bc", 60, channel=52)
RIVALS_LINKS = chain("adgh", 40, channel=100)
"""A stream at each end would fill this channel. Nobody downloads here, since those two would price a download out."""
VALLEY = mesh(*DOWNLOADERS_LINKS, *RIVALS_LINKS, hop_delay_ms=10)
GREEDY = [(kbps, kbps / 1000) for kbps in range(500, 40_000, 2000)]
GAP_S, SETTLE_S = 12, 25
SERVER_KBPS = 8000
HELD_KBPS, HELD_S = 400, 3
"""A download is held down if it averages under this rate for this long."""
PROMISES = (*always.PROMISES, air.overload, timely.stalls, timely.replies)
"""The others do not hold in a mesh of two wire formats, where streams stall and links have half their capacity."""


class Packaged(Routers):
    """Each router runs the files of a package, with the same settings before and after its upgrade."""

    def __init__(self, valley: Valley, seed: int, folder: Path, first_port: int) -> None:
        super().__init__(valley, folder, first_port)
        self.settings[GATEWAY] = POOL
        self.installed: dict[str, str] = {}
        for relay in valley.relays:
            self.unpack(relay, OLD)

    def unpack(self, relay: str, version: str) -> None:
        """Replaces the files under the running programs, as dpkg does."""
        self.installed[relay] = version
        self._root(relay).unlink(missing_ok=True)
        self._root(relay).symlink_to(UNPACKED / version)

    async def start(self, relay: str, service: str, *wrapper: str) -> asyncio.subprocess.Process:
        root, config = self._root(relay), self.disk(relay) / "relay.toml"
        command = root / "usr/lib/airfare/bin/python", "-I", root / "usr/bin/airfare", *service.split()
        process = await self._spawn(relay, (*wrapper, *command, "--config", config))
        self._processes[_unit(relay, service)] = process
        return process

    async def restart(self, relay: str) -> None:
        """Does what the package's `postinst` has systemd do, which does not wait for a service to be ready."""
        for service in _services(relay):
            process = self._processes[_unit(relay, service)]
            if process.returncode is None:
                process.terminate()
                assert await process.wait() == 0, f"the {service} at {relay} did not stop cleanly"
            await self.start(relay, service)
        await self._listening(relay)

    async def kill(self, relay: str) -> None:
        """Its queues and rules stay in the kernel."""
        await asyncio.gather(*(self._kill(_unit(relay, service)) for service in _services(relay)))

    def migrations(self, relay: str) -> int:
        """How many of its starts have found an old store."""
        return (self.disk(relay) / "relay.log").read_text().count("migrating the store")

    async def _start(self, relay: str, *flags: str) -> None:
        (self.disk(relay) / "relay.toml").write_text(self._config(relay))
        await self.start(relay, " ".join(["relay", *flags]))
        await self._listening(relay)

    async def _listening(self, relay: str) -> None:
        while not await listens(self.ports[relay]):
            assert self._processes[relay].returncode is None, (self.disk(relay) / "relay.log").read_text()
            await asyncio.sleep(0.05)
        await self.refresh()

    def _root(self, relay: str) -> Path:
        return self.folder.with_name(f"root-{relay}")


def _services(relay: str) -> tuple[str, ...]:
    return ("relay", "gate") if relay == GATEWAY else ("relay",)


def _unit(relay: str, service: str) -> str:
    return f"gate at {relay}" if service == "gate" else relay


def old_library() -> AbstractContextManager:
    """Makes the senders of `library` use the client library in the old package."""
    site = UNPACKED / OLD / "usr/lib/airfare/lib/python3.11/site-packages"
    with mock.patch.dict(sys.modules), mock.patch.object(sys, "path", [str(site), *sys.path]):
        for name in [name for name in sys.modules if name.partition(".")[0] == "airfare"]:
            del sys.modules[name]
        client, model = map(importlib.import_module, ("airfare.client", "airfare.model.stream"))
        assert sys.modules["airfare"].__version__ == OLD
    return mock.patch.multiple(library, Client=client.Client, Sender=client.Sender, Terms=model.Stream)


async def download(stage: Stage, routers: Packaged, relay: str, kbits: Counter[int]) -> None:
    """A household of that relay downloads through the gate, over TCP. Counts what arrives in each second."""
    loop = asyncio.get_running_loop()
    with routers.hosts[GATEWAY].entered():
        server = socket.create_server((routers.address(GATEWAY), 0))
    with routers.hosts[relay].entered():
        household = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)

    async def serve(connection: socket.socket) -> None:
        with connection, suppress(OSError):
            connection.setblocking(False)
            while True:
                await loop.sock_sendall(connection, bytes(SERVER_KBPS * 125 // 20))
                await asyncio.sleep(1 / 20)

    with server, household:
        household.bind((routers.address(relay, household=1), 0))
        await loop.sock_connect(household, server.getsockname())
        stage.meanwhile(serve((await asyncio.to_thread(server.accept))[0]))
        while data := await loop.sock_recv(household, 2**20):
            kbits[int(stage.now())] += len(data) // 125
            await asyncio.sleep(1 / 20)


async def kill_while_migrating(stage: Stage, routers: Packaged, relay: str, outage: ExitStack) -> None:
    """The old programs are killed. Then the new relay is, each time at a later write, until it has migrated.

    One that has migrated may have little to write, and carries streams until its kill. That time is no outage.
    """
    await routers.kill(relay)
    starts = write = 0
    while routers.migrations(relay) == starts:
        starts, write = starts + 1, write + stage.rng.randint(2, 4)
        strace = f"strace -Df -o /dev/null -e trace=pwrite64 -e inject=pwrite64:signal=KILL:when={write}"
        process = await routers.start(relay, "relay", *strace.split())
        kill_at = stage.now() + GAP_S
        while process.returncode is None and stage.now() < kill_at and not await listens(routers.ports[relay]):
            await asyncio.sleep(0.05)
        if process.returncode is None and stage.now() < kill_at:
            outage.close()
            with suppress(TimeoutError):
                await asyncio.wait_for(process.wait(), kill_at - stage.now())
            outage.enter_context(stage.saboteur.noted("crash", [relay]))
        await routers.kill(relay)
    stage.observe(routers.migrations(relay) > 1, f"no kill came before {relay} had migrated")


async def check_neighbours(stage: Stage, routers: Packaged) -> None:
    """Each relay runs the version that is installed, and names just its neighbours of the other version."""
    for relay, version in routers.installed.items():
        status = (await stage.clients.look(relay, "status")).answer
        others = sorted(peer for peer in stage.valley.graph[relay] if routers.installed[peer] != version)
        found = status["version"], sorted(status["unreadable"])
        stage.observe(found == (version, others), f"{relay} says {found}, and should say {version, others}")


def check_downloads(stage: Stage, downloads: dict[str, Counter[int]], since: int) -> None:
    seconds = range(int(stage.now()))
    rows = (" ".join(f"{cell:6}" for cell in (t, *(kbits[t] for kbits in downloads.values()))) for t in seconds)
    stage.mesh.folder.with_name("downloads.txt").write_text("\n".join(rows))
    for relay, kbits in downloads.items():
        kbps, t = min((sum(kbits[t + n] for n in range(HELD_S)) / HELD_S, t) for t in seconds[since:-HELD_S])
        stage.observe(kbps >= HELD_KBPS, f"the download at {relay} had {kbps:.0f} kbps for {HELD_S} s from {t}")


async def upgrade(stage: Stage, order: str | None, is_killed: bool) -> None:
    """Half of the senders use the old library. Each home also has a stream that lasts the whole run."""
    routers, clients, relays = stage.mesh, stage.clients, stage.valley.relays
    assert isinstance(routers, Packaged)
    await routers.start(GATEWAY, "gate")
    clients.addresses = {relay: routers.address(relay) for relay in relays}
    lasting = [await admit(stage, f"greedy-{ends}", ends, GREEDY) for ends in ("ad", "hg")]
    lasting += [await admit(stage, ends, ends, GREEDY[:2]) for ends in ("af", "bc", "cg", "dg", "ea", "fe", "gd")]
    await asyncio.gather(*(stage.cap(stream, 500) for stream in lasting[2:]))
    downloads: dict[str, Counter[int]] = {relay: Counter() for relay in "bcef"}
    for relay, kbits in downloads.items():
        stage.meanwhile(download(stage, routers, relay, kbits))
    for n in range(14):
        stage.meanwhile(clients.household(f"h{n}", random.Random(stage.rng.random())))
    with old_library():
        senders = stage.meanwhile(library.households(stage, 14, held_share=0))
        clients.busy.set()
        await asyncio.sleep(SETTLE_S)
        began = int(stage.now())
        for relay in order or (GATEWAY, *stage.rng.sample(relays[1:], len(relays) - 1)):
            routers.unpack(relay, NEW)
            await asyncio.sleep(1)
            with ExitStack() as outage:
                outage.enter_context(stage.saboteur.noted("crash", [relay]))
                if is_killed:
                    await kill_while_migrating(stage, routers, relay, outage)
                await routers.restart(relay)
            await asyncio.sleep(GAP_S)
            await check_neighbours(stage, routers)
        await stage.expect_active(lasting, after_s=0, for_s=SETTLE_S)
        senders.cancel()
    check_downloads(stage, downloads, began)


async def play(stage: Stage, order: str | None, is_killed: bool) -> None:
    """Takes the gate's streams out of the record, where they would count as streams that nobody started."""
    try:
        await upgrade(stage, order, is_killed)
    finally:
        for listing in (each for each in stage.record.exchanges if each.verb == "list" and each.status == 200):
            listing.answer = [each for each in listing.answer if each["stream"]["priority"] != GATE_PRIORITY]


def _run(name: str, order: str | None = None, *, is_killed: bool = False) -> Run:
    steps = partial(play, order=order, is_killed=is_killed)
    return Run(f"packages-{name}", lambda _: VALLEY, steps, launch=Packaged, longest_s=900, promises=PROMISES)


RUNS = (
    _run("outwards", "abcdegfh"),  # The homes b, d and e go before their outer replicas.
    _run("inwards", "afhgecdb"),  # The homes b and d go after all of theirs.
    _run("in-any-order"),
    _run("with-kills", is_killed=True),
)
