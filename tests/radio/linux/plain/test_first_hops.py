"""The first hop of a gap or a tail: a shared channel, a link with no router, or a neighbour whose relay has stopped."""

import asyncio
import shutil
import signal

import pytest
from msgspec.structs import replace

from airfare.client import Sender
from airfare.model.marks import MARKS
from airfare.model.stream import DeadEnd, Result, State, Why
from airfare.model.words import cause_words
from tests.daemon.disks import mounted_disk
from tests.gate.test_fail_open import share_a_channel
from tests.radio.linux.plain.chains import (
    chain,
    download,
    household,
    start_relays,
    stays,
    takes,
    watch,
)
from tests.radio.linux.roofs import LADDER, PATIENCE_S, PORT, TOP, Marks, at_the_top, start, stream, wait, wall
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime


def test_a_tail_a_gap_and_a_neighbours_link_on_one_channel_share_its_airtime_and_its_fence(roofs):
    """A, B and the plain router p share 20 Mbps. Behind p are a household and the relay C."""
    share_a_channel(roofs, "abp", "learn = false")
    chain(roofs, "pc")
    host, address = household(roofs, "p", 7)
    a, b, c, p = (roofs[name] for name in "abcp")
    for here, there, to in (a, b, b.v4), (b, a, a.v4), (p, a, a.v4), (a, p, c.v4), (a, p, "10.64.7.0/24"):
        here.namespace.run(f"ip route replace {to} via {there.v4} dev wlan0 onlink")
    roofs.route("cp", a.v4)
    start_relays(roofs, "ABC")
    large = ((7000, 80.0),)

    async def story(client):
        async with Sender(client, "near") as near, Sender(client, "far") as far:
            await start(near, stream("near", b.v4, large)), await start(far, stream("far", c.v4, large))
            await until(lambda: takes(far, "ac"), "the gap")
            refusal = await client.start(stream("third", address, large))
            assert (refusal.result, refusal.cause.why, refusal.cause.group.channel) == (Result.REFUSED, Why.FULL, 36)
            await near.stop(), await far.stop()
        async with at_the_top(client, "news", address):
            news = roofs.traffic(a.namespace, host, address)
            playing = asyncio.create_task(news.play(LADDER, lambda: TOP))
            await asyncio.sleep(2)
            upload = download(roofs, a.namespace, a.v4, source="b")
            assert await upload.kbps(8) > 10_000
            playing.cancel()
            await asyncio.sleep(1)
            assert not news.lost(0, range(news.sent[0]))

    roofs.play("a", story)


def test_a_lone_gateway_takes_a_tails_first_hop_from_its_capacity_file(roofs):
    (figure := roofs.folder / "mbps").write_text("20\n")
    chain(roofs, "ab", f'capacity_file = "{figure}"')
    _, address = household(roofs, "ab", 7)
    start_relays(roofs, "A")

    async def story(_, sender):
        figure.write_text("3\n")
        await until(lambda: sender.grant.kbps == 2000, "the cut", 3)

    watch(roofs, address, story)


@pytest.mark.parametrize("relays", ["Ab", "AbC"], ids=["a tail", "a gap"])
def test_a_link_with_no_figure_takes_no_stream_until_it_has_one(roofs, relays):
    (figure := roofs.folder / "mbps").write_text("")
    chain(roofs, relays, f'capacity_file = "{figure}"')
    _, address = household(roofs, relays.lower(), 7)
    start_relays(roofs, relays)

    async def story(client):
        for name, ladder in ("gigabit", ((1_000_000, 90.0),)), ("news", LADDER):
            refusal = await client.start(stream(name, address, ladder))
            assert (refusal.result, refusal.cause.dead_end) == (Result.REFUSED, DeadEnd.NO_CAPACITY)
            assert "give `mbps`" in cause_words(refusal.cause)
        figure.write_text("20\n")
        await start(client, stream("film", address))
        assert (await client.start(stream("large", address, ((1_000_000, 90.0),)))).cause.why is Why.FULL

    roofs.play("a", story)


def test_a_lone_gateway_serves_a_stated_tail_whose_viewers_are_on_its_own_link(roofs):
    _, address = roofs.household("a", "10.64.7.0/24")
    roofs["a"].add("lan7", "mbps = 100")
    roofs["a"].configure('[[radio.plain_links]]\nname = "bridged"\nprefixes = ["10.64.7.0/24"]')
    start_relays(roofs, "A")

    async def story(client, sender):
        assert sender.grant.tail == "bridged"
        assert (await client.start(stream("nobody", "10.64.7.99"))).result is Result.REFUSED

    watch(roofs, address, story)


