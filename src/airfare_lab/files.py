"""Reading and writing the lab's files, gzipped or not."""

import gzip
import zlib
from pathlib import Path

from airfare.errors import UserError
from airfare.model.text import decode_text


class BadFile(UserError):
    """A file that cannot be used. The message is one line for the user, and names the field at fault."""


def read_bytes(path: Path) -> bytes:
    try:
        data = path.read_bytes()
        return gzip.decompress(data) if path.suffix == ".gz" else data
    except (OSError, EOFError, zlib.error) as error:
        raise BadFile(f"{path}: cannot read it: {_reason(error)}") from None


def read_text(path: Path) -> str:
    try:
        return decode_text(read_bytes(path))
    except OSError as error:
        raise BadFile(f"{path}: {error.strerror}") from None


def write_bytes(path: Path, data: bytes) -> None:
    """The same data always gives the same file: the gzip header carries no time."""
    try:
        path.write_bytes(gzip.compress(data, compresslevel=6, mtime=0) if path.suffix == ".gz" else data)
    except OSError as error:
        raise BadFile(f"{path}: cannot write it: {_reason(error)}") from None


def check_writable(path: Path) -> None:
    """Lets a long run fail before it starts. Leaves the file as it was."""
    try:
        existed = path.exists()
        path.open("ab").close()
        if not existed:
            path.unlink()
    except OSError as error:
        raise BadFile(f"{path}: cannot write it: {_reason(error)}") from None


def _reason(error: Exception) -> str:
    return getattr(error, "strerror", None) or str(error)
