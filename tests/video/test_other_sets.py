"""DASH titles that have more than one set of pictures, for players that are given one track."""

import pytest

from airfare_video.manifests import dash
from tests.video.home import Home, fetch, in_a_loop, origin
from tests.video.titles import MANIFEST

LABELS = {
    "fast forward": f'<EssentialProperty schemeIdUri="{dash.TRICK_MODE}" value="0"/>',
    "another picture": '<Role schemeIdUri="urn:mpeg:dash:role:2011" value="alternate"/>',
}
SWITCHES = f'<SupplementalProperty schemeIdUri="{dash.SWITCHING}" value="other"/>'
OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/a-live-channel-changed-its-set.md"
)


def with_another_set(kind: str, codec: str, bandwidth: int, label: str = "") -> str:
    listed = "".join(f'<Representation id="other{n}" height="{360 * n}" bandwidth="{n * bandwidth}"/>' for n in (1, 2))
    other = f'<AdaptationSet id="other" contentType="video" codecs="{codec}">{label}{listed}</AdaptationSet>'
    return MANIFEST.format(type=kind).replace("</Period>", other + "</Period>")


@pytest.mark.parametrize("kind", LABELS)
@in_a_loop
async def test_a_player_that_picks_the_largest_picture_is_shown_only_the_film(title, kind):
    (title / "manifest.mpd").write_text(with_another_set("static", "avc1", 500_000, LABELS[kind]))
    async with origin(title, Home()) as player:
        for agent, has_the_other in ("Lavf", False), ("VLC", True), ("libmpv", False), ("Mozilla", True):
            given = await fetch(player, "/manifest.mpd", headers={"User-Agent": agent})
            assert b'id="low"' in given and b'id="sound"' in given and (b"other1" in given) == has_the_other


@pytest.mark.parametrize("label", ["", SWITCHES], ids=["apart", "switchable"])
def test_a_live_manifest_keeps_its_set_when_another_codec_becomes_the_lowest(label):
    for bandwidth in 345_000, 335_000:
        text = with_another_set("dynamic", "hvc1", bandwidth).replace('64001f">', f'64001f">{label}')
        given = dash.in_one_ladder(text.encode())
        assert b"avc1" in given and b"hvc1" not in given


@OPEN
def test_a_live_channels_sound_keeps_its_number_when_another_codec_becomes_the_lowest():
    texts = (with_another_set("dynamic", "hvc1", bandwidth) for bandwidth in (345_000, 335_000))
    before, after = (dash.read("/manifest.mpd", text.encode()) for text in texts)
    assert before.tracks.index(before.sounds[0]) == after.tracks.index(after.sounds[0])
