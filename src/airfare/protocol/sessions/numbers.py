"""The numbers that a home has given to starts. Each lets its start be judged once.

So an attempt that arrives after its retry was refused is not admitted. They need no disk: a sender whose number has
been forgotten is given another.
"""

from airfare.model.stream import Start, Version
from airfare.protocol.constants import MAX_REQUESTS


class StartNumbers:
    def __init__(self) -> None:
        self._unused: dict[tuple[str, Version | None], None] = {}  # with their streams' names, oldest first

    def give(self, start: Start, number: Version) -> None:
        if len(self._unused) >= MAX_REQUESTS:
            del self._unused[next(iter(self._unused))]
        self._unused[start.stream.name, number] = None

    def is_unused(self, start: Start) -> bool:
        return (start.stream.name, start.number) in self._unused

    def use_up(self, start: Start) -> None:
        self._unused.pop((start.stream.name, start.number), None)
