"""Collects each minute's sums, and hands them to the disk without ever waiting for it."""

import logging
import sqlite3
import threading
from collections import deque
from pathlib import Path

from airfare.history.settings import MINUTE, HistorySettings
from airfare.history.sums import Subject, Sums
from airfare.history.writer import Minute, Writer

log = logging.getLogger(__name__)

MOST_WAITING = 10  # minutes, for a slow or full disk. Older ones are lost
CLOSING_S = 5.0


class Recorder:
    def __init__(self, path: Path, settings: HistorySettings) -> None:
        self.configure(path, settings)
        self._at, self._seconds = 0.0, 0.0
        self._sums: dict[Subject, Sums] = {}
        self._waiting: deque[Minute] = deque(maxlen=MOST_WAITING)
        self._wanted, self._is_closing = threading.Event(), False
        self._thread = threading.Thread(target=self._keep_writing, name="history", daemon=True)
        self._thread.start()

    def configure(self, path: Path, settings: HistorySettings) -> None:
        self._path, self._settings = path, settings

    def advance(self, now: float, seconds: float) -> None:
        """Call it before adding the figures of the last so many seconds. `now` is a Unix time."""
        at = now - seconds / 2
        if at // MINUTE != self._at // MINUTE:
            self._hand_over()
        self._at, self._seconds = at, self._seconds + seconds

    def sums(self, subject: Subject, name: str) -> Sums:
        """Returns those of the present minute, to be added to."""
        if (sums := self._sums.get(subject)) is None:
            sums = self._sums[subject] = Sums(name)
        return sums

    def close(self) -> None:
        """Saves the minute so far, unless the disk takes too long."""
        self._hand_over()
        self._is_closing = True
        self._wanted.set()
        self._thread.join(CLOSING_S)

    def _hand_over(self) -> None:
        if self._seconds and self._settings.days:
            self._waiting.append(Minute(self._at, self._seconds, self._sums))
            self._wanted.set()
        self._seconds, self._sums = 0, {}

    def _keep_writing(self) -> None:
        writer, complaint, is_last = Writer(), "", False
        minute: Minute | None = None
        while not is_last and self._wanted.wait():
            self._wanted.clear()
            is_last = self._is_closing
            try:
                while minute := minute or (self._waiting.popleft() if self._waiting else None):
                    writer.write(minute, self._path, self._settings)
                    minute, complaint = None, ""
            except (OSError, sqlite3.Error) as error:
                if str(error) != complaint:
                    log.error("the history is not being saved in %s: %s", self._path, error)
                complaint = str(error)
        writer.close()
