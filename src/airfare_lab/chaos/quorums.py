"""Works out from a run's faults alone whether a home may lack a quorum of its neighbours' disks.

The judge does not know which neighbours a home has seated. It follows every choice that docs/ledger.md allows, so a
home that seats too few cannot excuse its own wait.
"""

from collections.abc import Iterator, Sequence
from itertools import combinations, pairwise
from math import inf
from typing import NamedTuple

from airfare_lab.audit.air import Air
from airfare_lab.audit.signal import INSTANT_S, instants
from airfare_lab.scenario import WARM_UP_S, Crash, Restart
from airfare_lab.simulator.disk import OLD_DISK_S

SEATS = 5
JOINING_S = 5.0
"""A neighbour has a seat, if one is free, once its link has worked for this long."""
ROUND_TRIP_S = 1.5
"""An `ok` can rest on a neighbour that died at most this long before, and no home misses a neighbour sooner."""
PROVING_S = 15.0
"""A restarted home has caught up once enough neighbours have worked for this long, which allows for a late boot."""


class Standing(NamedTuple):
    """One state that a panel may be in."""

    seats: frozenset[str] = frozenset()
    is_unread: bool = False  # the home has restarted, and has yet to catch up
    emptied: frozenset[str] = frozenset()  # the relays whose disks have no copy, which may include the home

    @property
    def needed(self) -> int:
        return (len(self.seats) + 1) // 2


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

    def may_wait(self, begin: float, end: float) -> bool:
        """Whether a request may have to wait for this whole span."""
        live = frozenset(name for name, link in self._links.items() if link.always(begin, end))
        return not all(self._works(each, live) for each in self._standings(end))

    def _works(self, standing: Standing, live: frozenset[str]) -> bool:
        missing = (standing.seats - live) | (standing.emptied & (standing.seats | {self._home}))
        can_be_read = not standing.seats or live == self._links.keys() or len(missing) < standing.needed
        return len(standing.seats & live) >= standing.needed and (can_be_read or not standing.is_unread)

    def _standings(self, end: float) -> set[Standing]:
        """Follows the home through each stretch of time in which the same links work."""
        changes = {*instants(list(self._links.values()))[1:], *(t for t, _, _ in self._restarts)}
        standings = {Standing()}
        for since, until in pairwise([-WARM_UP_S, *sorted(t for t in changes if -WARM_UP_S < t < end), end]):
            for t, relay, is_empty in self._restarts:
                if t == since:
                    standings = {self._after_a_restart(each, relay, is_empty) for each in standings}
            if live := frozenset(name for name, link in self._links.items() if link.at(since + INSTANT_S / 2)):
                standings = self._after_a_stretch(standings, live, since, until)
        return standings

    def _after_a_restart(self, standing: Standing, relay: str, is_empty: bool) -> Standing:
        if is_empty and (relay == self._home or relay in self._links):
            standing = standing._replace(emptied=standing.emptied | {relay})
        return standing._replace(is_unread=True) if relay == self._home else standing

    def _after_a_stretch(
        self, standings: set[Standing], live: frozenset[str], since: float, until: float
    ) -> set[Standing]:
        working = {each for each in standings if self._works(each, live)}
        stuck = standings - working
        if stuck and since < min(self._saves, default=inf):  # Until its `ok`, the stream may be put in a new panel.
            working.add(Standing())
        is_new = since + ROUND_TRIP_S < self._new_name_at < until - JOINING_S
        is_saved = any(since + ROUND_TRIP_S < t < until for t in self._saves)
        later = set() if working and (is_new or is_saved) else stuck
        has_noticed_deaths = any(since < t < until - JOINING_S for t in self._saves)
        for each in working:
            if until - since < (PROVING_S if each.is_unread else JOINING_S):
                later.add(each)
            unmissed = {name for name in each.seats if self._links[name].ever(until - ROUND_TRIP_S, until)}
            for believed in [live] if has_noticed_deaths else [live | unmissed, live | each.seats]:
                emptied = each.emptied - live - {self._home}
                dead = each.seats - believed
                for kept in dead, frozenset(name for name in dead if not self._may_be_replaced(name, live, until)):
                    later.update(Standing(seats, emptied=emptied) for seats in _lineups(believed, kept))
        return later

    def _may_be_replaced(self, dead: str, live: frozenset[str], t: float) -> bool:
        """Whether a live neighbour first appeared after a dead one's death, or too shortly before it."""
        died_at = max((min(until, t) for since, until in self._links[dead].spans() if since < t), default=t)
        return not all(self._links[name].ever(-WARM_UP_S, died_at - ROUND_TRIP_S) for name in live)


def _lineups(live: frozenset[str], dead: frozenset[str]) -> Iterator[frozenset[str]]:
    """Yields the seats that a home may choose. A dead neighbour keeps its seat only as the third of three."""
    for best in combinations(sorted(live), min(len(live), SEATS)):
        for kept in combinations(sorted(dead), min(len(dead), len(best) == 2)):
            yield frozenset((*best, *kept))


def _restarts(air: Air, backups: bool) -> Iterator[tuple[float, str, bool]]:
    """Yields each restart's time and relay, and whether that relay's disk may have been empty."""
    crashed_at = {}
    for t, fault in air.faults:
        if isinstance(fault, Crash):
            crashed_at[fault.relay] = t
        elif isinstance(fault, Restart):
            may_predate_it = backups or crashed_at[fault.relay] < OLD_DISK_S
            yield t, fault.relay, fault.disk == "empty" or (fault.disk == "old" and may_predate_it)
