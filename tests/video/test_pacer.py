import asyncio

import pytest

from airfare_video.viewers.pacer import Pacer


@pytest.mark.parametrize(("round_trip_s", "burst_s"), [(0, 0.02), (0.1, 0.12), (2, 0.7)])
def test_idle_time_earns_back_a_requests_round_trip_and_no_more(monkeypatch, round_trip_s, burst_s):
    async def sleep(seconds):
        waits.append(seconds)

    async def send_until_it_must_wait():
        sent = 0
        while (taken := await pacer.take(125)) and waits[-1] < 1e-6:
            sent += taken
        return sent

    pacer, waits = Pacer(), []
    pacer.kbps, pacer.round_trip_s = 1000, round_trip_s
    monkeypatch.setattr("airfare_video.viewers.pacer.time", type("Clock", (), {"monotonic": lambda: 100.0}))
    monkeypatch.setattr("airfare_video.viewers.pacer.asyncio.sleep", sleep)
    assert asyncio.run(send_until_it_must_wait()) / 125_000 == pytest.approx(burst_s, abs=0.002)
