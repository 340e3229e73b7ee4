"""The sizes that a real relay gives the kernel."""

import re

import pytest

from airfare.model.stream import Match, Stream
from tests.radio.linux.roofs import start, wait
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime

IPERF_FRAMES = 1514 / 1472
"""What a link carries in frames, for each bit that `iperf3 -u` reports with full ones."""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pace has 6% for headers, and is then rounded up")
def test_a_paced_interface_sends_no_faster_than_its_radio(roofs):
    roofs.wire("a", "b", "channel = 36\nmbps = 6\nlearn = false")
    roofs.start()

    def pace_kbps():
        found = re.findall(r"rate (\d+)Kbit", roofs["a"].namespace.run("tc class show dev to-b classid af:1"))
        return found and int(found[0])

    wait(pace_kbps, "the pace")
    assert pace_kbps() <= 6000 * IPERF_FRAMES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the queue always has room for ten frames")
def test_a_slow_streams_queue_holds_a_tenth_of_a_second(roofs):
    roofs.wire("a", "b")
    roofs.route("ab")
    roofs.start()

    def limits():
        queues = roofs["a"].namespace.run("tc -raw qdisc show dev to-b")
        return [int(limit) for limit in re.findall(r"parent af:[123][0-9a-f]{3} .*limit (\d+)b", queues)]

    async def story(client):
        await start(
            client, Stream("s", roofs["b"].v4, ((500, 50.0),), 0, match=Match(protocol="udp", destination_port=6000))
        )
        await until(limits, "its queue")

    roofs.play("a", story)
    assert max(limits()) <= 0.1 * 500 * 125 * 1.06
