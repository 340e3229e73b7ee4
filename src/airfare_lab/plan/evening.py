"""A sample of a busy evening: several moments, each with its own viewers and its own fading."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from enum import IntEnum
from functools import cached_property
from itertools import pairwise
from math import ceil, inf
from typing import Any, Self, TypeAlias

import networkx as nx
import numpy as np
from scipy import sparse
from scipy.sparse import csr_array

from airfare.errors import UserError
from airfare_lab.audit.air import Air
from airfare_lab.generate.mesh import Mesh, hearings, links, paths_from_gateways, plan_channels
from airfare_lab.generate.presets import BREEZE, STILL
from airfare_lab.generate.radio import Array
from airfare_lab.scenario import Scenario, Site

Route: TypeAlias = tuple[str, ...]

SAMPLE = 2000  # viewers over all moments, so that no advice rests on where a few happen to sit
MOST_MOMENTS = 100


class Activity(IntEnum):
    WATCHES = 0
    CALLS = 1
    DOWNLOADS = 2


@dataclass(frozen=True)
class Crowd:
    """How many do each thing at once."""

    viewers: int
    calls: int = 0
    downloads: int = 0
    seats: Mapping[str, float] | None = None  # how likely each roof is. By default, as it has households


@dataclass(frozen=True)
class Evening:
    """A user is a viewer, a call or a download.

    Arrays by user, link or group list those of the first moment, then those of the second, and so on.
    """

    air: Air  # with each link's usual capacity
    conflicts: csr_array  # of each link with each other
    kbps: Array  # each link's capacity, with a row for each moment
    routes: Sequence[Route]  # of each user, from its gateway
    activities: Sequence[Activity]  # of each user at one moment
    uplink_kbps: float = inf
    groups: tuple[tuple[int, ...], ...] = ()  # those that have been found so far

    @property
    def moments(self) -> int:
        return len(self.kbps)

    @property
    def viewers(self) -> int:
        """At one moment."""
        return self.activities.count(Activity.WATCHES)

    def those_who(self, activity: Activity) -> "np.ndarray[Any, np.dtype[np.intp]]":
        return np.flatnonzero(np.tile(self.activities, self.moments) == activity)

    @cached_property
    def crossings(self) -> csr_array:
        """The airtime of one kbps of each user (columns) on each link (rows)."""
        numbers, count = self.air.neighbours, len(self.air.links)
        crossed = [
            [user // len(self.activities) * count + numbers[a][b] for a, b in pairwise(route)]
            for user, route in enumerate(self.routes)
        ]
        return csr_array(sparse.diags_array(1 / self.kbps.ravel()) @ _ones_at(crossed, self.kbps.size).T)

    @cached_property
    def members(self) -> csr_array:
        """Which links (columns) each group (rows) has."""
        return sparse.kron(sparse.eye_array(self.moments), _ones_at(self.groups, len(self.air.links)), format="csr")

    @cached_property
    def airtime(self) -> csr_array:
        """The share of each group, and then of each uplink (rows), that one kbps of each user (columns) takes."""
        gateways, numbers = np.unique([route[0] for route in self.routes], return_inverse=True)
        uplinks = np.arange(len(self.routes)) // len(self.activities) * len(gateways) + numbers
        uses = _ones_at(uplinks[:, None].tolist(), self.moments * len(gateways)).T / self.uplink_kbps
        return csr_array(sparse.vstack([self.members @ self.crossings, csr_array(uses)]))

    def mean_by_link(self, values: Array) -> Array:
        return np.asarray(values.reshape(self.kbps.shape).mean(axis=0))

    def regrouped(self, viewers_kbps: Array) -> Self:
        """Adds a group for each link in use: that link, and then the busiest links that conflict with all so far.

        Listing every group is not possible: a map of 8,000 roofs has over 300,000.
        """
        loads = self.mean_by_link(self.crossings @ viewers_kbps)
        busy = np.argsort(loads, kind="stable")[np.count_nonzero(loads == 0) :].tolist()
        rows = self.conflicts[busy][:, busy].tolil().rows
        rivals = [sum(1 << rank for rank in row) for row in rows]  # as bits, with the busiest link in the highest
        found = set(self.groups)
        for link, possible in zip(busy, rivals, strict=True):
            group = [link]
            while possible:
                busiest = possible.bit_length() - 1
                group.append(busy[busiest])
                possible &= rivals[busiest]
            found.add(tuple(sorted(group)))
        return replace(self, groups=tuple(sorted(found)))

    def as_seen_by(self, relays: Collection[str]) -> Self:
        """Splits the groups into what is known if only these roofs have relays, and the gateways have the tree.

        A tree says which of one roof's links share a channel. Only relays find out that different roofs do.
        """
        senders = {self.air.neighbours[a][b]: a for route in set(self.routes) for a, b in pairwise(route)}
        parts: dict[tuple[int, str | None], list[int]] = defaultdict(list)
        for number, group in enumerate(self.groups):
            for link in filter(senders.__contains__, group):
                parts[number, None if senders[link] in relays else senders[link]].append(link)
        return replace(self, groups=tuple(sorted(set(map(tuple, parts.values())))))


def draw_evening(mesh: Mesh, crowd: Crowd, channels: int, uplink_mbps: float | None, seed: int) -> Evening:
    """Each user goes through its nearest gateway.

    The sample leaves out the share of the crowd that sits at roofs which are cut off.
    """
    rng = np.random.default_rng(seed)
    roofs = [roof for roof in mesh.roofs.values() if not roof.gateway]
    if not roofs:
        raise UserError(
            "every roof of the map is a gateway, so no video crosses it. Name the real ones with --gateway."
        )
    households = np.array([crowd.seats.get(roof.name, 0) if crowd.seats else roof.households for roof in roofs])
    counts = crowd.viewers, crowd.calls, crowd.downloads
    activities = [each for each in Activity for _ in range(ceil(counts[each] * mesh.connected_share))]
    moments = min(ceil(SAMPLE / activities.count(Activity.WATCHES)), ceil(2 * SAMPLE / len(activities)), MOST_MOMENTS)
    paths = paths_from_gateways(mesh)
    seats = rng.choice(len(roofs), moments * len(activities), p=households / households.sum())
    routes = [tuple(paths[roofs[seat].name]) for seat in seats]
    mesh = _without_idle_leaves(plan_channels(mesh, channels), {roof for route in routes for roof in route})
    scenario = Scenario(
        duration_s=1,
        relays=tuple(map(Site, mesh.roofs)),
        links=tuple(links(mesh, STILL, 1, rng)),
        hears=tuple(hearings(mesh, STILL, 1, rng)),
    )
    air = Air(scenario, [])
    later: list[list[int]] = [[] for _ in air.links]
    for link, rival in air.conflicts(set(range(len(air.links)))):
        later[link].append(rival)
    conflicts = _ones_at(later, len(later))
    mbps = np.array([[link.mbps[0][1] for link in links(mesh, BREEZE, 1, rng)] for _ in range(moments)])
    evening = Evening(air, conflicts + conflicts.T, 1000 * mbps, routes, activities, 1000 * (uplink_mbps or inf))
    return evening.regrouped(np.ones(len(routes)))


def _without_idle_leaves(mesh: Mesh, used: set[str]) -> Mesh:
    """No route can pass a roof that has one link. On a map of hubs, most roofs are such."""
    graph = nx.Graph((hop.a, hop.b) for hop in mesh.hops)
    roofs = {name: roof for name, roof in mesh.roofs.items() if name in used or graph.degree[name] > 1}
    return replace(mesh, roofs=roofs, hops=[hop for hop in mesh.hops if hop.a in roofs and hop.b in roofs])


def _ones_at(rows: Sequence[Collection[int]], width: int) -> csr_array:
    columns = np.array([column for row in rows for column in row], dtype=np.int32)
    starts = np.cumsum([0, *map(len, rows)], dtype=np.int32)
    return csr_array((np.ones(len(columns)), columns, starts), shape=(len(rows), width))
