"""Shares a scenario's relays out among cores."""

from collections import Counter
from collections.abc import Mapping
from functools import cache
from heapq import heapreplace

from airfare.radio.script import Script
from airfare_lab.scenario import Scenario, Start


def share_out(scenario: Scenario, scripts: Mapping[str, Script], cores: int) -> list[list[str]]:
    """Gives each relay, the busiest first, to the team with the least work so far."""
    work = expected_work(scenario, scripts)
    teams: list[list[str]] = [[] for _ in range(cores)]
    totals = [(0.0, number) for number in range(cores)]
    for name in sorted(work, key=lambda name: -work[name]):
        total, number = totals[0]
        teams[number].append(name)
        heapreplace(totals, (total + work[name], number))
    return teams


def expected_work(scenario: Scenario, scripts: Mapping[str, Script]) -> dict[str, float]:
    """Estimates each relay's work from the streams that cross it, its neighbours, and the streams that they carry."""
    paths_from = cache(lambda home: scripts[home].routes.paths_from(home, 0))
    starts = (event for event in scenario.events if isinstance(event, Start))
    streams = Counter(relay for start in starts for relay in paths_from(start.home).get(start.to, ()))
    return {
        name: 1 + 2 * streams[name] + sum(0.3 + streams[neighbour] ** 0.5 for neighbour in script.reach)
        for name, script in scripts.items()
    }
