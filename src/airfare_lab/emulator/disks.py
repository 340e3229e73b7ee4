"""Copies of relays' disks as they were, for restarts from an old one."""

import sqlite3
import zlib
from collections import deque
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeAlias

from airfare.daemon.store import FILES, STAMP

OLD_S = 10.0
COPY_EVERY_S = 2.0

Image: TypeAlias = dict[str, bytes]
"""Each file, compressed. An empty disk has none."""


class DiskHistory:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._copies: deque[tuple[float, Image]] = deque(maxlen=2 * round(OLD_S / COPY_EVERY_S))
        self._copied_marks: object = None

    def copy(self, now: float) -> None:
        """The relay runs on meanwhile. A copy during which no file changed is what a crash would have left."""
        marks = self._marks()
        image = self._copies[-1][1] if marks == self._copied_marks else None
        while image is None:
            files = {name: self._read(name) for name in FILES}
            before, marks = marks, self._marks()
            if before == marks:
                image = {name: zlib.compress(data, 1) for name, data in files.items() if data}
        self._copied_marks = marks
        self._copies.append((now, image))

    def old(self, now: float) -> Image:
        return min(list(self._copies), key=lambda copy: abs(now - OLD_S - copy[0]), default=(now, {}))[1]

    def _read(self, name: str) -> bytes:
        try:
            return (self._folder / name).read_bytes()
        except FileNotFoundError:
            return b""

    def _marks(self) -> list[tuple[int, int] | None]:
        return [_mark(self._folder / name) for name in FILES]


def restore(folder: Path, image: Image) -> None:
    """The store does not notice, as it would not if its memory card had lost the latest writes."""
    for name in FILES:
        (folder / name).unlink(missing_ok=True)
    for name, data in image.items():
        (folder / name).write_bytes(zlib.decompress(data))
    if image:
        with suppress(sqlite3.Error), closing(sqlite3.connect(folder / FILES[0])) as db, db:
            db.execute("DELETE FROM saved WHERE key = ?", (STAMP,))


def _mark(path: Path) -> tuple[int, int] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_mtime_ns, status.st_size
