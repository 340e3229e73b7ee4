"""The groups that a steward finds, against the cliques of the whole mesh."""

from itertools import combinations

import networkx
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from airfare.protocol.allocation.cliques import bits, cliques_around, conflicts_among, heaviest

PAIRS = st.lists(st.integers(1, 12), min_size=2, max_size=2, unique=True).map(tuple)


def true_groups(links, hearing):
    """Straight from the definition. Links and hearing are pairs of relays, and a group has its links' positions."""
    near = {frozenset(pair) for pair in [*hearing, *links]}
    conflicts = networkx.empty_graph(len(links))
    for one, other in combinations(conflicts, 2):
        if any(a == b or {a, b} in near for a in links[one] for b in links[other]):
            conflicts.add_edge(one, other)
    return [sorted(clique) for clique in networkx.find_cliques(conflicts)]


def conflicts_of(links, hearing):
    hears = {}
    for a, b in [*hearing, *links]:
        hears.setdefault(a, []).append(b)
    return conflicts_among(links, hears)


@given(st.lists(PAIRS, min_size=1, max_size=20, unique=True), st.sets(PAIRS, max_size=20), st.data())
@settings(max_examples=300, deadline=None)
def test_the_groups_around_some_links_are_the_maximal_cliques_through_them_each_once(links, hearing, data):
    owned = data.draw(st.sets(st.sampled_from(range(len(links)))))
    groups, unlisted = cliques_around(sorted(owned), conflicts_of(links, hearing))
    expected = sorted(group for group in true_groups(links, hearing) if owned.intersection(group))
    assert (sorted(list(bits(group)) for group in groups), unlisted) == (expected, [])


def test_a_group_may_have_more_links_than_python_has_stack():
    links = [(1, spoke) for spoke in range(2, 1500)]
    assert cliques_around(range(len(links)), conflicts_of(links, [])) == ([2 ** len(links) - 1], [])


def test_the_groups_of_a_link_that_has_a_billion_are_not_listed():
    links = [(n, n + 1000) for n in range(1, 62)]
    hearing = [(a, b) for (a, _), (b, _) in combinations(links, 2) if a // 2 != b // 2]
    assert cliques_around([0], conflicts_of(links, hearing)) == ([], [0])


@given(st.lists(PAIRS, min_size=8, max_size=20, unique=True), st.sets(PAIRS, max_size=30), st.randoms())
@settings(max_examples=200, deadline=None, derandomize=True)
def test_the_search_finds_a_links_heaviest_group(links, hearing, rng):
    weights = [rng.random() / 4 for _ in links]
    groups = [group for group in true_groups(links, hearing) if 0 in group]
    found, bound = heaviest(0, conflicts_of(links, hearing), weights)
    most = pytest.approx(max(sum(weights[n] for n in group) for group in groups), abs=1e-9)
    assert any(set(bits(found)) <= set(group) for group in groups)
    assert (sum(weights[n] for n in bits(found)), bound) == (most, most)
