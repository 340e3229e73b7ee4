import subprocess
import sys

import pytest

from airfare.daemon.config import ConfigError, load_config, parse_config, read_keys
from airfare.daemon.main import boot_id, hardware_id

GOOD = 'name = "a"\nkey_file = "mesh.key"\n[radio]\nkind = "emulated"\nport = 7401\n'
LINUX = 'name = "a"\nkey_file = "mesh.key"\n[radio]\nkind = "linux"\ninterfaces = [{name = "wlan0"}]\n'


def test_a_file_that_notepad_has_saved_is_read(tmp_path):
    (tmp_path / "relay.toml").write_text(GOOD, "utf-8-sig", newline="\r\n")
    assert load_config(tmp_path / "relay.toml").name == "a"


def test_paths_start_from_the_files_folder(tmp_path):
    (tmp_path / "relay.toml").write_text(GOOD)
    config = load_config(tmp_path / "relay.toml")
    assert (config.key_file, config.api.host) == (tmp_path / "mesh.key", "127.0.0.1")


@pytest.mark.parametrize(
    ("text", "named"),
    [
        (GOOD.replace('name = "a"', ""), "`name`"),
        (GOOD.replace("7401", "0"), "`radio.port`"),
        (GOOD.replace("emulated", "smoke"), "`radio.kind`"),
        (GOOD.replace('"mesh.key"', "3"), "`key_file`"),
        (GOOD + "colour = 1", "`colour`"),
        (GOOD + '[api]\nhost = "0.0.0.0"', "api.token_file"),
        (GOOD.replace('"a"', '"Mühle"'), "`name` must be a name of up to 64 ASCII characters"),
        (LINUX.replace("wlan0", "my radio"), r"interfaces\[0\].name` must be an interface's name"),
        (LINUX + 'mesh_prefixes = ["ours"]', "must be a prefix"),
        (LINUX + 'mesh_prefixes = ["44.1.7.1/16"]', "host bits"),
        (LINUX + 'plain_links = [{name = "north"}, {name = "north"}]', "listed twice"),
        (LINUX + 'plain_links = [{name = "north", prefixes = ["10.0.0.0/8", "fd00::/8", "10.1.0.0/16"]}]', "overlap"),
        (GOOD + "[api", "end of document"),
    ],
)
def test_a_bad_file_is_refused_with_the_key(tmp_path, text, named):
    (tmp_path / "relay.toml").write_text(text)
    with pytest.raises(ConfigError, match=named):
        load_config(tmp_path / "relay.toml")


def test_a_key_file_may_hold_several_keys_and_comments(tmp_path):
    (tmp_path / "key").write_text(f"# new\n{'ab' * 16}\n\n{'cd' * 32}  # old\n")
    assert read_keys(tmp_path / "key") == [b"\xab" * 16, b"\xcd" * 32]


@pytest.mark.parametrize("text", ["", "abcd", "hunter2" * 8])
def test_a_weak_or_garbled_key_is_refused(tmp_path, text):
    (tmp_path / "key").write_text(text)
    with pytest.raises(ConfigError, match="key_file"):
        read_keys(tmp_path / "key")


def test_the_hardware_id_comes_from_the_interfaces_that_exist(tmp_path):
    ids = [
        hardware_id(parse_config(text, tmp_path))
        for text in (LINUX.replace("wlan0", "lo"), LINUX.replace("wlan0", "absent0"), GOOD)
    ]
    assert ids[0] != ids[1] == ids[2]


def test_the_boot_id_is_the_same_for_the_next_process_on_this_boot():
    code = "from airfare.daemon.main import boot_id; print(boot_id())"
    assert int(subprocess.run([sys.executable, "-c", code], capture_output=True, check=True).stdout) == boot_id()
