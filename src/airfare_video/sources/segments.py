"""Tells a segment from a whole film, when no known playlist lists the file."""

from collections.abc import Mapping

from airfare_video.manifests import ts
from airfare_video.manifests.title import Part, suffix_of
from airfare_video.sources.source import Source

SEGMENT_BOXES = b"styp", b"sidx", b"moof", b"emsg", b"prft"
"""A segment of MP4 begins with one of these. A header or a whole film does not."""
LONGEST_REPLACED_S = 20.0
"""No other rendition is ever sent under the name of a longer `.ts` file, so such a file may be sent in parts."""
SHORTEST_RECORDING_S = 1.5 * LONGEST_REPLACED_S
"""By its timestamps. The margin is for playlists that understate a segment's length."""
SAMPLE_BYTES = 1400 * ts.PACKET_BYTES


async def looks_like_a_segment(source: Source, ref: str, credentials: Mapping[str, str]) -> bool:
    """Whether another rendition's can have stood in for it. Raises VideoError."""
    async with source.open(Part(ref), credentials) as body:
        if suffix_of(ref) != ".ts":
            return (await body.peek(8))[4:] in SEGMENT_BOXES
        size, first_s = body.size, ts.start_s(await body.peek(SAMPLE_BYTES), ts.ALL_MEDIA)
    if first_s is None:  # It is encrypted, or begins in the middle of a packet.
        return False
    if size is None:
        return True
    sample_bytes = min(SAMPLE_BYTES, size // 8)
    tail = range((size - sample_bytes) // ts.PACKET_BYTES * ts.PACKET_BYTES, size)
    async with source.open(Part.of_span(ref, tail), credentials) as body:
        late_s = ts.start_s(await body.peek(len(tail)), ts.ALL_MEDIA)
    return late_s is None or ts.apart_s(first_s, late_s) < SHORTEST_RECORDING_S
