"""A title gets other bitrates after a household has opened it."""

import asyncio

import pytest

from airfare_video.sources.catalogue import FRESH_S
from airfare_video.viewers.booking import Terms
from tests.video.home import Home, fetch, in_a_loop, origin, until
from tests.video.titles import write_title


@in_a_loop
async def test_a_title_that_was_packed_again_is_booked_with_its_new_ladder(tmp_path):
    title = write_title(tmp_path / "title")
    async with origin(title, home := Home(), terms=Terms(idle_s=0.5)) as player:
        await fetch(player, "/manifest.mpd.track-auto-1.m4s")
        await until(lambda: not home.running())
        manifest = title / "manifest.mpd"
        manifest.write_text(manifest.read_text().replace('"340000"', '"640000"'))
        await asyncio.sleep(2 * FRESH_S)
        await fetch(player, "/manifest.mpd")
        await until(home.running)
        assert home.running()[0]["ladder"][0][0] > 640


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/an-old-ladder-was-booked.md")
@in_a_loop
async def test_so_it_is_for_a_viewer_who_keeps_watching(title):
    async with origin(title, home := Home()) as player:
        await fetch(player, "/manifest.mpd.track-auto-1.m4s")
        manifest = title / "manifest.mpd"
        manifest.write_text(manifest.read_text().replace('"340000"', '"640000"'))
        await asyncio.sleep(2 * FRESH_S)
        await fetch(player, "/manifest.mpd.track-auto-2.m4s")
        assert home.running()[-1]["ladder"][0][0] > 640
