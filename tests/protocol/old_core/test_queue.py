"""The order in which a guard lets starts in, when there is room for only one of them."""

import pytest

from airfare.protocol.guarding.plan import _admit
from airfare.protocol.linkstate.demand import Demand
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.wire import Capacity, FlowSpec, FlowState, Obstacle, Standing, Terms, link_of, to_log_scale

LINK = link_of(1, 2)


def kept_waiting(**starts):
    """Each start has the time at which it was asked for, a priority, and perhaps how long it waited for this path."""
    demand, facts = Demand(), [Capacity(LINK, 800)]
    for slot, (name, (asked_at, priority, *waited_s)) in enumerate(starts.items()):
        terms = Terms("a", name, "z", None, priority, asked_at, (500,), (), waited_s=sum(waited_s))
        state = FlowState(LINK, slot, 1, Standing.APPLYING, True, 0, 1, 1, to_log_scale(0))
        facts += [FlowSpec(LINK, slot, 1, terms), state]
    for fact in facts:
        demand.store(fact.key, fact, 0)
    demand.sum_up()
    group = Group((LINK,), list(demand.links.values()))
    group.update_load()
    obstacles = _admit(0, group, {})
    assert set(obstacles.values()) == {Obstacle.QUEUED}
    return {competitor.terms.name for competitor in obstacles}


@pytest.mark.parametrize("count", [1, 6])
def test_later_starts_cannot_starve_a_waiting_one_whatever_their_priority(count):
    later = {f"later{n}": (11.0 + n, 1 + n) for n in range(count)}
    assert kept_waiting(**later, first=(10.9, 0)) == later.keys()


def test_starts_that_are_asked_for_in_the_same_second_go_by_rank():
    assert kept_waiting(first=(10.1, 0), urgent=(10.9, 1)) == {"first"}


def test_a_start_that_has_lost_its_path_does_not_overtake_one_that_waited_behind_its_seat():
    assert kept_waiting(lost=(10.0, 0, 8), waited=(12.0, 0)) == {"lost"}
