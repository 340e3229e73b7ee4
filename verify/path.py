"""Checks the reservations along one path, with the real steps of `kernel.hop` and under any policy.

At any moment a hop may want any number of layers, be given airtime for any, or be cut to any. A feed may delay or skip
entries, but it never goes back to an older one, whichever datagrams are lost, repeated or reordered.

Every state is checked for safety: the sender is within every hop's promise and reservation. It is also checked for
recovery: if all messages arrive from then on, every cut reaches the sender, and the stream gets all its layers back.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple, TypeAlias

from airfare.protocol.kernel import hop as kernel
from airfare.protocol.kernel.hop import NO_REPORT, UNCUT, Hop, HopPhase, HopReport, PathSource, Usage

SLOW_DOWN_S = 1.0  # the time is always 0, and a wait is either under way or over
ROUNDS_TO_SETTLE = 30


class Stage(NamedTuple):
    """A hop, and the feeds between it and the hop upstream."""

    hop: Hop
    usage: Usage  # the latest usage that this hop has received
    usages: tuple[Usage, ...] = ()  # on their way to it
    reports: tuple[HopReport, ...] = ()  # on their way from it
    seen: HopReport = NO_REPORT  # its report, as the hop upstream has heard it


class World(NamedTuple):
    source: PathSource
    rate: int  # the most that the sender may still be sending
    stages: tuple[Stage, ...]
    restarts: int  # how many more there may be
    intact: int  # hops, from the first, that have not lost their state


Moves: TypeAlias = Iterator[tuple[object, World]]


@dataclass(frozen=True)
class Path:
    layers: int
    in_flight: tuple[int, ...]  # for each hop, how many entries each feed with its upstream hop may delay
    cuts: bool = True
    restarts: int = 0
    versions: int = 3  # the highest report version; a bound is needed only if hops restart

    @property
    def hops(self) -> int:
        return len(self.in_flight)

    @property
    def name(self) -> str:
        faults = ["cuts"] * self.cuts + [f"{self.restarts} restarts"] * bool(self.restarts)
        in_flight = " ".join(map(str, self.in_flight))
        return ", ".join([f"a path of {self.hops} hops", f"{self.layers} layers", f"in flight {in_flight}", *faults])

    def initial(self) -> list[World]:
        return [World(PathSource(), 0, (_opened(Usage(0, 0)),) * self.hops, self.restarts, self.hops)]

    def check(self, world: World) -> None:
        for stage in world.stages[: world.intact]:
            hop = stage.hop
            assert world.rate <= hop.reservation, "the sender has passed a reservation"
            assert world.rate <= hop.promised <= hop.reservation, "a promise is not kept"
            assert stage.usage.ceiling <= hop.reservation, (
                "a hop that never restarted lacks a reservation that is counted on"
            )
        stages = tuple([Stage(stage.hop, stage.usage, seen=stage.seen) for stage in world.stages])
        source = PathSource(world.source.confirmed, world.source.ceiling)
        _check_recovery(source, stages, self.layers, world.intact)

    def moves(self, world: World) -> Moves:
        yield from self._home_moves(world)
        for index in range(self.hops):
            yield from self._feed_moves(world, index)
            yield from self._hop_moves(world, index)
            if world.restarts:
                yield ("hop", index, "restarts"), self._restart(world, index)

    def _home_moves(self, world: World) -> Moves:
        yield from self._steer(world, ())
        if world.source.slowed_by:
            slowed = world._replace(source=world.source._replace(slowed_by=0), rate=world.source.confirmed)
            yield "the sender has had time to slow down", slowed

    def _steer(self, world: World, label: tuple[object, ...]) -> Moves:
        for wanted in range(self.layers + 1):
            source = kernel.steer(world.source, world.stages[0].seen, wanted, 0, SLOW_DOWN_S)
            rate = max(world.rate, source.confirmed)
            yield (*label, "the home wants", wanted), World(source, rate, world.stages, world.restarts, world.intact)

    def _feed_moves(self, world: World, index: int) -> Moves:
        """Delivers the latest entry, or an earlier one that was delayed. The receiver then steps at once."""
        stage, room = world.stages[index], self.in_flight[index]
        usage, report = _usage_for(world.source, world.stages, index), stage.hop.report
        if len(stage.usages) < room and usage != (stage.usage, *stage.usages)[-1]:
            yield ("hop", index, "is sent", usage), _put(world, index, stage._replace(usages=(*stage.usages, usage)))
        if len(stage.reports) < room and report != (stage.seen, *stage.reports)[-1]:
            yield ("hop", index, "sends", report), _put(world, index, stage._replace(reports=(*stage.reports, report)))

        for position, arrives in enumerate((*stage.usages, usage)):
            heard = _put(world, index, stage._replace(usage=arrives, usages=stage.usages[position + 1 :]))
            yield from self._steps(heard, index, stage.hop, ("hears", arrives))
        for position, seen in enumerate((*stage.reports, report)):
            heard = _put(world, index, stage._replace(seen=seen, reports=stage.reports[position + 1 :]))
            if index:
                yield from self._steps(heard, index - 1, heard.stages[index - 1].hop, ("hears", seen))
            else:
                yield from self._steer(heard, ("on hearing", seen))

    def _hop_moves(self, world: World, index: int) -> Moves:
        hop = world.stages[index].hop
        yield from self._steps(world, index, hop, ("steps",))
        for layers in range(hop.reservation + 1, min(self.layers, hop.cut) + 1):
            yield from self._steps(world, index, kernel.raise_reservation(hop, layers), ("gets air for", layers))
        for layers in range(hop.kept) if self.cuts else ():
            yield from self._steps(world, index, kernel.cut(hop, layers), ("is cut to", layers))

    def _steps(self, world: World, index: int, hop: Hop, label: tuple[object, ...]) -> Moves:
        below = _report_for(world.stages, index, self.layers)
        for wanted, stage in _stepped(self, world.stages[index], hop, below):
            if stage.hop.cut > hop.cut and index < world.intact:
                assert world.rate <= hop.cut, f"hop {index} ends a cut to {hop.cut} before the sender is down to it"
            yield ("hop", index, *label, "and wants", wanted), _put(world, index, stage)

    def _restart(self, world: World, index: int) -> World:
        """Restarts a hop. It and the hops after it reopen the flow, and the hop upstream notices nothing."""
        old = world.stages[index]
        reopened = old._replace(hop=kernel.opened(old.usage))
        stages = (*world.stages[:index], reopened, *[_opened(Usage(0, 0))] * (self.hops - index - 1))
        return world._replace(stages=stages, restarts=world.restarts - 1, intact=min(world.intact, index))


def _opened(usage: Usage) -> Stage:
    return Stage(kernel.opened(usage), usage)


def _put(world: World, index: int, stage: Stage) -> World:
    stages = (*world.stages[:index], stage, *world.stages[index + 1 :])
    return World(world.source, world.rate, stages, world.restarts, world.intact)


def _usage_for(source: PathSource, stages: tuple[Stage, ...], index: int) -> Usage:
    seen = stages[index].seen
    return kernel.usage(stages[index - 1].hop, seen) if index else Usage(seen.version, source.ceiling)


def _report_for(stages: tuple[Stage, ...], index: int, layers: int) -> HopReport:
    """Returns the report from the next hop. The destination needs no airtime, so it reports every layer."""
    return stages[index + 1].seen if index + 1 < len(stages) else HopReport(0, layers)


@cache
def _stepped(path: Path, stage: Stage, hop: Hop, below: HopReport) -> list[tuple[int, Stage]]:
    """Returns a step's possible outcomes, each with a wanted layer count. The hop may also suspect the next one."""
    outcomes: dict[Stage, int] = {}
    for report in (below, below._replace(reserved=0)):
        for wanted in range(path.layers + 1):
            after = stage._replace(hop=kernel.step(hop, stage.usage, report, wanted))
            if not path.restarts:
                outcomes.setdefault(_renumbered(after), wanted)
            elif after.hop.report.version <= path.versions:
                outcomes.setdefault(after, wanted)
    return [(wanted, after) for after, wanted in outcomes.items()]


