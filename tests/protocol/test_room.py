"""The quick look that spares a guard most of its sharing out."""

from random import Random

from airfare.protocol.linkstate.demand import Demand
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.policy.market import Market
from airfare.protocol.policy.shares import Bases, has_room, share_out
from airfare.protocol.wire import Capacity, FlowSpec, FlowState, Standing, Terms

RATES = (500, 1000, 2000, 4000)
LINKS = (1, 2, 3)
ELSEWHERE = 1


def group_that_nobody_waits_for(rng):
    demand = Demand()
    facts = [Capacity(link, rng.randrange(10_000, 40_000)) for link in LINKS]
    for slot in range(rng.randrange(1, 12)):
        terms = Terms("a", str(slot), "b", None, 0, 0, RATES, tuple(rng.sample(range(-200, 0), 3)))
        kept, ask, want = sorted(rng.choices(range(1, 5), k=3))
        for link in rng.sample(LINKS, rng.randrange(1, 4)):
            facts.append(FlowSpec(link, slot, 0, terms))
            facts.append(FlowState(link, slot, 0, Standing.SETTLED, True, kept, ask, want, -100, ELSEWHERE))
    for fact in facts:
        demand.file(fact.key, fact)
    demand.settle()
    for link in demand.links.values():
        link.variance = rng.choice([0, 0.002])
    market = Market(Group(LINKS, list(demand.links.values())), now=0)
    market.group.weigh()
    market.review(now=0)
    return market, demand


def test_a_group_offers_whatever_it_says_that_it_has_room_for():
    spared = 0
    for seed in range(2000):
        market, demand = group_that_nobody_waits_for(Random(seed))
        offers = share_out(market, demand, Bases(market.load.base, ()))
        for bidder in demand.bidders.values():
            for layers in range(1, bidder.want + 1):
                if has_room(market, bidder, layers):
                    assert offers.get(bidder, layers) >= layers, seed
                    spared += market.load.wanted > market.target
    assert spared > 100
