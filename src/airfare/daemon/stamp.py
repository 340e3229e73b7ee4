"""Lets a store notice that it is a restored copy.

Beside the database is an empty file with a random name, which is replaced whenever the relay starts or stops. The
database records that name, and the birth times of both files. No program can set a birth time, so `cp`, `rsync` and
`tar` all leave files that do not match the record. Nothing else is compared: device and inode numbers can change at a
reboot, and `chown` changes the other times. An image of the whole device has the same files, and is not noticed.
"""

import ctypes
import os
import secrets
import struct
from pathlib import Path

PREFIX = "stamp-"
AT_FDCWD, STATX_BTIME = -100, 0x800
STATX = struct.Struct("=I76xqI164x")  # of `struct statx`, only the mask and the birth time

_libc = ctypes.CDLL(None)


def create(database: Path) -> str:
    """Makes a new stamp file durable, and returns what the database is to record."""
    path = database.with_name(PREFIX + secrets.token_hex(8))
    path.touch(exist_ok=False)
    for each in path, path.parent:
        descriptor = os.open(each, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    return _record(database, path.name)


def matches(database: Path, record: str) -> bool:
    name = record.split()[0]
    return database.with_name(name).exists() and _record(database, name) == record


def remove_all_but(database: Path, record: str) -> None:
    for path in database.parent.glob(f"{PREFIX}*"):
        if path.name != record.split()[0]:
            path.unlink()


def _record(database: Path, name: str) -> str:
    return f"{name} {_born_at_ns(database.with_name(name))} {_born_at_ns(database)}"


def _born_at_ns(path: Path) -> int:
    """Returns 0 on a file system that keeps no birth times, such as UBIFS. Only the stamp's name counts there."""
    answer = ctypes.create_string_buffer(STATX.size)
    if not hasattr(_libc, "statx") or _libc.statx(AT_FDCWD, bytes(path), 0, STATX_BTIME, answer):
        return 0
    mask, seconds, nanoseconds = STATX.unpack(answer.raw)
    return int(seconds * 10**9 + nanoseconds) if mask & STATX_BTIME else 0
