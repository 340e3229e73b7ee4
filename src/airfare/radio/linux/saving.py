"""Keeps a small file of the radio's up to date. What it holds can be learned again, so a failure is no error."""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path

from airfare.radio.linux.files import save_lines

log = logging.getLogger(__name__)

SAVE_S = 0.5  # the least time between writes


class SavedFile:
    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._unsaved = asyncio.Event()

    async def keep_saved(self) -> None:
        while self._path:
            await self._unsaved.wait()
            await self.save()
            await asyncio.sleep(SAVE_S)

    async def save(self) -> None:
        """If anything is new. After a failure, the next call tries again."""
        if self._path and self._unsaved.is_set():
            self._unsaved.clear()
            try:
                await asyncio.to_thread(save_lines, self._path, self._lines())
            except OSError as error:
                log.debug("cannot save %s: %s", self._path, error)
                self._unsaved.set()

    def _lines(self) -> Iterable[object]:
        """Returns a copy of the contents, which another thread will write."""
        raise NotImplementedError
