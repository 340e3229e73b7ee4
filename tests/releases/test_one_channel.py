"""Relays of two versions on one real channel, where each overhears the multicasts that are meant for others."""

import os
import socket
from contextlib import ExitStack, closing

import pytest

from airfare.protocol.transport.datagram import format_of
from airfare.radio.frames import FrameKind
from airfare.radio.linux.wire import EVERYONE
from airfare_lab.harness.namespace import Namespace
from tests.daemon.rooftops import Rooftop, wait_for
from tests.radio.linux.namespaces import require
from tests.releases.next_version import FORMAT, NEXT_FORMAT, PROJECT, make_next_version

ADDRESSES = {"a": "10.0.0.1", "b": "10.0.0.2", "c": "10.0.0.3", "old": "10.0.0.4"}
CONFIG = """name = "{}"
key_file = "mesh.key"
data_dir = "disk"
[radio]
kind = "linux"
observe_only = true
interfaces = [{{name = "wlan0", channel = 36, mbps = 20, learn = false}}]
"""


def repeat_to_everyone(sender, receiver, count):
    """Multicasts copies of the next datagrams in the newer format that reach the receiver, as most are unicast."""
    with receiver.entered():
        tap = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_UDP)
    with tap, sender.entered(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as repeater:
        tap.settimeout(10)
        group, interface = socket.inet_ntop(socket.AF_INET6, EVERYONE), socket.if_nametoindex("wlan0")
        for _ in range(count):
            udp = tap.recv(2048)
            port, frame = int.from_bytes(udp[2:4]), udp[8:]
            if frame[0] == FrameKind.CONTROL and format_of(frame[1:]) == NEXT_FORMAT:
                repeater.sendto(frame, (group, port, 0, interface))


@pytest.mark.realtime
def test_an_old_relay_ignores_a_newer_format_that_it_overhears_and_shares_the_channel(tmp_path):
    def call(name, *request):
        with hosts[name].entered():
            return rooftops[name].call(*request)[1]

    def start(home, to):
        body = {"to": ADDRESSES[to], "ladder": [[500, 50], [4000, 90]]}
        wait_for(lambda: call(home, "PUT", "/v1/streams/film", body)["result"] == "ok", 60)

    require()
    next_version = make_next_version(tmp_path / "next")
    with ExitStack() as stack:
        air = stack.enter_context(closing(Namespace()))
        air.run("ip link add air type bridge", "ip link set air up")
        hosts = {name: stack.enter_context(closing(Namespace())) for name in ADDRESSES}
        rooftops = {name: Rooftop(tmp_path / name, 7400, CONFIG.format(name)) for name in ADDRESSES}
        for name, host in hosts.items():
            host.join("wlan0", air, f"to-{name}")
            air.run(f"ip link set to-{name} master air")
            host.run(f"ip address add {ADDRESSES[name]}/24 dev wlan0")
            source = PROJECT / "src" if name == "old" else next_version
            with host.entered():
                rooftops[name].start("--trust-disk", env=os.environ | {"PYTHONPATH": str(source)})
            stack.callback(rooftops[name].stop)

        expected = {"b": NEXT_FORMAT, "c": NEXT_FORMAT, "old": FORMAT}
        wait_for(lambda: call("a", "GET", "/v1/status")["formats"] == expected, 60)
        start("a", "b")
        start("b", "c")
        repeat_to_everyone(hosts["a"], hosts["b"], count=80)
        wait_for(lambda: call("old", "GET", "/v1/status")["dropped"].get("incompatible", 0) > 10, 60)
        assert call("old", "GET", "/v1/status")["unreadable"] == []

        start("old", "a")
        for home in "a", "b", "old":
            wait_for(lambda: call(home, "GET", "/v1/streams/film")["grant"]["kbps"] == 4000, 60)  # noqa: B023
