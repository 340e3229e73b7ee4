"""How base layers would load a stream's groups over a span of time: at the worst, and at the best."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache, cached_property
from math import inf
from typing import NamedTuple

import numpy as np

from airfare_lab.audit.air import Path
from airfare_lab.audit.groups import Clique
from airfare_lab.audit.run import Run
from airfare_lab.audit.signal import Signal, Span, combine, greatest, total
from airfare_lab.audit.streams import History


class Claim(NamedTuple):
    """A stream's base layer on one link, in one direction."""

    stream: History
    kbps: float  # stretched, if it goes against a lopsided link
    when: Signal  # it reserved that air, or may have been asking for it


class BaseLoads:
    def __init__(self, run: Run) -> None:
        self._run = run
        self._lately = cache(Signal.highest)

    def groups_of(self, stream: History, span: Span) -> set[Clique]:
        """On every path that it used in the span, with every conflict."""
        links = {link for path, when in _paths(stream) if when.ever(*span) for link in self._run.air.hops(path)}
        return self._run.conflicts.around(links, lambda when: when.ever(*span))

    def rivals(self, stream: History, span: Span) -> set[History]:
        """The other streams that crossed one of those groups."""
        links = set().union(*self.groups_of(stream, span))
        return {claim.stream for link in links for claim in self._claims[link] if claim.when.ever(*span)} - {stream}

    def at_the_worst(self, stream: History, span: Span, rivals: Iterable[History]) -> float:
        """The load of its fullest group, with each link at its lowest capacity above 0."""
        counted = {stream, *rivals}
        groups = self.groups_of(stream, span)
        airtime = {}
        for link in set().union(*groups):
            kbps: dict[History, float] = defaultdict(float)
            for claim in self._claims[link]:
                if claim.stream in counted and claim.when.ever(*span):
                    kbps[claim.stream] = max(kbps[claim.stream], claim.kbps)
            airtime[link] = sum(kbps.values()) / self._kbps_if_up[link].between(*span).min()
        return _fullest(groups, airtime)

    def at_the_best(self, stream: History, path: Path, span: Span) -> float:
        """The load of its fullest group on a path, beside the streams above it that ran throughout the span.

        Each link has its highest capacity, and only the conflicts that lasted the span count.
        """
        air = self._run.air
        groups = self._run.conflicts.around(air.hops(path), lambda when: when.always(*span))
        running = [
            (flow.stream, flow.path)
            for flow in self._run.flows
            if flow.stream.surely_outranks(stream) and flow.on.always(*span) and air.whole(flow.path).always(*span)
        ]
        airtime: dict[int, float] = defaultdict(float)
        for each, its_path in [(stream, path), *running]:
            for link, stretch in air.crossings(its_path):
                airtime[link] += each.base_kbps * stretch / air.kbps[link].between(*span).max()
        return _fullest(groups, airtime)

    def at_the_worst_lately(
        self, stream: History, path: Path, last_s: float, counts: Callable[[History], bool]
    ) -> Signal:
        """At each instant, the load of its fullest group on a path, at the worst of the last `last_s` seconds.

        Of the other streams that `counts` picks, only those that were active in that time are added.
        """
        own = dict(self._run.air.crossings(path))
        groups = self._run.conflicts.groups(lambda when: self._lately(when, last_s), around=own)
        airtime = {}
        for link in set().union(*(group.links for group in groups)):
            kbps = [
                self._lately(claim.when, last_s) * self._lately(claim.stream.active, last_s).scaled(claim.kbps)
                for claim in self._claims[link]
                if claim.stream is not stream and counts(claim.stream)
            ]
            kbps.append(Signal.of(stream.base_kbps * own.get(link, 0)))
            airtime[link] = total(kbps) / self._kbps_if_up[link].lowest(last_s)
        return greatest(group.load(airtime) for group in groups)

    @cached_property
    def _kbps_if_up(self) -> list[Signal]:
        """Infinite while a link is down, because a link that is down preempts nobody."""
        return [combine(lambda kbps: np.where(kbps > 0, kbps, inf), capacity) for capacity in self._run.air.kbps]

    @cached_property
    def _claims(self) -> dict[int, list[Claim]]:
        """By link."""
        found = defaultdict(list)
        for stream in self._run.streams.values():
            whens = defaultdict(list)
            for path, when in _paths(stream):
                for crossing in self._run.air.crossings(path):
                    whens[crossing].append(when)
            either = cache(greatest)
            for (link, stretch), its in whens.items():
                found[link].append(Claim(stream, stream.base_kbps * stretch, either(tuple(its))))
        return found


def _paths(stream: History) -> Iterator[tuple[Path, Signal]]:
    """Where and when it reserved air, or may have been asking for it."""
    yield from stream.paths.items()
    yield from stream.wanted_routes.items()


def _fullest(groups: Iterable[Clique], airtime: dict[int, float]) -> float:
    return max((sum(airtime[link] for link in group) for group in groups), default=0.0)
