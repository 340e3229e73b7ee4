"""A download that no stream covers, on the channel of an app's stream.

a - b    c - d - household, where all four hear each other, and take turns in one queue that knows no priorities
"""

import asyncio
import contextlib
import signal
import time

import pytest

from airfare.client import Client, Sender
from airfare.model.stream import Borrowing, Match, State, Stream
from airfare_lab.packets.rooftop import API
from tests.gate.test_evening import eventually
from tests.gate.test_fail_open import FREED_S, UNSHAPED_KBPS, share_a_channel
from tests.radio.linux.roofs import LADDER, PATIENCE_S, TOP, at_the_top, start, stream
from tests.radio.linux.traffic import PAYLOAD_BYTES, Download, until

pytestmark = pytest.mark.realtime

RADIO_PACKETS = 420  # a quarter of a second
SETTLE_S, WATCH_S = 6, 15
HEAVY = ((12_000, 50.0),)


def village(roofs, settings="", packets=RADIO_PACKETS, figures_at_c=""):
    """Returns servers behind a and c, and a function that starts a download from one, over ten connections.

    A server on the rooftop itself would never fill the queue, since Linux limits what a local connection has in it.
    """
    share_a_channel(roofs, "abcd", settings, packets)
    if figures_at_c:
        (figures := roofs.folder / "mbps").write_text(figures_at_c)
        config = roofs["c"].config
        config.write_text(config.read_text().replace("mbps = 20", f'capacity_file = "{figures}"'))
    host, address = roofs.household("d", subnet := "10.64.8.0/24")
    lans = {"a": "10.64.1.0/24", "c": "10.64.3.0/24"}
    servers = {name: roofs.household(name, lan)[0] for name, lan in lans.items()}
    ways = {roofs[name].v4: name for name in "abcd"} | {lan: name for name, lan in lans.items()} | {subnet: "d"}
    for here in "abcd":
        for prefix, there in ways.items():
            if there != here:
                roofs[here].namespace.run(f"ip route add {prefix} via {roofs[there].v4} dev wlan0 onlink")
    roofs.start()

    def download(source):
        connections = (Download(servers[source], host, address, port, b"cubic") for port in range(443, 453))
        downloads = [roofs.stack.enter_context(contextlib.closing(each)) for each in connections]

        async def kbps(seconds):
            return sum(await asyncio.gather(*(each.kbps(seconds) for each in downloads)))

        return kbps

    return servers, download


def film(to, base_kbps):
    match = Match("tcp", destination_port=7480, borrows=Borrowing.FIRST)
    return Stream("film", to, ((base_kbps, 50.0),), time.time(), match=match)


@pytest.mark.parametrize("link", ["idle", "lent", "unpaced"])
def test_a_download_with_no_stream_costs_no_base_packet_once_it_has_been_noticed(roofs, link):
    """Its link has no stream, has only one that borrows, or is not paced, as that of a Wi-Fi card is not."""
    _, download = village(roofs, "pace = false" if link == "unpaced" else "")

    async def story(client):
        if link == "lent":
            with roofs["c"].namespace.entered():
                async with Client(API) as other:
                    await start(other, film(roofs["d"].v4, 500))
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            news = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
            playing = asyncio.create_task(news.play(LADDER, lambda: sender.grant.kbps))
            download_kbps = download("a" if link == "unpaced" else "c")
            await asyncio.sleep(SETTLE_S)
            first = news.sent[0]
            kbps = await download_kbps(WATCH_S)
            granted_kbps, last = sender.grant.kbps, news.sent[0]
            await asyncio.sleep(1)
            playing.cancel()
        early, lost = news.lost(0, range(first)), news.lost(0, range(first, last))
        print(f"{len(early)} and then {len(lost)} of {last - first} lost, at {granted_kbps} kbps beside {kbps:.0f}")
        assert last - first > 0.9 * WATCH_S * LADDER[0][0] * 125 / 1200 and not lost
        assert kbps >= 0.5 * (UNSHAPED_KBPS - TOP)

    roofs.play("a", story)


