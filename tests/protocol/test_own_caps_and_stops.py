"""A home keeps a program's own caps and stops apart from an operator's."""

from itertools import permutations

import pytest

from airfare.model.stream import NEW_NUMBER, Cap, Result, Start, Stop, Why
from tests.protocol.meshes import wait
from tests.protocol.test_order_of_requests import NEWS, across_faults, insist, live, running, suffer


@pytest.mark.parametrize("order", list(permutations(range(3))))
@pytest.mark.parametrize("operators_kbps", [1000, None])
def test_a_cap_with_its_senders_own_number_loses_to_an_operators_in_any_order(order, operators_kbps):
    insist(simulation := running(), Start(NEWS))
    number = insist(simulation, Cap("s", operators_kbps, NEW_NUMBER)).number
    caps = Cap("s", 500, (0, 1)), Cap("s", 2000, (0, 2**53 - 1)), Cap("s", operators_kbps, number)
    assert [insist(simulation, caps[index]).result for index in order] == [Result.OK] * 3
    assert live(simulation) == {"s": operators_kbps} and simulation.relay("a").session("s").cap_number == number


@across_faults
def test_the_highest_of_a_senders_own_numbers_wins(fault):
    insist(simulation := running(), Start(NEWS))
    insist(simulation, Cap("s", 1000, (0, 2**53 - 1)))
    suffer(simulation, fault)
    insist(simulation, Cap("s", 500, (0, 1)))
    assert insist(simulation, Cap("s", 500, (0, 2**53))).result is Result.NUMBERED  # No disk could take that one.
    assert live(simulation) == {"s": 1000}


@across_faults
@pytest.mark.parametrize("askers", [(7, 7), (7, None), (None, 7)])
def test_a_stopped_stream_says_whether_only_its_asker_stopped_it_and_how_long_ago(fault, askers):
    insist(simulation := running(), Start(NEWS, asker=7))
    for asker in askers:
        insist(simulation, Stop("s", asker=asker))
    suffer(simulation, fault)
    wait(simulation, 20)
    relay = simulation.relay("a")
    assert bool(relay.session("s").grant.by_asker) == (None not in askers)
    assert 20 < relay.ended_s(simulation.hosts["a"].clock, "s") < 27


def test_an_askers_stop_of_an_abandoned_stream_does_not_pass_for_an_operators():
    insist(simulation := running(), Start(NEWS, asker=7))
    insist(simulation, Stop("s", Why.ABANDONED))
    assert insist(simulation, Stop("s", asker=7)).grant.by_asker
