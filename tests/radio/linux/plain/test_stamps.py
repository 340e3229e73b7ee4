"""Only a queue on the way to the households may slow their downloads."""

import asyncio
from contextlib import closing

import pytest

from airfare.radio.linux.plain.stamps import DAY_S, FRESH_S, WayBack
from tests.radio.linux.plain.chains import chain, download, household, set_mbps, start_relays, watch
from tests.radio.linux.plain.test_mixed_mesh import plain_links
from tests.radio.linux.traffic import Download


def delays_back_s(clock, queues_s):
    way_back = WayBack()
    for now, (there_s, back_s) in enumerate(queues_s):
        way_back.hear(now, clock(now + 0.01 + there_s) % DAY_S, arrived_at := now + 0.03 + there_s + back_s)
        yield way_back.delay_s(arrived_at)


@pytest.mark.parametrize(
    "clock",
    [lambda at: at + 5000, lambda at: at + DAY_S - 2.5, lambda at: 1.0001 * at, lambda at: at + 60 * (at > 1)],
    ids=["ahead", "passes midnight", "drifts", "steps"],
)
def test_the_delay_on_the_way_back_is_found_by_a_clock_that(clock):
    queues_s = [(0, 0), (0, 0), (0.2, 0), (0, 0.3), (0.1, 0.05), (0, 0)]
    assert list(delays_back_s(clock, queues_s)) == pytest.approx([back_s for _, back_s in queues_s], abs=0.001)


def test_an_address_that_has_stopped_giving_timestamps_excuses_no_delay():
    way_back = WayBack()
    way_back.hear(0, 100, 0.01), way_back.hear(1, 101, 1.3)
    assert way_back.delay_s(1.3) > 0.2 and way_back.delay_s(1.3 + FRESH_S) == 0


@pytest.mark.realtime
def test_an_upload_that_fills_its_queue_lowers_no_limit_on_downloads(roofs):
    """A busy machine can make a short queue of its own, so a few low readings are allowed."""
    chain(roofs, "abcd")
    host, address = household(roofs, "abcd", 7)
    roofs.route("dcba", "default")
    roofs["a"].configure('[[radio.plain_links]]\nname = "sector"\nprefixes = ["10.64.7.0/24"]\nmbps = 15')
    set_mbps(roofs, "b", "c", 20), set_mbps(roofs, "c", "b", 10)
    start_relays(roofs, "A")

    async def story(*_):
        download(roofs, host, address)
        await asyncio.sleep(4)
        limits_kbps = []
        with closing(Download(host, roofs["a"].namespace, roofs["a"].v4, 8443, b"cubic")) as upload:
            for _ in range(25):
                await asyncio.sleep(1)
                limits_kbps.append(plain_links(roofs, "a")["sector"]["limit_kbps"])
            assert upload.received > 25 * 125 * 5000
        assert sum(kbps < 12_000 for kbps in limits_kbps) <= 6, limits_kbps

    watch(roofs, address, story)
