"""The routers' open bugs that have no place beside a passing test. See docs/known-issues.md."""

import pytest

from airfare.radio.capacity.estimator import LENT_CUTS
from airfare.radio.capacity.health import Strain
from airfare.radio.capacity.pressure import Pressure
from airfare.radio.linux.datapath.detour import lease_of
from airfare.radio.linux.datapath.htb import ByteFifo
from airfare.radio.linux.shaping.classes import OPEN, PLANS, STREAMS, Classes, Shaper, class_id
from airfare.radio.linux.shaping.lending import Loans
from airfare.radio.linux.shaping.throttle import Throttle
from tests.gate.test_firewall import send_ten
from tests.radio.linux.roofs import at_the_top
from tests.radio.linux.test_enforcer import applied, bench, matched

__all__ = ["bench"]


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


@pytest.mark.realtime
@open_bug("without the rules no packet can be told from another, and a dead relay must slow nobody")
def test_a_cap_holds_between_a_flush_of_the_firewall_and_the_relays_next_turn(bench):
    async def story(enforcer):
        enforcer.resume([matched("capped", 500, protocol="udp")])
        await applied(enforcer)
        await send_ten(traffic := bench.traffic())
        before = bench.sent_bytes(class_id(OPEN))
        bench.here.run("nft flush ruleset")
        for _ in range(10):
            traffic.send(0)
        assert bench.sent_bytes(class_id(OPEN)) < before + 10_000

    bench.run(story)


@open_bug("a saved lease begins anew when it is loaded")
def test_a_saved_detour_diverts_nothing_while_no_relay_runs():
    assert not lease_of(["lo"]).elements


@open_bug("a throttle cuts deeper than a lender")
def test_other_traffic_gives_up_no_more_than_a_borrower_when_the_air_queues():
    throttle = Throttle()
    throttle.note(Pressure.CONGESTED, 20_000)
    throttle.step(0, 10_000)
    assert throttle.kbps >= LENT_CUTS[Strain.CONGESTED] * 10_000
