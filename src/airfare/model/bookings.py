"""A rate that an operator has reserved for each viewer of a meeting."""

from ipaddress import ip_network
from typing import Annotated

from msgspec import Meta, Struct

from airfare.model.stream import Name, Prefix

MAX_BOOKINGS, MAX_SOURCES = 64, 256
MAX_TITLE_LENGTH, MAX_TITLES = 1024, 8
SEAT_S = 30.0  # for which a household keeps its seat after the last sign that it attends, since players rest

UnixTime = Annotated[float, Meta(ge=0, le=1e11)]
Priority = Annotated[int, Meta(ge=-(2**31), lt=2**31)]
TitleName = Annotated[str, Meta(max_length=MAX_TITLE_LENGTH, description="its folder at the origin")]


class Attendance(Struct, frozen=True, forbid_unknown_fields=True):
    """What a sender serves to one household."""

    to: Name  # an address of the household
    titles: Annotated[tuple[TitleName, ...], Meta(max_length=MAX_TITLES)] = ()
    priority: Priority = 0


class Seat(Struct, frozen=True):
    booking: str | None = None  # None if the household has no seat, so that it needs a stream
    kbps: float = 0


class Meeting(Struct, frozen=True, forbid_unknown_fields=True):
    """It is known by its `sources`, or else by a `title` or a least `priority`."""

    sources: Annotated[tuple[Prefix, ...], Meta(max_length=MAX_SOURCES, description="its servers, or none")]
    kbps: Annotated[float, Meta(ge=50, le=100_000, description="for each viewer")]
    viewers: Annotated[int, Meta(ge=1, le=16_384, description="households, at most")]
    since: UnixTime
    until: UnixTime
    title: TitleName | None = None
    priority: Priority | None = None

    def __post_init__(self) -> None:
        if self.until <= self.since:
            raise ValueError("`until` must be after `since`")
        if bool(self.sources) + (self.title is not None) + (self.priority is not None) != 1:
            raise ValueError("a meeting needs sources, a title or a priority, and only one of those")
        if any(ip_network(each).prefixlen == 0 for each in self.sources):
            raise ValueError("a source cannot be the whole internet")

    def overlaps(self, other: "Meeting") -> bool:
        """Whether a packet could belong to both."""
        if self.until <= other.since or other.until <= self.since:
            return False
        theirs = list(map(ip_network, other.sources))
        return any(own.overlaps(each) for own in map(ip_network, self.sources) for each in theirs)

    def covers(self, attendance: Attendance) -> bool:
        if self.title is not None:
            return self.title.strip("/") in (each.strip("/") for each in attendance.titles)
        return self.priority is not None and attendance.priority >= self.priority


class Booking(Struct, frozen=True):
    meeting: Meeting
    rooms_kbps: dict[str, float]  # that are kept for it, by names such as `link north` and `channel 36`
