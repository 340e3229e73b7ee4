"""Runs inside the guest that boot.sh starts. Debian's kernels must answer questions about routes as ours does."""

import contextlib
import socket
from ipaddress import ip_address

import pytest

from airfare.model.stream import Packets
from airfare.radio.linux.forwarding import Entrance, Forwarding
from airfare.radio.linux.kernel import Kernel
from airfare.radio.linux.machine import read_machine
from airfare_lab.harness.namespace import Namespace


@pytest.fixture
def router():
    with contextlib.closing(Namespace()) as here, contextlib.closing(Namespace()) as there:
        here.set("ipv4/ip_forward", 1)
        here.set("ipv4/conf/all/rp_filter", 1)
        for net in 1, 2:
            here.join(f"mesh{net}", there, f"mesh{net}")
            here.run(f"ip address add 10.0.{net}.1/24 dev mesh{net}")
        with here.entered():
            yield here


def test_a_dummy_interface_delivers_nothing_and_a_gre_interface_is_a_tunnel(router):
    router.run("ip link add announced type dummy", "ip link add far type gre remote 10.0.1.2")
    machine = read_machine(["far", "mesh1"])
    assert machine.sinks == {1, socket.if_nametoindex("announced")}
    assert [device.is_tunnel for device in machine.devices] == [True, False]


def test_a_blackhole_is_told_from_a_source_that_the_reverse_path_filter_refuses(router):
    router.run("ip route add 10.7.0.0/16 via 10.0.2.2 table 20", "ip route add blackhole 10.8.0.0/16 table 20")
    router.run("ip route add default via 10.0.2.3", "ip rule add iif mesh1 lookup 20")
    entrance = Entrance(socket.if_nametoindex("mesh1"), [ip_address("10.0.1.2")])
    with contextlib.closing(Kernel()) as kernel:
        routed, dropped = (
            Forwarding(kernel, read_machine([]))
            .passing(ip_address(to), Packets(source="192.168.1.5"), entrance)
            .likeliest
            for to in ("10.7.0.1", "10.8.0.1")
        )
    assert ([str(way.gateway) for way in routed.ways], dropped) == (["10.0.2.2"], None)


def test_the_kernel_answers_about_a_packet_that_meets_a_rule_on_a_mark_a_tos_or_a_user(router):
    router.run("ip route add 10.7.0.0/16 via 10.0.1.2")
    for table, rule in enumerate(("fwmark 1", "tos 0x08", "uidrange 900-999"), 2):
        router.run(f"ip route add 10.7.0.0/16 via 10.0.2.{table} table {table}", f"ip rule add {rule} lookup {table}")
    with contextlib.closing(Kernel()) as kernel:
        outlook = Forwarding(kernel, read_machine([])).at_home(ip_address("10.7.0.1"), Packets())
    assert {str(fate.ways[0].gateway) for fate in outlook.fates} == {"10.0.1.2", "10.0.2.2", "10.0.2.3", "10.0.2.4"}
