"""A mesh, with its routes and its groups worked out from the documents' definitions."""

import math
import random
from collections.abc import Iterable, Sequence
from functools import cache, cached_property
from itertools import combinations, pairwise

import networkx
from msgspec import Struct

Pair = frozenset[str]
Hearing = tuple[Pair, int]
"""Two relays, and the channel on which they hear each other."""
REROUTE_S = 2
LONGEST_RUN_S = 1200
MOST_HOPS = 8


class Link(Struct, frozen=True):
    a: str
    b: str
    channel: int
    mbps: float
    cost: int
    back: float = 1
    """From `b` to `a`, the capacity is this many times `mbps`."""
    wobble: tuple[float, ...] = (1,)
    """Factors of the capacity, which take turns for a second each."""
    found_at: int = 0
    """It is down until then."""

    @property
    def ends(self) -> Pair:
        return frozenset((self.a, self.b))

    def mbps_in(self, second: int) -> float:
        return self.mbps * self.wobble[second % len(self.wobble)]

    def scenario(self) -> dict:
        seconds = range(self.found_at, LONGEST_RUN_S) if len(self.wobble) > 1 else [self.found_at]
        steps = [[0, 0]] if self.found_at else []
        steps += [[second, self.mbps_in(second)] for second in seconds]
        return {"a": self.a, "b": self.b, "channel": self.channel, "cost": self.cost, "back": self.back, "mbps": steps}


