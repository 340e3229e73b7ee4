"""Runs seeds and judges them."""

import gc
import multiprocessing
import signal
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random

from msgspec import Struct
from msgspec.structs import replace

from airfare_lab.audit.answers import BEHIND_A_LOST_START_S, UNREMEMBERED_S
from airfare_lab.audit.run import Breach
from airfare_lab.audit.unseen import SILENT_S
from airfare_lab.chaos import zones
from airfare_lab.chaos.ambushes import Ambushes
from airfare_lab.chaos.blows import Blows
from airfare_lab.chaos.cues import Cue, Prompter
from airfare_lab.chaos.dead import WAITING, is_waiting, revive
from airfare_lab.chaos.judge import LATE, is_lateness, judge
from airfare_lab.chaos.saboteur import Saboteur
from airfare_lab.chaos.story import story
from airfare_lab.chaos.timetable import LAST_WORD_S
from airfare_lab.chaos.trial import Climate, Trial, draw_trial, save_trial
from airfare_lab.chaos.watched import WatchedRelay
from airfare_lab.policies import policy_named
from airfare_lab.record import Line, write
from airfare_lab.scenario import Scenario, check, save
from airfare_lab.simulator import Simulation

ABANDONMENT_S = 315.0
"""A home ends a stream that nobody has followed for five minutes. One that only waits must outlast that."""


class Outcome(Struct, frozen=True):
    trial: Trial  # including the faults that were injected
    broken: dict[str, list[Breach]]  # by promise; an exception is listed as `error`
    lines: list[Line]
    waiting: Sequence[Breach] = ()  # the requests that waited for dead neighbours, which is a known issue
    late: Sequence[Breach] = ()  # the starts that waited too long beside unseen seats, which is a known issue
    excused: Mapping[str, list[Breach]] = {}  # by promise: the waits and refusals that a hazard explains
    seen: Mapping[Cue, float] = {}  # when each cue came, if the run was a replay

    @property
    def scenario(self) -> Scenario:
        return self.trial.scenario

    @property
    def seed(self) -> int:
        return self.scenario.seed

    @property
    def is_wrong(self) -> bool:
        """Whether the run broke a promise in any way but by giving a right answer late."""
        return not all(is_lateness(name, each, self.lines) for name, cases in self.broken.items() for each in cases)

    def describe(self) -> str:
        """Returns the first breach of each promise, and the command that replays the run."""
        firsts = (f"  {promise} at {cases[0].t:.2f} s: {cases[0].what}" for promise, cases in self.broken.items())
        option = "" if self.trial.policy == "airfare" else f" --policy {self.trial.policy}"
        replay = f"  replay: airfare chaos --seed {self.seed} --runs 1{option}"
        return "\n".join([f"{'WRONG' if self.is_wrong else 'LATE'} {self.scenario.name}", *firsts, replay])

    def story(self) -> str:
        """Describes what happened around the first breach."""
        hazards = self.trial.hazards
        troubles = (*hazards.losses, *hazards.disks, *hazards.processors, *(each for each in hazards.jumps if each.t))
        first = min(cases[0].t for cases in self.broken.values())
        return "\n".join([*map(str, troubles), *story(self.scenario, self.lines, first)])

    def save(self, folder: Path) -> None:
        with suppress(OSError):  # the first write will say what is wrong
            folder.mkdir(parents=True, exist_ok=True)
        save(self.scenario, folder / f"{self.seed}.json")
        write(self.lines, folder / f"{self.seed}.jsonl")
        save_trial(self.trial, folder / f"{self.seed}.trial.json")


def stage(seed: int, policy: str = "airfare") -> Simulation:
    """Returns a seed's simulation, ready to be stepped through. Its faults are the same as in `run`."""
    return _stage(replace(draw_trial(seed), policy=policy))


def _simulation(trial: Trial) -> Simulation:
    simulation = Simulation(trial.scenario, trial.hazards, partial(WatchedRelay, policy=policy_named(trial.policy)))
    for host in simulation.hosts.values():
        host.log_prices()
        host.hides_new_scripts = trial.scenario.seed in zones.SEEDS  # The older seeds keep the runs that they had.
    return simulation


def _stage(trial: Trial) -> Simulation:
    simulation = _simulation(trial)
    if trial.timetable.acts and trial.climate is not Climate.HARSH_STEADY:
        *earlier, last = trial.timetable.acts
        for saboteur in _saboteurs(trial, simulation):
            for act in earlier:
                saboteur.plan_act(act, repair_at=act[1])
            saboteur.plan_act(last, repair_at=trial.timetable.late_repair or last[1])
    return simulation


def _saboteurs(trial: Trial, simulation: Simulation) -> Iterator[Saboteur | Ambushes]:
    """A quarter of the runs that aim at stewards have the usual faults as well."""
    rng = Random(f"{trial.scenario.seed}/saboteur")
    blows, aims_at_stewards = Blows(simulation, rng), trial.scenario.seed in zones.SEEDS
    if aims_at_stewards:
        yield Ambushes(simulation, blows, rng, may_starve=trial.climate is Climate.STARVED)
    if not aims_at_stewards or rng.random() < 0.25:
        yield Saboteur(simulation, blows, rng)


