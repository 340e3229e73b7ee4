"""Ubiquiti's figures, read from a real agent on loopback."""

import asyncio
import socket
from ipaddress import ip_address
from itertools import count
from threading import Thread

import pytest

from airfare.telemetry import snmp
from airfare.telemetry.polling import read
from airfare.telemetry.readings import Peer, Unreadable
from airfare.telemetry.settings import Make, PolledRadio
from airfare.telemetry.snmp import SnmpSource
from tests.daemon.rooftops import wait_for
from tests.telemetry.agent import SNMPD, Agent, airmax

pytestmark = [pytest.mark.realtime, pytest.mark.skipif(not SNMPD.exists(), reason="`make snmpd` installs the agent")]


@pytest.fixture
def agent(tmp_path):
    with socket.socket(type=socket.SOCK_DGRAM) as free:
        free.bind(("127.0.0.1", 0))
        agent = Agent(tmp_path, *free.getsockname())
    with agent.running():
        wait_for(agent.is_up)
        yield agent


def readings(agent, kind, *spells):
    async def read_each():
        source, found = SnmpSource(PolledRadio("north", kind, agent.url, agent.credentials_file)), []
        for values in spells:
            agent.say(values)
            found.append(await read(source))
        return found

    return asyncio.run(read_each())


def test_a_sector_gives_each_stations_capacity_through_a_fade_and_after_one_has_left(agent):
    stations = [(f"10.64.{number}.1", 100_000 + number) for number in range(20)]
    faded = [(address, 9000) for address, _ in stations]
    dry, wet, fewer = readings(agent, Make.AIRMAX, airmax(*stations), airmax(*faded), airmax(*faded[:-1]))
    assert dry.peers == tuple(Peer(ip_address(address), kbps, kbps) for address, kbps in stations)
    assert (dry.airtime, dry.mhz) == (0.5, 5200) and dry.pulse != wet.pulse
    assert [each.down_kbps for each in wet.peers] == [9000] * 20 and len(fewer.peers) == 19


@pytest.mark.parametrize(
    "values",
    [
        {"10.1.4.1.3.2.0.0.0.0.1": 70_000, "10.1.4.1.4.2.0.0.0.0.1": 30_000, "10.1.2.2.0": 5840},
        {"3.2.1.6.1": 70_000_000, "3.2.1.5.1": 30_000_000, "3.1.1.5.1": 5840},
    ],
    ids=["ltu", "in bits"],
)
def test_either_family_of_airfiber_gives_a_capacity_for_each_direction(agent, values):
    [reading] = readings(agent, Make.AIRFIBER, values)
    assert (reading.peers, reading.mhz) == ((Peer(None, 70_000, 30_000),), 5840)


def test_a_lost_datagram_costs_neither_a_walk_nor_a_poll(agent):
    def forward(near, far):
        for number in count():
            request, asker = near.recvfrom(2000)
            if not request:
                return
            if number not in (1, 13):
                far.send(request)
                near.sendto(far.recv(2000), asker)

    values = airmax(("10.64.1.1", 9000))
    with socket.socket(type=socket.SOCK_DGRAM) as near, socket.socket(type=socket.SOCK_DGRAM) as far:
        near.bind(("127.0.0.1", 0))
        far.connect(("127.0.0.1", int(agent.url.rpartition(":")[2])))
        agent.url = "snmp://{}:{}".format(*near.getsockname())
        (forwarding := Thread(target=forward, args=(near, far))).start()
        try:
            found = readings(agent, Make.AIRMAX, values, values)
        finally:
            near.sendto(b"", near.getsockname())
            forwarding.join()
    assert [each.peers[0].down_kbps for each in found] == [9000, 9000]


def test_a_capacity_of_nothing_or_less_is_no_figure(agent):
    [reading] = readings(agent, Make.AIRMAX, airmax(("0.0.0.0", 0), ("10.64.1.1", -8)))
    assert reading.peers == (Peer(None, None, None), Peer(ip_address("10.64.1.1"), None, None))


def test_a_radio_of_another_kind_and_a_wrong_community_are_each_named(agent):
    with pytest.raises(Unreadable, match="is not of the kind airfiber"):
        readings(agent, Make.AIRFIBER, airmax(("10.64.1.1", 9000)))
    agent.credentials_file.write_text("a-mistyped-secret")
    with pytest.raises(Unreadable, match="Check its address and its community") as refusal:
        readings(agent, Make.AIRMAX, airmax(("10.64.1.1", 9000)))
    assert "secret" not in str(refusal.value)


def test_stations_that_come_back_after_the_slowest_are_found_at_the_next_poll(agent):
    stations = [("10.64.1.1", 6000), ("10.64.2.1", 90_000), ("10.64.3.1", 90_000)]
    found = readings(agent, Make.AIRMAX, airmax(*stations), airmax(stations[0]), airmax(*stations))
    assert [len(each.peers) for each in found] == [3, 1, 3]


def test_a_sectors_columns_are_walked_side_by_side(agent, monkeypatch):
    async def walk_once_all_have_begun(*arguments, walk=snmp._walk):
        async with asyncio.timeout(5):
            await all_columns.wait()
        return await walk(*arguments)

    all_columns = asyncio.Barrier(6)
    monkeypatch.setattr(snmp, "_walk", walk_once_all_have_begun)
    assert len(readings(agent, Make.AIRMAX, airmax(("10.64.1.1", 9000)))[0].peers) == 1
