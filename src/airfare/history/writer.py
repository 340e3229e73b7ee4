"""Writes the history's file. Each call blocks, so it belongs in a thread of its own.

Every minute is added to its hour and its day at once, so that a reader needs periods of only one length. Old periods
are dropped by their count and not by their age, because a clock that jumps ahead must not erase a year.
"""

import errno
import logging
import math
import shutil
import sqlite3
import time
import zlib
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from airfare.history.settings import DAY, SPANS, HistorySettings
from airfare.history.sums import BLOCK, Block, Packed, Subject, Sums
from airfare.model.history import Kind

log = logging.getLogger(__name__)

FORMAT = 1
RESERVE_BYTES = 64 * 2**20  # that are left free on the disk, for the ledger
OVERLAP_S = 6  # by which the samples of a period may outlast it. More means that the clock has been set back.
MOST_DROPPED = 60  # periods of one length in one write, so that a shorter setting makes no large transaction
SCHEMA = f"""
    PRAGMA auto_vacuum = FULL;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA secure_delete = FAST;
    PRAGMA foreign_keys = ON;
    CREATE TABLE IF NOT EXISTS subjects (
        number INTEGER PRIMARY KEY AUTOINCREMENT, kind TEXT, key TEXT, name TEXT, day INTEGER, UNIQUE (kind, key));
    CREATE TABLE IF NOT EXISTS periods (
        id INTEGER PRIMARY KEY, span INTEGER, start INTEGER, seconds REAL, UNIQUE (span, start));
    CREATE TABLE IF NOT EXISTS blocks (
        period INTEGER REFERENCES periods ON DELETE CASCADE, number INTEGER, data BLOB, UNIQUE (period, number));
    PRAGMA user_version = {FORMAT};
"""
DAMAGE = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB


class Minute(NamedTuple):
    at: float  # any time within it
    seconds: float
    sums: Mapping[Subject, Sums]


@dataclass
class _OpenPeriod:
    """It is kept in memory with all its digits, since a sum of rounded minutes would drift."""

    id: int
    start: int
    seconds: float
    blocks: dict[int, Block] = field(default_factory=dict)
    damaged: set[int] = field(default_factory=set)  # These blocks stay so, since a new one would give too low a mean.


