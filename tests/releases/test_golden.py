"""This version opens what earlier releases saved, and notices their beacons."""

import asyncio
import json
import shutil
from contextlib import closing
from random import Random

import pytest

from airfare.daemon.config import load_config
from airfare.daemon.store import FILES, Store
from airfare.protocol.allocation.policy import DEFAULT_POLICY
from airfare.protocol.ports import Write
from airfare.protocol.relay import Relay
from airfare.radio.discovery import Discovery
from airfare_lab.simulator.host import KEYS
from tests.releases.golden import GOLDEN, HOME, SOURCE, contents


@pytest.fixture(params=sorted(GOLDEN.iterdir()), ids=lambda folder: folder.name)
def folder(request):
    return request.param


@pytest.fixture
def release(folder):
    return json.loads((folder / "release.json").read_text())


def test_its_beacon_is_read(release):
    Discovery("b", [bytes.fromhex(release["key"])]).hear(0, SOURCE, bytes.fromhex(release["beacon"]))


def test_its_store_is_read(folder, release, tmp_path):
    shutil.copy(folder / FILES[0], tmp_path)
    with closing(Store(tmp_path)) as store:
        assert contents(store.load()) == release["store"]
    assert release["store"]["prices"] > 0 and len(release["store"]["ledgers"]) > 1


def test_rows_that_nothing_reads_any_more_are_deleted(folder, release, tmp_path):
    shutil.copy(folder / FILES[0], tmp_path)
    with closing(Store(tmp_path)) as store:
        saved = store.load()
    relay = Relay(HOME, now=0, rng=Random(), keys=KEYS, saved=saved, next_hop=lambda _: None, policy=DEFAULT_POLICY)
    for now in range(600):
        for write in (output for output in relay.poll(now / 10) if isinstance(output, Write)):
            saved = {key: value for key, value in (saved | write.changes).items() if value is not None}
            relay.written(now / 10, ok=True)
    assert {key.partition("/")[0] for key in saved} <= {"copy", "trace", "prices", "seats", "neighbours", "boxes"}
    assert contents(saved) == release["store"]


def test_its_configuration_is_read(folder):
    load_config(folder / "relay.toml")


def test_its_store_is_whole_wherever_the_power_fails_during_the_migration(folder, release, tmp_path):
    """The first start only appends to the write-ahead log, so a power cut leaves some beginning of that log."""

    async def start(store):
        relay = Relay(HOME, now=0, rng=Random(), keys=KEYS, saved=store.load(), next_hop=lambda _: None)
        (write,) = (output for output in relay.poll(0) if isinstance(output, Write))
        assert await store.write(write.changes)
        return [(tmp_path / name).read_bytes() for name in FILES]

    shutil.copy(folder / FILES[0], tmp_path)
    with closing(Store(tmp_path)) as store:
        database, log = asyncio.run(start(store))
    found = []
    for length in [*range(0, len(log), 509), len(log)]:
        (left := tmp_path / str(length)).mkdir()
        for name, data in zip(FILES, (database, log[:length]), strict=True):
            (left / name).write_bytes(data)
        with closing(Store(left)) as store:
            if (saved := store.load()) not in found:
                found.append(saved)
    assert [contents(saved) for saved in found] == [release["store"]] * 2, "the old rows, and then the new ones"
