"""This machine's relays, and every fault that can befall them."""

import asyncio
import math
import os
import secrets
import signal
import socket
import tempfile
import time
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self
from urllib.parse import quote

import msgspec

from airfare.daemon.config import ApiSettings, Config, ConfigError, is_loopback, read_keys
from airfare.model.summary import Location
from airfare.radio.settings import EmulatedSettings
from airfare_lab import record
from airfare_lab.emulator.conditions import Change, Conditions, Fade
from airfare_lab.emulator.disks import COPY_EVERY_S, DiskHistory, Image
from airfare_lab.emulator.layout import EmulatorError, Layout, check_room, find_ports, locate, place
from airfare_lab.emulator.nursery import Nursery, Order, head_start
from airfare_lab.emulator.process import LOG_FILE, NEWS, World
from airfare_lab.emulator.usage import cpu_s, has_exited, pss_mb
from airfare_lab.scenario import WARM_UP_S, Crash, Fault, Heal, Partition, Pause, Restart, Resume, Scenario, Start

RELAYS_PER_NURSERY = 16  # so that a whole valley can be restarted within a fraction of a second
BOOT_S = 120
NOTICE_S = 0.1  # a change by hand takes effect this much later, by when the relays have read it


@dataclass
class _Relay:
    config: Config
    nursery: Nursery
    pid: int = 0
    earlier_cpu_s: float = 0  # of the processes that it was before
    history: DiskHistory | None = None
    old_disk: Image = field(default_factory=dict)
    busy: asyncio.Lock = field(default_factory=asyncio.Lock)


