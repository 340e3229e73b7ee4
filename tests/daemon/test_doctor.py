import contextlib
import pwd
import subprocess
from functools import partial
from itertools import dropwhile, pairwise
from pathlib import Path
from types import SimpleNamespace

import pytest
from typer.testing import CliRunner

from airfare import __version__
from airfare.cli import app
from airfare.daemon.config import load_config
from airfare.daemon.doctor import Level, _readiness, _shaping
from airfare.model.status import RelayStatus
from airfare_lab.harness.namespace import Namespace
from tests.daemon.rooftops import AIRFARE, airfare, wait_for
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
        for name in "wlan0", "eth0", "eth1", "eth2":
            here.join(name, there, name)
            here.run(f"ip address add fe80::2/64 dev {name}")
        here.run("ip route add fd01::/64 via fe80::1 dev eth0")
        with here.entered(), contextlib.chdir(tmp_path):
            yield here


def test_a_sound_machine_fails_only_because_its_relay_is_not_running(rooftop):
    failures = [line for line in doctor("relay.toml").output.splitlines() if line.startswith("fail")]
    assert [line for line in failures if "in memory" not in line] == ["fail  relay    it is not running"]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("damage", "fact", "mend"),
    [
        ("ip link del eth1", "no such interface", "ip link"),
        ("ip link set eth1 down", "it is down", "ip link set eth1 up"),
        ("ip link set eth1 mtu 1300", "MTU of 1300", "mtu 1500"),
        ("ip link set eth1 multicast off", "multicast is off", "multicast on"),
        ("ip address flush dev eth1", "no link-local", "disable_ipv6=0"),
        ("ip route del fd01::/64", "none leads through", "babeld"),
        ("ip route add fd02::/64 via fe80::1 dev eth2 proto babel", "it is not listed", "radio.interfaces"),
        ("ip route add fd03::/64 nexthop via fe80::1 dev eth0 nexthop via fe80::1 dev eth1", "several next", "ECMP"),
        ("ip -6 rule add to fd01::/64 prohibit", "would take none", "ip rule"),
        ("ip link set eth1 mtu 1200", "too small for IPv6", "mtu 1280"),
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


@pytest.mark.parametrize(
    "commands",
    [
        ["ip route add fd01::/64 nexthop via fe80::1 dev eth0 nexthop via fe80::3 dev eth0"],
        ["ip nexthop add id 1 via fe80::1 dev eth0", "ip route add fd01::/64 nhid 1"],
        ["ip route add fd01::/64 via fe80::1 dev eth0 table 20", "ip -6 rule add iif eth1 lookup 20"],
    ],
    ids=["multipath", "nexthop object", "rule by incoming interface"],
)
def test_routes_that_a_relay_follows_are_ok_in_any_form(rooftop, commands):
    rooftop.set("ipv4/nexthop_compat_mode", 0)
    rooftop.set("ipv6/conf/all/forwarding", 1)
    rooftop.run("ip route del fd01::/64", *commands)
    assert any(line.startswith("ok") and "lead through" in line for line in doctor("relay.toml").output.splitlines())


def test_a_tunnel_is_not_told_to_raise_its_mtu(rooftop):
    rooftop.run("ip link del eth1", "ip link add eth1 mtu 1420 up type vxlan id 1 remote 10.0.0.9 dstport 4789")
    assert "mtu" not in doctor("relay.toml").output.lower()


def test_a_gateway_of_a_mesh_with_public_addresses_is_asked_to_list_them(rooftop, tmp_path):
    rooftop.run("ip route add default dev eth2", "ip route add 44.1.7.0/24 via inet6 fe80::1 dev eth0")
    assert "radio.mesh_prefixes" in doctor("relay.toml").output
    rooftop.run("ip route add unreachable 44.1.0.0/16")
    assert "radio.mesh_prefixes" not in doctor("relay.toml").output
    rooftop.run("ip route del unreachable 44.1.0.0/16")
    config = tmp_path / "relay.toml"
    config.write_text(config.read_text().replace('kind = "linux"', 'kind = "linux"\nmesh_prefixes = ["44.1.0.0/16"]'))
    assert "radio.mesh_prefixes" not in doctor("relay.toml").output


@pytest.fixture
def service(rooftop, monkeypatch, tmp_path):
    """The configuration is the service's, and the service runs as `nobody`."""
    user = pwd.getpwnam("nobody")
    monkeypatch.setattr("airfare.daemon.doctor.SERVICE_CONFIG", Path("relay.toml"))
    monkeypatch.setattr("airfare.daemon.doctor.service_user", lambda: user)
    monkeypatch.setattr("airfare.daemon.permissions.HIDDEN_FOLDERS", (tmp_path / "home",))
    rooftop.run(
        "chmod 755 .", "chmod 644 relay.toml eth1", f"chgrp {user.pw_gid} mesh.key", "install -d -o nobody data"
    )
    return rooftop


@pytest.mark.parametrize(
    ("damage", "complaint"),
    [
        (["chmod 600 mesh.key"], "cannot read mesh.key"),
        (["chmod 600 eth1"], "cannot read eth1"),
        (["mkdir home", "mv mesh.key home", "ln -s home/mesh.key"], "cannot see mesh.key"),
        (["touch data/airfare.db"], "cannot write to data/airfare.db"),
    ],
)
def test_a_file_that_root_can_use_and_the_service_cannot_is_a_failure(service, damage, complaint):
    assert "the service" not in doctor("relay.toml").output
    service.run(*damage)
    result = doctor("relay.toml")
    assert (result.exit_code, complaint in result.output) == (1, True)
    assert ("ok    key" in result.output) == ("mesh.key" not in complaint)


@pytest.fixture
def mesh(tmp_path):
    """Starts real relays in a chain of namespaces, and returns a function that runs `doctor` on one of them."""

    def examine(namespaces, number):
        with namespaces[number].entered():
            lines = doctor(tmp_path / f"{number}/relay.toml").output.splitlines()
        return "\n".join(dropwhile(lambda line: line.split()[1] != "relay", lines))

    def start(*names, keys="aaa"):
        namespaces = [stack.enter_context(contextlib.closing(Namespace())) for _ in names]
        for number, (left, right) in enumerate(pairwise(namespaces)):
            left.join(f"to{number + 1}", right, f"to{number}")
        for number, name in enumerate(names):
            folder = tmp_path / str(number)
            folder.mkdir()
            (folder / "mesh.key").write_text(keys[number] * 64)
            links = [f"--interface=to{other}:mbps=9" for other in (number - 1, number + 1) if 0 <= other < len(names)]
            places = "--config", folder / "relay.toml", "--data-dir", folder / "data"
            assert airfare("setup", *places, "--name", name, *links, "--new").returncode == 0
            with namespaces[number].entered():
                relay = stack.enter_context(subprocess.Popen([AIRFARE, "relay", *places[:2]]))
            stack.callback(relay.terminate)
        return partial(examine, namespaces)

    require()
    with contextlib.ExitStack() as stack:
        yield start


@pytest.mark.realtime
@pytest.mark.parametrize(
    ("names", "facts"),
    [
        (("mill", "mill"), ["a neighbour is also named mill"] * 2),
        (("mill", "ridge", "mill"), [f"named mill, and {who} hears both" for who in ("ridge", "this one", "ridge")]),
    ],
)
def test_a_duplicate_name_is_found_and_the_firewall_is_not_blamed(mesh, names, facts):
    examine = mesh(*names)
    for number, fact in enumerate(facts):
        wait_for(lambda: fact in examine(number), 60)  # noqa: B023
        report = examine(number)
        assert report.startswith("fail") and "firewall" not in report


@pytest.mark.realtime
def test_a_neighbour_with_another_key_is_found_from_both_sides(mesh):
    examine = mesh("mill", "ridge", "farm", keys="aab")
    wait_for(lambda: examine(0).startswith("ok    relay    ready, and hears ridge"), 60)
    for number in 1, 2:
        wait_for(lambda: "not signed with the mesh key" in examine(number), 60)  # noqa: B023
        assert "firewall" not in examine(number)


def test_a_relay_that_cannot_write_is_a_fault():
    status = RelayStatus("a", True, {}, (), (), 0, {}, version=__version__, disk_failing=True)
    (finding,) = _readiness(SimpleNamespace(name="a"), status)
    assert finding.level is Level.FAIL and "cannot write" in finding.fact


@pytest.mark.slow
@pytest.mark.parametrize(
    ("api", "complaint"),
    [
        ('read_token_file = "missing"', "api.read_token_file"),
        ('token_file = "token"\nhost = "192.0.2.1"', "listen on"),
        ('token_file = "token"\nhost = "10..9.0"', "listen on"),
    ],
)
def test_settings_with_which_the_relay_will_not_start_are_failures(tmp_path, api, complaint):
    require()
    (tmp_path / "mesh.key").write_text("ab" * 32)
    (tmp_path / "token").write_text("x" * 32)
    top = 'name = "a"\nkey_file = "mesh.key"\ndata_dir = "data"\n[radio]\nkind = "emulated"\nport = 7401'
    (config := tmp_path / "relay.toml").write_text(f"{top}\n[api]\n{api}")
    with contextlib.closing(Namespace()) as here, here.entered():
        relay, lines = airfare("relay", "--config", config), doctor(config).output.splitlines()
    assert (relay.returncode, complaint in relay.stderr) == (2, True)
    assert any(line.startswith("fail") and complaint in line for line in lines)


@pytest.mark.parametrize("shapes", [True, False])
def test_a_relay_that_should_shape_and_does_not_is_reported(tmp_path, shapes):
    (tmp_path / "relay.toml").write_text(EXAMPLE.read_text().replace("observe_only = true", "observe_only = false"))
    status = RelayStatus("a", True, {}, (), (), 0, {}, shapes=shapes)
    assert bool(list(_shaping(load_config(tmp_path / "relay.toml"), status))) is not shapes


def test_the_table_of_the_light_rate_is_refused_by_name_since_it_is_gone(tmp_path):
    (tmp_path / "relay.toml").write_text(f"{EXAMPLE.read_text()}\n[radio.light]\nkbps = 200")
    assert "unknown field `light`" in doctor(tmp_path / "relay.toml").output


def test_a_route_that_depends_on_a_firewall_mark_is_reported_until_its_mend_is_made(rooftop):
    rooftop.set("ipv6/conf/all/forwarding", 1)
    rooftop.run("ip route add fd02::/64 via fe80::1 dev eth1 table 42", "ip -6 rule add fwmark 1 lookup 42")
    assert "fd02::/64 depends on a firewall mark" in doctor("relay.toml").output
    rooftop.run(*(f"ip -6 rule add iif {name} lookup 42" for name in ("wlan0", "eth0", "eth1")))
    assert "firewall mark" not in doctor("relay.toml").output


def test_an_uplink_whose_default_route_bird_installs_is_not_taken_for_a_mesh_link(rooftop):
    rooftop.run("ip -6 route add default via fe80::1 dev eth2 proto bird")
    assert "it is not listed" not in doctor("relay.toml").output


def test_households_that_are_reached_only_through_a_tunnel_or_a_bridge_are_reported(rooftop, tmp_path):
    with (tmp_path / "relay.toml").open("a") as config:
        config.write('\n[[gate.households]]\nprefix = "fd02::/48"\nlength = 64')
    rooftop.run("ip route add fd02::/64 dev eth2")
    assert "routed by eth2 and by no mesh interface" in doctor("relay.toml").output
    rooftop.run("ip route add fd02:0:0:1::/64 via fe80::1 dev eth0")
    assert "no mesh interface" not in doctor("relay.toml").output
