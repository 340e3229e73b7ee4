"""A trial, which is drawn from a seed: a scenario, its hazards, and the promises that those hazards excuse."""

import json
import math
from enum import StrEnum
from pathlib import Path
from random import Random

from msgspec import Struct, convert, to_builtins
from msgspec.structs import fields, replace

from airfare.protocol.constants import PROBE_S
from airfare.protocol.zones.constants import SAVE_PERIOD_S
from airfare_lab.audit.verdict import COSTS_OF_CAUTION
from airfare_lab.chaos import crowds, far_rivals, long_routes, many_paths, meshes, rivals, trunks, workload, zones
from airfare_lab.chaos.cues import Cued
from airfare_lab.chaos.timetable import STEADY_STATE_S, Timetable, draw_timetable
from airfare_lab.files import read_bytes, write_bytes
from airfare_lab.scenario import Control, Scenario
from airfare_lab.simulator.hazards import ClockJump, DiskState, DiskTrouble, Habits, Hazards, OneWayLoss, SlowProcessor

FIRST_FRESH_SEED = 1000
FENCED_SHARE = 0.75  # of the runs. The others have the quicker rises of cables, and of relays that only observe
LINE_WIDTH = 160


class Climate(StrEnum):
    FAIR = "fair"  # within the conditions that the promises assume
    SLOW = "slow processors"  # also within them, since hop delays are short enough to leave room
    BAD_DISKS = "bad disks"  # full, failing and slow
    WILD_CLOCKS = "wild clocks"  # wall clocks jump
    ONE_WAY = "one-way loss"
    HARSH = "harsh"  # more loss, delay and processing time than the promises assume
    HARSH_STEADY = "harsh but steady"  # HARSH with no faults or fades, so only a bad reservation can overload
    STARVED = "starved stewards"  # for a while, a steward or a relay on the way to it takes up to 3 s for a step


_ODDS = {
    Climate.FAIR: 10,
    Climate.SLOW: 2,
    Climate.BAD_DISKS: 2,
    Climate.WILD_CLOCKS: 1,
    Climate.ONE_WAY: 2,
    Climate.HARSH: 2,
    Climate.HARSH_STEADY: 3,
}
_ODDS_FOR_STEWARDS = {Climate.FAIR: 12, Climate.STARVED: 4, Climate.BAD_DISKS: 1, Climate.ONE_WAY: 2, Climate.HARSH: 1}

_ABOUT_RANK = frozenset({"preemption", "resume"})
_NEED_A_DISK = frozenset({"refusal", "stall", "answer"})
_LISTING = frozenset({"driver"})
"""A restarted home must list its streams within 10 s, but cannot while its replicas cannot save or be heard."""
AFTERMATH_S = 12.0
"""The promises about time look back 10 s, and a relay may take a little longer to find that its trouble is over."""
LONGEST_POLL_S = 0.02
"""A datagram waits for the poll that is under way and then for its own. With 140 ms of flight, a hop takes 180 ms."""


class Excuse(Struct, frozen=True):
    promises: frozenset[str]
    begin: float = -math.inf
    end: float = math.inf


class Trial(Struct, frozen=True):
    climate: Climate
    timetable: Timetable
    scenario: Scenario  # it is drawn with no faults, since those are aimed as it runs
    hazards: Hazards
    policy: str = "airfare"  # any other is judged on every promise but `optimum`
    cued: tuple[Cued, ...] = ()  # what happens at cues, besides the scenario's own events
    bystanders: tuple[str, ...] = ()  # no stream can cross these relays

    def excuses(self, promise: str, t: float) -> bool:
        return any(promise in excuse.promises and excuse.begin <= t <= excuse.end for excuse in self._excuses())

    @property
    def rank_upsets(self) -> list[float]:
        """When a clock jumps far enough to change the ranks of later starts."""
        return [jump.t for jump in self.hazards.jumps if abs(jump.by_s) > 0.1]

    def unable_to_save(self, relay: str, crash: float) -> float:
        """Returns when the relay's disk trouble began, if that kept it from saving before the crash; else `crash`."""
        troubles = [each for each in self.hazards.disks if each.relay == relay]
        return min((each.begin for each in troubles if each.begin <= crash <= each.end + SAVE_PERIOD_S), default=crash)

    def _excuses(self) -> list[Excuse]:
        """Nothing excuses `base`, `overload`, `queue`, `stale`, `version`, `durability`, `squeezed` or `eviction`."""
        hazards = self.hazards
        overworked = [Excuse(_LISTING, slow.begin - AFTERMATH_S, slow.end) for slow in hazards.processors]
        if self.climate in (Climate.HARSH, Climate.HARSH_STEADY):
            return [Excuse(COSTS_OF_CAUTION), *overworked]
        spans = [(each.begin, each.end) for each in hazards.losses] + [(each.begin, each.end) for each in hazards.disks]
        starved = hazards.processors if self.climate is Climate.STARVED else ()
        spans += [(each.begin, each.end + each.longest_s) for each in starved]
        return [
            *(Excuse(COSTS_OF_CAUTION, slow.begin, slow.end + AFTERMATH_S) for slow in starved),
            *(Excuse(COSTS_OF_CAUTION, loss.begin, loss.end + AFTERMATH_S) for loss in hazards.losses),
            *(Excuse(_NEED_A_DISK, trouble.begin, trouble.end + AFTERMATH_S) for trouble in hazards.disks),
            *(Excuse(_LISTING, begin - AFTERMATH_S, end) for begin, end in spans),
            *(Excuse(_ABOUT_RANK, t) for t in self.rank_upsets),
        ]


