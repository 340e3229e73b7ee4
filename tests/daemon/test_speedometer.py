"""A relay's process measures the share of a server's core that it gets."""

import asyncio
from itertools import cycle

import pytest

from airfare.daemon import speedometer
from airfare.daemon.speedometer import SERVER_S, Speedometer
from airfare.model.stream import Result, Start
from airfare.model.words import cause_words
from tests.daemon.test_power_cut import NEWS, home_with_a_replica


@pytest.fixture
def statistics(tmp_path, monkeypatch):
    monkeypatch.setattr(speedometer, "SCHEDULER_STATISTICS", tmp_path / "schedstat")
    monkeypatch.setattr(speedometer, "OWN_GROUPS", tmp_path / "cgroup")
    monkeypatch.setattr(speedometer, "CONTROL_GROUPS", tmp_path)
    return tmp_path / "schedstat"


def take_times(monkeypatch, *seconds):
    times = cycle(seconds)
    monkeypatch.setattr(speedometer, "_time_reference_work", lambda: next(times))


def test_the_quickest_try_counts_and_a_kernel_with_no_statistics_shows_no_waiting(statistics, monkeypatch):
    take_times(monkeypatch, 1, 1, 20 * SERVER_S, 1, 1)
    assert Speedometer().read(100) == pytest.approx(1 / 20)


def test_only_the_waiting_since_the_last_reading_lowers_the_share(statistics, monkeypatch):
    take_times(monkeypatch, 2 * SERVER_S)
    meter, shares = Speedometer(), []
    for now, waited_s in (100, 70), (105, 74), (110, 74):
        statistics.write_text(f"123456 {waited_s * 10**9} 78\n")
        shares.append(meter.read(now))
    assert shares == pytest.approx([1 / 2, 1 / 10, 1 / 2])


def test_a_processor_that_speeds_up_after_20_ms_of_work_counts_at_its_higher_speed(statistics, monkeypatch):
    take_times(monkeypatch, *[15 * SERVER_S] * 45, 6 * SERVER_S)
    assert Speedometer().read(100) == pytest.approx(1 / 6)


def test_an_idle_relay_knows_the_least_quota_of_its_control_groups(tmp_path, statistics, monkeypatch):
    take_times(monkeypatch, SERVER_S)
    (tmp_path / "cgroup").write_text("0::/system.slice/airfare.service\n")
    (tmp_path / "system.slice/airfare.service").mkdir(parents=True)
    (tmp_path / "system.slice/airfare.service/cpu.max").write_text("max 100000\n")
    (tmp_path / "system.slice/cpu.max").write_text("5000 100000\n")
    assert Speedometer().read(100) == pytest.approx(1 / 20)


def test_a_real_reading_is_a_share():
    assert 0 < Speedometer().read(0) <= 1


def test_a_home_that_reads_a_hundredth_of_a_core_refuses_a_start_and_says_why(tmp_path, statistics, monkeypatch):
    take_times(monkeypatch, 100 * SERVER_S)

    async def run():
        async with home_with_a_replica(tmp_path) as (home, _):
            while (reply := await home.ask(Start(NEWS))).result is Result.UNAVAILABLE:
                await asyncio.sleep(0.1)
            return reply

    reply = asyncio.run(run())
    assert reply.result is Result.REFUSED
    assert cause_words(reply.cause) == "relay a has as many streams as its slow processor can cut in time"
