"""Gives radios whose channels overlap one channel number, so that the allocator has them share their airtime.

Two radios are joined if their frequencies overlap, and they are on one relay or hear each other. Each radio takes the
lowest channel among all that it is joined to, directly or through others. That number spreads in beacons with a count
of hops, as in a distance-vector protocol, so it dies out once the radio that it came from has moved.
"""

from collections.abc import Iterable
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from airfare.model.stream import MAX_CHANNEL

USUAL_WIDTH_MHZ = 20
# At 5 GHz, 802.11 bonds channels in fixed blocks, which it counts from the first of each of these ranges.
PRIMARY_CHANNELS = range(36, 65, 4), range(100, 145, 4), range(149, 178, 4)
BONDED_WIDTHS_MHZ = 40, 80, 160
MAX_HOPS = 32


class Band(Struct, frozen=True):
    """The frequencies that a radio occupies."""

    centre_mhz: float
    width_mhz: float

    def overlaps(self, other: "Band | None") -> bool:
        return other is not None and 2 * abs(self.centre_mhz - other.centre_mhz) < self.width_mhz + other.width_mhz


class SharedChannel(NamedTuple):
    number: Annotated[int, Meta(ge=0, le=MAX_CHANNEL)]
    hops: Annotated[int, Meta(ge=0)]  # from the radio whose own channel this is


def band_of(channel: int, width_mhz: float) -> Band | None:
    """Of an IEEE channel number in the 2.4 or the 5 GHz band. Any other number overlaps only itself."""
    if 1 <= channel <= 13 and width_mhz == 40:  # Its second half may lie on either side that has room.
        lowest, highest = channel - 4 * (channel >= 5), channel + 4 * (channel <= 9)
        return Band(2407 + 2.5 * (lowest + highest), USUAL_WIDTH_MHZ + 5 * (highest - lowest))
    for primaries in PRIMARY_CHANNELS:
        if channel in primaries and width_mhz in BONDED_WIDTHS_MHZ:
            lowest = channel - (channel - primaries.start) % round(width_mhz / 5)
            return Band(5000 + 5 * lowest + (width_mhz - USUAL_WIDTH_MHZ) / 2, width_mhz)
    if 1 <= channel <= 13:
        return Band(2407 + 5 * channel, width_mhz)
    if channel == 14:
        return Band(2484, width_mhz)
    if 32 <= channel <= 196:
        return Band(5000 + 5 * channel, width_mhz)
    if 237 <= channel <= 256:  # the amateur channels under 1
        return Band(2407 + 5 * (channel - 256), width_mhz)
    return None


def lowest_channel(own: int, joined: Iterable[SharedChannel]) -> SharedChannel:
    passed_on = (SharedChannel(number, hops + 1) for number, hops in joined if hops < MAX_HOPS)
    return min([SharedChannel(own, 0), *passed_on])
