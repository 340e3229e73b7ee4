"""Counts each stream's packets where they enter this router and where they leave it, with an nftables table.

A stream is known by its viewer's address and one port, which source NAT seldom changes. Other NAT can give a packet
another destination, and it would then seem never to leave. So if a sender's packets come out with addresses or ports
that none had on entering, all of that sender's packets count as having left.
"""

import contextlib
import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from enum import StrEnum
from ipaddress import ip_network
from itertools import product
from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from airfare.protocol.ports import RouteQuery
from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.elements import Element, encoder_for
from airfare.radio.linux.datapath.nftables import offloaded_devices
from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.forwarding import parse_address
from airfare.radio.linux.kernel import Address
from airfare.radio.linux.netlink import NETFILTER
from airfare.radio.linux.shaping.classes import DROP, class_id
from airfare.radio.linux.shaping.lanes import fleeting_set
from airfare.radio.linux.shaping.rules import HEADERS

TABLE = "inet airfare_arrival"
FIRST, AFTER_DNAT, BEFORE_SNAT, LAST = -399, -99, 90, 10_000  # priorities. Fragments are put together before the first
DIGEST_BYTES = 6
SEGMENT_BYTES = 1500  # An offloaded packet counts as one packet for each of these.
SEEN_MS, TRANSLATED_MS = 1000, 30_000
MAX_SEEN = 16_384  # With more flows than this, some seem to be translated, which stalls nothing.

_SIDES = "sport", "dport"


class Point(StrEnum):
    """Where packets are counted."""

    WATCHED = "watched"  # It has no counters, and only says which streams have any.
    LOCAL = "local"  # from a program on this machine
    FROM_LAN = "from_lan"  # from the stream's source, by the interface that leads back to it
    FROM_MESH = "from_mesh"  # from the stream's source, by a mesh interface
    LEFT = "left"  # to anywhere, this machine's programs included
    SENT = "sent"  # by a mesh interface, under a grant
    ANSWERED = "answered"  # from the viewer, with the stream's ports the other way round
    RETURNED = "returned"  # from the viewer, whatever they are


class Key(Struct, frozen=True, cache_hash=True):
    """What a stream's packets have in common at every relay."""

    to: Address
    protocol: str
    side: str
    port: int

    @classmethod
    def of(cls, query: RouteQuery) -> Self | None:
        """A stream that names no port, such as a gate's, cannot be told from what a firewall is meant to drop."""
        to, packets = parse_address(query.to), query.packets
        if not (to and packets and packets.protocol) or packets.destination not in (None, str(to), str(ip_network(to))):
            return None
        if packets.destination_port:
            return cls(to, packets.protocol, "dport", packets.destination_port)
        return cls(to, packets.protocol, "sport", packets.source_port) if packets.source_port else None

    def __str__(self) -> str:
        return f"{self.to} . {self.protocol} . {self.port}"

    def digest(self) -> bytes:
        return hashlib.blake2b(f"{self} {self.side}".encode(), digest_size=DIGEST_BYTES).digest()

    def answers(self) -> list["Spot"]:
        """RTP's reports have the next port."""
        ports = {self.port, min(self.port + (self.protocol == "udp"), 65_535)}
        return [replace(self, port=port).at(Point.ANSWERED) for port in ports]

    def at(self, point: Point, *fields: object) -> "Spot":
        if point is Point.RETURNED:
            name, text = f"{point}{self.to.version}", str(self.to)
        else:
            name, text = f"{point}_{self.side}{self.to.version}", " . ".join(map(str, (self, *fields)))
        return Spot(name, text, encoder_for(_DECLARATIONS[name]).key(text))


class Spot(Struct, frozen=True, cache_hash=True):
    """One element of one set, and so one counter."""

    set_name: str
    text: str
    packed: bytes


def _declarations() -> dict[str, str]:
    found = {}
    for version, side, point in product(HEADERS, _SIDES, Point):
        address = f"ipv{version}_addr"
        more = {Point.FROM_LAN: f" . {address} . ifname", Point.FROM_MESH: f" . {address}"}.get(point, "")
        counter = "" if point is Point.WATCHED else " counter;"
        if point is Point.RETURNED:
            found[f"{point}{version}"] = f"type {address}; counter;"
        else:
            found[f"{point}_{side}{version}"] = f"type {address} . inet_proto . inet_service{more};{counter}"
    return found


_DECLARATIONS = _declarations()


