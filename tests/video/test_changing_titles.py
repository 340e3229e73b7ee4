"""A real origin beside real relays, on a path that has no room for two of a household's streams."""

import asyncio

import pytest
from aiohttp import ClientSession

from tests.daemon.rooftops import chain
from tests.players.servers import free_port, origin
from tests.video.home import fetch, until_told
from tests.video.test_streams import write_one_rendition

pytestmark = pytest.mark.realtime

MBPS = {"light": 8, "heavy": 12, "too heavy": 16}  # Their base layers are a quarter more. The path has room for 19.


def test_a_household_keeps_one_stream_through_a_heavier_a_refused_and_a_lighter_title(tmp_path):
    def base_kbps():
        (session,) = home.call("GET", "/v1/streams")[1]  # which also lists any stream that has stopped
        return session["stream"]["ladder"][0][0]

    async def change_titles():
        options = tmp_path / "origin.log", "--any-relay", "--host=127.0.0.1", "--idle-s=600"
        async with (
            asyncio.timeout(120),
            origin(tmp_path / "titles", home.url, port := free_port(), *options),
            ClientSession(f"http://127.0.0.1:{port}") as player,
        ):
            playing = None
            for title, state, kbps in (
                ("light", "active", 10_000),
                ("heavy", "active", 15_000),
                ("too heavy", "refused", 15_000),
                ("light", "active", 10_000),
            ):
                await fetch(player, manifest := f"/to/c/{title}/manifest.mpd")
                if playing:
                    await player.post(playing)
                playing = manifest
                await until_told(player, "Airfare-State", state, manifest)
                while base_kbps() != kbps:
                    await asyncio.sleep(0.1)

    (tmp_path / "titles").mkdir()
    for title, mbps in MBPS.items():
        write_one_rendition(tmp_path / "titles" / title, mbps * 1_000_000 - 60_000)
    with chain(tmp_path) as (home, *_):
        asyncio.run(change_titles())
