"""Real relays: a stream whose packets no longer arrive is reported as stalled."""

import asyncio
import time

import pytest
from msgspec import UNSET

from airfare.model.stream import DeadEnd, Result, State
from airfare.model.words import grant_words
from airfare.radio.discovery import HEARING_S
from airfare.radio.frames import FrameKind
from tests.radio.linux.roofs import at_the_top, stream
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime


async def stays_stalled(sender, within_s):
    await until(lambda: sender.grant.state is State.STALLED, "the stall", within_s)
    for _ in range(150):
        await asyncio.sleep(0.02)
        assert (sender.grant.state, sender.grant.kbps) == (State.STALLED, 0), sender.grant


def configure_gateway(roofs, setting):
    config = roofs["g"].config
    config.write_text(config.read_text().replace('kind = "linux"', f'kind = "linux"\n{setting}'))


def behind_a_gateway(roofs, subnet, uplink):
    roofs.wire("a", "g"), roofs.wire("g", "c")
    _, viewer = roofs.household("c", subnet)
    roofs.route("agc", subnet)
    roofs.route("ag", "default")
    roofs["g"].namespace.join("ppp0", roofs.namespace(), "provider")
    roofs["g"].namespace.run(f"ip route add default {uplink}")
    configure_gateway(roofs, "mesh_prefixes = []")
    roofs.start()
    return viewer


def withdraw(roofs, subnet):
    """As the routing daemon would."""
    for name in "ag":
        roofs[name].namespace.run(f"ip route del {subnet}")


def test_a_stream_whose_route_is_lost_at_a_gateway_with_a_point_to_point_uplink_is_stalled(roofs):
    """PPPoE, WireGuard and LTE uplinks have `default dev ppp0`, with no gateway's address."""
    viewer = behind_a_gateway(roofs, "10.64.7.0/24", "dev ppp0")

    async def story(client):
        async with at_the_top(client, "news", viewer) as sender:
            assert sender.grant.path == ("a", "g", "c")
            withdraw(roofs, "10.64.7.0/24")
            await stays_stalled(sender, 6)

    roofs.play("a", story)


def test_a_stream_to_a_public_address_that_is_cut_off_stays_stalled_while_its_gateway_restarts(roofs):
    viewer = behind_a_gateway(roofs, "44.1.7.0/24", "via 192.0.2.1 dev ppp0 onlink")

    async def story(client):
        async with at_the_top(client, "news", viewer) as sender:
            saved = roofs["g"].folder / "data/mesh-prefixes"
            withdraw(roofs, "44.1.7.0/24")
            await stays_stalled(sender, 6)
            await until(saved.exists, "the prefix to be saved")
            roofs.crash("g")
            roofs["g"].start_relay()
            async with at_the_top(client, "upload", "9.9.9.9") as upload:
                assert upload.grant.path == ("a", "g")
            await stays_stalled(sender, 0)
            roofs.route("agc", "44.1.7.0/24")
            await until(lambda: sender.grant.state is State.ACTIVE, "it to resume")

    roofs.play("a", story)


def test_a_grant_says_so_if_it_ends_at_a_relay_that_does_not_list_its_onward_interface(roofs):
    roofs.wire("a", "b"), roofs.start()
    roofs["b"].namespace.join("to-c", roofs["c"].namespace, "to-b")
    roofs.route("abc")
    _, viewer = roofs.household("b", "10.64.7.0/24")
    roofs.route("ab", "10.64.7.0/24")

    async def story(client):
        async with at_the_top(client, "news", roofs["c"].v4) as far, at_the_top(client, "film", viewer) as near:
            assert (far.grant.beyond, near.grant.beyond) == (f"via {roofs['c'].v4} on to-c", UNSET)
            assert "no guarantee beyond b (via" in grant_words(far.grant)

    roofs.play("a", story)


def test_a_grant_for_an_address_on_the_internet_says_that_it_leaves_by_the_uplink(roofs):
    behind_a_gateway(roofs, "10.64.7.0/24", "dev ppp0")

    async def story(client):
        async with at_the_top(client, "news", "9.9.9.9") as sender:
            assert (sender.grant.path, sender.grant.beyond) == (("a", "g"), "via ppp0")

    roofs.play("a", story)


