"""An origin in front of another server."""

import asyncio
import errno
import itertools
import os
import posixpath
import random
import re
import socket
import tracemalloc
from contextlib import aclosing, asynccontextmanager, suppress
from urllib.parse import quote, unquote

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from yarl import URL

from airfare_video.errors import VideoError
from airfare_video.manifests.title import Part
from airfare_video.origin.asking import Places
from airfare_video.sources.server import Server
from airfare_video.sources.village import held
from tests.video.home import Home, fetch, in_a_loop, origin, root, segments_of, until
from tests.video.home import server as plain_server
from tests.video.titles import index_segment, segment, write_title

MASTER = """#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=3200000,RESOLUTION=1280x720
{server}/videos/film/high.m3u8?key=k
#EXT-X-STREAM-INF:BANDWIDTH=400000,RESOLUTION=480x270
low.m3u8?key=k
"""
MEDIA = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n/videos/chunks/{name}-0.ts?key=k\n#EXT-X-ENDLIST\n"
PLAIN = {"Accept-Encoding": "identity"}
LONG = b"#EXTM3U\n#EXT-X-TARGETDURATION:2\n" + (b"#EXTINF:2,\n%b.ts\n" % (b"a" * 400)) * 5000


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
                return web.Response(body=bytes(9_000_000))
            case ["dripping.m3u8"] if asked.count(request.raw_path) == 1:
                await (response := web.StreamResponse()).prepare(request)
                while True:
                    await response.write(b"#")
                    await asyncio.sleep(0.05)
            case ["dripping.m3u8"]:
                return web.Response(text=MEDIA.format(name="low"))
            case ["long.m3u8"]:
                return web.Response(body=LONG)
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
        assert (master[2], master[4]) == ("low.m3u8?key=k", "high.m3u8?key=k&airfare-of=/film/master.m3u8%3Fkey%3Dk")
        assert b"\n./../chunks/high-0.ts?key=k\n" in await fetch(player, f"/to/mill/film/{master[4]}")
        assert await fetch(player, "/to/mill/chunks/high-0.ts?key=k&CMCD=su") == b"high-0.ts"
        [steered] = await segments_of(player, "/to/mill/film/master.auto.m3u8?key=k")
        assert await fetch(player, steered) == b"low-0.ts"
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
    content = index_segment(title / "low-05.m4s")
    async with server(title, []) as url, origin(url, Home()) as player:
        assert await fetch(player, "/dash/low-05.m4s") == content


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
    content = index_segment(title / "low-01.m4s")
    async with server(title, []) as url, origin(url, Home()) as player:
        waiting = [asyncio.create_task(player.get(f"/slow.m3u8?{number}")) for number in range(50)]
        assert await fetch(player, "/dash/low-01.m4s") == content
        for task in waiting:
            task.cancel()


@in_a_loop
async def test_nothing_is_fetched_from_outside_the_servers_folder_nor_anything_but_media(title):
    async with server(title, asked := []) as url, origin(url, Home()) as player:
        for path in ["/%2e%2e/a.ts", "/a/..%2f..%2fa.ts", "/%252e%252e/a.ts", "/..%5ca.ts", "/admin", "/users.json"]:
            assert (await player.get(URL(path, encoded=True))).status == 404, path
        for target in ["/notes.txt#.ts", "/notes.txt;.ts", "/a.ts?airfare-key=/.%09./admin/reboot%23.m3u8"]:
            reader, writer = await asyncio.open_connection("127.0.0.1", URL(root(player)).port)
            writer.write(f"GET {target} HTTP/1.0\r\n\r\n".encode())  # A client library would leave out the fragment.
            assert (await reader.read()).split()[1] == b"404", target
            writer.close()
    assert not asked


PIECES = ["/", ".", "..", "#", "?", ";", "\\", "%", " ", "\t", "\n", "\0", "@", ":", "a", "notes.txt", ".ts", ".m3u8"]
PIECES += ["\uff0e", "\udc80", "%c0%ae", "%u002e", "%2e", "%2f", "%252e", *map(quote, "#?;\\\t\0 ")]


@in_a_loop
async def test_whatever_the_reference_the_server_is_asked_only_for_media_in_its_folder(title):
    draw = random.Random(1)
    async with server(title, asked := []) as url, aclosing(Server(url)) as source:
        for _ in range(10_000):
            ref = "/" + "".join(draw.choices(PIECES, k=draw.randint(1, 6))) + draw.choice([".ts", ".m3u8", ""])
            with suppress(VideoError):
                async with source.open(Part(ref), {}):
                    pass
    assert len(asked) > 200
    for target in asked:
        path = target
        for _ in range(3):  # Each proxy on the way may cut the path short, decode it and resolve it again.
            path = re.split(r"[?#;\0]", path)[0]
            path = posixpath.normpath(re.sub(r"[\t\n]| +(?=/)", "", unquote(path).replace("\\", "/")))
            assert path.startswith("/videos/") and path.endswith((".ts", ".m3u8")), target


