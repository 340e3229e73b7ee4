import contextlib
import math
import socket
import time
from ipaddress import ip_address

import pytest

from airfare.radio.linux.netlink import ROUTE, Netlink
from airfare.radio.linux.presence import probe
from tests.radio.linux.roofs import wait

pytestmark = pytest.mark.realtime
MAC = "02:00:00:00:00:02"


@pytest.mark.parametrize(("subnet", "suffix"), [("10.77.0.", "/24"), ("fe80::", "/64 nodad")], ids=["ARP", "NDP"])
def test_a_probe_finds_a_router_anew_and_leaves_a_static_entry_alone(namespace, subnet, suffix):
    near, far = namespace(), namespace()
    near.join("to-far", far, "to-near")
    far.run(f"ip link set to-near address {MAC}", f"ip address add {subnet}2{suffix} dev to-near")
    entry = f"ip neighbour replace {subnet}2 dev to-far lladdr {MAC} nud"
    near.run(f"ip address add {subnet}1{suffix} dev to-far", f"{entry} stale")
    with near.entered(), contextlib.closing(Netlink(ROUTE)) as netlink:
        question = socket.if_nametoindex("to-far"), ip_address(f"{subnet}2"), netlink
        later = time.monotonic() + 1
        wait(lambda: probe(*question) > later, "a fresh answer")
        near.run(f"{entry} permanent")
        assert probe(*question) == -math.inf
    assert "PERMANENT" in near.run("ip neighbour")
