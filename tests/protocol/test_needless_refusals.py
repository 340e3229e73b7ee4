"""A neighbour that is silent for a few seconds may only be starved, or in bad air. That refuses no start."""

from random import Random

import pytest

from airfare.protocol.flows.pulses import Pulses
from airfare.protocol.ports import Answer
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Heal, Hearing, Partition, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import chain, kept_promises, link, mesh, replies, start
from tests.protocol.test_slow_relays import crowded_villages


@pytest.mark.parametrize("lost", ["bc", "cb"])
def test_a_start_that_fits_outlasts_a_burst_of_loss_on_its_path(lost):
    scenario = mesh(chain("abc"), start(5, "ac"), duration_s=20)
    lines = Simulation(scenario, Hazards(losses=(OneWayLoss(*lost, 5, 8.1, 1),))).finish()
    assert [reply.result for reply in replies(lines)] == ["ok"]


@pytest.mark.parametrize("hops", [1, 4, 8])
def test_a_start_toward_a_dead_relay_is_still_refused_within_10_s(hops):
    path = "abcdefghi"[: hops + 1]
    events = Crash(5, path[-1]), start(5, ("a", path[-1]))
    _, lines = kept_promises(mesh([*chain(path), "aw", "ax"], *events, control=Control(180, 0), duration_s=20))
    assert [(reply.result, reply.t < 15) for reply in replies(lines)] == [("refused", True)]


@pytest.mark.slow
def test_relays_that_take_8_ms_for_every_event_refuse_no_start_that_fits_and_admit_none_that_does_not():
    simulation = crowded_villages(0.008, until_s=20)
    assert not check(simulation.scenario, simulation.finish()).keys() & {"refusal", "squeezed", "preemption"}


def test_a_waiting_start_is_not_refused_because_its_lease_ends_for_a_moment(monkeypatch):
    """It waits beside b, which is away. Pulses are held up meanwhile, as they are in crowded air."""
    links = link("ha", channel=2), link("aA", 0.9), link("bB", 0.9)
    events = Crash(5, "b"), start(6, "hA"), Restart(25, "b")
    simulation = Simulation(mesh(links, *events, hears=(Hearing("a", "b", 1),)))
    simulation.run_until(12)
    with monkeypatch.context() as patch:
        patch.setattr(Pulses, "on_pulse", lambda *_, **__: None)
        simulation.run_until(15)
    assert [reply.result for reply in replies(simulation.finish())] == ["ok"]


def is_refused_in_a_loss(lost, seconds):
    scenario = mesh(chain("abc"), start(5, "ac"), duration_s=20)
    lines = Simulation(scenario, Hazards(losses=(OneWayLoss(*lost, 5, 5 + seconds, 1),))).finish()
    return "refusal" in check(scenario, lines)


def test_a_start_that_fits_is_not_refused_while_its_link_loses_every_datagram_one_way_for_8_s():
    assert not is_refused_in_a_loss("cb", 8)


@pytest.mark.parametrize("lost", ["ab", "ba", "bc", "cb"])
def test_a_start_that_fits_is_not_refused_in_a_loss_of_7_s_on_any_link_either_way(lost):
    assert not is_refused_in_a_loss(lost, 7)


def test_a_start_that_fits_is_not_refused_although_its_link_loses_every_datagram_one_way_until_its_answer_is_due():
    assert not is_refused_in_a_loss("cb", 12)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/refused-for-a-short-silence.md")
def test_a_start_that_fits_is_not_refused_although_its_link_loses_the_beacons_too_for_9_s():
    scenario = mesh(chain("abc"), start(5, "ac"), Partition(5, ("c",)), Heal(14), duration_s=20)
    assert [reply.result for reply in replies(Simulation(scenario).finish())] == ["ok"]


def on_saturated_cores(seed, longest_s):
    """Every relay of a chain is held up again and again, mostly for a moment. Returns the causes of the refusals."""
    rng, relays, events = Random(seed), "abcdefg", []
    for name in relays:
        t = rng.expovariate(1 / 4)
        while t < 60:
            away_s = min(0.15 * rng.paretovariate(0.8), longest_s)
            events += Pause(t, name), Resume(t + away_s, name)
            t += away_s + rng.expovariate(1 / 2)
    events += [start(n, rng.sample(relays, 2), f"s{n}") for n in range(50)]
    simulation, causes = Simulation(mesh(chain(relays, 1000), *events, duration_s=90, seed=seed)), []

    def note(_, output):
        if isinstance(output, Answer) and output.reply.result == "refused":
            causes.append((simulation.now, output.reply.cause))

    simulation.watch(note)
    assert len(replies(simulation.finish())) == 50
    return causes


@pytest.mark.slow
@pytest.mark.parametrize("longest_s", [2, 4])
def test_relays_on_saturated_cores_refuse_no_start_on_a_whole_route(longest_s):
    assert not [cause for seed in range(3) for cause in on_saturated_cores(seed, longest_s)]