class Writer:
    def __init__(self) -> None:
        self._path = Path()
        self._db: sqlite3.Connection | None = None
        self._open: dict[int, _OpenPeriod] = {}  # by span
        self._subjects: dict[Subject, tuple[int, str, int]] = {}  # each one's number, name and last day, as stored

    def write(self, minute: Minute, path: Path, settings: HistorySettings) -> None:
        """Raises OSError or sqlite3.Error. Nothing has been saved then, and the minute can be offered again."""
        if path != self._path or not path.exists():
            self.close()
        self._path = path
        self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
        if shutil.disk_usage(self._path.parent).free < RESERVE_BYTES:
            raise OSError(errno.ENOSPC, f"its disk has under {RESERVE_BYTES >> 20} MB free")
        try:
            with self._connect() as db:
                periods = {span_s: self._period_at(db, span_s, minute.at) for span_s in SPANS}
                if any(
                    each.seconds and each.seconds + minute.seconds > span + OVERLAP_S for span, each in periods.items()
                ):
                    log.warning(
                        "%s is recorded already, and is left as it is. Is the clock right?", time.ctime(minute.at)
                    )
                    db.rollback()
                    self._open.clear()
                    return
                blocks = self._blocks_of(db, minute)
                for span_s, period in periods.items():
                    _add(db, period, minute.seconds, blocks)
                    self._drop_old(db, span_s, math.ceil(settings.kept_s(span_s) / span_s))
        except sqlite3.Error as error:
            self.close()
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in DAMAGE:
                self._set_aside()
            raise

    def close(self) -> None:
        if self._db:
            self._db.close()
        self._db, self._open, self._subjects = None, {}, {}

    def _connect(self) -> sqlite3.Connection:
        if self._db is None:
            self._db = sqlite3.connect(self._path)
            check_format(self._db)
            self._db.executescript(SCHEMA)
        return self._db

    def _set_aside(self) -> None:
        kept = self._path.with_name(f"damaged-{time.time():.0f}-{self._path.name}")
        log.error("%s is damaged, so it is kept as %s and the history begins again", self._path, kept.name)
        for suffix in "-wal", "-shm", "":
            if (file := Path(f"{self._path}{suffix}")).exists():
                file.rename(f"{kept}{suffix}")

    def _blocks_of(self, db: sqlite3.Connection, minute: Minute) -> dict[int, Block]:
        day, blocks = int(minute.at // DAY * DAY), dict[int, Block]()
        numbers = {subject: self._number(db, subject, sums.name, day) for subject, sums in minute.sums.items()}
        for subject, sums in minute.sums.items():
            causes = {(way, numbers[Subject(Kind.LINK, link)]): held_s for (way, link), held_s in sums.causes.items()}
            number, place = divmod(numbers[subject], BLOCK)
            if number not in blocks:
                blocks[number] = Block()
            blocks[number].put(place, sums.figures, causes)
        return blocks

    def _number(self, db: sqlite3.Connection, subject: Subject, name: str, day: int) -> int:
        """An upsert would use up a number each time, and new subjects would then share no blocks."""
        if (known := self._subjects.get(subject)) is None or known[1:] != (name, day):
            change = "UPDATE subjects SET name = ?, day = max(day, ?) WHERE kind = ? AND key = ? RETURNING number"
            addition = "INSERT INTO subjects (name, day, kind, key) VALUES (?, ?, ?, ?) RETURNING number"
            values = name, day, *subject
            [(number,)] = db.execute(change, values).fetchall() or db.execute(addition, values).fetchall()
            known = self._subjects[subject] = number, name, day
        return known[0]

    def _period_at(self, db: sqlite3.Connection, span_s: int, at: float) -> _OpenPeriod:
        start = int(at // span_s * span_s)
        if span_s not in self._open or self._open[span_s].start != start:
            self._open[span_s] = _load(db, span_s, start)
        return self._open[span_s]

    def _drop_old(self, db: sqlite3.Connection, span_s: int, count: int) -> None:
        """The period that has just begun is kept beside the whole ones."""
        older = "SELECT id FROM periods WHERE span = ? AND id != ? ORDER BY start DESC LIMIT ? OFFSET ?"
        values = span_s, self._open[span_s].id, MOST_DROPPED, count
        if db.execute(f"DELETE FROM periods WHERE id IN ({older})", values).rowcount and span_s == DAY:
            db.execute("DELETE FROM subjects WHERE day < (SELECT min(start) FROM periods WHERE span = ?)", (DAY,))
            self._subjects.clear()


def check_format(db: sqlite3.Connection) -> None:
    if db.execute("PRAGMA user_version").fetchone()[0] > FORMAT:
        raise sqlite3.NotSupportedError("a later version of airfare has written it")


def _add(db: sqlite3.Connection, period: _OpenPeriod, seconds: float, blocks: dict[int, Block]) -> None:
    period.seconds += seconds
    for number in blocks.keys() - period.damaged:
        period.blocks.setdefault(number, Block()).add(blocks[number])
    db.execute("UPDATE periods SET seconds = ? WHERE id = ?", (period.seconds, period.id))
    for number, block in period.blocks.items():
        db.execute("REPLACE INTO blocks VALUES (?, ?, ?)", (period.id, number, block.pack(period.seconds)))


def _load(db: sqlite3.Connection, span_s: int, start: int) -> _OpenPeriod:
    """A period has been begun before if the gate has restarted, or the clock has been set back."""
    db.execute("INSERT OR IGNORE INTO periods (span, start, seconds) VALUES (?, ?, 0)", (span_s, start))
    found = db.execute("SELECT id, start, seconds FROM periods WHERE span = ? AND start = ?", (span_s, start))
    period = _OpenPeriod(*found.fetchone())
    for number, data in db.execute("SELECT number, data FROM blocks WHERE period = ?", (period.id,)).fetchall():
        try:
            period.blocks[number] = Packed(data, period.seconds).unpack()
        except zlib.error:
            log.error("the history is damaged at %s, and has lost some figures of that period", time.ctime(start))
            period.damaged.add(number)
    return period
