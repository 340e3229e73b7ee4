"""The pace of a sector whose capacity file and whose relays in reach do not agree."""

import asyncio
from ipaddress import ip_address

import pytest
from msgspec.structs import replace

from airfare.radio.discovery import Discovery, Self
from airfare.radio.frames import FrameKind
from airfare.radio.linux.address_book import AddressBook
from airfare.radio.linux.datapath.receivers import Received
from airfare.radio.linux.fences import Fences
from airfare.radio.linux.interface import Interface, PlainRouter
from airfare.radio.linux.kernel import Device, KernelRoute
from airfare.radio.linux.shaping.carried import Carried
from airfare.radio.settings import InterfaceSettings

KEYS, NOW = [bytes(32)], 6
ADDRESSES = {name: ip_address(f"fe80::{number}") for number, name in enumerate(("gw", "farm", "hill"), 1)}
MACS = {name: address.packed[-6:] for name, address in ADDRESSES.items()}


def sector(folder, figures, *in_reach):
    (path := folder / "mbps").write_text(figures)
    ours = Interface("gw", InterfaceSettings("eth0", channel=36, capacity_file=path, learn=False), KEYS, True)
    ours.address_book = AddressBook(folder / "relays")
    ours.note_device(Device(1, True, True, 1500, MACS["gw"], (ADDRESSES["gw"],)))
    others = {name: Discovery(name, KEYS) for name in in_reach}
    for now in range(NOW):
        beacons = [each.payload for each in ours.look_around(now, {}) if each.kind == FrameKind.BEACON]
        for name, theirs in others.items():
            for beacon in beacons:
                theirs.hear(now, ADDRESSES["gw"].packed, beacon)
            address = ADDRESSES[name].packed
            ours.neighbourhood.discovery.hear(now, address, theirs.beacon(now, Self(name, 36, MACS[name], (address,))))
        asyncio.run(ours.measure(now))
    ours.look_around(NOW, {})
    return ours


def test_a_router_whose_relay_has_stopped_keeps_its_figure_while_a_route_leads_through_it(tmp_path):
    interface = sector(tmp_path, "farm 40\nhill 4", "hill")
    interface.mesh_ways = {KernelRoute(1, ADDRESSES[name]) for name in ("farm", "hill")}
    assert interface.pace_kbps() == 40_000
    interface.mesh_ways = {KernelRoute(1, ADDRESSES["hill"])}
    assert interface.pace_kbps() == 4000


def fence_beside_a_base_layer(interface, sent_kbps):
    async def read(*_):
        has_read.set()
        return Received({MACS[name]: kbps for name, kbps in sent_kbps.items()})

    async def count_once():
        counting = asyncio.create_task(fences.keep_counting(read))
        await asyncio.wait([asyncio.create_task(has_read.wait())], timeout=1)
        counting.cancel()

    fences, has_read = Fences([interface]), asyncio.Event()
    fences.note({"farm": Carried(reserved_kbps=1000, fragile=1)})
    fences.pace(NOW, interface)
    asyncio.run(count_once())
    return fences.pace(NOW, interface)[0]


def test_an_idle_neighbour_with_no_figure_leaves_the_fence_up(tmp_path):
    assert fence_beside_a_base_layer(sector(tmp_path, "farm 9", "farm", "hill"), {"farm": 9000, "hill": 10}) <= 9000


def test_a_busy_neighbour_with_no_figure_is_not_held_to_anothers(tmp_path):
    assert fence_beside_a_base_layer(sector(tmp_path, "farm 9", "farm", "hill"), {"farm": 1000, "hill": 5000}) is None


def test_a_router_whose_relay_has_stopped_keeps_its_figure_beside_a_base_layer(tmp_path):
    def fence(*in_reach, **sent_kbps):
        interface = sector(tmp_path, "farm 4\nhill 40", *in_reach)
        interface.mesh_ways = {KernelRoute(1, ADDRESSES[name]) for name in ("farm", "hill")}
        return fence_beside_a_base_layer(interface, sent_kbps)

    assert 4000 < 0.9 * fence("farm", "hill", hill=30_000) < fence("farm", hill=30_000) <= 40_000
    assert fence("farm", farm=4000) <= 4000


