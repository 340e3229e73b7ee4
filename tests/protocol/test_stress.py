"""Hard conditions, judged by the audit. Each takes a size: the journal has the figures for the full ones."""

from itertools import pairwise
from random import Random

import pytest

from airfare.model.stream import State
from airfare_lab.audit import audit
from airfare_lab.audit.load import Loads
from airfare_lab.scenario import Control, Crash, Hearing, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import kept_promises, link, mesh, replies, start

WORST_AIR = Control(hop_delay_ms=160, jitter_ms=20, loss=0.05, duplicate=0.05)

ODD_LADDERS = {
    "one": ((700, 40.0),),
    "convex": ((300, 10.0), (900, 10.5), (1500, 14.0), (2000, 90.0)),
    "cliff": ((100, 1.0), (101, 80.0), (9000, 80.001)),
    "fine": tuple((250.5 + 97.25 * n, 20 + 2.5 * n - 0.03 * n * n) for n in range(32)),
    "trickle": ((0.001, 1e-9), (0.5, 1.0), (64, 50.0)),
    "giant": ((1000, 30.0), (10_000_000, 1e300)),
    "heavy": ((4000, 60.0), (4500, 61.0)),
}


def far_drop(streams, seed):
    """Eight hops, each on its own channel. The last loses 60% for a while, and then a rival two hops on loses 90%."""
    rng, relays = Random(seed), "abcdefghi"
    first, second, full = rng.uniform(14, 15), rng.uniform(30, 31), streams * 2.5
    links = [link(ends, streams * 8, channel=channel) for channel, ends in enumerate(pairwise(relays[:-1]))]
    links.append(link("hi", ((0, full), (first, full * 0.4), (first + 5, full)), channel=9))
    links += [link("ij", full, channel=9), link("jk", ((0, 20), (second, 2)), channel=9)]
    starts = [start(rng.uniform(0, 3), "ai", f"s{n}", "news") for n in range(streams)]
    return mesh(links, *starts, start(1, "kj", "rival", "news", weight=50), control=WORST_AIR, seed=seed, duration_s=36)


def far_rivals(streams, seed):
    """Two paths of eight hops end in links that conflict and fade, and whose guards cannot hear each other."""
    rng, links, starts = Random(seed), [], []
    for relays in ("abcdefghi", "ABCDEFGHI"):
        full = streams * 3
        capacity = [(0, full), *((t + rng.uniform(0, 1), full * rng.uniform(0.25, 1)) for t in range(10, 36, 4))]
        links += [link(ends, streams * 8, channel=channel) for channel, ends in enumerate(pairwise(relays[:-1]))]
        links.append(link(relays[-2:], tuple(capacity), channel=9))
        starts += [
            start(rng.uniform(0, 3), relays[::8], f"{relays[0]}{n}", "news", weight=rng.choice([1, 2]))
            for n in range(streams // 2)
        ]
    return mesh(links, *starts, hears=(Hearing("i", "I", 9),), control=WORST_AIR, seed=seed)


def hub(spokes, channels, seed=1):
    """Every spoke sends or receives, half of them through the hub. All fade by 60% at once."""
    rng, full = Random(seed), 4 * spokes / channels
    names = [f"r{n}" for n in range(spokes)]
    links = [link(("hub", name), ((0, full), (15, full * 0.4)), channel=n % channels) for n, name in enumerate(names)]
    ends = [[("hub", name), (name, "hub"), (name, names[n - 1])][n % 3] for n, name in enumerate(names)]
    starts = [start(rng.uniform(0, 6), pair, f"s{n}", "news") for n, pair in enumerate(ends)]
    return mesh(links, *starts, control=WORST_AIR, seed=seed, duration_s=22)


def one_link(streams, seed=1):
    """A burst of starts, a drop that leaves room for 76% of the base layers, and the home loses its disk."""
    links = [link("ab", ((0, streams), (14, streams * 0.4))), link("aw", channel=2), link("ax", channel=2)]
    starts = [start(1, "ab", f"s{n:03}", "news", priority=n % 3) for n in range(streams)]
    faults = Crash(20, "a"), Restart(21, "a", "empty")
    return mesh(links, *starts, *faults, control=WORST_AIR, seed=seed, duration_s=34)


def odd_streams(seed, weights):
    rng = Random(seed)
    links = [link(ends, rng.uniform(15, 50)) for ends in pairwise("abcde")]
    starts = [
        start(rng.uniform(0, 2), rng.sample("abcde", 2), f"{ladder}{n}", ladder, weight=rng.choice(weights))
        for ladder in ODD_LADDERS
        for n in range(2)
    ]
    return mesh(links, *starts, ladders=ODD_LADDERS, seed=seed, duration_s=42)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_cuts_cross_eight_lossy_hops_in_time(seed):
    _, lines = kept_promises(far_drop(8, seed))
    assert {reply.result for reply in replies(lines)} == {"ok"}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_hidden_rivals_far_from_their_senders_share_their_cuts_in_time(seed, monkeypatch):
    """Each fall is given its own 2 s here. The next test asks for 2 s in all."""
    monkeypatch.setattr(Loads, "_long_spells", lambda *_: ())
    kept_promises(far_rivals(12, seed))


@pytest.mark.slow
def test_hidden_rivals_far_from_their_senders_end_an_overload_in_time_although_both_fade():
    for seed in range(6):
        kept_promises(far_rivals(12, seed))


@pytest.mark.slow
@pytest.mark.parametrize("channels", [1, 6])
def test_a_hub_serves_all_its_spokes_through_a_fade(channels):
    simulation, _ = kept_promises(hub(18, channels))
    assert {simulation.grant(f"s{n}").state for n in range(18)} == {State.ACTIVE}


def test_a_crowded_link_preempts_by_rank_and_its_home_remembers_it_without_a_disk():
    simulation, _ = kept_promises(one_link(60))
    ranked = sorted(range(60), key=lambda n: (-(n % 3), n))
    assert [simulation.grant(f"s{n:03}").state for n in ranked] == [State.ACTIVE] * 45 + [State.PREEMPTED] * 15


def test_a_start_gets_the_last_of_the_air_although_rates_are_not_whole_kbps():
    ladders = {"odd": ((10.25, 10.0), (100.25, 50.0)), "last": ((448.5, 50.0),)}
    links = [link(("hub", spoke), 1) for spoke in "abcdef"]
    starts = *(start(0, (spoke, "hub"), spoke, "odd") for spoke in "abcde"), start(8, ("f", "hub"), "f", "last")
    simulation, _ = kept_promises(mesh(links, *starts, ladders=ladders, duration_s=20))
    assert simulation.grant("f").state is State.ACTIVE


@pytest.mark.slow
@pytest.mark.parametrize("weights", [[1], [1e-6, 1, 1e6], [1e-6], [1e6]], ids=str)
def test_odd_ladders_and_extreme_weights_come_near_the_optimum(weights):
    scenario = odd_streams(1, weights)
    assert audit(scenario, Simulation(scenario).finish(), cores=1).broken == {}
