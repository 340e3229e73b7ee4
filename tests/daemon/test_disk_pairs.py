"""Two disks are never worse than one: every pairing of faults at a start, and every fault while the relay runs."""

import asyncio
import errno
import itertools
import os
import shutil
import sqlite3
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from airfare.daemon import database, mirror, store
from airfare.daemon.mirror import Mirror
from airfare.daemon.store import FILES, StoreError

OLD, LATEST = {"stopped": b"1", "capped": b"1"}, {"capped": b"2"}
WHOLE = "good", "full", "read-only"  # These have the latest rows, and can be read.
LOST = "empty", "damaged", "damaged header"  # The last is noticed only when SQLite is to write.
PASSING = "full", "read-only", "failing", "unmounted"
STATES = *WHOLE, "old", *LOST, "failing", "unmounted"


class Disks:
    """Two folders, whose faults last until `mend`."""

    def __init__(self, root, monkeypatch):
        self.folders, self._faults = (root / "first", root / "second"), {}
        real_connect, real_commit, real_sync = database.connect, database.commit, store.sync

        def connect(path, options=""):
            self._fail(path.parent, "failing", *(() if options else ("read-only",)))
            return real_connect(path, options)

        def commit(db, changes):
            self._fail(Path(db.execute("PRAGMA database_list").fetchone()[2]).parent, "failing", "full", "read-only")
            real_commit(db, changes)

        def sync(path):
            if self._faults.get(path.parent) == "failing":
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            real_sync(path)

        monkeypatch.setattr(database, "connect", connect)
        monkeypatch.setattr(database, "commit", commit)
        monkeypatch.setattr(store, "sync", sync)
        monkeypatch.setattr(mirror, "shared_disk", lambda *_: "unmounted" in self._faults.values() and "same disk")
        self.run(OLD)
        for folder in self.folders:
            shutil.copytree(folder, folder.with_suffix(".backup"))
        _, self.disk_id, _ = self.run({"stopped": None, "capped": b"2"})

    def _fail(self, folder, *faults):
        if (fault := self._faults.get(folder)) in faults:
            error = sqlite3.OperationalError(fault)
            error.sqlite_errorcode = sqlite3.SQLITE_FULL if fault == "full" else sqlite3.SQLITE_IOERR
            raise error

    def put(self, index, state):
        folder = self.folders[index]
        self._faults[folder] = state
        if state in ("empty", "old"):
            shutil.rmtree(folder)
        if state == "old":
            shutil.copytree(folder.with_suffix(".backup"), folder)
        if state == "unmounted":
            folder.rename(folder.with_suffix(".away"))
        if state.startswith("damaged"):
            with (folder / FILES[0]).open("r+b") as file:
                file.seek(18 if state == "damaged header" else 0)
                file.write(b"\x06")

    def mend(self):
        for folder, state in self._faults.items():
            if state == "unmounted":
                folder.with_suffix(".away").rename(folder)
        self._faults = {}

    def run(self, *steps):
        """Starts, and takes each step: a write or an action. Returns the first rows, the id and each write's result."""

        async def play():
            for step in steps:
                if callable(step):
                    step()
                else:
                    results.append(await pair.write(step))

        results = []
        with closing(Mirror(*self.folders)) as pair:
            rows = pair.read()
            pair.open()
            asyncio.run(play())
        return rows, pair.disk_id, results

    def each_alone(self):
        """Returns the rows and the id that each copy would give, if the other were lost now."""
        found = []
        for folder in self.folders:
            with closing(Mirror(folder, folder.with_suffix(".none"))) as pair:
                found.append((pair.read(), pair.disk_id))
        return found


@pytest.fixture
def disks(monkeypatch):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as root:
        yield Disks(Path(root), monkeypatch)


def start_with(disks, states):
    for index, state in enumerate(states):
        disks.put(index, state)


def pairs(is_wanted):
    return pytest.mark.parametrize("states", list(filter(is_wanted, itertools.product(STATES, repeat=2))), ids="+".join)


def has_the_latest(states):
    return bool({*WHOLE, "damaged header"} & {*states})


