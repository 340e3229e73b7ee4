"""One relay's part of an air that is written out in advance, and the surveys that the relay takes of it."""

import math
from array import array
from bisect import bisect_right
from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import replace

from airfare.protocol.ports import Link, Survey
from airfare.radio.routes import Routes, relay_serving

READINGS_PER_S = 10


class Steps:
    """A step function of time. Its first value also holds before its first time.

    Arrays, unlike lists of floats, are not written to when read, so forked relays go on sharing their memory.
    """

    __slots__ = ("changes", "values")

    def __init__(self, steps: Iterable[tuple[float, float]]) -> None:
        self.changes, self.values = array("d"), array("d")
        for t, value in dict(steps).items():  # of two steps at one time, the later counts
            if not self.values or value != self.values[-1]:
                self.changes.append(t)
                self.values.append(value)
        del self.changes[0]

    def at(self, t: float) -> float:
        return self.values[bisect_right(self.changes, t)]


class ScriptedLink(Struct, frozen=True):
    channel: int
    kbps: Steps  # in the direction in which this relay transmits, which is all that it can measure
    is_tail: bool = False


class Script(Struct, frozen=True):
    """Everything is by neighbour, and a step function other than `kbps` is 1 for yes and 0 for no."""

    relay: str
    links: dict[str, ScriptedLink]
    hears: dict[tuple[str, int], Steps]  # by neighbour and channel, links included, whatever the partitions
    reach: dict[str, Steps]  # heard on some channel, and not partitioned away
    beacons: dict[str, Steps]  # in reach, and running
    heals: tuple[tuple[float, str], ...]
    routes: Routes

    def reaches(self, neighbour: str, t: float) -> bool:
        """Whether a datagram that is sent at `t` can get there."""
        reach = self.reach.get(neighbour)
        return reach is not None and reach.at(t) > 0


class Surveyor:
    """Reads a script as a radio would, at every tenth of a second. `beacons.py` makes crashes and partitions show."""

    due: float
    """When the next reading may differ from the last."""

    def __init__(self, script: Script) -> None:
        self._last: Survey | None = None
        self._read_at = -math.inf
        self._scripts = 0
        self.follow(script)
        self._reroute(script.routes, 0)

    def follow(self, script: Script) -> None:
        """Goes on with another script, for air that is changed by hand."""
        self._script = script
        self._scripts += 1
        self._hearing_changes = _readings(t for steps in script.hears.values() for t in steps.changes)
        capacity_changes = [t for link in script.links.values() for t in link.kbps.changes]
        heals = [t for t, _ in script.heals]
        self._changes = _readings([*self._hearing_changes, *capacity_changes, *heals, *script.routes.changes])
        self._hearing: tuple[int, frozenset[tuple[str, int]]] | None = None
        self.due = -math.inf

    def read(self, now: float) -> Survey | None:
        """The latest reading, unless it is no news."""
        script, last = self._script, self._last
        t = math.floor(now * READINGS_PER_S + 1e-6) / READINGS_PER_S
        routing = (script.routes, script.routes.routing_at(t))
        if routing != self._routing:
            self._reroute(*routing)
        links = {name: Link(link.channel, link.kbps.at(t), is_tail=link.is_tail) for name, link in script.links.items()}
        healed = frozenset([name for at, name in script.heals if self._read_at < at <= t] if last else ())
        survey = Survey(links, self._hears(t), self._scripts << 32 | routing[1], healed)
        survey = self._last = replace(survey, max_hops=script.routes.max_hops)
        self._read_at = t
        upcoming = bisect_right(self._changes, t)
        self.due = self._changes[upcoming] if upcoming < len(self._changes) else math.inf
        same = last and (last.links, last.hears, last.routing) == (links, survey.hears, survey.routing)
        return None if same and not healed else survey

    def next_hop(self, to: str) -> str | None:
        """It searches only as far as it must, since on a map of hubs every relay is within a few hops."""
        relay = relay_serving(to)
        while relay not in self._next_hops and (path := next(self._search, None)):
            self._next_hops[path[-1]] = path[:2][-1]
        return self._next_hops.get(relay)

    def _reroute(self, routes: Routes, routing: int) -> None:
        self._routing, self._search = (routes, routing), routes.search(self._script.relay, routing)
        self._next_hops: dict[str, str] = {}

    def _hears(self, t: float) -> frozenset[tuple[str, int]]:
        step = bisect_right(self._hearing_changes, t)
        if self._hearing is None or self._hearing[0] != step:
            self._hearing = step, frozenset(heard for heard, steps in self._script.hears.items() if steps.at(t))
        return self._hearing[1]


def _readings(times: Iterable[float]) -> "array[float]":
    """The first reading at or after each of the times."""
    readings = set()
    for t in set(times):
        nearest = round(t * READINGS_PER_S)
        readings.add((nearest + (nearest / READINGS_PER_S < t)) / READINGS_PER_S)
    return array("d", sorted(readings))
