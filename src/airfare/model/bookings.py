"""A rate that an operator has reserved for each viewer of a meeting."""

from ipaddress import ip_network
from typing import Annotated

from msgspec import Meta, Struct

from airfare.model.stream import Prefix

MAX_BOOKINGS, MAX_SOURCES = 64, 256

UnixTime = Annotated[float, Meta(ge=0, le=1e11)]


class Meeting(Struct, frozen=True, forbid_unknown_fields=True):
    sources: Annotated[tuple[Prefix, ...], Meta(min_length=1, max_length=MAX_SOURCES, description="its servers")]
    kbps: Annotated[float, Meta(ge=50, le=100_000, description="for each viewer")]
    viewers: Annotated[int, Meta(ge=1, le=16_384, description="households, at most")]
    since: UnixTime
    until: UnixTime

    def __post_init__(self) -> None:
        if self.until <= self.since:
            raise ValueError("`until` must be after `since`")
        if any(ip_network(each).prefixlen == 0 for each in self.sources):
            raise ValueError("a source cannot be the whole internet")

    def overlaps(self, other: "Meeting") -> bool:
        """Whether a packet could belong to both."""
        if self.until <= other.since or other.until <= self.since:
            return False
        theirs = list(map(ip_network, other.sources))
        return any(own.overlaps(each) for own in map(ip_network, self.sources) for each in theirs)


class Booking(Struct, frozen=True):
    meeting: Meeting
    rooms_kbps: dict[str, float]  # that are kept for it, by names such as `link north` and `channel 36`
