"""What an origin remembers of its households across a restart, beside what its relay lists.

All of it may be lost. So it is written without a sync, and a disk that fails costs only the memory of it.
"""

import hashlib
import logging
import sqlite3
from contextlib import suppress
from typing import TypeVar

import msgspec

from airfare_video.state import state_folder

log = logging.getLogger(__name__)

MAX_ENTRIES = 60_000
SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS memory (key BLOB UNIQUE, value BLOB);
"""

Value = TypeVar("Value")


class Memory:
    """A bounded table, whose oldest entries go first. Keys are kept only as hashes."""

    def __init__(self, origin: str = "") -> None:
        """An origin with no lasting name saves nothing."""
        self._entries: dict[bytes, bytes] = {}
        self._file: sqlite3.Connection | None = None
        try:
            if origin:
                self._file = sqlite3.connect(state_folder() / f"origin-{_hash(origin).hex()}.db", timeout=0)
                self._file.executescript(SCHEMA)
                self._entries = dict(self._file.execute("SELECT key, value FROM memory ORDER BY rowid"))
        except (OSError, RuntimeError, sqlite3.Error) as error:
            log.warning("Viewers may lose their places at a restart, as the origin cannot use its state: %s", error)
            self.close()

    def close(self) -> None:
        if self._file:
            self._file.close()
            self._file = None

    def get(self, key: object, shape: type[Value]) -> Value | None:
        with suppress(msgspec.DecodeError):
            return msgspec.msgpack.decode(self._entries.get(_hash(key), b""), type=shape)
        return None

    def put(self, key: object, value: object) -> None:
        hashed, packed = _hash(key), msgspec.msgpack.encode(value)
        is_new = self._entries.pop(hashed, None) != packed
        self._entries[hashed] = packed
        if len(self._entries) > MAX_ENTRIES:
            del self._entries[next(iter(self._entries))]
        if is_new and self._file:
            with suppress(sqlite3.Error), self._file:
                row = self._file.execute("REPLACE INTO memory VALUES (?, ?)", (hashed, packed)).lastrowid or 0
                self._file.execute("DELETE FROM memory WHERE rowid <= ?", (row - MAX_ENTRIES,))


def _hash(key: object) -> bytes:
    return hashlib.blake2b(ascii(key).encode(), digest_size=8).digest()
