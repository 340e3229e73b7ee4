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
import zlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from ipaddress import IPv6Address, collapse_addresses

from msgspec.structs import replace

from airfare.model.marks import MARKS
from airfare.model.stream import Packets
from airfare.protocol.ports import Crossing
from airfare.radio.linux.interface import Inlet
from airfare.radio.linux.shaping.demoter import TABLE
from airfare.radio.linux.shaping.flows import PacketFlow, layered_flow, matched_flow
from airfare.radio.linux.shaping.pace import HEADERS as OVERHEAD
from airfare.radio.linux.shaping.programs import ProgramError, run
from airfare.radio.linux.shaping.queue import primary_name
from airfare.radio.linux.shaping.rules import HEADERS, HOOK_PRIORITY, either_header
from airfare.radio.linux.shaping.ruleset import MESH, Chain, NamedSet, Ruleset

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
    def __init__(self, port: int) -> None:
        self._port = port
        self._told: tuple[Collection[Inlet], Collection[Crossing]] = (), ()
        self._macs: dict[Origin, list[bytes]] = {}
        self._heard: tuple[list[Inlet], list[Crossing]] | None = None
        self.rules = _watching([], port) | _checking([], [])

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
        before, self._heard, self.rules = self.rules, heard, _watching(heard[0], self._port) | _checking(*heard)
        return self.rules != before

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


def _watching(inlets: Sequence[Inlet], port: int) -> Ruleset:
    key = "iifname . ip6 saddr"
    origins = (f'"{interface}" . {IPv6Address(source)}' for interface, source in _origins(inlets))
    limits = f"flags dynamic, timeout; timeout {SEEN_S}s; size {MAX_SEEN};"
    sets = {
        "origins": NamedSet.of("ifname . ipv6_addr", origins),
        SEEN: NamedSet(f"type ifname . ipv6_addr . ether_addr; {limits}"),
    }
    noting = f"udp dport {port} {key} @origins update @{SEEN} {{ {key} . ether saddr }}"
    return Ruleset({"hearing": Chain([noting], f"input priority {HOOK_PRIORITY}")}, sets)


def _checking(inlets: Sequence[Inlet], crossings: Sequence[Crossing]) -> Ruleset:
    by_link: defaultdict[tuple[str | None, str], list[Crossing]] = defaultdict(list)
    for each in crossings:
        by_link[each.previous_hop, each.next_hop].append(each)
    ruleset, allowed = Ruleset(), []
    for link, streams in sorted(by_link.items()):
        name = f"link{zlib.crc32(repr(link).encode()):08x}"
        senders = [each for each in inlets if each.relay == link[0]]
        allowed += _arrivals(ruleset, name, senders, f"jump {name}")
        ruleset |= _allowances(name, streams)
    passing = [
        f"iifname != {MESH} accept",
        f"oifname != {MESH} accept",
        *_arrivals(ruleset, "trusted", [each for each in inlets if each.is_trusted], "accept"),
        "jump allowed",
        *either_header("IP dscp != 0 IP dscp set 0"),
    ]
    return ruleset | Ruleset(
        {"allowed": Chain(allowed), "passing": Chain(passing, f"forward priority {HOOK_PRIORITY}")}
    )


def _origins(inlets: Iterable[Inlet]) -> set[Origin]:
    return {(each.interface, each.source) for each in inlets if each.source}


def _arrivals(ruleset: Ruleset, name: str, inlets: Sequence[Inlet], verdict: str) -> list[str]:
    """Returns the rules for the packets that come by these inlets, and adds the sets that they need."""
    named = [(f'"{primary_name(each.interface)}"', each.mac) for each in inlets]
    senders = (f"{interface} . {mac.hex(':')}" for interface, mac in named if mac)
    ruleset.sets[f"{name}_macs"] = NamedSet.of("ifname . ether_addr", senders)
    ruleset.sets[f"{name}_tunnels"] = NamedSet.of("ifname", (interface for interface, mac in named if not mac))
    return [f"iifname . ether saddr @{name}_macs {verdict}", f"iifname @{name}_tunnels {verdict}"]


def _allowances(name: str, streams: Sequence[Crossing]) -> Ruleset:
    """Only layered streams have the base layer's mark."""
    flows = [(each.port, flow.destination) for each in streams if (flow := _flow_of(each))]
    rules, sets = [], {}
    for version, header in HEADERS.items():
        ends = [(port, to) for port, to in flows if to.version == version]
        layered = (f"{to.network_address} . {port}" for port, to in ends if port)
        prefixes = {str(each): "" for each in collapse_addresses(to for _, to in ends)}  # type: ignore[type-var]
        sets[f"{name}_base{version}"] = NamedSet.of(f"ipv{version}_addr . inet_service", layered)
        sets[f"{name}_upper{version}"] = NamedSet(f"type ipv{version}_addr; flags interval;", prefixes)
        upper = f"{min(MARKS[1:])}-{max(MARKS[1:])}"
        rules.append(f"{header} dscp {MARKS[0]} {header} daddr . udp dport @{name}_base{version} jump {name}_base")
        rules.append(f"{header} dscp {upper} {header} daddr @{name}_upper{version} jump {name}_upper")
    chains = {
        name: Chain(rules),
        f"{name}_base": _allowance(sum(each.kbps for each in streams if each.port)),
        f"{name}_upper": _allowance(sum(each.kbps for each in streams)),
    }
    return Ruleset(chains, sets)


def _flow_of(crossing: Crossing) -> PacketFlow | None:
    return layered_flow(crossing.to, crossing.port) or matched_flow(crossing.to, crossing.packets or Packets())


def _allowance(kbps: float) -> Chain:
    """nftables allows a burst of one second."""
    stepped = RATE_STEP ** math.ceil(math.log(min(max(kbps, 32), MAX_KBPS), RATE_STEP))
    return Chain([f"limit rate {round(stepped * OVERHEAD * 125)} bytes/second accept"])
