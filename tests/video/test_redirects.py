"""A server that redirects wherever a request's query says, so that a viewer can choose the target."""

from urllib.parse import quote

import pytest
from aiohttp import web
from yarl import URL

from tests.video.home import Home, fetch, in_a_loop, origin, server

KEY = bytes(16)
PLAYLIST = '#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI="key?{query}"\n#EXTINF:2,\n0.ts\n#EXT-X-ENDLIST\n'


def redirecting(asked):
    async def answer(request):
        asked.append((request.raw_path.partition("?")[0], "Authorization" in request.headers))
        if request.path.endswith(".m3u8"):
            return web.Response(text=PLAYLIST.format(query=request.rel_url.raw_query_string))
        if "next" in request.query:
            return web.Response(status=302, headers={"Location": request.query["next"]})
        return web.Response(body=KEY if request.path == "/keys/1" else b"the server's own secret")

    return server(answer)


def leading_to(target, path="/a.ts"):
    return URL(f"{path}?next={quote(target, safe='')}", encoded=True)


def with_login(url):
    return url.replace("//", "//operator:password@") + "videos/"


@pytest.mark.parametrize(
    "target", ["/videos/users.json", "/videos/%2e%2e/admin/users", "/videos/%2e%2e/admin/a.ts", "/admin/users;.ts"]
)
@in_a_loop
async def test_a_viewer_cannot_reach_other_files_of_the_server_through_its_redirects(target):
    async with redirecting(asked := []) as url, origin(with_login(url), Home()) as player:
        assert (await player.get(leading_to(target))).status == 502
    assert asked == [("/videos/a.ts", True)]


@in_a_loop
async def test_another_server_gets_no_credentials_and_cannot_have_them_sent_back():
    async with (
        redirecting(asked := []) as url,
        redirecting(asked) as other,
        origin(with_login(url), Home()) as player,
    ):
        back = leading_to(f"{url}videos/c.ts", f"{other}b.ts")
        response = await player.get(leading_to(str(back)), headers={"Authorization": "Bearer viewer"})
        assert (response.status, "Open the video again" in await response.text()) == (404, True)  # It shows no rate.
    assert asked == [("/videos/a.ts", True), ("/b.ts", False), ("/videos/c.ts", False)]


@pytest.mark.parametrize(("target", "status"), [("/keys/1", 200), ("/videos/users.json", 404), ("/admin", 404)])
@in_a_loop
async def test_a_key_may_be_redirected_on_its_server_but_only_to_a_key(target, status):
    async with redirecting([]) as url, origin(f"{url}videos/", Home()) as player:
        key_url = (await fetch(player, leading_to(target, "/a.m3u8"))).decode().split('"')[1]
        response = await player.get(URL(f"/{key_url}", encoded=True))
        assert (response.status, await response.read() == KEY) == (status, status == 200)
