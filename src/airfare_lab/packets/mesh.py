"""A string of rooftops with households behind them, the internet behind the first, and one way to share the air."""

import asyncio
import errno
import socket
import time
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path

from msgspec import Struct

from airfare.client import Client
from airfare.gate.gate import RENEW_S
from airfare.gate.table import SMALL_BYTES, VOICE_MARK
from airfare_lab.packets.namespace import Namespace
from airfare_lab.packets.rooftop import API, HOUSEHOLDS, INTERNET, Rooftop, write_mesh_key
from airfare_lab.wifi.ns3 import CannotPlay

ROUTING_S, PROBE_S = 90, 0.3
DISCARD_PORT = 9
GATE_TOML = f'[[gate.households]]\nprefix = "{HOUSEHOLDS}"\nlength = 24'


class Household(Struct, frozen=True):
    namespace: Namespace
    address: str
    subnet: str


class Mesh:
    """Its rooftops have no mesh interfaces until someone gives them some. All of it ends with the `stack`."""

    def __init__(self, stack: ExitStack, folder: Path, relays: int, household_hops: Sequence[int]) -> None:
        def namespace() -> Namespace:
            return stack.enter_context(closing(Namespace()))

        write_mesh_key(folder)
        self.rooftops = [Rooftop(f"r{n}", n + 1, namespace(), folder / f"r{n}") for n in range(relays)]
        self.gateway, self.internet = self.rooftops[0], namespace()
        self.server_address = self.gateway.attach(self.internet, "uplink", INTERNET)
        self._inhabited = {self.rooftops[hops] for hops in household_hops}
        self.households = []
        for number, hops in enumerate(household_hops):
            host, subnet = namespace(), f"10.64.{number}.0/24"
            self.households.append(Household(host, self.rooftops[hops].attach(host, f"lan{number}", subnet), subnet))

    async def route(self) -> None:
        for rooftop in self.rooftops:
            rooftop.start_babeld()
        give_up_at = time.monotonic() + ROUTING_S
        while not all(map(self._reaches_both_ends, self.households)):
            if time.monotonic() > give_up_at:
                raise CannotPlay(f"babeld has not found the routes in {ROUTING_S} s")
            await asyncio.sleep(0.5)

    def start_airfare(self, light_share: float) -> None:
        """The gateway gates what households receive, and their own rooftops what they send."""
        for rooftop in self.rooftops:
            rooftop.configure(f"[radio.light]\nshare = {light_share}")
            rooftop.configure(
                GATE_TOML if rooftop is self.gateway else f'{GATE_TOML}\nuploads_to = "{self.gateway.v4}"'
            )
            rooftop.start_relay()
            if rooftop is self.gateway or rooftop in self._inhabited:
                rooftop.start_gate()

    async def await_airfare(self) -> None:
        for rooftop in reversed(self.rooftops):
            with rooftop.namespace.entered():
                async with Client(API, patience_s=60) as client:
                    await client.sessions()
        await asyncio.sleep(2 * RENEW_S)  # for the gates to find their relays ready

    def shape_equally(self, interface: str, total_kbps: int) -> None:
        """The best that a gateway can do alone: equal shares that lend what they leave, in short queues.

        Small packets go first, and calls get the mark that a gate would give them.
        """
        dev, share_kbps = f"dev {interface}", total_kbps // len(self.households)
        rules = [
            f"qdisc add {dev} root handle 1: htb default 2",
            f"class add {dev} parent 1: classid 1:1 htb rate {total_kbps}kbit quantum 1514",
            f"class add {dev} parent 1:1 classid 1:2 htb rate {total_kbps}kbit prio 0 quantum 1514",
            f"filter add {dev} parent 1: protocol ip prio 1 u32 match u16 0 0xff00 at 2 flowid 1:2",
        ]
        for number, household in enumerate(self.households, 10):
            rates = f"rate {share_kbps}kbit ceil {total_kbps}kbit prio 1 quantum 1514"
            rules += [
                f"class add {dev} parent 1:1 classid 1:{number} htb {rates}",
                f"qdisc add {dev} parent 1:{number} tbf rate 10gbit burst 10000 limit 20000",
                f"filter add {dev} parent 1: protocol ip prio 2 u32 match ip dst {household.subnet} flowid 1:{number}",
            ]
        self.gateway.namespace.run(*(f"tc {rule}" for rule in rules))
        self.gateway.namespace.run(
            "nft add table ip shaping",
            "nft add chain ip shaping calls { type filter hook forward priority 0 ; }",
            f"nft add rule ip shaping calls meta l4proto udp meta length <= {SMALL_BYTES} ip dscp set {VOICE_MARK}",
        )

    def _reaches_both_ends(self, household: Household) -> bool:
        return all(_answers(household.namespace, address) for address in (self.server_address, self.gateway.v4))


def _answers(namespace: Namespace, address: str) -> bool:
    """A connection that is refused has been there and back."""
    with namespace.entered(), socket.socket() as probe:
        probe.settimeout(PROBE_S)
        return probe.connect_ex((address, DISCARD_PORT)) == errno.ECONNREFUSED
