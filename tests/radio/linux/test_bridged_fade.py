"""Two real relays, and a bridged radio between them whose fade they are not told of."""

import asyncio

import pytest
from msgspec.structs import replace

from airfare.client import Client, Sender
from airfare.model.stream import State
from airfare_lab.packets.rooftop import API
from tests.gate.test_fail_open import bridge
from tests.radio.linux.roofs import LADDER, PATIENCE_S, PORT, TOP, at_the_top, start, stream
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime


def test_a_fade_under_the_base_layer_is_measured_and_the_stream_preempted(roofs):
    """It takes about 1 s, and took 6 s by trains of probes alone."""
    air = bridge(roofs, "a", "b", "channel = 36\nmbps = 20")
    roofs.route("ab"), roofs.route("ba")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            news = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
            playing = asyncio.create_task(news.play(LADDER, lambda: sender.grant.kbps))
            await asyncio.sleep(2)
            air.run("tc qdisc change dev at-b root handle 1: tbf rate 400kbit burst 4500 limit 1")
            air.run("tc qdisc replace dev at-b parent 1:1 bfifo limit 15000")
            before = news.sent[0]
            await until(lambda: sender.grant.state is State.PREEMPTED, "the preemption", PATIENCE_S)
            playing.cancel()
        seconds = (news.sent[0] - before) * 1200 / 125 / LADDER[0][0]
        print(f"it ran for {seconds:.1f} s more")
        assert seconds < 4

    roofs.play("a", story)


def test_a_lasting_fade_costs_base_packets_only_once_and_the_top_layer_returns_after_it(roofs):
    air = bridge(roofs, "a", "b", "channel = 36\nmbps = 20")
    roofs.route("ab"), roofs.route("ba")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            news = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
            playing = asyncio.create_task(news.play(LADDER, lambda: sender.grant.kbps))
            await asyncio.sleep(2)
            air.run("tc qdisc change dev at-b root handle 1: tbf rate 3000kbit burst 9000 limit 1")
            air.run("tc qdisc replace dev at-b parent 1:1 bfifo limit 60000")
            await asyncio.sleep(5)
            first = news.sent[0]
            await asyncio.sleep(20)
            assert 0 < sender.grant.kbps < TOP
            air.run("tc qdisc change dev at-b root handle 1: tbf rate 20500kbit burst 50000 limit 60000")
            await until(lambda: sender.grant.kbps == TOP, "the top layer", 30)
            await asyncio.sleep(2)
            playing.cancel()
        await asyncio.sleep(1)
        assert not news.lost(0, range(first, news.sent[0]))

    roofs.play("a", story)


@pytest.mark.parametrize(("home", "viewer"), ["ab", "ba"], ids=["from the hub", "to the hub"])
def test_a_fade_behind_a_hubs_radio_preempts_only_its_own_stream(roofs, home, viewer):
    """Each station has its own queue, and a heavier stream runs between the hub a and the station c."""
    air = roofs.share("abc", "wlan0", "channel = 36\nmbps = 20")
    for here, there in "ab", "ba", "ac", "ca":
        roofs[here].namespace.run(f"ip route add {roofs[there].v4} via {roofs[there].v4} dev wlan0 onlink")
    roofs.start()
    others = roofs[home.replace("b", "c")], roofs[viewer.replace("b", "c")]

    def fade():
        if viewer == "b":
            air.run("tc qdisc add dev at-b root tbf rate 400kbit burst 4500 limit 15000")
            return
        air.run("ip link add slow up type ifb", "tc qdisc add dev slow root tbf rate 400kbit burst 4500 limit 15000")
        air.run("tc qdisc add dev at-b ingress")
        air.run("tc filter add dev at-b ingress u32 match u32 0 0 action mirred egress redirect dev slow")

    async def story(client):
        async with Sender(client, "news") as sender:
            await start(sender, stream("news", roofs[viewer].v4, LADDER[:1]))
            news = roofs.traffic(roofs[home].namespace, roofs[viewer].namespace, roofs[viewer].v4)
            beside = roofs.traffic(others[0].namespace, others[1].namespace, others[1].v4, PORT + 1)
            with others[0].namespace.entered():
                async with Client(API) as other, Sender(other, "heavy") as heavy:
                    await start(heavy, replace(stream("heavy", others[1].v4), port=PORT + 1))
                    plays = news.play(LADDER, lambda: sender.grant.kbps), beside.play(LADDER, lambda: heavy.grant.kbps)
                    tasks = [asyncio.create_task(each) for each in plays]
                    await asyncio.sleep(3)
                    fade()
                    before = news.sent[0]
                    await until(lambda: sender.grant.state is State.PREEMPTED, "the preemption", 15)
                    await asyncio.sleep(5)
                    assert heavy.grant.state is State.ACTIVE
                    for task in tasks:
                        task.cancel()
        seconds = (news.sent[0] - before) * 1200 / 125 / LADDER[0][0]
        print(f"it ran for {seconds:.1f} s more")
        assert seconds < 4

    roofs.play(home, story)
