"""What a guard works out from its neighbourhood, against the cliques of the whole mesh."""

from itertools import combinations
from unittest.mock import patch

import networkx
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from airfare.protocol.linkstate.groups import Cover, digest, groups_around
from airfare.protocol.wire import ends_of, link_of

PAIRS = st.lists(st.integers(1, 12), min_size=2, max_size=2, unique=True).map(tuple)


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


def test_groups_with_the_same_ends_in_other_pairs_have_other_names():
    assert digest((link_of(1, 2), link_of(3, 4))) != digest((link_of(1, 4), link_of(3, 2)))


@given(st.sets(PAIRS, min_size=8, max_size=20), st.sets(PAIRS, max_size=30), st.randoms(use_true_random=False))
@settings(max_examples=200, deadline=None, derandomize=True)
def test_a_cover_finds_its_heaviest_group(links, hearing, rng):
    seats, own = {link_of(*ends): rng.random() / 4 for ends in sorted(links)}, link_of(*min(links))
    hears = {a: [b for other, b in [*hearing, *links] if other == a] for a, _ in [*hearing, *links]}
    groups = groups_around({own}, seats, hears)
    with patch("airfare.protocol.linkstate.groups.MAX_GROUPS", len(groups) - 1):
        (cover,) = groups_around({own}, seats, hears)
    assert isinstance(cover, Cover)
    assert set(cover) == set().union(*groups)
    heaviest, _ = cover.heaviest(seats)
    assert any(set(heaviest) <= set(group) for group in groups)
    assert sum(map(seats.get, heaviest)) == pytest.approx(max(sum(map(seats.get, group)) for group in groups))
    assert not cover.gave_up
