"""Reads `bookings.json`, in which release 4.0.0 kept its bookings, so that they can be moved into the store."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from airfare.model.bookings import Booking

FILE, MOVED_FILE = "bookings.json", "moved-bookings.json"


class OldFile(Struct, frozen=True):
    changes: int  # Of two disks' copies, the one with more is the later.
    bookings: dict[str, Booking]


class Moved(Struct, frozen=True):
    """What the store records of the file that it has taken in."""

    changes: int = 0
    names: frozenset[str] = frozenset()

    def news_in(self, file: OldFile) -> dict[str, Booking | None]:
        """Returns the bookings to add, and None for those to cancel. Raises ValueError if that is not known.

        A file with more changes was written after a return to the earlier release. One with fewer may be a backup.
        """
        if file.changes > self.changes:
            return {**dict.fromkeys(self.names), **file.bookings}
        if unknown := sorted(file.bookings.keys() - self.names):
            raise ValueError(
                f"{FILE} is not the one that was moved into the store, and has {', '.join(unknown)}."
                " Delete it, restart the relay, and book again what you still need"
            )
        return {}


def read_old_bookings(data_dirs: Iterable[Path]) -> OldFile | None:
    """Returns None if there is no such file. Raises ValueError if no copy can be believed."""
    copies, damage = {}, None
    for path in (each / FILE for each in data_dirs):
        try:
            copies[path] = msgspec.json.decode(path.read_bytes(), type=OldFile)
        except (FileNotFoundError, NotADirectoryError):
            pass
        except ValueError as error:
            damage = f"{path} cannot be read ({error})"
        except OSError as error:
            with suppress(OSError):  # A disk that fails altogether may never have had one.
                path.stat()
                damage = f"{path} cannot be read ({error.strerror})"
    if damage and not copies:
        raise ValueError(f"{damage}. Restore or delete it, and restart the relay")
    latest = max(copies.values(), key=lambda each: each.changes, default=None)
    if latest and any(each.changes == latest.changes and each != latest for each in copies.values()):
        both = " and ".join(map(str, copies))
        raise ValueError(f"{both} differ, so one is damaged. Delete the wrong one, and restart the relay")
    return latest


def damage_in(data_dirs: Iterable[Path]) -> str:
    """Says why the old bookings cannot be read, if they cannot."""
    try:
        read_old_bookings(data_dirs)
    except ValueError as error:
        return str(error)
    return ""


def retire_old_bookings(data_dirs: Iterable[Path]) -> None:
    """The store records the move, so a file that stays does no harm."""
    for folder in data_dirs:
        with suppress(OSError):
            (folder / FILE).replace(folder / MOVED_FILE)
