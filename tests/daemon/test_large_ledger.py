"""A home that has as many streams as it may have."""

import asyncio
import re
import shutil
from pathlib import Path

import pytest

from airfare.client import Client
from airfare.model.stream import MAX_STREAMS, Result, Stream, Why
from tests.daemon.rooftops import chain, wait_for

pytestmark = pytest.mark.realtime
AT_ONCE = 200
UNIT = (Path(__file__).parents[2] / "packaging/airfare.service").read_text()
MEMORY_MAX_KB = 1024 * int(re.search(r"MemoryMax=(\d+)M", UNIT)[1])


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
