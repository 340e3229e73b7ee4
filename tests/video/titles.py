"""A made-up title, whose segments say what they are. Its layers are 500, 1000 and 3950 kbps."""

import asyncio
from pathlib import Path

from airfare_video.manifests.title import Title
from airfare_video.sources.catalogue import Catalogue
from airfare_video.sources.folder import Folder
from airfare_video.viewers.bid import Bid

MANIFEST = """<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="{type}" availabilityStartTime="2020-01-01T00:00:00Z">
<Period>
  <SegmentTemplate timescale="10" initialization="init-$RepresentationID$.m4s"
      media="$RepresentationID$-$Number%02d$.m4s">
    <SegmentTimeline><S t="0" d="20" r="7"/><S d="5"/></SegmentTimeline>
  </SegmentTemplate>
  <AdaptationSet mimeType="video/mp4" codecs="avc1.64001f">
    <Representation id="high" bandwidth="3100000" width="1280" height="720"/>
    <Representation id="low" bandwidth="340000" width="480" height="270"/>
    <Representation id="middle" bandwidth="740000" width="640" height="360"/>
  </AdaptationSet>
  <AdaptationSet contentType="audio">
    <Representation id="sound" bandwidth="48000" codecs="mp4a.40.2"/>
  </AdaptationSet>
</Period></MPD>"""
MASTER = """#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=400000,RESOLUTION=480x270
low.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=3000000,RESOLUTION=1280x720
high.m3u8
"""
OF_TITLE = "?airfare-segment-of=/manifest.mpd"
"""A manifest with one track adds it to each segment's URL. Under such a URL the origin chooses the rendition."""


def write_title(folder: Path, live: bool = False) -> Path:
    folder.mkdir()
    (folder / "manifest.mpd").write_text(MANIFEST.format(type="dynamic" if live else "static"))
    for track in ("low", "middle", "high", "sound"):
        (folder / f"init-{track}.m4s").write_bytes(init(track))
        for number in range(1, 10):
            (folder / f"{track}-{number:02}.m4s").write_bytes(segment(track, number))
    return folder


def read_title(folder: Path) -> Title:
    return asyncio.run(Catalogue(Folder(folder)).title("/manifest.mpd", {}))


def steers_to_each_rendition(title: Title) -> bool:
    return [Bid.of_player(title).rendition(kbps) for kbps, _ in title.ladder] == list(range(len(title.renditions)))


def init(track: str, codec: bytes = b"avc1") -> bytes:
    record = bytes([1, 0, 0, 0, 0xFF, 0xE1]) + _parameters(track)[2:] + bytes(1)
    entries = box(b"stsd", bytes(8) + box(codec, bytes(78) + box(b"avcC", record)))
    media = box(b"mdia", box(b"mdhd", bytes(16)) + box(b"minf", box(b"stbl", entries)))
    return box(b"ftyp", b"") + box(b"moov", box(b"trak", box(b"tkhd", bytes(16)) + media))


def segment(track: str, number: int) -> bytes:
    return box(b"moof", b"") + box(b"mdat", _parameters(track) + f", picture {number}".encode())


def _parameters(track: str) -> bytes:
    parameters = f"{track}'s parameters".encode()
    return len(parameters).to_bytes(4) + parameters


def box(kind: bytes, content: bytes) -> bytes:
    return (8 + len(content)).to_bytes(4) + kind + content
