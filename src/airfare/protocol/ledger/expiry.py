"""Forgets the streams that have been over for ten minutes. They count in uptime, which a restart does not reset."""

import math
from heapq import heappop, heappush

from airfare.protocol.encoding import Value
from airfare.protocol.ledger import constants as c
from airfare.protocol.ledger.book import Book
from airfare.protocol.ledger.facts import Id, Row


class _Plan(Value, frozen=True, order=True):
    due: float  # when the row is forgotten
    id: Id
    date: float  # of its end


class Expiry:
    """All its times are the relay's awake time, which leaves out pauses."""

    def __init__(self, book: Book) -> None:
        self._book = book
        self._ending: dict[Id, _Plan] = {}
        self._heap: list[_Plan] = []
        self.dormant: dict[Id, None] = {}  # oldest first
        self._refusals: dict[Id, None] = {}  # of those. They make room first, since they protect no confirmed change
        self._swept_at = -math.inf

    @property
    def remembers_a_stop(self) -> bool:
        return len(self._ending) > len(self.dormant)

    def review(self, name: str, now: float) -> None:
        for row in self._book.rows_named(name):
            is_dormant, is_over = row.is_dormant, self._book.is_over(row)
            if is_dormant != (row.id in self.dormant) or not is_over:
                self._drop(row.id)
            plan, ended_at = self._ending.get(row.id), self._date_of(row) if is_over else 0
            if is_over and not (plan and plan.date == ended_at):
                age_s = self._book.uptime - ended_at if row.ended_at and not row.is_live else 0
                self._plan(row, now - age_s + (c.DORMANT_S if is_dormant else c.REMEMBER_S))

    def sweep(self, now: float) -> float:
        """Forgets what is due, and returns the time for the next call.

        It asks to be called twice for each stop, since an idle home may have been paused until the first time.
        """
        while len(self.dormant) > c.MAX_DORMANT:
            self._forget(next(iter(self._refusals or self.dormant)), now)
        if now >= self._swept_at + c.FORGETTING_GAP_S:
            last_swept_at, left = self._swept_at, c.STEP_ROWS
            while self._heap and self._heap[0].due + c.LAST_READ_S <= now:
                if not left:
                    self._swept_at = last_swept_at
                    return now
                plan, left = heappop(self._heap), left - 1
                if plan.id in self._ending and self._ending[plan.id].due == plan.due:
                    self._swept_at = now
                    self._forget(plan.id, now)
        if not self._heap:
            return math.inf
        due = self._heap[0].due
        return due if due > now else max(due + c.LAST_READ_S, self._swept_at + c.FORGETTING_GAP_S)

    def _forget(self, id: Id, now: float) -> None:
        self._drop(id)
        row = self._book.facts.rows.get(id)
        if row and self._book.is_over(row) and not self._book.forget(id):
            self._plan(row, now + c.UPTIME_GAP_S)

    def _date_of(self, row: Row) -> float:
        return row.ended_at if row.is_dormant else self._book.skew.corrected(row.ended_at)

    def _plan(self, row: Row, due: float) -> None:
        plan = self._ending[row.id] = _Plan(due, row.id, self._date_of(row))
        heappush(self._heap, plan)
        if row.is_dormant:
            self.dormant[row.id] = None
            if not row.claim.is_admitted:
                self._refusals[row.id] = None
        if len(self._heap) > 2 * len(self._ending) + c.MAX_DORMANT:
            self._heap = sorted(self._ending.values())

    def _drop(self, id: Id) -> None:
        self._ending.pop(id, None)
        self.dormant.pop(id, None)
        self._refusals.pop(id, None)
