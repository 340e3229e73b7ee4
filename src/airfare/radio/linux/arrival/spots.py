"""The places at which a stream's packets are counted, and the nftables rules that count there. It does no I/O.

A stream is known by its destination, its protocol and one port, as far as its start names them. Source NAT seldom
changes those. Other NAT can give a packet another destination, and it would then seem never to leave. So if a sender's
packets come out with addresses or ports that none had on entering, all of that sender's packets count as having left.
"""

import hashlib
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from enum import StrEnum
from functools import lru_cache
from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from airfare.model.stream import Packets
from airfare.protocol.ports import RouteQuery
from airfare.radio.linux.datapath.elements import encoder_for
from airfare.radio.linux.datapath.ruleset import MESH, Chain, Ruleset
from airfare.radio.linux.forwarding import parse_address
from airfare.radio.linux.kernel import Address, Network
from airfare.radio.linux.shaping.classes import DROP, class_id
from airfare.radio.linux.shaping.flows import matched_flow
from airfare.radio.linux.shaping.lanes import fleeting_set
from airfare.radio.linux.shaping.rules import FROM_HERE, HEADERS, masked

FIRST, AFTER_DNAT, BEFORE_SNAT, LAST = -399, -99, 90, 10_000  # priorities. Fragments are put together before the first
DIGEST_BYTES = 6
SEEN_MS, TRANSLATED_MS = 1000, 30_000
MAX_SEEN = 16_384  # With more flows than this, some seem to be translated, which stalls nothing.
SMALL_BYTES = 200  # An acknowledgement is shorter.
TCP_HEADERS_BYTES = 100  # at most, with IPv6's
QUIET_MS, RESENT_MS = 150, 30_000  # TCP waits at least 200 ms before it sends a segment again.
MAX_RESENT = 65_535
REFUSED_MS, MAX_REFUSED = 2000, 1024

REFUSED = {version: f"refused{version}" for version in HEADERS}
"""The sets of the UDP datagrams that routers have called undeliverable, by the destination and the ports they quote."""

_QUOTES = {  # what such an error is, and where it has those fields
    4: ("icmp type destination-unreachable icmp code <= 1 @th,136,8 17", "@th,192,32 . @th,224,32"),
    6: ("icmpv6 type destination-unreachable @th,112,8 17", "@th,256,128 . @th,384,32"),
}
_ICMP = 1, 58
_BY_HASH = "typeof numgen inc mod 2"  # any 32-bit integer


class Point(StrEnum):
    """Where packets are counted."""

    WATCHED = "watched"  # It has no counters, and only says which streams have any.
    LOCAL = "local"  # from a program on this machine
    FROM_LAN = "from_lan"  # from the stream's source, by the interface that leads back to it
    FROM_MESH = "from_mesh"  # from the stream's source, by a mesh interface
    FROM_PREVIOUS = "from_previous"  # from the previous relay's MAC address
    ANY_OUTSIDE = "any_outside"  # from any source that the start allows, by no mesh interface
    ANY_INSIDE = "any_inside"  # from any source, by a mesh interface
    LEFT = "left"  # to anywhere, this machine's programs included
    REPEATED = "repeated"  # those of them that TCP sends for at least the third time, each after a pause
    EXITED = "exited"  # by a mesh interface, after all NAT
    SENT = "sent"  # by a mesh interface, under a grant if the stream has a port
    ANSWERED = "answered"  # from the viewer, with the stream's ports the other way round
    ACKNOWLEDGED = "acknowledged"  # likewise, but only TCP that neither opens nor closes a connection
    RETURNED = "returned"  # from the viewer, whatever they are


