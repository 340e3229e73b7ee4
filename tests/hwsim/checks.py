"""Runs inside the guest that boot.sh starts: three 802.11s stations on mac80211_hwsim, routed as a chain."""

import asyncio
import contextlib
import json
import os
import platform
import re
import socket
import struct
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections import defaultdict
from pathlib import Path
from urllib.parse import urljoin

import pytest

from airfare.model.marks import DEMOTED_MARKS, MARKS
from airfare.radio.frames import NETWORK_CONTROL
from airfare.radio.linux import nl80211
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.rts import RtsSwitch
from airfare.radio.linux.shaping.demoter import TABLE, demotion
from airfare.radio.neighbourhood import RTS_THRESHOLD_BYTES
from airfare.radio.settings import InterfaceSettings
from airfare_lab.harness.namespace import Namespace
from airfare_lab.wifi.physics import priority_of
from tests.radio.linux.traffic import Traffic, until

KERNEL = tuple(int(part) for part in re.findall(r"\d+", platform.release())[:2])
SHOWS_QUEUES = KERNEL >= (6, 2)  # before that, hwsim's queues are out of mac80211's sight
BEST_EFFORT, BACKGROUND, VOICE = 0, 1, (6, 7)
LADDER = [[50, 55], [100, 70], [200, 82]]  # an emulated processor forwards little
PATIENCE_S = 90
RELAY_TOML = """
name = "r{number}"
key_file = "../mesh.key"
data_dir = "data"

[radio]
kind = "linux"

[[radio.interfaces]]
name = "wlan{number}"
"""


class Station:
    def __init__(self, number):
        self.number, self.interface, self.address = number, f"wlan{number}", f"192.0.2.{number + 1}"
        self.mac = bytes([2, 0, 0, 0, number, 0])
        self.namespace = Namespace()
        holder = self.namespace.spawn(["sleep", "infinity"], Path(os.devnull))
        subprocess.run(["iw", "phy", f"phy{number}", "set", "netns", str(holder.pid)], check=True)
        self.namespace.run(
            f"iw dev {self.interface} set type mp",
            f"ip link set {self.interface} up",
            f"iw dev {self.interface} mesh join valley freq 2437 HT20 mesh_fwding=0",
            f"ip address add {self.address}/24 dev {self.interface}",
        )
        self.namespace.set("ipv4/ip_forward", 1)
        for scope in "all", self.interface:
            self.namespace.set(f"ipv4/conf/{scope}/send_redirects", 0)

    def read(self):
        with self.namespace.entered():
            return nl80211.read(socket.if_nametoindex(self.interface))

    def rts_threshold(self):
        shown = re.search(r"RTS threshold: (\d+)", self.namespace.run(f"iw phy#{self.number} info"))
        return shown and int(shown[1])

    def start_relay(self, folder):
        folder.mkdir()
        (folder / "relay.toml").write_text(RELAY_TOML.format(number=self.number))
        command = [sys.executable, "-m", "airfare", "relay", "--config", folder / "relay.toml", "--trust-disk"]
        return self.namespace.spawn(command, folder / "relay.log")

    def ask(self, path, method="GET", body=None):
        """Empty until the relay answers with success."""
        request = urllib.request.Request(
            f"http://127.0.0.1:7400{path}", body and json.dumps(body).encode(), method=method
        )
        try:
            with self.namespace.entered(), urllib.request.urlopen(request, timeout=30) as response:
                return response.read().decode()
        except urllib.error.HTTPError as error:
            return self.ask(urljoin(path, error.headers["Location"]), method, body) if error.code == 307 else ""
        except OSError:
            return ""


