"""A seat counts once, and for no longer than it is owed."""

import pytest
from msgspec.structs import replace

from airfare.protocol.guarding.flow import Flow
from airfare.protocol.guarding.superseded import superseded
from airfare.protocol.linkstate.demand import Demand
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.wire import Ask, Capacity, FlowSpec, FlowState, Kind, Open, Standing, Terms, Wish, link_of, tag_of


@pytest.mark.parametrize(("waited_s", "is_void"), [(3, True), (None, False)], ids=["a start", "a recovered stream"])
def test_a_later_head_end_on_the_same_route_voids_a_seat_only_if_the_stream_was_not_admitted(waited_s, is_void):
    """A recovered stream applies like a start until its sender follows it, but its seats are still owed."""
    terms = Terms("a", "s", "d", None, 0, 0.0, (500,), (), path_id=1)
    orphan = Flow("c", "d", Open(0, 0, terms, ("a", "b")), Ask(0, 0, 0, 0, Wish(Standing.ORPHANED)))
    ab, demand = link_of(tag_of("a"), tag_of("b")), Demand()
    later = FlowSpec(ab, 0, 0, replace(terms, path_id=2, waited_s=waited_s), hops=0)
    for fact in later, FlowState(ab, 0, 0, Standing.APPLYING):
        demand.store(fact.key, fact, 0)
    demand.sum_up()
    assert superseded([orphan], demand) == [orphan] * is_void


def seated(*bases):
    """A link with a flow of one stream for each base layer."""
    demand = Demand()
    facts = [Capacity(1, 2000)]
    for slot, kbps in enumerate(bases):
        terms = Terms("a", "s", "b", None, 0, 0.0, (kbps,), (), path_id=slot)
        facts += FlowSpec(1, slot, slot, terms), FlowState(1, slot, slot, Standing.SETTLED, False, 0)
    for fact in facts:
        demand.store(fact.key, fact, 0)
    demand.sum_up()
    return demand, Group((1,), [demand.links[1]])


@pytest.mark.parametrize(("left_at", "since", "load"), [(5, 4, 0.25), (5, 6, 0), (0.1, 0, 0)])
def test_a_vacated_seat_counts_against_earlier_starts_unless_it_was_so_brief_that_it_may_have_been_stale(
    left_at, since, load
):
    demand, group = seated(500)
    demand.store((Kind.FLOW_SPEC, 1, 0), None, left_at)
    demand.sum_up()
    assert group.vacated_since(demand.vacated)(since) == load


def test_a_stream_has_one_certain_seat_while_the_flow_of_its_old_path_lingers():
    _, group = seated(500, 500)
    assert group.seats_from(Standing.NEW) == 0.25


@pytest.mark.parametrize("slots", [(0, 1), (1, 0)])
def test_flows_of_one_stream_with_different_base_layers_leave_no_seat_behind(slots):
    """The seat that is kept on the link back is scaled, and the stream itself may then be routed over that link."""
    demand, group = seated(1000, 500)
    for slot in slots:
        demand.store((Kind.FLOW_STATE, 1, slot), None, 0)
        demand.sum_up()
    group.update_load()
    assert group.load.seats == 0
