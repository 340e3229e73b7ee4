"""Two relays and a gate on a bridged radio that carries 20 Mbps toward the households, and 6.6 back.

internet - a ~ b - households
"""

import asyncio
from contextlib import closing

import pytest

from tests.gate.test_fail_open import UNSHAPED_KBPS, bridge
from tests.gate.test_gate import POOL
from tests.radio.linux.traffic import Download

pytestmark = pytest.mark.realtime


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the upload's queue is charged to the downloads")
def test_an_upload_from_a_roof_that_claims_too_fast_an_uplink_leaves_its_neighbours_download_half_its_speed(roofs):
    air = bridge(roofs, "a", "b", "channel = 36\nmbps = 19")
    air.run("tc qdisc replace dev at-a root handle 1: tbf rate 6600kbit burst 6k limit 300k")
    air.run("tc qdisc replace dev at-a parent 1:1 bfifo limit 300k")
    internet = roofs.household("a", "10.65.1.0/24")
    downloader, uploader = (roofs.household("b", f"10.64.{n}.0/24") for n in (7, 8))
    roofs.route("ab"), roofs.route("ba"), roofs.route("ab", "10.64.0.0/16"), roofs.route("ba", "10.65.1.0/24")
    roofs["a"].configure(POOL)
    roofs.start()
    roofs["a"].start_gate()

    async def story(_):
        with (
            closing(Download(internet[0], *downloader, 443, b"cubic")) as download,
            closing(Download(uploader[0], *internet, 443, b"cubic")),
        ):
            await asyncio.sleep(25)
            assert await download.kbps(10) > UNSHAPED_KBPS / 2

    roofs.play("a", story)
