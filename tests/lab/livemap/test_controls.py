import os
import re
import signal
from pathlib import Path

import pytest
from playwright.sync_api import expect

pytestmark = pytest.mark.realtime


def press(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def choose_relay(page, name):
    page.get_by_role("searchbox").fill(name)
    page.get_by_role("link", name=f"Relay {name}").click()
    page.get_by_role("searchbox").clear()
    expect(page.locator("#details h2")).to_have_text(f"Relay {name}")


def start_viewer(page):
    choose_relay(page, "farm")
    press(page, "Start a viewer here")
    row = page.locator("#list a", has_text="viewer-1")
    expect(row).to_contain_text("8 Mbps")
    return row


def test_each_control_works_the_mesh_and_the_page_shows_what_follows(page):
    details, tiles = page.locator("#details"), page.locator("#tiles")
    row = start_viewer(page)
    expect(details).to_contain_text("mill → ford")
    expect(details.locator(".why")).to_contain_text("the top of its ladder")
    expect(tiles).to_contain_text(re.compile(r"Video\s*8 Mbps\s*Top load\s*89%"))

    page.locator("#map").click()  # The middle link runs through the middle of the map.
    expect(details.locator("h2")).to_have_text("Link ford – mill")  # noqa: RUF001
    expect(details.locator("tr", has_text="3 links")).to_contain_text(re.compile(r"89%\s+\d+\.\d\d"))
    press(page, "Fade by 60%")
    expect(row).to_contain_text("4 Mbps")
    press(page, "Mend")
    expect(row).to_contain_text("8 Mbps")

    choose_relay(page, "ford")
    press(page, "Kill")
    expect(tiles).to_contain_text("3 of 4")
    expect(row).to_contain_text("stalled")
    page.get_by_role("button", name="active 0").click()
    expect(page.locator("#list")).to_have_text("No stream matches.")
    page.get_by_role("button", name="active 0").click()
    press(page, "Restart")
    expect(row).to_contain_text("Mbps")

    press(page, "Cut the valley in two")
    expect(row).to_contain_text("stalled")
    press(page, "Heal the cut")
    expect(row).to_contain_text("Mbps")

    row.click()
    press(page, "Stop")
    expect(row).to_contain_text("stopped")
    press(page, "Dark")
    expect(page.locator("html")).to_have_attribute("data-theme", "dark")


def test_killing_the_pages_server_changes_no_rate(page, launcher):
    def grant():
        return page.request.get(f"{launcher.home_url}/v1/streams/viewer-1").json()["grant"]

    start_viewer(page)
    before = grant()
    children = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text().split()
    (server,) = (pid for pid in children if b"airfare_lab.livemap" in Path(f"/proc/{pid}/cmdline").read_bytes())
    os.kill(int(server), signal.SIGKILL)
    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    expect(page.locator("#curtain")).to_contain_text("has ended")
    page.wait_for_timeout(3000)
    assert grant() == before


def test_the_second_click_of_a_double_one_on_kill_does_not_restart_the_relay(page):
    choose_relay(page, "ford")
    press(page, "Kill")
    page.get_by_role("button", name="Restart").dispatch_event("click", {"detail": 2})
    page.wait_for_timeout(2000)
    expect(page.get_by_role("button", name="Restart")).to_be_visible()
