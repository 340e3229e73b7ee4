"""Turns what the traffic saw into figures, and sets them against a rival's."""

import json
import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from statistics import fmean
from typing import Any

from benchmarks.sectors.network import INTERNET_S
from benchmarks.sectors.story import DETOUR_S, Link
from benchmarks.sectors.traffic import CALL_PER_S

Figures = dict[str, float]
CALL_WINDOW_S, CALL_SLACK_MS = 15, 50
IN_USE = 0.9  # of a link's rate


class Record:
    def __init__(self, logs: Sequence[Path], links: Sequence[Link], phases: dict[str, tuple[float, float]]) -> None:
        self._phases, self._links = phases, {link.name: link for link in links}
        self._seen: defaultdict[tuple[str, str], list[tuple[float, Any]]] = defaultdict(list)
        for line in (line for log in logs for line in log.read_text().splitlines()):
            if not line.startswith("["):
                raise RuntimeError(f"the traffic has failed: {line}")
            at, kind, who, value = json.loads(line)
            self._seen[kind, who].append((at, value))

    def figures(self) -> Figures:
        sectors = [link for link in self._links.values() if link.roles]
        faded = [each for each in sectors if each.faded_mbps or self._links[each.parent].faded_mbps]
        troubled = [self._links["n2"]]
        scopes = {"dry": sectors, "fade": faded, "clear": faded, "upload": troubled, "detour": troubled}
        found = {}
        for phase in [*self._phases][1:]:
            its = self._of_phase(phase, scopes.get(phase, troubled))
            found |= {f"{phase} {name}": value for name, value in its.items()}
        found["fade followed s"] = max(map(self._followed_s, self._series("call", faded, "fade")))
        fading = (link for link in self._links.values() if link.faded_mbps)
        return found | {"clear in use after s": max(map(self._in_use_after_s, fading))}

    def _of_phase(self, phase: str, sectors: list[Link]) -> Figures:
        began, ended = self._phases[phase]

        def values(kind: str) -> list[list[float]]:
            return [[value for _, value in series] for series in self._series(kind, sectors, phase)]

        found = {
            "video Mbps": fmean(fmean(each or [0]) for each in values("video")),
            "frozen s": sum(map(sum, values("frozen"))),
            "page s": fmean([time for each in values("page") for time in each] or [math.inf]),
            "downloads Mbps": sum(map(sum, values("download"))) / (ended - began),
            **{f"total {each.name} Mbps": self._mbps(each, began, ended) for each in sectors},
        }
        if phase == "upload":
            found["uploads Mbps"] = sum(map(sum, values("upload"))) / (ended - began)
        if phase != "silences":  # No shaper can carry a call through those.
            windows = [window for series in self._series("call", sectors, phase) for window in _windows(series)]
            idle_ms = 1000 * (INTERNET_S + DETOUR_S * (phase == "detour"))
            found["call lost %"] = max(lost for lost, _ in windows)
            found["call p95 added ms"] = max(p95 for _, p95 in windows) - idle_ms
        return found

    def _series(self, kind: str, sectors: list[Link], phase: str) -> list[list[tuple[float, Any]]]:
        began, ended = self._phases[phase]
        keys = [(kind, address) for sector in sectors for address in sector.addresses]
        return [[each for each in self._seen[key] if began <= each[0] < ended] for key in keys if key in self._seen]

    def _mbps(self, sector: Link, began: float, ended: float) -> float:
        totals = self._seen["total", sector.name]
        (first_at, first), (last_at, last) = (totals[bisect(totals, (at,)) - 1] for at in (began, ended))
        return (last - first) / max(last_at - first_at, 1e-9)

    def _followed_s(self, call: list[tuple[float, list[float]]]) -> float:
        """When the last packet was sent that met a long queue, before the first three seconds with none."""
        late_at = began = self._phases["fade"][0]
        for at, trips in call:
            for place, ms in enumerate(trips):
                if (sent_at := at - 0.5 + place / len(trips)) > max(late_at, began + 1) + 3:
                    return late_at - began
                if ms > 1000 * INTERNET_S + CALL_SLACK_MS:
                    late_at = max(sent_at, began)
        return math.inf

    def _in_use_after_s(self, link: Link) -> float:
        began, ended = self._phases["clear"]
        sectors = [each for each in self._links.values() if each.roles and link.name in (each.name, each.parent)]
        for at in (began + tenths / 10 for tenths in range(round(10 * (ended - began - 1)))):
            if sum(self._mbps(each, at, at + 1) for each in sectors) >= IN_USE * link.mbps:
                return at - began
        return math.inf


def _windows(call: list[tuple[float, list[float]]]) -> Iterator[tuple[float, float]]:
    """Yields the percent lost and the 95th percentile of the round trips, for every run of so many seconds."""
    for first in range(max(len(call) - CALL_WINDOW_S, 0) + 1):
        seconds = call[first : first + CALL_WINDOW_S]
        trips = sorted(ms for _, its in seconds for ms in its) or [math.inf]
        yield max(100 - 100 * len(trips) / CALL_PER_S / len(seconds), 0), trips[len(trips) * 95 // 100]


def verdicts(ours: Figures, fixed: Figures) -> Iterator[tuple[str, float, bool]]:
    """Yields each target, the figure for it, and whether that meets it. `fixed` is the tuned tree's evening."""

    def ratio(name: str) -> float:
        return ours[name] / fixed[name]

    total = min(ratio(name) for name in ours if " total " in name)
    south = [name for name in ours if name.startswith("fade total s")]
    towers = sum(ours[name] for name in south) / sum(fixed[name] for name in south)
    by_bottleneck = min(towers, *(ratio(name) for name in ours if " total " in name and name not in south))
    frozen_s = sum(ours[name] - fixed[name] for name in ("dry frozen s", "fade frozen s"))
    lost, added_ms = (max(ours[name] for name in ours if kind in name) for kind in ("call lost", "call p95"))
    yield "video when dry, at least 1.1 times", ratio("dry video Mbps"), ratio("dry video Mbps") >= 1.1
    yield "video in a fade, at least 1.7 times", ratio("fade video Mbps"), ratio("fade video Mbps") >= 1.7
    yield "seconds frozen, at most 0 more", frozen_s, frozen_s <= 0
    yield "each sector's bytes in each phase, at least 0.9 times", total, total >= 0.9
    # In a faded tower's plain queue, the sector with more connections takes the other's share. No fair shaper does.
    yield "the same, with a faded tower's sectors together", by_bottleneck, by_bottleneck >= 0.9
    yield "downloads when dry, at least 0.75 times", ratio("dry downloads Mbps"), ratio("dry downloads Mbps") >= 0.75
    yield "a call's loss in any 15 s, under 1%", lost, lost < 1
    yield "a call's added p95 in any 15 s, at most 50 ms", added_ms, added_ms <= CALL_SLACK_MS
    yield "a fade is followed within 2 s", ours["fade followed s"], ours["fade followed s"] <= 2
    yield "90% is in use within 5 s of its end", ours["clear in use after s"], ours["clear in use after s"] <= 5
