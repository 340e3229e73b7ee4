"""A GStreamer that was given live DASH refreshes it, and dies if it is then sent on to HLS."""

import pytest
from aiohttp import web

from tests.video.home import Home, in_a_loop, origin, server
from tests.video.titles import write_title

GSTREAMER = {"User-Agent": "GStreamer"}


@pytest.mark.parametrize("target", ["/manifest.mpd", "/screen/den/manifest.mpd?key=a%26b&airfare-in-town"])
@in_a_loop
async def test_gstreamer_that_was_given_live_dash_gets_dash_at_its_refresh_even_after_a_restart(tmp_path, target):
    async def answer(request):
        if "init" in request.path and is_failing:
            raise web.HTTPServiceUnavailable
        return web.FileResponse(channel / request.match_info["name"])

    channel, is_failing = write_title(tmp_path / "channel", live=True), True
    async with server(answer) as url, origin(url, Home()) as player, origin(url, Home()) as restarted:
        first = await player.get(target, headers=GSTREAMER)
        assert "<MPD" in await first.text() and first.url.path == target.partition("?")[0]
        assert ("key" in target) == (first.url.query.get("key") == "a&b") == ("airfare-in-town" in first.url.query)
        again = first.url.raw_path_qs if [each.status for each in first.history] == [301] else target
        is_failing = False
        assert "<MPD" in await (await restarted.get(again, headers=GSTREAMER)).text()
        assert "#EXTM3U" in await (await restarted.get(target, headers=GSTREAMER)).text()
