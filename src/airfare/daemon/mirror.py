"""A store with a second copy on another disk, for a gateway that has no neighbour to keep one.

A write succeeds only once both copies have it, so either has every confirmed change. Each write is counted. A start
judges each copy by itself, takes the later of those that it can read, and repairs the other as it opens it.

A copy is *absent* while its disk cannot be read, or is not mounted. The relay then runs from the other, but writes to
neither, because the absent copy may be the later one and must not be overtaken. Each write looks for it again.
"""

import asyncio
import logging
from collections.abc import Mapping
from pathlib import Path

from airfare.daemon.devices import shared_disk
from airfare.daemon.salvage import Salvage
from airfare.daemon.store import WRITES, DiskError, Rows, Store, StoreError

CONFIRMED = "store/confirmed"  # a write's count, and that of the last write before it that both copies had
FORMER = "store/former"  # the id and the count that a restored store had, by which it knows a copy that still has them

log = logging.getLogger(__name__)


class Mirror:
    def __init__(self, folder: Path, second_folder: Path) -> None:
        self.folder, self._folders = folder, (folder, second_folder)
        self.disk_id = 0
        self._copies = [Store(each, is_mirrored=True) for each in self._folders]
        self._absent: int | None = None
        self._later = 0
        self._rows: Rows = {}  # of the later copy, until the store is opened
        self._count = self._confirmed = 0
        self._unconfirmed: dict[str, bytes | None] = {}  # the changes that only one copy may have
        self._complaint = ""
        self.may_differ = False
        """Whether the start has read rows that the other copy may still lack."""
        self._turn = asyncio.Lock()

    @property
    def writable(self) -> bool:
        return self._absent is None and all(each.writable for each in self._copies)

    @property
    def has_no_room(self) -> bool:
        return any(each.has_no_room for each in self._copies)

    @property
    def is_restored(self) -> bool:
        return any(each.is_restored for each in self._copies)

    @property
    def is_in_doubt(self) -> bool:
        """Whether it runs from a restored copy, while the absent one may have later rows."""
        return self._absent is not None and self.is_restored and not self._copies[1 - self._absent].writable

    def read(self) -> Rows:
        """Returns the later copy. If neither has anything, it raises what either would raise alone."""
        found = [_rows_or_error(each) for each in self._copies]
        contents = [each if isinstance(each, dict) else {} for each in found]
        unreadable = next((each for each in found if isinstance(each, DiskError)), None)
        damage = next((each for each in found if isinstance(each, ValueError)), None)
        shared = shared_disk(*self._folders)
        if not any(contents) and (error := unreadable or damage or (StoreError(shared) if shared else None)):
            raise error
        self._later = _later_of(self._copies, contents)
        self.may_differ = contents[0] != contents[1] or bool(shared)
        later, other, self._rows = self._copies[self._later], 1 - self._later, contents[self._later]
        self.disk_id, self._count, self._confirmed = later.disk_id, _count_in(self._rows), _confirmed_in(self._rows)
        if later.saved_id not in (None, self.disk_id):
            self._rows[FORMER] = b"%d %d" % (later.saved_id or 0, self._count)
        if damage:
            _condemn(self._copies[other], damage)
        if trouble := unreadable or shared:
            self._note_absent(other, trouble)
        return {key: value for key, value in self._rows.items() if key not in (WRITES, CONFIRMED, FORMER)}

    def open(self, salvaged: Rows | None = None) -> None:
        self._open_both(self._later, self._rows | (salvaged or {}))
        self._rows = {}

    def salvage(self, prefix: str) -> Salvage:
        first, second = (each.salvage(prefix) for each in self._copies)
        return next((each for each in (first, second) if each.is_whole), Salvage(second.rows | first.rows, False))

    async def is_in_place(self) -> bool:
        return all([await each.is_in_place() for each in self._copies])

    def set_aside(self) -> None:
        for index, store in enumerate(self._copies):
            if index != self._absent:
                store.set_aside()

    def write(self, changes: Mapping[str, bytes | None]) -> "asyncio.Future[bool]":
        return asyncio.ensure_future(self._write_both(changes))

    def close(self) -> None:
        for store in self._copies:
            store.close()

    def _open_both(self, later: int, rows: Rows) -> None:
        """The later copy is opened last, so that it is never set aside before the other has its rows."""
        closed = [index for index in (1 - later, later) if not self._copies[index].writable]
        for index in closed:
            self._copies[index].expect(self.disk_id, rows)
        for index in closed:
            if self._absent is None:
                self._open(index, rows)
        self.may_differ &= not self.writable

    def _open(self, index: int, rows: Rows) -> None:
        store = self._copies[index]
        try:
            try:
                store.open()
            except ValueError as damage:  # SQLite notices some only when it is to write.
                _condemn(store, damage)
                store.expect(self.disk_id, rows)
                store.open()
        except (ValueError, DiskError) as error:
            self._note_absent(index, error)

    async def _write_both(self, changes: Mapping[str, bytes | None]) -> bool:
        async with self._turn:
            if self._absent is not None and not await self._take_back(self._absent):
                return False
            self._count += 1
            batch = self._unconfirmed = {**self._unconfirmed, **changes, **self._counts()}
            results = await asyncio.gather(*(each.write(batch) for each in self._copies), return_exceptions=True)
            for index, result in enumerate(results):
                if isinstance(result, DiskError):
                    self._note_absent(index, result)
                    await self._copies[index].let_go()
                elif isinstance(result, BaseException):
                    raise result
            if is_confirmed := results == [True, True]:
                self._unconfirmed, self._confirmed, self.may_differ = {}, self._count, False
            return is_confirmed

    async def _take_back(self, index: int) -> bool:
        """Repairs the absent copy, if it can be read again. Raises StoreError if it turns out to be the later one."""
        store, present = Store(self._folders[index], is_mirrored=True), self._copies[1 - index]
        found = await asyncio.to_thread(lambda: shared_disk(*self._folders) or _rows_or_error(store))
        if isinstance(found, str | DiskError):
            self._note_absent(index, found)
            return False
        rows = await present.contents()
        if isinstance(found, ValueError):
            _condemn(store, found)
        elif _later_of([present, store], [rows | self._counts(), found]) == 1:
            raise StoreError(f"{store.folder} is back, with changes that {present.folder} lacks: a restart reads them")
        self._copies[index].close()
        self._copies[index], self._absent = store, None
        await asyncio.to_thread(self._open_both, 1 - index, rows)
        if self._absent is None:
            log.info("the store in %s is back", store.folder)
            self._complaint = ""
        return self._absent is None

    def _counts(self) -> Rows:
        return {WRITES: b"%d" % self._count, CONFIRMED: b"%d %d" % (self._count, self._confirmed)}

    def _note_absent(self, index: int, trouble: object) -> None:
        if self._absent == 1 - index:
            raise StoreError(str(trouble))
        self._absent = index
        if str(trouble) != self._complaint:
            self._complaint = str(trouble)
            log.error("running from %s alone, and taking no change: %s", self._folders[1 - index], trouble)


