"""Small files in the data directory, beside the store."""

import os
from pathlib import Path


def replace_durably(path: Path, data: bytes) -> None:
    """After a power cut the file is whole, and it is the new one if this has returned."""
    path.parent.mkdir(0o700, parents=True, exist_ok=True)
    with (draft := path.with_suffix(".new")).open("wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync(path.parent)


def sync(path: Path) -> None:
    """Syncs a file or a folder. The process loses any locks that it has on that file."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
