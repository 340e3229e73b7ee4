"""Tells whether a segment in H.264 or HEVC stands alone, by the type of its first picture.

In an open GOP, the frames around a key frame refer to those before it. After another rendition's they are garbled.
"""

from collections.abc import Iterable

_H264_SLICES, _H264_IDR = range(1, 6), 5
_HEVC_SLICES, _HEVC_BLA_OR_IDR = range(32), range(16, 21)


def needs_earlier_ones(codec: str, headers: Iterable[int]) -> bool:
    """`headers` has the first byte of each NAL unit. False if they do not tell."""
    for header in headers:
        if codec == "H.264" and (kind := header & 0x1F) in _H264_SLICES:
            return kind != _H264_IDR
        if codec == "HEVC" and (kind := header >> 1 & 0x3F) in _HEVC_SLICES:
            return kind not in _HEVC_BLA_OR_IDR
    return False
