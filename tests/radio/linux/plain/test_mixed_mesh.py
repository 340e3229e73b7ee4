"""Real relays among routers that run none. In a chain's description, a capital letter is a relay."""

import asyncio
import shutil
import signal
import time
from itertools import pairwise
from statistics import median

import msgspec
import pytest

from airfare.client import Sender
from airfare.model.stream import Borrowing, DeadEnd, Match, Result, State, Stream
from airfare.model.summary import Summary
from airfare.radio.discovery import HEARING_S
from tests.gate.test_fail_open import doctor, report
from tests.radio.linux.plain.chains import (
    GATE,
    chain,
    download,
    household,
    set_mbps,
    start_relays,
    stays,
    takes,
    viewer_at_the_end,
    watch,
)
from tests.radio.linux.roofs import LADDER, PATIENCE_S, TOP, at_the_top, start, stream, wait
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime


def block(namespace, hook, rule):
    namespace.feed(
        "nft -f -", ["table inet wall {", f"chain {hook} {{", f"type filter hook {hook} priority 0", rule, "}", "}"]
    )


def plain_links(roofs, name):
    return {each["name"]: each for each in roofs.status(name)["radio"]["plain_links"]}


async def base_delays_s(traffic, seconds):
    first = traffic.sent[0]
    await asyncio.sleep(seconds)
    numbers = range(first, traffic.sent[0])
    await asyncio.sleep(1)
    return traffic.delays_s(0, numbers)


def test_a_stream_crosses_two_gaps_and_ends_in_a_tail_to_a_viewer_that_answers_no_ping(roofs):
    chain(roofs, names := "AbcDeFg")
    host, address = household(roofs, "abcdefg", 7)
    host.set("ipv4/icmp_echo_ignore_all", 1)
    start_relays(roofs, names)

    async def story(_, sender):
        await until(lambda: takes(sender, "adf", tail=True) and sender.grant.kbps == TOP, "the whole path")
        assert sender.grant.tail == f"via {roofs['g'].v4} on to-g"
        assert await roofs.traffic(roofs["a"].namespace, host, address).layers_that_pass(4) == [0, 1, 2, 3]
        assert roofs.status("d")["neighbours"] == {"a": True, "f": True}
        assert "FAIL" not in doctor(roofs["f"]).replace("FAIL disk", "")

    watch(roofs, address, story)


def test_a_gap_is_found_over_ipv6_and_through_a_stateful_firewall(roofs):
    for a, b in pairwise("abc"):
        roofs.wire(a, b)
    for path in "abc", "cba":
        for here, there in pairwise(path):
            roofs[here].namespace.set("ipv6/conf/all/forwarding", 1)
            roofs[there].namespace.run(f"ip address add fe80::{there}/64 dev to-{here}")
            roofs[here].namespace.run(f"ip route add {roofs[path[-1]].v6} via fe80::{there} dev to-{there}")
    block(roofs["a"].namespace, "input", "ct state invalid drop")
    start_relays(roofs, "AbC")

    async def story(_, sender):
        assert takes(sender, "ac")

    watch(roofs, roofs["c"].v6, story)


def test_a_stream_follows_a_route_that_changes_inside_a_gap(roofs):
    """The relays c and d both lead to e. Only the plain router b knows which is taken."""
    chain(roofs, "abce"), roofs.wire("b", "d"), roofs.wire("d", "e")
    roofs.route("abd"), roofs.route("dba"), roofs.route("ed")
    _, address = household(roofs, "abce", 7)
    roofs.route("de", "10.64.7.0/24")
    start_relays(roofs, "ACDE")

    async def story(_, sender):
        assert takes(sender, "ace")
        roofs.route("bd", "10.64.7.0/24")
        await until(lambda: takes(sender, "ade"), "the new path", 10)

    watch(roofs, address, story)


