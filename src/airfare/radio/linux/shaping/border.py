"""The nftables chains that decide whose marks count, among the packets that pass from one mesh link to another.

A neighbour that shapes has cleared the marks of all traffic that has no grant, so its marks are trusted. A relay that
only observes, or a router that has no relay, passes on whatever its households have marked. From those, a mark counts
only on the way to the destination of a stream that comes by that neighbour, and only up to the rate that such streams
have reserved. Others are cleared.

A neighbour is known by the MAC address that its beacons give, and by the one with which they arrive. Those differ
behind a bridged radio that rewrites addresses. A socket is not told the second, so nftables notes it in a set.
"""

import math
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from ipaddress import IPv6Address

from msgspec.structs import replace

from airfare.model.marks import MARKS
from airfare.protocol.ports import Crossing
from airfare.radio.linux.interface import Inlet
from airfare.radio.linux.routing import parse_address
from airfare.radio.linux.shaping.classes import HEADERS as OVERHEAD
from airfare.radio.linux.shaping.classifier import HEADERS, HOOK_PRIORITY, either_header
from airfare.radio.linux.shaping.demoter import TABLE
from airfare.radio.linux.shaping.programs import ProgramError, braced, named, run

RATE_STEP = 1.1  # limits are rounded up to these steps, so that few changes of layer rewrite the table
MAX_KBPS = 10_000_000  # reservations follow what other relays say, so they are kept to what `nft` accepts
SEEN = "seen"  # the set of the MAC addresses with which neighbours' datagrams have arrived
SEEN_S, MAX_SEEN = 5, 4096

Origin = tuple[str, bytes]
"""An interface, and a neighbour's link-local address on it."""


async def read_macs() -> dict[Origin, list[bytes]]:
    try:
        listing = (await run(f"nft list set {TABLE} {SEEN}")).decode(errors="replace")
    except ProgramError:
        return {}
    macs = defaultdict(list)
    for interface, source, mac in re.findall(r'"([^"]+)" \. (fe80:[0-9a-f:]+) \. ([0-9a-f:]{17})', listing):
        macs[interface, IPv6Address(source).packed].append(bytes.fromhex(mac.replace(":", "")))
    return macs


