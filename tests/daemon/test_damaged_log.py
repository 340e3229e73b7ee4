"""SQLite drops a damaged write-ahead log without a word, so the store is then as old as its last checkpoint."""

import asyncio
import shutil
from contextlib import closing

from airfare.daemon.store import FILES, Store


def test_a_flipped_bit_in_the_log_loses_no_write_from_before_the_last_checkpoint(tmp_path, monkeypatch):
    async def write_and_idle(store):
        assert await store.write({"stop": b"saved"})
        await asyncio.sleep(0.1)
        assert await store.write({})  # which waits its turn behind the checkpoint

    monkeypatch.setattr("airfare.daemon.store.CHECKPOINT_S", 0.01, raising=False)
    running, after_a_power_cut = tmp_path / "running", tmp_path / "after"
    running.mkdir()
    with closing(Store(running)) as store:
        store.load()
        asyncio.run(write_and_idle(store))
        shutil.copytree(running, after_a_power_cut)
    log = after_a_power_cut / FILES[1]
    if damaged := bytearray(log.read_bytes()):
        damaged[20] ^= 1
        log.write_bytes(damaged)
    with closing(Store(after_a_power_cut)) as store:
        assert store.load() == {"stop": b"saved"}