def _rules() -> Ruleset:
    """They need the set `MESH`, and those of `_DECLARATIONS`."""
    rules: defaultdict[str, list[str]] = defaultdict(list)
    sets = {}
    for name in "offered", "sent":  # A firewall rightly drops the last acknowledgements of a connection that has ended.
        rules[name].append("meta l4proto tcp meta length < 200 return")
    for version, ip in HEADERS.items():
        end = f"ipv{version}_addr . inet_service"
        senders, flows, translated = (f"{each}{version}" for each in ("senders", "flows", "translated"))
        sets[senders] = fleeting_set(f"type ipv{version}_addr", SEEN_MS, MAX_SEEN)
        sets[flows] = fleeting_set(f"type {end} . {end}", SEEN_MS, MAX_SEEN)
        sets[translated] = fleeting_set(f"type ipv{version}_addr", TRANSLATED_MS, MAX_SEEN)
        flow = f"{ip} saddr . th sport . {ip} daddr . th dport"
        for side in _SIDES:
            key, suffix = f"{ip} daddr . meta l4proto . th {side}", f"_{side}{version}"
            rules["entering"] += [
                f"{key} @{Point.WATCHED}{suffix} update @{senders} {{ {ip} saddr }} jump offered",
                f"{ip} saddr @{translated} {key} @{Point.LEFT}{suffix}",
            ]
            back = f"{ip} saddr . meta l4proto . th {'dport' if side == 'sport' else 'sport'}"
            rules["entering"].append(f"{back} @{Point.ANSWERED}{suffix}")
            rules["readdressed"].append(f"{key} @{Point.WATCHED}{suffix} goto offered")
            rules["offered"] += [
                f'iifname < "!" {key} @{Point.LOCAL}{suffix}',
                f"{key} . {ip} saddr . iifname @{Point.FROM_LAN}{suffix}",
                f"iifname {MESH} {key} . {ip} saddr @{Point.FROM_MESH}{suffix}",
            ]
            rules["leaving" if side == "sport" else "left"].append(f"{key} @{Point.LEFT}{suffix}")
            rules["sent"].append(f"{ip} dscp != 0 {key} @{Point.SENT}{suffix}")
        rules["entering"].append(f"{ip} saddr @{senders} update @{flows} {{ {flow} }}")
        rules["entering"].append(f"iifname {MESH} {ip} saddr @{Point.RETURNED}{version}")
        rules["leaving"].append(f"{ip} saddr @{senders} {flow} != @{flows} update @{translated} {{ {ip} saddr }}")
    rules["left"].append(f"oifname {MESH} meta priority != {class_id(DROP)} goto sent")
    chains = {name: Chain(each) for name, each in rules.items()}
    for name, priority, hooks in (
        ("entering", FIRST, ("prerouting", "output")),
        ("readdressed", AFTER_DNAT, ("prerouting", "output")),
        ("leaving", BEFORE_SNAT, ("input", "postrouting")),
        ("left", LAST, ("input", "postrouting")),
    ):
        jumps = [f"meta l4proto {protocol} goto {name}" for protocol in ("tcp", "udp")]
        chains |= {f"{name}_{hook}": Chain(jumps, f"{hook} priority {priority}") for hook in hooks}
    return Ruleset(chains, sets)


class Counters:
    def __init__(self) -> None:
        self._channel = Channel(NETFILTER)
        self._table = Table(TABLE, self._channel)
        self._elements: dict[str, Tracked[str, str]] = {name: Tracked() for name in _DECLARATIONS}
        sets = {name: NamedSet(each, self._elements[name]) for name, each in _DECLARATIONS.items()}
        self._rules = _rules() | Ruleset(sets=sets)
        self._uses: Counter[Spot] = Counter()
        self._totals: dict[str, dict[bytes, Element]] = {}  # at the last reading

    def add(self, spots: Iterable[Spot]) -> None:
        for spot in spots:
            self._uses[spot] += 1
            self._elements[spot.set_name][spot.text] = ""

    def discard(self, spots: Iterable[Spot]) -> None:
        for spot in spots:
            self._uses[spot] -= 1
            if not self._uses[spot]:
                del self._uses[spot], self._elements[spot.set_name][spot.text]

    async def write(self, mesh: Sequence[str]) -> None:
        """A relay that has never carried a stream with a port needs no table, and its packets meet no rules."""
        if self._uses or self._table.is_loaded:
            await self._table.apply(Ruleset.for_mesh(mesh) | self._rules)

    async def read(self) -> "Reading | None":
        """None if the counters may miss packets, since another program has disturbed them, or offloads flows."""
        totals = {}
        with contextlib.suppress(OSError):
            # What has left is read last, so that it includes all that was counted before.
            for name in sorted(self._elements, key=lambda name: name.startswith(Point.LEFT)):
                if self._elements[name] and not name.startswith(Point.WATCHED):
                    totals[name] = {each.key: each for each in await self._table.read(name)}
            if not await self._table.has_other_rules():
                before, self._totals = self._totals, totals
                return None if await self._channel.read(offloaded_devices) else Reading(before, totals)
        self._totals = {}
        await self._table.check()
        return None

    async def check(self) -> None:
        await self._table.check()

    async def remove(self) -> None:
        await self._table.remove()


class Reading(Struct, frozen=True):
    before: dict[str, dict[bytes, Element]]
    after: dict[str, dict[bytes, Element]]

    def packets(self, spot: Spot) -> int | None:
        """Since the last reading. None if it is new, or has been made anew."""
        try:
            before, after = self.before[spot.set_name][spot.packed], self.after[spot.set_name][spot.packed]
        except KeyError:
            return None
        packets, segments = after.packets - before.packets, (after.bytes - before.bytes) // SEGMENT_BYTES
        return None if packets < 0 else max(packets, segments)
