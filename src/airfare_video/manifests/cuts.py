"""A cut is the beginning of a segment. A player can change rendition only at a cut that both renditions share."""

from collections.abc import Sequence
from typing import NamedTuple

from airfare_video.errors import CannotAdapt

ALIGNED_S = 0.09
"""Two cuts this close are at the same moment. It allows for the two frames by which B-frames shift a timestamp."""

_H264_SLICES, _H264_IDR, _H264_SPS = range(1, 6), 5, 7
_HEVC_SLICES, _HEVC_BLA_OR_IDR, _HEVC_SPS = range(32), range(16, 21), 33


class Cut(NamedTuple):
    at_s: float  # the timestamp of the segment's first picture
    is_closed: bool  # whether the segment can be decoded without any earlier one
    tracks: object  # their ids and codecs, and whatever else a decoder cannot change while it plays

    def check_shared_with(self, other: "Cut") -> None:
        """Raises CannotAdapt, saying why not."""
        if self.tracks != other.tracks:
            raise CannotAdapt("its renditions differ in their codec, their sound, their tracks or their time scale")
        if not (self.is_closed and other.is_closed):
            raise CannotAdapt("its segments do not stand alone, since it was encoded with open GOPs")
        if abs(self.at_s - other.at_s) > ALIGNED_S:
            raise CannotAdapt("its renditions are not cut into segments at the same moments")


def begins_closed_gop(codec: str, units: Sequence[int]) -> bool | None:
    """`units` has the first byte of each NAL unit of a frame in H.264 or HEVC. None if they include no slice."""
    for unit in units:
        if codec == "H.264" and unit & 0x1F in _H264_SLICES:
            return unit & 0x1F == _H264_IDR
        if codec == "HEVC" and unit >> 1 & 0x3F in _HEVC_SLICES:
            return unit >> 1 & 0x3F in _HEVC_BLA_OR_IDR
    return None


def has_parameters(codec: str, units: Sequence[int]) -> bool:
    """Whether the frame carries its decoder's parameters."""
    return any(unit & 0x1F == _H264_SPS if codec == "H.264" else unit >> 1 & 0x3F == _HEVC_SPS for unit in units)
