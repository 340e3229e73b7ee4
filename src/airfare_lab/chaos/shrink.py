"""Cuts a run that fails down to a small scenario, in which the faults wait for cues."""

import math
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple, TypeAlias, TypeVar

from msgspec.structs import replace

from airfare_lab.chaos.aim import AT_ONCE_S, aim, freeze, outages
from airfare_lab.chaos.batch import Outcome, replay
from airfare_lab.chaos.cues import Cue, Cued
from airfare_lab.chaos.judge import is_lateness
from airfare_lab.chaos.timetable import Timetable
from airfare_lab.chaos.trial import Climate, Trial
from airfare_lab.scenario import (
    Cap,
    Control,
    Crash,
    Event,
    Link,
    Partition,
    Pause,
    RelayFault,
    Site,
    Start,
    Stop,
    StreamEvent,
    check,
)
from airfare_lab.simulator.hazards import NO_HAZARDS, Habits

AFTERWARDS_S = 4.0, 13.0, 0.0
"""How long a scenario goes on after its failure, in order of preference. Some breaches show only 10 s later."""
MOST_FORESTALLED = 12
OTHER_SEEDS = 3
"""How many more seeds are tried for a change that is worth it, since any change shifts the random draws."""


class Verdict(NamedTuple):
    failed_at: float | None  # None unless the trial fails in the way that is wanted
    seen: Mapping[Cue, float]


Oracle: TypeAlias = Callable[[Trial], Verdict]
_Part = TypeVar("_Part")


def shrunk(outcome: Outcome, longest_s: float) -> Trial | None:
    """Returns a small scenario that breaks the same promise, or None if the run does not fail when it is replayed."""
    wrong = (x for x, cases in outcome.broken.items() if not all(is_lateness(x, each, outcome.lines) for each in cases))
    promise, deadline = next(wrong, next(iter(outcome.broken))), time.monotonic() + longest_s

    def oracle(trial: Trial) -> Verdict:
        again = replay(trial)
        is_same = promise in again.broken and again.broken.keys() <= outcome.broken.keys()
        is_same = is_same and again.is_wrong == outcome.is_wrong
        return Verdict(again.broken[promise][0].t if is_same else None, again.seen)

    if oracle(outcome.trial).failed_at is None:
        return None
    return Shrinker(outcome.trial, oracle, lambda: time.monotonic() < deadline).shrink()


