"""Finishes the migration from releases before 2.0, which no one disk can do. No other rule knows of those releases.

`migration` converts each old copy as its store is opened. But those releases left no trace of a forgotten stream, so
only the censuses of several copies tell which streams had ended.
"""

import math
from collections.abc import Iterable

from airfare.protocol.ledger.book import Book
from airfare.protocol.ledger.census import IMPORTED, Census, fates_of, name_hash, unnamed
from airfare.protocol.ledger.facts import Change, Copy, Gone, Lineup, Member, Panel, Replica, Row
from airfare.protocol.ledger.streams import Trace

READ_FOR_GOOD = 4  # the last count of an unnamed neighbour on the roster. It has 1 at first, and 2 if given up


class UpgradedBook(Book):
    def __init__(self, facts: Copy, run: int, wall_time: int, trace: Trace) -> None:
        self._fates = fates_of(())
        super().__init__(facts, run, wall_time, trace)

    def on_report(self, replica: Replica, current: Iterable[int]) -> None:
        super().on_report(replica, current)
        if (alias := unnamed(name_hash(replica.name))) in self.facts.roster:
            self._add(Member(alias, READ_FOR_GOOD))

    def is_read(self, lineup: Lineup, panel: int) -> bool:
        """Any replica of an old release may have missed a change."""
        if lineup.run != IMPORTED or not lineup.replicas:
            return super().is_read(lineup, panel)
        missing, restarted = self._unsure_votes(lineup, panel)
        missing += lineup.home != self.facts.id
        if self._has_heard_every_replica(lineup):
            return self.awaits_nobody or missing < lineup.need
        return missing + restarted < lineup.need

    def owner(self, name: str) -> Row | None:
        return self._latest_claimant(name) if self._fates.forgotten else super().owner(name)

    def rows_named(self, name: str) -> list[Row]:
        rows, forgotten = super().rows_named(name), self._fates.forgotten
        return [row for row in rows if row.id[0] != IMPORTED or row.id[1] not in forgotten] if forgotten else rows

    def settle(self, most: float = math.inf) -> bool:
        if self._fates.forgotten and IMPORTED in self.committed:
            for place in sorted(self._fates.forgotten):
                self._add(Gone(IMPORTED, place, place))
            self._fates = self._fates._replace(forgotten=set())
        return super().settle(most)

    def _enrol_replicas(self, panel: Panel) -> None:
        if panel.id != IMPORTED:
            super()._enrol_replicas(panel)

    def _is_unproven(self, row: Row, saved: Row) -> bool:
        return super()._is_unproven(row, saved) or self._is_in_doubt(saved)

    def _may_claim(self, row: Row) -> bool:
        if self._is_in_doubt(row) and not (self.awaits_nobody and (self.is_trusted or not self.unread_before)):
            return False
        return super()._may_claim(row)

    def _is_in_doubt(self, row: Row) -> bool:
        """Whether an earlier release left it waiting for neighbours, and no run has read them all since."""
        return row.claim.run == IMPORTED and row.id[1] in self._fates.in_doubt and row.is_live

    def _on_change(self, change: Change, is_learned: bool) -> None:
        super()._on_change(change, is_learned)
        if isinstance(change.fact, Census):
            self._fates = fates_of(self.facts.censuses.values())
            for row in self.facts.rows.values():
                self.changed[row.name] = True
                if self._is_in_doubt(row):
                    self._unclaimed[row.id] = None
