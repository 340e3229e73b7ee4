"""Gives a booked rate to the households that attend a meeting, in the order in which they came."""

from collections.abc import Iterable, Mapping
from typing import Protocol

from airfare.gate.nodes import Household
from airfare.gate.tree import Tree
from airfare.model.bookings import SEAT_S, Meeting


class Sources(Protocol):
    def book(self, prefix: str, meeting: int | None) -> None: ...

    def take_attendance(self, household: int) -> int: ...


class Meetings:
    def __init__(self, tree: Tree, sources: Sources) -> None:
        self._tree, self._sources = tree, sources
        self._meetings: dict[int, Meeting] = {}  # by numbers that are never used again
        self._seats: dict[int, dict[Household, float]] = {}  # likewise, each with the time at which it lapses
        self._last_number = 0

    def follow(self, wanted: Mapping[str, Meeting]) -> None:
        """Takes the meetings that are on now."""
        for number in [number for number, each in self._meetings.items() if each not in wanted.values()]:
            for prefix in self._meetings.pop(number).sources:
                self._sources.book(prefix, None)
            for household in self._seats.pop(number):
                household.booked_kbps = 0
        for meeting in (each for each in wanted.values() if each not in self._meetings.values()):
            self._last_number += 1
            self._meetings[self._last_number], self._seats[self._last_number] = meeting, {}
            for prefix in meeting.sources:
                self._sources.book(prefix, self._last_number)

    def seat(self, now: float, meeting: Meeting, households: Iterable[Household]) -> None:
        """For a meeting that is on and has no sources. The relay counts its seats."""
        number = next(number for number, each in self._meetings.items() if each == meeting)
        for household in households:
            self._seats[number][household], household.booked_kbps = now + SEAT_S, meeting.kbps

    def step(self, now: float) -> None:
        for seats in self._seats.values():
            for household in [each for each, until in seats.items() if now > until]:
                household.booked_kbps = 0
                del seats[household]
        for household in self._tree.busy if self._meetings else ():
            if meeting := self._meetings.get(number := self._sources.take_attendance(household.number)):
                seats = self._seats[number]
                if household in seats or len(seats) < meeting.viewers:
                    seats[household], household.booked_kbps = now + SEAT_S, meeting.kbps
