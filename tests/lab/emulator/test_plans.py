"""The parts of the emulator that need no process."""

import asyncio
import socket
from collections import Counter
from contextlib import closing

import pytest

from airfare.daemon.store import Store
from airfare.protocol.ports import Thin
from airfare_lab import record
from airfare_lab.air import scripts
from airfare_lab.emulator.conditions import Fade, amended_script
from airfare_lab.emulator.disks import DiskHistory, restore
from airfare_lab.emulator.layout import EmulatorError, check_room, find_ports, place
from airfare_lab.emulator.parts import add_faults, join
from airfare_lab.emulator.process import ThinNoter, World
from airfare_lab.generate import generate
from airfare_lab.scenario import Crash, Heal, Partition, Start, Stop
from tests.lab.simulator.probe import chain


def test_a_taken_port_is_reported_before_anything_starts():
    with socket.socket(type=socket.SOCK_DGRAM) as taken:
        taken.bind(("127.0.0.1", 0))
        port = taken.getsockname()[1]
        with pytest.raises(EmulatorError, match=f"UDP port {port}"):
            find_ports(port, [0], "127.0.0.1", "127.0.0.1")


def test_too_few_descriptors_or_too_little_memory_are_too(monkeypatch):
    with pytest.raises(EmulatorError, match="file descriptors"):
        check_room(1, 10**10)
    monkeypatch.setattr("airfare_lab.emulator.layout.RELAY_MB", 10**9)
    with pytest.raises(EmulatorError, match="memory"):
        check_room(1, 1)


def test_machines_get_even_shares_and_the_last_can_be_kept_free_of_senders():
    scenario = generate("evening", relays=60, streams=20, duration_s=30)
    placed = place(scenario, 4, without_senders=1)
    assert Counter(placed.values()) == dict.fromkeys(range(4), 15)
    assert all(placed[event.home] < 3 for event in scenario.events if isinstance(event, Start))


def test_a_relays_air_follows_changes_by_hand():
    scenario = chain(reroute_s=2)
    changes = [Fade(3, "b", "a", 0.4), Partition(5, ("c",)), Heal(9), Fade(10, "a", "b", 1)]
    script = amended_script(scenario, scripts(scenario)["b"], changes)
    assert [script.links["a"].kbps.at(t) for t in (2, 4, 11)] == [40_000, 16_000, 40_000]
    assert [script.reaches("c", t) for t in (4, 6, 10)] == [True, False, True]
    assert "c" not in script.routes.paths_from("b", script.routes.routing_at(8))


def test_an_old_disk_is_the_one_of_ten_seconds_before(tmp_path):
    async def run(store):
        for t in range(0, 30, 2):
            await store.write({"t": b"%d" % t})
            history.copy(t)

    history = DiskHistory(tmp_path)
    with closing(Store(tmp_path)) as store:
        store.load()
        asyncio.run(run(store))
    restore(tmp_path, history.old(30))
    with closing(Store(tmp_path)) as store:
        assert store.load() == {"t": b"20"}


def test_faults_that_happened_are_written_into_the_scenario_and_the_record():
    start, stop = Start(1, "s", "a", "c", "news"), Stop(9, "s")
    lines = join([[record.Request(1, 0), record.Request(9, 1), record.End(30)], [record.End(30.1)]])
    scenario, lines = add_faults(chain(start, stop), lines, [Crash(5, "b")])
    assert scenario.events == (start, Crash(5, "b"), stop)
    assert lines == [record.Request(1, 0), record.Fault(5, 1), record.Request(9, 2), record.End(30.1)]


def test_only_the_scenarios_own_streams_are_noted_as_thinned(tmp_path):
    with closing(World(chain(Start(1, "s1", "a", "c", "news")), {}, tmp_path, False)) as world:
        for stream in ("s1", "a viewer of the map"):
            ThinNoter(world, "b").thin(Thin("a", stream, "c", None, "c", 1, 500))
        assert [line.stream for line in world.notes()] == ["s1"]
