import asyncio
from contextlib import closing, suppress
from random import Random

import pytest

from airfare.daemon.store import FILES, Store, StoreError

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
