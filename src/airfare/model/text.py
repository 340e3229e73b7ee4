"""Reads the text files that people write."""

import errno
import unicodedata
from pathlib import Path


def read_text(path: Path) -> str:
    """Raises OSError, whose `strerror` names the cause."""
    return decode_text(path.read_bytes())


def decode_text(content: bytes) -> str:
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError:
        raise OSError(errno.EILSEQ, "it is not UTF-8 text, so save it as UTF-8") from None


def tidy(text: str) -> str:
    """So that one name is spelled alike in every file."""
    return " ".join(unicodedata.normalize("NFC", text).split())