class Tally(Struct, frozen=True, cache_hash=True):
    """One set of counters, for the streams that name the same fields."""

    point: Point
    version: int
    prefix_bits: int
    has_protocol: bool = False
    side: str | None = None
    sources: Network | None = None

    @property
    def name(self) -> str:
        return _name(self)

    @property
    def declaration(self) -> str:
        address = f"ipv{self.version}_addr"
        types = [address, *["inet_proto"] * self.has_protocol, *["inet_service"] * bool(self.side)]
        more = {Point.FROM_LAN: [address, "ifname"], Point.FROM_MESH: [address], Point.FROM_PREVIOUS: ["ether_addr"]}
        types += more.get(self.point, [])
        return f"type {' . '.join(types)};" + ("" if self.point is Point.WATCHED else " counter;")

    def rules(self) -> Iterator[tuple[str, str]]:
        """Yields each with the name of its chain."""
        ip, key, found = HEADERS[self.version], self._key("daddr", self.side), f"@{self.name}"
        match self.point:
            case Point.WATCHED:
                yield "entering", f"{key} {found} update @senders{self.version} {{ {ip} saddr }} jump offered"
                yield "readdressed", f"{key} {found} goto offered"
            case Point.LOCAL:
                yield "offered", f"{FROM_HERE} {key} {found}"
            case Point.FROM_LAN:
                yield "offered", f"{key} . {ip} saddr . iifname {found}"
            case Point.FROM_MESH:
                yield "offered", f"iifname {MESH} {key} . {ip} saddr {found}"
            case Point.FROM_PREVIOUS:
                yield "entering", f"iifname {MESH} {key} . ether saddr {found}"
            case Point.ANY_OUTSIDE:
                allowed = f"{ip} saddr {self.sources}" if self.sources else ""
                yield "offered", f"iifname != {MESH} {allowed} {key} {found}"
            case Point.ANY_INSIDE:
                yield "offered", f"iifname {MESH} {key} {found}"
            case Point.LEFT:
                yield "entering", f"{ip} saddr @translated{self.version} {key} {found}"
                yield "leaving" if self.side == "sport" else "left", f"{key} {found}"
            case Point.REPEATED:
                watched = replace(self, point=Point.WATCHED).name
                yield "leaving", f"meta length > {TCP_HEADERS_BYTES} {key} @{watched} jump resending"
                opening = "syn == syn" if self.side else "(syn | ack) == syn | ack"  # A scan repeats its SYN too.
                yield "leaving", f"tcp flags & {opening} {key} @{watched} jump resending"
                yield "repeated", f"{key} {found}"
            case Point.EXITED:
                yield "left", f"oifname {MESH} {key} {found}"
            case Point.SENT:
                yield "sent", f"{ip} dscp != 0 {key} {found}" if self.side else f"{key} {found}"
            case Point.ANSWERED | Point.ACKNOWLEDGED:
                other_side = self.side and ("dport" if self.side == "sport" else "sport")
                plain = "tcp flags & (syn | fin | rst) == 0" if self.point is Point.ACKNOWLEDGED else ""
                yield "entering", f"{plain} {self._key('saddr', other_side)} {found}"
            case Point.RETURNED:
                yield "entering", f"iifname {MESH} {ip} saddr {found}"

    def _key(self, end: str, side: str | None) -> str:
        is_one_address = self.prefix_bits == (32 if self.version == 4 else 128)
        prefix = (
            f"{HEADERS[self.version]} {end}" if is_one_address else f"({masked(end, self.version, self.prefix_bits)})"
        )
        return " . ".join([prefix, *["meta l4proto"] * self.has_protocol, *[f"th {side}"] * bool(side)])


@lru_cache(256)
def _name(tally: Tally) -> str:
    return f"{tally.point}_{zlib.crc32(repr(tally).encode()):08x}"


@lru_cache(256)
def _types(tally: Tally) -> str:
    return tally.declaration.partition(";")[0]


_shared_tally = lru_cache(256)(Tally)


@lru_cache(16)
def _spelled(types: str, fields: tuple[object, ...]) -> tuple[str, bytes]:
    """Most of a stream's spots are the same element of different sets, and are made together."""
    text = " . ".join(map(str, fields))
    return text, encoder_for(types).key(text)


class Spot(Struct, frozen=True, cache_hash=True, gc=False):
    """One element of one set, and so one counter."""

    tally: Tally
    set_name: str
    text: str
    packed: bytes

    @classmethod
    def of(cls, tally: Tally, *fields: object) -> Self:
        return cls(tally, tally.name, *_spelled(_types(tally), fields))


