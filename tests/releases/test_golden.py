"""This version opens what earlier releases saved, and notices their beacons."""

import json
import shutil
from contextlib import closing

import pytest

from airfare.daemon.config import load_config
from airfare.daemon.store import FILES, Store
from airfare.radio.discovery import Discovery
from tests.releases.golden import GOLDEN, SOURCE, contents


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


def test_its_configuration_is_read(folder):
    load_config(folder / "relay.toml")
