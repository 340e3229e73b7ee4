"""Decides when to read what the borrowers send, and when to work out their loans again.

Both take time in proportion to the number of borrowers, so both are done less often when there are many. Until the
next working, a borrower whose grant has changed keeps its loan, and a new film has only its grant.
"""

import math
import time
from collections.abc import Collection

from airfare.radio.linux.datapath.meter import RateMeter
from airfare.radio.linux.datapath.queue import Queue, sent_bytes
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.shaping.lending import Borrower, Lender, Loans, Use
from airfare.radio.linux.shaping.pace import HEADERS

READ_S, READ_S_PER_STREAM = 0.25, 0.002  # between readings, whichever is longer
LEND_S_PER_STREAM = 0.0005  # the least time between workings
FEW_BORROWERS = 50  # whose loans follow every change at once, since that takes about a millisecond


class LoanSchedule:
    def __init__(self, queues: Collection[Queue], borrowers: Tracked[int, Borrower]) -> None:
        self._queues, self._borrowers = queues, borrowers
        self._lender, self._loans, self._meter = Lender(), Loans(), RateMeter()
        self._read_at = self._lend_at = math.inf
        self._lent_at = -math.inf

    @property
    def due_at(self) -> float:
        """When `read` and `loans` should next be called. It is infinite while nobody borrows."""
        return min(self._read_at, self._lend_at)

    async def read(self) -> None:
        """Reads the borrowers' counters, if that is due."""
        if (now := time.monotonic()) < self._read_at:
            return
        numbers = list(self._borrowers)
        self._schedule_reading(now)
        for queue in self._queues:
            await queue.read(numbers)
        self._meter.read(now := time.monotonic(), sent_bytes(self._queues, numbers))
        uses = {
            number: Use(kbps / HEADERS, any(queue.counts(number).backlog for queue in self._queues))
            for number, kbps in self._meter.kbps.items()
        }
        self._lender.note(now, uses)
        self._lend_at = now

    def loans(self) -> Loans:
        now, count = time.monotonic(), len(self._borrowers)
        if self._borrowers.take_changed():
            gap_s = 0 if count <= FEW_BORROWERS else LEND_S_PER_STREAM * count
            self._lend_at = min(self._lend_at, self._lent_at + gap_s)
        if now >= self._lend_at:
            self._loans, self._lent_at, self._lend_at = self._lender.lend(now, dict(self._borrowers)), now, math.inf
        if self._read_at == math.inf:
            self._schedule_reading(now)
        return self._loans

    def _schedule_reading(self, now: float) -> None:
        count = len(self._borrowers)
        self._read_at = now + max(READ_S, READ_S_PER_STREAM * count) if count else math.inf
