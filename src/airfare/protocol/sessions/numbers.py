"""The numbers that a home has given to starts. A name has one at a time, which lets it be judged once.

So an attempt that arrives after its retry was refused is not admitted. They need no disk: a sender whose number has
been forgotten is given another.
"""

from airfare.model.stream import Start, Version
from airfare.protocol.constants import MAX_REQUESTS


class StartNumbers:
    def __init__(self) -> None:
        self._unused: dict[str, Version] = {}  # by the stream's name, oldest first

    def give(self, start: Start, fresh: Version) -> Version:
        if len(self._unused) >= MAX_REQUESTS:
            del self._unused[next(iter(self._unused))]
        return self._unused.setdefault(start.stream.name, fresh)

    def is_unused(self, start: Start) -> bool:
        return self._unused.get(start.stream.name) == start.number

    def use_up(self, start: Start) -> None:
        self._unused.pop(start.stream.name, None)