@pytest.mark.parametrize("fault", [signal.SIGTERM, signal.SIGKILL], ids=lambda each: each.name)
def test_a_gap_whose_far_relay_dies_stalls_then_becomes_a_tail_and_is_a_gap_again_on_its_return(roofs, fault):
    address = viewer_at_the_end(roofs, "AbC")

    async def story(_, sender):
        assert takes(sender, "ac")
        roofs["c"].relay.send_signal(fault)
        await until(lambda: sender.grant.state is State.STALLED, "the stall", 4)
        await asyncio.sleep(3)
        assert sender.grant.state is State.STALLED
        await until(lambda: takes(sender, "a", tail=True), "the tail", PATIENCE_S)
        roofs["c"].start_relay()
        await until(lambda: takes(sender, "ac"), "the gap", PATIENCE_S)

    watch(roofs, address, story)


def test_a_stream_stays_stalled_while_the_whole_router_across_its_gap_is_dead(roofs):
    """The routes are static, so only the silence shows it. The relay is forgotten after 40 s."""
    address = viewer_at_the_end(roofs, "AbC")

    async def story(_, sender):
        roofs.crash("c")
        roofs["c"].namespace.run("tc qdisc replace dev to-b root pfifo limit 0")
        await until(lambda: sender.grant.state is State.STALLED, "the stall", 4)
        await stays(lambda: sender.grant.state is State.STALLED, 48)
        roofs["c"].namespace.run("tc qdisc del dev to-b root")
        roofs["c"].start_relay()
        await until(lambda: takes(sender, "ac"), "the gap", PATIENCE_S)

    watch(roofs, address, story)


def test_a_lone_gateway_stalls_a_stream_while_its_first_router_is_silent(roofs):
    address = viewer_at_the_end(roofs, "Abc")

    async def story(client, sender):
        assert takes(sender, "a", tail=True)
        roofs["b"].namespace.run("tc qdisc replace dev to-a root pfifo limit 0")
        await until(lambda: sender.grant.state is State.STALLED, "the stall", 4)
        refusal = await client.start(stream("film", address))
        assert (refusal.result, refusal.cause.dead_end) == (Result.REFUSED, DeadEnd.NO_RELAY)
        roofs["b"].namespace.run("tc qdisc del dev to-a root")
        await until(lambda: takes(sender, "a", tail=True), "its recovery", 6)

    watch(roofs, address, story)


def test_nothing_is_sent_toward_the_internet_even_after_a_route_is_withdrawn(roofs):
    """The plain gateway b counts whatever it is asked to forward."""
    chain(roofs, "abc")
    _, address = household(roofs, "abc", 7)
    roofs.route("abc", "default"), roofs.route("abc", "44.1.0.0/16")
    start_relays(roofs, "Abc")

    async def story(client, _):
        roofs["a"].namespace.run("ip route del 10.64.7.0/24")
        await asyncio.sleep(0.2)
        block(roofs["b"].namespace, "forward", "counter drop")
        async with at_the_top(client, "upload", "198.51.100.7") as upload, at_the_top(client, "peer", "44.1.0.7"):
            assert takes(upload, "a", tail=True)
            await asyncio.sleep(4)
        assert "counter packets 0 " in roofs["b"].namespace.run("nft list table inet wall")

    watch(roofs, address, story)


def test_doctor_names_a_far_relay_that_a_firewall_hides_and_pings_that_are_not_allowed(roofs):
    chain(roofs, "abc")
    _, address = household(roofs, "abc", 7)
    block(roofs["c"].namespace, "input", "udp dport 7401 drop")
    roofs["c"].namespace.set("ipv4/ping_group_range", "1 0")
    roofs["c"].start_relay()
    start_relays(roofs, "Ab")
    wait(lambda: roofs.status("c"), "c")

    async def story(client):
        assert (await client.start(stream("news", address))).result is not Result.OK
        await until(lambda: roofs.status("a")["radio"]["unheard_relays"] == [roofs["c"].v4], "the report")
        assert f"a relay at {roofs['c'].v4} answers no greeting" in doctor(roofs["a"])
        assert "ping_group_range" in doctor(roofs["c"])

    roofs.play("a", story)


