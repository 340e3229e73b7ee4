"""The page to watch on, in a real browser with a phone's screen."""

import asyncio
import itertools
import json
import re
import shutil
from contextlib import asynccontextmanager, suppress

import pytest
from playwright.async_api import async_playwright, expect

from airfare.model.stream import State
from airfare_lab.harness.browser import SHAKA
from airfare_video.origin.app import PAGE_FILES
from airfare_video.packager import ffmpeg
from airfare_video.packager.encode import Encoder
from airfare_video.packager.probe import probe
from airfare_video.viewers.booking import Status
from airfare_video.viewers.chooser import Chooser
from airfare_video.viewers.reservation import RETRY_AFTER_S
from tests.video.home import Home, in_a_loop, origin, root, until
from tests.video.layouts import HEIGHTS, LAYOUTS

pytestmark = pytest.mark.realtime

PATIENCE_MS = 40_000
PATIENT = {"maxTimeToFirstByteMs": 600_000, "maxLoadTimeMs": 600_000}  # as a phone's own player is
IMPATIENT = {"errorRetry": None}  # Each failed download is fatal, as it otherwise is after half a minute of them.
SET_LOAD_POLICY = """Object.defineProperty(window, "Hls", {configurable: true, set(value) {
  Object.assign(value.DefaultConfig.fragLoadPolicy.default, %s);
  Object.defineProperty(window, "Hls", {value});
}})"""
PLAY_TO_THE_END = """url => new Promise((ended, failed) => {
  const video = Object.assign(document.createElement("video"), {muted: true, autoplay: true}), hls = new Hls();
  video.onended = () => ended(video.videoHeight);
  video.onerror = () => failed(video.error.message);
  document.body.prepend(video);
  hls.loadSource(url);
  hls.attachMedia(video);
})"""


@pytest.fixture
def television(tmp_path):
    if not shutil.which("chromium") or not PAGE_FILES["/hls.js"].exists():
        pytest.skip("there is no chromium, or no hls.js: `make browser player` installs them")
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=160x90", "-t", "4", str(tmp_path / "video.mp4")])
    encoder = Encoder(probe(tmp_path / "video.mp4"), 1, "veryfast")
    encoder.make_title(tmp_path / "television/Harvest fair", lambda step, share: None, {500: 90})
    return tmp_path / "television"


