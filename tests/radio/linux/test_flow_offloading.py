"""A relay whose rules a flowtable bypasses says that it does not shape.

Not every kernel has flowtables, so its answer is built here, as linux/netfilter/nf_tables.h describes it.
"""

import contextlib

import pytest

from airfare.radio.linux import obstacles as module
from airfare.radio.linux.datapath.nftables import offloaded_devices
from airfare.radio.linux.datapath.stacking import stacked_on
from airfare.radio.linux.netlink import NETFILTER, ROUTE, Netlink, attribute, text, u32
from tests.radio.linux.test_enforcer import bench
from tests.radio.linux.traffic import until

__all__ = ["bench"]
pytestmark = pytest.mark.realtime

NFT_MSG_GETFLOWTABLE = 0x0A17


def flowtable(*devices):
    hook = u32(1, 0) + u32(2, 0) + attribute(3, b"".join(text(1, each) for each in devices))
    return bytes([1, 0, 0, 0]) + text(1, "fw4") + text(2, "ft") + attribute(3, hook)


def test_a_kernel_with_no_flowtable_lists_none(namespace):
    with namespace().entered(), contextlib.closing(Netlink(NETFILTER)) as netlink:
        assert offloaded_devices(netlink) == set()


def test_the_interfaces_above_a_device_are_found_through_bridges_and_virtual_lans(namespace):
    router = namespace()
    router.run("ip link add eth1 type veth peer name eth2", "ip link add eth1.5 link eth1 type macvlan")
    router.run("ip link add br-mesh type bridge", "ip link set eth1.5 master br-mesh")
    with router.entered(), contextlib.closing(Netlink(ROUTE)) as netlink:
        assert stacked_on({"eth1"}, netlink) == {"eth1", "eth1.5", "br-mesh"}
        assert stacked_on({"eth2"}, netlink) == {"eth2"}


@pytest.mark.parametrize("listed", ["mesh0", "port"])
def test_a_relay_shapes_only_while_no_mesh_interface_is_in_a_flowtable(bench, monkeypatch, caplog, listed):
    def dump(netlink, kind, *rest, real=Netlink.dump):
        return list(flowtables) if kind == NFT_MSG_GETFLOWTABLE else real(netlink, kind, *rest)

    async def story(enforcer):
        assert not enforcer.shapes and not enforcer.clears_marks
        assert "on mesh0, since it is in a flowtable" in caplog.text
        flowtables.pop()
        bench.here.run("nft add table inet fw4")
        await until(lambda: enforcer.shapes and enforcer.clears_marks, "it to shape")

    flowtables = [flowtable("lan", "wan"), flowtable("wan", listed)]
    above = {"port": {"mesh0"}}  # The bench's interface is no bridge, so the test above covers the real look-up.
    monkeypatch.setattr(module, "stacked_on", lambda names, _: {*names}.union(*(above.get(n, ()) for n in names)))
    monkeypatch.setattr(Netlink, "dump", dump)
    bench.run(story)