@in_a_loop
async def test_a_manifest_that_drips_is_given_up_and_holds_up_no_later_viewer(title, monkeypatch):
    monkeypatch.setattr("airfare_video.sources.cache.DOWNLOAD_S", 3)
    monkeypatch.setattr("airfare_video.sources.catalogue.JOINABLE_S", 0)
    async with server(title, asked := []) as url, origin(url, Home()) as player:
        first = asyncio.create_task(player.get("/dripping.m3u8"))
        await until(lambda: asked)
        assert b"low-0.ts" in await fetch(player, "/dripping.m3u8")
        assert (await first).status == 504


@in_a_loop
async def test_one_address_that_asks_for_a_long_playlist_many_times_holds_few_copies_of_it(title):
    async with server(title, asked := []) as url, origin(url, Home()) as player:
        tracemalloc.start()
        requests = [asyncio.create_task(player.get(f"/long.m3u8?{number}", headers=PLAIN)) for number in range(50)]
        await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
        await asyncio.sleep(1)
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        for request in requests:
            request.cancel()
        assert peak_bytes < 30 * len(LONG) and len(set(asked)) < 10


@pytest.mark.parametrize("tags", ["aaa", "abb"], ids=["the same file", "a file that has changed"])
@in_a_loop
async def test_a_download_goes_on_after_the_server_has_hung_up_on_a_held_reader(tags):
    async def answer(request):
        first = request.http_range.start or 0
        headers = {"ETag": f'"{tags[first // 400]}"', "Content-Length": str(len(film) - first)}
        if first:
            headers["Content-Range"] = f"bytes {first}-{len(film) - 1}/{len(film)}"
        await (response := web.StreamResponse(status=206 if first else 200, headers=headers)).prepare(request)
        await response.write(film[first : first + 400])
        await until(lambda: len(read) >= min(first + 400, len(film)))
        request.transport.close()
        return response

    async def read_all():
        async with plain_server(answer) as url, aclosing(Server(url)) as source, source.open(Part("/a.ts"), {}) as body:
            while ready := await body.ready():
                read.extend(body.take(ready))

    film, read = bytes(range(250)) * 4, bytearray()
    if tags == "aaa":
        await read_all()
    else:
        with pytest.raises(VideoError):
            await read_all()
    assert read == (film if tags == "aaa" else film[:400])


@pytest.mark.parametrize("code", [errno.ENETUNREACH, errno.EHOSTUNREACH])
@in_a_loop
async def test_a_village_waits_while_routing_has_no_path_to_its_town(monkeypatch, code):
    async def town(request):
        return web.Response(body=b"segment")

    async def read():
        async with upstream.open(Part("/1.m4s"), {}) as body:
            return await body.whole(100)

    def connect(tcp, address):
        if next(attempts) < 3:
            raise OSError(code, os.strerror(code))
        return connect_truly(tcp, address)

    attempts, connect_truly = itertools.count(), socket.socket.connect
    monkeypatch.setattr(socket.socket, "connect", connect)
    async with plain_server(town) as url, aclosing(Server(url)) as upstream:
        assert await held(read) == b"segment"
    assert next(attempts) == 4


@pytest.mark.parametrize("where", ["a signed URL", "another server"])
@in_a_loop
async def test_a_title_plays_although_its_server_redirects_its_segments(title, where):
    async def storage(request):
        assert "Authorization" not in request.headers
        return web.FileResponse(title / request.match_info["name"])

    async def answer(request):
        name = request.match_info["name"]
        if name.endswith(".m4s") and not request.query:
            raise web.HTTPFound(f"{elsewhere if where == 'another server' else '/'}{name}?signature=1")
        return web.FileResponse(title / name)

    async with plain_server(storage) as elsewhere, plain_server(answer) as url, origin(url, Home()) as player:
        player.headers["Authorization"] = "Basic secret"
        played = [await fetch(player, each) for each in (await segments_of(player, "/manifest.auto.m3u8"))[:4]]
        assert played == [segment("low", 1), segment("low", 2), segment("low", 3), segment("high", 4)]
        assert await fetch(player, "/middle-01.m4s", headers={"Range": "bytes=9-"}) == segment("middle", 1)[9:]


@in_a_loop
async def test_a_redirect_of_a_segment_to_something_that_is_not_media_is_not_followed():
    async def answer(request):
        asked.append(request.path)
        raise web.HTTPFound("/admin/reboot")

    asked = []
    async with plain_server(answer) as url, origin(url + "videos/", Home()) as player:
        assert (await player.get("/1.ts")).status == 502
    assert asked == ["/videos/1.ts"]


@pytest.mark.parametrize("proxied", [False, True], ids=["folder", "server"])
@pytest.mark.parametrize("folder", ["screen", "screen/two", "to/two"])
@in_a_loop
async def test_a_title_in_a_folder_named_like_a_prefix_plays_its_own_picture(title, folder, proxied):
    async def files(request):
        return web.FileResponse(title / request.match_info["name"])

    (title / folder).parent.mkdir(exist_ok=True)
    (write_title(title / folder) / "low-01.m4s").write_bytes(its_own := segment("its own", 1))
    async with plain_server(files) as url, origin(url if proxied else title, Home(), Places()) as player:
        for prefix, picture in (f"/{folder}", its_own), (f"/screen/den/{folder}", its_own), ("/screen/den", None):
            first, *_ = await segments_of(player, f"{prefix}/manifest.auto.m3u8")
            assert await fetch(player, first) == (picture or segment("low", 1))
