"""Numbers the classes of the streams that start here, and keeps those of ended streams and earlier runs for later ones.

The kernel walks through all of the machine's classes to add or delete one, which among thousands takes longer than
the rest of a start. Changing one does not. Nothing here does any I/O.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Collection, Hashable, Mapping
from itertools import cycle

from airfare.model.stream import MAX_STREAMS
from airfare.radio.linux.shaping.classes import STREAMS, Shaper

FEW_CLASSES = 256  # among which a class is simply deleted
RESTING = 64  # spare classes. A number waits behind these, so that no packet that is still in it joins another stream


class ClassNumbers:
    def __init__(self, in_use: Collection[int]) -> None:
        self.spare: set[int] = set()
        self.place_of: Callable[[Shaper], Hashable] = lambda shaper: shaper.pool
        """Says where a class hangs in the kernel. It can be changed for another stream only if that stays the same."""
        self._in_use = in_use
        self._queues: defaultdict[Hashable, deque[int]] = defaultdict(deque)  # by place
        self._fresh = cycle(STREAMS)  # They go round, for the same reason.
        self._inherited: set[int] = set()  # and not yet taken

    def inherit(self, places: Mapping[int, Hashable]) -> list[int]:
        """Takes the place of each class that a crash has left, and returns the classes that it keeps for streams.

        They need no rest, since the queue empties each when it is next written.
        """
        numbers = sorted(number for number in places if number in STREAMS)
        if len(numbers) <= FEW_CLASSES:
            return []
        for number in numbers:
            self._queues[places[number]].append(number)
        self._inherited = set(numbers)
        self.spare.update(numbers)
        return numbers

    def take(self, shaper: Shaper) -> int:
        queue = self._queues[self.place_of(shaper)]
        if len(queue) <= RESTING and not (queue and queue[0] in self._inherited):
            is_full = len(self._in_use) + len(self.spare) >= MAX_STREAMS  # Fresh numbers could run out, so any will do.
            queue = max(self._queues.values(), key=len) if is_full else deque()
        if not queue:
            return next(number for number in self._fresh if number not in self._in_use and number not in self.spare)
        self.spare.remove(queue[0])
        self._inherited.discard(queue[0])
        return queue.popleft()

    def give_back(self, number: int, shaper: Shaper) -> None:
        """A layered stream's class is deleted, which empties its long queue."""
        if len(self._in_use) > FEW_CLASSES and not shaper.layered:
            self.spare.add(number)
            self._queues[self.place_of(shaper)].append(number)
