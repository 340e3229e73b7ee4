"""A title gets other bitrates after a household has opened it."""

import asyncio

from airfare_video.sources.catalogue import FRESH_S
from airfare_video.viewers.booking import Terms
from tests.video.home import Home, fetch, in_a_loop, origin, until
from tests.video.titles import auto, write_title


@in_a_loop
async def test_a_title_that_was_packed_again_is_booked_with_its_new_ladder(tmp_path):
    title = write_title(tmp_path / "title")
    async with origin(title, home := Home(), terms=Terms(idle_s=0.5)) as player:
        await fetch(player, auto(1))
        await until(lambda: not home.running())
        manifest = title / "manifest.mpd"
        manifest.write_text(manifest.read_text().replace('"340000"', '"640000"'))
        await asyncio.sleep(2 * FRESH_S)
        await fetch(player, "/manifest.mpd")
        await until(home.running)
        assert home.running()[0]["ladder"][0][0] > 640


@in_a_loop
async def test_a_title_whose_bitrates_change_while_it_is_watched_is_booked_with_its_new_ladder(title):
    async with origin(title, home := Home()) as player:
        await fetch(player, auto(1))
        manifest = title / "manifest.mpd"
        manifest.write_text(manifest.read_text().replace('"340000"', '"640000"'))
        await asyncio.sleep(2 * FRESH_S)
        await fetch(player, auto(2))
        await until(lambda: [start["ladder"][0][0] > 640 for start in home.running()] == [True])
