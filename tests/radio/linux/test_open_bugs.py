"""The routers' open bugs that have no place beside a passing test. See docs/known-issues.md."""

import pytest

from airfare.model.stream import Grant, State, Stream
from airfare.radio.linux.datapath.htb import ByteFifo
from airfare.radio.linux.drops import watching_rules
from airfare.radio.linux.shaping.classes import PLANS, STREAMS, Classes, Shaper
from airfare.radio.linux.shaping.lending import Loans
from airfare.radio.linux.shaping.limits import Limits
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


@open_bug("each address that has sent the start stays a sender, since one machine may use several")
def test_whoever_gets_a_senders_old_address_does_not_get_its_grant():
    limits, camera, stranger, old, new = Limits(), b"camera", b"others", "10.64.1.2", "10.64.1.3"
    news = Stream("news", "10.0.0.2", ((500, 50.0),), 0, port=5004, asked_from=old, repeated_from=(new,))
    limits.grant(news, Grant("news", (1, 1), State.ACTIVE, 500))
    for holder in camera, stranger:
        limits.note_entrances({old: "lan", new: "lan"}, {old: holder, new: camera})
    assert all(flow.mac == camera for flow in limits.plan().rules if str(flow.source) == f"{old}/32")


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
