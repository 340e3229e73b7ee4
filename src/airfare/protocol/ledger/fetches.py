"""Shares out the reading of a long ledger among the neighbours that have it, so that each row is fetched once."""

from collections import deque
from typing import NamedTuple, TypeAlias

from airfare.protocol.clock import Clock
from airfare.protocol.ledger.constants import FETCH_PATIENCE_S
from airfare.protocol.ledger.facts import Copy, Row, RowBucket

Content: TypeAlias = tuple[RowBucket, int]
"""A bucket and a neighbour's digest of it. Neighbours with the same digest have the same rows there."""
Matches: TypeAlias = dict[int, int]
"""The places of a bucket at which a neighbour has the home's row, each with that row's `changed_at`."""


class _Request(NamedTuple):
    content: Content
    rows: int
    matches: Matches


class Fetches:
    """What a home has asked one neighbour for."""

    def __init__(self, clock: Clock, facts: Copy) -> None:
        self.rows = 0  # the most that are on their way
        self.learned: dict[Content, Matches] = {}  # the home has all the rows of these
        self._clock, self._facts = clock, facts
        self._unanswered: deque[_Request] = deque()
        self._moved_at = clock.awake

    def add(self, content: Content, rows: int, matches: Matches) -> None:
        if not self._unanswered:
            self._moved_at = self._clock.awake
        self._unanswered.append(_Request(content, rows, matches))
        self.rows += rows

    def on_learned(self, row: Row) -> None:
        if self._unanswered and self._facts.rows.get(row.id) == row:
            self._unanswered[0].matches[row.id[1]] = self._facts.changed_at[row.id]

    def on_unread(self) -> None:
        """Takes in that its rows are waiting for the home. To ask another for them would only slow the home further."""
        self._moved_at = self._clock.awake

    def on_sent(self) -> None:
        """Takes in that the oldest request has been answered."""
        if self._unanswered:
            content, rows, self.learned[content] = self._unanswered.popleft()
            self.rows, self._moved_at = self.rows - rows, self._clock.awake

    def coming(self) -> list[Content]:
        """Returns what it has been asked for, unless it has stopped answering."""
        is_answering = self._clock.awake < self._moved_at + FETCH_PATIENCE_S
        return [each.content for each in self._unanswered] if is_answering else []
