"""An origin in front of another server."""

import asyncio
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from yarl import URL

from tests.video.home import Home, fetch, in_a_loop, origin
from tests.video.titles import segment

MASTER = """#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=3200000,RESOLUTION=1280x720
{server}/videos/film/high.m3u8?key=k
#EXT-X-STREAM-INF:BANDWIDTH=400000,RESOLUTION=480x270
low.m3u8?key=k
"""
MEDIA = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n/videos/chunks/{name}-0.ts?key=k\n#EXT-X-ENDLIST\n"


@asynccontextmanager
async def server(title, asked):
    """It has a DASH title, an HLS one that needs a key, and several ways to misbehave."""

    async def answer(request):
        asked.append(request.raw_path)
        match request.path.split("/")[2:]:
            case ["film" | "chunks", _] if request.query_string != "key=k":
                raise web.HTTPForbidden
            case ["film", "master.m3u8"]:
                return web.Response(text=MASTER.format(server=request.url.origin()))
            case ["film", name]:
                return web.Response(text=MEDIA.format(name=name.partition(".")[0]))
            case ["chunks", name]:
                return web.Response(text=name)
            case ["dash", name]:
                return web.FileResponse(title / name)
            case ["elsewhere.m3u8"]:
                return web.Response(text=MASTER.format(server="http://127.0.0.2:9"))
            case ["away.m3u8"]:
                raise web.HTTPFound("http://127.0.0.2:9/videos/film/master.m3u8")
            case ["moved.mpd"]:
                raise web.HTTPFound("dash/manifest.mpd")
            case ["garbled.m3u8"]:
                return web.Response(text="#EXTM3U\n#EXT-X-STREAM-INF:CODECS=1\na.m3u8\n")
            case ["endless.m3u8"]:
                return web.Response(body=bytes(5_000_000))
            case ["slow.m3u8"]:
                await asyncio.Event().wait()
        raise web.HTTPInternalServerError

    app = web.Application()
    app.router.add_get("/{path:.*}", answer)
    async with TestServer(app) as upstream:
        yield str(upstream.make_url("/videos"))


@in_a_loop
async def test_an_hls_server_is_paced_by_the_ladder_in_its_manifest_and_every_url_leads_back_to_the_origin(title):
    async with server(title, asked := []) as url, origin(url, home := Home()) as player:
        master = (await fetch(player, "/to/mill/film/master.m3u8?key=k")).decode().split()
        assert (master[2], master[4]) == ("low.m3u8?key=k", "/to/mill/film/high.m3u8?key=k")
        assert b"\n/to/mill/chunks/high-0.ts?key=k\n" in await fetch(player, master[4])
        assert await fetch(player, "/to/mill/chunks/high-0.ts?key=k&CMCD=su") == b"high-0.ts"
        chosen = [await fetch(player, "/to/mill/film/master.m3u8.auto-0.ts?key=k") for _ in range(4)]
        assert (chosen[0], chosen[-1]) == (b"low-0.ts", b"high-0.ts")
        assert (await player.get("/to/mill/chunks/high-0.ts")).status == 403
    assert [[kbps for kbps, _ in start["ladder"]] for start in home.starts.values()] == [[500, 4000]]
    assert all(path.startswith("/videos/") for path in asked)


@in_a_loop
async def test_a_dash_server_gains_hls_and_keeps_its_redirects_and_byte_ranges(title):
    async with server(title, []) as url, origin(url, Home()) as player:
        assert b"<MPD" in await fetch(player, "/moved.mpd")
        assert b"manifest.mpd.track-2.m3u8" in await fetch(player, "/dash/manifest.m3u8")
        response = await player.get("/dash/low-01.m4s", headers={"Range": "bytes=4-7"})
        assert (response.status, await response.read()) == (206, b"moof")


@in_a_loop
async def test_a_film_goes_on_through_an_origin_that_never_saw_its_manifest(title):
    async with server(title, []) as url, origin(url, Home()) as player:
        assert await fetch(player, "/dash/low-05.m4s") == segment("low", 5)


@pytest.mark.parametrize(
    ("name", "complaint"),
    [
        ("elsewhere", "does not serve"),
        ("away", "another server"),
        ("garbled", "not an HLS playlist"),
        ("endless", "too large"),
        ("failing", "error 500"),
    ],
)
@in_a_loop
async def test_a_bad_answer_from_the_server_is_a_clear_error_and_starts_no_stream(title, name, complaint):
    async with server(title, []) as url, origin(url, home := Home()) as player:
        response = await player.get(f"/{name}.m3u8")
        assert response.status == 502 and complaint in await response.text()
    assert not home.starts


@in_a_loop
async def test_a_dead_or_slow_server_is_a_clear_error(title):
    async with server(title, []) as url, origin(url, Home(), silence_s=0.2) as player:
        assert (await player.get("/slow.m3u8")).status == 504
    async with origin("http://127.0.0.1:1", Home()) as player:
        response = await player.get("/film.m3u8")
        assert response.status == 502 and "cannot be reached" in await response.text()


@in_a_loop
async def test_a_slow_title_holds_up_no_other(title):
    async with server(title, []) as url, origin(url, Home()) as player:
        waiting = [asyncio.create_task(player.get(f"/slow.m3u8?{number}")) for number in range(50)]
        assert await fetch(player, "/dash/low-01.m4s") == segment("low", 1)
        for task in waiting:
            task.cancel()


@in_a_loop
async def test_nothing_is_fetched_from_outside_the_servers_folder_nor_anything_but_media(title):
    async with server(title, asked := []) as url, origin(url, Home()) as player:
        for path in ["/%2e%2e/a.ts", "/a/..%2f..%2fa.ts", "/%252e%252e/a.ts", "/..%5ca.ts", "/admin", "/users.json"]:
            assert (await player.get(URL(path, encoded=True))).status == 404, path
    assert not asked
