"""Many titles, long queries and odd manifests, as real servers have them."""

import json
from ipaddress import ip_network

import pytest
from hypothesis import given
from hypothesis import strategies as st
from yarl import URL

from airfare_video.errors import Missing
from airfare_video.manifests import dash, hls
from airfare_video.manifests.names import Mark, Role
from airfare_video.manifests.title import Part
from airfare_video.origin.asking import Places
from airfare_video.sources.catalogue import Catalogue
from airfare_video.sources.folder import Folder
from tests.video.home import Home, fetch, in_a_loop, links, origin
from tests.video.titles import MASTER, write_title

PARAMETERS = st.lists(st.sampled_from(["", "a", "a=1", "b=x,y", "c=%2C", *(f"key{n}={'v' * 60}" for n in range(8))]))


def as_requested(url):
    ref = url.rpartition("airfare-auto=")[0][:-1]
    return Mark.parse(URL(url, encoded=True).query, ref)


@given(PARAMETERS, PARAMETERS, PARAMETERS)
def test_a_mark_is_read_as_it_was_written_whatever_its_queries_share(title, header, segment):
    mark = Mark(Role.AUTO, "ann", "/a/m.m3u8?" + "&".join(title), None, Part("/a/b/init.mp4?" + "&".join(header)))
    assert as_requested(mark.on("/a/b/1.mp4?" + "&".join(["n=1", *segment]))) == mark


def test_a_mark_does_not_repeat_a_long_query():
    query = "&".join(f"key{number}=some,value" for number in range(80))
    mark = Mark(Role.AUTO, "ann", f"/a/m.m3u8?bps=9&{query}", None, Part(f"/a/b/-1.mp4?{query}&bps=1&ticks=0"))
    url = mark.on(ref := f"/a/b/7.mp4?{query}&bps=1&ticks=7")
    assert len(url) < len(ref) + 200 and as_requested(url) == mark


def test_a_mark_cannot_be_made_to_grow_without_bound():
    with pytest.raises(Missing):
        Mark.parse({"airfare-auto": ",m.m3u8?" + "airfare-0-1&" * 100}, f"/1.mp4?{'v' * 1000}")


@in_a_loop
async def test_listing_the_films_works_out_none_of_their_segments(tmp_path, monkeypatch):
    write_title(tmp_path / "dash"), write_title(tmp_path / "news", live=True), (tmp_path / "hls").mkdir()
    (tmp_path / "hls/master.m3u8").write_text(MASTER)
    for name in "low", "high":
        (tmp_path / f"hls/{name}.m3u8").write_text("#EXTM3U\n#EXTINF:2,\n1.ts\n#EXT-X-ENDLIST\n")
    lists, real = [], dash._Representation._list
    monkeypatch.setattr(dash._Representation, "_list", lambda it, window: lists.append(it.live) or real(it, window))
    monkeypatch.setattr(hls, "read_playlist", None)
    async with origin(tmp_path, Home()) as player:
        listed = {each["name"]: each["live"] for each in json.loads(await fetch(player, "/titles"))}
    assert (listed, lists) == ({"dash": False, "hls": False, "news": True}, [True])


@pytest.mark.parametrize("start", ["P56Y0M0DT0H0M0S", "P1M", "soon", "PT1.2.3S", "-PT1S"])
@in_a_loop
async def test_no_start_of_a_period_spoils_the_listing_of_the_other_titles(tmp_path, start):
    write_title(tmp_path / "film")
    manifest = write_title(tmp_path / "odd", live=True) / "manifest.mpd"
    manifest.write_text(manifest.read_text().replace("<Period>", f'<Period start="{start}">'))
    async with origin(tmp_path, Home()) as player:
        names = {each["name"] for each in json.loads(await fetch(player, "/titles"))}
        is_valid = start in ("P56Y0M0DT0H0M0S", "P1M")
        assert names == {"film", "odd"} if is_valid else names == {"film"}
        assert (await player.get("/odd/manifest.mpd")).status in ((200,) if is_valid else (200, 502))


@in_a_loop
async def test_the_films_of_a_large_audience_are_not_parsed_again_for_each_segment(tmp_path, monkeypatch):
    for number in range(16):
        write_title(tmp_path / str(number))
    readings, real = [], dash.read
    monkeypatch.setattr(dash, "read", lambda *arguments: readings.append(1) or real(*arguments))
    monkeypatch.setattr("airfare_video.sources.cache.MAX_RESULTS", 4)
    catalogue = Catalogue(Folder(tmp_path), streams=lambda: 120)
    for number in [*range(16)] * 2:
        await catalogue.title(f"/{number}/manifest.mpd", {})
    assert len(readings) == 16


@pytest.mark.parametrize(
    ("agent", "round_trips_us", "role"),
    [
        ("Mozilla Chrome/120", [600_000], "play"),
        ("Mozilla Chrome/120", [20_000, 600_000], None),
        ("Lavf", [600_000], "endless"),
        ("Lavf", ["nonsense"], "play"),
        ("Lavf", [20_000], "play"),
    ],
)
@in_a_loop
async def test_behind_a_proxy_a_viewer_is_as_far_away_as_the_proxy_says(channel, agent, round_trips_us, role):
    async with origin(channel, Home(), Places(proxies=[ip_network("127.0.0.1")])) as player:
        for round_trip_us in round_trips_us:
            headers = {"User-Agent": agent, "X-Forwarded-For": "10.0.0.9", "X-Forwarded-Rtt": str(round_trip_us)}
            first, *_ = await links(player, "/manifest.m3u8", headers=headers)
        assert [name for name in ("play", "endless") if f"airfare-{name}" in first.query] == [role] * bool(role)
