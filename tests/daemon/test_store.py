import asyncio
import os
import resource
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from random import Random

import pytest

from airfare.daemon import database
from airfare.daemon.database import FORMAT
from airfare.daemon.salvage import salvage
from airfare.daemon.store import FILES, STAMP, Store, StoreError

SAVED = {f"key {i}": bytes([i]) * 200 for i in range(40)}


def write(folder, *transactions):
    async def commit():
        return [await store.write(changes) for changes in transactions]

    with closing(Store(folder)) as store:
        store.load()
        assert all(asyncio.run(commit()))


def load(folder):
    with closing(Store(folder)) as store:
        return store.load()


def test_writes_and_deletions_are_there_at_the_next_start(tmp_path):
    write(tmp_path, {"a": b"1", "b": b"2"}, {"a": None, "b": b"", "c": b"3"})
    assert load(tmp_path) == {"b": b"", "c": b"3"}


def test_a_flipped_bit_is_noticed_or_harmless(tmp_path):
    write(tmp_path, SAVED)
    whole, rng, noticed = (tmp_path / "airfare.db").read_bytes(), Random(1), 0
    for trial in range(300):
        damaged = bytearray(whole)
        damaged[rng.randrange(len(whole) if trial % 2 else 120)] ^= 1 << rng.randrange(8)
        (folder := tmp_path / str(trial)).mkdir()
        (folder / "airfare.db").write_bytes(damaged)
        try:
            assert load(folder) == SAVED
        except ValueError:
            noticed += 1
    assert noticed > 50


def test_a_header_that_forbids_writing_counts_as_damage(tmp_path):
    write(tmp_path, SAVED)
    with (tmp_path / "airfare.db").open("r+b") as file:
        file.seek(18)
        file.write(b"\x06")
    with pytest.raises(ValueError, match="readonly"):
        load(tmp_path)


def test_a_damaged_store_is_kept_aside_and_an_empty_one_takes_its_place(tmp_path):
    (tmp_path / "airfare.db").write_bytes(b"x" * 5000)
    with closing(Store(tmp_path)) as store:
        with pytest.raises(ValueError, match="not a database"):
            store.load()
        store.set_aside()
        assert store.load() == {}
    assert (tmp_path / "damaged-airfare.db").read_bytes() == b"x" * 5000


def test_a_page_that_the_disk_never_wrote_is_noticed(tmp_path):
    """A memory card can do that. Each row is then sound, but together they are a state that never was."""
    write(tmp_path, SAVED)
    old = (tmp_path / "airfare.db").read_bytes()
    newer = dict.fromkeys(SAVED, b"n" * 200)
    write(tmp_path, newer)
    new = (tmp_path / "airfare.db").read_bytes()
    for at in range(0, len(old), 4096):
        (tmp_path / "airfare.db").write_bytes(new[:at] + old[at : at + 4096] + new[at + 4096 :])
        with suppress(ValueError):
            assert load(tmp_path) in (SAVED, newer)


@pytest.mark.parametrize("name", FILES)
def test_a_write_to_a_file_that_was_removed_is_not_called_saved(tmp_path, name):
    async def commit():
        assert await store.write({"a": b"1"})
        (tmp_path / name).unlink()
        await store.write({"a": b"2"})

    with closing(Store(tmp_path)) as store, pytest.raises(StoreError, match="removed"):
        store.load()
        asyncio.run(commit())


def test_damage_that_a_write_runs_into_ends_the_run_so_that_the_next_recovers(tmp_path):
    async def commit():
        await store.write(dict.fromkeys(many, b"new"))

    many = {f"key {i}": bytes(200) for i in range(3000)}
    write(tmp_path, many)
    with closing(Store(tmp_path)) as store, pytest.raises(StoreError, match="damaged"):
        store.load()
        with (tmp_path / "airfare.db").open("r+b") as file:
            file.seek(8192)
            file.write(b"lightning" * 50_000)
        asyncio.run(commit())


