"""`airfare map` in a browser, against relays that were configured as an operator would, with only a read-only token."""

import json
import re
import signal
import subprocess
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect

from tests.daemon.rooftops import AIRFARE, chain, wait_for

pytestmark = pytest.mark.realtime

READ_TOKEN, FULL_TOKEN = "a-token-that-only-reads", "a-token-that-does-everything"
PHONE = {"viewport": {"width": 390, "height": 844}, "has_touch": True, "is_mobile": True}


def bearer(token):
    return {"Authorization": f"Bearer {token}"}


@pytest.fixture
def rooftops(tmp_path):
    (tmp_path / "read.token").write_text(READ_TOKEN)
    (tmp_path / "full.token").write_text(FULL_TOKEN)
    tokens = 'token_file = "../full.token"\nread_token_file = "../read.token"'
    with chain(tmp_path, top="location = { latitude = 54.5, longitude = -3.1 }", api=tokens) as relays:
        body = {"to": "c", "ladder": [[500, 55], [2000, 82]]}
        assert relays[0].call("PUT", "/v1/streams/news", body, bearer(FULL_TOKEN))[0] == 200
        yield relays


@contextmanager
def opened(browser, *arguments, **device):
    command = [AIRFARE, "map", *arguments, "--port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            page, errors = browser.new_page(**device), []
            page.on("pageerror", lambda error: errors.append(error))
            page.goto(server.stdout.readline().split()[-1])
            yield page
            assert not errors
        finally:
            server.terminate()
    assert server.returncode == 0


def test_the_read_only_token_can_neither_change_nor_follow_a_stream(rooftops):
    def status(method, path, body=None):
        return rooftops[0].call(method, path, body, bearer(READ_TOKEN))[0]

    readable = "/v1/summary", "/v1/status", "/v1/streams", "/v1/streams/news", "/v1/streams/news/why", "/metrics"
    assert {status("GET", path) for path in readable} == {200}
    assert status("GET", "/v1/streams/news/grants") == status("GET", "/v1/grants") == 403
    assert status("DELETE", "/v1/streams/news") == status("PUT", "/v1/streams/news/cap", {"kbps": 500}) == 403
    assert status("PUT", "/v1/streams/other", {"to": "c", "ladder": [[500, 55]]}) == 403
    assert rooftops[0].call("GET", "/v1/summary")[0] == 401


def test_the_map_finds_the_mesh_from_one_address_and_shows_who_is_down(browser, rooftops, tmp_path):
    nodes = [
        {"hostname": name, "location": {"latitude": 54.5, "longitude": east}}
        for name, east in (("b", -3.09), ("c", -3.08))
    ]
    (tmp_path / "meshviewer.json").write_text(json.dumps({"nodes": nodes}))
    files = "--token-file", tmp_path / "read.token", "--positions", tmp_path / "meshviewer.json"
    with opened(browser, rooftops[0].url, *files, **PHONE) as page:
        details, tiles = page.locator("#details"), page.locator("#tiles")
        expect(tiles).to_contain_text(re.compile(r"3 of 3\s*Streams\s*1"))
        assert page.evaluate("document.documentElement.scrollWidth") == PHONE["viewport"]["width"]

        page.locator("#map").tap()
        expect(details).to_contain_text(re.compile(r"Relay b.*Version.*54\.50000, -3\.09000", re.DOTALL))
        expect(page.locator("#scale")).to_have_text("200 m")
        pinch(page, 4)
        expect(page.locator("#scale")).to_have_text("100 m")

        page.locator("#list a", has_text="news").tap()
        expect(details.locator(".why")).to_contain_text("the top of its ladder")
        assert page.get_by_role("button", name="Stop", exact=True).count() == 0

        rooftops[2].process.send_signal(signal.SIGSTOP)
        expect(page.locator("#list")).to_contain_text("stalled")
        expect(tiles).to_contain_text("2 of 3")
        details.get_by_role("link", name="Close").tap()
        expect(details).to_contain_text(re.compile(r"1 relay to look at.*c\s*✕ down", re.DOTALL))
        rooftops[2].process.send_signal(signal.SIGCONT)
        expect(tiles).to_contain_text("3 of 3")


def test_a_link_to_a_relay_that_cannot_be_read_shows_whose_direction_its_capacity_is(browser, rooftops, tmp_path):
    def hide_b_and_c(route):
        state = route.fetch().json()
        first, second = sorted(state["mesh"]["links"], key=lambda link: link["a"])
        first["only_from"], second["capacity_kbps"] = "a", None
        route.fulfill(json=state)

    with opened(browser, rooftops[0].url, "--token-file", tmp_path / "read.token") as page:
        expect(page.locator("#tiles")).to_contain_text("3 of 3")
        page.route("**/api/view*", hide_b_and_c)
        page.evaluate("location.hash = '#relay/b'")
        rows = page.locator("#details tr")
        expect(rows.filter(has_text="Mbps from a, unknown the other way")).to_have_count(1)
        expect(rows.filter(has_text=re.compile(r"^\s*c.*unknown", re.DOTALL))).to_have_count(1)
        page.unroute_all(behavior="ignoreErrors")


def test_a_wrong_token_is_named_as_the_cause(browser, rooftops):
    with opened(browser, rooftops[0].url, "--token", "wrong") as page:
        expect(page.locator("#details")).to_contain_text("does not accept the map's token")
        expect(page.locator("#tiles")).to_contain_text(re.compile(r"Streams\s*\?"))
        expect(page.locator("#list")).to_contain_text("some relays cannot be read")


def test_the_streams_of_a_dead_relay_are_counted_as_unknown_and_lose_their_explanation(browser, rooftops, tmp_path):
    with opened(browser, rooftops[1].url, "--token-file", tmp_path / "read.token") as page:
        details = page.locator("#details")
        page.locator("#list a", has_text="news").click()
        expect(details).to_contain_text("the top of its ladder")
        page.route("**/api/stream?*", lambda route: route.abort())
        rooftops[0].stop()
        expect(page.locator("#tiles")).to_contain_text(re.compile(r"Unknown\s*1"))
        assert "the top of its ladder" not in details.inner_text()


def test_the_page_warns_while_its_server_fails_or_hangs_even_at_its_start_and_at_a_bad_address(browser, rooftops):
    with opened(browser, rooftops[0].url, "--token", READ_TOKEN) as page:
        page.route("**/api/view?*", lambda route: route.abort())
        page.goto(page.url + "#relay/50%")
        page.reload()
        expect(page.locator("#offline")).to_be_visible()
        page.unroute("**/api/view?*")
        expect(page.locator("#tiles")).to_contain_text("3 of 3")
        expect(page.locator("#offline")).to_be_hidden()
        page.evaluate("void (window.fetch = () => new Promise(() => {}))")
        expect(page.locator("#offline")).to_be_visible()


def pinch(page, factor):
    box, touches = page.locator("#map").bounding_box(), page.context.new_cdp_session(page)
    x, y = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
    for kind, reach in ("touchStart", 30), ("touchMove", 15 * factor), ("touchMove", 30 * factor):
        fingers = [{"x": x - reach, "y": y, "id": 0}, {"x": x + reach, "y": y, "id": 1}]
        touches.send("Input.dispatchTouchEvent", {"type": kind, "touchPoints": fingers})
    page.wait_for_timeout(200)  # Fingers that leave while moving begin a fling, which can swallow the next tap.
    touches.send("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})


def test_the_overview_says_why_a_gate_shapes_nobody_and_then_that_it_has_died(browser, tmp_path):
    gate = 'gate = { households = [{ prefix = "10.64.0.0/16", length = 24 }] }'
    with chain(tmp_path, top=gate) as (gateway, *_), opened(browser, gateway.url) as page:
        details = page.locator("#details")

        def is_shown():
            assert gateway.call("PUT", "/v1/gate", {"trouble": "the kernel has no ifb"})[0] == 200
            return "shapes no household, because the kernel has no ifb" in details.inner_text()

        wait_for(is_shown)
        expect(details).not_to_contain_text("shapes no household", timeout=20_000)
        expect(details).to_contain_text("its gate is not running")
        expect(details).to_contain_text("3 gates to look at")
