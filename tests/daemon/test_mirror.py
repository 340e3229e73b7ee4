"""A store on two disks keeps every confirmed write, whatever happens to one of them."""

import asyncio
import shutil
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from airfare.daemon import devices
from airfare.daemon.mirror import Mirror
from airfare.daemon.store import FILES, WRITES, Store, StoreError


@pytest.fixture
def folders(tmp_path, monkeypatch):
    monkeypatch.setattr(devices, "IN_MEMORY", ())  # Memory is the only second file system that any user can have.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_disk:
        yield tmp_path / "data", Path(other_disk) / "data"


def run(store, *transactions):
    """Starts the store, and writes. Returns what it had at its start, and its id."""

    async def commit():
        return [await store.write(changes) for changes in transactions]

    with closing(store):
        rows = store.read()
        store.open()
        assert all(asyncio.run(commit()))
    return rows, store.disk_id


def lose(folder, backup, monkeypatch):
    shutil.rmtree(folder)


def damage(folder, backup, monkeypatch):
    (folder / FILES[0]).write_bytes(b"not a database" * 1000)


def restore(folder, backup, monkeypatch):
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)


def restore_unnoticed(folder, backup, monkeypatch):
    restore(folder, backup, monkeypatch)
    monkeypatch.setattr("airfare.daemon.stamp.Stamp.recognise", lambda *_: True)


@pytest.mark.parametrize("fault", [lose, damage, restore, restore_unnoticed])
@pytest.mark.parametrize("bad", [0, 1])
@pytest.mark.parametrize("idle_starts", [0, 1])
def test_either_disk_mends_the_other(folders, tmp_path, monkeypatch, fault, bad, idle_starts):
    _, disk_id = run(Mirror(*folders), {"stopped": b"1", "capped": b"1"})
    backup = shutil.copytree(folders[bad], tmp_path / "backup")
    run(Mirror(*folders), {"stopped": None, "capped": b"2"})
    fault(folders[bad], backup, monkeypatch)
    for _ in range(idle_starts):
        run(Mirror(*folders))
    assert run(Mirror(*folders), {"new": b"3"}) == ({"capped": b"2"}, disk_id)
    shutil.rmtree(folders[1 - bad])
    assert run(Mirror(*folders)) == ({"capped": b"2", "new": b"3"}, disk_id)


def test_a_store_that_gains_a_second_disk_is_copied_to_it(folders):
    _, disk_id = run(Store(folders[0]), {"old": b"1"})
    run(Mirror(*folders), {})
    shutil.rmtree(folders[0])
    assert run(Mirror(*folders)) == ({"old": b"1"}, disk_id)


@pytest.mark.parametrize("used", [0, 1])
@pytest.mark.parametrize("is_copied", [False, True])
@pytest.mark.parametrize("ahead", [0, 5])
def test_a_disk_that_was_left_out_for_a_while_undoes_nothing(folders, tmp_path, used, is_copied, ahead):
    """It may be ahead by the writes that failed on the other."""
    run(Mirror(*folders), {"capped": b"1"})
    run(Store(folders[1 - used], is_mirrored=True), {WRITES: b"%d" % (1 + ahead)})
    run(Store(folders[used]), {"capped": b"2"})
    if is_copied:
        restore(folders[used], shutil.copytree(folders[used], tmp_path / "copy"), None)
    assert run(Mirror(*folders))[0] == {"capped": b"2"}


def test_two_different_stores_are_both_left_as_they_are_until_the_operator_empties_one(folders):
    run(Mirror(*folders), {"capped": b"1"}, {})
    shutil.rmtree(folders[0])
    _, disk_id = run(Store(folders[0]), {"capped": b"2"})
    with pytest.raises(StoreError, match="different stores"):
        run(Mirror(*folders))
    shutil.rmtree(folders[1])
    assert run(Mirror(*folders)) == ({"capped": b"2"}, disk_id)


def test_a_store_whose_copies_are_both_restored_has_another_id(folders, tmp_path):
    _, disk_id = run(Mirror(*folders), {"capped": b"1"})
    for n, folder in enumerate(folders):
        restore(folder, shutil.copytree(folder, tmp_path / f"backup{n}"), None)
    rows, new_id = run(Mirror(*folders))
    assert (rows, new_id != disk_id) == ({"capped": b"1"}, True)


def test_a_damaged_copy_beside_an_empty_one_counts_as_damage(folders):
    run(Store(folders[0]), {"old": b"1"})
    damage(folders[0], None, None)
    with pytest.raises(ValueError, match="not a database"):
        run(Mirror(*folders))


@pytest.mark.parametrize("bad", [0, 1])
def test_a_write_that_one_disk_lacks_is_not_confirmed_and_reaches_it_later(folders, monkeypatch, bad):
    commit, is_failing = Store._commit, [True]

    def flaky(store, changes):
        return not (store.folder == folders[bad] and is_failing and is_failing.pop()) and commit(store, changes)

    async def write_twice():
        return [await mirror.write({"first": b"1"}), await mirror.write({"second": b"2"})]

    monkeypatch.setattr(Store, "_commit", flaky)
    with closing(Mirror(*folders)) as mirror:
        mirror.read()
        mirror.open()
        assert asyncio.run(write_twice()) == [False, True]
    shutil.rmtree(folders[1 - bad])
    assert run(Mirror(*folders))[0] == {"first": b"1", "second": b"2"}


def test_a_second_folder_whose_disk_is_not_mounted_is_refused(tmp_path):
    with pytest.raises(StoreError, match="same disk"):
        run(Mirror(tmp_path / "data", tmp_path / "stick" / "airfare"))
