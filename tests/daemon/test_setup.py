import errno
import tempfile
from unittest import mock

import pytest
from typer.testing import CliRunner

from airfare import __version__
from airfare.cli import app
from airfare.daemon.config import Tokens, load_config, read_keys, read_tokens
from airfare.daemon.store import NEW_RELAY_FILE
from airfare.model.summary import Location
from airfare.radio.settings import InterfaceSettings

ANSWERS = "--name", "mill", "--interface", "wlan0"


def run(*arguments, typed=None):
    return CliRunner().invoke(app, list(map(str, arguments)), input=typed)


@pytest.fixture
def setup(tmp_path):
    run("keygen", tmp_path / "copy.key")
    places = "--config", tmp_path / "etc/relay.toml", "--data-dir", tmp_path / "data", "--key", tmp_path / "copy.key"
    return lambda *arguments, typed=None: run("setup", *places, *arguments, typed=typed)


def test_the_version_is_printed():
    assert run("--version").output == f"airfare {__version__}\n"


def test_a_key_is_secret_and_is_never_replaced(tmp_path):
    path = tmp_path / "mesh.key"
    assert run("keygen", path).exit_code == 0
    keys = read_keys(path)
    assert path.stat().st_mode & 0o777 == 0o640
    assert "exists" in str(run("keygen", path).exception)
    assert read_keys(path) == keys


@pytest.mark.parametrize(("answer", "new"), [("y", True), ("n", False)])
def test_setup_asks_for_the_name_and_the_interfaces_and_whether_the_relay_is_new(setup, tmp_path, answer, new):
    assert setup(typed=f"mill\nwlan0 eth1:channel=149,capacity_file=/run/eth1,learn=false\n\n{answer}\n").exit_code == 0
    config = load_config(tmp_path / "etc/relay.toml")
    bridged = InterfaceSettings("eth1", channel=149, capacity_file=tmp_path / "/run/eth1", learn=False)
    assert (config.name, config.radio.interfaces) == ("mill", (InterfaceSettings("wlan0"), bridged))
    assert read_keys(config.key_file) == read_keys(tmp_path / "copy.key")
    assert (config.data_dir / NEW_RELAY_FILE).exists() == new


def test_setup_accepts_one_disk_only_if_told_to_and_takes_no_second_folder_on_the_same_disk(setup, tmp_path):
    assert "same disk" in str(setup(*ANSWERS, "--new", "--second-data-dir", tmp_path / "stick").exception)
    assert "one_disk" in setup(*ANSWERS, "--new").output
    path = tmp_path / "etc/relay.toml"
    assert not load_config(path).one_disk
    path.unlink()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as stick, mock.patch("airfare.daemon.devices.IN_MEMORY", ()):
        assert setup(*ANSWERS, "--new", "--one-disk", "--second-data-dir", f"{stick}/airfare").exit_code == 0
        assert (load_config(path).one_disk, load_config(path).second_data_dir.is_dir()) == (True, True)


def test_setup_can_open_the_relay_to_a_map(setup, tmp_path):
    (tmp_path / "copy.token").write_text("a-token-that-only-reads\n")
    assert "54.4609,-3.0886" in str(setup(*ANSWERS, "--new", "--location", "54N 3W").exception)
    assert setup(*ANSWERS, "--new", "--location", "54.5,-3.1", "--read-token", tmp_path / "copy.token").exit_code == 0
    config = load_config(tmp_path / "etc/relay.toml")
    assert (config.location, config.api.host) == (Location(54.5, -3.1), "0.0.0.0")
    assert read_tokens(config.api) == Tokens(full=None, read="a-token-that-only-reads")


@pytest.mark.parametrize(
    ("interface", "complaint"), [("eth0:mpbs=9", "mpbs"), ("eth0:mbps=fast", "mbps"), ("eth0:940", "eth0:mbps=940")]
)
def test_a_mistake_is_named_and_leaves_nothing_behind(setup, tmp_path, interface, complaint):
    assert complaint in str(setup("--name", "mill", "--interface", interface, "--new").exception)
    assert [path.name for path in tmp_path.iterdir()] == ["copy.key"]


def test_setup_says_where_to_get_a_key(tmp_path):
    assert "airfare keygen" in str(run("setup", "--config", tmp_path / "relay.toml", *ANSWERS, "--new").exception)


def test_setup_replaces_no_configuration_but_takes_a_corrected_answer(setup, tmp_path):
    setup(*ANSWERS, "--new")
    assert "exists" in str(setup("--name", "ridge").exception)
    assert setup("--lost-disk").exit_code == 0
    assert not (tmp_path / "data" / NEW_RELAY_FILE).exists()


def test_a_relay_that_has_a_store_cannot_be_called_new(setup, tmp_path):
    setup(*ANSWERS, "--lost-disk")
    (tmp_path / "data/airfare.db").touch()
    assert "not new" in str(setup("--new").exception)


def test_setup_that_has_met_a_full_disk_names_the_file_and_can_be_repeated(setup, tmp_path):
    with mock.patch("os.fsync", side_effect=OSError(errno.ENOSPC, "No space left on device")):
        assert "etc/mesh.key: No space left" in str(setup(*ANSWERS, "--new").exception)
    assert not list((tmp_path / "etc").iterdir())
    assert setup(*ANSWERS, "--new").exit_code == 0


def test_setup_refuses_a_data_dir_that_differs_from_the_existing_configurations(setup, tmp_path):
    assert setup(*ANSWERS, "--new").exit_code == 0
    assert "its data_dir is" in str(setup("--lost-disk", "--data-dir", tmp_path / "other").exception)
