"""Which silent relays across gaps are still called."""

import asyncio
from ipaddress import ip_address
from unittest import mock

import pytest

from airfare.radio.discovery import Self
from airfare.radio.linux.kernel import KernelRoute
from airfare.radio.linux.plain.gaps import Gaps
from airfare.radio.settings import InterfaceSettings

GATEWAY, FIRST_ROUTER = ip_address("10.0.0.1"), ip_address("10.0.1.1")


def started(path, is_default, holders=()):
    """It has one mesh interface, by which its route to the gateway leaves."""
    interface = mock.Mock(index=1, says=lambda: Self("farm", 36, bytes(6), ()), holders=holders)
    interface.settings = InterfaceSettings("wlan0")
    entry = mock.Mock(is_default=is_default, all_ways=lambda _: [KernelRoute(1, FIRST_ROUTER)])
    greetings, wire = mock.Mock(relay_at=lambda _: None, hear=lambda *_: None), mock.Mock()
    gaps = Gaps(greetings, [interface], mock.Mock(entry=lambda _: entry), wire, path)
    gaps.own_addresses = {(interface, 4): ip_address("10.0.1.2")}
    return gaps, wire


@pytest.mark.parametrize("answered_by_default_route", [True, False])
def test_a_default_route_is_taken_toward_a_silent_relay_only_if_it_answered_by_one(tmp_path, answered_by_default_route):
    gaps, _ = started(tmp_path / "relays", answered_by_default_route)
    gaps.greetings.relay_at = lambda address: mock.Mock(address=address)
    gaps.hear(0, GATEWAY, b"")
    for each in gaps.saved, gaps.by_default_route:
        asyncio.run(each.save())
    gaps, wire = started(tmp_path / "relays", is_default=True)
    gaps.greet_all(3600)
    assert wire.send_across.called == answered_by_default_route


@pytest.mark.parametrize("neighbour", [FIRST_ROUTER, GATEWAY])
def test_a_far_relay_is_greeted_through_a_neighbour_unless_it_is_that_neighbour(tmp_path, neighbour):
    (tmp_path / "relays").write_text(str(GATEWAY))
    gaps, wire = started(tmp_path / "relays", is_default=False, holders={neighbour.packed: "mill"})
    gaps.greet_all(0)
    assert wire.send_across.called == (neighbour != GATEWAY)
