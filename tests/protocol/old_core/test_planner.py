"""Which changes of layer a guard makes in one group."""

import math

import pytest

from airfare.model.ladder import slopes, utilities
from airfare.protocol.constants import CUTS_TRIED, PLANNER_STEPS, RAISES_TRIED, YOUNG_S
from airfare.protocol.linkstate.demand import Demand
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.policy.barrier import Barrier
from airfare.protocol.policy.curve import Curve
from airfare.protocol.policy.designated import Sending, designated_for
from airfare.protocol.policy.draft import PlannerScene
from airfare.protocol.policy.fading import Fading
from airfare.protocol.policy.market import Market
from airfare.protocol.policy.planner import Planner
from airfare.protocol.wire import Capacity, FlowSpec, FlowState, Standing, Terms, link_of, to_log_scale

LINK, NEXT_LINK = link_of(1, 2), link_of(2, 3)
KEEN = ((100, 30.0), (600, 90.0))
MILD = ((100, 50.0), (600, 60.0))
ALIKE = ((100, 50.0), (600, 60.2))
POOR = ((100, 50.0), (600, 50.5))
STEADY = ((500, 30.0), (8000, 90.0))


def terms_of(name, ladder):
    codes = tuple(to_log_scale(1000 * slope) for slope in slopes(ladder, 1))
    return Terms("a", name, "z", None, 0, 0, tuple(kbps for kbps, _ in ladder), codes)


def market_of(kbps, streams, links=(LINK,), fading=0.0):
    """Each stream has a ladder, the layers that it reserves, and those that it asks for."""
    demand = Demand()
    for link in links:
        facts = [Capacity(link, kbps)]
        for slot, (name, (ladder, reserved, requested)) in enumerate(streams.items()):
            state = FlowState(link, slot, 1, Standing.SETTLED, True, reserved, requested, len(ladder), to_log_scale(0))
            facts += [FlowSpec(link, slot, 1, terms_of(name, ladder)), state]
        for fact in facts:
            demand.store(fact.key, fact, 0)
    demand.sum_up()
    group = Group(links, list(demand.links.values()))
    group.update_load()
    market = Market(group, 0)
    market.fadings = {link: Fading(link, fading**2) for link in group.links}
    return market, list(demand.competitors.values())


def offers(kbps, fading=0.0, blocked=(), **streams):
    market, competitors = market_of(kbps, streams, fading=fading)
    own_streams = {
        each: Sending(LINK, each.requested, each.kept, 1 if each.terms.name in blocked else 32) for each in competitors
    }
    scene = PlannerScene(
        2 * YOUNG_S, [market], own_streams, {each: Curve(each.terms, 0) for each in competitors}, cutting=False
    )
    return {competitor.terms.name: layers for competitor, layers in Planner(scene).limits().items()}


def test_a_curve_is_recovered_from_its_slopes_even_if_it_is_not_concave():
    ladder = ((500, 40.0), (900, 41.0), (2000, 80.0), (2500, 81.0), (4000, 95.0))
    assert Curve(terms_of("s", ladder), 0).utility[1:] == pytest.approx(utilities(ladder, 1), rel=0.01)


def test_a_valuable_layer_may_fill_a_fading_group_and_a_poor_one_needs_room_to_spare():
    assert offers(9100, fading=0.05, rest=(STEADY, 2, 2), s=(KEEN, 1, 1))["s"] == 2
    assert offers(9100, fading=0.05, rest=(STEADY, 2, 2), s=(POOR, 1, 1))["s"] == 1
    assert offers(10_500, fading=0.05, rest=(STEADY, 2, 2), s=(POOR, 1, 1))["s"] == 2


def test_layers_change_hands_only_for_more_than_two_switches_cost():
    assert offers(1000, has=(MILD, 2, 2), wants=(KEEN, 1, 1)) == {"has": 1, "wants": 2}
    assert offers(1000, has=(MILD, 2, 2), wants=(ALIKE, 1, 1)) == {"has": 2, "wants": 1}


def test_a_stream_that_is_blocked_elsewhere_is_offered_its_layer_and_takes_no_room():
    assert offers(1000, blocked=["keen"], keen=(KEEN, 1, 1), mild=(MILD, 1, 1)) == {"keen": 2, "mild": 2}


def test_the_least_worthy_layer_makes_room_for_a_base_layer():
    planned = offers(9700, keen=(KEEN, 2, 2), mild=(MILD, 2, 2), new=(((8100, 50.0),), 0, 1))
    assert (planned["keen"], planned["mild"]) == (2, 1)


def test_an_overload_of_reserved_layers_is_left_to_the_kernel():
    assert offers(math.floor(1200 / 0.952), one=(KEEN, 2, 2), other=(KEEN, 2, 2)) == {"one": 2, "other": 2}


def test_a_plan_for_many_fine_ladders_weighs_only_a_few_moves(monkeypatch):
    weighed, fine = [], tuple((100 * n, 10.0 * n**0.7) for n in range(1, 26))
    monkeypatch.setattr(Barrier, "factors", lambda _, changes: weighed.append(changes) or [1.0])
    planned = offers(60_000, **{f"s{n}": (fine, 1, 1) for n in range(500)})
    assert sum(planned.values()) > 500
    assert len(weighed) <= PLANNER_STEPS * (1 + 2 * RAISES_TRIED + CUTS_TRIED)


def test_only_the_guard_of_its_first_link_in_a_group_is_a_streams_designated_guard():
    market, (competitor,) = market_of(1000, {"s": (KEEN, 1, 1)}, links=(LINK, NEXT_LINK))
    assert designated_for({competitor: Sending(LINK, 1, 1, 2)}, [market]) == {competitor: [market]}
    assert designated_for({competitor: Sending(NEXT_LINK, 1, 1, 2)}, [market]) == {}
