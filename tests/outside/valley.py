"""A random mesh, with its routes and its groups worked out from the documents' definitions."""

import random
from collections.abc import Sequence
from functools import cached_property
from itertools import combinations, pairwise

import networkx
from msgspec import Struct

Pair = frozenset[str]
REROUTE_S = 2
MOST_HOPS = 8


class Link(Struct, frozen=True):
    a: str
    b: str
    channel: int
    mbps: float
    cost: int

    @property
    def ends(self) -> Pair:
        return frozenset((self.a, self.b))


class Valley(Struct, dict=True):
    relays: list[str]
    links: list[Link]
    hears: list[tuple[str, str, int]]
    reroutes: bool

    @cached_property
    def graph(self) -> networkx.Graph:
        return networkx.Graph((link.a, link.b, {"cost": link.cost, "mbps": link.mbps}) for link in self.links)

    @cached_property
    def routes(self) -> dict[str, dict[str, list[str]]]:
        return dict(networkx.all_pairs_dijkstra_path(self.graph, weight="cost"))

    @cached_property
    def groups(self) -> list[frozenset[Pair]]:
        heard = {(frozenset((a, b)), channel) for a, b, channel in self.hears}
        heard |= {(link.ends, link.channel) for link in self.links}
        conflicts = networkx.empty_graph([link.ends for link in self.links])
        for one, other in combinations(self.links, 2):
            close = any(a == b or (frozenset((a, b)), one.channel) in heard for a in one.ends for b in other.ends)
            if close and one.channel == other.channel:
                conflicts.add_edge(one.ends, other.ends)
        return [frozenset(clique) for clique in networkx.find_cliques(conflicts)]

    def route_without(self, links: set[Pair], home: str, to: str) -> tuple[str, ...]:
        """The cheapest, or () if there is none."""
        rest = networkx.restricted_view(self.graph, [], [tuple(link) for link in links])
        route = networkx.single_source_dijkstra_path(rest, home, weight="cost").get(to, [])
        return tuple(route) if len(route) - 1 <= MOST_HOPS else ()

    def near(self, relay: str, reach: int) -> set[str]:
        return set(networkx.single_source_shortest_path_length(self.graph, relay, reach))

    def kbps(self, link: Pair) -> float:
        return self.graph.edges[tuple(link)]["mbps"] * 1000

    def scenario(self, seed: int) -> dict:
        return {
            "format": "airfare-scenario/1",
            "name": "outside",
            "seed": seed,
            "duration_s": 86_400,
            "reroute_s": REROUTE_S if self.reroutes else None,
            "control": {"hop_delay_ms": 150, "jitter_ms": 20, "loss": 0.02, "duplicate": 0.01},
            "relays": [{"id": name, "x_m": n % 6 * 300, "y_m": n // 6 * 300} for n, name in enumerate(self.relays)],
            "links": [
                {"a": link.a, "b": link.b, "channel": link.channel, "cost": link.cost, "mbps": [[0, link.mbps]]}
                for link in self.links
            ],
            "hears": [{"a": a, "b": b, "channel": channel} for a, b, channel in self.hears],
            "ladders": {},
            "events": [],
        }


def hops(path: Sequence[str]) -> list[Pair]:
    return [frozenset(pair) for pair in pairwise(path)]


def draw_valley(rng: random.Random, size: int, reroutes: bool) -> Valley:
    """A stringy tree with a few loops, in which some relays also hear one that is two hops off."""
    relays = [f"r{n:02}" for n in range(size)]
    channels = (36, 40, 44)
    pairs = {(relays[rng.randrange(max(0, n - 5), n)], relays[n]) for n in range(1, size)}
    pairs |= {(relays[max(0, n - rng.randint(2, 6))], relays[n]) for n in rng.sample(range(2, size), size // 4)}
    links = [
        Link(a, b, rng.choice(channels), rng.randint(10, 40), rng.randint(10_000, 14_000)) for a, b in sorted(pairs)
    ]
    graph = networkx.Graph(sorted(pairs))
    apart = [(a, b) for a, b in combinations(relays, 2) if networkx.shortest_path_length(graph, a, b) == 2]
    hears = [(a, b, rng.choice(channels)) for a, b in apart if rng.random() < 0.4]
    return Valley(relays, links, hears, reroutes)