class Monitor:
    """Sees every frame on the air."""

    def __init__(self):
        subprocess.run(["ip", "link", "set", "hwsim0", "up"], check=True)
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK, socket.htons(3))
        self._socket.bind(("hwsim0", 0))

    def priorities(self, sender):
        """The 802.11 priorities of the IPv4 packets that a station has sent since the last call, by mark."""
        found = defaultdict(set)
        with contextlib.suppress(BlockingIOError):
            while True:
                frame = self._socket.recv(4096)
                frame = frame[struct.unpack_from("<H", frame, 2)[0] :]  # past the radiotap header
                _, is_ipv4, packet = frame.partition(b"\xaa\xaa\3\0\0\0\x08\0")
                is_unicast_data = frame[0] == 0x88 and not frame[4] & 1
                if is_ipv4 and is_unicast_data and frame[10:16] == sender.mac:
                    found[packet[1] >> 2].add(frame[30] & 15)
        return found

    def close(self):
        self._socket.close()


def wait(condition, what):
    asyncio.run(until(condition, what, PATIENCE_S))


@pytest.fixture(scope="module")
def chain():
    first, middle, last = stations = [Station(number) for number in range(3)]
    first.namespace.run(f"ip route add {last.address} via {middle.address}")
    last.namespace.run(f"ip route add {first.address} via {middle.address}")
    peers = f"iw dev {middle.interface} station dump"
    wait(lambda: middle.namespace.run(peers).count("ESTAB") == 2, "the stations to peer")
    yield stations
    for station in stations:
        station.namespace.close()


@pytest.fixture
def traffic(chain):
    """From one end to the other, on a path that has been found."""
    first, _, last = chain
    with contextlib.closing(Traffic(first.namespace, last.namespace, last.address, 5000)) as traffic:
        wait(lambda: traffic.send(0) or traffic.arrivals(), "a packet to cross")
        yield traffic


def send_every_layer(traffic):
    before = len(traffic.arrivals())
    for layer in range(len(MARKS)):
        traffic.send(layer)
    wait(lambda: len(traffic.arrivals()) >= before + len(MARKS), "every layer to cross")


def wait_until_just_these_pass(traffic, layers):
    deadline = time.monotonic() + PATIENCE_S
    while (passed := asyncio.run(traffic.layers_that_pass(len(LADDER)))) != layers:
        assert time.monotonic() < deadline, f"layers {passed} pass"


def test_each_mark_takes_the_queue_that_the_simulated_air_gives_it(chain, traffic):
    first, middle, _ = chain
    with (
        contextlib.closing(Monitor()) as monitor,
        first.namespace.entered(),
        socket.socket(type=socket.SOCK_DGRAM) as out,
    ):
        seen = {}
        for mark in range(64):
            out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, mark << 2)
            out.sendto(b"mark", (middle.address, 9))
            wait(lambda mark=mark: seen.update(monitor.priorities(first)) or mark in seen, f"mark {mark}")
    assert seen == {mark: {priority_of(mark, before_linux_6_8=KERNEL < (6, 8))} for mark in range(64)}
    assert all(seen[mark] == {BEST_EFFORT} for mark in MARKS)
    assert all(seen[mark] == {BACKGROUND} for mark in DEMOTED_MARKS.values())
    assert seen[NETWORK_CONTROL] <= set(VOICE)


def test_the_reader_finds_the_channel_and_what_iw_finds_of_a_station(chain, traffic):
    first, middle, _ = chain
    wait(lambda: traffic.send(0) or middle.mac in first.read().expected_kbps, "an estimate")
    time.sleep(2)  # for rate control to take in the last packets
    shown = first.namespace.run(f"iw dev {first.interface} station get {middle.mac.hex(':')}")
    mbps = float(re.search(r"expected throughput:\s*([\d.]+)", shown)[1])
    assert first.read().channel == 6
    dbm = int(re.search(r"signal avg:\s*(-\d+)", shown)[1])
    assert first.read().signals_dbm[middle.mac] == pytest.approx(dbm, abs=1)
    assert first.read().expected_kbps[middle.mac] == pytest.approx(1000 * mbps, rel=0.05)


def test_a_stations_counters_count_its_video_where_the_driver_shows_its_queues(chain, traffic):
    first, middle, _ = chain
    before = first.read().counters.get(middle.mac)
    if not SHOWS_QUEUES:
        assert before is None
        return
    for _ in range(10):
        send_every_layer(traffic)
    after = first.read().counters[middle.mac]
    assert 10 * len(MARKS) <= after.acked - before.acked <= 12 * len(MARKS)
    assert (after.lost, after.backlog) == (before.lost, 0)
    assert after.bitrate_kbps >= 1000


