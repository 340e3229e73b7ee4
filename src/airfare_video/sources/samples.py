"""Measures the bitrate of an HLS playlist from the sizes of a few of its segments, and that of a lone segment."""

import asyncio
import math
import re
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import compress

from airfare_video.errors import CannotAdapt, Missing
from airfare_video.manifests import hls, mp4, ts, webm
from airfare_video.manifests.title import MAX_MEDIA_KBPS, Locate, Part, path_of, suffix_of
from airfare_video.sources.source import SUBTITLES, Source
from airfare_video.tasks import in_thread

MAX_SAMPLED = 1000
MAX_COUNTED_BYTES = 4_000_000
"""Of a segment whose server states no length."""
SAMPLED_FRESH_S, SAMPLED_KEPT_S = 20.0, 600.0
"""How often a playlist is read again; and for how long a measurement counts."""
FRAGMENTS = b"styp", b"sidx", b"moof", b"emsg", b"prft"
"""The boxes with which a segment of MP4 can begin. A file that plays by itself begins with `ftyp`."""
SOUNDS = ".aac", ".ac3", ".ec3", ".mp3"
_BEGINS_SOUND = re.compile(rb"ID3|\xff[\xe0-\xff]|\x0b\x77")  # a tag, or the sync word of MPEG's audio or of AC-3
UNKNOWN_RATE = "The video's server cannot tell what bitrate this part needs. Open the video again."


@dataclass
class Sample:
    kbps: dict[float, int] = field(default_factory=dict)  # by the time of each measurement, the latest last
    ended_text: int | None = None  # the hash of the playlist that was measured, if it had ended

    @property
    def latest_kbps(self) -> int:
        return next(reversed(self.kbps.values()), 0)

    @property
    def highest_kbps(self) -> int:
        """A quiet scene does not lower this."""
        return max(self.kbps.values(), default=0)


class Samples:
    def __init__(
        self, source: Source, locate: Locate, read: Callable[[Part, Mapping[str, str]], Awaitable[bytes]]
    ) -> None:
        self._source, self._locate, self._read = source, locate, read
        self._samples: dict[int, Sample] = {}

    async def of(self, playlist: str, title: str, headers: Mapping[str, str]) -> Sample:
        """It is empty if no segment's size can be learned. Raises VideoError.

        A server may tell titles apart only by their queries, and may sign a title's playlists anew at each reading.
        """
        query = (each for each in title.partition("?")[2].split("&") if each and not each.startswith("_HLS_"))
        key, now = hash((path_of(playlist), *query)), time.monotonic()
        last = self._samples.get(key, Sample())
        recent = {at: kbps for at, kbps in last.kbps.items() if now < at + SAMPLED_KEPT_S}
        if recent and now < max(recent) + SAMPLED_FRESH_S:
            return last
        text = await self._read(Part(playlist), headers)
        is_same = recent and hash(text) == last.ended_text
        if not (kbps := last.latest_kbps if is_same else await self._measure(playlist, text, headers)):
            return Sample()
        is_live = hls.END not in text
        sample = self._samples[key] = Sample(recent | {now: kbps}) if is_live else Sample({now: kbps}, hash(text))
        if len(self._samples) > MAX_SAMPLED:
            del self._samples[next(iter(self._samples))]
        return sample

    async def of_file(self, part: Part, headers: Mapping[str, str]) -> int:
        """The kbps of a segment, by its own index or time stamps. It is 0 for a file that is shown to be no segment.

        Raises Missing for any other file, such as an encrypted one.
        """
        async with self._source.open(part, headers) as body:
            head = await body.peek(3 * ts.PACKET_BYTES)
            content = await body.peek(MAX_COUNTED_BYTES) if _is_a_segment(head) else head
        size, duration_s = await in_thread(partial(_stated, content))
        if duration_s:
            return _kbps(size, duration_s)
        if part.byte_range and not part.byte_range.startswith("bytes=0-"):
            async with self._source.open(Part.of_span(part.ref, range(mp4.HEAD_BYTES)), headers) as body:
                beginning = await body.peek(mp4.HEAD_BYTES)
            kbps = await in_thread(partial(_kbps_of_range, part.ref, beginning, content))
        else:
            is_tiny = part.byte_range and len(head) < 3 * ts.PACKET_BYTES  # Safari first asks for two bytes.
            kbps = 0 if is_tiny or _is_no_segment(part.ref, head) else None
        if kbps is None:
            raise Missing(UNKNOWN_RATE)
        return kbps

    async def _measure(self, playlist: str, text: bytes, headers: Mapping[str, str]) -> int:
        url = self._source.url_of(path_of(playlist))
        segments = await in_thread(partial(hls.read_samples, url, text, self._locate))
        sizes = await asyncio.gather(*(self._size_of(each.part, headers) for each in segments))
        size, duration_s = sum(filter(None, sizes)), sum(each.duration_s for each in compress(segments, sizes))
        return size and _kbps(size, duration_s)

    async def _size_of(self, part: Part, headers: Mapping[str, str]) -> int | None:
        if part.span:
            return len(part.span)
        with suppress(Missing):  # A live segment may just have gone.
            async with self._source.open(part, headers) as body:
                return body.size or len(await body.peek(MAX_COUNTED_BYTES))
        return None


def _is_a_segment(head: bytes) -> bool:
    """Whether it begins as video that cannot play by itself."""
    return ts.is_transport_stream(head) or head[4:8] in FRAGMENTS or head.startswith(webm.CLUSTER)


def _is_no_segment(ref: str, head: bytes) -> bool:
    """Whether it begins as a plain file, an initialization segment, sound alone or subtitles."""
    if suffix_of(ref) in SOUNDS:
        return bool(_BEGINS_SOUND.match(head))
    return suffix_of(ref) in SUBTITLES or mp4.has_own_header(head) or head.startswith(webm.HEADER)


def _kbps_of_range(ref: str, beginning: bytes, content: bytes) -> int | None:
    """For a range that states no rate, by the beginning of its file. It is 0 for a seek in a plain file."""
    size, duration_s = 0, 0.0
    if content[4:8] in FRAGMENTS:
        with suppress(CannotAdapt):
            size, duration_s = mp4.measure(beginning, content)
    elif content.startswith(webm.CLUSTER):
        size, duration_s = len(content), webm.duration_s(beginning, content)
    elif mp4.is_fragmented(beginning):  # If its first fragment cannot be read either, its segments are encrypted.
        return 0 if b"moof" in beginning or b"sidx" in beginning else None
    elif ts.is_transport_stream(beginning[: 3 * ts.PACKET_BYTES]) or _is_no_segment(ref, beginning):
        return 0
    else:  # It is the rest of a segment whose download was interrupted.
        size, duration_s = _stated(beginning)
    return _kbps(size, duration_s) if duration_s else None


def _kbps(size: int, duration_s: float) -> int:
    return max(1, math.ceil(min(size / 125 / duration_s, MAX_MEDIA_KBPS)))


def _stated(content: bytes) -> tuple[int, float]:
    """The size and the duration of a segment, if it can be read without the beginning of its file."""
    if ts.is_transport_stream(content[: 3 * ts.PACKET_BYTES]):
        return len(content), ts.duration_s(content)
    with suppress(CannotAdapt):
        indexes = mp4.indexes(content) if content[4:8] in FRAGMENTS else ()
        spans = [span for index in indexes for span in mp4.read_index(index, 0)]
        return sum(len(span) for span, _ in spans), sum(duration_s for _, duration_s in spans)
    return 0, 0
