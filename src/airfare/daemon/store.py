"""A relay's disk: one SQLite table, written off the event loop."""

import asyncio
import logging
import os
import sqlite3
import zlib
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FILES = ("airfare.db", "airfare.db-wal")
CHECKPOINT_PAGES = 256  # keeps the write-ahead log to about 1 MB
CACHE_PAGES = 32  # it is read only once, and the relay keeps all of it in memory anyway
DAMAGE = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)

log = logging.getLogger(__name__)


class StoreError(Exception):
    """The store cannot be used, and the relay must end."""


class Store:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._db: sqlite3.Connection | None = None
        self._opened: list[int] = []
        self._writer = ThreadPoolExecutor(1, "store")

    def load(self) -> dict[str, bytes]:
        """Opens it and reads all of it. Raises ValueError if it is damaged."""
        try:
            self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._db = sqlite3.connect(self.folder / FILES[0], timeout=0, check_same_thread=False)
            saved, self._opened = _read(self._db), self._inodes()
            return saved
        except OSError as error:
            raise StoreError(f"cannot make {self.folder}: {error.strerror}") from error
        except sqlite3.Error as error:
            code = _code(error)
            writable = all(os.access(path, os.W_OK) for path in (self.folder, *self._files()))
            bad_header = code == sqlite3.SQLITE_READONLY and writable
            if bad_header or code in DAMAGE:
                raise ValueError(str(error)) from error
            reason = "another relay is using it" if code == sqlite3.SQLITE_BUSY else str(error)
            raise StoreError(f"cannot open the store in {self.folder}: {reason}") from error

    def set_aside(self) -> None:
        """Keeps the damaged files, in place of the last such, for whoever wants to look."""
        self._disconnect()
        try:
            for name in FILES:
                (self.folder / f"damaged-{name}").unlink(missing_ok=True)
            for path in reversed(self._files()):
                path.replace(path.with_name(f"damaged-{path.name}"))
        except OSError as error:
            raise StoreError(f"cannot set aside the damaged store in {self.folder}: {error.strerror}") from error

    def write(self, changes: Mapping[str, bytes | None]) -> "asyncio.Future[bool]":
        """True once all of it is synced. False if none of it can be relied on. StoreError if only a restart helps."""
        return asyncio.get_running_loop().run_in_executor(self._writer, self._commit, changes)

    def close(self) -> None:
        self._writer.shutdown()
        self._disconnect()

    def _commit(self, changes: Mapping[str, bytes | None]) -> bool:
        assert self._db is not None
        try:
            with self._db:
                for key, value in changes.items():
                    if value is None:
                        self._db.execute("DELETE FROM saved WHERE key = ?", (key,))
                    else:
                        self._db.execute("REPLACE INTO saved VALUES (?, ?, ?)", (key, value, _checksum(key, value)))
        except sqlite3.Error as error:
            if _code(error) in DAMAGE:
                raise StoreError(f"the store in {self.folder} is damaged ({error}): a restart recovers it") from error
            log.error("cannot write to the store in %s: %s", self.folder, error)
            return False
        if self._inodes() != self._opened:  # SQLite would go on writing where no restart looks
            raise StoreError(f"the store in {self.folder} was removed or replaced: a restart recovers it")
        return True

    def _inodes(self) -> list[int]:
        try:
            return [(self.folder / name).stat().st_ino for name in FILES]
        except OSError:
            return []

    def _files(self) -> list[Path]:
        return [self.folder / name for name in FILES if (self.folder / name).exists()]

    def _disconnect(self) -> None:
        if self._db is not None:
            self._db.close()
            self._db = None


def _read(db: sqlite3.Connection) -> dict[str, bytes]:
    db.executescript(f"""
        PRAGMA locking_mode = EXCLUSIVE;
        PRAGMA journal_mode = WAL;
        PRAGMA synchronous = FULL;
        PRAGMA wal_autocheckpoint = {CHECKPOINT_PAGES};
        PRAGMA cache_size = {CACHE_PAGES};
        CREATE TABLE IF NOT EXISTS saved (key TEXT PRIMARY KEY, value BLOB, checksum INTEGER);
        DELETE FROM saved WHERE 0;  -- Writes nothing, but fails if nothing can be written.
    """)
    (verdict,) = db.execute("PRAGMA integrity_check(1)").fetchone()
    if verdict != "ok":
        raise ValueError(verdict)
    saved = {}
    for key, value, checksum in db.execute("SELECT key, value, checksum FROM saved").fetchall():
        if not (isinstance(key, str) and isinstance(value, bytes) and checksum == _checksum(key, value)):
            raise ValueError(f"{key!r} fails its checksum")
        saved[key] = value
    return saved


def _code(error: sqlite3.Error) -> int:
    return getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF


def _checksum(key: str, value: bytes) -> int:
    """SQLite checks its own structure, but not what it holds."""
    return zlib.crc32(value, zlib.crc32(key.encode()))