def test_a_download_with_no_stream_leaves_a_film_its_base_layer_and_is_freed_when_the_films_relay_dies(roofs):
    (servers, download), base_kbps = village(roofs), 6000

    async def story(client):
        async with Sender(client, "film") as sender:
            await start(sender, film(roofs["b"].v4, base_kbps))
            ends = servers["a"], roofs["b"].namespace, roofs["b"].v4
            with contextlib.closing(Download(*ends, 7480, b"cubic")) as watching:
                download_kbps = download("c")
                await asyncio.sleep(SETTLE_S)
                film_kbps, kbps = await asyncio.gather(watching.kbps(WATCH_S), download_kbps(WATCH_S))
        roofs["a"].relay.send_signal(signal.SIGKILL)
        await asyncio.sleep(FREED_S)
        freed_kbps = await download_kbps(3)
        print(f"the film had {film_kbps:.0f} kbps, and the download {kbps:.0f} and then {freed_kbps:.0f}")
        assert film_kbps >= 0.95 * base_kbps and kbps >= 0.045 * UNSHAPED_KBPS
        assert freed_kbps >= 0.9 * UNSHAPED_KBPS

    roofs.play("a", story)


def expect_no_loss_as_downloads_begin(roofs, gateways, settings, figures_at_c=""):
    """The queue holds a tenth of a second. No gateway has a stream for the downloads."""
    _, download = village(roofs, settings, 170, figures_at_c)

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            news = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
            playing = asyncio.create_task(news.play(LADDER, lambda: sender.grant.kbps))
            await asyncio.sleep(1)
            downloads = [download(source) for source in gateways]
            await asyncio.sleep(SETTLE_S)
            shares, last = await asyncio.gather(*(kbps(10) for kbps in downloads)), news.sent[0]
            await asyncio.sleep(1)
            playing.cancel()
        delays = sorted(news.delays_s(0, range(last)))
        print(f"{len(news.lost(0, range(last)))} of {last} lost, p95 {delays[last * 19 // 20]:.3f} s, beside {shares}")
        assert last > 700 and not news.lost(0, range(last))
        assert min(shares) >= 0.8 * (UNSHAPED_KBPS - TOP) / len(gateways)

    roofs.play("a", story)


@pytest.mark.parametrize("settings", ["", "learn = false"], ids=["learning", "not learning"])
@pytest.mark.parametrize("gateways", ["c", "ac"])
@pytest.mark.hungry
def test_downloads_that_begin_at_once_cost_no_base_packet_even_in_their_first_moment(roofs, gateways, settings):
    expect_no_loss_as_downloads_begin(roofs, gateways, settings)


def test_a_download_over_a_radios_slower_link_costs_no_base_packet(roofs):
    expect_no_loss_as_downloads_begin(roofs, "c", "learn = false", figures_at_c="d 20\n60\n")


def expect_no_loss_in_the_last_flood(roofs, settings, figures_at_c, *spells_s):
    """Floods of three times the channel's capacity begin at c at their full rate. The spells are pauses and floods."""
    (servers, _), flood_kbps = village(roofs, settings, 170, figures_at_c), 3 * UNSHAPED_KBPS

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            news = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
            flood = roofs.traffic(servers["c"], roofs["d"].namespace, roofs["d"].v4)
            playing = asyncio.create_task(news.play(LADDER, lambda: sender.grant.kbps))
            for pause_s, flood_s in spells_s:
                await asyncio.sleep(pause_s)
                first, began_at = news.sent[0], time.time()
                await flood.flood(flood_kbps, flood_s)
                assert flood_kbps * flood_s / (time.time() - began_at) > UNSHAPED_KBPS, "the flood was too slow"
            last, kbps = news.sent[0], flood.kbps(began_at, time.time())
            await asyncio.sleep(1)
            playing.cancel()
        lost = news.lost(0, range(first, last))
        print(f"{len(lost)} of {last - first} lost, beside {kbps:.0f} kbps")
        assert last - first > 150 and not lost
        assert kbps >= 0.4 * (UNSHAPED_KBPS - TOP)

    roofs.play("a", story)


def test_a_flood_that_begins_on_a_link_ten_times_slower_than_its_radios_others_costs_no_base_packet(roofs):
    expect_no_loss_in_the_last_flood(roofs, "learn = false", "d 20\n200\n", (2, 5))


