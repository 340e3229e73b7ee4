"""This version understands what its own release and the one before it sent and saved.

A failure here means that a change would break a mesh that is being upgraded: see docs/upgrading.md. Only if this
version has not been released yet is it right to record the files again, with `make golden`.
"""

import json
import shutil
from contextlib import closing

import msgspec
import pytest

from airfare import __version__
from airfare.daemon.config import load_config
from airfare.daemon.store import FILES, Store
from airfare.protocol.transport.datagram import Keyring
from airfare.protocol.transport.message import CODECS, FORMAT
from airfare.radio.discovery import Discovery
from tests.releases.golden import GOLDEN, SOURCE, contents, layout

RELEASES = sorted(GOLDEN.iterdir(), key=lambda folder: [int(number) for number in folder.name.split(".")])
ADVICE = "An older relay would not understand this change. Unless this version is released, run `make golden`."


@pytest.fixture(params=RELEASES[-2:], ids=lambda folder: folder.name)
def folder(request):
    return request.param


@pytest.fixture
def release(folder):
    return json.loads((folder / "release.json").read_text())


def extends(new, old):
    """Whether a decoded value is the old one, but for fields that were added since."""
    if isinstance(old, list) and isinstance(new, list):
        return len(new) >= len(old) and all(map(extends, new, old))
    if isinstance(old, dict) and isinstance(new, dict):
        return all(key in new and extends(new[key], value) for key, value in old.items())
    return new == old


def test_this_version_has_its_golden_files():
    assert RELEASES[-1].name == __version__


def test_its_datagrams_are_read(folder, release):
    assert release["format"] in CODECS
    keyring = Keyring([bytes.fromhex(release["key"])])
    for sample in map(json.loads, (folder / "datagrams.jsonl").read_text().splitlines()):
        message = keyring.open(bytes.fromhex(sample["hex"]), sample["epoch"])
        if release["format"] == FORMAT:
            assert extends(json.loads(msgspec.json.encode(message)), sample["says"]), ADVICE


def test_within_one_format_fields_are_only_added_at_the_end_and_no_value_is_new(release):
    if release["format"] != FORMAT:
        return
    now = layout()
    for name, struct in release["structs"].items():
        assert now["structs"].get(name) == struct or not struct["closed"], (name, ADVICE)
        assert extends(now["structs"].get(name), struct), (name, ADVICE)
    for name, values in release["enums"].items():
        skipped_if_unknown = name == "Topic"
        assert extends(now["enums"][name], values) if skipped_if_unknown else now["enums"][name] == values, ADVICE


def test_its_beacon_is_read(release):
    Discovery("b", [bytes.fromhex(release["key"])]).hear(0, SOURCE, bytes.fromhex(release["beacon"]))


def test_its_store_is_read(folder, release, tmp_path):
    shutil.copy(folder / FILES[0], tmp_path)
    with closing(Store(tmp_path)) as store:
        assert contents(store.load()) == release["store"], ADVICE
    assert release["store"]["prices"] > 0 and len(release["store"]["ledgers"]) > 1


def test_its_configuration_is_read(folder):
    load_config(folder / "relay.toml")
