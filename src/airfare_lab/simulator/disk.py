"""A relay's disk, in memory."""

import math
from collections import deque
from collections.abc import Mapping, Sequence
from random import Random

from airfare.protocol.ports import Write
from airfare_lab.scenario import Disk as Fate
from airfare_lab.simulator.hazards import DiskState, DiskTrouble

SYNC_S = (0.002, 0.008)
SLOW_SYNC_S = (0.3, 4.0)
OLD_DISK_S = 10.0


class Image(dict[str, bytes]):
    """What a disk holds at one time, with the id that its store has."""

    def __init__(self, rows: Mapping[str, bytes], id: int) -> None:
        super().__init__(rows)
        self.id = id


class Disk:
    """A disk that takes one atomic write at a time. A write is not durable until it has finished."""

    def __init__(
        self, name: str, rng: Random, troubles: Sequence[DiskTrouble], unsynced_kept: float, backups: bool = False
    ) -> None:
        self.syncs = 0
        self._rng = rng
        self._troubles = troubles
        self._unsynced_kept = unsynced_kept
        self._backups = backups
        self._ids = Random(f"{name}/disk ids")
        self._history: deque[tuple[float, Image]] = deque([(-math.inf, Image({}, self._new_id()))])
        self._writing: Write | None = None
        self._crashed_at = -math.inf

    @property
    def saved(self) -> Image:
        return self._history[-1][1]

    def begin(self, now: float, write: Write) -> float:
        """Begins a write, and returns how long it will take."""
        assert self._writing is None, "a relay began a write before its last one was finished"
        self._writing = write
        return self._rng.uniform(*(SLOW_SYNC_S if self._state(now) is DiskState.SLOW else SYNC_S))

    def finish(self, now: float) -> bool:
        """Returns whether the write is known to be saved."""
        ok = self._state(now) in (None, DiskState.SLOW)
        self.syncs += ok
        self._end_write(now, lands=ok or self._lands_anyway(now))
        return ok

    def crash(self, now: float) -> None:
        self._crashed_at = now
        if self._writing is not None:
            self._end_write(now, lands=self._lands_anyway(now))

    def recover(self, now: float, fate: Fate) -> None:
        if fate == "empty":
            self.restore(now, {})
        elif fate == "old" and self._backups:
            self._keep(now, self._rng.choice(self._history)[1])
        elif fate == "old":
            then = self._crashed_at - OLD_DISK_S
            self._keep(now, next(saved for since, saved in reversed(self._history) if since <= then))

    def restore(self, now: float, saved: Mapping[str, bytes], is_noticed: bool = False) -> None:
        """Replaces the content. A store notices that its files were copied, but not an image of the whole device."""
        if is_noticed or not saved:
            self._keep(now, Image(saved, self._new_id()))
        else:
            self._keep(now, Image(saved, (saved if isinstance(saved, Image) else self.saved).id))

    def _new_id(self) -> int:
        return self._ids.getrandbits(53)

    def _state(self, now: float) -> DiskState | None:
        return next((trouble.state for trouble in self._troubles if trouble.begin <= now < trouble.end), None)

    def _lands_anyway(self, now: float) -> bool:
        return self._state(now) is not DiskState.FULL and self._rng.random() < self._unsynced_kept

    def _end_write(self, now: float, lands: bool) -> None:
        write, self._writing = self._writing, None
        if write is not None and lands:
            rows = {key: value for key, value in (self.saved | write.changes).items() if value is not None}
            self._keep(now, Image(rows, self.saved.id))

    def _keep(self, now: float, saved: Image) -> None:
        self._history.append((now, saved))
        while not self._backups and self._history[1][0] <= now - OLD_DISK_S:
            self._history.popleft()