def test_upper_layers_are_background_on_a_congested_hop_and_on_no_other(chain, traffic):
    first, middle, _ = chain
    for station, congested in (first, [first.interface]), (middle, []):
        with station.namespace.entered():
            asyncio.run(Table(TABLE).apply(demotion((station.interface,), frozenset(congested))))
    with contextlib.closing(Monitor()) as congested_hop, contextlib.closing(Monitor()) as next_hop:
        send_every_layer(traffic)
        demoted = {mark: {BACKGROUND} for mark in DEMOTED_MARKS.values()}
        assert congested_hop.priorities(first) == {MARKS[0]: {BEST_EFFORT}} | demoted
        assert next_hop.priorities(middle) == {mark: {BEST_EFFORT} for mark in MARKS}
    with first.namespace.entered():
        asyncio.run(Table(TABLE).remove())


def test_rts_is_turned_on_and_off_as_iw_shows_and_an_operators_threshold_is_left_alone(chain):
    first = chain[0]
    switch = RtsSwitch(InterfaceSettings(first.interface), observe_only=False)

    def threshold_after(wanted):
        with first.namespace.entered():
            switch.apply(0, socket.if_nametoindex(first.interface), wanted)
        return first.rts_threshold()

    assert [threshold_after(wanted) for wanted in (False, True, False)] == [None, RTS_THRESHOLD_BYTES, None]
    first.namespace.run("iw phy#0 set rts 500")
    assert [threshold_after(wanted) for wanted in (True, False)] == [500, 500]
    first.namespace.run("iw phy#0 set rts off")


@pytest.fixture
def relays(chain, tmp_path):
    """Their logs are shown if the test fails."""
    (tmp_path / "mesh.key").write_text(os.urandom(32).hex())
    (tmp_path / "mesh.key").chmod(0o600)
    first, _, last = chain
    for one, other in (first, last), (last, first):  # so that the two ends are hidden from each other
        one.namespace.run(f"iw dev {one.interface} station set {other.mac.hex(':')} plink_action block")
    for station in chain:
        station.start_relay(tmp_path / station.interface)
    yield chain
    for log in sorted(tmp_path.glob("*/relay.log")):
        print(log.read_text())


def test_real_relays_learn_their_links_choose_rts_and_hold_a_stream_to_its_grant(relays, traffic):
    first, _, last = relays
    wait(lambda: all(station.ask("/healthz") for station in relays), "the relays to be ready")

    def granted_kbps():
        return json.loads(first.ask("/v1/streams/news") or "{}").get("grant", {}).get("kbps")

    stream = {"to": last.address, "port": 5000, "ladder": LADDER}
    wait(lambda: first.ask("/v1/streams/news", "PUT", stream), "the start")
    wait(lambda: granted_kbps() == 200, "the top layer")
    wait_until_just_these_pass(traffic, [0, 1, 2])
    # The first sends to a radio that hears the last. The middle one hears everyone, and the last sends no stream.
    assert [station.rts_threshold() for station in relays] == [RTS_THRESHOLD_BYTES, None, None]
    wait(lambda: first.ask("/v1/streams/news/cap", "PUT", {"kbps": 100}), "the cap")
    wait_until_just_these_pass(traffic, [0, 1])

    metrics = dict(line.rsplit(" ", 1) for line in first.ask("/metrics").splitlines() if line.startswith("airfare"))
    assert float(metrics[f'airfare_enforcing{{interface="{first.interface}"}}']) == 1
    assert (
        0 < float(metrics['airfare_link_capacity_kbps{to="r1"}']) < float(metrics['airfare_link_guess_kbps{to="r1"}'])
    )
    shaped = first.interface if SHOWS_QUEUES else f"af_{first.interface}"
    wait(lambda: relays[1].mac.hex(":") in first.namespace.run(f"nft list map {TABLE} carriers"), "a beacon's address")
    assert "htb af:" in first.namespace.run(f"tc qdisc show dev {shaped}")
