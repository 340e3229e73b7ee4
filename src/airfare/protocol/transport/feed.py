"""A table that one relay writes and another mirrors, over datagrams that are lost, repeated and reordered.

Each change takes the next position in the feed. A reader applies entries as they come, so that a loss never holds up
later news, and knows separately up to where it has missed nothing.
"""

from collections.abc import Callable, Container, Iterator
from enum import IntEnum
from heapq import heappop, heappush
from itertools import count
from typing import TypeAlias

from airfare.protocol.constants import MAX_KEYS
from airfare.protocol.transport.datagram import ROOM
from airfare.protocol.wire import Delta, Entry, Gone, Key, Topic, encode

SPAN_ROOM = ROOM - 160  # leaves room for the letter around it
MAX_EARLY = 512  # spans that came ahead of a gap

Change: TypeAlias = tuple[Key, Entry | None]


class Urgency(IntEnum):
    LAZY = 0  # prices and bids
    SOON = 1  # a step toward a better layer
    PROMPT = 2  # someone is waiting for it
    URGENT = 3  # a promise depends on it, and there is no time to send it again
    SURE = 4  # the same, of news so common that four copies would all be lost within a day


DELAY_S = (0.3, 0.02, 0.0, 0.0, 0.0)
COPIES = (1, 1, 2, 4, 6)


def free_slot(taken: Container[int]) -> int:
    """The lowest, so that a feed never has more keys than it needed at its busiest."""
    return next(slot for slot in count() if slot not in taken)


class Feed:
    """Keys come from a bounded set, so a deletion is simply kept as the key's last change."""

    def __init__(self, topic: Topic, channel: int, changed: Callable[[Urgency], None]) -> None:
        self.topic, self.channel, self._changed = topic, channel, changed
        self.entries: dict[Key, Entry] = {}
        self._positions: dict[Key, int] = {}  # in order
        self.head = self.sent = 0
        self.urgency = Urgency.LAZY  # of what is not yet sent

    def put(self, entry: Entry, urgency: Urgency) -> None:
        key = entry.key
        if self.entries.get(key) != entry:
            self.entries[key] = entry
            self._advance(key, urgency)

    def drop(self, key: Key, urgency: Urgency) -> None:
        if self.entries.pop(key, None) is not None:
            self._advance(key, urgency)

    def _advance(self, key: Key, urgency: Urgency) -> None:
        self.head += 1
        self._positions.pop(key, None)
        self._positions[key] = self.head
        self.urgency = max(self.urgency, urgency)
        self._changed(urgency)

    def news(self) -> tuple[list[Delta], Urgency]:
        """What has not been sent yet."""
        news = list(self.since(self.sent)), self.urgency
        self.sent, self.urgency = self.head, Urgency.LAZY
        return news

    def since(self, low: int) -> Iterator[Delta]:
        changes = []
        for key, position in reversed(self._positions.items()):
            if position <= low:
                break
            changes.append((position, self.entries.get(key) or Gone(key)))
        entries: list[Entry | Gone] = []
        size, high = 0, low
        for position, entry in reversed(changes):
            more = len(encode(entry))
            if entries and size + more > SPAN_ROOM:
                yield Delta(self.topic, self.channel, low, high - low, self.head - high, tuple(entries))
                entries, size, low = [], 0, high
            entries.append(entry)
            size, high = size + more, position
        if entries:
            yield Delta(self.topic, self.channel, low, high - low, self.head - high, tuple(entries))


class Replica:
    def __init__(self) -> None:
        self.entries: dict[Key, Entry] = {}
        self.head = 0  # the furthest the feed is known to have got
        self.have = 0  # every span up to here has come
        self.solid = 0  # nothing here is older than the feed was at this position
        self._owed = 0  # the spans up to `have` left out keys that had changed again, up to here
        self._stamps: dict[Key, int] = {}
        self._early: list[tuple[int, int, int]] = []  # a heap

    @property
    def exact(self) -> bool:
        """Is it the whole table, as it was at one instant?"""
        return self.have >= self.head

    def settled(self, key: Key) -> Entry | None:
        """An entry, once all that was written before it has come too."""
        return self.entries.get(key) if self._stamps.get(key, 0) <= self.solid else None

    def apply(self, span: Delta) -> list[Change]:
        changes: list[Change] = []
        high = span.low + span.length
        head = high + span.further
        if high <= self.have or len(self._stamps) >= MAX_KEYS:
            return changes
        for entry in span.entries:
            key = entry.key
            if self._stamps.get(key, 0) < high:
                self._stamps[key] = high
                if not isinstance(entry, Gone):
                    self.entries[key] = entry
                    changes.append((key, entry))
                elif self.entries.pop(key, None) is not None:
                    changes.append((key, None))
        self.head = max(self.head, head)
        if span.low <= self.have:
            self._join(high, head)
            while self._early and self._early[0][0] <= self.have:
                self._join(*heappop(self._early)[1:])
        elif len(self._early) < MAX_EARLY:
            heappush(self._early, (span.low, high, head))
        return changes

    def _join(self, high: int, head: int) -> None:
        if high > self.have:
            self.have, self._owed = high, max(self._owed, head)
            if high >= self._owed:
                self.solid = high
