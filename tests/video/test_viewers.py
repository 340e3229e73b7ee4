"""What becomes of a viewer when the mesh says no, or its stream is interrupted."""

import asyncio

import pytest
from aiohttp import web

from airfare.model.stream import DeadEnd, State, Why
from airfare_video.viewers import reservation
from airfare_video.viewers.audience import REVIEW_S
from airfare_video.viewers.booking import Status, Terms
from tests.video.home import Home, fetch, in_a_loop, origin, server, until, until_told
from tests.video.titles import box, init, segment, write_title


async def report(player):
    return await (await player.get("/manifest.m3u8?airfare-status")).json()


@in_a_loop
async def test_a_refusal_says_why_and_stands_until_its_retry_after(title, monkeypatch):
    monkeypatch.setitem(reservation.RETRY_AFTER_S, Status.REFUSED, 600)
    async with origin(title, home := Home()) as player:
        home.kbps = None
        response = await player.get("/small.m4s")
        assert response.status == 503 and 500 < int(response.headers["Retry-After"]) <= 600
        assert (await response.json())["cause"]["why"] == "full"
        home.kbps = 500
        assert (await player.head("/manifest.mpd")).status == 503
        assert len(home.starts) == 1
        monkeypatch.setitem(reservation.RETRY_AFTER_S, Status.REFUSED, 0)
        assert (await player.head("/small.m4s")).status == 200


@pytest.mark.parametrize("outage", [State.STALLED, State.PREEMPTED])
@in_a_loop
async def test_a_request_is_held_through_an_outage_and_goes_on_with_the_same_stream(title, outage):
    async with origin(title, home := Home()) as player:
        await player.head("/small.m4s")
        home.grant(outage)
        await until_told(player, "Airfare-State", outage)
        response = await player.get("/low-01.m4s")
        first_byte = await response.content.readexactly(1)
        held = asyncio.create_task(response.read())
        assert response.status == 200 and not (await asyncio.wait([held], timeout=0.3))[0]
        assert "goes on by itself" in (await report(player))["message"]
        home.grant(State.ACTIVE, 500)
        assert first_byte + await held == segment("low", 1)
        assert "picture is lower" in (await report(player))["message"]
        assert len(home.starts) == 1


@in_a_loop
async def test_a_player_that_falls_silent_in_an_outage_keeps_its_stream(title, monkeypatch):
    async with origin(title, home := Home(), terms=(terms := Terms())) as player:
        await player.head("/small.m4s")
        home.grant(State.STALLED)
        await until_told(player, "Airfare-State", "stalled")
        monkeypatch.setitem(vars(terms), "idle_s", 0.01)
        await asyncio.sleep(3 * REVIEW_S)
        assert home.running()


@in_a_loop
async def test_a_download_outlives_a_stream_that_the_relay_has_forgotten(title, monkeypatch):
    monkeypatch.setitem(reservation.ASK_AGAIN_S, Status.STALLED, 0)
    async with origin(title, home := Home()) as player:
        download = await player.get("/large.m4s")
        home.amnesic, home.kbps = True, 10**6
        await until(lambda: len(home.starts) > 1)
        home.amnesic = False
        assert len(await download.read()) == 5_000_000


@in_a_loop
async def test_a_stream_that_an_operator_stops_is_not_held(title):
    async with origin(title, home := Home()) as player:
        await player.head("/small.m4s")
        home.grant(State.STOPPED)
        await until_told(player, "Airfare-State", "stopped")
        assert (await player.get("/small.m4s")).status == 410


@pytest.mark.parametrize(
    ("why", "unmanaged_kbps", "answer"),
    [
        (Why.UNREACHABLE, 1000, (200, "unmanaged")),
        (Why.UNREACHABLE, None, (503, "refused")),
        (Why.FULL, 1000, (503, "refused")),
    ],
)
@in_a_loop
async def test_only_a_viewer_with_no_path_is_served_unmanaged_and_only_by_choice(title, why, unmanaged_kbps, answer):
    async with origin(title, home := Home(), terms=Terms(unmanaged_kbps=unmanaged_kbps)) as player:
        home.kbps, home.refusal = None, why
        response = await player.head("/small.m4s")
        assert (response.status, response.headers["Airfare-State"]) == answer


