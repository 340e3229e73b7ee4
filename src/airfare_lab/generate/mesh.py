"""A map of a mesh, and the air that the radio model gives it."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import combinations, count
from math import ceil, dist

import msgspec
import networkx as nx
import numpy as np
from numpy.random import Generator
from scipy.spatial import KDTree

from airfare.model.stream import MAX_HOPS
from airfare.radio.channels import USUAL_WIDTH_MHZ, band_of
from airfare.radio.script import Steps
from airfare_lab.generate import radio
from airfare_lab.generate.radio import Array, Weather
from airfare_lab.scenario import Hearing, Link

SENSE_RANGE_M = 1200.0  # no pair farther apart is considered
DIPS_S = (0.12, 0.3, 0.5, 1.0, 2.0)
DIPPED = (0.05, 0.5)  # of a link's capacity is left in a dip
FIRST_PRIVATE_CHANNEL = 1000  # a cable or a dish has a channel of its own


@dataclass(frozen=True)
class Roof:
    name: str
    position: tuple[float, float]  # in metres
    households: float = 1.0
    gateway: bool = False
    surveyed: bool = True  # if not, the position is only a guess for drawing
    label: str = ""  # its name on an operator's map, which may be no name for a relay


@dataclass(frozen=True)
class Hop:
    """A link before the weather."""

    a: str
    b: str
    snr_db: float | None  # None: a cable or a dish, which neither fades nor shares its air
    mbps: float
    cost: float
    channel: int | None = None  # None: to be planned


@dataclass(frozen=True)
class Mesh:
    roofs: dict[str, Roof]
    hops: list[Hop]
    notes: tuple[str, ...] = ()  # what was left out of its map, or guessed
    is_imported: bool = False
    cut_off: tuple[Roof, ...] = ()  # with no working route to a gateway. They are not among `roofs`

    @property
    def connected_share(self) -> float:
        """The share of the households that have a route to a gateway, not counting those at the gateways."""
        connected = sum(roof.households for roof in self.roofs.values() if not roof.gateway)
        return connected / (connected + sum(roof.households for roof in self.cut_off)) if self.cut_off else 1


def airtime_cost(mbps: float) -> int:
    """A routing metric: a price for each hop, and one for the air that it takes."""
    return round(10 + 2000 / mbps)


def paths_from_gateways(mesh: Mesh) -> dict[str, list[str]]:
    """The route to each roof from the gateway that is cheapest for it, however many hops that takes."""
    graph = nx.Graph((hop.a, hop.b, {"weight": hop.cost}) for hop in mesh.hops)
    gateways = [roof.name for roof in mesh.roofs.values() if roof.gateway]
    return dict(nx.multi_source_dijkstra_path(graph, gateways))


def roofs_out_of_reach(mesh: Mesh) -> list[str]:
    return [name for name, path in paths_from_gateways(mesh).items() if len(path) - 1 > MAX_HOPS]


def nearby(roofs: list[Roof], range_m: float) -> Iterator[tuple[Roof, Roof]]:
    if not roofs:
        return
    pairs = KDTree([roof.position for roof in roofs]).query_pairs(range_m, output_type="ndarray")
    for i, j in zip(*pairs[np.lexsort(pairs.T[::-1])].T.tolist(), strict=True):
        yield roofs[i], roofs[j]


def plan_channels(mesh: Mesh, channels: int) -> Mesh:
    """As volunteers would: each link in turn takes the channel least used at its ends and at their neighbours."""
    neighbours = defaultdict(list)
    for hop in mesh.hops:
        neighbours[hop.a].append(hop.b)
        neighbours[hop.b].append(hop.a)
    used: dict[str, Counter[int]] = defaultdict(Counter)
    private = count(FIRST_PRIVATE_CHANNEL)
    planned = []
    for hop in mesh.hops:
        around = [hop.a, hop.b, *neighbours[hop.a], *neighbours[hop.b]]
        crowd = {channel: sum(used[relay][channel] for relay in around) for channel in radio.CHANNELS[:channels]}
        channel = next(private) if hop.snr_db is None else hop.channel or min(crowd, key=crowd.__getitem__)
        used[hop.a][channel] += 1
        used[hop.b][channel] += 1
        planned.append(replace(hop, channel=channel))
    return replace(mesh, hops=_with_overlaps_joined(planned))


def _with_overlaps_joined(hops: list[Hop]) -> list[Hop]:
    """As the relays do, a roof's radios whose channels overlap take the lowest of their numbers."""
    radios = nx.Graph(((hop.a, hop.channel), (hop.b, hop.channel)) for hop in hops)
    by_roof = defaultdict(list)
    for roof, channel in radios:
        if band := band_of(channel, USUAL_WIDTH_MHZ):
            by_roof[roof].append(((roof, channel), band))
    pairs = (pair for own in by_roof.values() for pair in combinations(own, 2))
    radios.add_edges_from((one, other) for (one, band), (other, other_band) in pairs if band.overlaps(other_band))
    lowest: dict[tuple[str, int | None], int] = {}
    for joined in nx.connected_components(radios):
        lowest |= dict.fromkeys(joined, min(channel for _, channel in joined))
    return [replace(hop, channel=lowest[hop.a, hop.channel]) for hop in hops]


