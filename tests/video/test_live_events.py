"""A live event is played by ffmpeg to its end, and every frame is compared with what was encoded."""

import asyncio
import re
from contextlib import AsyncExitStack

import pytest

from airfare_video.viewers.chooser import Chooser
from tests.video import layouts
from tests.video.home import Home, in_a_loop, origin, root
from tests.video.test_layouts import frames
from tests.video.titles import replace_text

SECONDS, LISTED_AT_FIRST = 20, 6


@pytest.mark.realtime
@pytest.mark.parametrize("is_far", [False, True], ids=["near", "far"])
@pytest.mark.parametrize("served_by", ["town", "village"])
@in_a_loop
async def test_ffmpeg_shows_each_frame_of_an_event_once_and_ends_with_it(tmp_path, monkeypatch, served_by, is_far):
    async def broadcast():
        for count in range(LISTED_AT_FIRST + 1, SECONDS):
            await asyncio.sleep(1)
            replace_text(manifest, live(count))
        await asyncio.sleep(1)
        replace_text(manifest, ended)

    def live(count):
        dynamic = ended.replace('type="static"', 'type="dynamic" availabilityStartTime="2020-01-01T00:00:00Z"')
        return dynamic.replace(f'r="{SECONDS - 1}"', f'r="{count - 1}"')

    monkeypatch.setattr(layouts, "SECONDS", SECONDS)
    monkeypatch.setattr("airfare_video.origin.players.NEAR_S", -1 if is_far else 60)
    choices = iter([0, 2, 2, 0] * SECONDS)
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices))
    layouts.LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, channel := tmp_path / "channel")
    ended = (manifest := channel / "master.mpd").read_text()
    ended = re.sub(r'<AdaptationSet id="1".*</AdaptationSet>', "", ended, flags=re.DOTALL)
    replace_text(manifest, live(LISTED_AT_FIRST))
    async with AsyncExitStack() as stack:
        player = await stack.enter_async_context(origin(channel, Home()))
        if served_by == "village":
            player = await stack.enter_async_context(origin(root(player), Home(), village_cache_bytes=32_000_000))
        played, _ = await asyncio.gather(frames(f"{root(player)}/master.mpd"), broadcast())
    originals = [await frames(layouts.encoded(tmp_path, "h264", index)) for index in range(3)]
    encoded_as = list(zip(*originals, strict=True))[-len(played) :]
    assert len(played) >= (SECONDS - LISTED_AT_FIRST) * layouts.FRAMES_PER_S
    assert {each.index(frame) for frame, each in zip(played, encoded_as, strict=True)} == {0, 2}
