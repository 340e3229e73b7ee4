import pytest
from playwright.sync_api import expect

pytestmark = pytest.mark.realtime


def test_a_preempted_viewer_is_told_so_and_goes_on_with_the_same_stream_when_air_returns(player, page, launcher):
    def fade(factor):
        assert page.request.post(f"{launcher.page_url}/api/fades", data={"a": "mill", "b": "ford", "factor": factor}).ok

    curtain = page.locator("#curtain")
    page.get_by_role("button", name="Play the video").click()
    expect(curtain).to_be_empty()
    name = page.locator("#list b").inner_text()

    fade(0.01)
    expect(curtain).to_contain_text("Preempted")
    page.locator("#list a", has_text="preempted").click()
    expect(page.locator("#details .why")).to_contain_text("the base layers do not all fit")
    expect(page.locator("#details .why")).to_contain_text("comes back by itself")

    fade(1)
    expect(curtain).to_be_empty()
    expect(page.locator("#list b")).to_have_text([name])