@pairs(has_the_latest)
def test_one_copy_that_can_be_read_is_enough_and_both_are_whole_once_the_disks_work(disks, states):
    start_with(disks, states)
    rows, disk_id, results = disks.run({"new": b"3"}, disks.mend, {"new": b"3"})
    assert (rows, disk_id, results) == (LATEST, disks.disk_id, [not {*PASSING} & {*states}, True])
    assert disks.each_alone() == [(LATEST | {"new": b"3"}, disk_id)] * 2


@pairs(
    lambda states: has_the_latest(states) and {*states} & {"old", *LOST} and not {*states} & {"failing", "unmounted"}
)
def test_a_start_repairs_a_copy_without_waiting_for_a_change(disks, states):
    start_with(disks, states)
    disks.run()
    disks.mend()
    assert disks.each_alone() == [(LATEST, disks.disk_id)] * 2


@pairs(lambda states: not has_the_latest(states) and "old" in states)
def test_an_old_copy_never_passes_for_current_nor_overtakes_one_that_is_away(disks, states):
    start_with(disks, states)
    is_away = bool({*PASSING} & {*states})
    rows, disk_id, results = disks.run(*[{"new": b"3"}] * 5)
    assert (rows, disk_id != disks.disk_id, results) == (OLD, True, [not is_away] * 5)
    if is_away:
        with pytest.raises(StoreError, match="is back"):
            disks.run(disks.mend, {"new": b"3"})
        assert disks.run()[:2] == (LATEST, disks.disk_id)


@pairs(lambda states: not has_the_latest(states) and "old" not in states and states != ("empty", "empty"))
def test_without_any_copy_to_read_it_raises_and_harms_none_that_is_away(disks, states):
    start_with(disks, states)
    with pytest.raises(ValueError if "damaged" in states and "failing" not in states else StoreError):
        disks.run()
    disks.mend()
    if {*PASSING} & {*states}:
        assert disks.run()[:2] == (LATEST, disks.disk_id)


@pytest.mark.parametrize("state", ["full", "read-only", "failing", "unmounted", "empty", "old"])
@pytest.mark.parametrize("bad", [0, 1])
def test_a_fault_of_one_disk_does_not_end_a_running_relay(disks, state, bad):
    steps = {"a": b"1"}, lambda: disks.put(bad, state), {"b": b"2"}, disks.mend, {"b": b"2"}
    assert disks.run(*steps)[2] == [True, False, True]
    assert disks.each_alone() == [(LATEST | {"a": b"1", "b": b"2"}, disks.disk_id)] * 2


@pytest.mark.parametrize("stuck", [0, 1])
def test_a_restored_pair_stays_one_store_if_only_one_disk_takes_its_new_id(disks, stuck):
    start_with(disks, ("old", "old"))
    disks.put(stuck, "read-only")
    _, disk_id, _ = disks.run({"new": b"3"})
    disks.mend()
    assert disks.run()[1] == disk_id != disks.disk_id


@pytest.mark.xfail(strict=True, reason="nothing tells an image from the disk of which it was made")
def test_an_old_image_of_one_disk_is_not_trusted_while_the_other_is_away(disks, monkeypatch):
    start_with(disks, ("old", "failing"))
    monkeypatch.setattr("airfare.daemon.stamp.Stamp.recognise", lambda *_: True)
    assert disks.run()[1] != disks.disk_id


@pytest.mark.parametrize("ahead", [0, 1])
@pytest.mark.parametrize("later_writes", [0, 1, 2])
def test_a_backup_with_writes_that_were_never_confirmed_does_not_beat_the_good_copy(disks, ahead, later_writes):
    disks.put(1 - ahead, "full")
    disks.run(*[{"capped": b"unconfirmed"}] * 5)
    disks.mend()
    shutil.rmtree(backup := disks.folders[ahead].with_suffix(".backup"))
    shutil.copytree(disks.folders[ahead], backup)
    disks.put(ahead, "empty")
    disks.run(*[{"capped": b"3"}] * later_writes)
    disks.put(ahead, "old")
    assert disks.run()[:2] == ({"capped": b"3"} if later_writes else LATEST, disks.disk_id)
