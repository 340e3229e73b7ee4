"""Lets a store notice that it is not as its relay left it, which usually means that a backup was restored.

Beside the database is an empty file, the *stamp*, which gets a new random name after each write. Each write records
that name in the database, with the birth times of both files.

A restore into new files, as by `rsync` or `tar`, leaves other birth times, which no program can set. One over the old
files, as by `cp`, leaves a later stamp than the database knows of. An old database beside a later log is damaged.

Nothing else is compared: device and inode numbers can change at a reboot, and `chown` changes the other times. An image
of the whole device has the same files, and is not noticed.
"""

import ctypes
import secrets
import struct
from pathlib import Path
from typing import NamedTuple

from airfare.daemon.files import sync

PREFIX = "stamp-"
AT_FDCWD, STATX_BTIME = -100, 0x800
STATX = struct.Struct("=I76xqI164x")  # of `struct statx`, only the mask and the birth time

_libc = ctypes.CDLL(None)


class Record(NamedTuple):
    """What a write says of the files. Release 2.0.0 recorded only the first three."""

    name: str  # which the stamp keeps if the power fails before the write is confirmed
    stamp_born_at: str
    database_born_at: str
    next_name: str = ""


class Stamp:
    def __init__(self, database: Path) -> None:
        self._database, self._folder = database, database.parent
        self._name = ""  # empty until a stamp has been recognised or made
        self._next_name = _new_name()

    def recognise(self, recorded: bytes) -> bool:
        """Returns whether the files are those that the database's last write left."""
        record, names = Record(*recorded.decode().split()), [path.name for path in self._stamps()]
        is_ours = names in ([record.name], [record.next_name]) and self._birth_times(names[0]) == (
            record.stamp_born_at,
            record.database_born_at,
        )
        self._name = names[0] if is_ours else ""
        return is_ours

    def record(self) -> bytes:
        """Returns what the next write is to record. A new or restored store first gets a stamp of its own."""
        if not self._name:
            for path in self._stamps():
                path.unlink()
            (self._folder / (name := _new_name())).touch(exist_ok=False)
            sync(self._folder / name)
            sync(self._folder)
            self._name = name
        return " ".join(Record(self._name, *self._birth_times(self._name), self._next_name)).encode()

    def advance(self) -> None:
        """Outdates every backup from before the last write. That write may be confirmed only afterwards."""
        (self._folder / self._name).rename(self._folder / self._next_name)
        self._name, self._next_name = self._next_name, _new_name()
        sync(self._folder)

    def _stamps(self) -> list[Path]:
        return list(self._folder.glob(f"{PREFIX}*"))

    def _birth_times(self, name: str) -> tuple[str, str]:
        return str(_born_at_ns(self._folder / name)), str(_born_at_ns(self._database))


def _new_name() -> str:
    return PREFIX + secrets.token_hex(8)


def _born_at_ns(path: Path) -> int:
    """Returns 0 on a file system that keeps no birth times, such as UBIFS. Only the stamp's name counts there."""
    answer = ctypes.create_string_buffer(STATX.size)
    if not hasattr(_libc, "statx") or _libc.statx(AT_FDCWD, bytes(path), 0, STATX_BTIME, answer):
        return 0
    mask, seconds, nanoseconds = STATX.unpack(answer.raw)
    return int(seconds * 10**9 + nanoseconds) if mask & STATX_BTIME else 0
