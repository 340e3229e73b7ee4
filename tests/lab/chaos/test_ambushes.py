"""Faults that are aimed at stewards."""

from random import Random

import networkx as nx
import pytest
from msgspec.structs import replace

from airfare.protocol.relay import Relay
from airfare_lab import record, scenario
from airfare_lab.chaos import replay, run, stage, zones
from airfare_lab.chaos.ambushes import Ambushes
from airfare_lab.chaos.blows import Blows
from airfare_lab.chaos.trial import Climate, draw_trial, load_trial, save_trial
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import chain, mesh, start


class NotedBlows(Blows):
    def __init__(self, simulation, rng, victims):
        super().__init__(simulation, rng)
        self._victims = victims

    def hit(self, relay, t):
        self._victims.append(relay)

    def sever(self, a, b, t):
        self._victims.append(a + b)


def victims_of(seed):
    """A stream runs from a to b. Every relay says that its steward is e until e has been hit, and then that it is x."""
    victims, rng = [], Random(seed)

    class Member(Relay):
        def status(self):
            return replace(super().status(), stewards={1: "x" if "e" in victims else "e"})

    simulation = Simulation(mesh([*chain("acdef"), "ab", "ax"], start(0, "ab"), duration_s=12), make_relay=Member)
    Ambushes(simulation, NotedBlows(simulation, rng, victims), rng, may_starve=False).plan_act((3, 8), repair_at=8)
    simulation.finish()
    return victims


@pytest.mark.slow
def test_faults_hit_the_steward_its_successor_and_the_way_to_them_and_nobody_else():
    victims = {victim for seed in range(60) for victim in victims_of(seed)}
    assert {"e", "x", "c", "d", "ac"} <= victims
    assert not victims & {"b", "f", "ab"}


def test_the_relays_of_a_chaos_run_name_their_stewards():
    simulation = stage(zones.SEEDS[0])
    simulation.finish()
    assert any(host.relay.status().stewards for host in simulation.hosts.values() if host.relay)


def test_the_meshes_include_wide_flat_ones_and_ones_with_relays_that_no_stream_can_cross():
    trials, flat_diameters = [draw_trial(seed) for seed in zones.SEEDS[:40]], []
    for trial in trials:
        scenario.check(trial.scenario)
        graph = nx.Graph((link.a, link.b) for link in trial.scenario.links)
        if len({link.channel for link in trial.scenario.links}) == 1:
            flat_diameters.append(nx.diameter(graph))
        starts = [each for each in trial.scenario.events if isinstance(each, scenario.Start)]
        assert not {name for x in starts for name in nx.shortest_path(graph, x.home, x.to)} & set(trial.bystanders)
    assert max(flat_diameters) > 5 and any(trial.bystanders for trial in trials)


def test_a_starved_relay_excuses_a_wait_for_a_while_and_never_an_overload():
    hazards = Hazards(processors=(SlowProcessor("b", 10, 15, event_s=1, longest_s=3),))
    trial = replace(draw_trial(zones.SEEDS[0]), climate=Climate.STARVED, hazards=hazards)
    assert [trial.excuses("answer", t) for t in (9, 12, 28)] == [False, True, False]
    assert not trial.excuses("overload", 12) and not trial.excuses("squeezed", 12)


@pytest.mark.slow
@pytest.mark.parametrize("climate", [Climate.FAIR, Climate.STARVED])
def test_a_run_that_is_saved_to_a_file_replays_with_the_same_grants(climate, tmp_path):
    outcomes = (run(seed) for seed in zones.SEEDS if draw_trial(seed).climate is climate)
    outcome = next(each for each in outcomes if climate is Climate.FAIR or each.trial.hazards.processors)
    save_trial(outcome.trial, tmp_path / "trial.json")
    again = replay(load_trial(tmp_path / "trial.json"))
    first, second = ([line for line in each.lines if isinstance(line, record.Rate)] for each in (outcome, again))
    assert first and first == second


@pytest.mark.slow
def test_a_steward_that_skips_its_roll_call_is_found_to_squeeze_a_start_in(monkeypatch):
    monkeypatch.setattr("airfare.protocol.zones.roll.Roll.clearance", lambda roll, ends, wanted, _: wanted)
    deaf = (seed for seed in zones.SEEDS[:300] if "deaf rivals" in draw_trial(seed).scenario.name)
    assert any("squeezed" in run(seed).broken for seed in deaf)
