"""The map plots a gate's history, on a phone."""

import re
from threading import Event, Thread

import msgspec
import pytest
from playwright.sync_api import expect

from airfare.model.gate import GateLink, GateReport, LinkLoad
from tests.map.test_real_mesh import PHONE, opened

pytestmark = pytest.mark.realtime


def stated(name, parent, capacity_kbps):
    down = LinkLoad(capacity_kbps, capacity_kbps < 40_000, 9000, 0, 5, 40_000, 9000)
    return GateLink(name, parent, down, LinkLoad(None, False, 0, 0, 0), is_stated=parent is not None)


@pytest.fixture(autouse=True)
def reports_of_a_gate(gateway):
    def keep_reporting():
        while not done.wait(0.5):
            gateway.call("PUT", "/v1/gate", msgspec.to_builtins(GateReport(5, links)))

    links = stated("eth0", None, 10**6), stated("Hügel", "eth0", 40_000), stated("north", "Hügel", 10_000)
    done, reporting = Event(), Thread(target=keep_reporting)
    reporting.start()
    yield
    done.set()
    reporting.join()


def test_the_worst_link_and_household_are_a_tap_away_from_their_charts(browser, gateway):
    with opened(browser, gateway.url, **PHONE) as page:
        details = page.locator("#details")
        details.get_by_text("History: what was congested behind a").tap()
        details.get_by_role("button", name="Week").tap()
        expect(details.get_by_role("row").nth(1)).to_have_text(re.compile(r"northworst: .*20 min10 Mbps50%"))
        details.get_by_role("link", name="the mill").tap()
        expect(details).to_contain_text("Held back by north.")
        expect(page.locator("#history-rate path.actual")).to_have_count(1)
        details.get_by_role("link", name="north").tap()
        expect(details).to_contain_text("Time in which it was full")
        expect(page.locator("#history-rate path.reference")).to_have_count(1)
        assert page.evaluate("document.documentElement.scrollWidth") <= PHONE["viewport"]["width"]


def test_a_full_sector_behind_one_box_is_drawn_under_its_tower_and_is_the_top_load(browser, gateway):
    with opened(browser, gateway.url, **PHONE) as page:
        details = page.locator("#details")
        expect(page.locator("#tiles")).to_contain_text("Top load90%")
        drawn = page.request.get(page.url + "api/view").json()["mesh"]["links"]
        assert {("a", "a » Hügel"), ("a » Hügel", "a » north")} < {(each["a"], each["b"]) for each in drawn}
        details.get_by_role("link", name="north").tap()
        expect(details).to_contain_text("9 Mbps of 10 Mbps, which is stated as 40 Mbps, for 5 busy households")
        expect(details).to_contain_text("Time in which it was full")
