"""The gate follows its relay's reloads."""

import asyncio

import pytest

from airfare.daemon import gate
from airfare.daemon.config import gate_digest, load_config
from airfare.daemon.settings import without_a_restart

RELAY = 'name = "a"\nkey_file = "mesh.key"\n[radio]\nkind = "linux"\n[[radio.interfaces]]\nname = "wlan0"\n'
INTERFACE = '[[radio.interfaces]]\nname = "wlan1"\n'
POOL = '[[gate.households]]\nprefix = "{}"\nlength = 24\n'


@pytest.fixture
def setup_after_a_reload(tmp_path, monkeypatch):
    def reload(text):
        async def relay_has(config):
            return gate_digest(config) == gate_digest(without_a_restart(running, load_config(path)))

        path.write_text(text)
        monkeypatch.setattr(gate, "_relay_has", relay_has)
        return asyncio.run(asyncio.wait_for(gate._next_setup(path, running, gate._setup(running)), 30))[1]

    monkeypatch.setattr(gate, "REREAD_S", 0)
    (path := tmp_path / "relay.toml").write_text(RELAY + POOL.format("10.64.0.0/20"))
    running = load_config(path)
    return reload


def test_a_new_pool_reaches_the_gate_while_a_new_interface_waits_for_a_restart(setup_after_a_reload):
    setup = setup_after_a_reload(RELAY + INTERFACE + POOL.format("10.64.0.0/16"))
    assert ([each.name for each in setup.radio.interfaces], setup.settings.households[0].prefix) == (
        ["wlan0"],
        "10.64.0.0/16",
    )


def test_a_gate_whose_table_is_removed_stops_managing_households(setup_after_a_reload):
    assert setup_after_a_reload(RELAY) is None
