"""A rate that an operator has reserved for each viewer of a meeting."""

from collections.abc import Iterable
from ipaddress import ip_network
from itertools import pairwise
from sys import intern
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct
from msgspec.structs import force_setattr

from airfare.model.stream import Name, Prefix

MAX_BOOKINGS, MAX_SOURCES = 64, 256
MAX_TITLE_LENGTH, MAX_TITLES = 1024, 8
SEAT_S = 30.0  # for which a household keeps its seat after the last sign that it attends, since players rest

UnixTime = Annotated[float, Meta(ge=0, le=1e11)]
Priority = Annotated[int, Meta(ge=-(2**31), lt=2**31)]
TitleName = Annotated[str, Meta(max_length=MAX_TITLE_LENGTH, description="its folder at the origin")]
Span: TypeAlias = tuple[int, int]
"""A range of addresses as numbers, without its end. Those of IPv6 come after all of IPv4."""


def spans_of(prefixes: Iterable[str]) -> list[Span]:
    """Returns the addresses in these prefixes as ranges that are in order, and do not touch."""
    networks = map(ip_network, prefixes)
    blocks = (((each.version << 129) + int(each.network_address), each.num_addresses) for each in networks)
    spans: list[Span] = []
    for first, count in sorted(blocks):
        if spans and first <= spans[-1][1]:
            spans[-1] = spans[-1][0], max(spans[-1][1], first + count)
        else:
            spans.append((first, first + count))
    return spans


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
        spans = sorted(spans_of(self.sources) + spans_of(other.sources))
        return any(first < end for (_, end), (first, _) in pairwise(spans))

    def covers(self, attendance: Attendance) -> bool:
        if self.title is not None:
            return self.title.strip("/") in (each.strip("/") for each in attendance.titles)
        return self.priority is not None and attendance.priority >= self.priority


class Booking(Struct, frozen=True):
    meeting: Meeting
    rooms_kbps: dict[str, float]  # that are kept for it, by names such as `link north` and `channel 36`

    def __post_init__(self) -> None:
        """Bookings share these names, of which each can have thousands."""
        force_setattr(self, "rooms_kbps", {intern(name): kbps for name, kbps in self.rooms_kbps.items()})
