"""Where zones meet, an operator is still shown which hop limits a stream, and what its airtime costs."""

from itertools import pairwise

import pytest

from airfare.model.stream import Explain, Start, Stop, Stream
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, ask, chain, kept_promises, link, mesh, start, wait

ROW = "abcdefg"


def test_an_explanation_names_the_hop_although_another_zone_only_overhears_the_stream():
    simulation = Simulation(mesh(chain(ROW, 4), duration_s=99))
    for ends in pairwise(ROW):
        wait(simulation, 5)
        ask(simulation, ends[0], Start(Stream("s", ends[1], LADDERS["news"], 0)))
        limit = ask(simulation, ends[0], Explain("s")).explanation.limit
        assert limit, ends
        assert (limit.relay, limit.next_hop) == ends
        ask(simulation, ends[0], Stop("s"))


def test_every_link_of_a_group_shows_its_price_whichever_steward_sets_it():
    starts = [start(5, ends, "".join(ends), "news") for ends in pairwise(ROW)]
    simulation, _ = kept_promises(mesh(chain(ROW, 4), *starts))
    statuses = [simulation.relay(name).status() for name in ROW]
    assert len({status.stewards[1] for status in statuses}) > 1
    links = {(status.name, hop.to): hop for status in statuses for hop in status.links}
    priced = [group for hop in links.values() for group in hop.groups if group.price > 0.1]
    assert priced
    for group in priced:
        for hop in map(links.get, group.links):
            (same,) = (each for each in hop.groups if set(each.links) == set(group.links))
            assert same.price == pytest.approx(group.price, rel=0.25)
    assert all(hop.price > 0.1 for group in priced for hop in map(links.get, group.links))


def test_a_links_price_is_the_sum_of_its_groups_although_several_stewards_set_them():
    hops = list(pairwise(row := "abcdefghij"))
    starts = [start(5, ends, "".join(ends), "news") for ends in hops]
    simulation, _ = kept_promises(mesh(list(map(link, hops, [9, 3, 6, 12, 9, 9, 6, 9, 6])), *starts))
    for each in (each for name in row for each in simulation.relay(name).status().links):
        assert each.price >= 0.99 * sum(group.price for group in each.groups)


def test_two_groups_are_both_shown_although_long_names_leave_room_only_for_the_link_that_they_share():
    hops = list(pairwise(name * 58 for name in ROW))
    starts = [start(1 + n / 2, hops[hop], f"s{n}", "news") for n, hop in enumerate([0, 2, 2, 2, 4])]
    simulation, _ = kept_promises(mesh(list(map(link, hops, [12, 40, 10, 40, 14, 40])), *starts))
    (shared,) = simulation.relay(hops[2][0]).status().links
    assert len(shared.groups) + shared.more_groups == 2
