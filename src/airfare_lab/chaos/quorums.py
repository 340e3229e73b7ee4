"""Works out from a run's faults alone whether a home may lack a quorum of its neighbours' disks.

The judge does not know which neighbours a home has chosen as its voters. It follows every choice that docs/ledger.md
allows, so a home that chooses too few voters cannot excuse its own wait.
"""

from collections.abc import Iterator, Sequence
from itertools import combinations, pairwise
from math import inf
from typing import NamedTuple

from airfare_lab.audit.air import Air
from airfare_lab.audit.signal import INSTANT_S, instants
from airfare_lab.scenario import WARM_UP_S, Crash, Restart
from airfare_lab.simulator.disk import OLD_DISK_S

MOST_VOTERS = 5
JOINING_S = 5.0
"""A neighbour is a voter, if there is room for it, once its link has worked for this long."""
ROUND_TRIP_S = 1.5
"""An `ok` can rest on a neighbour that died at most this long before, and no home misses a neighbour sooner."""
PROVING_S = 15.0
"""A restarted home has caught up once enough neighbours have worked for this long, which allows for a late boot."""


class Standing(NamedTuple):
    """One state that a home's ledger may be in."""

    voters: frozenset[str] = frozenset()
    restarted_at: float = -inf  # if the home has yet to catch up after that restart
    emptied: frozenset[str] = frozenset()  # the relays whose disks have no copy, which may include the home

    @property
    def needed(self) -> int:
        return min(len(self.voters), 2 if len(self.voters) > 2 else 1)

    def can_commit(self, live: frozenset[str]) -> bool:
        return len(self.voters & live) >= self.needed


class Quorums:
    def __init__(self, air: Air, home: str, saves: Sequence[float], backups: bool) -> None:
        """`saves` has the times at which the home acknowledged a change. With `backups`, an old disk may be empty."""
        self._air, self._home, self._saves = air, home, saves
        self._links = {name: air.working[link] for name, link in air.neighbours[home].items()}
        self._restarts = list(_restarts(air, backups))

    def may_wait(self, started_at: float, begin: float, end: float) -> bool:
        """Whether a request may have to wait for this whole span, if its stream's start was first sent at that time."""
        live = frozenset(name for name, link in self._links.items() if link.always(begin, end))
        return any(
            not each.can_commit(live) or (started_at < each.restarted_at and not self._can_catch_up(each, live))
            for each in self._standings(end)
        )

    def _standings(self, end: float) -> set[Standing]:
        """Follows the home through each stretch of time in which the same links work."""
        changes = {*instants(list(self._links.values()))[1:], *(t for t, _, _ in self._restarts)}
        standings = {Standing()}
        for since, until in pairwise([-WARM_UP_S, *sorted(t for t in changes if -WARM_UP_S < t < end), end]):
            for t, relay, is_empty in self._restarts:
                if t == since:
                    standings = {self._after_a_restart(each, t, relay, is_empty) for each in standings}
            live = frozenset(name for name, link in self._links.items() if link.at(since + INSTANT_S / 2))
            if any(since + ROUND_TRIP_S < t < until for t in self._saves):  # which rules out any that cannot commit
                standings = {each for each in standings if each.can_commit(live)} or standings
            standings = {later for each in standings for later in self._after_a_stretch(each, live, since, until)}
        return standings

    def _after_a_restart(self, standing: Standing, t: float, relay: str, is_empty: bool) -> Standing:
        if is_empty and (relay == self._home or relay in self._links):
            standing = standing._replace(emptied=standing.emptied | {relay})
        return standing._replace(restarted_at=t) if relay == self._home else standing

    def _can_catch_up(self, standing: Standing, live: frozenset[str]) -> bool:
        missing = (standing.voters - live) | (standing.emptied & (standing.voters | {self._home}))
        return live == self._links.keys() or len(missing) < standing.needed

    def _after_a_stretch(
        self, standing: Standing, live: frozenset[str], since: float, until: float
    ) -> Iterator[Standing]:
        is_behind = standing.restarted_at > -inf
        if not live or not standing.can_commit(live) or (is_behind and not self._can_catch_up(standing, live)):
            yield standing
            return
        is_settled = until - since >= (PROVING_S if is_behind else JOINING_S)
        if not is_settled:
            yield standing
        has_dropped_the_dead = any(since < t < until - PROVING_S for t in self._saves)
        unmissed = {name for name in standing.voters if self._links[name].ever(until - ROUND_TRIP_S, until)}
        for pool in [live] if has_dropped_the_dead else [live | unmissed, live | standing.voters]:
            for voters in combinations(sorted(pool), min(len(pool), MOST_VOTERS)):
                if standing.voters & live <= set(voters):
                    yield Standing(frozenset(voters), emptied=standing.emptied - live - {self._home})


def _restarts(air: Air, backups: bool) -> Iterator[tuple[float, str, bool]]:
    """Yields each restart's time and relay, and whether that relay's disk may have been empty."""
    crashed_at = {}
    for t, fault in air.faults:
        if isinstance(fault, Crash):
            crashed_at[fault.relay] = t
        elif isinstance(fault, Restart):
            may_predate_it = backups or crashed_at[fault.relay] < OLD_DISK_S
            yield t, fault.relay, fault.disk == "empty" or (fault.disk == "old" and may_predate_it)
