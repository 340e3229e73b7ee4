"""One rooftop: a namespace with a relay that is configured as an operator would."""

import os
import subprocess
import sys
from pathlib import Path

from airfare_lab.harness.namespace import Namespace

AIRFARE = Path(sys.executable).with_name("airfare")
API = "http://127.0.0.1:7400"
"""Of each relay, from inside its own namespace."""
HOUSEHOLDS, INTERNET = "10.64.0.0/16", "198.51.100.0/24"
PRIVILEGES = "+net_admin,+net_raw,+bpf"

RELAY_TOML = """
name = "{name}"
key_file = "../mesh.key"
data_dir = "data"
one_disk = true

[radio]
kind = "linux"
"""
BABELD_CONF = f"""
default hello-interval 2
interface wlan0 type wireless
redistribute local ip 10.99.0.0/16
redistribute local ip fd99::/64
redistribute local deny
redistribute ip {HOUSEHOLDS}
redistribute ip {INTERNET}
"""


def write_mesh_key(folder: Path) -> None:
    """For the rooftops whose folders are in this one."""
    (folder / "mesh.key").write_text(os.urandom(32).hex())
    (folder / "mesh.key").chmod(0o640)


def attach(router: Namespace, host: Namespace, interface: str, subnet: str) -> str:
    """Puts a host on a /24 of its own behind a router, and returns its address."""
    stem = subnet.rpartition(".")[0]
    router.join(interface, host, "eth0")
    router.run(f"ip address add {stem}.1/24 dev {interface}")
    host.run(f"ip address add {stem}.2/24 dev eth0", f"ip route add default via {stem}.1")
    return f"{stem}.2"


class Rooftop:
    def __init__(self, name: str, number: int, namespace: Namespace, folder: Path) -> None:
        self.name, self.namespace, self.folder = name, namespace, folder
        self.v4, self.v6 = f"10.99.0.{number}", f"fd99::{number}"
        self.config = folder / "relay.toml"
        self.interfaces: list[str] = []
        self.program, self.niceness, self.privileges = AIRFARE, 0, PRIVILEGES  # of its relay and its gate
        folder.mkdir()
        self.config.write_text(RELAY_TOML.format(name=name))
        namespace.run(f"ip address add {self.v6}/128 dev lo")
        namespace.set("ipv4/ping_group_range", "0 2147483647")  # as the package does

    def configure(self, tables: str) -> None:
        with self.config.open("a") as config:
            config.write(f"\n{tables}\n")

    def add(self, interface: str, settings: str) -> None:
        self.interfaces.append(interface)
        self.namespace.run(f"ip address add {self.v4}/32 dev {interface}")
        self.configure(f'[[radio.interfaces]]\nname = "{interface}"\n{settings}')

    def start_babeld(self, configuration: str = BABELD_CONF) -> None:
        (self.folder / "babeld.conf").write_text(configuration)
        files = "-c", self.folder / "babeld.conf", "-I", "", "-S", self.folder / "babel-state"
        self.babeld = self.namespace.spawn(["babeld", *files, *self.interfaces], self.folder / "babeld.log")

    def start_relay(self) -> None:
        founding = not (self.folder / "relay.log").exists()
        self.relay = self._start("relay", *["--trust-disk"] * founding)

    def start_gate(self) -> None:
        self.gate = self._start("gate")

    def way_to(self, address: str) -> str | None:
        """The interface that its route leaves by."""
        with self.namespace.entered():
            words = subprocess.run(["ip", "route", "get", address], capture_output=True, text=True).stdout.split()
        return words[words.index("dev") + 1] if "dev" in words else None

    def _start(self, command: str, *flags: str) -> "subprocess.Popen[bytes]":
        """With only the privileges that the systemd units give."""
        wrappers = "nice", "-n", self.niceness, "setpriv", f"--bounding-set=-all,{self.privileges}"
        arguments = *wrappers, self.program, command, "--config", self.config, *flags
        return self.namespace.spawn(arguments, self.folder / f"{command}.log")
