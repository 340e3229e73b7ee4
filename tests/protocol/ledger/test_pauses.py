"""A pause may cost a recovering home time, but no sender could ask in it, so it abandons nothing."""

import pytest

from airfare.model.stream import State
from airfare_lab.scenario import Pause, Restart, Resume
from airfare_lab.simulator.hazards import Habits, Hazards
from tests.protocol.ledger.stars import crash, listing, play, restart, star
from tests.protocol.meshes import start


def restarted_without_x_and_y(pauses, *events):
    paused = [event for begin, end in pauses for event in (Pause(begin, "h"), Resume(end, "h"))]
    scenario = star("xyzd", start(1, "hd"), *crash(16, "hxy"), Restart(17, "h"), *paused, *events, duration_s=400)
    return play(scenario, hazards=Hazards(habits=Habits(follow_within_s=2)))


@pytest.mark.parametrize("between_s", [0.001, 0.01, 0.1, 0.5])
def test_a_second_pause_before_any_neighbour_is_met_abandons_no_stream_in_doubt(between_s):
    simulation = restarted_without_x_and_y([(80, 85), (85 + between_s, 170)], *restart(175, "xy"))
    simulation.run_until(200)
    assert simulation.grant("s").state is State.ACTIVE


def test_a_start_that_is_first_sent_during_the_pause_is_not_taken_for_one_from_before_the_restart():
    simulation = restarted_without_x_and_y([(17.05, 97)], start(50, "hd", "new"))
    simulation.run_until(170)
    assert simulation.grant("new") is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bug-a-pause-counted-as-abandonment.md")
def test_short_pauses_in_a_row_do_not_keep_a_home_waiting_for_a_late_replica():
    simulation = restarted_without_x_and_y([(25 + 10 * n, 27 + 10 * n) for n in range(20)], Restart(17, "x"))
    assert listing(simulation, 220) is not None
