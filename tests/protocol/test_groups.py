"""What a guard works out from its neighbourhood, against the cliques of the whole mesh."""

from itertools import combinations
from random import Random
from unittest.mock import patch

import networkx
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from airfare.model.stream import State
from airfare.protocol.constants import LINGER_S
from airfare.protocol.linkstate.groups import Cover, digest, groups_around
from airfare.protocol.wire import ends_of, link_of
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import kept_promises, link, mesh, start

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


@pytest.mark.slow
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


def trios(rivals, *events, ours=10, **more):
    """Each of the link xX's groups has one link of every trio of rivals. The last start comes after the others."""
    ends = [(f"a{n}", f"b{n}") for n in range(rivals)]
    hears = [Hearing("x", guard, 1) for guard, _ in ends]
    hears += [Hearing(f"a{m}", f"a{n}", 1) for m, n in combinations(range(rivals), 2) if m // 3 != n // 3]
    starts = [start(2 + (n / 10 if n < rivals - 1 else 7), each, f"s{n}", priority=1) for n, each in enumerate(ends)]
    links = [link("xX", ours), *(link(each, 10) for each in ends)]
    return mesh(links, start(0, "xX", "ours"), *starts, *events, hears=tuple(hears), **more)


@pytest.mark.slow
def test_a_link_with_more_than_2048_groups_keeps_a_stream_that_fits():
    """The last start takes the link xX from 1,458 groups to 2,187. None of them is over 40%."""
    scenario = trios(21, duration_s=11)
    assert "preemption" not in check(scenario, Simulation(scenario).finish())


@pytest.mark.slow
@pytest.mark.parametrize(("mbps", "state"), [(0.7, State.ACTIVE), (0.6, State.PREEMPTED)])
def test_a_link_with_too_many_groups_preempts_just_when_one_of_them_is_full(mbps, state, monkeypatch):
    """Three trios take 15% of each of the 27 groups, and 45% between them."""
    monkeypatch.setattr("airfare.protocol.linkstate.groups.MAX_GROUPS", 26)
    simulation, _ = kept_promises(trios(9, ours=((0, 10), (12, mbps)), duration_s=18))
    assert simulation.grant("ours").state is state


def test_a_link_with_too_many_groups_admits_a_start_that_fits(monkeypatch):
    monkeypatch.setattr("airfare.protocol.linkstate.groups.MAX_GROUPS", 26)
    kept_promises(trios(9, start(12, "xX", "late"), ours=1.5, duration_s=23))


def test_a_link_with_too_many_full_groups_preempts_only_the_stream_that_does_not_fit(monkeypatch):
    """The fade overfills all 27 groups. Each has room again without `extra`, which ranks below `ours`."""
    monkeypatch.setattr("airfare.protocol.linkstate.groups.MAX_GROUPS", 26)
    simulation = Simulation(trios(9, start(1, "xX", "extra", priority=-1), ours=((0, 10), (12, 0.8)), duration_s=18))
    simulation.finish()
    assert simulation.grant("ours").state is State.ACTIVE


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


def test_a_link_with_too_many_groups_refuses_a_start_that_does_not_fit_and_resumes_a_stream_that_does(monkeypatch):
    monkeypatch.setattr("airfare.protocol.linkstate.groups.MAX_GROUPS", 26)
    fading = (0, 1.5), (16, 0.6), (20, 1.5)
    late = start(12, "xX", "fits"), start(14, "xX", "does not")
    simulation, _ = kept_promises(trios(9, *late, ours=fading, duration_s=32))
    assert simulation.grant("ours").state is simulation.grant("fits").state is State.ACTIVE
    assert not simulation.relay("x").session("does not")


def test_a_start_waits_and_nobody_is_preempted_if_the_search_for_the_fullest_group_gives_up(monkeypatch):
    monkeypatch.setattr("airfare.protocol.linkstate.groups.MAX_GROUPS", 26)
    monkeypatch.setattr("airfare.protocol.linkstate.groups.MAX_BRANCHES", 1)
    scenario = trios(9, start(12, "xX", "late"), ours=((0, 1.5), (15, 0.8)), duration_s=23)
    assert not check(scenario, Simulation(scenario).finish()).keys() - {"answer", "optimum"}
