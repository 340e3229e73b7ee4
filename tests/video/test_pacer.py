import asyncio
from types import SimpleNamespace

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


@pytest.mark.parametrize(("kbps", "pause_s"), [(8000, 0), (3200, 0.25), (2000, 1), (500, 1)])
def test_after_a_cut_it_pauses_while_what_it_sent_too_fast_drains(monkeypatch, kbps, pause_s):
    async def sleep(seconds):
        waits.append(seconds)

    pacer, waits = Pacer(4000), []
    monkeypatch.setattr("airfare_video.viewers.pacer.time", type("Clock", (), {"monotonic": lambda: 100.0}))
    monkeypatch.setattr("airfare_video.viewers.pacer.asyncio.sleep", sleep)
    pacer.charge(10_000)  # That uses up its credit for idle time.
    pacer.set_rate(kbps)
    asyncio.run(pacer.take(1))
    assert waits == [pytest.approx(pause_s)]


def test_a_turn_that_comes_after_a_pause_of_the_origin_sends_nothing_on_the_old_grant(monkeypatch):
    async def sleep(seconds):
        clock.now += seconds + next(pauses_s, 0)

    async def take_twice():
        return await pacer.take(1_000_000), await pacer.take(1_000_000) > 0

    clock, pauses_s, pacer = SimpleNamespace(now=100.0, monotonic=lambda: clock.now), iter([3]), Pacer(1000)
    monkeypatch.setattr("airfare_video.viewers.pacer.time", clock)
    monkeypatch.setattr("airfare_video.viewers.pacer.asyncio.sleep", sleep)
    assert asyncio.run(take_twice()) == (0, True)
