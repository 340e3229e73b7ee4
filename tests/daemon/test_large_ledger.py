"""A home that has as many streams as it may have."""

import asyncio
import re
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from airfare.client import Client
from airfare.daemon.store import Store
from airfare.model.ladder import MAX_LAYERS
from airfare.model.stream import MAX_STREAMS, Result, State, Stream, Why
from airfare.protocol.encoding import encode
from airfare.protocol.ledger.migration import OldManifest, OldSession
from tests.daemon.rooftops import chain, wait_for

pytestmark = [pytest.mark.realtime, pytest.mark.hungry]
AT_ONCE = 200
UNIT = (Path(__file__).parents[2] / "packaging/airfare.service").read_text()
MEMORY_MAX_KB = 1024 * min(400, int(re.search(r"MemoryMax=(\d+)M", UNIT)[1]))
"""A higher limit in the service does not relax these tests."""


def peak_kb(rooftop):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{rooftop.process.pid}/status").read_text())[1])


def test_a_home_takes_10_000_streams_refuses_the_next_at_once_and_recovers_them_within_its_memory(tmp_path):
    def stream(number):
        return Stream(f"{number:064}", "b", ((1, 50.0), (2, 60.0)), number)

    async def fill(url):
        async def start_some(first):
            for number in range(first, MAX_STREAMS, AT_ONCE):
                assert (await client.start(stream(number), new_name=True)).result is Result.OK

        async with Client(url, patience_s=300) as client:
            await asyncio.gather(*map(start_some, range(AT_ONCE)))
            return await client.start(stream(MAX_STREAMS), new_name=True)

    with chain(tmp_path, "ab", top="abandon_after_s = 3600") as (home, _):
        assert asyncio.run(fill(home.url)).cause.why is Why.TOO_MANY
        assert peak_kb(home) < MEMORY_MAX_KB
        home.stop()
        shutil.rmtree(home.folder / "disk")
        home.start()
        wait_for(lambda: home.call("GET", "/v1/streams")[0] == 200, seconds=120)
        assert len(home.live_streams()) == MAX_STREAMS
        assert peak_kb(home) < MEMORY_MAX_KB


def test_a_home_with_an_empty_disk_recovers_the_largest_ledger_of_1_1_0_within_its_memory(tmp_path):
    """That has 4,096 streams of 32 layers with the longest names, and as many that have stopped."""
    ladder = tuple((1 + 1000 * layer, 1 + 10 * layer**0.5) for layer in range(MAX_LAYERS))
    rows = {"ledger/b/manifest": encode(OldManifest(1, (1, 9000), ("a", "c"), voters=("a", "c")))}
    for slot in range(8192):
        stream, end = Stream(f"{slot:064}", "c", ladder, slot), None if slot < 4096 else State.STOPPED
        rows[f"ledger/b/{slot}"] = encode(OldSession(slot, stream, end=end))

    async def plant(folder):
        with closing(Store(folder)) as store:
            store.load()
            await store.write(rows)

    with chain(tmp_path) as rooftops:
        first, home, last = rooftops
        for rooftop in rooftops:
            rooftop.stop()
            shutil.rmtree(rooftop.folder / "disk")
        for replica in first, last:
            asyncio.run(plant(replica.folder / "disk"))
        for rooftop in rooftops:
            rooftop.start()
        wait_for(lambda: home.call("GET", "/v1/streams")[0] == 200, seconds=120)
        assert len(home.live_streams()) == 4096
        assert max(map(peak_kb, rooftops)) < MEMORY_MAX_KB
