"""Runs whole relays in the simulator, while an adversary picks their stewards and meddles with their mail.

It samples what the models leave out: the roll, the allocator, the routing of mail, restarts, and several flows at once.
Capacities and hearing never change, so any overload is the relays' own doing. Safety is meant to need no clock, so the
checks on members that would soon hide a mistake are switched off, and so are the waits that take a relay for dead.
"""

from functools import partial
from random import Random
from typing import NamedTuple

from airfare_lab import record
from airfare_lab.audit import check
from verify.adversary.meshes import MEDDLING_S, scenario_of
from verify.adversary.puppets import Puppets, without_clocks


class Outcome(NamedTuple):
    seed: int
    overloads: list[str]
    raises: int  # while the adversary was at work
    is_stuck: bool  # some stream is still stalled long after the adversary has stopped


def run(seed: int) -> Outcome:
    scenario = scenario_of(seed)
    with Puppets(scenario) as puppets:
        with without_clocks():
            _meddle(puppets, Random(seed))
        lines = puppets.simulation.finish()
    latest: dict[str, record.Rate] = {}
    raises = 0
    for line in lines:
        if isinstance(line, record.Rate):
            raises += line.t < MEDDLING_S and line.kbps > (latest[line.stream].kbps if line.stream in latest else 0)
            latest[line.stream] = line
    overloads = [str(each) for each in check(scenario, lines).get("overload", ())]
    return Outcome(seed, overloads, raises, any(line.state == "stalled" for line in latest.values()))


def _meddle(puppets: Puppets, rng: Random) -> None:
    simulation = puppets.simulation
    relays, gap_s = sorted(simulation.hosts), rng.choice([0.5, 1, 2])
    stewards = rng.sample(relays, rng.choice([2, 3]))
    for relay in relays:
        puppets.pick(relay, rng.choice(stewards))
    simulation.run_until(3)
    puppets.bad_moods = rng.choice([0, 0, 0.05, 0.3])
    while simulation.now < MEDDLING_S:
        relay, steward, kind = rng.choice(relays), rng.choice(stewards), rng.random()
        if kind < 0.25:
            puppets.pick(relay, steward)
        elif kind < 0.3:
            puppets.end_term(steward)
        else:
            puppets.mute(relay, steward)
            if kind > 0.4:
                puppets.leave(relay, steward)
            simulation.at(simulation.now + rng.choice([0, 0.3, 1, 3, 8]), partial(puppets.unmute, relay, steward))
        simulation.run_until(min(simulation.now + rng.expovariate(1 / gap_s), MEDDLING_S))
    puppets.let_go()
