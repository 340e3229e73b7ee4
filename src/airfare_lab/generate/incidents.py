"""What happens to a valley besides its weather and its ordinary viewers."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import pairwise

import networkx as nx
from numpy.random import Generator

from airfare_lab.generate.demand import RAMP_S, Audience, Path
from airfare_lab.generate.mesh import Mesh
from airfare_lab.scenario import Crash, Disk, Event, Heal, Partition, Pause, Restart, Resume, Start

FADED = 0.4  # of a link's capacity is left in a drop
TRUNK_MBPS_PER_STREAM = 3.75  # 300 Mbps for 80 streams: base layers still fit after the drop
FEEDER_MBPS_PER_STREAM = 10.0
FAR_HOPS = 4
STAYS_DARK = 0.05


@dataclass
class Stage:
    """A scenario in the making."""

    mesh: Mesh
    audience: Audience
    events: list[Event]
    streams: int
    duration_s: float
    rng: Generator
    fade: tuple[frozenset[str], float, float] | None = None  # which link drops, from when, until when

    def paths(self) -> list[Path]:
        starts = (event for event in self.events if isinstance(event, Start))
        return [self.audience.route(start.home, start.to) for start in starts]


def _crossings(paths: list[Path]) -> Counter[frozenset[str]]:
    return Counter(frozenset(hop) for path in paths for hop in pairwise(path))


def drop(stage: Stage) -> None:
    """A third of the streams cross one trunk, far from their senders, and it loses 60% for a while.

    The links before and after it become dishes, so that the trunk is what limits those streams.
    """
    over: dict[tuple[int, str, str], list[Path]] = defaultdict(list)
    for path in (
        path for relay in list(stage.audience.graph)[:200] for path in stage.audience.paths_from(relay).values()
    ):
        for far, (a, b) in enumerate(pairwise(path)):
            over[min(far, FAR_HOPS), a, b].append(path)
    if not over:
        raise ValueError("a drop needs a mesh with a path of two hops")
    (_, *ends), candidates = max(over.items(), key=lambda item: (item[0][0], len(item[1])))
    paths = [candidates[i] for i in stage.rng.integers(len(candidates), size=max(1, round(stage.streams * 0.32)))]
    stage.events = stage.events[len(paths) :] + [stage.audience.start(stage.rng.uniform(0, RAMP_S), p) for p in paths]
    trunk, dishes, streams = frozenset(ends), _crossings(paths), _crossings(stage.paths())
    for i, hop in enumerate(stage.mesh.hops):
        if (link := frozenset((hop.a, hop.b))) in dishes:
            feeder_mbps = max(hop.mbps, FEEDER_MBPS_PER_STREAM * streams[link])
            mbps = TRUNK_MBPS_PER_STREAM * max(streams[link], dishes[link]) if link == trunk else feeder_mbps
            stage.mesh.hops[i] = replace(hop, snr_db=None, mbps=mbps)
    stage.fade = trunk, 0.4 * stage.duration_s, 0.6 * stage.duration_s


def fade(stage: Stage) -> None:
    """The link with the most streams for its capacity loses 60% for the middle third of the run."""
    streams = _crossings(stage.paths())
    hop = max(stage.mesh.hops, key=lambda hop: streams[frozenset((hop.a, hop.b))] / hop.mbps)
    stage.fade = frozenset((hop.a, hop.b)), round(stage.duration_s / 3), round(2 * stage.duration_s / 3)


def crowd(stage: Stage) -> None:
    """Within 3 s, half as many viewers again ask for a match, all over one gateway's busiest link."""
    first_hop = Counter(tuple(path[:2]) for path in stage.paths()).most_common(1)[0][0]
    known = [*stage.audience.paths_from(first_hop[0]).values(), *stage.paths()]
    paths = [path for path in known if tuple(path[:2]) == first_hop]
    for i in stage.rng.integers(len(paths), size=stage.streams // 2):
        stage.events.append(stage.audience.start(stage.duration_s / 3 + stage.rng.uniform(0, 3), paths[i]))


def faults(stage: Stage) -> None:
    """In turn: crashes, lost disks, pauses, a partition, and a valley-wide power cut."""
    rng, act_s = stage.rng, stage.duration_s / 7
    busy = [str(relay) for relay in rng.permutation(sorted({relay for path in stage.paths() for relay in path}))]
    homes = [home for home, _ in Counter(path[0] for path in stage.paths()).most_common()]
    few = max(1, len(stage.mesh.roofs) // 60)
    for relay in busy[:few]:
        stage.events += _bounce(relay, act_s + rng.uniform(0, 3), rng.uniform(1, 6))
    for i, relay in enumerate(list(_far_apart(stage.audience.graph, homes))[:few]):
        stage.events += _bounce(relay, 2 * act_s + rng.uniform(0, 3), rng.uniform(1, 6), "old" if i % 2 else "empty")
    for relay in busy[-few:]:
        t = 3 * act_s + rng.uniform(0, 3)
        stage.events += [Pause(round(t, 2), relay), Resume(round(t + rng.uniform(0.5, 6), 2), relay)]
    west = sorted(stage.mesh.roofs, key=lambda name: stage.mesh.roofs[name].position)[: len(stage.mesh.roofs) // 2]
    stage.events += [Partition(round(4 * act_s, 2), tuple(west)), Heal(round(4.4 * act_s, 2))]
    for relay in stage.mesh.roofs:
        stage.events += _bounce(relay, 5.3 * act_s, rng.uniform(2, 8))


def blackout(stage: Stage) -> None:
    """A power cut, after which one rooftop in twenty stays dark. Gateways are tended, and all come back."""
    t = round(stage.duration_s / 4, 2)
    for roof in stage.mesh.roofs.values():
        crash, restart = _bounce(roof.name, t, stage.rng.uniform(3, 8))
        stage.events += [crash, restart] if roof.gateway or stage.rng.random() > STAYS_DARK else [crash]


def _bounce(relay: str, t: float, down_s: float, disk: Disk = "kept") -> list[Event]:
    return [Crash(round(t, 2), relay), Restart(round(t + down_s, 2), relay, disk)]


def _far_apart(graph: nx.Graph, relays: list[str]) -> Iterator[str]:
    """Relays within 4 hops of each other do not lose their disks together."""
    barred: set[str] = set()
    for relay in relays:
        if relay not in barred:
            barred.update(nx.single_source_shortest_path_length(graph, relay, 4))
            yield relay