@pytest.fixture
def folder():
    """Unlike `tmp_path`, it is open to the user that root turns into."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        yield Path(name)


@contextmanager
def full(_):
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, before[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)


@contextmanager
def read_only(folder, mode=0o555):
    paths, user = [*folder.iterdir(), folder], os.geteuid()
    for path in paths:
        path.chmod(0o555 if path == folder else mode)
    os.seteuid(user or 65534)
    try:
        yield
    finally:
        os.seteuid(user)
        for path in paths:
            path.chmod(0o755)


def commit(store, changes):
    async def run():
        return await store.write(changes)

    return asyncio.run(run())


def crashed(folder):
    """Leaves all that was saved in the log."""
    with closing(Store(folder / "running")) as store:
        store.load()
        commit(store, SAVED)
        for name in FILES:
            shutil.copy(store.folder / name, folder)


@pytest.mark.parametrize("trouble", [full, read_only])
@pytest.mark.parametrize(
    ("before", "saved"),
    [(crashed, SAVED), (lambda folder: write(folder, SAVED), SAVED), (lambda _: None, {})],
    ids=["after a crash", "after a stop", "with no store"],
)
def test_a_disk_that_cannot_be_written_is_read_and_takes_writes_once_it_is_mended(folder, trouble, before, saved):
    before(folder)
    with closing(Store(folder)) as store:
        with trouble(folder):
            loaded, refused = store.load(), not commit(store, {"lost": b"1"})
        assert (loaded, refused, commit(store, {"kept": b"2"})) == (saved, True, True)
    assert load(folder) == saved | {"kept": b"2"}


def test_a_store_that_cannot_be_read_does_not_pass_for_an_empty_one(folder):
    write(folder, SAVED)
    with read_only(folder, mode=0), pytest.raises(StoreError, match="cannot read"):
        load(folder)


def test_a_store_that_has_changed_by_the_time_it_can_be_written_ends_the_run(folder):
    with closing(Store(folder)) as store:
        with read_only(folder):
            store.load()
        write(folder, SAVED)
        with pytest.raises(StoreError, match="changed"):
            commit(store, {"a": b"1"})
    assert load(folder) == SAVED


def test_a_damaged_store_on_a_read_only_disk_counts_as_empty_and_is_set_aside_later(folder):
    (folder / "airfare.db").write_bytes(b"x" * 5000)
    with closing(Store(folder)) as store:
        with read_only(folder):
            with pytest.raises(ValueError, match="not a database"):
                store.load()
            store.set_aside()
            assert (store.load(), commit(store, {"a": b"1"})) == ({}, False)
        assert commit(store, {"a": b"1"})
    assert (load(folder), (folder / "damaged-airfare.db").exists()) == ({"a": b"1"}, True)


def renumber(folder, number):
    with closing(sqlite3.connect(folder / "airfare.db")) as db:
        (was,) = db.execute("PRAGMA user_version").fetchone()
        db.execute(f"PRAGMA user_version = {number << 16 | number}")
    return was >> 16


def test_a_store_of_a_later_format_is_refused_and_left_as_it_is(tmp_path):
    write(tmp_path, SAVED)
    renumber(tmp_path, FORMAT + 1)
    whole = (tmp_path / "airfare.db").read_bytes()
    with pytest.raises(StoreError, match=f"format {FORMAT + 1}"):
        load(tmp_path)
    assert (tmp_path / "airfare.db").read_bytes() == whole


def test_a_store_from_before_formats_had_numbers_is_read_and_numbered(tmp_path):
    write(tmp_path, SAVED)
    renumber(tmp_path, 0)
    assert (load(tmp_path), renumber(tmp_path, 0)) == (SAVED, FORMAT)


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.mark.parametrize("damage", ["a flipped bit", "no database", "a truncated database"])
def test_a_damaged_store_and_its_log_are_kept_byte_for_byte_beside_earlier_ones(tmp_path, damage):
    write(tmp_path / "running", {f"old {i}": b"o" * 200 for i in range(400)})
    crashed(tmp_path)
    shutil.rmtree(tmp_path / "running")
    (tmp_path / "damaged-airfare.db").write_bytes(b"earlier")
    if damage == "a flipped bit":
        (tmp_path / FILES[0]).write_bytes((tmp_path / FILES[0]).read_bytes().replace(b"old 200o", b"old 200n"))
    elif damage == "no database":
        (tmp_path / FILES[0]).unlink()
    else:
        (tmp_path / FILES[0]).write_bytes(b"")
    before = files_in(tmp_path)
    with closing(Store(tmp_path)) as store:
        with pytest.raises(ValueError):
            store.load()
        assert files_in(tmp_path) == before
        store.set_aside()
        assert store.load() == {}
    kept = {name if name.startswith("damaged") else f"damaged-2-{name}": data for name, data in before.items()}
    assert kept.items() <= files_in(tmp_path).items()


def test_a_store_of_format_1_is_left_as_it_is_until_it_is_opened(tmp_path):
    write(tmp_path, SAVED)
    renumber(tmp_path, 1)
    before = files_in(tmp_path)
    with closing(Store(tmp_path)) as store:
        assert store.read() == SAVED
    assert files_in(tmp_path) == before
    assert (load(tmp_path), renumber(tmp_path, 1)) == (SAVED, FORMAT)


def disk_id(folder):
    with closing(Store(folder)) as store:
        store.load()
        return store.disk_id


def shell(script, folder):
    subprocess.run(script, shell=True, check=True, cwd=folder)


RESTORES = {
    "cp to a new folder": "rm -r live; cp -a backup live",
    "cp over the folder": "cp -a backup/. live",
    "cp over the database": "cp -p backup/airfare.db* live",
    "cp over the files, and no others": "rm live/stamp-*; cp -a backup/. live",
    "tar": "tar -C backup -c . | tar -C live -x",
    "mv": "rm -r live; mv backup live",
}


@pytest.mark.parametrize("restore", RESTORES.values(), ids=RESTORES)
@pytest.mark.parametrize("while_it_runs", [False, True])
def test_a_store_that_was_restored_from_a_backup_gets_a_new_id_once(tmp_path, restore, while_it_runs):
    write(live := tmp_path / "live", SAVED)
    before = disk_id(live)
    time.sleep(0.02)  # Birth times have the grain of the kernel's tick.
    shell("cp -a live backup", tmp_path)
    with closing(Store(live)) as store:
        store.load()
        if while_it_runs:
            shell("rm -r backup; cp -a live backup", tmp_path)
        commit(store, {"later": b"1"})
    shell(restore, tmp_path)
    assert before != disk_id(live) == disk_id(live)
    assert load(live) == SAVED


def crash_after(folder, code):
    begin = f"from {__name__} import *; store = Store(Path('live')); store.load()"
    env = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])}
    subprocess.run([sys.executable, "-c", f"{begin}; {code}; os._exit(0)"], cwd=folder, env=env, check=True)


@pytest.mark.parametrize("restore", RESTORES.values(), ids=RESTORES)
def test_a_backup_from_the_run_that_crashed_is_noticed_too(tmp_path, restore):
    write(live := tmp_path / "live", SAVED)
    before = disk_id(live)
    crash_after(tmp_path, "shell('cp -a live backup', '.'); commit(store, {'later': b'1'})")
    shell(restore, tmp_path)
    assert before != disk_id(live) == disk_id(live)
    assert load(live) == SAVED


@pytest.mark.parametrize("missed", ["{'key 20': bytes(200)}", "{'new': bytes(5000)}", "{'key 1': b'', 'key 2': None}"])
def test_an_old_database_beside_a_later_log_is_found_damaged(tmp_path, missed):
    write(live := tmp_path / "live", SAVED)
    back_up = "shell('cp live/airfare.db backup', '.')"
    crash_after(tmp_path, f"{back_up}; commit(store, {missed}); store._checkpoint(); commit(store, dict(last=b''))")
    shell("cp backup live/airfare.db", tmp_path)
    with pytest.raises(ValueError):
        load(live)


def test_a_store_whose_damaged_log_has_lost_a_confirmed_write_gets_a_new_id(tmp_path):
    before = disk_id(live := tmp_path / "live")
    crash_after(tmp_path, "commit(store, {'stop': b'saved'})")
    os.truncate(live / FILES[1], (live / FILES[1]).stat().st_size - 1)
    assert disk_id(live) != before


def test_a_crash_between_a_write_and_its_stamp_raises_no_false_alarm(tmp_path):
    write(live := tmp_path / "live", SAVED | {"copy/Mühle 🏠": b"1"})
    before = disk_id(live)
    changes = {"key 1": None, "copy/Mühle 🏠": b"2", "new": b"3"}
    crash_after(tmp_path, f"store._stamp.advance = lambda: os._exit(0); commit(store, {changes})")
    assert disk_id(live) == before and load(live)["new"] == b"3"


def test_the_stamp_of_release_2_0_raises_no_false_alarm(tmp_path):
    before = disk_id(tmp_path)
    (stamp,) = tmp_path.glob("stamp-*")
    with closing(database.connect(tmp_path / FILES[0])) as db:
        birth_times = database.read(db).rows[STAMP].split()[1:3]
        database.commit(db, {STAMP: b" ".join([stamp.name.encode(), *birth_times]), **SAVED})
    assert disk_id(tmp_path) == before


@pytest.mark.parametrize(
    "chore",
    ["true", "chmod -R go-rwx live", "touch live/*", "cp -al live snapshot", "mv live moved; mv moved live"],
)
def test_a_store_that_has_stayed_in_place_raises_no_false_alarm(tmp_path, chore):
    write(tmp_path / "live", SAVED)
    before = disk_id(tmp_path / "live")
    shell(chore, tmp_path)
    assert disk_id(tmp_path / "live") == before
    assert len(list((tmp_path / "live").glob("stamp-*"))) == 1


def test_a_crash_raises_no_false_alarm(tmp_path):
    code = "from airfare.daemon.store import *; store = Store(Path()); store.load(); os._exit(0)"
    before = disk_id(tmp_path)
    subprocess.run([sys.executable, "-c", code], cwd=tmp_path, check=True)
    assert disk_id(tmp_path) == before


def test_a_salvage_after_a_flipped_bit_is_whole_or_says_that_it_may_not_be(tmp_path):
    wanted = {f"bookings/{i}": bytes([i]) * 900 * i for i in range(8)}
    write(tmp_path, SAVED | wanted | {"bookings/gone": b"1"}, {"bookings/gone": None})
    whole, rng, complete = (tmp_path / FILES[0]).read_bytes(), Random(1), 0
    for trial in range(600):
        damaged, page = bytearray(whole), 4096 * rng.randrange(len(whole) // 4096)
        damaged[page + rng.randrange(4096 if trial % 2 else 120)] ^= 1 << rng.randrange(8)
        (tmp_path / FILES[0]).write_bytes(damaged)
        rows, is_whole = salvage(tmp_path / FILES[0], "bookings/")
        assert rows == wanted if is_whole or not page else rows.items() <= wanted.items()
        complete += is_whole
    assert complete > 200
