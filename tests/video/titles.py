"""A made-up title, whose segments say what they are. Its layers are 500, 1000 and 3950 kbps."""

import asyncio
import struct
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
  <SegmentList><SegmentURL media="small.m4s"/><SegmentURL media="large.m4s"/></SegmentList>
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


def auto(number: int, player: str = "ann") -> str:
    """The URL of a segment, as a steered player is given it."""
    return f"/low-{number:02}.m4s?airfare-auto={player},manifest.mpd,,init-low.m4s"


def write_title(folder: Path, live: bool = False) -> Path:
    folder.mkdir()
    (folder / "manifest.mpd").write_text(MANIFEST.format(type="dynamic" if live else "static"))
    for track in ("low", "middle", "high", "sound"):
        (folder / f"init-{track}.m4s").write_bytes(init(track))
        for number in range(1, 10):
            (folder / f"{track}-{number:02}.m4s").write_bytes(segment(track, number))
    return folder


def replace_text(path: Path, text: str) -> None:
    path.with_name("new").write_text(text)
    path.with_name("new").rename(path)


def read_title(folder: Path) -> Title:
    return asyncio.run(Catalogue(Folder(folder)).title("/manifest.mpd", {}))


def steers_to_each_rendition(title: Title) -> bool:
    return [Bid.of_player(title).rendition(kbps) for kbps, _ in title.ladder] == list(range(len(title.renditions)))


def init(track: str, codec: bytes = b"avc1") -> bytes:
    record = bytes([1, 0, 0, 0, 0xFF, 0xE1]) + _parameters(track)[2:] + bytes(1)
    entries = box(b"stsd", bytes(8) + box(codec, bytes(78) + box(b"avcC", record)))
    media = box(b"mdia", box(b"mdhd", bytes(12) + (10).to_bytes(4)) + box(b"minf", box(b"stbl", entries)))
    return box(b"ftyp", b"") + box(b"moov", box(b"trak", box(b"tkhd", bytes(16)) + media))


def segment(track: str, number: int, late: int = 0, is_closed: bool = True) -> bytes:
    """One frame, which repeats its parameters. It begins that many tenths of a second late."""
    picture = (b"\x65" if is_closed else b"\x61") + f"{track}, picture {number}".encode()
    frame = _parameters(track) + len(picture).to_bytes(4) + picture

    def moof(offset: int) -> bytes:
        run = b"".join(field.to_bytes(4) for field in (0x201, 1, offset, len(frame)))
        time = bytes(4) + (20 * (number - 1) + late).to_bytes(4)
        return box(b"moof", box(b"traf", box(b"tfhd", bytes(8)) + box(b"tfdt", time) + box(b"trun", run)))

    return moof(len(moof(0)) + 8) + box(b"mdat", frame)


def index_segment(path: Path, kbps: int = 400) -> bytes:
    """Puts a `sidx` box first, as ffmpeg does, so that the segment shows its rate with no manifest."""
    content = path.read_bytes()
    index = struct.pack(">8xI10xHII4x", 125 * kbps, 1, len(content), len(content))
    path.write_bytes(box(b"sidx", index) + content)
    return path.read_bytes()


def transport_stream(kbps: int = 400) -> bytes:
    """Two packets, whose time stamps are so far apart that it has about that rate."""

    def packet(ticks: int) -> bytes:
        return (b"G\x41\0\x10\0\0\1\xe0\0\0\x80\x80\5\x21\0\1" + (2 * ticks + 1).to_bytes(2)).ljust(188)

    return packet(0) + packet(2 * 188 * 720 // kbps + 1)


def _parameters(track: str) -> bytes:
    parameters = b"\x67" + f"{track}'s parameters".encode()
    return len(parameters).to_bytes(4) + parameters


def box(kind: bytes, content: bytes) -> bytes:
    return (8 + len(content)).to_bytes(4) + kind + content
