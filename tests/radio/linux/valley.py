"""Thirteen rooftops, each a namespace with babeld and a relay that is configured as an operator would.

                       ┌── dale ──────── dell ── hut
    barn ═╗            │                  │
          ╠═ gate ── ridge ~~ mill ───── cross ── farm
    shed ═╝                               └── fold
      └── lodge ── loft

`═` is one shared channel. `~~` is a bridged radio, whose capacity can really fall. The others are wires.
"""

import os
import subprocess
import sys
from pathlib import Path

WIRES = [
    ("gate", "ridge"),
    ("mill", "cross"),
    ("ridge", "dale"),
    ("dale", "dell"),
    ("dell", "cross"),
    ("dell", "hut"),
    ("cross", "farm"),
    ("cross", "fold"),
    ("shed", "lodge"),
    ("lodge", "loft"),
]
SHARED, BRIDGED = ("gate", "barn", "shed"), ("ridge", "mill")
NAMES = sorted({name for pair in (*WIRES, SHARED, BRIDGED) for name in pair})
BRIDGED_MBPS = 10
BUFFER_BYTES = BRIDGED_MBPS * 125_000 // 2  # half a second
FRAMING = 1.06
API = "http://127.0.0.1:7400"

RELAY_TOML = """
name = "{name}"
key_file = "../mesh.key"
data_dir = "data"

[radio]
kind = "linux"
"""
BABELD_CONF = """
default hello-interval 2
redistribute local ip 10.99.0.0/16
redistribute local ip fd99::/64
redistribute local deny
"""


class Rooftop:
    def __init__(self, name, namespace, folder):
        self.name, self.namespace, self.folder = name, namespace, folder
        number = NAMES.index(name) + 1
        self.v4, self.v6 = f"10.99.0.{number}", f"fd99::{number}"
        self.config = folder / "relay.toml"
        self.interfaces = []
        folder.mkdir()
        self.config.write_text(RELAY_TOML.format(name=name))
        namespace.run(f"ip address add {self.v6}/128 dev lo")

    def add(self, interface, settings):
        self.interfaces.append(interface)
        self.namespace.run(f"ip address add {self.v4}/32 dev {interface}")
        with self.config.open("a") as config:
            config.write(f'\n[[radio.interfaces]]\nname = "{interface}"\n{settings}\n')

    def start_babeld(self):
        (self.folder / "babeld.conf").write_text(BABELD_CONF)
        files = "-c", self.folder / "babeld.conf", "-I", "", "-S", self.folder / "babel-state"
        self.babeld = self.namespace.spawn(["babeld", *files, *self.interfaces], self.folder / "babeld.log")

    def start_relay(self):
        """With the one privilege that the systemd unit gives."""
        command = "--bounding-set=-all,+net_admin", *self._airfare("relay")
        if not (self.folder / "relay.log").exists():
            command += ("--trust-disk",)
        self.relay = self.namespace.spawn(["setpriv", *command], self.folder / "relay.log")

    def doctor(self):
        with self.namespace.entered():
            return subprocess.run(self._airfare("doctor"), capture_output=True, text=True).stdout

    def die(self):
        """Silently, as behind a bridged radio: its neighbours keep their carrier."""
        for process in self.relay, self.babeld:
            process.kill()
        for interface in self.interfaces:
            self.namespace.run(f"tc qdisc replace dev {interface} root pfifo limit 0")

    def way_to(self, address):
        """The interface, which is named after the neighbour."""
        with self.namespace.entered():
            words = subprocess.run(["ip", "route", "get", address], capture_output=True, text=True).stdout.split()
        return words[words.index("dev") + 1] if "dev" in words else None

    def _airfare(self, command):
        return [Path(sys.executable).with_name("airfare"), command, "--config", self.config]


class Valley(dict):
    def __init__(self, namespace, folder):
        super().__init__({name: Rooftop(name, namespace(), folder / name) for name in NAMES})
        (folder / "mesh.key").write_text(os.urandom(32).hex())
        (folder / "mesh.key").chmod(0o640)
        self._air, self._capacity_file = namespace(), folder / "bridged.mbps"
        for a, b in WIRES:
            self[a].namespace.join(f"to-{b}", self[b].namespace, f"to-{a}")
            self[a].add(f"to-{b}", "mbps = 100")
            self[b].add(f"to-{a}", "mbps = 100")
        self._share("wlan0", SHARED, "channel = 36\nmbps = 30\nlearn = false")
        self._share("radio0", BRIDGED, f'channel = 149\ncapacity_file = "{self._capacity_file}"\nlearn = false')
        self.set_bridged_mbps(BRIDGED_MBPS)

    def set_bridged_mbps(self, mbps):
        """The air changes first, and the relays read of it afterwards."""
        for name in BRIDGED:
            rate = f"rate {round(mbps * 1000 * FRAMING)}kbit burst 20000 limit {BUFFER_BYTES}"
            self._air.run(f"tc qdisc replace dev at-{name} root handle 1: tbf {rate}")
        self._capacity_file.write_text(f"{mbps}\n")

    def _share(self, interface, names, settings):
        self._air.run(f"ip link add {interface} type bridge mcast_snooping 0", f"ip link set {interface} up")
        for name in names:
            self[name].namespace.join(interface, self._air, f"at-{name}")
            self._air.run(f"ip link set at-{name} master {interface}")
            self[name].add(interface, settings)