def test_a_lone_gateway_confirms_nothing_on_one_disk_and_with_a_second_outlasts_the_loss_of_the_first(roofs):
    chain(roofs, "ab")
    _, address = household(roofs, "ab", 7)
    gateway, settings = roofs["a"], roofs["a"].config.read_text()
    gateway.config.write_text(settings.replace("one_disk = true", ""))
    start_relays(roofs, "A")
    wait(lambda: "one_disk" in (roofs.status("a")["trouble"] or ""), "the relay to say what it lacks")

    async def change(client):
        await start(client, stream("news", address))
        assert (await client.cap("news", 2000)).result is Result.OK

    with mounted_disk() as second_disk:
        gateway.config.write_text(settings.replace("one_disk = true", f'second_data_dir = "{second_disk}"'))
        gateway.relay.kill(), gateway.relay.wait()
        start_relays(roofs, "A")
        roofs.play("a", change)
        gateway.relay.kill(), gateway.relay.wait()
        shutil.rmtree(gateway.folder / "data")
        start_relays(roofs, "A")
        assert roofs.play("a", lambda client: client.session("news")).cap == 2000
        gateway.relay.kill(), gateway.relay.wait()


def test_a_neighbour_whose_relay_stays_stopped_stalls_its_streams_and_then_becomes_a_gap(roofs):
    chain(roofs, "abc")
    start_relays(roofs, "ABC")

    async def story(_, sender):
        await until(lambda: takes(sender, "abc"), "the whole path")
        roofs.crash("b")
        await until(lambda: sender.grant.state is State.STALLED, "the stall", 4)
        await asyncio.sleep(25)
        assert sender.grant.state is State.STALLED
        await until(lambda: takes(sender, "ac") and sender.grant.gaps, "the gap", PATIENCE_S)
        roofs["b"].start_relay()
        await until(lambda: takes(sender, "abc"), "its return", PATIENCE_S)

    watch(roofs, roofs["c"].v4, story)


def test_a_stream_across_a_gap_runs_on_while_the_mesh_key_is_changed(roofs):
    chain(roofs, "abc")
    start_relays(roofs, "AbC")
    old, new = (roofs.folder / "mesh.key").read_text(), "5a" * 32

    async def story(_, sender):
        version = sender.grant.version
        for keys in (old, new), (new, old), (new,):
            (roofs.folder / "mesh.key").write_text("\n".join(keys))
            for name in "ac":
                roofs[name].relay.send_signal(signal.SIGHUP)
                await asyncio.sleep(3.5)
        assert takes(sender, "ac") and sender.grant.version == version

    watch(roofs, roofs["c"].v4, story)


def test_a_router_that_answers_no_ping_is_no_longer_reported_once_its_relay_is_heard(roofs):
    chain(roofs, "ab")
    roofs["b"].namespace.set("ipv4/icmp_echo_ignore_all", 1)
    roofs["a"].start_relay()
    wait(lambda: f'"silent_routers":["{roofs["b"].v4}"]' in roofs.get("a", "/v1/status"), "the report")
    start_relays(roofs, "B")
    wait(lambda: roofs.status("a")["neighbours"].get("b"), "the neighbour")
    assert not roofs.status("a")["radio"].get("silent_routers")


def only_one_fits(roofs, first, second):
    large = ((3000, 80.0),)

    async def story(client):
        async with Sender(client, "first") as sender:
            await start(sender, stream("first", roofs[first].v4, large))
            refusal = await client.start(stream("second", roofs[second].v4, large))
            assert (refusal.result, refusal.cause.why) == (Result.REFUSED, Why.FULL)
            assert sender.grant.state is State.ACTIVE

    roofs.play("a", story)


