"""The numbers that a home has given to starts. A name has one at a time, which lets it be judged once.

So an attempt that arrives after its retry was refused is not admitted. They need no disk: a sender whose number has
been forgotten is given another. They are not versions, because a home that has saved nothing uses the same
versions again after a restart.
"""

from itertools import count

from airfare.model.stream import Start, Version
from airfare.protocol.constants import MAX_REQUESTS

EXACT_IN_JSON = 2**53


class StartNumbers:
    def __init__(self, epoch: int) -> None:
        """The relay's `epoch` is random, and differs each time that it starts."""
        self._fresh = ((epoch % EXACT_IN_JSON, serial) for serial in count(1))
        self._unused: dict[str, Version] = {}  # by the stream's name, oldest first

    def give(self, start: Start) -> Version:
        if len(self._unused) >= MAX_REQUESTS:
            del self._unused[next(iter(self._unused))]
        return self._unused.setdefault(start.stream.name, next(self._fresh))

    def is_unused(self, start: Start) -> bool:
        return self._unused.get(start.stream.name) == start.number

    def use_up(self, name: str) -> None:
        self._unused.pop(name, None)
