"""Shares out the reading of a long ledger among the neighbours that have it, so that each row is fetched once."""

from collections import deque

from airfare.protocol.clock import Clock
from airfare.protocol.ledger.constants import FETCH_PATIENCE_S
from airfare.protocol.ledger.facts import RowBucket


class Fetches:
    """The buckets of which one neighbour has been asked for rows, and has yet to send them."""

    def __init__(self, clock: Clock, by_bucket: dict[RowBucket, "Fetches"]) -> None:
        """All of a home's conversations share `by_bucket`."""
        self.rows = 0  # the most that are on their way
        self._clock, self._by_bucket = clock, by_bucket
        self._asked: deque[tuple[RowBucket, int]] = deque()
        self._moved_at = clock.awake

    def add(self, bucket: RowBucket, rows: int) -> None:
        if not self._asked:
            self._moved_at = self._clock.awake
        self._asked.append((bucket, rows))
        self._by_bucket[bucket] = self
        self.rows += rows

    def on_sent(self) -> None:
        """Takes in that the oldest request has been answered."""
        if self._asked:
            bucket, rows = self._asked.popleft()
            self.rows, self._moved_at = self.rows - rows, self._clock.awake
            if self._by_bucket.get(bucket) is self:
                del self._by_bucket[bucket]

    def is_coming(self, bucket: RowBucket) -> bool:
        """Whether a neighbour that is still answering has been asked for this bucket."""
        other = self._by_bucket.get(bucket)
        return other is not None and self._clock.awake < other._moved_at + FETCH_PATIENCE_S
