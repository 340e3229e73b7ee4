"""A gateway with a trunk to each village's hub, and one roof behind each hub. Every relay is a real process."""

import asyncio
import json
import os
import secrets
import signal
import sys
import time
from contextlib import AbstractContextManager, ExitStack, nullcontext
from dataclasses import dataclass
from pathlib import Path

from airfare.cli.relay import FRUGAL
from airfare.model.stream import Match
from airfare_lab.harness.namespace import Namespace
from airfare_lab.harness.processes import Process, running
from benchmarks.fading import Fade

GATEWAY = "gateway"


@dataclass(frozen=True)
class Layout:
    mbps: list[float]  # of each village's two links
    fade: float  # the `spread` of their fades
    hop_ms: float  # of emulated links
    port: int  # of the gateway. Emulated relays take the ports after it
    gateway_module: str  # the program that runs the gateway's relay
    overlap: bool = False  # whether the Linux links' channels do


class Villages:
    """On emulated radios. The gateway has the first of this process's cores to itself."""

    def __init__(self, layout: Layout, folder: Path, stack: ExitStack) -> None:
        self.layout, self._folder, self._stack = layout, folder, stack
        self.pids: dict[str, int] = {}
        self._processes: dict[str, Process] = {}
        self._commands: dict[str, list[object]] = {}
        self._began_at = time.time()
        self._cores = sorted(os.sched_getaffinity(0))
        self._links = [
            (ends, mbps)
            for n, mbps in enumerate(layout.mbps)
            for ends in ((GATEWAY, f"hub{n}"), (f"hub{n}", f"roof{n}"))
        ]
        self.names = [GATEWAY, *(far for (_, far), _ in self._links)]
        (folder / "mesh.key").touch(0o600)
        (folder / "mesh.key").write_text(secrets.token_hex(32))
        self._start_relays()

    def viewer(self, village: int, number: int) -> tuple[str, Match | None]:
        """Returns the destination of a stream, and what picks out its packets."""
        return f"roof{village}.lan", None

    async def fade(self) -> None:
        """Emulated relays fade their own links."""

    async def kill(self, name: str, how: signal.Signals = signal.SIGKILL) -> None:
        self._processes[name].send_signal(how)
        while self._processes[name].poll() is None:
            await asyncio.sleep(0.01)

    async def restart(self, name: str) -> None:
        """Returns once its API listens."""
        with (self._folder / f"{name}.log").open() as log:
            log.seek(0, os.SEEK_END)
            self._run(name, self._commands[name])
            while " is up," not in log.read():
                assert self._processes[name].poll() is None, f"{name} has ended by itself"
                await asyncio.sleep(0.02)

    def data_dir(self, name: str) -> Path:
        return self._folder / name

    def _network_of(self, name: str) -> AbstractContextManager[None]:
        return nullcontext()

    def _start_relays(self) -> None:
        ports, hop_ms = {name: self.layout.port + n for n, name in enumerate(self.names)}, self.layout.hop_ms
        radios = {
            name: [f'kind = "emulated"\nport = {port}\nhop_delay_ms = {hop_ms}\njitter_ms = {hop_ms / 7}\nloss = 0.01']
            for name, port in ports.items()
        }
        for n, (ends, mbps) in enumerate(self._links):
            for near, far in ends, ends[::-1]:
                beyond = {GATEWAY: [f"roof{n // 2}"], f"roof{n // 2}": [GATEWAY]}.get(near, [])
                radios[near] += [
                    f'[radio.peers.{far}]\nhost = "127.0.0.1"\nport = {ports[far]}',
                    f"channel = {n + 1}\nmbps = {mbps}\nreaches = {json.dumps(beyond)}",
                ]
        for name, port in ports.items():
            self._start_relay(name, port, radios[name], self.layout.fade)

    def _start_relay(self, name: str, port: int, radio: list[str], fade: float) -> None:
        config, is_gateway = self._folder / f"{name}.toml", name == GATEWAY
        head = f'name = "{name}"\nkey_file = "mesh.key"\ndata_dir = "{name}"\n[api]\nport = {port}\n[radio]'
        config.write_text("\n".join([head, *radio]))
        module = self.layout.gateway_module if is_gateway else "benchmarks.fading"
        self._commands[name] = [sys.executable, "-m", module, config, self._began_at, fade]
        self._run(name, [*self._commands[name], "--trust-disk"])

    def _run(self, name: str, command: list[object]) -> None:
        os.sched_setaffinity(0, self._cores[:1] if name == GATEWAY else self._cores[1:])  # which the relay inherits
        with self._network_of(name):
            relay = running(command, self._folder / f"{name}.log", own_session=False, env=os.environ | FRUGAL)
            self._processes[name] = self._stack.enter_context(relay)
        self.pids[name] = self._processes[name].pid
        os.sched_setaffinity(0, self._cores[1:])


class LinuxVillages(Villages):
    """On the Linux radio and enforcer, in network namespaces. This process moves into the gateway's."""

    def viewer(self, village: int, number: int) -> tuple[str, Match | None]:
        return f"10.{100 + village}.{number // 250 % 250}.{number % 250 + 2}", Match("tcp")

    async def fade(self) -> None:
        fades = [Fade(n + 1, self._began_at, self.layout.fade) for n in range(len(self._links))]
        while True:
            for n, fade in enumerate(fades):
                if fade.changes_at <= time.time():
                    self._set_capacity(n, fade.factor(time.time()))
            await asyncio.sleep(0.1)

    def _set_capacity(self, link: int, factor: float) -> Path:
        draft = self._folder / "capacity"
        draft.write_text(f"{self._links[link][1] * factor:.1f}")
        return draft.replace(self._folder / f"capacity{link}")

    def _network_of(self, name: str) -> AbstractContextManager[None]:
        return self._spaces[name].entered()

    def _start_relays(self) -> None:
        spaces = self._spaces = {name: Namespace() for name in self.names}
        radios = {name: [f'kind = "linux"\nport = {self.layout.port}'] for name in self.names}
        for space in spaces.values():
            self._stack.callback(space.close)
            space.set("ipv4/ip_forward", 1)
        for n, ((near, far), _) in enumerate(self._links):
            spaces[near].join(f"mesh{n}", spaces[far], f"mesh{n}")
            for host, name in enumerate((near, far), 1):
                spaces[name].run(f"ip addr add 10.97.{n}.{host}/24 dev mesh{n}")
                radios[name] += [
                    f'[[radio.interfaces]]\nname = "mesh{n}"\nchannel = {n + 1 if self.layout.overlap else 32 + 4 * n}',
                    f'capacity_file = "{self._set_capacity(n, 1)}"\nlearn = false',
                ]
            spaces[near].run(f"ip route add 10.{100 + n // 2}.0.0/16 via 10.97.{n}.2")
        for n in range(len(self.layout.mbps)):
            roof = spaces[f"roof{n}"]
            roof.join("lan0", roof, "lan1")
            roof.run(f"ip addr add 10.{100 + n}.0.1/16 dev lan0")
        for name in spaces:
            self._start_relay(name, self.layout.port, radios[name], 0)
        self._stack.enter_context(spaces[GATEWAY].entered())