class Border:
    def __init__(self, interfaces: Sequence[str], port: int) -> None:
        self._interfaces, self._port = interfaces, port
        self._told: tuple[Collection[Inlet], Collection[Crossing]] = (), ()
        self._macs: dict[Origin, list[bytes]] = {}
        self._heard: tuple[list[Inlet], list[Crossing]] | None = None
        self.chains: list[str] = []

    @property
    def awaits_macs(self) -> bool:
        return not _origins(self._told[0]) <= self._macs.keys()

    @property
    def sees_rewritten_macs(self) -> bool:
        return bool(self._rewritten(self._told[0]))

    def note_macs(self, seen: Mapping[Origin, Sequence[bytes]]) -> bool:
        """Like `note`. An address is kept for as long as it is still seen, or no other is.

        A rewritten one may have one more beside it, since its radio may have been replaced.
        """
        announced = {each.mac for each in self._told[0]}
        for origin, macs in seen.items():
            known = [mac for mac in self._macs.get(origin, ()) if mac in macs]
            first, *others = dict.fromkeys([*known, *macs])
            self._macs[origin] = [first] if first in announced else [first, *others[:1]]
        return bool(seen) and self.note(*self._told)

    def note(self, inlets: Collection[Inlet], crossings: Collection[Crossing]) -> bool:
        """Returns whether the table should change."""
        self._told = inlets, crossings
        self._macs = {origin: self._macs[origin] for origin in _origins(inlets) & self._macs.keys()}
        inlets = [*inlets, *self._rewritten(inlets)]
        exempt = {None, *(each.relay for each in inlets)} - {each.relay for each in inlets if not each.is_trusted}
        heard = sorted(inlets), [each for each in crossings if each.previous_hop not in exempt]
        if heard == self._heard:
            return False
        before, self._heard, self.chains = self.chains, heard, list(self._chains(*heard))
        return self.chains != before

    def _rewritten(self, inlets: Collection[Inlet]) -> list[Inlet]:
        """Under the addresses that radios have given them. One that several share is trusted only if they all are."""
        seen = [
            replace(each, mac=mac)
            for each in inlets
            for mac in self._macs.get((each.interface, each.source), [each.mac])
        ]
        announced = {(each.interface, each.mac) for each in inlets}
        doubted = {(each.interface, each.mac) for each in seen if not each.is_trusted}
        others = (each for each in seen if (each.interface, each.mac) not in announced)
        return [replace(each, is_trusted=(each.interface, each.mac) not in doubted) for each in others]

    def _watching(self, inlets: Sequence[Inlet]) -> Iterator[str]:
        key = "iifname . ip6 saddr"
        if origins := [f'"{interface}" . {IPv6Address(source)}' for interface, source in sorted(_origins(inlets))]:
            yield f"set {SEEN} {{ type ifname . ipv6_addr . ether_addr;"
            yield f"flags dynamic, timeout; timeout {SEEN_S}s; size {MAX_SEEN}; }}"
            yield f"chain hearing {{ type filter hook input priority {HOOK_PRIORITY};"
            yield f"udp dport {self._port} {key} {braced(origins)} update @{SEEN} {{ {key} . ether saddr }}"
            yield "}"

    def _chains(self, inlets: Sequence[Inlet], crossings: Sequence[Crossing]) -> Iterator[str]:
        by_link: defaultdict[tuple[str | None, str], list[Crossing]] = defaultdict(list)
        for each in crossings:
            by_link[each.previous_hop, each.next_hop].append(each)
        mesh, trusted = named(self._interfaces), [each for each in inlets if each.is_trusted]
        yield from self._watching(inlets)
        yield f"chain passing {{ type filter hook forward priority {HOOK_PRIORITY};"
        yield f"iifname != {mesh} accept"
        yield f"oifname != {mesh} accept"
        yield from (f"{arrival} accept" for arrival in _arrivals(trusted))
        for number, ((previous_hop, _), streams) in enumerate(by_link.items()):
            for arrival in _arrivals([each for each in inlets if each.relay == previous_hop]):
                yield from (f"{arrival} {match}" for match in _matches(number, streams))
        yield from either_header("IP dscp != 0 IP dscp set 0")
        yield "}"
        for number, streams in enumerate(by_link.values()):
            yield _allowance(f"base{number}", sum(each.kbps for each in streams if each.port))
            yield _allowance(f"upper{number}", sum(each.kbps for each in streams))


def _origins(inlets: Iterable[Inlet]) -> set[Origin]:
    return {(each.interface, each.source) for each in inlets if each.source}


def _arrivals(inlets: Sequence[Inlet]) -> Iterator[str]:
    if senders := sorted({f'"{each.interface}" . {each.mac.hex(":")}' for each in inlets if each.mac}):
        yield f"iifname . ether saddr {braced(senders)}"
    if tunnels := {each.interface for each in inlets if not each.mac}:
        yield f"iifname {named(sorted(tunnels))}"


def _matches(number: int, streams: Sequence[Crossing]) -> Iterator[str]:
    """Only layered streams have the base layer's mark. The others' ports are not known beyond their homes."""
    ends = {(address, each.port) for each in streams if (address := parse_address(each.to))}
    for version, header in HEADERS.items():
        if layered := sorted(f"{address} . {port}" for address, port in ends if port and address.version == version):
            yield f"{header} dscp {MARKS[0]} {header} daddr . udp dport {braced(layered)} jump base{number}"
        if addresses := sorted({address.exploded for address, _ in ends if address.version == version}):
            yield f"{header} dscp {braced(MARKS[1:])} {header} daddr {braced(addresses)} jump upper{number}"


def _allowance(chain: str, kbps: float) -> str:
    """nftables allows a burst of one second."""
    stepped = RATE_STEP ** math.ceil(math.log(min(max(kbps, 32), MAX_KBPS), RATE_STEP))
    return f"chain {chain} {{ limit rate {round(stepped * OVERHEAD * 125)} bytes/second accept; }}"
