"""A village's one copy of a channel must be the present broadcast, and no villager may spoil it for the others."""

import asyncio
from urllib.parse import unquote

from aiohttp import ClientError
from yarl import URL

from tests.video.home import in_a_loop, root
from tests.video.test_village import OPENED, quick, until_the_village_is, valley  # noqa: F401
from tests.video.titles import segment

ANN, MALLORY = "10.1.0.1", "10.1.0.66"


def spelled(name: str, bits: int) -> str:
    """The same name, with some of its letters percent-encoded."""
    return "".join(f"%{ord(letter):02x}" if bits >> index & 1 else letter for index, letter in enumerate(name))


async def ask(it, house, path):
    """Sends the path exactly as it is written, and does not follow a redirect to the town."""
    url = URL(root(it.villager) + path, encoded=True)
    try:
        async with it.villager.get(url, headers={"X-Forwarded-For": house}, allow_redirects=False) as response:
            return await response.read()
    except ClientError:
        return b""


# Other spellings


@in_a_loop
async def test_one_villager_cannot_fill_the_villages_stream_with_copies_of_a_segment(channel):
    """Each spelling of one file's name is another file to the village's cache."""
    (channel / "high-01.m4s").write_bytes(segment("high", 1) + bytes(750_000))  # two seconds at 3 Mbps
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in(ANN)
        await it.tune_in(MALLORY)
        OPENED.clear()
        for number in range(1, 41):
            url = URL(f"{root(it.villager)}/{spelled('high-01', number)}.m4s", encoded=True)
            await it.villager.head(url, headers={"X-Forwarded-For": MALLORY})
    assert len([ref for ref in OPENED if unquote(ref) == "/high-01.m4s"]) <= 1


@in_a_loop
async def test_one_villager_cannot_take_the_villages_eight_channels_with_spellings_of_one(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        for n in range(1, 9):
            await ask(it, MALLORY, f"/{spelled('manifest', n)}.mpd")
            await ask(it, MALLORY, f"/{spelled('manifest', n)}.mpd.track-auto-1.m4s")
        await ask(it, ANN, "/manifest.mpd")
        assert await ask(it, ANN, "/manifest.mpd.track-auto-2.m4s") in (segment("low", 2), segment("high", 2))
        url = URL(f"{root(it.player)}/{spelled('manifest', 1)}.mpd", encoded=True)
        assert (await it.player.get(url, headers={"X-Forwarded-For": ANN})).ok  # It is not sent back and forth.


# The broadcast before


@in_a_loop
async def test_after_the_packager_restarts_a_village_does_not_play_the_earlier_broadcast(channel):
    """As in docs/video.md, the new run of ffmpeg gives its segments new names, and counts from 1 again."""
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in(ANN)
        await it.watch(ANN, "low-02.m4s")

        for path in list(channel.glob("*-0?.m4s")):
            (channel / f"second-{path.name}").write_bytes(path.read_bytes() + b" of the second broadcast")
            path.unlink()
        text = (channel / "manifest.mpd").read_text().replace('media="', 'media="second-').replace("2020", "2021")
        (channel / "new").write_text(text)
        (channel / "new").rename(channel / "manifest.mpd")
        while b"second-" not in await it.watch(ANN, "manifest.mpd"):
            await asyncio.sleep(0.1)

        assert (await it.watch(ANN, "second-low-02.m4s")).endswith(b"of the second broadcast")
