"""The seats of the meetings that are booked by a title or a priority. Only a sender knows who attends those."""

from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import NamedTuple

from airfare.model.bookings import SEAT_S, Attendance, Meeting, Seat


class Holder(NamedTuple):
    booking: str
    household: str  # its first prefix
    address: str  # by which it first asked


class _Held(NamedTuple):
    holder: Holder
    lapses_at: float


class Seats:
    def __init__(self, on_change: Callable[[Holder, bool], None] = lambda *_: None) -> None:
        """`on_change` is told whenever a household gets a seat (True) or loses one (False)."""
        self._on_change = on_change
        self._held: dict[str, dict[str, _Held]] = defaultdict(dict)  # by booking and household

    def take(self, now: float, meetings: Mapping[str, Meeting], attendance: Attendance, household: str = "") -> Seat:
        """`meetings` are those that are on. A household keeps the seat that it has, or else gets the best free one."""
        household = household or attendance.to
        covering = [name for name, meeting in meetings.items() if meeting.covers(attendance)]
        held = [name for name in covering if household in self._held[name]]
        free = [name for name in covering if len(self._held[name]) < meetings[name].viewers]
        if not (held or free):
            return Seat()
        name = max(held or free, key=lambda each: meetings[each].kbps)
        holder = self._held[name][household].holder if held else Holder(name, household, attendance.to)
        self.keep(now, holder)
        if not held:
            self._on_change(holder, True)
        return Seat(name, meetings[name].kbps)

    def keep(self, now: float, holder: Holder) -> None:
        self._held[holder.booking][holder.household] = _Held(holder, now + SEAT_S)

    def has(self, household: str) -> bool:
        return any(household in seats for seats in self._held.values())

    def addresses(self, meetings: Mapping[str, Meeting]) -> dict[str, list[str]]:
        """Of the households that are seated at these meetings, by booking."""
        seated = ((name, seats) for name, seats in self._held.items() if seats and name in meetings)
        return {name: [each.holder.address for each in seats.values()] for name, seats in seated}

    def forget_booking(self, name: str) -> None:
        for each in self._held.pop(name, {}).values():
            self._on_change(each.holder, False)

    def forget_lapsed(self, now: float) -> None:
        for name, seats in list(self._held.items()):
            for holder in [each.holder for each in seats.values() if each.lapses_at <= now]:
                del seats[holder.household]
                self._on_change(holder, False)
            if not seats:
                del self._held[name]
