"""An evening as a file: the rooftops and their links, what happens to the links, and what each household does.

docs/packets.md describes the format.
"""

import math
from collections.abc import Iterator
from enum import StrEnum
from pathlib import Path
from typing import Annotated, TypeAlias

import msgspec
import networkx as nx
from msgspec import Meta, Struct

from airfare_lab.wifi.ns3 import CannotPlay

BUILT_IN = Path(__file__).with_name("evenings")
MCS_MBPS = (5.9, 11.9, 17.8, 23.8, 35.6, 47.5, 53.5, 59.4)
"""The UDP payload that one 802.11n link carries by itself, which is what its driver would claim."""
TRUNK_COST, RADIO_COST, BACKUP_COST = 1, 10, 1000  # for choosing routes

Name: TypeAlias = Annotated[str, Meta(pattern=r"\A[a-z][a-z0-9]{0,11}\Z")]
Pair: TypeAlias = tuple[Name, Name]
Mcs: TypeAlias = Annotated[int, Meta(ge=0, lt=len(MCS_MBPS))]
Mbps: TypeAlias = Annotated[float, Meta(ge=0, le=1000)]
Seconds: TypeAlias = Annotated[float, Meta(ge=0)]


class Sharing(StrEnum):
    """The ways of sharing the air that are compared. All but the first and the last are shapers at the gateway."""

    NONE = "none"
    FIXED = "fixed"
    FIXED_VIEWERS = "fixed-viewers"
    AUTORATE = "autorate"
    AUTORATE_VIEWERS = "autorate-viewers"
    AIRFARE = "airfare"


class Habit(StrEnum):
    WATCH = "watch"
    DOWNLOAD = "download"  # one endless file
    UPDATE = "update"  # one piece after another, as games and operating systems do
    READ = "read"


class Plan(Struct, frozen=True, forbid_unknown_fields=True):
    """What one household does."""

    at: Name
    does: Habit
    from_s: Seconds = 0
    until_s: Seconds = math.inf
    origin: Name | None = None  # the rooftop that has its film. By default the film is on the internet


class Link(Struct, frozen=True, forbid_unknown_fields=True):
    between: Pair
    mcs: Mcs


class Village(Struct, frozen=True, forbid_unknown_fields=True):
    """Links that share one channel."""

    links: Annotated[tuple[Link, ...], Meta(min_length=1)]

    @property
    def rooftops(self) -> list[str]:
        return list(dict.fromkeys(name for link in self.links for name in link.between))


class Trunk(Struct, frozen=True, forbid_unknown_fields=True):
    """A point-to-point link that disturbs no other."""

    between: Pair
    mbps: Mbps
    backup: bool = False  # it is used only while there is no other route


class Change(Struct, frozen=True, forbid_unknown_fields=True):
    """From `at_s` on, a village's link has this `mcs`, or a trunk has these `mbps`. At 0 a trunk is down."""

    at_s: Seconds
    between: Pair
    mcs: Mcs | None = None
    mbps: Mbps | None = None

    def suits(self, *, trunk: bool) -> bool:
        return (self.mbps is not None, self.mcs is None) == (trunk, trunk)


class Script(Struct, frozen=True, forbid_unknown_fields=True):
    duration_s: Annotated[int, Meta(ge=20, le=3600)]
    gateways: Annotated[tuple[Name, ...], Meta(min_length=1)]
    households: Annotated[tuple[Plan, ...], Meta(min_length=1, max_length=250)]  # The first is also on a call.
    villages: tuple[Village, ...] = ()
    trunks: tuple[Trunk, ...] = ()
    changes: tuple[Change, ...] = ()
    reroute_s: Seconds = 3  # from a trunk's going down or coming back until the routes follow
    overcrowded: bool = False  # even the lowest renditions do not all fit, so some players must freeze
    shapers: dict[Sharing, dict[Name, Mbps]] = {}  # each rival's totals, by the rooftop at which it enters a village

    def __post_init__(self) -> None:
        if problem := next(self._problems(), None):
            raise ValueError(problem)

    def graph(self) -> "nx.Graph[str]":
        """The rooftops, joined by edges that have a routing `cost`, their `mbps`, and their `village` or None."""
        graph: nx.Graph[str] = nx.Graph()
        graph.add_nodes_from(self.gateways)
        for trunk in self.trunks:
            cost = BACKUP_COST if trunk.backup else TRUNK_COST
            graph.add_edge(*trunk.between, cost=cost, mbps=trunk.mbps, village=None)
        for number, village in enumerate(self.villages):
            for link in village.links:
                graph.add_edge(*link.between, cost=RADIO_COST, mbps=MCS_MBPS[link.mcs], village=number)
        return graph

    def _problems(self) -> Iterator[str]:
        graph = self.graph()
        if graph.number_of_edges() < len(self.trunks) + sum(len(village.links) for village in self.villages):
            yield "two rooftops are joined by more than one link"
        for name in graph.nodes - paths_from(graph, self.gateways).keys():
            yield f"no gateway reaches {name}"
        named = {name for plan in self.households for name in (plan.at, plan.origin) if name}
        for name in named.union(*self.shapers.values()) - graph.nodes:
            yield f"no link ends at {name}"
        if not any(plan.does is Habit.WATCH for plan in self.households):
            yield "no household watches a film"
        if any(plan.from_s >= min(plan.until_s, self.duration_s) for plan in self.households):
            yield "a household's `from_s` is not before its `until_s` and the evening's end"
        for change in self.changes:
            if not graph.has_edge(*change.between):
                yield f"there is no link between {' and '.join(change.between)} to change"
            elif not change.suits(trunk=graph.edges[change.between]["village"] is None):
                yield "a change gives `mbps` for a trunk, and `mcs` for a village's link"


def paths_from(graph: "nx.Graph[str]", sources: tuple[str, ...]) -> dict[str, list[str]]:
    """For each rooftop that can be reached, the cheapest path to it from any of the sources."""
    return dict(nx.multi_source_dijkstra_path(graph, sources, weight="cost"))


def load(evening: str) -> Script:
    """Takes a built-in evening's name, or a file's path."""
    built_in = BUILT_IN / f"{evening}.toml"
    try:
        return msgspec.toml.decode((built_in if built_in.exists() else Path(evening)).read_bytes(), type=Script)
    except (OSError, msgspec.DecodeError) as error:
        raise CannotPlay(f"{evening}: {error}") from error
