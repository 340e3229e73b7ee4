"""Whatever a configuration or a billing system's file holds, it is refused with a reason, or the gate can use it."""

import contextlib
import copy
import json
import math
import time
from ipaddress import ip_address

import msgspec
import pytest

from airfare.daemon.config import ConfigError, parse_config, read_tokens
from airfare.daemon.settings import Settings, describe, read_listing
from airfare.gate.prices import Curves

CONFIG = """
name = "town"
key_file = "key"
households.file = "plans"
radio = {kind = "linux", interfaces = [{name = "eth0"}], plain_links = [{name = "own", mbps = 10}]}
api.token_file = "token"
gate.curve = [[500, 50], [900, 60]]
"""
NETWORK = {
    "schema_version": 2,
    "topology": [{"id": "n", "name": "North", "parent": None, "rate": {"ceil_down_mbps": 50}}],
    "circuits": [
        {
            "id": "c",
            "display_name": "Mill Farm",
            "parent": "n",
            "plan": {"ceil_down_mbps": 10, "commit_down_mbps": 1},
            "devices": [{"ipv4": ["10.64.1.0/24"]}],
        }
    ],
}
ODD_VALUES = ["\ud83c", "a\udc00b", "\0", "", "x" * 10**5, 1e-320, 1e308, 10**400, -1, math.nan, math.inf, [], {}, None]


def use(folder, config=CONFIG, plans=None):
    (folder / "plans").write_text(plans or json.dumps(NETWORK))
    (folder / "token").write_text("t" * 20)
    parsed = parse_config(config, folder)
    read_tokens(parsed.api)
    listing = read_listing(parsed)
    msgspec.json.encode([describe(parsed, [], listing), listing.households.listed, listing.notes])
    assert all(round(1000 * each.mbps) for each in listing.households.tree.links.values() if each.mbps)
    curves = Curves(parsed.gate.curve, parsed.gate.weight, parsed.gate.download_weight)
    assert all(curves.film_kbps(curves.film_price(kbps)) > 0 for kbps in (1, 1000, 1e7))
    return listing


def places(value, path=()):
    yield path
    inner = value.items() if isinstance(value, dict) else enumerate(value) if isinstance(value, list) else ()
    for key, each in inner:
        yield from places(each, (*path, key))


def test_the_ordinary_files_are_used(tmp_path):
    assert [each.name for each in use(tmp_path).households.listed] == ["Mill Farm"]


@pytest.mark.parametrize("path", list(places(NETWORK))[1:], ids=str)
def test_an_odd_value_anywhere_in_a_billing_file_is_refused_or_usable(tmp_path, path):
    for odd in ODD_VALUES:
        parent = network = copy.deepcopy(NETWORK)
        for key in path[:-1]:
            parent = parent[key]
        parent[path[-1]] = odd
        with contextlib.suppress(ConfigError):
            use(tmp_path, plans=json.dumps(network))


def test_half_of_a_character_is_refused_with_its_place(tmp_path):
    with pytest.raises(ConfigError, match=r"half of a character.*Mill \\ud83c"):
        use(tmp_path, plans=json.dumps(NETWORK).replace("Farm", r"\ud83c"))


@pytest.mark.parametrize(
    ("old", "new", "reason"),
    [
        ("[[500, 50], [900, 60]]", "[[1e-300, 1e-300], [1e-200, 1e300]]", "curve"),
        ("mbps = 10", "mbps = 1e-320", "mbps"),
        ('"token"', r'"to\u0000ken"', "token_file"),
        ("[[500, 50], [900, 60]]", "[" * 5000 + "]" * 5000, "nested"),
    ],
    ids=["a curve", "a rate", "a path", "brackets"],
)
def test_a_contrived_setting_is_refused_with_its_name(tmp_path, old, new, reason):
    with pytest.raises(ConfigError, match=reason):
        use(tmp_path, CONFIG.replace(old, new))


def test_a_very_long_number_is_refused_without_trying_every_way_to_split_it(tmp_path):
    began = time.process_time()
    with pytest.raises(ConfigError, match="must be empty, or a number"):
        use(tmp_path, plans=f"name,prefixes,ceiling,weight\nMill,10.64.1.0/24,{'1' * 30_000}x,\n")
    assert time.process_time() - began < 5  # It took 18 s.


def test_an_unlisted_private_ipv6_household_is_named_as_the_gate_counts_it(tmp_path):
    use(tmp_path)
    (tmp_path / "key").write_text("ab" * 16)
    settings = Settings(parse_config(f'data_dir = "."{CONFIG}', tmp_path))
    assert settings.household_at(ip_address("fd00:0:0:7::9")).prefixes == ("fd00:0:0:7::/64",)


@pytest.mark.xfail(
    strict=True, raises=ConfigError, reason="the last good households are read with the refused settings"
)
def test_an_edit_of_the_settings_that_a_reload_refused_does_not_keep_the_relay_from_starting(tmp_path):
    use(tmp_path, plans="name,prefixes,ceiling,weight,plain link\nMill,10.64.1.0/24,3,,own\n")
    (tmp_path / "key").write_text("ab" * 16)
    for config in CONFIG, CONFIG.replace('"own"', '"renamed"'):
        assert Settings(parse_config(f'data_dir = "."{config}', tmp_path)).households.listed