def run(seed: int, policy: str = "airfare") -> Outcome:
    trial = replace(draw_trial(seed), policy=policy)
    return _finish(trial, _stage(trial), prolong=True)


def replay(trial: Trial, prolong: bool = False) -> Outcome:
    """Plays a saved trial, which does not depend on what chaos draws. A cue that never comes is listed as `cue`.

    With `prolong`, the run goes on while a request waits, as a drawn one does.
    """
    simulation = _simulation(trial)
    prompter = Prompter(simulation, trial.cued)
    outcome = _finish(replace(trial, cued=()), simulation, prolong)
    missed = [Breach(simulation.now, f"{cue} never came") for cue in prompter.missed]
    return replace(outcome, broken=outcome.broken | ({"cue": missed} if missed else {}), seen=prompter.seen)


def _finish(trial: Trial, simulation: Simulation, prolong: bool) -> Outcome:
    lines: list[Line] = []
    try:
        simulation.run_until(trial.scenario.duration_s)
        if prolong:
            _wait_for_late_answers(simulation)
        check(simulation.scenario)  # since a cue that has moved may restart a relay twice
        lines = simulation.finish()
        broken, excused = judge(replace(trial, hazards=simulation.hazards), simulation.scenario, lines)
    except Exception:
        broken, excused = {"error": [Breach(simulation.now, traceback.format_exc())]}, {}
    played = replace(trial, scenario=simulation.scenario, hazards=simulation.hazards)
    waiting, late = broken.pop(WAITING, []), broken.pop(LATE, [])
    return Outcome(played, broken, lines, waiting, late, excused)


def _wait_for_late_answers(simulation: Simulation) -> None:
    """Prolongs a run past abandonment if a home waits for the dead, and then brings them back.

    Otherwise it goes on while a start waits, until that is later than any known issue allows.
    """
    if is_waiting(simulation):
        simulation.prolong(ABANDONMENT_S + LAST_WORD_S)
        simulation.run_until(simulation.scenario.duration_s)
        simulation.prolong(UNREMEMBERED_S - ABANDONMENT_S if _a_start_waits(simulation) else 0)
        simulation.run_until(simulation.scenario.duration_s)
        revive(simulation)
    else:
        for seconds in (BEHIND_A_LOST_START_S, SILENT_S):
            simulation.prolong(seconds if _a_start_waits(simulation) else 0)
            simulation.run_until(simulation.scenario.duration_s)


def _a_start_waits(simulation: Simulation) -> bool:
    return any(each.starting for host in simulation.hosts.values() if host.running for each in host.senders.values())


def run_many(
    seeds: Iterable[int], jobs: int, policy: str = "airfare", play: Callable[..., Outcome] | None = None
) -> Iterator[Outcome]:
    """Runs the seeds with `play`, or else with `run`, and yields their outcomes in order."""
    run_one = partial(play or run, policy=policy)
    if jobs == 1:
        yield from map(run_one, seeds)
        return
    # Once this process has solved an optimum, a forked worker would wait for ever for the solver's threads.
    with multiprocessing.get_context("spawn").Pool(jobs, _prepare_worker) as pool:
        yield from pool.imap(run_one, seeds)


def _prepare_worker() -> None:
    """Makes garbage collection rare, because a run creates many objects and little garbage."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    gc.freeze()
    gc.set_threshold(100_000)


class Tally:
    def __init__(self) -> None:
        self.runs = 0
        self.failed = 0
        self.wrong = 0  # of those that failed; the others were only late
        self.waiting = 0
        self.late = 0
        self.excused = 0
        self._excuses: Counter[str] = Counter()  # the runs in which each promise was excused
        self._climates: dict[str, Counter[Climate]] = defaultdict(Counter)  # by broken promise

    def add(self, outcome: Outcome) -> None:
        self.runs += 1
        self.failed += bool(outcome.broken)
        self.wrong += outcome.is_wrong
        self.waiting += bool(outcome.waiting)
        self.late += bool(outcome.late)
        self.excused += bool(outcome.excused)
        self._excuses.update(outcome.excused.keys())
        for promise in outcome.broken:
            self._climates[promise][outcome.trial.climate] += 1

    def __str__(self) -> str:
        excuses = ", ".join(f"{promise} in {count}" for promise, count in self._excuses.most_common())
        known = [
            f"In {count} of {self.runs} runs {what}."
            for count, what in (
                (self.waiting, "a request had no answer until dead relays were back"),
                (self.late, "a start was answered late, beside a silent or restarted relay"),
                (self.excused, f"bad air, a bad disk, a bad clock or a starved relay excused a breach ({excuses})"),
            )
            if count
        ]
        return " ".join([*known, "Every other promise was kept." if known and not self.failed else self._failures()])

    def _failures(self) -> str:
        if not self.failed:
            return f"All {self.runs} runs kept their promises."
        parts = []
        for promise, climates in sorted(self._climates.items(), key=lambda item: -item[1].total()):
            where = ", ".join(f"{count} {climate}" for climate, count in climates.most_common())
            parts.append(f"{promise} in {climates.total()} ({where})")
        return f"{self.failed} of {self.runs} runs failed, {self.wrong} by more than lateness: {'; '.join(parts)}."
