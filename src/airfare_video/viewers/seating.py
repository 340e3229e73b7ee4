"""A household's seat at a booked meeting. While it has one it needs no stream, since the gate gives it its rate."""

import asyncio
import math
import time
from collections.abc import Iterable

from msgspec.structs import replace

from airfare.model.bookings import MAX_TITLE_LENGTH, MAX_TITLES, SEAT_S, Attendance
from airfare_video.viewers.booking import Booking, OnChange, Place, Status
from airfare_video.viewers.bookings import Bookings

ASK_EVERY_S, LEAST_BETWEEN_ASKS_S = SEAT_S / 3, 1.0


class Seating:
    def __init__(self, bookings: Bookings, on_change: OnChange) -> None:
        self.is_seated = False
        self._bookings, self._on_change = bookings, on_change
        self._asking: asyncio.Task[None] | None = None
        self._asked: Attendance | None = None
        self._asked_at = -math.inf

    @property
    def is_undecided(self) -> bool:
        return self._asking is not None

    def keep(self, place: Place, booking: Booking | None, titles: Iterable[str]) -> None:
        """Takes or renews a seat when that is due, given the folders of the titles that the household watches."""
        if self.is_seated and not self._bookings.is_unrestricted(place.recipient, booking):
            self.leave()
            self._on_change()
        if self._asking or not (self.is_seated or self._bookings.meetings):
            return
        bookable = sorted({each[:MAX_TITLE_LENGTH] for each in titles})[:MAX_TITLES]
        attendance = Attendance(place.first_asker, tuple(bookable), self._bookings.terms.priority)
        wait_s = ASK_EVERY_S if attendance == self._asked else LEAST_BETWEEN_ASKS_S
        if time.monotonic() > self._asked_at + wait_s and (self.is_seated or self._gains(attendance, booking)):
            self._asked, self._asked_at = attendance, time.monotonic()
            self._asking = asyncio.create_task(self._ask(place, booking, attendance))

    def leave(self) -> None:
        """The seat then lapses at the relay."""
        if self._asking:
            self._asking.cancel()
        self.is_seated, self._asking, self._asked, self._asked_at = False, None, None, -math.inf

    def _gains(self, attendance: Attendance, booking: Booking | None) -> bool:
        """A seat is for one viewer of the meeting. So a stream that serves a village or another title is kept."""
        alone = (replace(attendance, titles=(title,)) for title in attendance.titles)
        are_booked = [any(meeting.covers(each) for meeting in self._bookings.meetings) for each in alone]
        if booking and booking.status is Status.ACTIVE:
            return all(are_booked) and booking.order.audience == 1
        return any(are_booked)

    async def _ask(self, place: Place, booking: Booking | None, attendance: Attendance) -> None:
        """While the relay gives no answer, nothing changes: the meeting plays on through its restart."""
        is_seated = await self._bookings.take_seat(place, booking, attendance)
        self.is_seated, self._asking = self.is_seated if is_seated is None else is_seated, None
        self._on_change()
