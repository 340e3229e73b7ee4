"""Who gets a seat at a meeting that is booked by a title or a priority."""

import pytest

from airfare.daemon.seats import Seats
from airfare.model.bookings import SEAT_S, Attendance, Meeting, Seat

COUNCIL = {"council": Meeting((), 2000, 2, 0, 1, title="live/council")}


def viewer(number, title="/live/council/", priority=0):
    return Attendance(f"10.64.{number}.2", (title,), priority)


def test_the_first_viewers_are_seated_and_a_seat_that_is_not_renewed_goes_to_the_next():
    seats = Seats()
    assert [seats.take(0, COUNCIL, viewer(number)).booking for number in (1, 2, 3)] == ["council", "council", None]
    assert seats.take(10, COUNCIL, viewer(2)) == Seat("council", 2000)
    seats.forget_lapsed(SEAT_S + 1)
    assert seats.take(SEAT_S + 1, COUNCIL, viewer(3)).booking == "council"
    assert seats.addresses(COUNCIL) == {"council": ["10.64.2.2", "10.64.3.2"]}
    assert seats.addresses({}) == {}


@pytest.mark.parametrize("title", ["/live/", "/live/council-2/", "/council/", "/"])
def test_another_title_gets_no_seat(title):
    assert Seats().take(0, COUNCIL, viewer(1, title)) == Seat()


def test_a_priority_seats_that_priority_and_higher_ones():
    seats, urgent = Seats(), {"urgent": Meeting((), 1000, 9, 0, 1, priority=0)}
    assert [seats.take(0, urgent, viewer(1, priority=each)).kbps for each in (-1, 0, 5)] == [0, 1000, 1000]


def test_a_viewer_of_two_meetings_takes_one_seat_at_the_faster_and_keeps_it():
    seats, both = Seats(), COUNCIL | {"urgent": Meeting((), 1000, 9, 0, 1, priority=0)}
    assert [seats.take(0, both, viewer(number)).booking for number in (1, 2, 3, 1)] == [
        "council",
        "council",
        "urgent",
        "council",
    ]


@pytest.mark.parametrize("known_by", [{}, {"title": "a", "priority": 1}, {"sources": ("192.0.2.1",), "title": ""}])
def test_a_meeting_is_known_in_exactly_one_way(known_by):
    with pytest.raises(ValueError, match="only one of those"):
        Meeting(**{"sources": (), "kbps": 100, "viewers": 1, "since": 0, "until": 1} | known_by)