@in_a_loop
async def test_a_viewer_on_the_origins_own_roof_is_served_with_no_stream(title):
    async with origin(title, home := Home()) as player:
        home.kbps, home.refusal, home.dead_end = None, Why.UNREACHABLE, DeadEnd.LOCAL
        assert len(await fetch(player, "/large.m4s")) == 5_000_000
        assert (await report(player))["message"] == ""


@in_a_loop
async def test_a_viewer_is_not_turned_away_while_the_mesh_is_too_busy_to_decide(title):
    async with origin(title, home := Home()) as player:
        home.busy_answers = 3
        response = await player.get("/small.m4s")
        assert (response.status, len(home.starts)) == (200, 1)
        await until_told(player, "Airfare-State", "active")


@pytest.mark.parametrize(("kbps", "state"), [(500, "active"), (None, "refused")])
@in_a_loop
async def test_an_unmanaged_viewer_obeys_the_mesh_once_its_path_has_relays(title, monkeypatch, kbps, state):
    async with origin(title, home := Home(), terms=Terms(unmanaged_kbps=1000)) as player:
        home.kbps, home.refusal = None, Why.UNREACHABLE
        assert await fetch(player, "/low-01.m4s") == segment("low", 1)
        await until_told(player, "CMSD-Dynamic", "mb=789")
        home.kbps, home.refusal = kbps, Why.FULL
        monkeypatch.setitem(reservation.ASK_AGAIN_S, Status.UNMANAGED, 0)
        await until_told(player, "Airfare-State", state)


class IdleMesh(Home):
    """It grants each stream its top layer."""

    def _set(self, name, state, kbps=0, cause=None):
        return super()._set(name, state, kbps and self.starts[name]["ladder"][-1][0], cause)


@pytest.mark.parametrize("top_bps", [1_500_000, 300_000])
@in_a_loop
async def test_a_player_that_goes_back_from_a_film_to_a_plain_file_is_not_held(tmp_path, top_bps, monkeypatch):
    async def files(request):
        return web.FileResponse(tmp_path / request.match_info["name"])

    monkeypatch.setattr("airfare_video.viewers.household.BETWEEN_SEGMENTS_S", 0)
    (tmp_path / "clip.mp4").write_bytes(init("low") + box(b"mdat", bytes(1000)))
    manifest = write_title(tmp_path / "film") / "manifest.mpd"
    rates = manifest.read_text().replace("340000", "100000").replace("740000", "200000")
    manifest.write_text(rates.replace("3100000", str(top_bps)))
    async with server(files) as url, origin(url, home := IdleMesh(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/clip.mp4")
        await fetch(player, "/film/manifest.mpd")
        await until(lambda: [start["ladder"][0][0] < 500 for start in home.running()] == [True])  # the film's stream
        await fetch(player, "/film/low-01.m4s")
        assert (await player.get("/clip.mp4")).headers["Airfare-State"] == "active"


@in_a_loop
async def test_a_screen_that_its_ladder_has_no_room_for_is_told_so_if_a_higher_one_is_refused(tmp_path, monkeypatch):
    """The first screen plays on, and the household does not keep asking the mesh."""
    monkeypatch.setattr("airfare_video.viewers.household.EXTEND_EVERY_S", 600)
    monkeypatch.setattr("airfare_video.viewers.household.REVISE_EVERY_S", 600)
    write_title(tmp_path / "film")
    manifest = write_title(tmp_path / "low") / "manifest.mpd"
    rates = manifest.read_text().replace("340000", "100000").replace("740000", "200000")
    manifest.write_text(rates.replace("3100000", "300000"))
    async with origin(tmp_path, home := IdleMesh(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/screen/first/low/low-01.m4s")
        home._kbps_after_revision = lambda *_: None
        for _ in range(5):
            assert (await player.head("/screen/second/film/low-01.m4s")).headers["Airfare-State"] == "preempted"
            await player.post("/screen/second/film/manifest.mpd")
        assert await fetch(player, "/screen/first/low/low-02.m4s") == segment("low", 2)
        assert (len(home.starts), len(home.revisions)) == (1, 1)
