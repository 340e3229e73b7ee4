"""The store's file: one SQLite table of keys and values, each with a checksum."""

import sqlite3
import zlib
from collections.abc import Mapping
from itertools import chain
from pathlib import Path
from typing import NamedTuple

FORMAT = 3  # covers the table and its values. It is stored twice, to tell a new format from a flipped bit.
CHECKPOINT_PAGES = 256  # keeps the write-ahead log to about 1 MB
CACHE_PAGES = 32  # the table is read only at a start, and the relay keeps all of it in memory anyway
ROWS_AT_ONCE = 32  # Each length of statement is compiled once, and kept.
TABLE = "CREATE TABLE IF NOT EXISTS saved (key TEXT PRIMARY KEY, value BLOB, checksum INTEGER)"
DAMAGE = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)


class Content(NamedTuple):
    format: int  # 0 if the database is new
    rows: dict[str, bytes]


def connect(path: Path, options: str = "") -> sqlite3.Connection:
    db = sqlite3.connect(f"{path.absolute().as_uri()}?{options}", uri=True, timeout=0, check_same_thread=False)
    db.execute("PRAGMA locking_mode = EXCLUSIVE")
    return db


def connect_to_read(path: Path) -> sqlite3.Connection:
    """It neither locks nor writes."""
    has_a_log = path.with_name(f"{path.name}-wal").exists()
    return connect(path, "mode=ro&vfs=unix-none" if has_a_log else "immutable=1")


def read(db: sqlite3.Connection) -> Content:
    """Raises ValueError if the database is damaged. Of a later format, it returns only the number."""
    number, again = divmod(db.execute("PRAGMA user_version").fetchone()[0], 1 << 16)
    if number != again:
        raise ValueError("its format's number is garbled")
    if number > FORMAT or not db.execute("SELECT 1 FROM sqlite_master").fetchall():
        return Content(number, {})
    (verdict,) = db.execute("PRAGMA integrity_check(1)").fetchone()
    if verdict != "ok":
        raise ValueError(verdict)
    rows = {}
    for key, value, checksum in db.execute("SELECT key, value, checksum FROM saved"):
        if not is_sound(key, value, checksum):
            raise ValueError(f"{key!r} fails its checksum")
        rows[key] = value
    return Content(number, rows)


def prepare(db: sqlite3.Connection) -> None:
    """Takes the lock, and begins the first transaction. The format's number is saved with that, or not at all."""
    db.executescript(f"""
        PRAGMA journal_mode = WAL;
        PRAGMA synchronous = FULL;
        PRAGMA wal_autocheckpoint = {CHECKPOINT_PAGES};
        PRAGMA cache_size = {CACHE_PAGES};
        BEGIN;
        {TABLE};
        PRAGMA user_version = {FORMAT << 16 | FORMAT};
    """)


def commit(db: sqlite3.Connection, changes: Mapping[str, bytes | None]) -> None:
    """Each statement takes many rows, since the thread must wait for the interpreter's lock after each."""
    deleted = [key for key, value in changes.items() if value is None]
    rows = [(key, value, _checksum(key, value)) for key, value in changes.items() if value is not None]
    with db:
        for at in range(0, len(deleted), ROWS_AT_ONCE):
            keys = deleted[at : at + ROWS_AT_ONCE]
            db.execute(f"DELETE FROM saved WHERE key IN ({','.join('?' * len(keys))})", keys)
        for at in range(0, len(rows), ROWS_AT_ONCE):
            some = rows[at : at + ROWS_AT_ONCE]
            db.execute(f"REPLACE INTO saved VALUES {','.join(['(?, ?, ?)'] * len(some))}", list(chain(*some)))


def code_of(error: sqlite3.Error) -> int:
    return getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF


def is_sound(key: object, value: object, checksum: object) -> bool:
    return isinstance(key, str) and isinstance(value, bytes) and checksum == _checksum(key, value)


def _checksum(key: str, value: bytes) -> int:
    """Returns a row's checksum. SQLite checks its own structure, but not the values that it stores."""
    return zlib.crc32(value, zlib.crc32(key.encode()))
