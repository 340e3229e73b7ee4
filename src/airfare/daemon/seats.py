"""The seats of the meetings that are booked by a title or a priority. Only a sender knows who attends those.

They are not saved, since each sender asks again every few seconds.
"""

from collections import defaultdict
from collections.abc import Mapping

from airfare.model.bookings import SEAT_S, Attendance, Meeting, Seat


class Seats:
    def __init__(self) -> None:
        self._lapse_at: dict[tuple[str, Meeting], dict[str, float]] = defaultdict(dict)  # by booking and address

    def take(self, now: float, meetings: Mapping[str, Meeting], attendance: Attendance) -> Seat:
        """`meetings` are those that are on. A household keeps the seat that it has, or else gets the best free one."""
        covering = [(name, meeting) for name, meeting in meetings.items() if meeting.covers(attendance)]
        held = [each for each in covering if attendance.to in self._lapse_at[each]]
        free = [each for each in covering if len(self._lapse_at[each]) < each[1].viewers]
        if not (held or free):
            return Seat()
        name, meeting = max(held or free, key=lambda each: each[1].kbps)
        self._lapse_at[name, meeting][attendance.to] = now + SEAT_S
        return Seat(name, meeting.kbps)

    def has(self, address: str) -> bool:
        return any(address in seats for seats in self._lapse_at.values())

    def addresses(self, meetings: Mapping[str, Meeting]) -> dict[str, list[str]]:
        """Of the households that are seated at these meetings, by booking."""
        return {name: list(seats) for (name, meeting), seats in self._lapse_at.items() if meetings.get(name) == meeting}

    def forget_lapsed(self, now: float) -> None:
        for booking, seats in list(self._lapse_at.items()):
            self._lapse_at[booking] = {to: at for to, at in seats.items() if now < at}
            if not self._lapse_at[booking]:
                del self._lapse_at[booking]
