"""The nftables chains that decide whose marks count, among the packets that pass from one mesh link to another.

A neighbour that shapes has cleared the marks of all traffic that has no grant, so its marks are trusted. A relay that
only observes, or a router that has no relay, passes on whatever its households have marked. From those, a mark counts
only on the way to the destination of a stream that comes by that neighbour, and only up to the rate that such streams
have reserved. Others are cleared.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence

from airfare.model.marks import MARKS
from airfare.protocol.ports import Crossing
from airfare.radio.linux.interface import Inlet
from airfare.radio.linux.routing import parse_address
from airfare.radio.linux.shaping.classes import HEADERS as OVERHEAD
from airfare.radio.linux.shaping.classifier import HEADERS, HOOK_PRIORITY, either_header
from airfare.radio.linux.shaping.programs import braced, named

RATE_STEP = 1.1  # limits are rounded up to these steps, so that few changes of layer rewrite the table
MAX_KBPS = 10_000_000  # reservations follow what other relays say, so they are kept to what `nft` accepts


class Border:
    def __init__(self, interfaces: Sequence[str]) -> None:
        self._interfaces = interfaces
        self._heard: tuple[list[Inlet], list[Crossing]] | None = None
        self.chains: list[str] = []

    def note(self, inlets: Collection[Inlet], crossings: Iterable[Crossing]) -> bool:
        """Returns whether the table should change."""
        exempt = {None, *(each.relay for each in inlets if each.is_trusted)}
        heard = sorted(inlets), [each for each in crossings if each.previous_hop not in exempt]
        if heard == self._heard:
            return False
        before, self._heard, self.chains = self.chains, heard, list(self._chains(*heard))
        return self.chains != before

    def _chains(self, inlets: Sequence[Inlet], crossings: Sequence[Crossing]) -> Iterator[str]:
        by_link: defaultdict[tuple[str | None, str], list[Crossing]] = defaultdict(list)
        for each in crossings:
            by_link[each.previous_hop, each.next_hop].append(each)
        mesh, trusted = named(self._interfaces), [each for each in inlets if each.is_trusted]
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


def _arrivals(inlets: Sequence[Inlet]) -> Iterator[str]:
    if senders := [f'"{each.interface}" . {each.mac.hex(":")}' for each in inlets if each.mac]:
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
