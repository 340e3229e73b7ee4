import asyncio
import functools
import socket
import time
from contextlib import suppress
from ipaddress import ip_network

import aiohttp
import pytest
from yarl import URL

from airfare.model.stream import Cause, State, Why
from airfare.video import viewer
from airfare.video.origin import MAX_VIEWERS_AN_ADDRESS, Audience
from tests.video.home import Home, origin

ANN = {"CMCD": 'br=340,cid="a,sid=\\"not this\\"",sid="ann",su'}


def in_a_loop(test):
    return functools.wraps(test)(lambda **fixtures: asyncio.run(asyncio.wait_for(test(**fixtures), 60)))


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


async def first_failure(player):
    while (response := await player.get("/small.m4s")).ok:
        with suppress(aiohttp.ClientPayloadError):
            await response.read()
    return response


@in_a_loop
async def test_a_first_request_starts_a_stream_to_the_viewers_relay_with_the_measured_ladder(title):
    (title / "ladder.json").write_text("[[500, 40], [1000, 75], [3950, 90]]")
    async with origin(title, home := Home(), priority=2) as player:
        response = await player.get("/to/mill/small.m4s")
        assert await response.read() == (title / "small.m4s").read_bytes()
    start = home.starts[response.headers["Airfare-Stream"]]
    assert (start["to"], start["priority"], start["ladder"]) == ("mill", 2, [[500, 40], [1000, 75], [3950, 90]])


@in_a_loop
async def test_a_viewer_is_known_by_its_session_id_in_the_query_or_a_header(title):
    async with origin(title, home := Home()) as player:
        await asyncio.gather(player.head("/manifest.mpd", params=ANN), player.head("/small.m4s", params=ANN))
        await player.head("/small.m4s", headers={"CMCD-Session": 'sf=d,sid="ann"'})
        assert len(home.starts) == 1
        await player.head("/small.m4s", headers={"CMCD-Session": 'sid="bob"'})
        assert len(home.starts) == 2


@in_a_loop
async def test_a_viewer_is_placed_by_its_narrowest_subnet_and_may_not_choose(title):
    subnets = {ip_network("127.0.0.0/8"): "valley", ip_network("127.0.0.0/24"): "mill", ip_network("::/0"): "six"}
    async with origin(title, home := Home(), Audience(subnets)) as player:
        assert (await player.head("/to/church/small.m4s")).status == 404
        await player.head("/small.m4s")
    assert [start["to"] for start in home.starts.values()] == ["mill"]


@in_a_loop
async def test_the_suggested_bitrate_follows_the_grant_and_covers_the_audio(title):
    async with origin(title, home := Home()) as player:
        assert (await player.head("/small.m4s")).headers["CMSD-Dynamic"] == '"airfare";mb=3149'
        home.grant(State.ACTIVE, 500)
        while (await player.head("/small.m4s")).headers["CMSD-Dynamic"] != '"airfare";mb=389':
            await asyncio.sleep(0.01)


@in_a_loop
async def test_a_greedy_player_gets_no_more_than_its_grant_over_all_its_connections_even_after_a_cut(title):
    async def download():
        nonlocal received
        async with player.get("/large.m4s") as response:
            async for chunk in response.content.iter_any():
                received += len(chunk)

    received, began = 0, time.monotonic()
    async with origin(title, home := Home()) as player:
        downloads = [asyncio.create_task(download()) for _ in range(4)]
        await until(lambda: received > 400_000)
        assert received / 125 / (time.monotonic() - began + 0.06) <= 4000
        home.grant(State.ACTIVE, 500)
        while "mb=389" not in (await player.head("/small.m4s")).headers["CMSD-Dynamic"]:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)
        received, began = 0, time.monotonic()
        await until(lambda: received > 60_000)
        assert received / 125 / (time.monotonic() - began + 0.06) <= 500
        for task in downloads:
            task.cancel()


@in_a_loop
async def test_a_refusal_says_why_and_stands_until_its_retry_after(title, monkeypatch):
    async with origin(title, home := Home()) as player:
        home.kbps = None
        response = await player.get("/manifest.mpd")
        assert (response.status, response.headers["Retry-After"]) == (503, "10")
        assert (await response.json())["cause"]["why"] == "full"
        home.kbps = 500
        assert (await player.head("/manifest.mpd")).status == 503
        assert len(home.starts) == 1
        monkeypatch.setitem(viewer.RETRY_AFTER_S, viewer.Outage.REFUSED, 0)
        assert (await player.head("/manifest.mpd")).status == 200