@pytest.mark.parametrize("medium", ["channel = 149\nlearn = false", ""], ids=["a radio", "a cable"])
@pytest.mark.parametrize("ends", ["bc", "cd", "cp"], ids=["neighbour and gap", "two gaps", "gap and tail"])
def test_all_that_leaves_by_one_interface_shares_it_whatever_the_far_relays_have(roofs, medium, ends):
    """A, B and the plain router p share 5 Mbps. Behind p are C, on a lower channel, and D, on a cable."""
    roofs.share("abp", "mesh0", f"mbps = 5\n{medium}")
    chain(roofs, "pc", "mbps = 20\nchannel = 36\nlearn = false"), chain(roofs, "pd")
    chain(roofs, "ce"), chain(roofs, "de")  # so that they become ready
    for here, there, to in "abb", "baa", "paa", "app", "apc", "apd":
        roofs[here].namespace.run(f"ip route replace {roofs[to].v4} via {roofs[there].v4} dev mesh0 onlink")
    roofs.route("cp", roofs["a"].v4), roofs.route("dp", roofs["a"].v4)
    start_relays(roofs, "ABCDE")
    only_one_fits(roofs, *ends)


def test_a_route_through_a_plain_router_is_not_given_the_capacity_of_an_unused_direct_link(roofs):
    chain(roofs, "apb", "mbps = 5")
    roofs.wire("a", "b")
    start_relays(roofs, "AB")
    only_one_fits(roofs, "b", "b")


@pytest.mark.parametrize("gap", ["is left the other way round", "clears marks"])
def test_a_stream_keeps_the_base_layers_mark_beyond_a_gap_that(roofs, gap):
    chain(roofs, "apbc"), chain(roofs, "ad")
    if gap == "clears marks":
        wall(roofs["p"].namespace, "forward priority 0", "ip dscp set 0")
    else:
        roofs.wire("a", "q"), roofs.wire("q", "b")
        roofs.route("bqa")
    start_relays(roofs, "ABCD")

    async def story(client):
        async with at_the_top(client, "news", roofs["c"].v4):
            ends = roofs["a"].namespace, roofs["c"].namespace, roofs["c"].v4
            await Marks(roofs.stack, *ends, PORT).comes_to_keep(MARKS[0])
            assert await Marks(roofs.stack, *ends, PORT + 1).arriving(MARKS[0]) == [0]

    roofs.play("a", story)


def test_a_gap_that_leaves_by_a_wire_shares_the_radio_by_which_it_arrives(roofs):
    """A has a cable to the plain router p, which shares 5 Mbps with B and C."""
    roofs.share("pbc", "mesh0", "mbps = 5\nchannel = 36\nlearn = false")
    chain(roofs, "ap", "mbps = 5"), chain(roofs, "ad")
    for here, there, to in "pbb", "bpa", "cbb", "bcc":
        roofs[here].namespace.run(f"ip route replace {roofs[to].v4} via {roofs[there].v4} dev mesh0 onlink")
    roofs.route("ap", roofs["b"].v4)
    start_relays(roofs, "ABCD")
    large = stream("large", roofs["b"].v4, ((3000, 80.0),))
    roofs.play("c", lambda client: start(client, large))
    assert roofs.play("a", lambda client: client.start(large)).cause.why is Why.FULL


@pytest.mark.parametrize("first_way", ["direct", "another gap"])
def test_a_start_by_a_slow_gap_is_refused_if_it_would_preempt_a_stream_on_another_way_to_that_relay(roofs, first_way):
    chain(roofs, "apb", "mbps = 2"), chain(roofs, "ab" if first_way == "direct" else "aqb")
    chain(roofs, "ad"), chain(roofs, "be")
    _, address = household(roofs, "apb", 7)
    start_relays(roofs, "ADBE")

    async def story(client):
        async with Sender(client, "first") as sender:
            await start(sender, stream("first", roofs["b"].v4, ((5000, 80.0),)))
            second = asyncio.create_task(client.start(stream("second", address, ((300, 50.0),))))
            await stays(lambda: sender.grant.state is not State.PREEMPTED, 4)
            assert (reply := await second).cause and reply.cause.dead_end is DeadEnd.MULTIPATH, reply

    roofs.play("a", story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its packets count as passing through, with no grant")
def test_a_stream_whose_sender_reaches_its_home_through_a_plain_router_is_protected_or_refused(roofs):
    chain(roofs, "pab")
    start_relays(roofs, "AB")
    news = replace(stream("news", roofs["b"].v4), source=roofs["p"].v4)

    async def story(client):
        if (await client.start(news)).result is Result.OK:
            await asyncio.sleep(1)
            marks = Marks(roofs.stack, roofs["p"].namespace, roofs["b"].namespace, roofs["b"].v4, PORT)
            assert await marks.arriving(MARKS[0]) == [MARKS[0]]

    roofs.play("a", story)
