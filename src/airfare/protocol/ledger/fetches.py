"""Shares out the reading of a long ledger among the neighbours that have it, so that each row is fetched once."""

from collections import deque
from typing import NamedTuple, TypeAlias

from airfare.protocol.clock import Clock
from airfare.protocol.ledger.constants import FETCH_PATIENCE_S
from airfare.protocol.ledger.facts import Row, RowBucket, digest_of

Content: TypeAlias = tuple[RowBucket, int]
"""A bucket and a neighbour's digest of it. Neighbours with the same digest have the same rows there."""


class _Request(NamedTuple):
    content: Content
    rows: int
    digests: dict[int, int] | None  # of the rows that have come, by their places, if it asks for the whole bucket


class Fetches:
    """What a home has asked one neighbour for."""

    def __init__(self, clock: Clock) -> None:
        self.rows = 0  # the most that are on their way
        self.listings: dict[Content, dict[int, int]] = {}  # of the whole buckets that have come
        self._clock = clock
        self._unanswered: deque[_Request] = deque()
        self._moved_at = clock.awake

    def add(self, content: Content, rows: int, *, is_whole: bool) -> None:
        if not self._unanswered:
            self._moved_at = self._clock.awake
        self._unanswered.append(_Request(content, rows, {} if is_whole else None))
        self.rows += rows

    def on_row(self, row: Row) -> None:
        if self._unanswered and (digests := self._unanswered[0].digests) is not None:
            digests[row.id[1]] = digest_of(row)

    def on_sent(self) -> None:
        """Takes in that the oldest request has been answered."""
        if self._unanswered:
            content, rows, digests = self._unanswered.popleft()
            self.rows, self._moved_at = self.rows - rows, self._clock.awake
            if digests is not None:
                self.listings[content] = digests

    def coming(self) -> list[Content]:
        """Returns what it has been asked for, unless it has stopped answering."""
        is_answering = self._clock.awake < self._moved_at + FETCH_PATIENCE_S
        return [each.content for each in self._unanswered] if is_answering else []
