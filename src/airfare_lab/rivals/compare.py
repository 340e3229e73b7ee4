"""Tunes each rival on a scenario, and judges its best runs beside ours with the same audit."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import product
from multiprocessing import get_context

from airfare_lab.audit import Audit
from airfare_lab.audit.figures import Figures
from airfare_lab.audit.signal import Signal, greatest
from airfare_lab.audit.utility import PICTURE_FROM_S, delivered
from airfare_lab.record import Line
from airfare_lab.rivals.central import CentralSolver
from airfare_lab.rivals.dual import DualGradient
from airfare_lab.rivals.equal import EqualShares
from airfare_lab.rivals.play import play
from airfare_lab.rivals.world import Rival, World
from airfare_lab.scenario import Scenario

OURS = "airfare"
DUAL = "dual gradient"
CARELESS = 10  # times the best step
SHARING_PROMISES = ("overload", "queue", "base", "optimum")
"""The others concern what rivals get for free."""


@dataclass(frozen=True)
class Entry:
    """A rival at one setting."""

    name: str
    make: partial[Rival]

    @property
    def setting(self) -> str:
        return ", ".join(f"{knob} {value:g}" for knob, value in self.make.keywords.items())


def _grid(name: str, rival: Callable[..., Rival], **knobs: Sequence[float]) -> list[Entry]:
    return [Entry(name, partial(rival, **dict(zip(knobs, values, strict=True)))) for values in product(*knobs.values())]


ENTRIES = [
    *_grid("central solver", CentralSolver, ceiling=(0.95, 0.9, 0.85, 0.75)),
    *_grid("equal shares", EqualShares, margin=(0, 0.02, 0.05), discount=(0, 0.1, 0.2, 0.4)),
    *_grid(DUAL, DualGradient, step=(0.2, 0.5, 1, 2, 5, 10, 20), target=(0.95, 0.9, 0.8, 0.6)),
]


@dataclass(frozen=True)
class Trial:
    entry: Entry
    lines: list[Line]
    utility: float  # delivered, as a mean over the time that `picture` counts
    safe: bool  # it kept `overload`


@dataclass(frozen=True)
class Result:
    name: str
    setting: str
    figures: Figures
    broken: list[str]
    share: Signal  # of the optimum
    fullest: Signal  # the load of the fullest group


@dataclass(frozen=True)
class Comparison:
    results: list[Result]
    trials: list[Trial]


def compare(world: World, ours: Sequence[Line], cores: int, note: Callable[[str], None]) -> Comparison:
    """`ours` is airfare's record of the same scenario. `note` is told of each stage."""
    scenario = world.scenario
    note(f"Trying {len(ENTRIES)} settings of the rivals")
    with ProcessPoolExecutor(cores, get_context("spawn"), _load, (scenario,)) as pool:
        trials = list(pool.map(_try_in_worker, ENTRIES))
    results = [_judge(OURS, "", scenario, ours, cores)]
    for name, trial in _finalists(world, trials):
        note(f"Auditing the {name}")
        results.append(_judge(name, trial.entry.setting, scenario, trial.lines, cores))
    return Comparison(results, trials)


_worlds: list[World] = []  # in a worker, its own


def _load(scenario: Scenario) -> None:
    _worlds.append(World(scenario))


def _try_in_worker(entry: Entry) -> Trial:
    return try_out(_worlds[0], entry)


def try_out(world: World, entry: Entry) -> Trial:
    lines = play(world, entry.make(world))
    audit = Audit(world.scenario, lines, optimum=False)
    end = world.scenario.duration_s
    begin = min(PICTURE_FROM_S, end / 2)
    utility = sum(delivered(audit.run, flow).integral(begin, end) for flow in audit.run.flows) / (end - begin)
    return Trial(entry, lines, utility, safe=not any(audit.loads.overload()))


def _finalists(world: World, trials: list[Trial]) -> Iterator[tuple[str, Trial]]:
    """Each rival's best run; its best that keeps `overload`, if that is another; and a careless dual gradient."""
    for name in sorted({entry.name for entry in ENTRIES}, reverse=True):
        ranked = sorted((trial for trial in trials if trial.entry.name == name), key=lambda trial: -trial.utility)
        yield name, ranked[0]
        if not ranked[0].safe and (safe := [trial for trial in ranked if trial.safe]):
            yield f"{name}, cautious", safe[0]
        if name == DUAL:
            best = ranked[0].entry.make
            yield f"{name}, careless", try_out(world, Entry(name, partial(best, step=CARELESS * best.keywords["step"])))


def _judge(name: str, setting: str, scenario: Scenario, lines: Sequence[Line], cores: int) -> Result:
    audit = Audit(scenario, lines, cores=cores)
    assert audit.utility
    broken = [promise for promise in audit.verdict.broken if name == OURS or promise in SHARING_PROMISES]
    share = audit.utility.delivered / audit.utility.optimum
    return Result(name, setting, audit.verdict.figures, broken, share, greatest(audit.run.loads.values()))
