"""The life of one emulated relay: the daemon that a rooftop runs, on a scripted radio, with notes for the record."""

import asyncio
import ctypes
import fcntl
import os
import signal
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from multiprocessing.sharedctypes import RawArray, RawValue
from pathlib import Path

import msgspec
import uvloop

from airfare.daemon.config import Config
from airfare.daemon.logs import logging_at
from airfare.daemon.main import running
from airfare.daemon.shell import Shell, Tally
from airfare.model.status import SessionStatus
from airfare.protocol.ports import Survey, Thin
from airfare.radio.base import Enforcer
from airfare.radio.emulated import Address, EmulatedRadio
from airfare.radio.emulated_fences import EmulatedFences
from airfare.radio.script import Surveyor
from airfare.radio.settings import EmulatedSettings
from airfare_lab import record
from airfare_lab.air import scripts
from airfare_lab.emulator.conditions import Change, amended_script
from airfare_lab.scenario import Crash, Scenario, Start

NEWS = signal.SIGUSR1
"""Tells a relay that time 0 has been set, or that the air has been changed by hand."""
NOT_YET_S = 1e6  # how far off time 0 is until it is set
KEEP_NOTES_S = 0.5
LOG_FILE = "relay.log"


class World:
    """What the launcher and its relays share. It is made before they are forked."""

    def __init__(self, scenario: Scenario, addresses: Mapping[str, Address], folder: Path, exposed: bool) -> None:
        """An `exposed` machine may lose its power, so any relay on it may crash."""
        self.scenario, self.addresses = scenario, addresses
        self.scripts = scripts(scenario)
        self.doomed = frozenset(addresses if exposed else (e.relay for e in scenario.events if isinstance(e, Crash)))
        self.streams = frozenset(event.stream for event in scenario.events if isinstance(event, Start))
        self.changes_file = folder / "changes.json"
        self.index = {site.id: i for i, site in enumerate(scenario.relays)}
        self.tallies = RawArray(Tally, len(self.index))
        self.up = RawArray(ctypes.c_bool, len(self.index))
        self.listed_at = RawArray(ctypes.c_double, len(self.index))
        """When each relay last listed its streams. A listing is true then, and may be stale by the time it is read."""
        self.zero = RawValue(ctypes.c_double, time.monotonic() + NOT_YET_S)
        self._notes = os.memfd_create("notes")  # in memory, so that a busy disk never holds up a relay's loop
        fcntl.fcntl(self._notes, fcntl.F_SETFL, os.O_APPEND)
        self._notes_file = folder / "notes.jsonl"
        if exposed and self._notes_file.exists():
            os.write(self._notes, self._notes_file.read_bytes())

    def now(self) -> float:
        return time.monotonic() - float(self.zero.value)

    def stamp(self) -> float:
        return round(self.now(), 4)

    def note(self, line: record.Line) -> None:
        os.write(self._notes, record.encode([line]))

    def notes(self) -> list[record.Line]:
        return msgspec.json.Decoder(record.Line).decode_lines(self._whole_notes())

    async def keep_notes(self) -> None:
        """Runs for ever, syncing the notes to the disk, where they outlast a power cut."""

        def save() -> None:
            draft = self._notes_file.with_suffix(".new")
            with draft.open("wb", buffering=0) as file:
                file.write(self._whole_notes())
                os.fsync(file.fileno())
            draft.replace(self._notes_file)

        while True:
            await asyncio.to_thread(save)
            await asyncio.sleep(KEEP_NOTES_S)

    def close(self) -> None:
        os.close(self._notes)

    def _whole_notes(self) -> bytes:
        data = os.pread(self._notes, os.fstat(self._notes).st_size, 0)
        return data[: data.rfind(b"\n") + 1]


class ScriptedAir:
    def __init__(self, world: World, relay: str) -> None:
        self.relay, self._world, self._script = relay, world, world.scripts[relay]
        self._surveyor = Surveyor(self._script)

    def follow_changes(self) -> None:
        if self._world.changes_file.exists():
            changes = msgspec.json.decode(self._world.changes_file.read_bytes(), type=list[Change])
            self._script = amended_script(self._world.scenario, self._script, changes)
            self._surveyor.follow(self._script)

    def read(self) -> tuple[Survey | None, float]:
        survey = self._surveyor.read(self._world.now())
        return survey, max(0, self._surveyor.due - self._world.now())

    def next_hop(self, destination: str) -> str | None:
        return self._surveyor.next_hop(destination)

    def address(self, neighbour: str) -> Address | None:
        return self._world.addresses[neighbour] if self._script.reaches(neighbour, self._world.now()) else None

    def neighbour_apis(self) -> dict[str, str]:
        return {name: "{}:{}".format(*self._world.addresses[name]) for name in self._script.links}


@dataclass
class ThinNoter(Enforcer):
    world: World
    relay: str

    def thin(self, thin: Thin) -> None:
        if thin.stream in self.world.streams:  # People's own streams have no place in the record.
            self.world.note(record.Thin(self.world.stamp(), thin.stream, self.relay, thin.kbps))


def live(world: World, config: Config, *, founding: bool) -> None:
    """Runs in a process of its own, until that is killed."""
    with (config.data_dir / LOG_FILE).open("a") as log_file:
        os.dup2(log_file.fileno(), 1)
        os.dup2(log_file.fileno(), 2)
    with logging_at(config.log_level):
        uvloop.run(_run(world, config, founding))


async def _run(world: World, config: Config, founding: bool) -> None:
    def hear_news() -> None:
        air.follow_changes()
        radio.survey()

    assert isinstance(config.radio, EmulatedSettings)
    name, index = config.name, world.index[config.name]
    air = ScriptedAir(world, name)
    air.follow_changes()
    radio = EmulatedRadio(config.radio, air, EmulatedFences() if world.scenario.fences else None)
    async with running(config, radio, ThinNoter(world, name), world.tallies[index], trust_disk=founding) as shell:
        asyncio.get_running_loop().add_signal_handler(NEWS, hear_news)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [NEWS])
        _stamp_listings(world, shell)
        world.up[index] = True
        if not founding:
            world.note(record.Prices(world.stamp(), name, shell.loaded_price_total))
        if name in world.doomed:
            await _note_prices(world, shell)
        await shell.ended


def _stamp_listings(world: World, shell: Shell) -> None:
    def stamped() -> Iterator[SessionStatus]:
        world.listed_at[world.index[shell.name]] = world.stamp()
        return listing()

    listing = shell.listing
    shell.listing = stamped  # type: ignore[method-assign]


async def _note_prices(world: World, shell: Shell) -> None:
    while True:
        await asyncio.wait([shell.ended], timeout=1)
        if shell.ended.done():
            return
        if world.now() >= 0:
            world.note(record.Prices(world.stamp(), shell.name, shell.relay.price_total))