@pytest.mark.parametrize("names", ["Abcd", "AbcD"], ids=["tail", "gap"])
def test_a_fade_between_two_plain_routers_is_learned_and_forgotten(roofs, names):
    """Two downloads would keep the faded link's queue at about half a second."""
    chain(roofs, names)
    homes = [household(roofs, "abcd", number) for number in (7, 8)]
    set_mbps(roofs, "b", "c", 30)
    start_relays(roofs, names)

    async def story(_, sender):
        news = roofs.traffic(roofs["a"].namespace, *homes[0])
        playing = asyncio.create_task(news.play(LADDER, lambda: sender.grant.kbps, catch_up_s=0.02))
        downloads = [download(roofs, *home) for home in homes]
        await asyncio.sleep(5)
        set_mbps(roofs, "b", "c", 10)
        await asyncio.sleep(8)
        delays_s, *rates = await asyncio.gather(base_delays_s(news, 15), *(each.kbps(15) for each in downloads))
        assert median(delays_s) < 0.04 and max(delays_s) < 0.4
        assert sum(rates) + sender.grant.kbps > 7500 and min(rates) > 0.7 * max(rates)
        assert [each["is_learned"] for each in plain_links(roofs, "a").values() if each["limit_kbps"]] == [True]
        set_mbps(roofs, "b", "c", 30)
        deadline = time.monotonic() + PATIENCE_S
        while sum(await asyncio.gather(*(each.kbps() for each in downloads))) + TOP < 24_000:
            assert time.monotonic() < deadline
        playing.cancel()

    watch(roofs, homes[0][1], story)


def test_a_full_link_on_one_branch_of_a_tail_slows_no_household_on_another(roofs):
    chain(roofs, "abc", settings=""), roofs.wire("b", "d"), roofs.route("dba")
    slow, fast = household(roofs, "abc", 7), household(roofs, "abd", 8)
    set_mbps(roofs, "b", "c", 4), set_mbps(roofs, "b", "d", 40)
    roofs["b"].namespace.run("tc qdisc add dev to-d parent 1:1 pfifo limit 60")
    roofs["a"].configure(GATE)
    start_relays(roofs, "A")
    roofs["a"].start_gate()

    async def story(_):
        downloads = download(roofs, *slow), download(roofs, *fast)
        await until(lambda: roofs.status("a")["gate"] and report(roofs)["managed"] == 2, "their streams", PATIENCE_S)
        slow_kbps, fast_kbps = await asyncio.gather(*(each.kbps(15) for each in downloads))
        assert slow_kbps > 0.85 * 4000 and fast_kbps > 0.85 * 40_000

    roofs.play("a", story)


def test_stated_tails_have_fences_and_admission_of_their_own_and_fail_open(roofs):
    chain(roofs, "abc"), roofs.wire("b", "d"), roofs.route("dba")
    north = [household(roofs, "abc", number) for number in (6, 7)]
    south = household(roofs, "abd", 8)
    for name, prefix, mbps in ("north", "10.64.6.0/23", 8), ("south", "10.64.8.0/24", 20):
        roofs["a"].configure(f'[[radio.plain_links]]\nname = "{name}"\nprefixes = ["{prefix}"]\nmbps = {mbps}')
    set_mbps(roofs, "b", "c", 40), set_mbps(roofs, "b", "d", 40)
    start_relays(roofs, "A")

    async def story(client):
        greedy = [download(roofs, *north[0], port) for port in range(440, 444)]
        downloads = *greedy, download(roofs, *north[1]), download(roofs, *south)
        await asyncio.sleep(4)
        *four, one, other = await asyncio.gather(*(each.kbps(8) for each in downloads))
        assert (sum(four), one, other) == pytest.approx((4000, 4000, 20_000), rel=0.15)

        large = ((6000, 80.0),)
        async with Sender(client, "first") as first, Sender(client, "elsewhere") as elsewhere:
            await start(first, stream("first", north[0][1], large))
            await start(elsewhere, stream("elsewhere", south[1], ((18_000, 80.0),)))
            assert (first.grant.tail, elsewhere.grant.tail) == ("north", "south")
            assert (await client.start(stream("second", north[1][1], large))).result is Result.REFUSED
        roofs.crash("a")
        await asyncio.sleep(5)
        assert await downloads[-1].kbps(3) > 30_000

    roofs.play("a", story)


