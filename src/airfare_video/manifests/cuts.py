"""A cut is the beginning of a segment. A player can change rendition only at a cut that both renditions share."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from airfare_video.errors import CannotAdapt

ALIGNED_S = 0.09
"""The most that two renditions' timestamps may differ. B-frames shift all of a rendition's by up to two frames."""
ROUNDING_S = 0.003
"""Less than any frame. A shift that changes by more than this is a key frame in another place."""
SAME_ASPECT = 0.03
"""Scaling to an even width changes the shape of a pixel by less than this share."""
MISALIGNED = "its renditions are not cut into segments at the same moments"

_H264_SLICES, _H264_IDR, _H264_SPS = range(1, 6), 5, 7
_HEVC_SLICES, _HEVC_BLA_OR_IDR, _HEVC_SPS = range(32), range(16, 21), 33


class Cut(NamedTuple):
    at_s: float  # the timestamp of the segment's first picture
    is_closed: bool  # whether the segment can be decoded without any earlier one
    tracks: object  # their ids and codecs, and whatever else a decoder cannot change while it plays
    pixel_aspect: float = 1.0  # as the initialization segment states it

    def check_shared_with(self, other: "Cut") -> None:
        """Raises CannotAdapt, saying why not."""
        if self.tracks != other.tracks or not math.isclose(self.pixel_aspect, other.pixel_aspect, rel_tol=SAME_ASPECT):
            raise CannotAdapt(
                "its renditions differ in their codec, sound, tracks, time scale, rotation, pixel aspect or HDR"
            )
        if not (self.is_closed and other.is_closed):
            raise CannotAdapt("its segments do not stand alone, since it was encoded with open GOPs")
        if abs(self.at_s - other.at_s) > ALIGNED_S:
            raise CannotAdapt(MISALIGNED)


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