@in_a_loop
async def test_a_preemption_ends_the_download_and_the_next_request_is_told(title):
    async with origin(title, home := Home()) as player:
        download = await player.get("/large.m4s")
        home.grant(State.PREEMPTED, cause=Cause(Why.FULL))
        with pytest.raises(aiohttp.ClientPayloadError):
            await download.read()
        response = await player.get("/small.m4s")
        assert (response.status, (await response.json())["state"]) == (409, "preempted")
        assert 0 < int(response.headers["Retry-After"]) <= 15


@in_a_loop
async def test_a_stalled_viewer_is_told_and_resumes_on_the_same_stream(title, monkeypatch):
    monkeypatch.setattr(viewer, "STALL_WAIT_S", 0.3)
    async with origin(title, home := Home()) as player:
        await player.head("/small.m4s")
        home.grant(State.STALLED)
        response = await first_failure(player)
        assert (response.status, response.headers["Retry-After"]) == (504, "2")
        home.grant(State.ACTIVE, 500)
        while (await player.head("/small.m4s")).status != 200:
            pass
        assert len(home.starts) == 1


@pytest.mark.parametrize("how", ["silence", "goodbye", "the origin closes"])
@in_a_loop
async def test_leaving_stops_the_stream(title, how):
    def stopped():
        return [grant.state for grant in home.grants.values()] == [State.STOPPED]

    async with origin(title, home := Home(), idle_s=0.5 if how == "silence" else 600) as player:
        await player.head("/manifest.mpd", params=ANN)
        if how == "goodbye":
            await player.post("/manifest.mpd", params=ANN)
        if how != "the origin closes":
            await until(stopped)
    assert stopped()


@in_a_loop
async def test_nothing_is_served_from_outside_the_folder_nor_anything_but_media(title):
    secret = title.parent / "secret.mp4"
    secret.write_text("secret")
    (title / "link.mp4").symlink_to(secret)
    (title / "loop.mp4").symlink_to(title / "loop.mp4")
    (title / "up").symlink_to(title.parent)
    (title / "notes.txt").write_text("secret")
    (title / ".hidden.mp4").write_text("secret")
    paths = ["../secret.mp4", "%2e%2e/secret.mp4", "..%2fsecret.mp4", str(secret), "link.mp4", "up/secret.mp4"]
    async with origin(title, home := Home()) as player:
        for path in [*paths, "loop.mp4", "notes.txt", ".hidden.mp4", "a%00.mp4", "a" * 300 + ".mp4"]:
            for prefix in ("", "to/mill/"):
                url = URL(f"{player.make_url('/')}{prefix}{path}", encoded=True)
                assert (await player.session.get(url)).status == 404, path
    assert not home.starts


@in_a_loop
async def test_byte_ranges_are_served(title):
    whole = (title / "small.m4s").read_bytes()
    async with origin(title, Home()) as player:
        for asked, part in {"10-19": whole[10:20], "4990-": whole[4990:], "-5": whole[-5:], "0-99999": whole}.items():
            response = await player.get("/small.m4s", headers={"Range": f"bytes={asked}"})
            assert (response.status, await response.read()) == (206, part)
        assert (await player.get("/small.m4s", headers={"Range": "bytes=5000-"})).status == 416


@in_a_loop
async def test_one_address_cannot_collect_streams_without_end(title):
    async with origin(title, home := Home()) as player:
        for sid in range(MAX_VIEWERS_AN_ADDRESS + 1):
            response = await player.head("/small.m4s", params={"CMCD": f'sid="{sid}"'})
        assert (response.status, len(home.starts)) == (429, MAX_VIEWERS_AN_ADDRESS)


@in_a_loop
async def test_a_viewer_whose_stream_the_relay_has_forgotten_gets_a_new_one(title):
    async with origin(title, home := Home()) as player:
        await player.head("/small.m4s")
        home.amnesic = True
        while len(home.starts) < 2:
            await player.head("/small.m4s")


@in_a_loop
async def test_a_player_that_never_reads_loses_its_connection(title, monkeypatch):
    monkeypatch.setattr("airfare.video.origin.UNREAD_MS", 500)
    (title / "long.m4s").write_bytes(bytes(10**7))
    async with origin(title, Home()) as player:
        server = player.server.runner.server
        with socket.socket() as deaf:
            deaf.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            deaf.connect((player.host, player.port))
            deaf.sendall(b"GET /long.m4s HTTP/1.1\r\nHost: x\r\n\r\n")
            await until(lambda: server.connections)
            await until(lambda: not server.connections)
