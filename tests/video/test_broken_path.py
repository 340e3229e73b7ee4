"""The pages in a household's browser, behind real relays that shape, while its path is cut and mended.

origin, a - b - (switch) - c - household
origin, a - b - c - d - household, where b and d run no relay
"""

import json
import re
import shutil
import socket

import pytest
from playwright.sync_api import expect, sync_playwright

from airfare_lab.packets.rooftop import AIRFARE
from airfare_video.origin.app import PAGE_FILES
from airfare_video.packager import ffmpeg
from tests.daemon.rooftops import wait_for
from tests.radio.linux.conftest import roofs
from tests.radio.linux.plain import chains
from tests.radio.linux.roofs import PATIENCE_S

__all__ = ["roofs"]

pytestmark = pytest.mark.realtime

PATIENCE_MS = 120_000
ORIGIN_PORT, MAP_PORT = 7480, 7470
SUBNET = "10.64.1.0/24"
FILM_S, UNBUFFERED_S = 2000, 1500
DROP_EVERYTHING = (
    "nft add table netdev cut",
    "nft add chain netdev cut early { type filter hook ingress device to-c priority 0 ; policy drop ; }",
)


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


def test_the_watch_page_and_the_map_follow_a_film_across_a_gap_and_a_tail_through_a_cut(roofs, television):
    chains.chain(roofs, "abcd")
    household, _ = chains.household(roofs, "abcd", 1)
    roofs.route("dcba", "default")
    (token := television.parent / "read.token").write_text("a-token-that-only-reads")
    for name in "ac":
        roofs[name].configure(f'[api]\nhost = "0.0.0.0"\nread_token_file = "{token}"')
    chains.start_relays(roofs, "AbCd")
    url = start_origin(gateway := roofs["a"], television)
    command = AIRFARE, "map", "--token-file", token, "--host", gateway.v4
    gateway.namespace.spawn(command, gateway.folder / "map.log")
    with gateway.namespace.entered():
        wait_for(lambda: socket.create_connection((gateway.v4, MAP_PORT)).close() is None, PATIENCE_S)
    with household.entered(), sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        the_map, page = browser.new_page(), browser.new_page()
        the_map.set_default_timeout(PATIENCE_MS), page.set_default_timeout(PATIENCE_MS)
        the_map.goto(f"http://{gateway.v4}:{MAP_PORT}/")
        page.goto(url)
        page.get_by_role("link", name="Harvest").click()
        page.wait_for_function("document.querySelector('video').currentTime > 0.5")
        the_map.locator("#list a", has_text="video-").click()
        both_kinds = re.compile("layer 1 of 1.*a → c ◇.*c → .* ◇.*Through routers with no relay", re.DOTALL)
        expect(the_map.locator("#details")).to_contain_text(both_kinds, timeout=PATIENCE_MS)
        assert roofs.status("a")["shapes"] and roofs.status("c")["shapes"]

        roofs["d"].namespace.run(*DROP_EVERYTHING)
        page.evaluate(f"document.querySelector('video').currentTime = {UNBUFFERED_S}")
        expect(page.locator("#notice")).to_contain_text("cannot be reached", timeout=PATIENCE_MS)
        wait_for(lambda: '"stalled"' in roofs.get("a", "/v1/streams"), PATIENCE_S)

        roofs["d"].namespace.run("nft delete table netdev cut")
        page.wait_for_function(f"document.querySelector('video').currentTime > {UNBUFFERED_S + 1}")
        expect(page.locator("#notice")).to_be_empty(timeout=PATIENCE_MS)
        expect(the_map.locator("#list")).to_contain_text("Mbps", timeout=PATIENCE_MS)