def links(mesh: Mesh, weather: Weather, duration_s: float, rng: Generator) -> list[Link]:
    """Each link's capacity is measured once a second, at a phase of its own."""
    seconds = ceil(duration_s)
    east = np.array([mesh.roofs[hop.a].position[0] for hop in mesh.hops])
    rain = radio.rain_db((east - east.min()) / (np.ptp(east) or 1), seconds, weather.rain_db)
    shifts = radio.fading_db(rng, len(mesh.hops), seconds, weather.link_db) - rain
    made = [
        Link(hop.a, hop.b, hop.channel or 0, hop.cost, _steps(hop, shift, int(rng.integers(10)) / 10))
        for hop, shift in zip(mesh.hops, shifts, strict=True)
    ]
    return [
        link if hop.snr_db is None else _roughened(link, weather, seconds, rng)
        for hop, link in zip(mesh.hops, made, strict=True)
    ]


def scaled(link: Link, begin: float, end: float, factor: float) -> Link:
    """With its capacity multiplied for a span."""
    before = Steps(link.mbps)
    times = sorted({*(t for t, _ in link.mbps), begin, end})
    steps = ((t, round(before.at(t) * factor, 2) if begin <= t < end else before.at(t)) for t in times)
    return msgspec.structs.replace(link, mbps=tuple(steps))


def _roughened(link: Link, weather: Weather, seconds: int, rng: Generator) -> Link:
    """What a radio link suffers besides its fading."""
    if weather.lopsidedness:
        link = msgspec.structs.replace(link, back=round(rng.lognormal(0, weather.lopsidedness), 2))
    if weather.wobble:
        mbps, errors = Steps(link.mbps), rng.uniform(-weather.wobble, weather.wobble, seconds).tolist()
        steps = ((t, round(mbps.at(t) * (1 + error), 3)) for t, error in enumerate(errors))
        link = msgspec.structs.replace(link, mbps=tuple(steps))
    for _ in range(rng.poisson(weather.dips_per_min * seconds / 60) if weather.dips_per_min else 0):
        begin = round(rng.uniform(0, seconds), 1)
        link = scaled(link, begin, round(begin + float(rng.choice(DIPS_S)), 2), rng.uniform(*DIPPED))
    return link


def _steps(hop: Hop, shift_db: Array, phase_s: float) -> tuple[tuple[float, float], ...]:
    if hop.snr_db is None:
        return ((0, round(hop.mbps, 1)),)
    capacity = (hop.mbps * radio.mbps(hop.snr_db + shift_db) / radio.mbps(hop.snr_db)).round(1).clip(0.1).tolist()
    changes = ((round(t + phase_s, 1), now) for t, now in enumerate(capacity) if t and now != capacity[t - 1])
    return ((0, capacity[0]), *changes)


def hearings(mesh: Mesh, weather: Weather, duration_s: float, rng: Generator) -> Iterator[Hearing]:
    """Relays with radios on one channel hear each other while their signal is above the carrier-sense threshold."""
    tuned = defaultdict(set)
    for hop in mesh.hops:
        tuned[hop.a].add(hop.channel or 0)
        tuned[hop.b].add(hop.channel or 0)
    joined = {(frozenset((hop.a, hop.b)), hop.channel) for hop in mesh.hops}
    pairs = [
        (a, b, channel)
        for a, b in nearby([roof for roof in mesh.roofs.values() if roof.surveyed], SENSE_RANGE_M)
        for channel in sorted(tuned[a.name] & tuned[b.name])
        if (frozenset((a.name, b.name)), channel) not in joined
    ]
    fades = radio.fading_db(rng, len(pairs), ceil(duration_s), weather.hearing_db)
    for (a, b, channel), fade in zip(pairs, fades, strict=True):
        margin = radio.snr_db(dist(a.position, b.position)) + rng.normal(0, radio.SHADOWING_DB) - radio.SENSE_SNR_DB
        heard = margin + fade > 0
        if heard.all():
            yield Hearing(a.name, b.name, channel)
        elif heard.any():
            edges = np.flatnonzero(np.diff(heard, prepend=False, append=False)).reshape(-1, 2).tolist()
            yield Hearing(a.name, b.name, channel, tuple((begin, end) for begin, end in edges))
