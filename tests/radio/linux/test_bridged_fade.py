"""Two real relays, and a bridged radio between them whose fade they are not told of."""

import asyncio

import pytest

from airfare.model.stream import State
from tests.gate.test_fail_open import bridge
from tests.radio.linux.roofs import LADDER, PATIENCE_S, at_the_top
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
