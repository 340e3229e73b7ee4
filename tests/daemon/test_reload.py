"""What a running relay takes from its files at a reload, and `airfare check`."""

import asyncio

import pytest
from typer.testing import CliRunner

from airfare.cli import app
from airfare.daemon.config import ConfigError, load_config
from airfare.daemon.settings import Settings

CONFIG = """
name = "mill"
key_file = "key"
data_dir = "data"
api = { port = 7400, read_token_file = "token" }
households.file = "households.csv"
radio = { kind = "linux", port = 7401, interfaces = [{ name = "eth0", mbps = 20 }] }
"""
FILES = {
    "relay.toml": CONFIG,
    "key": "11" * 32,
    "token": "a" * 16,
    "households.csv": "name,prefixes,ceiling,weight\nFarm,10.64.7.0/24,5,\n",
}


@pytest.fixture
def settings(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, text in FILES.items():
        (tmp_path / name).write_text(text)
    return Settings(load_config(tmp_path / "relay.toml"), tmp_path / "relay.toml")


def reload(settings, *edits):
    """Takes pairs of a text and its replacement, in whichever file has it."""
    for name, text in FILES.items():
        for old, new in edits:
            text = text.replace(old, new)
        settings.config.key_file.with_name(name).write_text(text)

    async def run():
        settings.reload_wanted = asyncio.Event()
        settings.reload_wanted.set()
        task = asyncio.create_task(settings.keep_reloading(lambda: task.cancel()))
        await asyncio.wait([task])
        assert task.cancelled()

    asyncio.run(run())
    return settings.status


def test_a_reload_applies_what_it_can_and_names_what_needs_a_restart(settings):
    status = reload(
        settings, ("= 20", "= 30"), ("7400", "7500"), ("mill", "hall"), ("a" * 16, "b" * 16), (",5,", ",9,")
    )
    config = settings.config
    assert (config.radio.interfaces[0].mbps, settings.tokens.read) == (30, "b" * 16)
    assert settings.households.listed[0].ceiling_kbps == 9000
    assert (config.name, config.api.port, status.needs_restart) == ("mill", 7400, ("name", "api.port"))
    assert reload(settings, ("eth0", "eth1")).needs_restart == ("radio.interfaces",)
    assert not reload(settings).troubles()


@pytest.mark.parametrize("fault", [(",5,", ",five,"), ("= 20", "= -1"), ("a" * 16, "a")], ids=["list", "toml", "token"])
def test_a_bad_file_leaves_the_old_settings_in_force_but_a_new_key_is_still_taken(settings, fault):
    before = settings.status
    status = reload(settings, fault, ("Farm", "Hall"), ("11" * 32, "22" * 32))
    assert len(status.refused) == 1 and status.own == before.own and status.keys != before.keys
    assert reload(settings) == before


def test_a_relay_that_starts_with_a_bad_list_uses_the_last_good_one_if_it_has_had_one(settings):
    reload(settings, (",5,", ",five,"))
    assert Settings(settings.config).status == settings.status
    (settings.config.data_dir / "last-good-households.csv").unlink()
    with pytest.raises(ConfigError, match=r"households\.csv, line 2: the ceiling 'five'"):
        Settings(settings.config)


def test_only_the_own_fingerprint_follows_a_relays_links_and_households_and_neither_follows_a_secret(settings):
    before = settings.status
    for edit in ("= 20", "= 30"), (",5,", ",9,"):
        assert (after := reload(settings, edit)).common == before.common and after.own != before.own
    assert reload(settings, ("key_file", 'log_level = "warning"\nkey_file')).common != before.common
    after = reload(settings, ("11" * 32, "22" * 32), ("a" * 16, "b" * 16))
    assert (after.common, after.own, len(after.keys[0])) == (before.common, before.own, 4)


def test_check_prints_the_fingerprints_that_the_relay_will_show_or_the_fault(settings):
    status, output = settings.status, CliRunner().invoke(app, ["check", "--config", "relay.toml"]).output
    assert f"key {status.keys[0]}; common settings {status.common}; own settings {status.own}" in output
    reload(settings, (",5,", ",five,"))
    assert "line 2" in str(CliRunner().invoke(app, ["check", "--config", "relay.toml"]).exception)


def test_help_lists_the_operators_commands_and_the_labs_keep_their_names():
    operators, labs = (CliRunner().invoke(app, [*words, "--help"]).output for words in ([], ["lab"]))
    assert "│ chaos " not in operators and CliRunner().invoke(app, ["chaos", "--help"]).exit_code == 0
    assert all(f"│ {name} " in operators for name in ("plan", "setup", "why", "doctor", "map", "relay"))
    assert all(f"│ {name} " in labs for name in ("chaos", "emulate", "bench"))


def test_a_pool_that_was_refused_for_its_households_does_not_stop_the_next_start(settings, tmp_path):
    pool = 'gate.households = [{ prefix = "10.64.0.0/12", length = 20 }]\nhouseholds.file'
    assert reload(settings, ("households.file", pool)).refused
    restarted = Settings(load_config(tmp_path / "relay.toml"), tmp_path / "relay.toml")
    assert restarted.households.listed[0].ceiling_kbps == 5000 and "only part of a /20" in restarted.status.refused[0]
