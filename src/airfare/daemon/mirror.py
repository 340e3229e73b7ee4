"""A store with a second copy on another disk, for a gateway that has no neighbour to keep one.

A write succeeds only once both copies have it, so either has every confirmed change. Each write is counted. A start
takes the copy with the higher count, and its first write brings the other up to date.
"""

import asyncio
import logging
from collections.abc import Mapping
from pathlib import Path

from airfare.daemon.store import WRITES, Rows, Store, StoreError

log = logging.getLogger(__name__)


class Mirror:
    def __init__(self, folder: Path, second_folder: Path) -> None:
        """Raises StoreError if both are on one file system, as they are while the second disk is not mounted."""
        if trouble := shared_disk(folder, second_folder):
            raise StoreError(trouble)
        self.folder = folder
        self.disk_id = 0
        self._copies = Store(folder, is_mirrored=True), Store(second_folder, is_mirrored=True)
        self._count = 0
        self._missing: list[dict[str, bytes | None]] = [{}, {}]  # the changes that each copy lacks
        self._turn = asyncio.Lock()

    @property
    def writable(self) -> bool:
        return all(each.writable for each in self._copies)

    @property
    def has_no_room(self) -> bool:
        return any(each.has_no_room for each in self._copies)

    def read(self) -> Rows:
        """Returns the later copy. Raises ValueError if one is damaged and the other is empty or damaged too."""
        found = [_rows_or_damage(each) for each in self._copies]
        contents = [{} if isinstance(each, ValueError) else each for each in found]
        for store, damage in zip(self._copies, found, strict=True):
            if isinstance(damage, ValueError):
                if not any(contents):
                    raise damage
                log.error("the store in %s is damaged (%s): set aside, to be copied anew", store.folder, damage)
                store.set_aside()
                store.read()
        later = self._later(contents)
        rows, self.disk_id = dict(contents[later]), self._copies[later].disk_id
        self._missing = [_changes(each, rows) for each in contents]
        self._count = int(rows.pop(WRITES, 0))
        for store in self._copies:
            store.disk_id = self.disk_id
        return rows

    def open(self) -> None:
        for store in self._copies:
            store.open()

    def set_aside(self) -> None:
        for store in self._copies:
            store.set_aside()

    def write(self, changes: Mapping[str, bytes | None]) -> "asyncio.Future[bool]":
        return asyncio.ensure_future(self._write_both(changes))

    def close(self) -> None:
        for store in self._copies:
            store.close()

    def _later(self, contents: list[Rows]) -> int:
        """Raises StoreError unless both are copies of one store, since only then do their counts compare."""
        first, second = self._copies
        if all(contents) and first.saved_id != second.saved_id:
            raise StoreError(
                f"{first.folder} and {second.folder} hold different stores. Empty the one that was not in use last"
            )
        ranks = [
            (int(rows.get(WRITES, 0)), bool(rows), store.disk_id == store.saved_id)
            for store, rows in zip(self._copies, contents, strict=True)
        ]
        return ranks.index(max(ranks))

    async def _write_both(self, changes: Mapping[str, bytes | None]) -> bool:
        async with self._turn:
            self._count += 1
            batches = [{**missing, **changes, WRITES: b"%d" % self._count} for missing in self._missing]
            results = await asyncio.gather(*map(Store.write, self._copies, batches))
            self._missing = [{} if ok else batch for ok, batch in zip(results, batches, strict=True)]
        return all(results)


def shared_disk(folder: Path, second_folder: Path) -> str | None:
    """Returns a message for the operator if the two folders are on one file system."""
    if _device_of(folder.absolute()) == _device_of(second_folder.absolute()):
        return f"second_data_dir {second_folder} is on the same disk as {folder}. Is its own disk mounted?"
    return None


def _device_of(folder: Path) -> int:
    """Returns the file system that a folder is on, or would be made on."""
    try:
        return folder.stat().st_dev
    except OSError:  # The store itself reports any other trouble than a missing folder.
        return _device_of(folder.parent)


def _rows_or_damage(store: Store) -> Rows | ValueError:
    try:
        return store.read()
    except ValueError as damage:
        return damage


def _changes(old: Rows, new: Rows) -> dict[str, bytes | None]:
    return {key: new.get(key) for key in old.keys() | new.keys() if old.get(key) != new.get(key)}
