"""Saves a small list so that a power cut leaves either the old file or the new one."""

import os
from collections.abc import Iterable
from pathlib import Path


def save_lines(path: Path, lines: Iterable[object]) -> None:
    draft = path.with_name(f"{path.name}.new")
    with draft.open("w") as file:
        file.writelines(f"{line}\n" for line in lines)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)  # A power cut could otherwise undo the renaming.
    finally:
        os.close(folder)
