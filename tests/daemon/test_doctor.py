import contextlib
from itertools import pairwise
from pathlib import Path

import pytest
from typer.testing import CliRunner

from airfare.cli import app
from airfare_lab.packets.namespace import Namespace
from tests.radio.linux.namespaces import require

EXAMPLE = Path(__file__).parents[2] / "packaging/relay.toml"


def doctor(config):
    return CliRunner().invoke(app, ["doctor", "--config", str(config)])


def test_a_bad_configuration_is_named(tmp_path):
    (tmp_path / "relay.toml").write_text(EXAMPLE.read_text().replace("mbps = 940", "mbps = -1"))
    result = doctor(tmp_path / "relay.toml")
    assert result.exit_code == 1
    assert "radio.interfaces[2].mbps" in result.output


@pytest.fixture
def rooftop(tmp_path):
    """A machine that fits the example configuration."""
    require()
    config = EXAMPLE.read_text().replace('# data_dir = "/var/lib/airfare"', 'data_dir = "data"')
    (tmp_path / "relay.toml").write_text(config.replace("/run/airfare-capacity/", ""))
    (tmp_path / "eth1").write_text("80")
    (tmp_path / "mesh.key").write_text("ab" * 32)
    (tmp_path / "mesh.key").chmod(0o640)
    with contextlib.closing(Namespace()) as here, contextlib.closing(Namespace()) as there:
        for name in "wlan0", "eth0", "eth1":
            here.join(name, there, name)
            here.run(f"ip address add fe80::2/64 dev {name}")
        here.run("ip route add fd01::/64 via fe80::1 dev eth0")
        with here.entered(), contextlib.chdir(tmp_path):
            yield here


def test_a_sound_machine_has_no_failure_in_its_network_or_key(rooftop):
    failures = [line for line in doctor("relay.toml").output.splitlines() if line.startswith("fail")]
    assert [line for line in failures if "in memory" not in line] == []


@pytest.mark.parametrize(
    ("damage", "fact", "mend"),
    [
        ("ip link del eth1", "no such interface", "ip link"),
        ("ip link set eth1 down", "it is down", "ip link set eth1 up"),
        ("ip link set eth1 mtu 1300", "MTU of 1300", "mtu 1500"),
        ("ip link set eth1 multicast off", "multicast is off", "multicast on"),
        ("ip address flush dev eth1", "no link-local", "disable_ipv6=0"),
        ("ip route del fd01::/64", "none leads through", "babeld"),
        ("tc qdisc add dev eth0 root handle af: htb", "earlier run", "tc qdisc del dev eth0 root"),
        ("truncate -s 0 eth1", "gives no figure", "NEIGHBOUR MBPS"),
        ("touch -t 200101010000 eth1", "minutes old", "still running"),
        ("truncate -s 3 mesh.key", "key_file", "Copy the mesh's key"),
        ("chmod 644 mesh.key", "every user", "chmod 640"),
        ("touch data", "cannot write", "own"),
    ],
)
def test_each_fault_comes_with_its_mend(rooftop, damage, fact, mend):
    assert fact not in doctor("relay.toml").output
    rooftop.run(damage)
    lines = doctor("relay.toml").output.splitlines()
    assert any(fact in line and mend in following for line, following in pairwise(lines)), lines