def _renumbered(stage: Stage) -> Stage:
    """Renumbers the latest version as 1 and all others as 0, since a version is only tested for being the latest."""
    latest = stage.hop.report.version

    def report(old: HopReport) -> HopReport:
        return HopReport(int(old.version == latest), old.reserved)

    def usage(old: Usage) -> Usage:
        return Usage(int(old.version == latest), old.ceiling)

    hop = stage.hop._replace(report=report(stage.hop.report))
    usages, reports = tuple(map(usage, stage.usages)), tuple(map(report, stage.reports))
    return Stage(hop, usage(stage.usage), usages, reports, report(stage.seen))


@cache
def _check_recovery(source: PathSource, stages: tuple[Stage, ...], layers: int, intact: int) -> None:
    """Runs with no delay or loss, first with no new airtime and then with enough for every layer."""
    lowest_cut = min([UNCUT, *[stage.hop.cut for stage in stages[:intact]]])
    source, stages, lowest_rate = _settle(source, stages, layers, air=False)
    assert lowest_rate <= lowest_cut, "a cut never reaches the sender"
    assert all(source.confirmed <= stage.hop.reservation for stage in stages), (
        "the sender goes on without a reservation"
    )
    assert all(stage.hop.phase is not HopPhase.CUTTING for stage in stages), "a cut never ends"
    source, _, _ = _settle(source, stages, layers, air=True)
    assert source.confirmed == layers, "the stream never gets its layers back"


