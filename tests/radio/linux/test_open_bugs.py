"""The routers' open bugs that have no place beside a passing test. See docs/known-issues.md."""

import pytest

from airfare.radio.linux.datapath.htb import ByteFifo
from airfare.radio.linux.drops import watching_rules
from airfare.radio.linux.shaping.classes import PLANS, STREAMS, Classes, Shaper
from airfare.radio.linux.shaping.lending import Loans
from tests.radio.linux.roofs import at_the_top


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.realtime
@open_bug("a route by an interface that is not listed looks like a LAN's")
def test_a_grant_says_so_if_it_ends_at_a_relay_that_does_not_list_its_onward_interface(roofs):
    roofs.wire("a", "b"), roofs.start()
    roofs["b"].namespace.join("to-c", roofs["c"].namespace, "to-b")
    roofs.route("abc")

    async def story(client):
        async with at_the_top(client, "news", roofs["c"].v4) as sender:
            assert sender.grant.tail

    roofs.play("a", story)


@open_bug("headers are taken to add 6%")
def test_a_sender_of_600_byte_payloads_gets_its_whole_grant():
    classes = Classes()
    classes.change({STREAMS.start: Shaper(1000, layered=True)}, [STREAMS.start], Loans())
    assert classes.tree[STREAMS.start].kbps >= 1000 * 642 / 600


@open_bug("HTB sends a whole offloaded packet in each turn")
def test_a_listed_household_with_a_weight_under_1_sends_no_more_than_its_turn():
    classes = Classes()
    classes.set_plan(PLANS.start, 50_000, 0.25)
    light = classes.tree[PLANS.start]
    assert isinstance(light.leaf, ByteFifo) and light.leaf.splits_above_bytes < 2 * light.quantum


@open_bug("destination NAT may change a packet's address after that, so its note would never be taken away")
def test_a_firewall_that_drops_before_routing_is_watched():
    assert any(chain.hook.startswith("prerouting") for chain in watching_rules().chains.values())