class Shrinker:
    def __init__(self, trial: Trial, oracle: Oracle, has_time: Callable[[], bool] = lambda: True) -> None:
        """The trial must fail, and have no cues yet."""
        failed_at, self._seen = oracle(trial)
        assert failed_at is not None and not trial.cued
        self._trial, self._failed_at, self._oracle, self._has_time = trial, failed_at, oracle, has_time

    def shrink(self) -> Trial:
        self._end_sooner()
        self._try(aim(self._trial, {**self._seen, **self._forestalled()}, loosely=False))
        before = None
        while self._trial != before and self._has_time():
            before = self._trial
            self._calm_the_air()
            self._drop(self._stream_names, self._without_streams)
            self._drop(self._outages, self._without_outages)
            self._drop(lambda: self._trial.scenario.links, self._flattened)
            self._drop(lambda: [site.id for site in self._trial.scenario.relays], self._without_relays)
            self._drop(lambda: self._trial.scenario.hears, lambda gone: self._without("hears", gone))
            self._drop(lambda: self._trial.scenario.links, lambda gone: self._without("links", gone))
            self._drop(self._changes, lambda gone: self._without("events", gone))
            self._drop_hazards()
            self._end_sooner()
            self._simplify()
        self._has_time = lambda: True
        self._aim_afresh()
        return self._trial

    def _try(self, trial: Trial, other_seeds: int = 0) -> bool:
        """Keeps the trial if it still fails."""
        if trial == self._trial or not self._has_time() or not _is_valid(trial):
            return False
        for seed in [trial.scenario.seed, *range(1, other_seeds + 1)]:
            failed_at, seen = self._oracle(seeded := _with(trial, seed=seed))
            if failed_at is not None:
                self._trial, self._failed_at, self._seen = seeded, failed_at, seen
                return True
        return False

    def _drop(self, parts: Callable[[], Sequence[_Part]], without: Callable[[Sequence[_Part]], Trial]) -> None:
        """Tries to do without all the parts, then without each half of them, and so on."""
        size = len(parts())
        while size:
            first = 0
            while gone := parts()[first : first + size]:
                count = len(parts())
                if not self._try(without(gone)) or len(parts()) == count:
                    first += size
            size //= 2

    def _end_sooner(self) -> None:
        for afterwards_s in AFTERWARDS_S:
            scenario = self._trial.scenario
            end = min(math.ceil(self._failed_at) + afterwards_s, scenario.duration_s)
            links = tuple(replace(x, mbps=tuple(step for step in x.mbps if step[0] < end)) for x in scenario.links)
            events = tuple(each for each in scenario.events if each.t < end)
            shorter = _with(self._trial, duration_s=end, links=links, events=events)
            cued = tuple(each for each in shorter.cued if self._seen[each.cue] < end)
            shorter = replace(shorter, timetable=Timetable((), end, end), cued=cued)
            if shorter == self._trial or self._try(shorter):
                return

    def _calm_the_air(self) -> None:
        """A scenario with no loss or jitter does not depend on random draws, so this is worth several seeds."""
        trial, control = self._trial, self._trial.scenario.control
        self._try(_with(trial, control=Control(control.hop_delay_ms + control.jitter_ms / 2)), OTHER_SEEDS)
        for name in ("duplicate", "loss", "jitter_ms"):
            self._try(_with(self._trial, control=replace(self._trial.scenario.control, **{name: 0})))

    def _drop_hazards(self) -> None:
        if self._try(replace(self._trial, hazards=NO_HAZARDS)):
            return
        for name in NO_HAZARDS.__struct_fields__:
            hazards = replace(self._trial.hazards, **{name: getattr(NO_HAZARDS, name)})
            self._try(replace(self._trial, hazards=hazards))
        for name in Habits.__struct_fields__:
            habits = replace(self._trial.hazards.habits, **{name: getattr(Habits(), name)})
            if habits.like_the_library or not habits.late_copies:  # only numbered requests may arrive late
                self._try(replace(self._trial, hazards=replace(self._trial.hazards, habits=habits)))

    def _simplify(self) -> None:
        for change in _SIMPLIFICATIONS:
            self._try(change(self._trial))
        if self._try(replace(_with(self._trial, control=Control()), climate=Climate.FAIR)):
            self._calm_the_air()
        for index in range(len(self._trial.scenario.links)):
            self._drop(
                lambda index=index: self._trial.scenario.links[index].mbps[1:],  # type: ignore[misc]
                lambda gone, index=index: _without_steps(self._trial, index, gone),  # type: ignore[misc]
            )

    def _forestalled(self) -> dict[Cue, float]:
        """Returns the cues that did not come because a fault at the same instant came first."""
        found: dict[Cue, float] = {}
        events = self._trial.scenario.events
        for t in sorted({each.t for each in events if isinstance(each, Crash | Pause)})[:MOST_FORESTALLED]:
            if all(abs(t - came_at) > AT_ONCE_S for came_at in self._seen.values()):
                before = _with(self._trial, events=tuple(x for x in events if x.t < t), duration_s=t + AT_ONCE_S)
                seen = self._oracle(replace(before, timetable=Timetable((), t, t))).seen
                found |= {cue: came_at for cue, came_at in seen.items() if abs(t - came_at) < 1e-9}
        return found

    def _aim_afresh(self) -> None:
        seen = self._seen
        frozen = freeze(self._trial, seen, self._trial.cued)
        if not self._try(aim(frozen, seen, loosely=True), OTHER_SEEDS):
            self._try(aim(frozen, seen, loosely=False))

    def _stream_names(self) -> list[str]:
        return [each.stream for each in self._trial.scenario.events if isinstance(each, Start)]

    def _changes(self) -> list[Event]:
        return [each for each in self._trial.scenario.events if isinstance(each, Cap | Stop)]

    def _outages(self) -> list[tuple[Event, ...] | Cued]:
        return [*outages(self._trial.scenario.events), *self._trial.cued]

    def _without(self, field: str, gone: Sequence[object]) -> Trial:
        kept = tuple(each for each in getattr(self._trial.scenario, field) if each not in gone)
        return _with(self._trial, **{field: kept})

    def _without_streams(self, names: Sequence[str]) -> Trial:
        trial = freeze(self._trial, self._seen, [x for x in self._trial.cued if x.cue.stream in names])
        events = tuple(x for x in trial.scenario.events if not (isinstance(x, StreamEvent) and x.stream in names))
        used = {each.ladder for each in events if isinstance(each, Start)}
        return _with(trial, events=events, ladders={k: v for k, v in trial.scenario.ladders.items() if k in used})

    def _without_outages(self, gone: Sequence[tuple[Event, ...] | Cued]) -> Trial:
        trial = self._without("events", [event for each in gone if isinstance(each, tuple) for event in each])
        return replace(trial, cued=tuple(each for each in trial.cued if each not in gone))

    def _flattened(self, links: Sequence[Link]) -> Trial:
        """Holds each of these links at the capacity that it had at the failure."""

        def flat(link: Link) -> Link:
            steps = [mbps for t, mbps in link.mbps if t <= self._failed_at and mbps]
            return replace(link, mbps=((0.0, steps[-1]),)) if link in links and steps else link

        return _with(self._trial, links=tuple(map(flat, self._trial.scenario.links)))

    def _without_relays(self, names: Sequence[str]) -> Trial:
        def kept(events: Sequence[Event]) -> Iterator[Event]:
            for each in events:
                if isinstance(each, Partition):
                    yield replace(each, side=tuple(name for name in each.side if name not in names))
                elif not (isinstance(each, RelayFault) and each.relay in names):
                    yield each

        trial, scenario = self._trial, self._trial.scenario
        cued = (replace(each, events=tuple(kept(each.events))) for each in trial.cued)
        return _with(
            replace(trial, cued=tuple(each for each in cued if each.events)),
            relays=tuple(Site(site.id) for site in scenario.relays if site.id not in names),
            links=tuple(each for each in scenario.links if each.a not in names and each.b not in names),
            hears=tuple(each for each in scenario.hears if each.a not in names and each.b not in names),
            events=tuple(kept(scenario.events)),
        )