@cache
def _settle(
    source: PathSource, stages: tuple[Stage, ...], layers: int, air: bool
) -> tuple[PathSource, tuple[Stage, ...], int]:
    """Runs until nothing changes, with each hop wanting all that the cuts allow. Also returns the lowest rate seen."""
    lowest_rate = source.confirmed
    for _ in range(ROUNDS_TO_SETTLE):
        before = source, stages
        for index, stage in enumerate(stages):
            usage = _usage_for(source, stages, index)
            hop = _given_air(stage.hop, layers) if air else stage.hop
            hop = kernel.step(hop, usage, _report_for(stages, index, layers), layers)
            stages = (*stages[:index], Stage(hop, usage, seen=hop.report), *stages[index + 1 :])
        limit = min(layers, *[stage.hop.cut for stage in stages])
        source = kernel.steer(source, stages[0].seen, limit, 0, 0)
        lowest_rate = min(lowest_rate, source.confirmed)
        if (source, stages) == before:
            return source, stages, lowest_rate
    raise AssertionError("the path never settles")


def _given_air(hop: Hop, layers: int) -> Hop:
    return kernel.raise_reservation(hop, layers) if hop.cut == UNCUT and hop.reservation < layers else hop


def cases(quick: bool) -> list[Path]:
    if quick:
        return [Path(layers=2, in_flight=(0,)), Path(1, (1,)), Path(1, (0, 0)), Path(1, (0,), restarts=1)]
    return [
        Path(layers=1, in_flight=(0, 1, 1), cuts=False),
        Path(layers=2, in_flight=(0, 0, 0), cuts=False),
        Path(layers=1, in_flight=(0, 1, 0)),
        Path(layers=1, in_flight=(0, 0, 1)),
        Path(layers=1, in_flight=(0, 0), restarts=1, versions=2),
        Path(layers=1, in_flight=(1,), restarts=1),
        Path(layers=1, in_flight=(0, 2)),
        Path(layers=2, in_flight=(0, 0)),
        Path(layers=2, in_flight=(2,)),
    ]
