"""Numbers the classes of the streams that start here, and keeps those of ended streams and earlier runs for later ones.

The kernel walks through all of an interface's classes to add or delete one, which among thousands takes longer than
the rest of a start. Changing one does not. Nothing here does any I/O.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Collection, Mapping
from itertools import cycle

from airfare.model.stream import MAX_STREAMS
from airfare.radio.linux.shaping.classes import ROOT, STREAMS, Shaper

FEW_CLASSES = 256  # among which a class is simply deleted
RESTING = 64  # spare classes. A number waits behind these, so that no packet that is still in it joins another stream


class ClassNumbers:
    def __init__(self, in_use: Collection[int]) -> None:
        self.spare: set[int] = set()
        self._in_use = in_use
        self._queues: defaultdict[str | None, deque[int]] = defaultdict(deque)  # by pool
        self._fresh = cycle(STREAMS)  # They go round, for the same reason.
        self._inherited: defaultdict[int, dict[int, None]] = defaultdict(dict)  # and not yet taken, by their parents
        self._pool_of: Callable[[str | None], int] = lambda _: ROOT

    def inherit(self, parents: Mapping[int, int], pool_of: Callable[[str | None], int]) -> list[int]:
        """Takes the parent of each class that a crash has left, and returns the classes that it keeps for streams.

        They need no rest, since the queue empties each when it is next written.
        """
        numbers = sorted(number for number in parents if number in STREAMS)
        if len(numbers) <= FEW_CLASSES:
            return []
        self._pool_of = pool_of
        for number in numbers:
            self._inherited[parents[number]][number] = None
        return numbers

    def take(self, shaper: Shaper) -> int:
        if inherited := self._inherited[self._pool_of(shaper.pool)]:
            return inherited.popitem()[0]
        queue = self._queues[shaper.pool]
        if len(self._in_use) + len(self.spare) >= MAX_STREAMS:  # Fresh numbers could run out, so any spare will do.
            queue = max(self._queues.values(), key=len)
        elif len(queue) <= RESTING:
            queue = deque()
        if not queue:
            number = next(n for n in self._fresh if n not in self._in_use and n not in self.spare)
            for inherited in self._inherited.values():  # The queue makes it again, under its new parent.
                inherited.pop(number, None)
            return number
        self.spare.remove(queue[0])
        return queue.popleft()

    def give_back(self, number: int, shaper: Shaper) -> None:
        """A layered stream's class is deleted, which empties its long queue."""
        if len(self._in_use) > FEW_CLASSES and not shaper.layered:
            self.spare.add(number)
            self._queues[shaper.pool].append(number)