@pytest.mark.parametrize(
    ("setting", "upload", "dead_end"),
    [("", Result.REFUSED, DeadEnd.UNLISTED), ('mesh_prefixes = ["44.1.0.0/16"]', Result.OK, DeadEnd.NO_ROUTE)],
    ids=["by default", "told"],
)
def test_a_public_address_that_was_cut_off_before_the_gateways_first_start_is_refused(roofs, setting, upload, dead_end):
    """The relay of the household at 44.1.7.0/24 is switched off."""
    roofs.wire("a", "g")
    roofs.route("ag", "default")
    roofs["g"].namespace.join("ppp0", roofs.namespace(), "provider")
    roofs["g"].namespace.run("ip route add default dev ppp0")
    configure_gateway(roofs, setting)
    roofs.start()

    async def story(client):
        await until(lambda: roofs.status("a").get("neighbours"), "the gateway to be heard")
        assert (await client.start(stream("upload", "9.9.9.9"))).result is upload
        reply = await client.start(stream("news", "44.1.7.2"))
        assert (reply.result, reply.cause.dead_end) == (Result.REFUSED, dead_end)

    roofs.play("a", story)


@pytest.mark.parametrize("deaf", ["ab", "b"], ids=["both ways", "one way"])
def test_a_stream_is_stalled_when_the_one_of_two_links_that_it_uses_falls_silent(roofs, deaf):
    """Two relays share a fast link and a spare one. The route stays on the fast one, as a static route would."""
    roofs.wire("a", "b"), roofs.wire("a", "b", suffix="2")
    roofs.route("ab")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            for name in deaf:
                hook = f'type filter hook ingress device "{roofs[name].interfaces[0]}" priority 0; policy drop;'
                roofs[name].namespace.feed("nft -f -", [f"table netdev cut {{ chain cut {{ {hook} }}; }}"])
            began = time.monotonic()
            await until(lambda: sender.grant.state is State.STALLED, "the stall", 8)
            print(f"it stalled after {time.monotonic() - began:.2f} s")
            await asyncio.sleep(2)  # in case that was a busy machine's stall
            await stays_stalled(sender, began + 8 - time.monotonic())
            for name in deaf:
                roofs[name].namespace.run("nft delete table netdev cut")
            await until(lambda: sender.grant.state is State.ACTIVE, "it to resume")

    roofs.play("a", story)


def test_a_link_that_loses_its_multicasts_but_carries_unicasts_is_not_condemned_beside_a_clean_twin(roofs):
    """The stream's link loses all that is multicast, and every control datagram besides."""
    roofs.wire("a", "b"), roofs.wire("a", "b", suffix="2")
    roofs.route("ab")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            for rooftop in roofs.values():
                hook = f'type filter hook ingress device "{rooftop.interfaces[0]}" priority 0'
                rule = f"udp dport 7401 @th,64,8 <= {FrameKind.CONTROL:d} drop"
                rooftop.namespace.feed("nft -f -", [f"table netdev cut {{ chain cut {{ {hook}; {rule}; }}; }}"])
            await asyncio.sleep(4)
            await until(lambda: sender.grant.state is State.ACTIVE, "it to run", 20)

    roofs.play("a", story)


def test_a_link_that_loses_every_multicast_is_kept_for_good_beside_a_clean_twin(roofs):
    roofs.wire("a", "b"), roofs.wire("a", "b", suffix="2")
    roofs.route("ab")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            for rooftop in roofs.values():
                hook = f'type filter hook ingress device "{rooftop.interfaces[0]}" priority 0'
                rule = "ip6 daddr ff00::/8 udp dport 7401 drop"
                rooftop.namespace.feed("nft -f -", [f"table netdev cut {{ chain cut {{ {hook}; {rule}; }}; }}"])
            await asyncio.sleep(HEARING_S + 3)
            await until(lambda: sender.grant.state is State.ACTIVE, "it to run", 20)

    roofs.play("a", story)