class Key(Struct, frozen=True, cache_hash=True):
    """What a stream's packets have in common at every relay."""

    to: Address
    destination: Network
    protocol: str | None
    side: str | None
    port: int | None

    @classmethod
    def of(cls, query: RouteQuery) -> Self | None:
        to, flow = parse_address(query.to), matched_flow(query.to, replace(query.packets or Packets(), source=None))
        if not (to and flow):
            return None
        side = "dport" if flow.destination_port else "sport" if flow.source_port else None
        return cls(to, flow.destination, flow.protocol, side, flow.destination_port or flow.source_port)

    def __str__(self) -> str:
        return " . ".join(str(each) for each in (self.destination.network_address, self.protocol, self.port) if each)

    def digest(self) -> bytes:
        length = f"/{self.destination.prefixlen}" if self.destination.num_addresses > 1 else ""
        return hashlib.blake2b(f"{self} {self.side}{length}".encode(), digest_size=DIGEST_BYTES).digest()

    def answers(self) -> list[Spot]:
        """RTP's reports have the next port."""
        if self.protocol != "udp":
            return [self.at(Point.ACKNOWLEDGED)]
        ports = {self.port, min(self.port + 1, 65_535)} if self.port else ()
        return [replace(self, port=port).at(Point.ANSWERED) for port in ports]

    def quote(self) -> tuple[str, bytes]:
        """What `quotes` gives for an error about one of its packets."""
        return self.side or "", self.to.packed + (self.port or 0).to_bytes(2)

    def at(self, point: Point, *fields: object, sources: Network | None = None) -> Spot:
        if point is Point.RETURNED:
            return Spot.of(Tally(point, self.to.version, self.to.max_prefixlen), self.to)
        prefix = self.destination
        tally = _shared_tally(point, prefix.version, prefix.prefixlen, bool(self.protocol), self.side, sources)
        return Spot.of(tally, self, *fields)


def quotes(refused: bytes) -> list[tuple[str, bytes]]:
    """Takes a key of `REFUSED`."""
    to, source_port, destination_port = refused[:-4], refused[-4:-2], refused[-2:]
    return [("sport", to + source_port), ("dport", to + destination_port)]


def counting_rules(tallies: Iterable[Tally]) -> Ruleset:
    """They need the set `MESH`, and those of the tallies."""
    rules: defaultdict[str, list[str]] = defaultdict(list, readdressed=[], repeated=[])
    for name in "offered", "sent":  # A firewall rightly drops the last acknowledgements of a connection that has ended.
        rules[name].append(f"meta l4proto tcp meta length < {SMALL_BYTES} return")
    for tally in tallies:
        for chain, rule in tally.rules():
            rules[chain].append(rule)
    sets = {"sending": fleeting_set(_BY_HASH, QUIET_MS), "resent": fleeting_set(_BY_HASH, RESENT_MS, MAX_RESENT)}
    for version, ip in HEADERS.items():
        end = f"ipv{version}_addr . inet_service"
        senders, flows, translated = (f"{each}{version}" for each in ("senders", "flows", "translated"))
        sets[senders] = fleeting_set(f"type ipv{version}_addr", SEEN_MS, MAX_SEEN)
        sets[flows] = fleeting_set(f"type {end} . {end}", SEEN_MS, MAX_SEEN)
        sets[translated] = fleeting_set(f"type ipv{version}_addr", TRANSLATED_MS, MAX_SEEN)
        flow = f"{ip} saddr . th sport . {ip} daddr . th dport"
        rules["entering"].append(f"{ip} saddr @{senders} update @{flows} {{ {flow} }}")
        rules["leaving"].append(f"{ip} saddr @{senders} {flow} != @{flows} update @{translated} {{ {ip} saddr }}")
        rules["resending"] += _finding_repeats(ip)
        is_error, quoted = _QUOTES[version]
        sets[REFUSED[version]] = fleeting_set(f"typeof {quoted}", REFUSED_MS, MAX_REFUSED)
        rules["errors"].append(f"iifname {MESH} {is_error} update @{REFUSED[version]} {{ {quoted} counter }}")
    rules["left"].append(f"oifname {MESH} meta priority != {class_id(DROP)} goto sent")
    chains = {name: Chain(each) for name, each in rules.items()}
    for name, priority, hooks in (
        ("entering", FIRST, ("prerouting", "output")),
        ("readdressed", AFTER_DNAT, ("prerouting", "output")),
        ("leaving", BEFORE_SNAT, ("input", "postrouting")),
        ("left", LAST, ("input", "postrouting")),
    ):
        verdict = "goto errors" if priority == FIRST else "accept"
        jumps = [*(f"meta l4proto {each} {verdict}" for each in _ICMP), f"goto {name}"]
        chains |= {f"{name}_{hook}": Chain(jumps, f"{hook} priority {priority}") for hook in hooks}
    return Ruleset(chains, sets)


def _finding_repeats(ip: str) -> list[str]:
    """Only a connection's first segment after a pause is remembered, so a busy one costs a single element."""
    ends = f"{ip} saddr . {ip} daddr . tcp sport . tcp dport"
    connection, segment = (f"jhash {each} mod {2**32 - 1} seed 1" for each in (ends, f"{ends} . tcp sequence"))
    return [
        f"{connection} @sending update @sending {{ {connection} }} return",
        f"{segment} @resent jump repeated",
        f"update @sending {{ {connection} }} update @resent {{ {segment} }}",
    ]
