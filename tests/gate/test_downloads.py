"""When a household counts as a download, with no kernel."""

import pytest

from airfare.gate.capacity import Capacity
from airfare.gate.shares import Group, Share

EQUAL_KBPS = 1000


def verdicts(seconds, kbps=2000):
    """Each second is `p` if the household paused in it, `d` if it only drew, and `.` if it was idle."""
    share, said = Share(1, Group(1, None, Capacity(10_000), equal_kbps=EQUAL_KBPS, plain_kbps=EQUAL_KBPS)), ""
    for second in seconds:
        share.note(1, 0 if second == "." else kbps, 0, is_steady=second != "p")
        said += "D" if share.is_download else "F"
    return said


def test_a_newcomer_is_a_film_until_it_has_drawn_for_eight_seconds_without_a_pause():
    assert verdicts("p" + "d" * 10) == "F" * 8 + "DDD"


def test_a_starved_player_is_not_taken_for_a_download_during_one_slow_segment():
    assert "D" not in verdicts("p" + "d" * 30, kbps=100)


def test_a_known_film_stays_one_through_a_long_fade():
    assert "D" not in verdicts("pdpdp" + "d" * 25 + "pd")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any request ends a download")
def test_a_stray_pause_does_not_make_a_download_a_film():
    assert "F" not in verdicts("d" * 10 + ("p" + "d" * 11) * 5)[10:]


def test_a_household_that_turns_from_a_download_to_a_film_is_known_within_three_segments():
    assert verdicts("d" * 10 + "pdpdp")[9::5] == "DF"


def test_a_reader_whose_last_page_was_slow_is_no_download_at_the_next():
    assert verdicts("p" + "d" * 10 + "." * 5 + "pd").endswith("DFF")