def save_trial(trial: Trial, path: Path) -> None:
    """Writes a line for each link and event. The standard library's JSON can write the hazards' infinite times."""
    write_bytes(path, _laid_out(_without_defaults(trial)).encode() + b"\n")


def _without_defaults(value: object) -> object:
    if isinstance(value, tuple):
        return [_without_defaults(each) for each in value]
    if not isinstance(value, Struct):
        return to_builtins(value)
    config, given = value.__struct_config__, ((each, getattr(value, each.name)) for each in fields(value))
    tag = {config.tag_field: config.tag} if config.tag else {}
    return tag | {each.encode_name: _without_defaults(its) for each, its in given if its != each.default}


def _laid_out(value: object, indent: str = "") -> str:
    inner = indent + " "
    if len(line := json.dumps(value)) <= LINE_WIDTH:
        return line
    if isinstance(value, dict):
        items = (f"{inner}{json.dumps(key)}: {_laid_out(each, inner)}" for key, each in value.items())
        return "{\n" + ",\n".join(items) + f"\n{indent}}}"
    if isinstance(value, list) and isinstance(value[0], dict):
        return "[\n" + ",\n".join(inner + _laid_out(each, inner) for each in value) + f"\n{indent}]"
    return line


def load_trial(path: Path) -> Trial:
    return convert(json.loads(read_bytes(path)), Trial)


def draw_trial(seed: int) -> Trial:
    if seed >= trunks.FIRST_SEED:
        trunk = trunks.draw_trunk(seed)
        return Trial(Climate.FAIR, Timetable((), trunks.STARTS_S, trunk.duration_s), trunk, Hazards())
    if seed in crowds.SEEDS:
        return _without_faults(*crowds.draw_crowd(seed))
    if seed in far_rivals.SEEDS:
        return _without_faults(far_rivals.draw_far_rivals(seed), Habits())
    rng = Random(f"{seed}/trial")
    odds = _ODDS_FOR_STEWARDS if seed in zones.SEEDS else _ODDS
    (climate,) = rng.choices(list(odds), list(odds.values()))
    timetable = draw_timetable(rng)
    crowded = rng.random() < 0.04  # with so many streams that a table takes several datagrams
    starts, losses = None, None
    if seed in zones.SEEDS and Random(f"{seed}/rivals").random() < rivals.SHARE:
        (shape, graph, links, hears, bystanders), starts, losses = rivals.draw_rivals(rng, timetable)
        climate = Climate.ONE_WAY
    elif seed in zones.SEEDS:
        shape, graph, links, hears, bystanders = zones.draw_mesh(rng, timetable)
    elif seed in many_paths.SEEDS or seed in long_routes.SEEDS:
        draw_mesh = many_paths.draw_mesh if seed in many_paths.SEEDS else long_routes.draw_mesh
        mesh = draw_mesh(rng, timetable, climate is Climate.HARSH_STEADY, crowded)
        shape, graph, links, hears, bystanders = mesh
    else:
        (shape, graph), bystanders = meshes.draw_mesh(rng, crowded), ()
        links, hears = meshes.draw_air(rng, graph, timetable, climate is Climate.HARSH_STEADY, crowded)
    ends = [name for name in graph if name not in bystanders]
    ladders = workload.draw_ladders(rng)
    scenario = Scenario(
        name=f"chaos {seed}: {shape} of {len(graph)}, {climate}",
        seed=seed,
        duration_s=timetable.duration_s,
        reroute_s=rng.choice([None, None, None, 0.0, 1.0, 4.0]),
        control=_draw_control(rng, climate),
        fences=Random(f"{seed}/fences").random() < FENCED_SHARE,
        relays=meshes.sites(graph),
        links=links,
        hears=hears,
        ladders=ladders,
        events=tuple(starts or workload.draw_requests(rng, ends, ladders, timetable, crowded)),
    )
    scenario = long_routes.with_long_routes(scenario) if seed in long_routes.SEEDS else scenario
    hazards = replace(_draw_hazards(rng, climate, scenario, timetable), habits=_draw_habits(seed))
    hazards = replace(hazards, losses=losses or hazards.losses)
    return Trial(climate, timetable, scenario, hazards, bystanders=bystanders)


