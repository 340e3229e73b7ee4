"""What an origin remembers of its households across a restart, beside what its relay lists.

A thread writes it, so that a slow disk holds up no video. Operators' caps and stops are synced. The rest may be lost in
a power cut. A disk that fails costs only the memory of it, since the relay has the caps and stops too.
"""

import asyncio
import hashlib
import logging
import sqlite3
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import TypeVar

import msgspec

from airfare_video.state import state_folder

log = logging.getLogger(__name__)

MAX_ENTRIES = 60_000
SYNC_S = 2.0
"""The longest that anything waits for the disk."""
SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS memory (key BLOB UNIQUE, value BLOB);
"""

Value = TypeVar("Value")


class Memory:
    """A bounded table, whose oldest entries go first. Keys are kept only as hashes."""

    def __init__(self, origin: str = "") -> None:
        """An origin with no lasting name saves nothing."""
        self._entries: dict[bytes, bytes] = {}
        self._file: sqlite3.Connection | None = None
        self._writer = ThreadPoolExecutor(1)
        self._syncing: Future[None] | None = None
        try:
            if origin:
                path = state_folder() / f"origin-{_hash(origin).hex()}.db"
                self._file = sqlite3.connect(path, timeout=0, check_same_thread=False)
                self._file.executescript(SCHEMA)
                self._entries = dict(self._file.execute("SELECT key, value FROM memory ORDER BY rowid"))
        except (OSError, RuntimeError, sqlite3.Error) as error:
            log.warning("Viewers may lose their places at a restart, as the origin cannot use its state: %s", error)
            self.close()

    def close(self) -> None:
        self._writer.shutdown()
        if self._file:
            self._file.close()
            self._file = None

    def get(self, key: object, shape: type[Value]) -> Value | None:
        with suppress(msgspec.DecodeError):
            return msgspec.msgpack.decode(self._entries.get(_hash(key), b""), type=shape)
        return None

    def put(self, key: object, value: object, *, sync: bool = False) -> None:
        hashed, packed = _hash(key), msgspec.msgpack.encode(value)
        is_new = self._entries.pop(hashed, None) != packed
        self._entries[hashed] = packed
        if len(self._entries) > MAX_ENTRIES:
            del self._entries[next(iter(self._entries))]
        if is_new and self._file:
            writing = self._writer.submit(_write, self._file, hashed, packed, sync)
            self._syncing = writing if sync else self._syncing

    async def synced(self) -> None:
        """Waits until what was put with `sync` is on the disk, or the disk has failed."""
        if self._syncing:
            await asyncio.wait([asyncio.wrap_future(self._syncing)], timeout=SYNC_S)


def _write(file: sqlite3.Connection, key: bytes, value: bytes, sync: bool) -> None:
    try:
        file.execute(f"PRAGMA synchronous = {'FULL' if sync else 'NORMAL'}")
        with file:
            row = file.execute("REPLACE INTO memory VALUES (?, ?)", (key, value)).lastrowid or 0
            file.execute("DELETE FROM memory WHERE rowid <= ?", (row - MAX_ENTRIES,))
    except sqlite3.Error as error:
        if sync:
            log.warning("The origin cannot save a cap or a stop, so only its relay has that: %s", error)


def _hash(key: object) -> bytes:
    return hashlib.blake2b(ascii(key).encode(), digest_size=8).digest()
