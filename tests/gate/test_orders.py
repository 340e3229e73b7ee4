"""An operator's cap or stop of a household outlasts the stream that it was given to."""

import asyncio
import time
from contextlib import aclosing

import pytest

from airfare.daemon.gatewatch import GateWatch
from airfare.gate.household import Household
from airfare.gate.orders import STOPS_FILE, Stops
from airfare.gate.settings import GateSettings
from airfare.model.gate import LOWEST_PRIORITY, GateReport, Reason
from airfare.model.status import SessionStatus
from airfare.model.stream import Borrowing, Cause, Grant, Result, State, Stream, Why
from airfare.protocol.ports import GroupCost, PathCosts
from airfare.radio.linux.shaping.limits import Limits
from tests.gate.test_fail_open import downloading, start_with_a_gate
from tests.gate.test_gate import POOL, Home, play
from tests.radio.linux.roofs import PATIENCE_S
from tests.radio.linux.traffic import until

FARM = Household(POOL, "10.64.7.0")


@pytest.fixture
def home(monkeypatch):
    for name, value in ("STEADY_S", 0.1), ("FILM_STEADY_S", 0.1), ("PAUSE_GAP_S", 0), ("NEWCOMER_S", 0.1):
        monkeypatch.setattr(f"airfare.gate.household.{name}", value)
    return Home()


async def next_stream(home, table, borrows):
    table.busy, table.pausing = {FARM}, borrows is Borrowing.FIRST
    await until(lambda: [each.borrows for each in home.running.values()] == [borrows], "its stream")
    return next(iter(home.running))


async def comes_to_have(home, name, kbps):
    await until(lambda: name in home.caps and home.caps[name][1] == kbps, "the cap", 10)


def test_a_cap_and_then_its_lifting_pass_from_each_stream_to_the_next(monkeypatch, home):
    async def story(table):
        name = await next_stream(home, table, Borrowing.FIRST)
        for kbps in 700, None:
            await home.cap(name, kbps)
            for borrows in Borrowing.LAST, Borrowing.FIRST:
                await comes_to_have(home, name := await next_stream(home, table, borrows), kbps)

    play(monkeypatch, home, story)


def test_a_cap_that_comes_just_before_the_old_stream_stops_is_handed_on_too(monkeypatch, home):
    async def story(table):
        await home.cap(await next_stream(home, table, Borrowing.FIRST), 700)
        home.before_its_own_stop = lambda name: home.cap(name, 300)
        await comes_to_have(home, await next_stream(home, table, Borrowing.LAST), 300)

    play(monkeypatch, home, story)


def test_a_cap_outlasts_a_quiet_spell_and_a_restart_of_the_gate(monkeypatch, home):
    async def before(table):
        await home.cap(await next_stream(home, table, Borrowing.FIRST), 700)
        table.busy = set()
        await until(lambda: not home.running, "its stream to stop")
        await after(table)

    async def after(table):
        await comes_to_have(home, await next_stream(home, table, Borrowing.FIRST), 700)

    play(monkeypatch, home, before)
    play(monkeypatch, home, after)


@pytest.mark.slow
@pytest.mark.parametrize("is_being_replaced", [False, True])
def test_a_stopped_household_gets_no_stream_until_it_has_been_quiet(monkeypatch, home, is_being_replaced):
    async def story(table):
        name = await next_stream(home, table, Borrowing.FIRST)
        if is_being_replaced:
            home.before_its_own_stop, table.pausing = lambda _: home.stop(name), False
        else:
            await home.stop(name)
        await until(lambda: not home.running and home.report.unmanaged == {Reason.STOPPED: 1}, "the reason", 10)
        table.busy = set()
        await until(lambda: not home.report.unmanaged, "it to be quiet")
        await asyncio.sleep(1.5)
        assert len(home.asked_at) == 1 + is_being_replaced
        await next_stream(home, table, Borrowing.FIRST)

    play(monkeypatch, home, story)


