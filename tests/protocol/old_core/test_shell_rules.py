"""Rules in the shell around the kernel that ordinary runs seldom lean on. `make mutants` removes each in turn."""

import math
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare.model.stream import Result, State
from airfare.protocol.constants import HOP_S, SPREAD_S
from airfare.protocol.guarding import reservations
from airfare.protocol.guarding.flow import Downstream, Flow, route_digest
from airfare.protocol.guarding.history import History
from airfare.protocol.guarding.link import Unseen
from airfare.protocol.guarding.plan import UNHINDERED, GuardScene, Own, plan
from airfare.protocol.kernel.hop import raise_reservation
from airfare.protocol.linkstate.demand import BusyLink, Competitor, Demand, Totals
from airfare.protocol.linkstate.grace import Grace, Moment, NewsHops
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.wire import (
    NO_LIMIT,
    Ask,
    Capacity,
    FlowSpec,
    FlowState,
    Hearing,
    Kind,
    Obstacle,
    Offer,
    Open,
    Standing,
    Terms,
    Wish,
    link_of,
)
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, link, mesh, rates, start, wait
from tests.protocol.old_core.linkstate.bench import Bench

TERMS = Terms("a", "s", "d", None, 0, 0.0, (500, 1000, 2000), (0, 0))
ROUTE = ("c", "d")


def offer(reserved, route=ROUTE):
    return Offer(0, 0, 1, reserved, route_digest(route), NO_LIMIT, 0, Obstacle.NONE, None, False, 0)


def flow_at_b(reserved, sending=True, standing=Standing.SETTLED):
    """It reserves all three layers, and the hops beyond it have reported `reserved` of them."""
    flow = Flow("b", "c", Open(0, 0, TERMS, ("a",)), Ask(0, 0, 0, 0, Wish(standing, want=3, sending=sending)))
    flow.hop, flow.downstream = raise_reservation(flow.hop, 3), Downstream(offer(reserved), ROUTE)
    flow.step(broken=False)
    return flow


# A flow


def test_reservations_count_only_once_their_route_is_known():
    assert [Downstream(offer(2), route).report.reserved for route in (ROUTE, (), ("c", "x", "d"))] == [2, 0, 0]


@pytest.mark.parametrize(("late", "confirmed"), [(False, 3), (True, 1)])
def test_nothing_more_is_confirmed_across_a_hop_that_is_under_suspicion(late, confirmed):
    flow = flow_at_b(reserved=1)
    flow.next_hop_is_late, flow.downstream = late, Downstream(offer(3), ROUTE)
    flow.step(broken=False)
    assert flow.hop.report.reserved == confirmed


@pytest.mark.parametrize(("sending", "layers"), [(True, 0), (False, 1)])
def test_only_the_path_that_the_sender_is_using_is_thinned_to_nothing(sending, layers):
    flow = flow_at_b(reserved=3, sending=sending)
    flow.apply_ruling(flow.guidance, cut_to=0)
    assert flow.thinned == layers


def test_a_start_is_not_refused_by_an_offer_that_was_meant_for_the_last_stream_in_its_slot():
    simulation = Simulation(mesh([link("ab", channel=2), link("bc", 1)]))
    simulation.run_until(1)
    too_large = stream.Stream("large", "c", ((3000, 50.0),), asked_at=1)
    simulation.hosts["a"].ask(stream.Start(too_large), lambda _: None)
    wait(simulation, 0.1)
    simulation.hosts["a"].ask(stream.Stop("large"), lambda _: None)  # The offer comes before this is answered.
    wait(simulation, 0.01)
    answers = []
    simulation.hosts["a"].ask(stream.Start(stream.Stream("small", "c", LADDERS["flat"], 1)), answers.append)
    while not answers:
        wait(simulation, 0.01)
        head_end = simulation.relay("a")._roles.home.accounts.get("small").session.head_end
        assert head_end.block.obstacle is not Obstacle.REFUSED, "not even for the moment that a refusal must stand"
    assert answers[0].result is Result.OK


def test_a_stream_whose_offer_vanishes_is_stalled_although_no_link_has_been_seen_to_break():
    simulation = Simulation(mesh([link("ab", channel=2), link("bc")], start(0, "ac")))
    simulation.run_until(5)
    peers = simulation.relay("b")._roles.peers
    feed = peers.by_name["a"].lane(Topic.FLOWS).feed
    feed.drop((Kind.OFFER, 0, 0), Urgency.PROMPT)
    wait(simulation, 1)
    assert State.STALLED in [rate.state for rate in rates(simulation.hosts["a"].lines, "s")]


# A guard


