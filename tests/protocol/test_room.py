"""The quick look that spares a guard most of its sharing out."""

from random import Random

from airfare.protocol.guarding.crowd import Crowd
from airfare.protocol.linkstate.demand import BusyLink, Demand
from airfare.protocol.policy.deals.calm import Calm
from airfare.protocol.wire import Row, Seat, Terms

RATES = (500, 1000, 2000, 4000)
ELSEWHERE = 1


def group_that_nobody_waits_for(rng):
    demand = Demand()
    links = [BusyLink(n, rng.randrange(10_000, 40_000), variance=0.002) for n in (1, 2, 3)]
    for slot in range(rng.randrange(1, 12)):
        terms = Terms("a", str(slot), "b", None, 0, 0, RATES, tuple(rng.sample(range(-200, 0), 3)))
        kept, ask, want = sorted(rng.choices(range(1, 5), k=3))
        for link in rng.sample(links, rng.randrange(1, 4)):
            link.seats[slot] = Seat(link.id, slot, 0, terms)
            link.rows[slot] = Row(link.id, slot, 0, True, kept, ask, want, -100, ELSEWHERE)
            demand.touch(link, slot)
    demand.settle()
    crowd = Crowd((1, 2, 3), links, 0, calm=Calm())
    crowd.weigh(rng.choice([0, 10, 100]))
    return crowd, demand


def test_a_group_offers_whatever_it_says_that_it_has_room_for():
    spared = 0
    for seed in range(2000):
        crowd, demand = group_that_nobody_waits_for(Random(seed))
        offers = crowd.share_out(demand).offers
        for bidder in demand.bidders.values():
            for layers in range(1, bidder.want + 1):
                if crowd.has_room(bidder, layers):
                    assert offers.get(bidder, layers) >= layers, seed
                    spared += crowd.wanted > crowd.limit
    assert spared > 100