def test_a_claimed_capacity_that_one_flood_has_shown_to_be_too_high_costs_the_next_no_base_packet(roofs):
    expect_no_loss_in_the_last_flood(roofs, "", "60\n", (1, SETTLE_S), (8, 4))


def test_the_first_stream_on_a_channel_that_downloads_have_filled_loses_no_base_packet(roofs):
    (_, download), ladder = village(roofs, "learn = false", 170), ((12_000, 50.0),)

    async def story(client):
        news = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
        await download("c")(3)
        await start(client, stream("news", roofs["b"].v4, ladder))
        playing = asyncio.create_task(news.play(ladder, lambda: 12_000))
        await asyncio.sleep(4)
        playing.cancel()
        await asyncio.sleep(1)
        lost = news.lost(0, range(news.sent[0]))
        assert not lost, f"{len(lost)} were lost, and the last was number {max(lost)}"

    roofs.play("a", story)


def test_fences_stay_up_among_radios_that_lose_every_multicast_of_the_streams_sender(roofs):
    (_, download), ladder = village(roofs, "learn = false", 170), ((12_000, 50.0),)

    async def story(client):
        news = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
        await start(client, stream("news", roofs["b"].v4, ladder))
        loss = 'type filter hook egress device "wlan0" priority 0; ip6 daddr ff02::a1f drop;'
        roofs["a"].namespace.feed("nft -f -", [f"table netdev air {{ chain lossy {{ {loss} }}; }}"])
        playing = asyncio.create_task(news.play(ladder, lambda: 12_000))
        download_kbps = download("c")
        assert max([await download_kbps(1) for _ in range(10)]) < UNSHAPED_KBPS - 11_000
        playing.cancel()
        await asyncio.sleep(1)
        assert news.sent[0] and not news.lost(0, range(news.sent[0]))

    roofs.play("a", story)


def test_a_large_raise_beside_downloads_that_fill_their_fence_loses_no_base_packet(roofs):
    """The stream's home is on a cable, so it knows of the channel only from the next relay."""
    roofs.wire("h", "a")
    roofs.route("ha", roofs["b"].v4)
    (_, download), ladder = village(roofs, "learn = false", 170), ((1500, 50.0), (14_000, 90.0))

    async def story(client):
        news = roofs.traffic(roofs["h"].namespace, roofs["b"].namespace, roofs["b"].v4)
        async with Sender(client, "news") as sender:
            await start(sender, stream("news", roofs["b"].v4, ladder))
            await sender.cap(1500)
            await download("c")(5)
            playing = asyncio.create_task(news.play(ladder, lambda: sender.grant.kbps))
            await sender.cap(None)
            await until(lambda: sender.grant.kbps == 14_000, "the raise", PATIENCE_S)
            await asyncio.sleep(2)
            playing.cancel()
            await asyncio.sleep(1)
        assert news.sent[1] and not news.lost(0, range(news.sent[0]))

    roofs.play("h", story)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda each: each.name)
@pytest.mark.parametrize("victim", "ac")
def test_a_fenced_download_has_its_unshaped_speed_within_5_s_of_a_relays_fault(roofs, victim, fault):
    """The stream is from a, and the fence that holds the download is at c."""
    _, download = village(roofs, "learn = false")

    async def story(client):
        await start(client, stream("news", roofs["b"].v4, ((12_000, 50.0),)))
        download_kbps = download("c")
        await asyncio.sleep(2)
        assert await download_kbps(2) < UNSHAPED_KBPS - 11_000
        roofs[victim].relay.send_signal(fault)
        await asyncio.sleep(FREED_S)
        assert await download_kbps(3) >= 0.9 * UNSHAPED_KBPS

    try:
        roofs.play("a", story)
    finally:
        roofs[victim].relay.send_signal(signal.SIGCONT)


async def base_packets_lost_beside(roofs, rival):
    """Plays a base layer from a to b for as long as a rival sends."""
    news = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
    playing = asyncio.create_task(news.play(HEAVY, lambda: HEAVY[0][0]))
    await rival
    playing.cancel()
    await asyncio.sleep(1)
    return news.lost(0, range(news.sent[0]))


