"""Households whose films are held back by streams' upper layers must come to have their fair share."""

import pytest

from airfare.model.room import HouseholdsRoom


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1.5 times their use is rounded down to the first step")
def test_the_room_grows_for_households_that_use_nearly_all_of_its_first_step():
    """Two households and two streams have a fair room of a third. Players use only 90% of what they can get."""
    room = HouseholdsRoom()
    part = room.follow(0, 0.07, households=2, streams=2)
    for second in range(1, 60):
        part = room.follow(second, 0.9 * part, households=2, streams=2)
    assert part == pytest.approx(1 / 3, abs=0.05)
