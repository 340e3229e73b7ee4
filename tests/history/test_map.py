"""The map plots a gate's history, on a phone."""

import pytest
from playwright.sync_api import expect

from tests.map.test_real_mesh import PHONE, opened

pytestmark = pytest.mark.realtime


def test_the_worst_link_and_household_are_a_tap_away_from_their_charts(browser, gateway):
    assert gateway.call("PUT", "/v1/gate", {})[0] == 200
    with opened(browser, gateway.url, **PHONE) as page:
        details = page.locator("#details")
        details.get_by_text("History: what was congested behind a").tap()
        details.get_by_role("button", name="Week").tap()
        expect(details.get_by_role("row").nth(1)).to_have_text("north20 min10 Mbps50%")
        details.get_by_role("link", name="the mill").tap()
        expect(details).to_contain_text("Held back by north.")
        expect(page.locator("#history-rate path.actual")).to_have_count(1)
        details.get_by_role("link", name="north").tap()
        expect(details).to_contain_text("Time in which it was full")
        expect(page.locator("#history-rate path.reference")).to_have_count(1)
        assert page.evaluate("document.documentElement.scrollWidth") <= PHONE["viewport"]["width"]