def test_the_first_flood_from_a_radio_that_claims_too_much_costs_no_base_packet(roofs):
    servers, _ = village(roofs, "", 170, "200\n")

    async def story(client):
        await start(client, stream("news", roofs["b"].v4, HEAVY))
        flood = roofs.traffic(servers["c"], roofs["d"].namespace, roofs["d"].v4)
        assert not await base_packets_lost_beside(roofs, flood.flood(3 * UNSHAPED_KBPS, 4))

    roofs.play("a", story)


def test_a_radio_that_claims_too_much_is_held_to_what_its_link_has_shown(roofs):
    """Even 5% of its claim would not fit beside the stream."""
    servers, _ = village(roofs, "", 170, "200\n")

    async def story(client):
        async def the_stream_is_whole():
            first, began_at = news.sent[0], time.time()
            await flood.flood(3 * UNSHAPED_KBPS, 4)
            last = news.sent[0]
            await flood.flood(3 * UNSHAPED_KBPS, 1)
            lost, kbps = len(news.lost(0, range(first, last))), flood.kbps(began_at, time.time())
            print(f"{lost} of {last - first} lost, beside {kbps:.0f} kbps")
            return seconds_of(last - first) > 3.5 and not lost and kbps > 0.05 * UNSHAPED_KBPS

        async with Sender(client, "news") as sender:
            await start(sender, stream("news", roofs["b"].v4, HEAVY))
            news = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
            flood = roofs.traffic(servers["c"], roofs["d"].namespace, roofs["d"].v4)
            playing = asyncio.create_task(news.play(HEAVY, lambda: sender.grant.kbps))
            await asyncio.sleep(3)
            await eventually(the_stream_is_whole, "the flood to leave the stream whole")
            playing.cancel()

    roofs.play("a", story)


def test_a_flood_from_a_router_whose_relay_is_stopped_soon_preempts_a_stream_that_no_longer_fits(roofs):
    servers, _ = village(roofs, "", 170)

    async def story(client):
        async with Sender(client, "news") as sender:
            await start(sender, stream("news", roofs["b"].v4, HEAVY))
            roofs["c"].relay.send_signal(signal.SIGTERM)
            news = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
            playing = asyncio.create_task(news.play(HEAVY, lambda: sender.grant.kbps))
            await asyncio.sleep(FREED_S)
            flood, first = roofs.traffic(servers["c"], roofs["d"].namespace, roofs["d"].v4), news.sent[0]
            flooding = asyncio.create_task(flood.flood(3 * UNSHAPED_KBPS, 8))
            await until(lambda: sender.grant.state is State.PREEMPTED, "the preemption", 8)
            playing.cancel(), flooding.cancel()
        print(f"it ran for {(seconds := seconds_of(news.sent[0] - first)):.1f} s more")
        assert seconds < 4

    roofs.play("a", story)


def seconds_of(packets):
    return packets * PAYLOAD_BYTES / 125 / HEAVY[0][0]


def test_a_stream_that_routing_moves_onto_a_channel_full_of_downloads_loses_base_packets_for_under_2_s(roofs):
    """The packets move before any relay knows, so the first losses are a proved limit."""
    roofs.wire("a", "e"), roofs.wire("e", "b"), roofs.route("eb")
    (servers, _), a, b = village(roofs, "learn = false", 170), roofs["a"], roofs["b"]
    a.namespace.run(f"ip route replace {b.v4} via {roofs['e'].v4} dev to-e onlink")

    async def move_in_a_flood():
        flood = roofs.traffic(servers["c"], roofs["d"].namespace, roofs["d"].v4)
        flooding = asyncio.create_task(flood.flood(3 * UNSHAPED_KBPS, 6))
        await asyncio.sleep(2)
        a.relay.send_signal(signal.SIGSTOP)  # Otherwise it notices the move in time in about one run of four.
        try:
            a.namespace.run(f"ip route replace {b.v4} via {b.v4} dev wlan0 onlink")
            await asyncio.sleep(0.6)
        finally:
            a.relay.send_signal(signal.SIGCONT)
        await flooding

    async def story(client):
        await start(client, stream("news", b.v4, HEAVY))
        lost = await base_packets_lost_beside(roofs, move_in_a_flood())
        print(f"it lost packets for {(seconds := seconds_of(max(lost, default=0) - min(lost, default=0))):.1f} s")
        assert seconds < 2

    roofs.play("a", story)