def _rows_or_error(store: Store) -> Rows | ValueError | DiskError:
    try:
        return store.read()
    except (ValueError, DiskError) as error:
        return error


def _condemn(store: Store, damage: ValueError) -> None:
    log.error("the store in %s is damaged (%s): set aside, to be copied anew", store.folder, damage)
    store.set_aside()
    store.read()


def _later_of(copies: list[Store], contents: list[Rows]) -> int:
    """Raises StoreError unless both are copies of one store, since only then do their counts compare."""
    if all(contents) and not _are_related(copies, contents):
        first, second = (each.folder for each in copies)
        raise StoreError(f"{first} and {second} hold different stores. Empty the one that was not in use last")
    are_restored = [store.disk_id != store.saved_id for store in copies]
    for own, other in (0, 1), (1, 0):  # A restored copy may be ahead only by writes that were never confirmed.
        lacks_nothing = contents[own] and _count_in(contents[own]) >= _confirmed_in(contents[other])
        if lacks_nothing and are_restored[other] and not are_restored[own]:
            return own
    ranks = [(_confirmed_in(rows), _count_in(rows), bool(rows)) for rows in contents]
    return ranks.index(max(ranks))


def _are_related(copies: list[Store], contents: list[Rows]) -> bool:
    """Whether they have one id, or one of them has taken a new id and the other has not been written since."""
    for rows, other, others_rows in zip(contents, copies[::-1], contents[::-1], strict=True):
        if FORMER in rows:
            former_id, former_count = map(int, rows[FORMER].split())
            if other.saved_id == former_id and _count_in(others_rows) <= former_count:
                return True
    return copies[0].saved_id == copies[1].saved_id


def _count_in(rows: Rows) -> int:
    return int(rows.get(WRITES, 0))


def _confirmed_in(rows: Rows) -> int:
    """Without a record from its last write, as after a run on one disk, every write may have been confirmed."""
    count, confirmed = map(int, rows.get(CONFIRMED, b"0 0").split())
    return confirmed if count == _count_in(rows) else _count_in(rows)
