"""The watch page in a household's browser, behind real relays that shape, while its path is cut and mended.

origin, a - b - (switch) - c - household
"""

import json
import shutil
import socket

import pytest
from playwright.sync_api import expect, sync_playwright

from airfare_lab.packets.rooftop import AIRFARE
from airfare_video.origin.app import PAGE_FILES
from airfare_video.packager import ffmpeg
from tests.daemon.rooftops import wait_for
from tests.radio.linux.conftest import roofs
from tests.radio.linux.roofs import PATIENCE_S

__all__ = ["roofs"]

pytestmark = pytest.mark.realtime

PATIENCE_MS = 120_000
ORIGIN_PORT = 7480
SUBNET = "10.64.1.0/24"
FILM_S, UNBUFFERED_S = 2000, 1500


@pytest.fixture
def television(tmp_path):
    if not shutil.which("chromium") or not PAGE_FILES["/hls.js"].exists():
        pytest.skip("there is no chromium, or no hls.js: `make browser player` installs them")
    (title := tmp_path / "television/Harvest").mkdir(parents=True)
    source = ["-f", "lavfi", "-i", "testsrc2=s=64x36:r=2", "-t", str(FILM_S), "-g", "4", "-pix_fmt", "yuv420p"]
    ffmpeg.run([*source, "-f", "dash", "-seg_duration", "4", str(title / "manifest.mpd")])
    return title.parent


def village(roofs):
    """Returns the household and the switch, at which a cut leaves both relays their carrier and their routes."""
    roofs.wire("a", "b")
    (switch := roofs.namespace()).run("ip link add switch up type bridge mcast_snooping 0")
    for here, there in "bc", "cb":
        roofs[here].namespace.join(f"to-{there}", switch, f"at-{here}")
        roofs[here].add(f"to-{there}", "mbps = 20")
        switch.run(f"ip link set at-{here} master switch")
    household, _ = roofs.household("c", SUBNET)
    roofs.route("abc"), roofs.route("abc", SUBNET), roofs.route("cba")
    roofs.start()
    return household, switch


def start_origin(rooftop, television):
    command = AIRFARE, "origin", television, "--host", rooftop.v4, "--port", ORIGIN_PORT
    rooftop.namespace.spawn(command, rooftop.folder / "origin.log")
    with rooftop.namespace.entered():
        wait_for(lambda: socket.create_connection((rooftop.v4, ORIGIN_PORT)).close() is None, PATIENCE_S)
    return f"http://{rooftop.v4}:{ORIGIN_PORT}/"


def test_the_page_says_that_its_path_is_cut_and_plays_on_by_itself_once_that_is_mended(roofs, television):
    def states():
        return {each["grant"]["state"] for each in json.loads(roofs.get("a", "/v1/streams"))}

    household, switch = village(roofs)
    url = start_origin(roofs["a"], television)
    with household.entered(), sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.set_default_timeout(PATIENCE_MS)
        page.goto(url)
        page.get_by_role("link", name="Harvest").click()
        page.wait_for_function("document.querySelector('video').currentTime > 0.5")
        wait_for(lambda: "active" in states(), PATIENCE_S)
        assert roofs.status("a")["shapes"]

        switch.run("ip link set at-c nomaster")
        page.evaluate(f"document.querySelector('video').currentTime = {UNBUFFERED_S}")
        wait_for(lambda: "stalled" in states(), PATIENCE_S)
        expect(page.locator("#notice")).to_contain_text("cannot be reached", timeout=PATIENCE_MS)
        assert "active" not in states()

        switch.run("ip link set at-c master switch")
        page.wait_for_function(f"document.querySelector('video').currentTime > {UNBUFFERED_S + 1}")
        expect(page.locator("#notice")).to_be_empty(timeout=PATIENCE_MS)
        wait_for(lambda: "active" in states(), PATIENCE_S)