def test_rivals_may_not_know_of_a_layer_until_it_has_had_time_to_spread():
    history = History(FlowState(1, 0, 0, Standing.SETTLED, True, 1))
    history.add(10, FlowState(1, 0, 0, Standing.SETTLED, True, 3))
    assert [history.known_layers(10 + SPREAD_S + later) for later in (-0.01, 0.01)] == [1, 3]


class IdleLink:
    """One of a guard's links, with a usable budget for all of its air and one flow that asks for a base layer."""

    def __init__(self, group, kbps, standing=Standing.SETTLED):
        flow = Flow("b", "c", Open(0, 0, TERMS, ()), Ask(0, 0, 0, 0, Wish(standing, want=1)))
        flow.step(broken=False)
        self.flows, self.groups, self.reserved_kbps = [flow], [group], 0
        self.facts = BusyLink(len(group.links), kbps, budget=500)
        self.budget = SimpleNamespace(announced=500, usable=500, usable_base=1000)
        self.peer = SimpleNamespace(clock=SimpleNamespace(now=0.0))
        group.links.append(self.facts)

    def unseen_load(self):
        return Unseen()

    def may_meet_stalling_senders(self, flow):
        return False


@pytest.mark.parametrize(("kbps", "reserved"), [(1100, 2), (1000, 1)])
def test_two_links_of_one_guard_do_not_take_the_same_air(kbps, reserved):
    group = Group((), [])
    assert len(reservations.raise_reservations([IdleLink(group, kbps), IdleLink(group, kbps)])) == reserved


@pytest.mark.parametrize(("seats_kbps", "reserved"), [(800, 1), (1000, 0)])
def test_a_start_is_not_reserved_if_with_a_racing_start_it_would_take_an_empty_seat(seats_kbps, reserved):
    group = Group((), [])
    own = IdleLink(group, 2000, Standing.APPLYING)
    own.facts.totals = Totals(seats=seats_kbps, applying=1000, starting=1000)
    assert len(reservations.raise_reservations([own])) == reserved


def grace_left_s(guard=1, back_at=0, **more):
    """For a link from 1 to 2, whose capacity has just fallen, as 1 sees it or as 3 does, which hears 1."""
    links = [BusyLink(link_of(1, 2), 900, past=[(10, 1000)], **more), BusyLink(link_of(3, 4), 1000)]
    news = NewsHops(links, {3: Hearing(3, "c", (1, 4))}, guard)
    return Grace(Moment(10, HOP_S, back_at), links, news, None).until - 10


def test_a_grace_is_shorter_by_the_time_that_the_news_took_to_come():
    assert grace_left_s(guard=3) == pytest.approx(grace_left_s(guard=1) - HOP_S)


def test_a_grace_is_shorter_by_the_time_that_two_cuts_need_to_get_home():
    competitor = Competitor(TERMS)
    competitor.want = 3
    assert grace_left_s(competitors={competitor: 2}) == pytest.approx(
        grace_left_s(competitors={competitor: 0}) - 2 * 2 * HOP_S
    )


def test_a_learned_capacity_gets_no_grace():
    assert grace_left_s(learned=True) == math.inf


def test_a_fall_that_a_guard_learns_of_as_it_wakes_from_a_pause_gets_no_grace():
    assert grace_left_s(back_at=10) == math.inf


@pytest.mark.parametrize(("room_has_shrunk", "obstacle"), [(False, Obstacle.NONE), (True, Obstacle.PREEMPTED)])
def test_a_newcomer_counts_against_others_only_if_the_air_has_worsened(room_has_shrunk, obstacle):
    """The guard has yet to hear of the stop that made room for the newcomer, which has the higher priority."""
    demand, states = Demand(), {}
    facts = [Capacity(1, 1000)]
    for slot, standing in enumerate([Standing.SETTLED, Standing.NEW]):
        states[slot] = FlowState(1, slot, slot, standing, True, 1)
        facts += FlowSpec(1, slot, slot, replace(TERMS, name=f"s{slot}", priority=slot)), states[slot]
    for fact in facts:
        demand.store(fact.key, fact, 0)
    demand.sum_up()
    group, (settled, _) = Group((1,), [demand.links[1]]), demand.links[1].flows[0]
    group.review(Moment())
    scene = GuardScene(0, [group], {settled: Own(1, History(states[0]), False)}, 0, room_has_shrunk, {})
    assert plan(scene, lambda *_: {}).rulings.get(settled, UNHINDERED).obstacle is obstacle


# A read


def test_a_receiver_echoes_only_after_a_rival_has_answered_a_new_poll():
    bench = Bench(["aA", "bB"], ["AB"])
    ours, _ = bench.open("aA"), bench.open("bB")
    bench.wait(1)
    bench.lost = lambda way, message: way == "BA"
    ours.announce(500)
    bench.wait(0.3)
    assert ours.usable == 0
    bench.lost = lambda way, message: False
    bench.wait(1)
    assert ours.usable == 500
