"""Gives the faults of a saved run the cues that they followed, in place of their clock times."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from math import inf

from msgspec.structs import replace

from airfare_lab.chaos.cues import Cue, Cued, Dip, Granted, Ok, Thinned, Wrote
from airfare_lab.chaos.trial import Trial
from airfare_lab.scenario import Crash, Event, Fault, Heal, Link, Partition, Pause, RelayFault, Start, StreamEvent

AT_ONCE_S = 2e-5
SYNC_S = 0.008
CUE_REACH_S = 1.5
"""A fault that comes later than this after a cue was not aimed at it."""
COMPANY_S = 3.0
"""Whatever comes this soon after a fault with a cue keeps its distance from that fault."""
_PREFERRED = (Ok, Granted, Thinned, Wrote)


def outages(events: Iterable[Event]) -> list[tuple[Fault, ...]]:
    """Returns each fault together with its repair, if it has one."""
    found: list[list[Fault]] = []
    latest: dict[str, list[Fault]] = {}
    for event in events:
        if isinstance(event, Fault):
            victim = "" if isinstance(event, Partition | Heal) else event.relay
            if isinstance(event, Crash | Pause | Partition) or victim not in latest:
                latest[victim] = []
                found.append(latest[victim])
            latest[victim].append(event)
    return [tuple(each) for each in found]


def aim(trial: Trial, seen: Mapping[Cue, float], loosely: bool) -> Trial:
    """Cues each fault that came in the instant of a cue. `seen` is from a run of this trial, which has no cues yet.

    `loosely` also ties faults, starts and dips to the last thing that happened shortly before them.
    """
    scenario, script = trial.scenario, []
    streams = [_stream(scenario.events, each) for each in scenario.events if isinstance(each, Start)]
    dips = [dip for link in scenario.links if (dip := _dip(link, scenario.duration_s))]
    parts: list[tuple[Event, ...] | Dip] = [*outages(scenario.events), *streams, *dips]
    anchors: list[tuple[float, Cue | None]] = [(t, None) for link in scenario.links for t, _ in link.mbps[3:]]
    homes = {each.stream: each.home for each in scenario.events if isinstance(each, Start)}
    at_homes = {cue: t for cue, t in seen.items() if getattr(cue, "relay", None) in (None, homes.get(cue.stream))}
    for part in sorted(parts, key=lambda part: _times(part)[0]):
        cue = _exact_cue(part, seen) or (_loose_cue(part, at_homes, anchors) if loosely else None)
        anchors += [(t, cue) for t in _times(part)]
        if cue and isinstance(part, Dip):
            flat = (replace(x, mbps=x.mbps[:1]) if (x.a, x.b) == (part.a, part.b) else x for x in scenario.links)
            scenario = replace(scenario, links=tuple(flat))
            begin, end = _since(seen[cue], part.begin), _since(seen[cue], part.end)
            script.append(Cued(cue, dips=(replace(part, begin=max(begin, AT_ONCE_S), end=end),)))
        elif cue and not isinstance(part, Dip):
            scenario = replace(scenario, events=tuple(each for each in scenario.events if each not in part))
            script.append(Cued(cue, tuple(replace(each, t=_since(seen[cue], each.t)) for each in part)))
    return replace(trial, scenario=scenario, cued=tuple(script))


def freeze(trial: Trial, seen: Mapping[Cue, float], which: Sequence[Cued]) -> Trial:
    """Gives these parts of the script the clock times that they had in a run. They must have no dips."""
    events = [replace(event, t=seen[each.cue] + event.t) for each in which for event in each.events]
    scenario = replace(trial.scenario, events=tuple(sorted((*trial.scenario.events, *events), key=lambda x: x.t)))
    return replace(trial, scenario=scenario, cued=tuple(each for each in trial.cued if each not in which))


def _stream(events: Sequence[Event], start: Start) -> tuple[Event, ...]:
    return tuple(each for each in events if isinstance(each, StreamEvent) and each.stream == start.stream)


def _dip(link: Link, duration_s: float) -> Dip | None:
    match link.mbps:
        case ((_, usual), (begin, low)) if low < usual:
            return Dip(link.a, link.b, begin, duration_s + begin, low)
        case ((_, usual), (begin, low), (end, again)) if low < usual == again:
            return Dip(link.a, link.b, begin, end, low)
    return None


def _times(part: tuple[Event, ...] | Dip) -> list[float]:
    return [part.begin, part.end] if isinstance(part, Dip) else [each.t for each in part]


def _since(cue_at: float, t: float) -> float:
    return max(0.0, round(t - cue_at, 6))


def _exact_cue(part: tuple[Event, ...] | Dip, seen: Mapping[Cue, float]) -> Cue | None:
    if isinstance(part, Dip) or not isinstance(fault := part[0], Fault):
        return None

    def matches() -> Iterator[Cue]:
        for cue, t in seen.items():
            if not isinstance(cue, Wrote):
                yield from [cue] * (-1e-9 <= fault.t - t <= AT_ONCE_S)
            elif isinstance(fault, RelayFault) and fault.relay == cue.relay and -1e-9 <= fault.t - t <= SYNC_S:
                yield cue

    return min(matches(), key=lambda cue: _PREFERRED.index(type(cue)), default=None)


def _loose_cue(
    part: tuple[Event, ...] | Dip, seen: Mapping[Cue, float], anchors: Sequence[tuple[float, Cue | None]]
) -> Cue | None:
    t = _times(part)[0]
    recent = [(at, cue) for at, cue in anchors if 0 <= t - at <= COMPANY_S]
    if isinstance(part, Dip) or isinstance(part[0], Fault):
        in_reach = [(at, cue) for cue, at in seen.items() if 0 <= t - at <= CUE_REACH_S]
        recent += sorted(in_reach, key=lambda anchor: _PREFERRED.index(type(anchor[1])))
    return max(recent, key=lambda anchor: anchor[0], default=(-inf, None))[1]
