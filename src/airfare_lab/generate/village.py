"""Villages for the 802.11 air: omnidirectional antennas on three channels, with path loss and shadowing."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import combinations, count, pairwise
from random import Random

import networkx as nx
from msgspec.structs import replace

from airfare.model.ladder import Ladder
from airfare_lab.scenario import Fade, Link, Scenario, Signal, Site, Start, Stop, StreamEvent, check
from airfare_lab.wifi.physics import ALONE_MBPS, MCS_DBM, NOISE_FLOOR_DBM, SENSED_DBM, best_mcs

CHANNELS = (36, 44, 149)
SPACING_M = 170
WEAKEST_LINK_DBM = MCS_DBM[3]
LINKS_EACH = 3  # that a relay seeks, to its strongest neighbours
HOPS = range(2, 7)  # from a viewer to its nearest gateway
WATCH_S = 40.0  # a restless viewer's mean stay
FADED_MCS = 3  # it carries 40% of what MCS 7 does
FADED_DBM = -79.0  # at which Minstrel, too, settles on that
LADDERS: dict[str, Ladder] = {
    "film": ((500, 45), (750, 56), (1200, 68), (1850, 78), (2850, 85), (4300, 90), (6000, 93), (8000, 95)),
    "news": ((500, 55), (1000, 70), (2000, 82), (4000, 91), (8000, 96)),
}

Path = list[str]


@dataclass(frozen=True)
class Village:
    seed: int = 1
    relays: int = 30
    streams: int = 24
    duration_s: float = 60
    # Gains a test of a fade that no driver reports: one village lost 1.34% of its packets. Off so that the plain
    # village shows the settled state. Turn it on to test how capacity is learned. See journal/learning-capacity.md.
    fade: bool = False  # the busiest fast link loses 60% in the third quarter of the run, and its driver does not say
    # Gains a test of starts among running streams: control traffic took 9.5% of one village's air. Off so that the
    # plain village shows the settled state. Turn it on to test admission. See journal/learning-capacity.md.
    churn: bool = False  # viewers come and go

    def scenario(self) -> Scenario:
        """Raises ValueError if it is too small to have viewers."""
        rng = Random(self.seed)
        side_m = SPACING_M * math.sqrt(self.relays)
        sites = [Site(f"r{i:03}", rng.uniform(0, side_m), rng.uniform(0, side_m)) for i in range(self.relays)]
        signals = nx.Graph((a.id, b.id, {"dbm": _signal(a, b, rng)}) for a, b in combinations(sites, 2))
        links = _links(signals)
        choices = _paths_to_viewers(links, max(1, self.relays // 10), rng)
        if not choices:
            raise ValueError("no relay of this village is two hops from a gateway")
        paths = [rng.choice(choices) for _ in range(self.streams)]
        scenario = Scenario(
            name=f"village-{self.seed}",
            seed=self.seed,
            duration_s=self.duration_s,
            relays=tuple(sites),
            links=tuple(self._faded(links, paths) if self.fade else links),
            ladders=LADDERS,
            events=tuple(sorted(self._viewers(paths, choices, rng), key=lambda event: event.t)),
            signals=tuple(Signal(a, b, dbm) for a, b, dbm in signals.edges(data="dbm") if dbm >= NOISE_FLOOR_DBM),
        )
        check(scenario)
        return scenario

    def _viewers(self, first: list[Path], choices: list[Path], rng: Random) -> Iterator[StreamEvent]:
        """With churn, another viewer somewhere takes the place of each that leaves."""
        numbers = count()
        for seat, path in enumerate(first):
            t = seat / 10
            while t < self.duration_s:
                number = next(numbers)
                yield Start(round(t, 2), f"s{number}", path[0], path[-1], sorted(LADDERS)[number % len(LADDERS)])
                t += 1 + rng.expovariate(1 / WATCH_S) if self.churn else math.inf
                if t < self.duration_s:
                    yield Stop(round(t, 2), f"s{number}")
                    path = rng.choice(choices)

    def _faded(self, links: list[Link], paths: list[Path]) -> list[Link]:
        hops = [{a, b} for path in paths for a, b in pairwise(path)]
        busiest = max(links, key=lambda link: (link.mcs == len(MCS_DBM) - 1) * hops.count({link.a, link.b}))
        fades = Fade(self.duration_s / 2, FADED_DBM, FADED_MCS), Fade(self.duration_s * 3 / 4)
        return [replace(link, fades=fades) if link is busiest else link for link in links]


def _signal(a: Site, b: Site, rng: Random) -> float:
    """Log-distance path loss, with 4 dB of shadowing."""
    metres = max(math.dist((a.x_m, a.y_m), (b.x_m, b.y_m)), 30)
    return round(-58 - 35 * math.log10(metres / 100) + rng.gauss(0, 4), 1)


def _links(signals: nx.Graph) -> list[Link]:
    """Each goes on the channel that is emptiest around it. One that the mesh cannot do without gets better antennas."""
    pairs = {tuple(sorted(edge)) for edge in nx.maximum_spanning_tree(signals, weight="dbm").edges}
    for a, around in signals.adjacency():
        strongest = sorted(around, key=lambda b: -around[b]["dbm"])[:LINKS_EACH]
        pairs |= {tuple(sorted((a, b))) for b in strongest if around[b]["dbm"] >= WEAKEST_LINK_DBM}
    links: list[Link] = []
    for a, b in sorted(pairs):
        near = {a, b} | {other for end in (a, b) for other, edge in signals[end].items() if edge["dbm"] >= SENSED_DBM}
        rivals = [link.channel for link in links if link.a in near or link.b in near]
        signals[a][b]["dbm"] = max(signals[a][b]["dbm"], WEAKEST_LINK_DBM)
        mcs = best_mcs(signals[a][b]["dbm"])
        links.append(
            Link(a, b, min(CHANNELS, key=rivals.count), 10 + 60 // (1 + mcs), ((0, ALONE_MBPS[mcs]),), mcs=mcs)
        )
    return links


def _paths_to_viewers(links: list[Link], gateways: int, rng: Random) -> list[Path]:
    mesh = nx.Graph((link.a, link.b, {"weight": link.cost}) for link in links)
    paths = nx.multi_source_dijkstra_path(mesh, rng.sample(sorted(mesh), gateways))
    return sorted(path for path in paths.values() if len(path) - 1 in HOPS)
