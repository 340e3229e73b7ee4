"""What the ledger costs in round trips, syncs, bytes and waiting."""

from collections import Counter

import pytest

from airfare.model.stream import NEW_NUMBER, Cap, Refresh, Result, Start, State, Stop, Stream
from airfare.protocol.ports import Send, Write
from airfare_lab.scenario import Control, Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import REMEMBER_S, crash, listing, play, restart, star
from tests.protocol.meshes import ask, link, mesh, wait


def tiny(name, to="x", **more):
    return Start(Stream(name, to, ((1, 50.0), (2, 60.0)), asked_at=1), **more)


def ledger_writes(simulation):
    """Returns a counter that gets, for each relay, the keys of ledgers that it writes from now on."""
    keys = Counter()

    def count(host, output):
        if isinstance(output, Write):
            keys.update(host.name for key in output.changes if key.startswith("copy/"))

    simulation.watch(count)
    return keys


def test_a_cap_takes_one_round_trip_and_one_key_on_the_home_and_on_each_replica():
    simulation = play(star("xyzvwd"))
    simulation.run_until(1)
    ask(simulation, "h", *(tiny(f"s{n}") for n in range(50)))
    wait(simulation, 20)
    keys, asked_at = ledger_writes(simulation), simulation.now
    assert ask(simulation, "h", Cap("s7", 1)).result is Result.OK
    assert simulation.now - asked_at < 2 * (0.15 + 0.02) + 0.05
    wait(simulation, 5)
    assert keys == dict.fromkeys("hxyzvw", 1)


def test_a_restart_with_its_disk_rewrites_no_stream():
    simulation = play(star("xyz", Crash(30, "h"), Restart(31, "h")))
    simulation.run_until(1)
    ask(simulation, "h", *(tiny(f"s{n}") for n in range(50)))
    simulation.run_until(30.5)
    keys = ledger_writes(simulation)
    assert len(listing(simulation, 55)) == 50
    assert max(keys.values()) <= 3


@pytest.mark.parametrize("disk", ["kept", "empty"])
@pytest.mark.parametrize("survivor", "xd", ids=["a replica", "another neighbour"])
def test_after_a_power_cut_one_live_neighbour_saves_a_start_with_a_new_name_within_5_s(survivor, disk):
    links = [link(f"h{name}", 90 - n, channel=n + 1) for n, name in enumerate("xyzvwd")]
    faults = *crash(10, "hxyzvwd"), Restart(11, "h", disk), Restart(11, survivor)
    simulation = Simulation(mesh(links, *faults))
    simulation.run_until(11.01)
    keys = []
    simulation.watch(
        lambda host, output: isinstance(output, Write) and keys.extend((host.name, k) for k in output.changes)
    )
    simulation.hosts["h"].ask(tiny("fresh", survivor, new_name=True), lambda _: None)
    simulation.run_until(16)
    assert simulation.relay("h").status().replicas == (survivor,)
    if disk == "kept":  # With an empty one, admission waits for the airtime that the dead may have been using.
        assert {name for name, key in keys if "/row/" in key} == {"h", survivor}


@pytest.mark.parametrize("restarts_at", [[300], [100, 200, 300, 400, 500]])
def test_a_restart_does_not_give_a_stop_ten_more_minutes(restarts_at):
    faults = [each for t in restarts_at for each in (*crash(t, "h"), *restart(t + 1, "h"))]
    simulation = play(star("xyz", *faults, duration_s=2000))
    simulation.run_until(1)
    ask(simulation, "h", tiny("s"))
    ask(simulation, "h", Stop("s"))
    simulation.run_until(REMEMBER_S)
    assert ask(simulation, "h", tiny("s")).grant.state is State.STOPPED
    simulation.run_until(REMEMBER_S + 15 + 60 * len(restarts_at))
    assert ask(simulation, "h", tiny("s")).grant.state is State.ACTIVE


def test_a_home_with_a_steady_stream_syncs_its_ledger_once_in_five_minutes():
    simulation = Simulation(star("xyz", duration_s=700))
    simulation.run_until(1)
    ask(simulation, "h", tiny("s"))
    ask(simulation, "h", Refresh("s"))
    simulation.run_until(60)
    before = {name: host.disk.syncs for name, host in simulation.hosts.items()}
    simulation.run_until(660)
    assert {name: host.disk.syncs - before[name] for name, host in simulation.hosts.items()} == {
        "h": 2, "x": 0, "y": 0, "z": 0
    }  # fmt: skip


@pytest.mark.slow
def test_a_hub_with_528_neighbours_keeps_its_streams_on_seven_and_recovers_them_from_an_empty_disk():
    names = [f"roof{n:03}" for n in range(528)]
    links = [link(("h", name), channel=1 + n % 12) for n, name in enumerate(names)]
    simulation = Simulation(mesh(links, Crash(10, "h"), Restart(11, "h", "empty"), control=Control(2, 1)))
    simulation.run_until(1)
    assert ask(simulation, "h", tiny("s", names[0])).result is Result.OK
    assert listing(simulation, 20) == {"s": None}
    sizes = Counter(sum(key.startswith("copy/h/") for key in simulation.hosts[name].disk.saved) for name in names)
    assert sum(count for size, count in sizes.items() if size > 2) == 7


@pytest.mark.parametrize("number", [None, NEW_NUMBER], ids=["plain", "numbered"])
def test_when_most_replicas_have_died_a_start_with_a_new_name_is_answered_within_5_s(number):
    links = [link(f"h{name}", ((0, 90), (10, 90 * (name == "x"))), channel=n + 1) for n, name in enumerate("xyzvw")]
    simulation = Simulation(mesh(links, *crash(10, "yzvw")))
    simulation.run_until(10.2)
    while (reply := ask(simulation, "h", tiny("fresh", new_name=True, number=number))).number:
        number = reply.number
    assert (reply.result, simulation.now < 15.2) == (Result.OK, True)


def test_a_start_that_is_saved_on_replicas_which_have_just_died_unnoticed_is_answered_within_10_s():
    links = [link(f"h{name}", 90, channel=n + 1) for n, name in enumerate("xyzvw")]
    simulation = Simulation(mesh(links, *crash(10, "yzvw")))
    simulation.run_until(10.2)
    assert ask(simulation, "h", tiny("fresh", new_name=True)).result is Result.OK


def test_a_former_replica_is_told_of_each_forgotten_stream_only_once():
    """Every other stream stays, so that the ranges of the forgotten ones cannot merge."""
    simulation = play(star("xyzvwd", Crash(0.5, "y"), Restart(20, "y"), duration_s=2000))
    simulation.run_until(1)
    ask(simulation, "h", *(tiny(f"s{n}") for n in range(200)))
    simulation.run_until(30)
    assert "d" not in simulation.relay("h").status().replicas
    ask(simulation, "h", *(Stop(f"s{n}") for n in range(0, 198, 2)))
    wait(simulation, 30)
    ask(simulation, "h", Stop("s198"))
    wait(simulation, REMEMBER_S - 10)
    sent = []
    simulation.watch(lambda _, output: isinstance(output, Send) and "d" in output.to and sent.append(output.datagram))
    wait(simulation, 30)
    assert max(map(len, sent)) < 150
    assert sum("/row/" in key for key in simulation.hosts["d"].disk.saved) == 100
