"""Viewers whom packets reach although no stream can."""

import asyncio
import json

import pytest
from msgspec import UNSET

from airfare.model.stream import Cause, DeadEnd, State, Why
from airfare_video.viewers.booking import Status, Terms
from airfare_video.viewers.reservation import ASK_AGAIN_S
from airfare_video.viewers.throughput import Throughput
from tests.video.home import Home, fetch, in_a_loop, origin, until, until_told
from tests.video.titles import auto, box, segment

PASSABLE = DeadEnd.MULTIPATH, DeadEnd.NO_RELAY, DeadEnd.NO_CAPACITY, DeadEnd.TOO_FAR


def refusing(dead_end):
    home = Home()
    home.kbps, home.refusal, home.dead_end = None, Why.UNREACHABLE, dead_end
    return home


@pytest.mark.parametrize("dead_end", PASSABLE)
@in_a_loop
async def test_a_viewer_beyond_the_reach_of_streams_is_served_with_no_limit_and_the_status_says_why(title, dead_end):
    async with origin(title, refusing(dead_end)) as player:
        response = await player.get("/large.m4s")
        assert len(await response.read()) == 5_000_000 and "CMSD-Dynamic" not in response.headers
        status = json.loads(await fetch(player, "/manifest.mpd?airfare-status"))
    assert (status["state"], status["cause"]["dead_end"]) == ("unmanaged", dead_end.value)


@pytest.mark.parametrize("dead_end", [DeadEnd.NO_ROUTE, DeadEnd.LOOP])
@in_a_loop
async def test_a_viewer_with_a_broken_route_is_refused(title, dead_end):
    async with origin(title, refusing(dead_end)) as player:
        assert (await player.get("/small.m4s")).status == 503


@in_a_loop
async def test_the_operators_fixed_rate_holds_for_a_viewer_beyond_the_reach_of_streams(title):
    async with origin(title, refusing(DeadEnd.NO_RELAY), terms=Terms(unmanaged_kbps=1000)) as player:
        assert "mb=789" in (await player.head("/small.m4s")).headers["CMSD-Dynamic"]


@in_a_loop
async def test_an_unmanaged_viewer_plays_on_although_the_relay_cannot_decide_when_it_is_asked_again(title, monkeypatch):
    monkeypatch.setitem(ASK_AGAIN_S, Status.UNMANAGED, 0)
    async with origin(title, home := refusing(DeadEnd.TOO_FAR)) as player:
        await fetch(player, "/small.m4s")
        home.refusal, home.dead_end, asked = Why.BUSY, UNSET, len(home.starts)
        await until(lambda: len(home.starts) > asked + 1)
        assert await fetch(player, "/low-01.m4s") == segment("low", 1)


@pytest.mark.parametrize("dead_end", PASSABLE)
@in_a_loop
async def test_a_viewer_plays_on_if_its_route_moves_beyond_the_reach_of_streams(title, monkeypatch, dead_end):
    monkeypatch.setattr("airfare_video.viewers.reservation.PATIENCE_S", 0.3)
    async with origin(title, home := Home(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/small.m4s")
        home.grant(State.STALLED, cause=Cause(Why.UNREACHABLE, "a", dead_end=dead_end))
        while (await player.head("/small.m4s")).headers["Airfare-State"] == "active":
            pass
        assert len(await fetch(player, "/large.m4s")) == 5_000_000
        home.grant(State.ACTIVE, 1000)
        await until_told(player, "Airfare-State", "active")
    assert len(home.starts) == 1


@in_a_loop
async def test_a_steered_viewer_with_no_grant_rises_only_once_its_path_has_shown_that_it_is_fast(title, monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.chooser.STEADY_SEGMENTS", 0)
    async with origin(title, refusing(DeadEnd.MULTIPATH)) as player:
        assert await fetch(player, auto(1)) == segment("low", 1)
        monkeypatch.setattr(Throughput, "note", lambda self, *_: setattr(self, "kbps", 1500))
        await fetch(player, auto(2))
        assert await fetch(player, auto(3)) == segment("middle", 3)


def test_the_estimate_of_a_path_falls_at_once_and_rises_by_half_the_way():
    throughput, estimates = Throughput(), []
    readings = [("a", 500_000, 1), ("a", 625_000, 2), ("a", 626_000, 3), ("b", 375_000, 1)]
    for connection, acknowledged, busy_s in readings:
        throughput.note(connection, acknowledged, busy_s * 1_000_000)
        estimates.append(throughput.kbps)
    assert estimates == [4000, 1000, 1000, 2000]


@pytest.mark.xfail(
    strict=True, reason="The origin times its connection to the proxy, whose buffers take a whole segment."
)
@in_a_loop
async def test_behind_a_proxy_a_steered_viewer_with_no_grant_stays_at_what_its_path_carries(title, monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.chooser.STEADY_SEGMENTS", 0)
    for number in range(1, 5):
        (title / f"low-{number:02}.m4s").write_bytes(segment("low", number) + box(b"free", bytes(40_000)))
    async with origin(title, refusing(DeadEnd.MULTIPATH)) as proxy:
        for number in range(1, 5):
            content = await fetch(proxy, auto(number), headers={"X-Forwarded-For": "10.0.0.9"})
            assert content.startswith(segment("low", number))
            await asyncio.sleep(len(content) / 125 / 600)  # The proxy passes it on at 600 kbps.
