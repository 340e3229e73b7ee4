"""Who watches what, from where, and when."""

from collections.abc import Iterator
from functools import cache
from itertools import count
from typing import TypeAlias

import networkx as nx
import numpy as np
from numpy.random import Generator

from airfare.model.ladder import Ladder
from airfare_lab.generate.mesh import Mesh, paths_from_gateways
from airfare_lab.scenario import Cap, Start, Stop, StreamEvent

Path: TypeAlias = list[str]

HOPS = range(2, 8)
RATES_KBPS = ((500, 1000, 2000, 4000, 8000), (500, 750, 1200, 1850, 2850, 4300, 6000, 8000), (500, 1500, 3500, 8000))
TITLES = 24
LOCAL_SHARE = 0.15  # of streams come from a neighbour's server or camera, and not from a gateway
CAPPED_SHARE = 0.15  # of viewers move to a small screen
RAMP_S = 10.0  # the first viewers arrive within this time
WATCH_S = 300.0  # a viewer's mean stay
TRIES = 200


def ladders(rng: Generator) -> dict[str, Ladder]:
    """Quality saturates with the rate, sooner for easy titles. Uneven steps make most ladders non-concave."""
    made = {}
    for title in range(TITLES):
        rates = np.array(RATES_KBPS[title % len(RATES_KBPS)])
        smooth = 100 / (1 + (rng.lognormal(np.log(550), 0.5) / rates) ** 1.1)
        steps = np.diff(smooth) * rng.lognormal(0, 0.3, len(rates) - 1)
        quality = smooth[0] + np.append(0, steps.cumsum() / steps.sum()) * (smooth[-1] - smooth[0])
        made[f"title{title:02}"] = tuple(zip(rates.tolist(), quality.round(2).tolist(), strict=True))
    return made


def lumpy_ladders(rng: Generator) -> dict[str, Ladder]:
    """Two to four layers, at any rates. A later step may well be worth more than an earlier one."""
    made = {}
    for title in range(TITLES):
        rates = [500, *sorted(rng.choice(range(900, 8001, 100), rng.integers(1, 4), replace=False).tolist())]
        quality = sorted(rng.choice(range(30, 99), len(rates), replace=False).tolist())
        made[f"title{title:02}"] = tuple(zip(rates, map(float, quality), strict=True))
    return made


class Audience:
    """Draws viewers. Paths here only choose who talks to whom; a run finds its own routes."""

    def __init__(self, mesh: Mesh, rng: Generator) -> None:
        self.graph = nx.Graph((hop.a, hop.b, {"weight": hop.cost}) for hop in mesh.hops)
        self.paths_from = cache(self._paths_from)
        self._rng = rng
        self._names = (f"s{i:04}" for i in count())
        self._roofs = [roof for roof in mesh.roofs.values() if roof.name in self.graph]
        self._gateways = {roof.name for roof in self._roofs if roof.gateway}
        self._downloads = paths_from_gateways(mesh) if mesh.is_imported else {}
        households = np.array([roof.households for roof in self._roofs])
        self._shares = households / households.sum()

    def _paths_from(self, relay: str) -> dict[str, Path]:
        """To everywhere that is 2 to 7 hops away."""
        near = self.graph  # A real mesh's hubs put most of it within a few hops.
        if not self._downloads:
            reach = nx.single_source_shortest_path_length(self.graph, relay, HOPS.stop + 1)
            near = nx.Graph([edge for edge in near.edges(reach, data=True) if edge[1] in reach])  # in a fixed order
        return {to: path for to, path in nx.single_source_dijkstra_path(near, relay).items() if len(path) - 1 in HOPS}

    def path(self) -> Path:
        """To a household, from its nearest gateway or from a neighbour. Only the smallest meshes get one hop.

        On an imported map every roof gets its streams from its gateway, so that none is hidden for being near or far.
        """
        local = self._rng.random() < LOCAL_SHARE
        for attempt in range(TRIES):
            viewer = self._roofs[self._rng.choice(len(self._roofs), p=self._shares)].name
            if not local and viewer in self._downloads:
                if viewer in self._gateways:
                    continue
                return self._downloads[viewer]
            back = self.paths_from(viewer)
            gateways = [path for source, path in back.items() if source in self._gateways]
            if back and (local or attempt > TRIES / 2):
                return list(back.values())[self._rng.integers(len(back))][::-1]
            if gateways:
                return min(gateways, key=len)[::-1]
        return [next(iter(self.graph[viewer])), viewer]

    def route(self, home: str, to: str) -> Path:
        """Of a stream that `path` has chosen."""
        if (download := self._downloads.get(to)) and download[0] == home:
            return download
        return self.paths_from(to).get(home, [to, home])[::-1]

    def start(self, t: float, path: Path) -> Start:
        """One viewer in ten is kept longer, and one in ten has a large screen."""
        title = min(int(self._rng.exponential(TITLES / 3)), TITLES - 1)
        priority, large = self._rng.random(2) < 0.1
        return Start(
            round(t, 2), next(self._names), path[0], path[-1], f"title{title:02}", int(priority), 1.0 + int(large)
        )

    def steady(self, streams: int) -> list[Start]:
        return [self.start(self._rng.uniform(0, RAMP_S), self.path()) for _ in range(streams)]

    def churning(self, streams: int, duration_s: float) -> Iterator[StreamEvent]:
        """Viewers leave, and others arrive as often."""
        arrivals = self._rng.uniform(RAMP_S, duration_s, self._rng.poisson(streams * duration_s / WATCH_S))
        for start in [*self.steady(streams), *(self.start(t, self.path()) for t in arrivals.tolist())]:
            leaves = start.t + 5 + self._rng.exponential(WATCH_S)
            events: list[StreamEvent] = [start, Stop(round(leaves, 2), start.stream)]
            if self._rng.random() < CAPPED_SHARE:
                capped = start.t + 1 + self._rng.uniform(0, min(leaves - start.t - 2, duration_s))
                events.append(Cap(round(capped, 2), start.stream, int(self._rng.choice([1000, 2000, 4000]))))
            yield from (event for event in events if event.t < duration_s - 5)
