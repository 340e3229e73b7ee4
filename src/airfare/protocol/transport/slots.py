"""Small numbers that name the entries of a feed."""

from collections.abc import Iterable
from heapq import heappop, heappush


class Slots:
    """Hands out the lowest free number, so that a feed never has more keys than it needed at its busiest."""

    def __init__(self, taken: Iterable[int] = ()) -> None:
        self._taken = set(taken)
        self._returned: list[int] = []  # a heap of the free slots below `_next`
        self._next = 0

    def take(self) -> int:
        if self._returned:
            slot = heappop(self._returned)
        else:
            while self._next in self._taken:
                self._next += 1
            slot = self._next
            self._next += 1
        self._taken.add(slot)
        return slot

    def give_back(self, slot: int) -> None:
        self._taken.remove(slot)
        if slot < self._next:
            heappush(self._returned, slot)