@pytest.mark.slow
@pytest.mark.parametrize("is_listed_late", [False, True])
def test_an_operators_stop_outlasts_a_restart_of_the_gate(monkeypatch, home, is_listed_late):
    async def before(table):
        await home.stop(await next_stream(home, table, Borrowing.FIRST))

    async def late_sessions(partial, sessions=home.sessions):
        await asyncio.sleep(0.5 * is_listed_late)
        return await sessions(partial)

    async def after(table):
        home.report, home.sessions, table.busy = GateReport(), late_sessions, {FARM}
        await until(lambda: home.running or home.report.unmanaged == {Reason.STOPPED: 1}, "a verdict", 10)
        assert len(home.asked_at) == 1
        table.busy = set()
        await until(lambda: not home.report.unmanaged, "it to be quiet")
        await asyncio.sleep(1.5)
        await next_stream(home, table, Borrowing.FIRST)

    play(monkeypatch, home, before)
    play(monkeypatch, home, after)


@pytest.mark.parametrize("sees_the_stop", [True, False])
def test_a_stop_outlasts_restarts_of_the_gate_after_its_relay_has_forgotten_it(
    monkeypatch, home, tmp_path, sees_the_stop
):
    async def before(table):
        await home.stop(await next_stream(home, table, Borrowing.FIRST))
        await until(lambda: path.exists() or not sees_the_stop, "the gate to save it", 10)

    async def while_the_gate_is_dead():
        watch = GateWatch()
        watch.expect(True)
        watching = asyncio.create_task(watch.run(lambda: home.sessions(partial=True), None, path))
        await until(path.exists, "the relay to save it", 10)
        watching.cancel()

    async def after(table):
        home.report, home.ended, table.busy = GateReport(), {}, {FARM}
        await until(lambda: home.running or Reason.STOPPED in home.report.unmanaged, "a verdict", 10)
        assert not home.running

    monkeypatch.setattr("airfare.daemon.gatewatch.REPORT_S", 0.01)
    play(monkeypatch, home, before, path := tmp_path / "stops")
    if not sees_the_stop:
        asyncio.run(while_the_gate_is_dead())
    for _ in range(2):
        play(monkeypatch, home, after, path)


def test_a_saved_stop_ends_once_its_household_has_been_quiet(tmp_path):
    asyncio.run(Stops(15, path := tmp_path / "stops").save(0, [FARM]))
    for still_drawing in [FARM], []:
        (stops := Stops(15, path)).read(5000, [])
        assert stops.holds(5014, FARM) and not stops.holds(5016, FARM)
        asyncio.run(stops.save(5016, still_drawing))
    assert not Stops(15, path).holds(0, FARM)


def test_a_stop_that_cannot_be_saved_is_logged_once_and_saved_later(tmp_path, caplog):
    stops = Stops(15, path := tmp_path / "missing" / "stops")
    for now in range(3):
        asyncio.run(stops.save(now, [FARM]))
    assert caplog.text.count("cannot save") == 1
    path.parent.mkdir()
    asyncio.run(stops.save(3, [FARM]))
    assert Stops(15, path).holds(0, FARM)


def listed(suffix, ended_s=None, **how):
    stream = Stream(f"gate {FARM.prefix} {suffix}", "10.64.7.1", ((1, 1),), 0, match=FARM.match(Borrowing.FIRST))
    grant = Grant(stream.name, (1, 1), State.ACTIVE if ended_s is None else State.STOPPED, **how)
    return SessionStatus(stream, None, grant, ended_s=ended_s)


@pytest.mark.parametrize(
    ("other", "stands"),
    [
        pytest.param(listed("00000002", 200, by_asker=True), True, id="an earlier stream"),
        pytest.param(listed("00000002", 98, by_asker=True), True, id="one that was replacing it"),
        pytest.param(listed("00000002", 30, by_asker=True), False, id="one after a quiet spell"),
        pytest.param(listed("00000002"), False, id="one that still runs"),
    ],
)
def test_a_new_gate_takes_over_a_stop_unless_the_household_has_had_a_stream_since(other, stands):
    stops = Stops(quiet_s=15)
    stops.read(0, [listed("00000001", 100), other])
    assert stops.holds(14, FARM) == stands
    stops.read(14, [listed("00000001", 114)])
    assert not stops.holds(16, FARM)


def test_a_stop_by_a_gate_that_gave_no_asker_is_no_operators():
    stops = Stops(quiet_s=15)
    stops.read(0, [listed("000001", 5)])
    assert not stops.holds(1, FARM)


