"""A lone download keeps its speed when the gate takes it for one."""

import asyncio

import pytest

from tests.gate.test_fail_open import UNSHAPED_KBPS, bridge, downloading, start_with_a_gate

pytestmark = pytest.mark.realtime


def test_a_download_keeps_its_speed_when_the_gate_takes_it_for_one(roofs):
    bridge(roofs, "a", "b", "mbps = 20")
    download = downloading(roofs, "ab", 7)
    start_with_a_gate(roofs)

    async def story(_):
        film = download()
        await asyncio.sleep(6)
        rates = [await film.kbps(0.5) for _ in range(16)]
        print("Mbps in each half second from 6 s on:", *(round(each / 1000) for each in rates))
        worst_3_s = min(sum(rates[first : first + 6]) / 6 for first in range(11))
        assert worst_3_s >= 0.9 * UNSHAPED_KBPS

    roofs.play("a", story)
