"""Thirteen rooftops, each a namespace with babeld and a relay that is configured as an operator would.

                       ┌── dale ──────── dell ── hut
    barn ═╗            │                  │
          ╠═ gate ── ridge ~~ mill ───── cross ── farm
    shed ═╝                               └── fold
      └── lodge ── loft

`═` is one shared channel. `~~` is a bridged radio, whose capacity can really fall. The others are wires.
"""

import os
import re
import subprocess
from pathlib import Path

from airfare_lab.packets.rooftop import AIRFARE, Rooftop, write_mesh_key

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
BURST_BYTES = 20_000
SERVICE = Path(__file__).parents[3] / "packaging/airfare.service"


def relays_niceness():
    """Their service's, unless `VALLEY_NICE` gives another. With 0 they get no favour over other work."""
    return int(os.environ.get("VALLEY_NICE") or re.search(r"^Nice=(.+)", SERVICE.read_text(), re.MULTILINE)[1])


class MortalRooftop(Rooftop):
    def doctor(self):
        with self.namespace.entered():
            return subprocess.run([AIRFARE, "doctor", "--config", self.config], capture_output=True, text=True).stdout

    def die(self):
        """Silently, as behind a bridged radio: its neighbours keep their carrier."""
        for process in self.relay, self.babeld:
            process.kill()
        for interface in self.interfaces:
            self.namespace.run(f"tc qdisc replace dev {interface} root pfifo limit 0")


class Valley(dict):
    def __init__(self, namespace, folder):
        numbered = enumerate(NAMES, 1)
        super().__init__({name: MortalRooftop(name, number, namespace(), folder / name) for number, name in numbered})
        for rooftop in self.values():  # A real relay does not share its processor equally with other work either.
            rooftop.niceness = relays_niceness()
        write_mesh_key(folder)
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
            rate = f"rate {round(mbps * 1000 * FRAMING)}kbit burst {BURST_BYTES} limit {BUFFER_BYTES}"
            self._air.run(f"tc qdisc replace dev at-{name} root handle 1: tbf {rate}")
        self._capacity_file.write_text(f"{mbps}\n")

    def _share(self, interface, names, settings):
        self._air.run(f"ip link add {interface} type bridge mcast_snooping 0", f"ip link set {interface} up")
        for name in names:
            self[name].namespace.join(interface, self._air, f"at-{name}")
            self._air.run(f"ip link set at-{name} master {interface}")
            self[name].add(interface, settings)
