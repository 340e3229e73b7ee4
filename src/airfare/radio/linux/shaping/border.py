"""The nftables chains that decide whose marks count, among the packets that pass from one mesh link to another.

A neighbour that shapes has cleared the marks of all traffic that has no grant, so its marks are trusted. A relay that
only observes, or a router that has no relay, passes on whatever its households have marked. From those, a mark counts
only on the way to the destination of a stream that comes by that neighbour, and only up to the rate that such streams
have reserved. Others are cleared.

A stream that has crossed a gap may come by any interface, and a router there may have cleared its marks. Its layers
can then no longer be told apart, so all of its grant counts as a base layer.

A neighbour is known by the MAC address that its beacons give, and by the one with which they arrive. Those differ
behind a bridged radio that rewrites addresses: see `macs.py`.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

from airfare.model.marks import BORROWING_MARK, FILM_MARK, MARKS
from airfare.model.stream import Packets
from airfare.protocol.ports import Crossing
from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.interface import Inlet
from airfare.radio.linux.kernel import primary_name
from airfare.radio.linux.macs import Carriers, noting_rules
from airfare.radio.linux.shaping.flows import PacketFlow, layered_flow, matched_flow
from airfare.radio.linux.shaping.pace import HEADERS as OVERHEAD
from airfare.radio.linux.shaping.rules import HEADERS, HOOK_PRIORITY, UNLESS_OPEN, either_header

RATE_STEP = 1.1  # limits are rounded up to these steps, so that few changes of layer rewrite the table
MAX_KBPS = 10_000_000  # reservations follow what other relays say, so they are kept to what `nft` accepts
TRUSTED = "trusted"  # names the inlets of the neighbours that shape


class Border:
    def __init__(self, port: int) -> None:
        self._noting = noting_rules(port)
        self._carriers = Carriers()
        self._crossings: Collection[Crossing] = ()
        self._heard: tuple[list[Inlet], list[Crossing]] | None = None
        self.rules = self._noting | _checking([], [])

    @property
    def watches_macs(self) -> bool:
        """Whether a neighbour's address has yet to be seen, or is rewritten and so may change at any time."""
        return not self._carriers.are_settled

    def note_macs(self, macs: Mapping[bytes, bytes]) -> bool:
        """Takes what `read_macs` returns. Like `note`."""
        self._carriers.note_macs(macs)
        return self._revise()

    def note(self, inlets: Collection[Inlet], crossings: Collection[Crossing]) -> bool:
        """Returns whether the table should change."""
        self._carriers.note_inlets(inlets)
        self._crossings = crossings
        return self._revise()

    def _revise(self) -> bool:
        inlets = self._carriers.inlets()
        exempt = {None, *(each.relay for each in inlets)} - {each.relay for each in inlets if not each.is_trusted}
        heard = inlets, [each for each in self._crossings if each.previous_hop not in exempt]
        if heard == self._heard:
            return False
        before, self._heard, self.rules = self.rules, heard, self._noting | _checking(*heard)
        return self.rules != before


def _checking(inlets: Sequence[Inlet], crossings: Sequence[Crossing]) -> Ruleset:
    by_link: defaultdict[tuple[str | None, str], list[Crossing]] = defaultdict(list)
    for each in crossings:
        by_link[each.previous_hop, each.next_hop].append(each)
    ruleset, allowed = Ruleset(), []
    for link, streams in sorted(by_link.items()):
        name = f"link{zlib.crc32(repr(link).encode()):08x}"
        senders = [each for each in inlets if each.relay == link[0]]
        is_a_gap = any(each.is_plain for each in senders)
        allowed += [f"jump {name}"] if is_a_gap else _arrivals(ruleset, name, senders, f"jump {name}")
        ruleset |= _allowances(name, streams, restores_marks=is_a_gap)
    passing = [
        f"iifname != {MESH} accept",
        f"oifname != {MESH} accept",
        UNLESS_OPEN,
        *_arrivals(ruleset, TRUSTED, [each for each in inlets if each.is_trusted], "accept"),
        "jump allowed",
        *either_header("IP dscp != 0 IP dscp set 0"),
    ]
    return ruleset | Ruleset(
        {"allowed": Chain(allowed), "passing": Chain(passing, f"forward priority {HOOK_PRIORITY}")}
    )


def _arrivals(ruleset: Ruleset, name: str, inlets: Sequence[Inlet], verdict: str) -> list[str]:
    """Returns the rules for the packets that come by these inlets, and adds the sets that they need."""
    named = [(f'"{primary_name(each.interface)}"', each.mac) for each in inlets]
    senders = (f"{interface} . {mac.hex(':')}" for interface, mac in named if mac)
    ruleset.sets[f"{name}_macs"] = NamedSet.of("ifname . ether_addr", senders)
    ruleset.sets[f"{name}_tunnels"] = NamedSet.of("ifname", (interface for interface, mac in named if not mac))
    return arriving_by(name, verdict)


def arriving_by(name: str, verdict: str) -> list[str]:
    return [f"iifname . ether saddr @{name}_macs {verdict}", f"iifname @{name}_tunnels {verdict}"]


def _allowances(name: str, streams: Sequence[Crossing], *, restores_marks: bool) -> Ruleset:
    """Only layered streams have the base layer's mark. Borrowers' marks claim no priority, so they need no limit."""
    lent = [flow.destination for each in streams if each.borrows and (flow := _flow_of(each))]
    flows = [(each.port, flow.destination) for each in streams if (flow := _flow_of(each))]
    rules, sets = [], {}
    for version, header in HEADERS.items():
        ends = [(port, to) for port, to in flows if to.version == version]
        layered = (f"{to.network_address} . {port}" for port, to in ends if port)
        sets[f"{name}_base{version}"] = NamedSet.of(f"ipv{version}_addr . inet_service", layered)
        sets[f"{name}_upper{version}"] = NamedSet.of_prefixes(version, [to for _, to in ends])
        sets[f"{name}_lent{version}"] = NamedSet.of_prefixes(version, lent)
        rules.append(f"{header} dscp {BORROWING_MARK}-{FILM_MARK} {header} daddr @{name}_lent{version} accept")
        upper = f"{min(MARKS[1:])}-{max(MARKS[1:])}"
        is_layered = f"{header} daddr . udp dport @{name}_base{version}"
        rules += [f"{header} dscp 0 {is_layered} {header} dscp set {MARKS[0]}"] * restores_marks
        rules.append(f"{header} dscp {MARKS[0]} {is_layered} jump {name}_base")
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
