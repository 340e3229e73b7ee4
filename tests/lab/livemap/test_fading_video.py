import pytest
from playwright.sync_api import expect

pytestmark = pytest.mark.realtime

WATCH = """video => {
  window.seen = { waits: 0, from: video.currentTime, at: performance.now() };
  for (const name of ["waiting", "ratechange", "emptied", "seeking"]) video.addEventListener(name, () => seen.waits++);
}"""
SECONDS_LOST = "video => (performance.now() - seen.at) / 1000 - (video.currentTime - seen.from)"


def test_the_rendition_falls_with_a_fade_and_returns_with_no_rebuffering(player, page):
    def see_picture(condition):
        page.wait_for_function(f"document.querySelector('video').videoHeight {condition}", timeout=45_000)

    video = page.locator("video")
    page.get_by_role("button", name="Play the video").click()
    see_picture("== 540")
    expect(page.locator("#curtain")).to_be_empty()
    video.evaluate(WATCH)

    page.get_by_role("button", name="Fade its link by 60%").click()
    see_picture("< 540")
    expect(page.locator("#rendition")).not_to_contain_text("540p")
    expect(page.locator("#details .why")).to_contain_text("It is limited at")

    page.get_by_role("button", name="Mend", exact=True).click()
    see_picture("== 540")
    assert page.evaluate("seen.waits") == 0
    assert video.evaluate(SECONDS_LOST) < 0.5

    page.locator("#player").get_by_role("button", name="Stop").click()
    expect(page.locator("#list")).to_contain_text("stopped", timeout=8000)
