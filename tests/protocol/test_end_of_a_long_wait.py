"""A start whose earlier attempt may be on a dead replica's disk waits for ten minutes, and is then judged as usual."""

from functools import cache

from airfare.model.stream import Result
from airfare_lab.audit import Audit, check
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Habits, Hazards
from tests.protocol.meshes import link, mesh, rates, replies, start

BACK_AT, WAIT_S, STOP_AT = 11, 600, 650


@cache
def after_a_power_cut():
    """The replica x stays dead. Beside the waiting start, the film has room for 1,000 kbps in place of 2,000."""
    links = link("hd", 2.5), link("hx", channel=2), link("hy", channel=3)
    power_cut = *(Crash(10, name) for name in "hdxy"), *(Restart(BACK_AT, name) for name in "hdy")
    starts = start(9.9, "hd", "waiting"), start(20, "hd", "film", "news")
    scenario = mesh(links, *starts, *power_cut, duration_s=STOP_AT, fences=True)
    return scenario, Simulation(scenario, Hazards(habits=Habits(like_the_library=True))).finish()


def test_others_keep_their_layers_until_the_wait_ends_and_then_give_up_only_what_the_start_needs():
    scenario, lines = after_a_power_cut()
    assert not check(scenario, lines)
    answer = replies(lines)[-1]
    changes = [rate for rate in rates(lines, "film") if rate.t > 50]
    assert answer.result is Result.OK
    assert BACK_AT + WAIT_S < changes[0].t < answer.t < changes[0].t + 3
    assert [rate.kbps for rate in rates(lines, "film") if rate.t <= 50][-1] == 2000
    assert changes[-1].kbps == 1000 and changes[-1].t < answer.t + 30


def test_utility_does_not_dip_until_room_is_made_for_the_waiting_start():
    assert not Audit(*after_a_power_cut()).judge(all_promises=True)["optimum"]
