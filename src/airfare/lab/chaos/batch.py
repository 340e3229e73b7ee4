"""Runs seeds and judges them."""

import multiprocessing
import signal
import traceback
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from random import Random

from msgspec import Struct

from airfare.lab.audit.run import Breach
from airfare.lab.chaos.judge import judge
from airfare.lab.chaos.saboteur import Saboteur
from airfare.lab.chaos.trial import Climate, Trial, draw_trial
from airfare.lab.record import Line, write
from airfare.lab.scenario import Scenario, save
from airfare.lab.simulator import Simulation


class Outcome(Struct, frozen=True):
    seed: int
    broken: dict[str, list[Breach]]  # by promise; an exception is listed as `error`
    scenario: Scenario  # with its faults
    lines: list[Line]

    def describe(self) -> str:
        """The first breach of each promise, and the command that replays the run."""
        firsts = (f"  {promise} at {cases[0].t:.2f} s: {cases[0].what}" for promise, cases in self.broken.items())
        replay = f"  replay: airfare chaos --seed {self.seed} --runs 1 --keep failures"
        return "\n".join([f"FAILED {self.scenario.name}", *firsts, replay])

    def save(self, folder: Path) -> None:
        with suppress(OSError):  # the first write will say what is wrong
            folder.mkdir(parents=True, exist_ok=True)
        save(self.scenario, folder / f"{self.seed}.json")
        write(self.lines, folder / f"{self.seed}.jsonl")


def play(trial: Trial, simulation: Simulation) -> list[Line]:
    """Runs a trial's simulation to its end, with the faults."""
    for host in simulation.hosts.values():
        host.log_prices()
    if trial.climate is not Climate.HARSH_STEADY:
        saboteur = Saboteur(simulation, Random(f"{trial.scenario.seed}/saboteur"))
        *earlier, last = trial.timetable.acts
        for act in earlier:
            saboteur.play_act(act, repair_at=act[1])
        saboteur.play_act(last, repair_at=trial.timetable.late_repair or last[1])
    return simulation.finish()


def run(seed: int) -> Outcome:
    trial = draw_trial(seed)
    simulation = Simulation(trial.scenario, trial.hazards)
    lines: list[Line] = []
    try:
        lines = play(trial, simulation)
        broken = judge(trial, simulation.scenario, lines)
    except Exception:
        broken = {"error": [Breach(simulation.now, traceback.format_exc())]}
    return Outcome(seed, broken, simulation.scenario, lines)


def run_many(seeds: Iterable[int], jobs: int) -> Iterator[Outcome]:
    """In the order of the seeds."""
    if jobs == 1:
        yield from map(run, seeds)
        return
    with multiprocessing.get_context("fork").Pool(jobs, signal.signal, (signal.SIGINT, signal.SIG_IGN)) as pool:
        yield from pool.imap(run, seeds)
