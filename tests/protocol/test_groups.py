"""What a guard works out from its neighbourhood, against the cliques of the whole mesh."""

from itertools import combinations
from random import Random

import networkx
from hypothesis import given, settings
from hypothesis import strategies as st

from airfare.protocol.constants import LINGER_S
from airfare.protocol.linkstate.groups import digest, groups_around
from airfare.protocol.wire import ends_of, link_of
from airfare_lab.scenario import Control, Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start

PAIRS = st.lists(st.integers(1, 12), min_size=2, max_size=2, unique=True).map(tuple)
EPOCH_S = LINGER_S + 3


def true_groups(links, hearing):
    """Straight from the definition. Links and hearing are pairs of relays."""
    near = {frozenset(pair) for pair in [*hearing, *links]}
    conflicts = networkx.empty_graph(links)
    for one, other in combinations(links, 2):
        if any(a == b or {a, b} in near for a in one for b in other):
            conflicts.add_edge(one, other)
    return {frozenset(clique) for clique in networkx.find_cliques(conflicts)}


def local_groups(own, links, hearing):
    hears = {}
    for a, b in [*hearing, *links]:
        hears.setdefault(a, []).append(b)
    groups = groups_around({link_of(*ends) for ends in own}, [link_of(*ends) for ends in links], hears)
    return [frozenset(map(ends_of, group)) for group in groups]


@given(st.sets(PAIRS, min_size=1, max_size=20), st.sets(PAIRS, max_size=20), st.data())
@settings(max_examples=300, deadline=None)
def test_the_groups_around_some_links_are_the_maximal_cliques_through_them_each_once(links, hearing, data):
    own = data.draw(st.sets(st.sampled_from(sorted(links))))
    groups = local_groups(own, links, hearing)
    assert len(groups) == len(set(groups))
    assert set(groups) == {group for group in true_groups(links, hearing) if group & own}


def test_a_group_may_have_more_links_than_python_has_stack():
    links = [(1, spoke) for spoke in range(2, 1500)]
    assert local_groups(links, links, []) == [frozenset(links)]


def test_a_link_with_a_billion_groups_is_guarded_as_if_all_its_rivals_were_one():
    links = [(n, n + 1000) for n in range(1, 62)]
    hearing = [(a, b) for (a, _), (b, _) in combinations(links, 2) if a // 2 != b // 2]
    assert local_groups([links[0]], links, hearing) == [frozenset(links)]


def shifting_mesh(rng):
    """Ten relays on three channels, with a stream on some of the links. Hearing changes with every epoch."""
    relays = "abcdefghij"
    pairs = {rng.choice(relays[:n]) + relays[n] for n in range(1, len(relays))}
    pairs |= {a + b for a, b in combinations(relays, 2) if rng.random() < 0.1}
    links = [link(ends, 100, channel=rng.choice([1, 1, 1, 2, 3])) for ends in sorted(pairs)]
    hears = [
        Hearing(a, b, channel, tuple((n * EPOCH_S, (n + 1) * EPOCH_S) for n in range(4) if rng.random() < 0.4))
        for a, b in combinations(relays, 2)
        for channel in (1, 2, 3)
        if rng.random() < 0.25
    ]
    busy = [ends for pair in sorted(pairs) for ends in (pair, pair[::-1]) if rng.random() < 0.5]
    control = Control(150, 20, 0.02, 0.02)
    return mesh(links, *(start(0, ends, ends) for ends in busy), hears=tuple(hears), control=control)


def groups_of_the_air(scenario, t):
    for channel in (1, 2, 3):
        links = [(each.a, each.b) for each in scenario.links if each.channel == channel]
        busy = [(each.home, each.to) for each in scenario.events if tuple(sorted(each.stream)) in links]
        heard = [each for each in scenario.hears if each.channel == channel and any(a <= t < b for a, b in each.spans)]
        yield from true_groups(busy, links + [(each.a, each.b) for each in heard])


@given(st.integers(0, 2**32))
@settings(max_examples=20, deadline=None, derandomize=True)
def test_every_guard_finds_its_true_groups_as_hearing_comes_and_goes(seed):
    scenario = shifting_mesh(Random(seed))
    simulation = Simulation(scenario)
    for epoch in range(1, 5):
        simulation.run_until(epoch * EPOCH_S - 0.1)
        groups = set(groups_of_the_air(scenario, simulation.now))
        for stream in scenario.events:
            (guarded,) = (each for each in simulation.relay(stream.home).status().links if each.to == stream.to)
            expected = {group for group in groups if (stream.home, stream.to) in group}
            assert {frozenset(group.links) for group in guarded.groups} == expected


def test_groups_with_the_same_ends_in_other_pairs_have_other_names():
    assert digest((link_of(1, 2), link_of(3, 4))) != digest((link_of(1, 4), link_of(3, 2)))