def _with(trial: Trial, **changes: object) -> Trial:
    return replace(trial, scenario=replace(trial.scenario, **changes))


def _is_valid(trial: Trial) -> bool:
    try:
        check(trial.scenario)
    except ValueError:
        return False
    return True


def _without_steps(trial: Trial, index: int, gone: Sequence[tuple[float, float]]) -> Trial:
    links = list(trial.scenario.links)
    links[index] = replace(links[index], mbps=tuple(step for step in links[index].mbps if step not in gone))
    return _with(trial, links=tuple(links))


def _each_link(trial: Trial, **changes: object) -> Trial:
    return _with(trial, links=tuple(replace(link, **changes) for link in trial.scenario.links))


def _each_start(trial: Trial, **changes: object) -> Trial:
    events = (replace(each, **changes) if isinstance(each, Start) else each for each in trial.scenario.events)
    return _with(trial, events=tuple(events))


_SIMPLIFICATIONS: tuple[Callable[[Trial], Trial], ...] = (
    lambda trial: replace(trial, policy="airfare"),
    lambda trial: _with(trial, reroute_s=None),
    lambda trial: _with(trial, relays=tuple(Site(site.id) for site in trial.scenario.relays)),
    lambda trial: _with(trial, hears=tuple(replace(each, spans=None) for each in trial.scenario.hears)),
    lambda trial: _with(trial, ladders={name: ladder[:1] for name, ladder in trial.scenario.ladders.items()}),
    lambda trial: _each_link(trial, back=1.0),
    lambda trial: _each_link(trial, cost=1.0),
    lambda trial: _each_start(trial, weight=1.0),
    lambda trial: _each_start(trial, priority=0),
)