def test_a_stated_limit_is_shown_by_every_tool_although_no_stream_crosses_its_link(roofs):
    chain(roofs, "abc")
    household(roofs, "abc", 7)
    roofs["a"].configure('[[radio.plain_links]]\nname = "north"\nprefixes = ["10.64.7.0/24"]\nmbps = 10')
    start_relays(roofs, "A")
    assert 'airfare_link_capacity_kbps{to="north"} 10000.0' in roofs.get("a", "/metrics")
    summary = msgspec.json.decode(roofs.get("a", "/v1/summary"), type=Summary)
    assert [(link.capacity_kbps, link.load) for link in summary.links if link.to == "north"] == [(10_000, None)]
    assert "north: it carries 10.0 Mbps, as configured" in doctor(roofs["a"])


def test_a_stated_tail_is_reloaded_and_measures_its_film_on_an_interface_that_keeps_its_own_queue(roofs):
    chain(roofs, "abc")
    host, address = household(roofs, "abc", 7)
    set_mbps(roofs, "a", "b", 40)
    start_relays(roofs, "A")
    roofs["a"].configure('[[radio.plain_links]]\nname = "north"\nprefixes = ["10.64.7.0/24"]\nmbps = 10')
    roofs["a"].relay.send_signal(signal.SIGHUP)

    async def story(client):
        async with Sender(client, "film") as sender:
            match = Match("tcp", destination_port=443, borrows=Borrowing.FIRST)
            await start(sender, Stream("film", address, LADDER, time.time(), match=match))
            await until(lambda: sender.grant.tail == "north", "the stated tail")
            film = download(roofs, host, address)
            await asyncio.sleep(3)
            assert await film.kbps(10) == pytest.approx(9500, rel=0.1)
            assert (await client.sessions())[0].delivered_kbps == pytest.approx(9500, rel=0.1)

    roofs.play("a", story)
    roofs["a"].relay.terminate()
    roofs["a"].relay.wait()
    assert "afp_" not in roofs["a"].namespace.run("ip link") and not roofs["a"].namespace.run("nft list ruleset")


@pytest.mark.parametrize("fault", ["a power cut on both sides", "the loss of the home's disk"])
def test_a_home_recovers_its_stream_with_the_copy_across_a_gap_after(roofs, fault):
    address = viewer_at_the_end(roofs, "AbC")

    async def story(_, sender):
        await until(lambda: roofs.status("a")["replicas"] == ["c"], "the replica")
        assert (await sender.cap(2000)).result is Result.OK
        for name in (victims := "ac" if "power" in fault else "a"):
            roofs.crash(name)
        if "disk" in fault:
            shutil.rmtree(roofs["a"].folder / "data")
        await until(lambda: sender.grant.state is State.STALLED, "the stall")
        for name in victims:
            roofs[name].start_relay()
        await until(lambda: takes(sender, "ac") and sender.grant.kbps == 2000, "its recovery")
        await until(lambda: roofs.status("a")["ready"], "the home to catch up")

    watch(roofs, address, story)


def test_a_relay_that_is_added_inside_a_gap_joins_the_path_and_the_far_relay_stays_a_replica(roofs):
    address = viewer_at_the_end(roofs, "AbC")

    async def story(_, sender):
        assert takes(sender, "ac")
        roofs["b"].start_relay()
        await until(lambda: takes(sender, "abc") and not sender.grant.gaps, "the new relay")
        await asyncio.sleep(HEARING_S + 5)
        await until(lambda: roofs.status("a")["replicas"] == ["b", "c"], "both replicas")
        assert takes(sender, "abc")

    watch(roofs, address, story)