class Mesh:
    """Enter it before any thread or event loop exists, since it forks. Leaving it ends every process."""

    def __init__(self, scenario: Scenario, layout: Layout | None = None) -> None:
        self.scenario, self.layout = scenario, layout or Layout()
        self.conditions = Conditions()
        self.token = None if is_loopback(self.layout.host) else secrets.token_urlsafe()
        self._relays: dict[str, _Relay] = {}
        self._nurseries: list[Nursery] = []
        self._changes: list[Change] = []

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            names = self._plan()
            self.folder = self.layout.data_dir or Path(stack.enter_context(tempfile.TemporaryDirectory("", "airfare-")))
            self._prepare_folder()
            self.world = World(self.scenario, self._addresses, self.folder, self.layout.exposed)
            stack.callback(self.world.close)
            stack.callback(self._end_processes)
            stack.enter_context(head_start())
            locations = locate(self.scenario)
            configs = {name: self._config(name, locations.get(name)) for name in names}
            self.fresh = not any(config.data_dir.exists() for config in configs.values())
            """No relay has run in this folder before."""
            for _ in range(min(len(os.sched_getaffinity(0)), math.ceil(len(names) / RELAYS_PER_NURSERY))):
                self._nurseries.append(Nursery(self.world, configs, self._nurseries))
            for i, (name, config) in enumerate(configs.items()):
                self._relays[name] = _Relay(config, self._nurseries[i % len(self._nurseries)])
            self._cleanup = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    @property
    def relays(self) -> Iterable[str]:
        """Those on this machine."""
        return self._relays.keys()

    def url(self, relay: str) -> str:
        api = self._relays[relay].config.api
        return f"http://{'127.0.0.1' if api.host == '0.0.0.0' else api.host}:{api.port}"

    def pid(self, relay: str) -> int:
        return self._relays[relay].pid

    def now(self) -> float:
        """The scenario's time, which is negative while the relays meet."""
        return self.world.now()

    async def until(self, t: float) -> None:
        while (wait_s := t - self.now()) > 0:
            await asyncio.sleep(wait_s + 0.001)

    async def start(self) -> None:
        """Returns once every relay is up. A machine that joins a run late is one that has lost its power."""
        if hosts := self.layout.hosts:
            self.world.zero.value = time.monotonic() + hosts.start_at - time.time()
        founding = self.fresh and self.now() < 0
        await asyncio.gather(*(self._launch(Order(name, founding)) for name in self.relays))
        give_up_at = time.monotonic() + BOOT_S
        while not all(self.world.up[self.world.index[name]] for name in self.relays):
            self.check_alive()
            if time.monotonic() > give_up_at:
                raise EmulatorError(f"the relays were not all up after {BOOT_S} s")
            await asyncio.sleep(0.1)
        if not hosts:
            self.world.zero.value = time.monotonic() + WARM_UP_S
            self._send_news(self.relays)
        elif founding and self.now() > -WARM_UP_S:
            raise EmulatorError(f"--start-at must leave the relays {WARM_UP_S:g} s to meet, once they are up")

    def check_alive(self) -> None:
        """Raises EmulatorError if a relay has ended by itself. From then on it counts as crashed."""
        for name, relay in self._relays.items():
            if name not in self.conditions.crashed and has_exited(relay.pid):
                self._crash(name)
                last_words = (relay.config.data_dir / LOG_FILE).read_text().splitlines()[-12:]
                raise EmulatorError("\n".join([f"relay {name} ended by itself. Its log ends:", *last_words]))

    async def strike(self, fault: Fault) -> float:
        """Carries out one of the scenario's own faults, which the air expects. Returns when it took effect."""
        if isinstance(fault, Partition | Heal):
            self.conditions.side = fault.side if isinstance(fault, Partition) else ()
            return fault.t
        name, relay = fault.relay, self._relays[fault.relay]
        async with relay.busy:
            match fault:
                case Crash():
                    self._crash(name)
                case Restart():
                    self._crash(name)
                    disks: dict[str, Image | None] = {"kept": None, "empty": {}, "old": relay.old_disk}
                    t = self.world.stamp()  # Its power is on. The time that it takes to boot counts against it.
                    await self._launch(Order(name, disk=disks[fault.disk]))
                    return t
                case Pause() if name not in self.conditions.crashed:
                    os.kill(relay.pid, signal.SIGSTOP)
                    self.conditions.paused.add(name)
                case Resume():
                    t = self.world.stamp()
                    os.kill(relay.pid, signal.SIGCONT)
                    self.conditions.paused.discard(name)
                    return t
            return self.world.stamp()

    async def apply(self, fault: Fault) -> None:
        """Carries out a fault by hand, now, whatever its `t`. Raises ValueError if it cannot be done."""
        named = fault.side if isinstance(fault, Partition) else () if isinstance(fault, Heal) else (fault.relay,)
        if unknown := set(named).difference(self.relays):
            raise ValueError(f"there is no relay {min(unknown)!r}")
        if isinstance(fault, Restart) and fault.disk == "old" and self._relays[fault.relay].history is None:
            raise ValueError("no old copy of that relay's disk has been kept")
        if isinstance(fault, Pause | Resume) and fault.relay in self.conditions.crashed:
            raise ValueError(f"relay {fault.relay!r} has crashed")
        soon = msgspec.structs.replace(fault, t=self._soon())
        if isinstance(soon, Partition):  # A plain router stays on the side of its relay.
            beside = (other for name in named for other in self.world.scripts[name].links)
            soon = msgspec.structs.replace(soon, side=(*named, *self.scenario.plain_routers.intersection(beside)))
        if self.scenario.reroute_s is not None:
            self._change(soon, self.relays)
        elif isinstance(fault, Partition | Heal):
            self._change(soon, self._border(named) | self._border(self.conditions.side))
        await self.strike(fault)

    def fade(self, a: str, b: str, factor: float) -> None:
        """Gives a link `factor` times the capacity that the scenario gives it. Raises ValueError if there is none."""
        if a not in self.world.scripts or b not in self.world.scripts[a].links:
            raise ValueError(f"no link joins {a!r} and {b!r}")
        fade = Fade(self._soon(), a, b, factor)
        others = [other for other in self.conditions.fades if {other.a, other.b} != {a, b}]
        was_down = any(other.factor == 0 for other in self.conditions.fades if other not in others)
        self.conditions.fades = others if factor == 1 else [*others, fade]
        rerouting = self.scenario.reroute_s is not None and was_down != (factor == 0)
        self._change(fade, self.relays if rerouting else {a, b} - self.scenario.plain_routers)

    async def keep_old_disks(self, names: Iterable[str]) -> None:
        """Runs for ever, copying these relays' disks, so that they can be restarted from an old one."""

        def copy() -> None:
            for history in histories:
                history.copy(self.now())

        histories = []
        for relay in (self._relays[name] for name in names):
            if relay.history is None:
                relay.history = DiskHistory(relay.config.data_dir)
                histories.append(relay.history)
        while histories:
            await asyncio.to_thread(copy)
            await asyncio.sleep(COPY_EVERY_S)

    def costs(self, t: float) -> list[record.Cost]:
        """Since the launch, and over all of each relay's lives."""
        spent = [
            (name, relay, self.world.tallies[self.world.index[name]], relay.earlier_cpu_s + cpu_s(relay.pid))
            for name, relay in self._relays.items()
        ]
        costs = [record.Cost(t, name, tally.sent_bytes, tally.syncs, round(cpu, 3)) for name, _, tally, cpu in spent]
        return [msgspec.structs.replace(cost, pss_mb=pss_mb(self.pid(cost.relay))) for cost in costs]

    def _plan(self) -> list[str]:
        """Gives every relay its address, and returns the names of this machine's."""
        layout, hosts, index = self.layout, self.layout.hosts, {s.id: i for i, s in enumerate(self.scenario.relays)}
        try:
            machines = [socket.gethostbyname(host) for host in hosts.addresses] if hosts else ["127.0.0.1"]
        except (OSError, UnicodeError) as error:
            raise EmulatorError(f"--hosts: cannot find one of them: {error}") from error
        here, placed = (
            hosts.index if hosts else 0,
            place(self.scenario, len(machines), hosts.without_senders if hosts else 0),
        )
        names = [site.id for site in self.scenario.relays if placed[site.id] == here and not site.plain]
        check_room(len(names), sum(isinstance(e, Start) and placed[e.home] == here for e in self.scenario.events))
        base_port = find_ports(layout.base_port, [index[name] for name in names], machines[here], layout.host)
        self._addresses = {name: (machines[placed[name]], base_port + i) for name, i in index.items()}
        return names

    def _prepare_folder(self) -> None:
        try:
            self.folder.mkdir(parents=True, exist_ok=True)
            (self.folder / "changes.json").unlink(missing_ok=True)
            keys = read_keys(self.layout.hosts.key_file) if self.layout.hosts else [secrets.token_bytes(32)]
            for name, secret in (("mesh.key", "\n".join(key.hex() for key in keys)), ("api.token", self.token)):
                if secret is not None:
                    (self.folder / name).touch(0o600)
                    (self.folder / name).write_text(secret + "\n")
        except (OSError, ConfigError) as error:
            raise EmulatorError(f"cannot prepare {self.folder}: {error}") from error

    def _config(self, name: str, location: Location | None) -> Config:
        host, port = self._addresses[name]
        return Config(
            name=name,
            key_file=self.folder / "mesh.key",
            data_dir=self.folder / f"relay-{quote(name, safe='')}",
            one_disk=True,
            location=location,
            radio=EmulatedSettings(port, host, **msgspec.structs.asdict(self.scenario.control)),
            api=ApiSettings(self.layout.host, port, self.folder / "api.token" if self.token else None),
        )

    async def _launch(self, order: Order) -> None:
        relay = self._relays[order.relay]
        relay.earlier_cpu_s += cpu_s(relay.pid) if relay.pid else 0
        changes = len(self._changes)
        relay.pid = await relay.nursery.launch(order)
        self.conditions.crashed.discard(order.relay)
        if changes != len(self._changes):
            self._send_news([order.relay])

    def _crash(self, name: str) -> None:
        relay = self._relays[name]
        if name not in self.conditions.crashed:
            os.kill(relay.pid, signal.SIGKILL)
            self.conditions.crashed.add(name)
            self.conditions.paused.discard(name)
            relay.old_disk = relay.history.old(self.now()) if relay.history else {}

    def _border(self, side: Iterable[str]) -> set[str]:
        """Those that a partition touches. Waking a whole valley at once would starve it, and stall every stream."""
        inside, scripts = set(side), self.world.scripts
        return {a for a in self.relays if any((a in inside) != (b in inside) for b in scripts[a].reach)}

    def _soon(self) -> float:
        return max(0, self.now()) + NOTICE_S

    def _change(self, change: Change, concerned: Iterable[str]) -> None:
        self._changes.append(change)
        draft = self.world.changes_file.with_suffix(".new")
        draft.write_bytes(msgspec.json.encode(self._changes))
        draft.replace(self.world.changes_file)
        self._send_news(concerned)

    def _send_news(self, names: Iterable[str]) -> None:
        for name in set(names) - self.conditions.crashed:
            with suppress(ProcessLookupError):
                os.kill(self.pid(name), NEWS)

    def _end_processes(self) -> None:
        for nursery in self._nurseries:
            nursery.dismiss()
        for nursery in self._nurseries:
            nursery.wait()
