"""The names whose starts were refused lately, although an attempt with no number may still be on its way."""

from collections.abc import Callable

from airfare.model.stream import MAX_STREAMS
from airfare.protocol.disk import Disk
from airfare.protocol.ledger.constants import REMEMBER_S

PREFIX = "refused/"
ANY_NAME = " "  # which no stream has


class Refusals:
    """Each is kept on the home's own disk for as long as a stop is. A restart begins that time anew."""

    def __init__(self, disk: Disk, now: float) -> None:
        self._disk, self._has_lost_a_disk = disk, False
        self._until = {key.removeprefix(PREFIX): now + REMEMBER_S for key in disk.image if key.startswith(PREFIX)}

    def __contains__(self, name: str) -> bool:
        return name in self._until or ANY_NAME in self._until

    def on_lost_disk(self, now: float) -> None:
        """That disk may have had a refusal of any name."""
        if not self._has_lost_a_disk:
            self._has_lost_a_disk = True
            self.add(now, ANY_NAME, lambda: None)

    def add(self, now: float, name: str, on_saved: Callable[[], None]) -> None:
        if self._until.pop(name, None) is None:
            self._disk.put(PREFIX + name, True)
        self._until[name] = now + REMEMBER_S
        if self._disk.failing:
            on_saved()  # Nobody should wait for it, and the callbacks would pile up.
        else:
            self._disk.when_synced(on_saved, on_saved)

    def expire(self, now: float) -> None:
        while self._until:
            name, until = next(iter(self._until.items()))
            if until > now and len(self._until) <= MAX_STREAMS:
                return
            del self._until[name]
            self._disk.put(PREFIX + name, None)