class Valley(Struct, dict=True):
    relays: list[str]
    links: list[Link]
    hears: list[tuple[str, str, int]]
    reroutes: bool
    hop_delay_ms: int = 150
    jitter_ms: int = 20
    loss: float = 0.02
    abandon_after_s: int = 300
    """Only relays that are run as `Rooftops` can be given another."""
    unheard: tuple[tuple[str, str, float, float], ...] = ()
    """Spans in which two relays of `hears` do not hear each other, in order."""
    visits: tuple[tuple[str, str, int, float, float], ...] = ()
    """Spans in which two relays hear each other on a channel that no link uses."""
    plain: tuple[str, ...] = ()
    """Routers with no relay, each at the end of one link. They are in `graph`, but not in `relays`."""
    gateways: tuple[str, ...] = ()
    """If there are any, households' streams start only there, and may take the longest routes."""
    max_hops: int = MOST_HOPS

    @property
    def harsh(self) -> bool:
        """Whether the air is worse than any for which times are promised."""
        return self.hop_delay_ms > 180 or self.loss > 0.05

    @cached_property
    def graph(self) -> networkx.Graph:
        return networkx.Graph((link.a, link.b, {"cost": link.cost}) for link in self.links)

    @cached_property
    def routes(self) -> dict[str, dict[str, list[str]]]:
        return _Routes(self.graph)

    @cached_property
    def link_at(self) -> dict[Pair, Link]:
        return {link.ends: link for link in self.links}

    @cached_property
    def overheard(self) -> frozenset[Hearing]:
        """The hearing that needs no link."""
        return frozenset((frozenset((a, b)), channel) for a, b, channel in self.hears)

    @cached_property
    def groups(self) -> list[frozenset[Pair]]:
        """While everything works."""
        return self.groups_given(self.overheard | {(link.ends, link.channel) for link in self.links})

    def groups_given(self, heard: frozenset[Hearing]) -> list[frozenset[Pair]]:
        return _cliques(tuple(self.links), heard)

    def burden(self, path: Sequence[str], kbps: float) -> dict[Pair, float]:
        """For each link of a path, the rate from its `a` to its `b` that would take as much of its air."""
        links = [self.link_at[hop] for hop in hops(path)]
        return {link.ends: kbps if link.a == at else kbps / link.back for at, link in zip(path, links, strict=False)}

    def load(self, rates: Iterable[tuple[Sequence[str], float]], capacity: dict[Pair, float]) -> float:
        """The airtime that these rates on these paths take of a group, whose links have these capacities."""
        burdens = (self.burden(path, kbps).items() for path, kbps in rates)
        return sum(kbps / max(capacity[link], 1e-9) for each in burdens for link, kbps in each if link in capacity)

    def route_without(self, links: set[Pair], home: str, to: str) -> tuple[str, ...]:
        """The cheapest, or () if there is none."""
        rest = networkx.restricted_view(self.graph, [], [tuple(link) for link in links])
        route = _routes_from(rest, home).get(to, [])
        return tuple(route) if len(route) - 1 <= self.max_hops else ()

    def near(self, relay: str, reach: int) -> set[str]:
        return set(networkx.single_source_shortest_path_length(self.graph, relay, reach)).difference(self.plain)

    def kbps(self, link: Pair, since: float, until: float) -> set[float]:
        """The capacities that a link wobbles through in that time, from its `a` to its `b`."""
        seconds = range(max(0, math.floor(since)), max(0, math.floor(until)) + 1)
        return {self.link_at[link].mbps_in(second) * 1000 for second in seconds[: len(self.link_at[link].wobble)]}

    def scenario(self, seed: int) -> dict:
        return {
            "format": "airfare-scenario/1",
            "name": "outside",
            "seed": seed,
            "duration_s": 86_400,
            "reroute_s": REROUTE_S if self.reroutes else None,
            "max_hops": self.max_hops,
            "control": {
                "hop_delay_ms": self.hop_delay_ms,
                "jitter_ms": self.jitter_ms,
                "loss": self.loss,
                "duplicate": 0.01,
            },
            "relays": [
                {"id": name, "x_m": n % 6 * 300, "y_m": n // 6 * 300, "plain": name in self.plain}
                for n, name in enumerate([*self.relays, *self.plain])
            ],
            "links": [link.scenario() for link in self.links],
            "hears": [{"a": a, "b": b, "channel": channel} | self._spans(a, b) for a, b, channel in self.hears]
            + [{"a": a, "b": b, "channel": channel, "spans": [span]} for a, b, channel, *span in self.visits],
            "ladders": {},
            "events": [],
        }

    def _spans(self, a: str, b: str) -> dict:
        edges = [t for *pair, since, until in self.unheard if pair == [a, b] for t in (since, until)]
        return {"spans": list(zip([0, *edges[1::2]], [*edges[::2], LONGEST_RUN_S], strict=True))} if edges else {}


class _Routes(dict):
    """Each relay's routes are worked out when they are first needed."""

    def __init__(self, graph: networkx.Graph) -> None:
        self._graph = graph

    def __missing__(self, home: str) -> dict[str, list[str]]:
        return self.setdefault(home, _routes_from(self._graph, home))


def _routes_from(graph: networkx.Graph, home: str) -> dict[str, list[str]]:
    """Returns the cheapest routes. On a tie, each hop goes to the neighbour with the smallest name."""
    return {to: min(paths) for to, paths in networkx.single_source_all_shortest_paths(graph, home, weight="cost")}


@cache
def _cliques(links: tuple[Link, ...], heard: frozenset[Hearing]) -> list[frozenset[Pair]]:
    conflicts = networkx.empty_graph([link.ends for link in links])
    for one, other in combinations(links, 2):
        close = any(a == b or (frozenset((a, b)), one.channel) in heard for a in one.ends for b in other.ends)
        if close and one.channel == other.channel:
            conflicts.add_edge(one.ends, other.ends)
    return [frozenset(clique) for clique in networkx.find_cliques(conflicts)]


def hops(path: Sequence[str]) -> list[Pair]:
    return [frozenset(pair) for pair in pairwise(path)]


def draw_wobble(rng: random.Random, by: float) -> tuple[float, ...]:
    return tuple(rng.uniform(1 - by, 1 + by) for _ in range(7)) if by else (1,)


def draw_valley(rng: random.Random, size: int, reroutes: bool = False, wobble: float = 0) -> Valley:
    """A stringy tree with a few loops, in which some relays also hear one that is two hops off.

    A third of its links are lopsided.
    """
    relays = [f"r{n:02}" for n in range(size)]
    channels = (36, 40, 44)
    pairs = {(relays[rng.randrange(max(0, n - 5), n)], relays[n]) for n in range(1, size)}
    pairs |= {(relays[max(0, n - rng.randint(2, 6))], relays[n]) for n in rng.sample(range(2, size), size // 4)}
    links = []
    for a, b in sorted(pairs):
        back = rng.choice([1, 1, rng.uniform(0.4, 1.6)])
        channel, mbps, cost = rng.choice(channels), rng.randint(10, 40), rng.randint(10_000, 14_000)
        links.append(Link(a, b, channel, mbps, cost, back, draw_wobble(rng, wobble)))
    graph = networkx.Graph(sorted(pairs))
    apart = [(a, b) for a, b in combinations(relays, 2) if networkx.shortest_path_length(graph, a, b) == 2]
    hears = [(a, b, rng.choice(channels)) for a, b in apart if rng.random() < 0.4]
    return Valley(relays, links, hears, reroutes)
