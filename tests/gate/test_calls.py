"""Calls beside streams, floods and uploads on a link that fades, with a real relay and gate."""

import asyncio
import signal
import time
from contextlib import AsyncExitStack
from itertools import pairwise

import pytest

from airfare.client import Sender
from airfare.model.stream import State, Stream
from tests.gate.test_gate import Valley
from tests.radio.linux.plain.chains import household, set_mbps
from tests.radio.linux.roofs import PATIENCE_S, start
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime

LADDER = ((500, 55.0), (1000, 70.0), (1650, 80.0), (3000, 88.0))
NO_TIMESTAMPS = "table ip mute { chain c { type filter hook forward priority 0; icmp type timestamp-request drop; }; }"


def send(traffic, kbps):
    return asyncio.create_task(traffic.play(((kbps, 50.0),), lambda: kbps, catch_up_s=0.02))


async def lost_part(call, seconds):
    first = call.sent[0]
    await asyncio.sleep(seconds)
    numbers = range(first, call.sent[0])
    await asyncio.sleep(2)
    return len(call.lost(0, numbers)) / len(numbers)


@pytest.mark.parametrize("downloads", [0, 2])
def test_streams_upper_layers_leave_room_for_a_call_in_a_fade_and_none_is_preempted(roofs, downloads):
    valley = Valley(roofs).start()

    async def story(client):
        async with AsyncExitStack() as stack:
            senders, playing = [], []
            for port in 5001, 5002, 5003:
                senders.append(sender := await stack.enter_async_context(Sender(client, str(port))))
                await start(sender, Stream(str(port), valley.homes[7][1], LADDER, time.time(), port=port))
                traffic = roofs.traffic(valley.gateway.namespace, *valley.homes[7], port)
                playing.append(
                    asyncio.create_task(traffic.play(LADDER, lambda it=sender: it.grant.kbps, catch_up_s=0.02))
                )
            playing.append(send(call := roofs.traffic(valley.internet, *valley.homes[9], 3478), 900))
            for number in (7, 8)[:downloads]:
                valley.transfer(number)
            await until(lambda: all(each.grant.kbps == 3000 for each in senders), "the top layers", PATIENCE_S)
            await asyncio.sleep(2)
            set_mbps(roofs, "b", "c", 6)
            await asyncio.sleep(6)
            assert await lost_part(call, 15) < 0.01
            assert all(each.grant.state is State.ACTIVE for each in senders)
            assert sum(each.grant.kbps for each in senders) >= 3000

    valley.play(story)


@pytest.mark.parametrize(("floods", "mbps"), [(1, 1), (4, 3)])
def test_floods_do_not_stop_a_links_other_traffic_after_a_deep_cut(roofs, floods, mbps):
    """The cut is a reload's, so that no radio's queue delays anything."""
    valley = Valley(roofs)
    homes = [household(roofs, "abc", 20 + number) for number in range(floods)]
    config = valley.gateway.config
    config.write_text(config.read_text().replace("mbps = 18", "mbps = 18\nlearn = false"))
    valley.start()

    async def story(_):
        playing = [send(roofs.traffic(valley.internet, *home, 6000), 12_000 // (floods + 1)) for home in homes]
        playing.append(send(quic := roofs.traffic(valley.internet, *valley.homes[9], 443), 200))
        await asyncio.sleep(3)
        config.write_text(config.read_text().replace("mbps = 18", f"mbps = {mbps}"))
        valley.gateway.relay.send_signal(signal.SIGHUP)
        await asyncio.sleep(12)
        times = [*(at for at, _, _ in quic.arrivals()), time.time()]
        assert max(later - earlier for earlier, later in pairwise(times)) < 1

    valley.play(story)


@pytest.mark.parametrize("mbps", [2.5, 4])
@pytest.mark.parametrize("has_timestamps", [True, False], ids=["timestamps", "round trips"])
def test_a_call_survives_uploads_that_fill_a_faded_link(roofs, has_timestamps, mbps):
    valley = Valley(roofs)
    if not has_timestamps:
        roofs["b"].namespace.feed("nft -f -", [NO_TIMESTAMPS])
    valley.homes |= {number: household(roofs, "abc", number) for number in (10, 11)}
    valley.start()

    async def story(_):
        host, address = valley.homes[11]
        calls = (
            roofs.traffic(host, valley.internet, "198.51.100.2", 3478),
            roofs.traffic(valley.internet, host, address),
        )
        playing = [send(each, 900) for each in calls]
        for number in 7, 8, 9:
            valley.transfer(number, upward=True)
        valley.transfer(10), valley.transfer(7)
        await asyncio.sleep(5)
        set_mbps(roofs, "c", "b", mbps)
        await asyncio.sleep(5)
        lost = await asyncio.gather(*(lost_part(each, 25) for each in calls))
        assert max(lost) < 0.01 and not any(each.done() for each in playing)

    valley.play(story)
