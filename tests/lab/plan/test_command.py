import re
import subprocess
import sys
from itertools import pairwise

import pytest

from airfare.errors import UserError
from airfare.model.stream import MAX_HOPS

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("rows", "viewers", "verdict"),
    [
        (["g,a,900,cable"], 1, "No. The mesh has room for 1 viewer "),
        (["g,a,50,cable"], 20, "Hardly."),
        (["g,a,90,radio,1", "g,b,90,radio,1", "g,c,20,radio,1"], 24, "Somewhat. airfare would add"),
        (["g,a,10,cable"], 38, "Yes, if you let it turn viewers away."),
        (["g,a,99,radio,1", "g,b,99,radio,1", "g,c,99,radio,1", "g,d,7,radio,1"], 12, "Yes. airfare would add"),
    ],
)
def test_the_verdict_follows_the_mesh(plan, rows, viewers, verdict):
    assert verdict in plan(rows, "--viewers", str(viewers))


def test_it_names_its_guesses_until_the_operator_states_them(plan):
    assert "guesses about: viewers, capacities, uplinks." in plan(["g,a"])
    said = plan(["g,a"], "--viewers", "9", "--radio-mbps", "80", "--uplink-mbps", "10")
    assert "guesses about" not in said and "uplink is the main bottleneck" in said


def test_roofs_past_the_hop_limit_are_named(plan):
    roofs = ["g", *(f"r{hops}" for hops in range(1, MAX_HOPS + 3))]
    said = plan([f"{a},{b},900,cable" for a, b in pairwise(roofs)])
    assert f"2 roofs over {MAX_HOPS} hops from a gateway ({roofs[-2]}, {roofs[-1]})" in said


def village(south_mbps, last_mbps=20):
    return ["g,north,60,dish", f"g,south,{south_mbps},dish", "north,n1,20,dish", f"south,s1,{last_mbps},dish"]


def mean_quality(said):
    return float(re.search(r"\| airfare +\| +([\d.]+)", said)[1])


@pytest.mark.parametrize(
    ("before", "after", "cut_off"),
    [
        (village(10), village(0), "2 roofs with no working route to a gateway (south, s1)"),
        (village(60, 3), village(60, 0), "1 roof with no working route to a gateway (s1)"),
        (village(10), [row for row in village(10) if "g,south" not in row], "2 roofs with no working route"),
    ],
    ids=["a village's link dies", "one roof's link dies", "a village's link is not listed"],
)
def test_a_lost_link_lowers_the_forecast_and_those_that_it_cuts_off_are_named(plan, before, after, cut_off):
    whole, broken = (plan(rows, "--viewers", "30") for rows in (before, after))
    assert mean_quality(broken) < mean_quality(whole) - 5
    assert f"Cut off: {cut_off}" in broken and "Cut off" not in whole
    assert "none is out of reach" not in broken and "Guessed gateways" not in broken


def test_a_map_whose_gateway_has_no_working_link_is_refused(plan):
    with pytest.raises(UserError, match="joins a gateway to another node"):
        plan(["g,a,0,dish", "a,b,20,dish"])


def test_a_map_of_only_gateways_is_refused(plan):
    with pytest.raises(UserError, match="every roof of the map is a gateway"):
        plan(["g,a"], "--gateway", "a")


def test_the_page_cannot_replace_the_map(plan, tmp_path):
    assert "must end in .html" in plan(["g,a"], "--out", str(tmp_path / "map.csv"))
    assert (tmp_path / "map.csv").read_text().endswith("g,a")


def test_a_name_cannot_control_the_terminal(plan):
    assert r"g - Mühle\x1b]0;x\x07" in plan(["g,Mühle\x1b]0;x\x07,5,cable"])


@pytest.mark.parametrize("missing", ["airfare_lab", "scipy"])
def test_it_says_how_to_install_what_is_missing(missing, tmp_path):
    program = f"import sys; sys.modules[{missing!r}] = None; from airfare.cli import main; main()"
    arguments = [sys.executable, "-c", program, "plan", "map.csv", "--viewers", "9"]
    result = subprocess.run(arguments, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 2 and "pip install '.[lab" in result.stderr


@pytest.mark.realtime
def test_the_page_shows_names_as_text_loads_nothing_and_zooms(plan, browser, tmp_path):
    name = "</title><img src=x onerror=alert(1)> $first & Мельница"
    plan([f"g,{name},900,cable", f"{name},a,5,cable", f"{name},b,900,cable"], "--viewers", "9")
    page, seen = browser.new_page(), []
    page.on("request", lambda request: seen.append(request.url))
    page.on("pageerror", lambda error: seen.append(error))
    page.goto((tmp_path / "plan.html").as_uri())
    assert {name, f"{name} - a"} <= set(page.locator("td").all_text_contents())
    assert {name, "A", "1"} <= set(page.locator("svg text").all_text_contents())
    width = page.locator("path.upgrade").bounding_box()["width"]
    page.get_by_role("button", name="Zoom in").click()
    assert page.locator("path.upgrade").bounding_box()["width"] > 1.5 * width
    assert seen == [page.url] and page.locator("img").count() == 0
