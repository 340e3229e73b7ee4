from airfare.model.room import HOLD_S, HouseholdsRoom


def test_light_households_get_room_for_what_they_use_and_heavy_ones_for_their_fair_share():
    assert HouseholdsRoom().follow(0, used=0.2, households=6, streams=1) == 0.3
    assert HouseholdsRoom().follow(0, used=0.9, households=6, streams=2) == 0.6


def test_no_room_is_kept_without_both_households_and_streams():
    assert HouseholdsRoom().follow(0, used=0.5, households=0, streams=1) == 0
    assert HouseholdsRoom().follow(0, used=0.5, households=3, streams=0) == 0


def test_the_room_grows_at_once_and_outlasts_a_players_rest():
    room = HouseholdsRoom()
    parts = [room.follow(now, used, 8, 1) for now, used in ((0, 0.2), (1, 0.4), (HOLD_S, 0), (HOLD_S + 2, 0))]
    assert parts == [0.3, 0.6, 0.6, 0]


def test_the_room_grows_for_households_that_use_nearly_all_of_its_first_step():
    """Two households and two streams have a fair room of a third. Players use only 90% of what they can get."""
    room = HouseholdsRoom()
    part = room.follow(0, 0.07, households=2, streams=2)
    for second in range(1, 60):
        part = room.follow(second, 0.9 * part, households=2, streams=2)
    assert part == 0.3
