"""A real browser on the live map of a mesh of real relay processes."""

import re
import subprocess
from dataclasses import dataclass

import pytest
from playwright.sync_api import expect

from airfare_lab import scenario
from airfare_lab.harness.browser import SHAKA
from airfare_lab.scenario import Control, Link, Scenario, Site
from tests.daemon.rooftops import AIRFARE
from tests.map.conftest import browser as browser

RELAYS = "gate", "mill", "ford", "farm"
LANE = Scenario(
    name="lane",
    duration_s=60,
    control=Control(hop_delay_ms=150, jitter_ms=20, loss=0.01),
    relays=tuple(Site(name, 300 * i, 0) for i, name in enumerate(RELAYS)),
    links=tuple(Link(RELAYS[i], RELAYS[i + 1], 36, 10, ((0, 27),)) for i in range(3)),
)
"""One group. It has room for 8 Mbps from end to end, and for 5.6 once a link has faded by 60%."""


@dataclass
class Launcher:
    pid: int
    page_url: str
    home_url: str


@pytest.fixture
def launcher(browser, tmp_path):
    scenario.save(LANE, tmp_path / "lane.json")
    command = [AIRFARE, "up", tmp_path / "lane.json", "--map-port", "0", "--data-dir", tmp_path / "data"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            printed = ""
            while "The mesh is up" not in printed:
                printed += next(process.stdout)
            yield Launcher(process.pid, re.search(r"map is at (\S+)", printed)[1], re.search(r"http\S+", printed)[0])
        finally:
            process.terminate()


@pytest.fixture
def page(browser, launcher):
    """It must raise no error, and ask nothing of the internet."""
    page, errors, urls = browser.new_page(viewport={"width": 1440, "height": 900}), [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("request", lambda request: urls.append(request.url))
    page.goto(launcher.page_url)
    expect(page.locator("#tiles")).to_contain_text("4 of 4")
    yield page
    assert not errors
    assert all(url.removeprefix("blob:").startswith("http://127.0.0.1:") for url in urls)


@pytest.fixture
def player():
    if not SHAKA.library.exists():
        pytest.skip("there is no player: `make player` installs it")
