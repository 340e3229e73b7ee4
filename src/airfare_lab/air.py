"""Turns a scenario into the script of each relay's air."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence

from airfare.radio.routes import Edge, Routes, ScriptedRouting
from airfare.radio.script import Script, ScriptedLink, Steps
from airfare_lab.scenario import Heal, Hearing, Partition, RelayFault, Restart, Resume, Scenario

_ALWAYS = Steps([(0, 1)])


def scripts(scenario: Scenario) -> dict[str, Script]:
    links: dict[str, dict[str, ScriptedLink]] = defaultdict(dict)
    hearing: dict[tuple[str, str], dict[int, list[Steps]]] = defaultdict(lambda: defaultdict(list))
    plain = scenario.plain_routers
    for link in scenario.links:
        kbps = Steps((t, 1000 * mbps) for t, mbps in link.mbps)
        kbps_back = kbps if link.back == 1 else Steps((t, 1000 * mbps * link.back) for t, mbps in link.mbps)
        links[link.a][link.b] = ScriptedLink(link.channel, kbps, link.b in plain)
        links[link.b][link.a] = ScriptedLink(link.channel, kbps_back, link.a in plain)
        if plain.isdisjoint((link.a, link.b)):
            hearing[min(link.a, link.b), max(link.a, link.b)][link.channel].append(_yes_or_no(kbps))
    for pair in scenario.hears:
        hearing[min(pair.a, pair.b), max(pair.a, pair.b)][pair.channel].append(_spans(pair, scenario.duration_s))

    sides = _sides(scenario)
    hears: dict[str, dict[tuple[str, int], Steps]] = defaultdict(dict)
    reach: dict[str, dict[str, Steps]] = defaultdict(dict)
    heals: dict[str, list[tuple[float, str]]] = defaultdict(list)
    for (a, b), channels in hearing.items():
        together = _together(sides, a, b)
        for channel, reasons in channels.items():
            hears[a][b, channel] = hears[b][a, channel] = _noticed(_join(any, reasons), together)
        reach[a][b] = reach[b][a] = _join(all, [together, _join(any, [hears[a][b, channel] for channel in channels])])
        for t in filter(reach[a][b].at, together.changes):
            heals[a].append((t, b))
            heals[b].append((t, a))

    shared, running = routes(scenario), _running(scenario)
    names = [site.id for site in scenario.relays]
    beacons = {name: _beacons(reach[name], running) for name in names}
    return {
        name: Script(name, links[name], hears[name], reach[name], beacons[name], tuple(heals[name]), shared)
        for name in names
    }


def routes(scenario: Scenario) -> Routes:
    edges = [Edge(link.a, link.b, link.cost) for link in scenario.links]
    if scenario.reroute_s is None:
        return Routes(edges, [ScriptedRouting(0, frozenset())], scenario.max_hops)
    sides, running = _sides(scenario), _running(scenario)
    avoided: set[int] = set()
    flips: dict[float, set[int]] = defaultdict(set)
    for index, link in enumerate(scenario.links):
        ends = [running.get(link.a, _ALWAYS), running.get(link.b, _ALWAYS)]
        works = _join(all, [_yes_or_no(Steps(link.mbps)), _together(sides, link.a, link.b), *ends])
        if not works.values[0]:
            avoided.add(index)
        for t in works.changes:
            flips[t].add(index)
    routings = [ScriptedRouting(0, frozenset(avoided))]
    for t in sorted(flips):
        routings.append(ScriptedRouting(round(t + scenario.reroute_s, 9), routings[-1].avoided ^ flips[t]))
    return Routes(edges, routings, scenario.max_hops)


def _beacons(reach: Mapping[str, Steps], running: Mapping[str, Steps]) -> dict[str, Steps]:
    return {name: _join(all, [steps, running[name]]) if name in running else steps for name, steps in reach.items()}


def _yes_or_no(steps: Steps) -> Steps:
    if all(steps.values):
        return _ALWAYS
    return Steps(zip([0, *steps.changes], map(bool, steps.values), strict=True))


def _join(rule: Callable[[Iterable[float]], bool], parts: Sequence[Steps]) -> Steps:
    if len(parts) == 1:
        return parts[0]
    times = sorted({0.0, *(t for part in parts for t in part.changes)})
    return _yes_or_no(Steps((t, rule(part.at(t) for part in parts)) for t in times))


def _spans(pair: Hearing, duration_s: float) -> Steps:
    if pair.spans is None:
        return _ALWAYS
    times = sorted({0.0, *(t for span in pair.spans for t in span if t < duration_s)})
    return Steps((t, any(begin <= t < end for begin, end in pair.spans)) for t in times)


def _sides(scenario: Scenario) -> list[tuple[float, frozenset[str]]]:
    """From when each partition holds. A heal is a partition with nobody on its side."""
    return [(0, frozenset())] + [
        (event.t, frozenset(event.side if isinstance(event, Partition) else ()))
        for event in scenario.events
        if isinstance(event, Partition | Heal)
    ]


def _together(sides: Sequence[tuple[float, frozenset[str]]], a: str, b: str) -> Steps:
    return Steps((t, (a in side) == (b in side)) for t, side in sides)


def _noticed(in_range: Steps, together: Steps) -> Steps:
    """A radio goes on hearing a neighbour through a partition, but it cannot find a new one there."""
    if not (in_range.changes and together.changes):
        return in_range
    steps = [(0.0, in_range.at(0))]
    for t in sorted({*in_range.changes, *together.changes}):
        steps.append((t, in_range.at(t) and (steps[-1][1] or together.at(t))))
    return Steps(steps)


def _running(scenario: Scenario) -> dict[str, Steps]:
    """Of the relays that meet a fault."""
    steps: dict[str, list[tuple[float, float]]] = defaultdict(lambda: [(0, True)])
    for event in scenario.events:
        if isinstance(event, RelayFault):
            steps[event.relay].append((event.t, isinstance(event, Restart | Resume)))
    return {relay: Steps(changes) for relay, changes in steps.items()}