def _without_faults(scenario: Scenario, habits: Habits) -> Trial:
    timetable = Timetable((), scenario.duration_s - STEADY_STATE_S, scenario.duration_s)
    return Trial(Climate.FAIR, timetable, scenario, Hazards(habits=habits))


def _draw_habits(seed: int) -> Habits:
    """Only requests that are numbered can safely arrive late. The first seeds are tests, and keep their workloads."""
    rng, is_fixed = Random(f"{seed}/habits"), seed < FIRST_FRESH_SEED
    like_the_library = rng.random() < 0.7
    return Habits(
        like_the_library,
        late_copies=rng.choice([0, 0.3, 1.0]) if like_the_library else 0,
        second_client=rng.choice([0, 0.5]),
        follow_within_s=rng.choice([0, 0.375, 2.0]),
        show_versions=not like_the_library or rng.random() < 0.75,
        hang_ups=0 if is_fixed else rng.choice([0, 0, 0.3]),
        onlookers=0 if is_fixed else rng.choice([0, 0, 0.5]),
        new_names=rng.random() < 0.7,
    )


def _draw_control(rng: Random, climate: Climate) -> Control:
    if climate in (Climate.HARSH, Climate.HARSH_STEADY):
        return _harsh_control(rng)
    if climate is Climate.SLOW:
        delay_ms, jitter_ms = rng.choice([(120, 20), (140, 0), (40, 10)])
    else:
        delay_ms, jitter_ms = rng.choice([(150, 20), (150, 20), (150, 30), (180, 0), (20, 160), (40, 10), (0, 2)])
    return Control(delay_ms, jitter_ms, rng.choice([0, 0.01, 0.01, 0.05]), rng.choice([0, 0.001, 0.2]))


def _harsh_control(rng: Random) -> Control:
    delay_ms, jitter_ms, loss = rng.choice([(150, 20, 0.15), (150, 20, 0.3), (400, 100, 0.02), (50, 600, 0.1)])
    return Control(delay_ms, jitter_ms, loss, rng.choice([0, 0.2]))


def _draw_hazards(rng: Random, climate: Climate, scenario: Scenario, timetable: Timetable) -> Hazards:
    relays = [site.id for site in scenario.relays]
    losses: list[OneWayLoss] = []
    disks: list[DiskTrouble] = []
    jumps = [ClockJump(relay, 0, rng.uniform(-0.05, 0.05)) for relay in relays]
    for _ in range(rng.randint(1, 4)):
        if climate is Climate.ONE_WAY:
            link = rng.choice(scenario.links)
            relay, to = rng.sample([link.a, link.b], 2)
            losses.append(OneWayLoss(relay, to, *timetable.span(rng, 20), rng.choice([0.5, 1.0, 1.0])))
        elif climate is Climate.HARSH_STEADY and rng.random() < 0.3:
            link = rng.choice(scenario.links)
            begin = timetable.moment(rng)  # a blackout one way, too short to be a silence
            losses.append(OneWayLoss(link.a, link.b, begin, begin + PROBE_S, 1.0))
        elif climate is Climate.BAD_DISKS:
            disks.append(DiskTrouble(rng.choice(relays), *timetable.span(rng, 20), rng.choice(list(DiskState))))
        elif climate is Climate.WILD_CLOCKS:
            by_s = rng.choice([-1, 1]) * rng.choice([5, 3600, 1.7e9])
            jumps.append(ClockJump(rng.choice(relays), timetable.moment(rng), by_s))
    power_cuts, overhearing, replayed = rng.random() < 0.3, rng.random() < 0.3, rng.choice([0, 0, 0.2])
    processors = _draw_processors(rng, climate, relays, timetable)
    kept = rng.choice([0, 0.5])  # a missing sync shows only if every copy of the write is lost
    hazards = Hazards(tuple(losses), tuple(disks), tuple(jumps), power_cuts, overhearing, replayed, processors, kept)
    reboots = power_cuts and scenario.seed >= FIRST_FRESH_SEED
    if scenario.seed >= FIRST_FRESH_SEED:
        hazards = replace(hazards, settle_s=Random(f"{scenario.seed}/settling").choice([0, 0.5, 1]))
    return replace(hazards, reboots=reboots, backups=Random(f"{scenario.seed}/backups").random() < 0.5)


def _draw_processors(
    rng: Random, climate: Climate, relays: list[str], timetable: Timetable
) -> tuple[SlowProcessor, ...]:
    """A server takes about 0.04 ms for an input or an output. In a harsh climate, one poll may outlast a silence."""
    if climate is Climate.SLOW:
        slow = rng.sample(relays, rng.randint(1, len(relays)))
        return tuple(
            SlowProcessor(each, event_s=rng.choice([2e-4, 1e-3, 5e-3]), longest_s=LONGEST_POLL_S) for each in slow
        )
    if climate is Climate.HARSH and rng.random() < 0.5:
        return (SlowProcessor(rng.choice(relays), *timetable.span(rng, 20), rng.choice([0.01, 0.1]), longest_s=3),)
    return ()
