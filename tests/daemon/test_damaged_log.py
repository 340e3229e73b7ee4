"""SQLite drops a damaged write-ahead log without a word, so the store is then as old as its last checkpoint."""

import asyncio
import shutil
import signal
import time
from contextlib import closing

import pytest

from airfare.daemon.store import FILES, Store
from tests.daemon.rooftops import chain, wait_for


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


@pytest.mark.realtime
def test_one_flipped_bit_in_the_log_does_not_undo_a_stop(tmp_path):
    """Real relays on real files. The only replica with the stop comes back late."""
    with chain(tmp_path) as (first, home, last):
        wait_for(lambda: home.call("GET", "/v1/status")[1]["replicas"] == ["a", "c"])
        assert home.start_stream("s", to="a")[0] == 200
        home.stop(signal.SIGTERM)  # which makes a checkpoint
        home.start()
        home.wait_until_ready()

        first.stop()
        wait_for(lambda: home.call("DELETE", "/v1/streams/s")[0] == 200, 40)
        home.stop()
        last.stop()
        log = home.folder / "disk/airfare.db-wal"
        if log.exists() and (damaged := bytearray(log.read_bytes())):
            damaged[20] ^= 1
            log.write_bytes(damaged)

        first.start()
        home.start()
        time.sleep(20)
        last.start()
        home.wait_until_ready()
        assert home.live_streams() == {}
