"""Reads what is left of some rows in a damaged store, for those of which no neighbour has a copy."""

import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from airfare.daemon import database

BETWEEN = "WHERE key >= ? AND key < ?"
QUERIES = (
    f"SELECT key, value, checksum FROM saved NOT INDEXED {BETWEEN}",
    f"SELECT key, value, checksum FROM saved {BETWEEN}",
)


class Salvage(NamedTuple):
    rows: dict[str, bytes]
    is_whole: bool  # whether no row can be missing


def salvage(path: Path, prefix: str) -> Salvage:
    """If SQLite cannot read the file as it is, it gets a copy in memory with a new first page."""
    found = Salvage({}, False)
    for connect in database.connect_to_read, _with_a_new_first_page:
        with suppress(OSError, ValueError, MemoryError, sqlite3.Error), closing(connect(path)) as db:
            if (more := _read(db, prefix)).is_whole:
                return more
            found = Salvage(more.rows | found.rows, False)
    return found


def _read(db: sqlite3.Connection, prefix: str) -> Salvage:
    """Reads with the index and without it, since the damage may be in either that or the table."""
    rows, named, has_read_all = {}, set(), False
    db.text_factory = lambda text: text.decode(errors="replace")
    for query in QUERIES:
        with suppress(sqlite3.Error, ValueError):
            for key, value, checksum in db.execute(query, (prefix, prefix + "\U0010ffff")):
                named.add(key)
                if database.is_sound(key, value, checksum):
                    rows[key] = value
            has_read_all = True
    return Salvage(rows, has_read_all and named == rows.keys())


def _with_a_new_first_page(path: Path) -> sqlite3.Connection:
    """That page has only the header and the schema. The copy lacks the log, so it is made only if that is empty."""
    with suppress(FileNotFoundError):
        if path.with_name(f"{path.name}-wal").stat().st_size:
            raise ValueError("the log has later rows")
    pages, db = bytearray(path.read_bytes()), sqlite3.connect(":memory:")
    db.execute(database.TABLE)
    page_bytes = db.execute("PRAGMA page_size").fetchone()[0]
    pages[:page_bytes] = db.serialize()[:page_bytes]
    pages[28:32] = bytes(4)  # SQLite then takes the number of pages from the size.
    db.deserialize(pages)
    return db
