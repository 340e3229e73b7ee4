"""A home that recovers the largest ledger that it may have."""

import asyncio
import re
import shutil
import time
from contextlib import closing
from pathlib import Path

import pytest

from airfare.daemon.store import Store
from airfare.model.ladder import MAX_LAYERS
from airfare.model.stream import State, Stream
from airfare.protocol.constants import MAX_REMEMBERED, MAX_SESSIONS
from airfare.protocol.wire import Saved, encode
from tests.daemon.rooftops import chain, wait_for

pytestmark = pytest.mark.realtime
MEMORY_MAX_KB = 200 * 1024  # of packaging/airfare.service


def largest_session(slot):
    ladder = tuple((1 + 1000 * layer, 1 + 10 * layer**0.5) for layer in range(MAX_LAYERS))
    return Saved(slot, Stream(f"{slot:064}", "c", ladder, slot), end=None if slot < MAX_SESSIONS else State.STOPPED)


async def plant(folder, rows):
    with closing(Store(folder)) as store:
        store.load()
        await store.write(rows)


def peak_kb(rooftop):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{rooftop.process.pid}/status").read_text())[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/the-largest-ledger.md")
def test_a_home_with_the_largest_ledger_stays_within_its_memory(tmp_path):
    rows = {f"ledger/b/{slot}": encode(largest_session(slot)) for slot in range(MAX_REMEMBERED)}
    with chain(tmp_path) as rooftops:
        first, home, last = rooftops
        wait_for(lambda: home.call("GET", "/v1/status")[1]["replicas"] == ["a", "c"])
        assert home.start_stream("s")[0] == 200  # so both replicas have a copy
        for rooftop in rooftops:
            rooftop.stop()
        for replica in first, last:
            asyncio.run(plant(replica.folder / "disk", rows))
        shutil.rmtree(home.folder / "disk")
        for rooftop in rooftops:
            rooftop.start()
        for _ in range(300):
            assert peak_kb(home) < MEMORY_MAX_KB
            time.sleep(0.2)
        assert len(home.live_streams()) == MAX_SESSIONS