@in_a_loop
async def test_the_page_plays_a_title_says_why_it_is_paused_and_frees_the_air_when_left(television):
    async with origin(television, home := Home()) as player, async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page, errors, urls = await browser.new_page(viewport={"width": 360, "height": 640}), [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        await page.goto(root(player))
        await page.get_by_role("link", name="Harvest fair").click()
        await page.wait_for_function("document.querySelector('video').currentTime > 0.5", timeout=PATIENCE_MS)
        assert await page.evaluate("document.documentElement.scrollWidth") <= 360

        home.grant(State.PREEMPTED)
        await expect(page.get_by_role("status")).to_contain_text("too little air", timeout=PATIENCE_MS)
        await page.go_back()
        await until(lambda: not home.running())
        await browser.close()
    assert not errors
    assert all(url.removeprefix("blob:").startswith((root(player), "data:")) for url in urls)


@asynccontextmanager
async def page_of(player):
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        (page := await browser.new_page()).set_default_timeout(PATIENCE_MS)
        await page.goto(root(player))
        yield page
        await browser.close()


async def choose(page):
    await page.get_by_role("link", name="Harvest fair").click()


async def says(page, words):
    await expect(page.locator("main")).to_contain_text(words, timeout=PATIENCE_MS)


@in_a_loop
async def test_a_paused_video_stays_paused_when_the_page_opens_it_again_after_a_failure(television):
    async with origin(television, Home()) as player, page_of(player) as page:
        await page.route("**/*.m3u8", lambda route: route.fulfill(status=404))
        await choose(page)
        await page.wait_for_function("!document.querySelector('video').paused")
        await page.evaluate("document.querySelector('video').pause()")
        await says(page, "Trying again")
        await page.unroute_all()
        await page.wait_for_function("document.querySelector('video').readyState >= 2")
        assert await page.evaluate("(({paused, ended}) => paused && !ended)(document.querySelector('video'))")


@pytest.fixture
def long_film(television):
    folder = television / "Long film"
    folder.mkdir()
    source = ["-f", "lavfi", "-i", "testsrc2=s=64x36:r=4", "-t", "300", "-g", "8", "-pix_fmt", "yuv420p", "-b:v", "30k"]
    layout = ["-f", "hls", "-hls_time", "2", "-hls_playlist_type", "vod", "-master_pl_name", "master.m3u8"]
    ffmpeg.run([*source, *layout, str(folder / "video.m3u8")])
    return television


async def play_the_long_film(page, fate_of_segment, load_policy):
    """`fate_of_segment` takes a segment's number, and gives "fail", "hang", or None to let it pass."""

    async def handle(route):
        fate = fate_of_segment(int(re.search(r"video(\d+)\.ts", route.request.url)[1]))
        if fate != "hang":
            await (route.fulfill(status=404) if fate else route.continue_())

    await page.add_init_script(SET_LOAD_POLICY % json.dumps(load_policy))
    await page.reload()
    await page.route(re.compile(r"video\d+\.ts"), handle)
    await page.get_by_role("link", name="Long film").click()
    await page.wait_for_function("document.querySelector('video').currentTime > 0.5")
    await page.evaluate("window.film = document.querySelector('video'), window.emptied = 0")
    await page.evaluate("film.addEventListener('emptied', () => emptied++)")


@pytest.mark.parametrize("is_low", [True, False])
@in_a_loop
async def test_behind_a_relay_that_shapes_a_low_grant_is_explained_only_if_the_picture_is_low(long_film, is_low):
    master = long_film / "Long film/master.m3u8"
    best = "1280x720" if is_low else "64x36"  # Both variants have the same small picture.
    master.write_text(f"{master.read_text()}#EXT-X-STREAM-INF:BANDWIDTH=3000000,RESOLUTION={best}\nbest.m3u8\n")
    shutil.copy(master.with_name("video.m3u8"), master.with_name("best.m3u8"))
    home = Home()
    home.shapes, home.kbps = True, 500
    async with origin(long_film, home) as player, page_of(player) as page:
        await play_the_long_film(page, lambda _: None, {})
        if is_low:
            await says(page, "The picture is lower")
        else:
            await page.wait_for_function("film.currentTime > 12")
            assert await page.locator("#notice").text_content() == ""


@in_a_loop
async def test_the_page_plays_on_from_its_buffer_while_downloads_fail_and_then_loads_the_rest(long_film):
    failures = []

    def fate_of_segment(number):
        if number == 50 and len(failures) < 2:
            failures.append(number)
            return "fail"
        return None

    async with origin(long_film, Home()) as player, page_of(player) as page:
        await play_the_long_film(page, fate_of_segment, IMPATIENT)
        await page.wait_for_function("emptied || film.buffered.end(film.buffered.length - 1) > 110")
        assert (len(failures), await page.evaluate("emptied")) == (2, 0)


@in_a_loop
async def test_a_picture_that_stays_frozen_after_an_outage_is_opened_again_where_it_stopped(long_film):
    fates = {2: "hang"}
    async with origin(long_film, home := Home()) as player, page_of(player) as page:
        await play_the_long_film(page, lambda number: fates.pop(number, None), PATIENT)
        home.grant(State.STALLED)
        await says(page, "path to you is broken")
        await page.wait_for_function("film.currentTime > 3")
        home.grant(State.ACTIVE, home.kbps)
        await page.wait_for_function("emptied && film.currentTime > 0")
        assert await page.evaluate("film.currentTime") > 3
        await page.wait_for_function("film.currentTime > 5")


@in_a_loop
async def test_a_viewer_whose_stream_was_stopped_can_choose_the_title_again(television, monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.booking.TURNED_AWAY_S", 0)
    async with origin(television, home := Home()) as player, page_of(player) as page:
        await choose(page)
        await page.wait_for_function("document.querySelector('video').currentTime > 0")
        home.grant(State.STOPPED)
        await says(page, "Choose it again")
        monkeypatch.setitem(RETRY_AFTER_S, Status.STOPPED, 0)
        await choose(page)
        await until(lambda: len(home.starts) == 2)
        await expect(page.locator("#notice")).not_to_contain_text("stopped", timeout=PATIENCE_MS)


@in_a_loop
async def test_the_page_says_so_when_a_link_names_no_video_or_the_origins_relay_is_down(television):
    async with origin(television, home := Home()) as player, page_of(player) as page:
        await page.goto(f"{root(player)}#gone/manifest.m3u8")
        await says(page, "is not here")
        home.is_ready = False
        home.decides.clear()
        await choose(page)
        await says(page, "its own relay")
        home.decides.set()


@pytest.mark.parametrize("name", ["ffmpeg HLS, fMP4 by byte ranges, as PeerTube packs", "Shaka DASH, indexed"])
@in_a_loop
async def test_hls_js_plays_a_foreign_title_to_its_end_while_the_origin_changes_its_rendition(
    television, tmp_path, monkeypatch, name
):
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices))
    choices = itertools.chain([0, 2, 0, 1], itertools.repeat(2))
    LAYOUTS[name].pack(tmp_path, television / "film")
    async with origin(television, Home()) as player, async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        await (page := await browser.new_page()).goto(root(player))
        await page.wait_for_function("'Hls' in window", timeout=PATIENCE_MS)
        height = await page.evaluate(PLAY_TO_THE_END, "film/master.auto.m3u8")
        await browser.close()
    assert height == HEIGHTS[-1]


PLAY_WITH_SHAKA = """async url => {
  const video = Object.assign(document.createElement("video"), {muted: true, autoplay: true});
  document.body.prepend(video);
  const player = new shaka.Player();
  player.addEventListener("error", error => { window.gaveUp ||= error.detail.severity === 2; });
  await player.attach(video);
  await player.load(url);
  window.film = video;
}"""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Shaka Player gives a film up after 10 to 20 s with no progress."
)
def test_shaka_player_with_its_defaults_waits_through_a_long_outage(television):
    async def gives_up():
        async with origin(television, home := Home()) as player, async_playwright() as playwright:
            browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
            await (page := await browser.new_page()).goto(f"{root(player)}/time")
            await page.add_script_tag(path=SHAKA.library)
            await page.evaluate(PLAY_WITH_SHAKA, "/long/manifest.mpd")
            await page.wait_for_function("film.currentTime > 0.5", timeout=PATIENCE_MS)
            home.grant(State.STALLED)
            with suppress(TimeoutError):
                async with asyncio.timeout(300):
                    while not await page.evaluate("window.gaveUp"):
                        await asyncio.sleep(0.2)
            has_given_up = await page.evaluate("window.gaveUp")
            await browser.close()
            return has_given_up

    (television / "long").mkdir()
    sources = ["-f", "lavfi", "-i", "testsrc2=s=64x36:r=2", "-t", "600", "-g", "4", "-pix_fmt", "yuv420p"]
    ffmpeg.run([*sources, "-f", "dash", "-seg_duration", "2", str(television / "long/manifest.mpd")])
    assert not asyncio.run(gives_up())
