"""Groups of conflicting links, over time."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cache
from itertools import combinations
from typing import TypeAlias

import networkx as nx
import numpy as np

from airfare_lab.audit.air import Air
from airfare_lab.audit.signal import ALWAYS, Signal, instants, least, total

Clique: TypeAlias = frozenset[int]
Pair: TypeAlias = tuple[int, int]


@dataclass(frozen=True, eq=False)
class Group:
    links: Clique
    present: Signal  # when all its links conflict; it is harmless to count it while inside a larger group

    def load(self, airtime: Mapping[int, Signal]) -> Signal:
        return total(airtime[link] for link in self.links if link in airtime) * self.present


class Conflicts:
    """The conflicts among some links. Each group lies in a *cover*, a maximal clique of all conflicts ever."""

    def __init__(self, air: Air, links: set[int]) -> None:
        when = air.conflicts(links)
        graph = nx.Graph(list(when))
        graph.add_nodes_from(links)
        self._covers: dict[Clique, dict[Pair, Signal]] = {
            frozenset(cover): {pair: when[pair] for pair in combinations(sorted(cover), 2) if when[pair] is not ALWAYS}
            for cover in nx.find_cliques(graph)
        }
        self._covers_of: dict[int, list[Clique]] = defaultdict(list)
        for cover in self._covers:
            for link in cover:
                self._covers_of[link].append(cover)

    def groups(
        self, counted: Callable[[Signal], Signal] = lambda when: when, around: Iterable[int] | None = None
    ) -> list[Group]:
        """Returns all groups that ever exist, or those `around` some links. `counted` says when a conflict counts."""
        links = set(self._covers_of if around is None else around)
        counted = cache(counted)
        found: dict[Clique, Group] = {}
        for cover in self._covers_around(links):
            whens = {pair: counted(when) for pair, when in self._covers[cover].items()}
            for clique in {clique for apart in _arrangements(whens) for clique in _split(cover, apart)}:
                if clique not in found and clique & links:
                    needed = {when for pair, when in whens.items() if clique.issuperset(pair)}
                    found[clique] = Group(clique, least(needed))
        return sorted(found.values(), key=lambda group: sorted(group.links))

    def around(self, links: Iterable[int], counts: Callable[[Signal], bool]) -> set[Clique]:
        """The groups of these links, with the conflicts that `counts` picks."""
        mine = set(links)
        return {
            clique
            for cover in self._covers_around(mine)
            for clique in _split(cover, [pair for pair, when in self._covers[cover].items() if not counts(when)])
            if clique & mine
        }

    def _covers_around(self, links: Iterable[int]) -> set[Clique]:
        return {cover for link in links for cover in self._covers_of[link]}


def _arrangements(whens: dict[Pair, Signal]) -> Iterator[list[Pair]]:
    """Yields each set of pairs that is, at some time, exactly the set of pairs that do not conflict."""
    signals = list(set(whens.values())) or [ALWAYS]
    times = instants(signals)
    for row in np.unique(np.array([signal.sample(times) for signal in signals]).T, axis=0):
        off = {signal for signal, on in zip(signals, row, strict=True) if not on}
        yield [pair for pair, when in whens.items() if when in off]


def _split(cover: Clique, apart: list[Pair]) -> list[Clique]:
    """The maximal cliques of a cover without some of its conflicts."""
    if not apart:
        return [cover]
    gaps = nx.Graph(apart)
    common = cover.difference(gaps)
    return [common.union(clique) for clique in nx.find_cliques(nx.complement(gaps))]
