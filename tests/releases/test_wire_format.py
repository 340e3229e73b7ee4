"""Within one wire format, this version reads what a recorded release sent, and has only added to its layout.

A failure means that a change would break a mesh that is being upgraded. Only if that release is not out yet is it
right to record it again, with `make golden`.
"""

import json

import pytest

from airfare.protocol.transport.message import FORMAT
from tests.releases.golden import GOLDEN, layout, said_in

RELEASES = {folder: json.loads((folder / "release.json").read_text()) for folder in sorted(GOLDEN.iterdir())}
# A preview was never out, and is kept only for its store.
OF_THIS_FORMAT = [
    each for each, release in RELEASES.items() if release["format"] == FORMAT and "preview" not in each.name
]

pytestmark = pytest.mark.parametrize("folder", OF_THIS_FORMAT, ids=[folder.name for folder in OF_THIS_FORMAT])


def extends(new, old):
    """Whether a decoded value is the old one, but for fields that were added since."""
    if isinstance(old, list) and isinstance(new, list):
        return len(new) >= len(old) and all(map(extends, new, old))
    if isinstance(old, dict) and isinstance(new, dict):
        return all(key in new and extends(new[key], value) for key, value in old.items())
    return new == old


def test_the_recorded_datagrams_say_what_they_said(folder):
    for sample in map(json.loads, (folder / "datagrams.jsonl").read_text().splitlines()):
        assert extends(said_in(bytes.fromhex(sample["hex"])), sample["says"])


def test_fields_are_only_added_at_the_end_and_no_value_is_new(folder):
    release, now = RELEASES[folder], layout()
    for name, struct in release["structs"].items():
        assert now["structs"].get(name) == struct or not struct["closed"], name
        assert extends(now["structs"].get(name), struct), name
    for name, values in release["enums"].items():
        skipped_if_unknown = name == "Topic"
        assert extends(now["enums"][name], values) if skipped_if_unknown else now["enums"][name] == values, name