def test_a_sweep_for_leftovers_during_a_replacement_is_no_operators_stop(monkeypatch, home):
    async def send_after_some_sweeps(client, stream, send=home.send, **options):
        await asyncio.sleep(0.3)
        async with aclosing(send(client, stream, **options)) as grants:
            async for grant in grants:
                yield grant

    async def story(table):
        await next_stream(home, table, Borrowing.FIRST)
        new = await next_stream(home, table, Borrowing.LAST)
        await asyncio.sleep(0.3)
        assert list(home.running) == [new]

    home.send = send_after_some_sweeps
    monkeypatch.setattr("airfare.gate.gate.LONGEST_SWEEP_GAP_S", 0.05)
    play(monkeypatch, home, story)


def test_a_stream_that_the_relay_has_given_up_is_replaced(monkeypatch, home):
    async def story(table):
        home.end(await next_stream(home, table, Borrowing.FIRST), cause=Cause(Why.ABANDONED))
        await next_stream(home, table, Borrowing.FIRST)

    play(monkeypatch, home, story)


@pytest.mark.parametrize("new_cap", [None, 700])
def test_a_household_keeps_to_its_cap_while_it_has_two_streams(new_cap):
    limits, match = Limits(), FARM.match(Borrowing.FIRST)
    for name, cap in (f"gate {FARM.prefix} 000001", 700), (f"gate {FARM.prefix} 000002", new_cap):
        stream = Stream(name, "10.64.7.1", GateSettings().ladder, 0, LOWEST_PRIORITY, match=match)
        limits.grant(stream, Grant(name, (1, 1), State.ACTIVE, 630 if cap else 8000, ("mill", "farm")))
        limits.path_costs(PathCosts(name, (GroupCost(1, 1e-4, 0.5, 1),), cap))
    assert [(each.kbps, each.cap_kbps) for each in limits.plan().shapers.values()] == [(700, 700)]


@pytest.mark.realtime
def test_a_real_download_keeps_its_cap_when_its_stream_is_replaced_and_when_its_gate_is_killed(roofs):
    roofs.wire("a", "b", "mbps = 20")
    download = downloading(roofs, "ab", 7)
    start_with_a_gate(roofs)

    async def story(client):
        async def stream_that(is_wanted):
            async with asyncio.timeout(PATIENCE_S):
                while not (found := [each for each in await client.sessions() if each.grant.kbps and is_wanted(each)]):
                    await asyncio.sleep(0.05)
            return found[0].stream.name

        def is_a_capped_download(each):
            return each.stream.asked_at > since and each.stream.borrows is Borrowing.LAST and each.cap == 3000

        running, since = download(), 0
        while (await client.cap(await stream_that(bool), 3000)).result is not Result.OK:
            pass  # It has just been replaced.
        await stream_that(is_a_capped_download)
        roofs["a"].gate.kill(), roofs["a"].gate.wait()
        since = time.time()
        roofs["a"].start_gate()
        await stream_that(is_a_capped_download)
        await running.settles_at(3000)

    roofs.play("a", story)


@pytest.mark.realtime
@pytest.mark.parametrize("is_stopped", [True, False])
def test_after_a_restart_of_a_real_gate_and_its_relay_only_a_stopped_household_has_no_stream(roofs, is_stopped):
    roofs.wire("a", "b", "mbps = 20")
    download = downloading(roofs, "ab", 7)
    start_with_a_gate(roofs)

    def verdict():
        report = roofs.status("a").get("gate", {}).get("report", {})
        return "managed" if report.get("managed") else "stopped" if "stopped" in report.get("unmanaged", ()) else None

    async def story(client):
        download()
        await until(verdict, "its stream", PATIENCE_S)
        async with asyncio.timeout(PATIENCE_S):
            while is_stopped and verdict() != "stopped":
                for each in await client.sessions():
                    if each.grant.kbps:
                        await client.stop(each.stream.name)
                await asyncio.sleep(0.1)
        for process in roofs["a"].gate, roofs["a"].relay:
            process.terminate(), process.wait()
        roofs["a"].start_relay(), roofs["a"].start_gate()
        await until(verdict, "a verdict", PATIENCE_S)
        assert (verdict() == "stopped") == is_stopped
        path = roofs["a"].folder / "data" / STOPS_FILE
        await until(lambda: Stops(15, path).holds(0, FARM) == is_stopped, "the stop to be saved", PATIENCE_S)

    roofs.play("a", story)