def test_a_link_has_its_figure_once_a_reload_has_turned_learning_off(tmp_path):
    interface, kbps = sector(tmp_path, "farm 10", "farm"), []
    for learn in True, False:
        interface.configure(replace(interface.settings, learn=learn), True)
        interface.look_around(NOW, {})
        kbps.append(interface.links()["farm"].kbps)
    assert kbps[0] < kbps[1] == 10_000


def test_a_tail_through_a_stopped_relays_router_has_that_relays_figure_and_waits_for_it(tmp_path):
    interface = sector(tmp_path, "farm 3\n50", "farm")
    interface.look_around(100, {})
    interface.note_plain_routers({"tail": PlainRouter("via farm", KernelRoute(1, ADDRESSES["farm"]))})
    assert interface.awaits_figure("tail") and not interface.neighbours
    asyncio.run(interface.measure(100))
    assert interface.first_hop("tail", is_shaped=False).kbps == 3000 and not interface.awaits_figure("tail")


def test_a_tail_has_the_figure_of_a_relay_that_stopped_before_this_one_started(tmp_path):
    asyncio.run(sector(tmp_path, "farm 3", "farm").address_book.save())
    interface = sector(tmp_path, "farm 3")
    interface.note_plain_routers({"tail": PlainRouter("via farm", KernelRoute(1, ADDRESSES["farm"]))})
    asyncio.run(interface.measure(100))
    assert interface.first_hop("tail", is_shaped=False).kbps == 3000


@pytest.mark.parametrize("saved", [b"", b"\x81\xc4\x01a\xa1\xff", bytes(40)])
def test_a_router_with_no_figure_slows_nobody_and_is_counted_whatever_was_saved(tmp_path, saved):
    (tmp_path / "relays").write_bytes(saved)
    interface = sector(tmp_path, "farm 30")
    interface.note_plain_routers({"tail": PlainRouter("via hill", KernelRoute(1, ADDRESSES["hill"]))})
    asyncio.run(interface.measure(100))
    assert interface.first_hop("tail", is_shaped=False).kbps > 1e6
    assert interface.unlisted_routers() == {"via hill"}


def test_a_stopped_relays_own_address_is_reached_through_its_router(tmp_path):
    interface, on_link = sector(tmp_path, "farm 3", "farm"), KernelRoute(1, None)
    interface.look_around(100, {})
    assert interface.first_way(on_link, ADDRESSES["farm"]).gateway == ADDRESSES["farm"]
    assert interface.first_way(on_link, ADDRESSES["hill"]) == on_link


def test_a_slow_router_whose_relay_has_stopped_is_fenced_by_its_own_figure(tmp_path):
    running = sector(tmp_path, figures := "farm 10\nhill 5\nfast 40", "farm", "hill")
    asyncio.run(running.address_book.save())
    interface = sector(tmp_path, figures, "farm")
    interface.mesh_ways = {KernelRoute(1, ADDRESSES[name]) for name in ("farm", "hill")}
    before, after = (fence_beside_a_base_layer(each, {"hill": 20_000}) for each in (running, interface))
    assert 0.9 * before < after <= 5000


@pytest.mark.parametrize("others", ["50", "farm 50"])
def test_a_routers_own_line_comes_before_that_of_its_former_relay(tmp_path, others):
    interface = sector(tmp_path, f"{others}\nvia farm 3", "farm")
    interface.look_around(100, {})
    interface.note_plain_routers({"tail": PlainRouter("via farm", KernelRoute(1, ADDRESSES["farm"]))})
    asyncio.run(interface.measure(100))
    assert interface.first_hop("tail", is_shaped=False).kbps == 3000


@pytest.mark.xfail(strict=True, reason="a link has one channel")
def test_a_gap_between_two_radios_is_booked_on_the_one_by_which_it_arrives_too():
    interface = Interface("gw", InterfaceSettings("eth0", channel=149, mbps=5), KEYS, True)
    interface.far_relays = {"farm": Self("farm", 36, b"", ())}
    link = interface.first_hop("farm", is_shaped=False)
    assert link.channel == 36 or link.shared_limits
