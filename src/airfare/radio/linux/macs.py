"""Learns the MAC address with which each neighbour's frames arrive, which a bridged radio may have rewritten.

A socket is not told that address, so nftables notes it for every beacon, under the first bytes of the beacon's
signature. It keeps only the first arrival of each. An address is believed once it has brought a beacon that the relay
has verified, and that answers a recent one of ours. So a forged datagram proves nothing, and a replay comes too late.
"""

from collections import deque
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from airfare.radio.frames import FrameKind
from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.interface import PROOF_BYTES, PROOF_S, Inlet
from airfare.radio.linux.shaping.rules import HOOK_PRIORITY

CARRIERS = "carriers"  # the map from a beacon to the address that brought it first
KEPT_S = round(PROOF_S) + 2  # longer than a beacon counts as proof, so that no replay can take its place in that time
MAX_BEACONS = 4096
PROOFS = 2  # the beacons of each neighbour whose carriers count, so that one which was lost displaces nobody

_KIND, _SIGNATURE = "@th,64,8", f"@th,72,{8 * PROOF_BYTES}"  # in bits from the start of the UDP header


def noting_rules(port: int) -> Ruleset:
    limits = f"flags dynamic, timeout; timeout {KEPT_S}s; size {MAX_BEACONS};"
    beacons = f"iifname {MESH} udp dport {port} {_KIND} {FrameKind.BEACON:d}"
    noting = Chain([f"{beacons} add @{CARRIERS} {{ {_SIGNATURE} : ether saddr }}"], f"input priority {HOOK_PRIORITY}")
    return Ruleset({"hearing": noting}, {CARRIERS: NamedSet(f"typeof {_SIGNATURE} : ether saddr; {limits}")})


async def read_macs(table: Table) -> dict[bytes, bytes]:
    """The address that first brought each recent beacon, by the start of its signature."""
    try:
        return {each.key: each.value for each in await table.read(CARRIERS)}
    except OSError:
        return {}


class Carriers:
    def __init__(self) -> None:
        self._inlets: Collection[Inlet] = ()
        self._proven: dict[tuple[str, str], deque[tuple[bytes, bytes]]] = {}  # proofs with their carriers
        self._known: list[Inlet] | None = None  # what `inlets` returns, until that changes

    @property
    def are_settled(self) -> bool:
        """Whether every neighbour's frames are known to arrive with its own address."""
        return all(self._carriers(each) == {each.mac} for each in self._inlets if each.mac)

    def note_inlets(self, inlets: Collection[Inlet]) -> None:
        before, self._inlets = self._inlets, inlets
        if list(map(_identity, inlets)) != list(map(_identity, before)):
            self._proven = {key: self._proven.get(key, deque(maxlen=PROOFS)) for key in map(_key, inlets)}
            self._known = None

    def note_macs(self, macs: Mapping[bytes, bytes]) -> None:
        for each in self._inlets:
            proven = self._proven[_key(each)]
            if each.proof in macs and each.proof not in dict(proven):
                if self._carriers(each) != {macs[each.proof]}:
                    self._known = None
                proven.append((each.proof, macs[each.proof]))

    def inlets(self) -> list[Inlet]:
        """Under their own addresses, and those that radios give them. A shared one is trusted only if all shape."""
        if self._known is None:
            self._known = sorted(self._under_all_addresses())
        return self._known

    def _under_all_addresses(self) -> list[Inlet]:
        own = [replace(each, proof=b"") for each in self._inlets]
        carriers = ((each, self._carriers(each)) for each in own)
        rewritten = [replace(each, mac=mac) for each, macs in carriers if each.mac not in macs for mac in macs]
        announced = {(each.interface, each.mac) for each in own}
        doubted = {(each.interface, each.mac) for each in rewritten if not each.is_trusted}
        others = (each for each in rewritten if (each.interface, each.mac) not in announced)
        return [*own, *(replace(each, is_trusted=(each.interface, each.mac) not in doubted) for each in others)]

    def _carriers(self, inlet: Inlet) -> set[bytes]:
        return {mac for _, mac in self._proven[_key(inlet)]}


def _identity(inlet: Inlet) -> tuple[object, ...]:
    """All but its proof, which changes with every beacon."""
    return inlet.relay, inlet.interface, inlet.mac, inlet.is_trusted


def _key(inlet: Inlet) -> tuple[str, str]:
    return inlet.interface, inlet.relay
