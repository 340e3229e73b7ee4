"""A household's seat at a booked meeting. While it has one it needs no stream, since the gate gives it its rate."""

import asyncio
import math
import time
from collections.abc import Iterable

from airfare.model.bookings import MAX_TITLE_LENGTH, MAX_TITLES, SEAT_S, Attendance
from airfare_video.viewers.booking import OnChange, Place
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

    def keep(self, place: Place, titles: Iterable[str]) -> None:
        """Takes or renews a seat when that is due, given the folders of the titles that the household watches."""
        if self._asking or not (self.is_seated or self._bookings.meetings):
            return
        bookable = sorted({each for each in titles if len(each) <= MAX_TITLE_LENGTH})[:MAX_TITLES]
        attendance = Attendance(place.first_asker, tuple(bookable), self._bookings.terms.priority)
        if not (self.is_seated or any(each.covers(attendance) for each in self._bookings.meetings)):
            return
        if time.monotonic() > self._asked_at + (ASK_EVERY_S if attendance == self._asked else LEAST_BETWEEN_ASKS_S):
            self._asked, self._asked_at = attendance, time.monotonic()
            self._asking = asyncio.create_task(self._ask(place, attendance))

    def leave(self) -> None:
        """The seat then lapses at the relay."""
        if self._asking:
            self._asking.cancel()
        self.is_seated, self._asking, self._asked, self._asked_at = False, None, None, -math.inf

    async def _ask(self, place: Place, attendance: Attendance) -> None:
        """While the relay gives no answer, nothing changes: the meeting plays on through its restart."""
        is_seated = await self._bookings.take_seat(place, attendance)
        self.is_seated, self._asking = self.is_seated if is_seated is None else is_seated, None
        self._on_change()
