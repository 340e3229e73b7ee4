"""Works out from a run's faults alone whether a home may lack a quorum of its neighbours' disks.

The judge does not know which neighbours a home has seated. It follows every choice that docs/ledger.md allows, so a
home that seats too few cannot excuse its own wait.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import combinations, pairwise
from math import inf
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from airfare_lab.audit.air import Air
from airfare_lab.audit.signal import INSTANT_S, instants
from airfare_lab.scenario import WARM_UP_S, Crash, Restart
from airfare_lab.simulator.disk import OLD_DISK_S

SEATS, HUB_SEATS, HUB_QUORUM = 5, 7, 4
JOINING_S = 5.0
"""A neighbour has a seat, if one is free, once its link has worked for this long."""
ROUND_TRIP_S = 1.5
"""An `ok` can rest on a neighbour that died at most this long before, and no home misses a neighbour sooner."""
ROSTER_S = 615.0
"""An absent neighbour has left a running home's roster after this long."""
PROVING_S = 15.0
"""A restarted home has caught up once enough neighbours have worked for this long, which allows for a late boot."""


Lineups: TypeAlias = NDArray[np.bool_]
"""A set of lineups, as a flag for each one in `AllLineups`."""


class AllLineups:
    """Every way to seat up to five neighbours, or seven. A hub has very many, so they are examined all at once."""

    def __init__(self, neighbours: Iterable[str]) -> None:
        self._bits = {name: 1 << n for n, name in enumerate(neighbours)}
        sizes = *range(SEATS + 1), HUB_SEATS
        seats = [sum(each) for size in sizes for each in combinations(self._bits.values(), size)]
        self._seats = np.array(seats, np.int64)
        self.sizes = np.bitwise_count(self._seats)
        self.quorums = np.where(self.sizes == HUB_SEATS, HUB_QUORUM, np.minimum((self.sizes + 1) // 2, 2))

    def seated(self, names: Iterable[str]) -> NDArray[np.uint8]:
        """Returns how many of these relays each lineup seats."""
        return np.asarray(np.bitwise_count(self._seats & self._mask(names)))

    def absentees(self, lineups: Lineups, live: frozenset[str]) -> list[frozenset[str]]:
        """Returns the different sets of seats, among those lineups, whose neighbours are not live."""
        masks = np.unique(self._seats[lineups] & ~self._mask(live))
        return [frozenset(name for name, bit in self._bits.items() if mask & bit) for mask in masks.tolist()]

    def choices(self, live: frozenset[str], dead: frozenset[str]) -> Lineups:
        """Returns the lineups that a home may choose. A dead neighbour keeps its seat only as the third of three."""
        best = HUB_SEATS if len(live) >= HUB_SEATS else min(len(live), SEATS)
        kept = min(len(dead), len(live) == 2)
        return np.asarray((self.seated(live) == best) & (self.seated(dead) == kept) & (self.sizes == best + kept))

    def _mask(self, names: Iterable[str]) -> int:
        return sum(self._bits.get(name, 0) for name in names)


class Standing(NamedTuple):
    """A panel's state, apart from its lineup."""

    is_unread: bool = False  # the home has restarted, and has yet to catch up
    emptied: frozenset[str] = frozenset()  # the relays whose disks have no copy, which may include the home
    restarted: frozenset[str] = frozenset()  # the neighbours that have not caught up since they started


Panels: TypeAlias = dict[Standing, Lineups]
"""The states that a panel may be in, each with the lineups that it may have in that state."""


class Quorums:
    """Follows the panel that keeps one stream, or with no arguments about the stream, all of a home's panels."""

    def __init__(
        self, air: Air, home: str, backups: bool, saves: Sequence[float] = (), new_name_at: float = inf
    ) -> None:
        """With `backups`, an old disk may be empty. `saves` has the times of the `ok`s of the stream's requests.

        A start with a new name, first sent at `new_name_at`, must be given to a panel that works.
        """
        self._home, self._saves, self._new_name_at = home, saves, new_name_at
        self._links = {name: air.working[link] for name, link in air.neighbours[home].items()}
        self._restarts = list(_restarts(air, backups))
        self._all = AllLineups(self._links)

    def may_wait(self, begin: float, end: float) -> bool:
        """Whether a request may have to wait for this whole span."""
        live = frozenset(name for name, link in self._links.items() if link.always(begin, end))
        return any((lineups & ~self._working(each, live)).any() for each, lineups in self._panels(end).items())

    def may_need_a_neighbour(self, end: float) -> bool:
        """Whether a neighbour was on the home's roster at a restart, and has not been heard since.

        After a lost disk, every earlier neighbour counts.
        """
        boots = {t: is_empty for t, relay, is_empty in self._restarts if relay == self._home and t < end}
        return any(
            self._has_missed_one(-WARM_UP_S if any(boots.values()) else max(boot - ROSTER_S, -WARM_UP_S), boot, end)
            for boot in boots
        )

    def has_only_strangers(self, begin: float, end: float) -> bool:
        """Whether all the live neighbours are new ones, whose arrival none of the others lived to save."""
        live = {name for name, link in self._links.items() if link.ever(begin, end)}
        dead = [name for name, link in self._links.items() if name not in live and link.ever(-WARM_UP_S, end)]
        deaths = [self._died_at(name, end) for name in dead]
        return bool(live and deaths) and not any(self._links[name].ever(-WARM_UP_S, max(deaths)) for name in live)

    def _has_missed_one(self, enrolled_since: float, boot: float, end: float) -> bool:
        roster = (link for link in self._links.values() if link.ever(enrolled_since, boot))
        return not all(link.lowest(JOINING_S).ever(min(boot + JOINING_S, end), end) for link in roster)

    def _working(self, standing: Standing, live: frozenset[str]) -> Lineups:
        every = self._all
        has_quorum: Lineups = every.seated(live) >= every.quorums
        if not standing.is_unread or live == self._links.keys():
            return has_quorum
        missing = every.sizes - every.seated(live - standing.emptied) + (self._home in standing.emptied)
        is_unsure = (every.seated(live) < every.sizes) | (every.quorums == 1)
        missing = missing + (is_unsure & (every.seated(live & standing.restarted - standing.emptied) > 0))
        can_be_read: Lineups = (every.sizes == 0) | (missing < every.quorums)
        return has_quorum & can_be_read

    def _panels(self, end: float) -> Panels:
        """Follows the home through each stretch of time in which the same links work."""
        changes = {*instants(list(self._links.values()))[1:], *(t for t, _, _ in self._restarts)}
        panels = {Standing(): self._all.sizes == 0}
        for since, until in pairwise([-WARM_UP_S, *sorted(t for t in changes if -WARM_UP_S < t < end), end]):
            for t, relay, is_empty in self._restarts:
                if t == since:
                    panels = _united((self._after_a_restart(each, relay, is_empty), panels[each]) for each in panels)
            if live := frozenset(name for name, link in self._links.items() if link.at(since + INSTANT_S / 2)):
                panels = _united(self._after_a_stretch(panels, live, since, until))
        return panels

    def _after_a_restart(self, standing: Standing, relay: str, is_empty: bool) -> Standing:
        if is_empty and (relay == self._home or relay in self._links):
            standing = standing._replace(emptied=standing.emptied | {relay})
        if relay in self._links:
            standing = standing._replace(restarted=standing.restarted | {relay})
        return standing._replace(is_unread=True) if relay == self._home else standing

    def _after_a_stretch(
        self, panels: Panels, live: frozenset[str], since: float, until: float
    ) -> Iterator[tuple[Standing, Lineups]]:
        working = _united((each, lineups & self._working(each, live)) for each, lineups in panels.items())
        stuck = _united((each, lineups & ~self._working(each, live)) for each, lineups in panels.items())
        if stuck and since < min(self._saves, default=inf):  # Until its `ok`, the stream may be put in a new panel.
            working = _united([*working.items(), (Standing(), self._all.sizes == 0)])
        is_new = since + ROUND_TRIP_S < self._new_name_at < until - JOINING_S
        is_saved = any(since + ROUND_TRIP_S < t < until for t in self._saves)
        if not (working and (is_new or is_saved)):
            yield from stuck.items()
        for each, lineups in working.items():
            if until - since < (PROVING_S if each.is_unread else JOINING_S):
                yield each, lineups
            caught_up = Standing(emptied=each.emptied - live - {self._home}, restarted=each.restarted - live)
            for absent in self._all.absentees(lineups, live):
                yield from ((caught_up, choices) for choices in self._reseated(live, absent, since, until))

    def _reseated(self, live: frozenset[str], absent: frozenset[str], since: float, until: float) -> Iterator[Lineups]:
        """Yields the lineups that a working panel with these absent seats may have changed to."""
        has_noticed_deaths = any(since < t < until - JOINING_S for t in self._saves)
        unmissed = {name for name in absent if self._links[name].ever(until - ROUND_TRIP_S, until - INSTANT_S)}
        for believed in [live] if has_noticed_deaths else [live | unmissed, live | absent]:
            dead = absent - believed
            for kept in {dead, frozenset(name for name in dead if not self._may_be_replaced(name, live, until))}:
                yield self._all.choices(believed, kept)

    def _may_be_replaced(self, dead: str, live: frozenset[str], t: float) -> bool:
        """Whether a live neighbour first appeared after a dead one's death, or too shortly before it."""
        return not all(self._links[name].ever(-WARM_UP_S, self._died_at(dead, t) - ROUND_TRIP_S) for name in live)

    def _died_at(self, dead: str, t: float) -> float:
        return max((min(until, t) for since, until in self._links[dead].spans() if since < t), default=t)


def _united(parts: Iterable[tuple[Standing, Lineups]]) -> Panels:
    panels: Panels = {}
    for standing, lineups in parts:
        if lineups.any():
            panels[standing] = lineups | panels.get(standing, False)
    return panels


def _restarts(air: Air, backups: bool) -> Iterator[tuple[float, str, bool]]:
    """Yields each restart's time and relay, and whether that relay's disk may have been empty."""
    crashed_at = {}
    for t, fault in air.faults:
        if isinstance(fault, Crash):
            crashed_at[fault.relay] = t
        elif isinstance(fault, Restart):
            may_predate_it = backups or crashed_at[fault.relay] < OLD_DISK_S
            yield t, fault.relay, fault.disk == "empty" or (fault.disk == "old" and may_predate_it)
