"""The gate's nftables table. It counts each household's bytes, and keeps what has no grant within the light share.

It runs just after the relay's table, whose verdict it reads in the packet's class. It looks at addresses, ports and
sizes, and at nothing else. It changes a packet only under a lease that the gate must keep renewing, so if the
gate or its relay dies, traffic is no longer held to the light share.
"""

from collections.abc import Iterator, Sequence
from ipaddress import ip_network

import msgspec
from msgspec import Struct

from airfare.gate.household import Household
from airfare.gate.settings import Pool
from airfare.radio.linux.shaping.classes import HOUSEHOLDS, LANES, MAJOR, SMALL, UNGRANTED, class_id
from airfare.radio.linux.shaping.classifier import HEADERS, HOOK_PRIORITY, either_header, masked
from airfare.radio.linux.shaping.programs import named, run, succeeds, without_table

TABLE = "inet airfare_gate"
LEASE_S = 10
SMALL_BYTES = 300  # voice, DNS and acknowledgements
SMALL_KBYTES_PER_S = 32  # for each household: room for two calls, and no way round its grant
VOICE_MARK = 46  # EF, which takes a radio's voice queue: the others hold each hop's aggregates, and seven hops add up
VOICE_PER_S, ALL_VOICE_PER_S = 120, 1000  # packets, for a household and in all, since each takes a turn on the air
QUIC_PORT = 443  # its small packets are acknowledgements
FORGET_S = 30  # the kernel drops the counter of a household that has been silent this long
MAX_HOUSEHOLDS = 65_535  # in one pool that have drawn anything in that time


class _Counter(Struct):
    bytes: int


class _Element(Struct):
    val: str
    counter: _Counter


class _Entry(Struct):
    elem: _Element


class _Set(Struct):
    elem: list[_Entry] = []


class _Item(Struct):
    set: _Set | None = None


class _Listing(Struct):
    nftables: list[_Item]


class Table:
    def __init__(self, interfaces: Sequence[str], pools: Sequence[Pool]) -> None:
        self._interfaces, self._pools = interfaces, pools

    async def install(self) -> None:
        await run("nft -f -", [*without_table(TABLE), f"table {TABLE} {{", *self._contents(), "}"])

    async def remove(self) -> None:
        await succeeds("nft -f -", without_table(TABLE))

    async def renew_lease(self) -> None:
        elements = f"{{ ipv4 timeout {LEASE_S}s, ipv6 timeout {LEASE_S}s }}"
        await run("nft -f -", [f"flush set {TABLE} lease", f"add element {TABLE} lease {elements}"])

    async def read(self) -> dict[Household, int]:
        """Running totals of bytes, leaving out small packets and the streams that apps have started themselves."""
        counts: dict[Household, int] = {}
        for number, pool in enumerate(self._pools):
            listing = msgspec.json.decode(await run(f"nft --json list set {TABLE} drawn{number}"), type=_Listing)
            elements = (entry.elem for item in listing.nftables if item.set for entry in item.set.elem)
            counts |= {Household(pool, element.val): element.counter.bytes for element in elements}
        return counts

    def _contents(self) -> Iterator[str]:
        mesh = named(self._interfaces)
        yield "set lease { type nf_proto; flags timeout; }"
        yield "chain voice {"
        yield f"limit rate over {ALL_VOICE_PER_S}/second burst {ALL_VOICE_PER_S} packets accept"
        yield from either_header(f"IP dscp set {VOICE_MARK}")
        yield "}"
        for number, pool in enumerate(self._pools):
            yield from _pool_chain(number, pool)
        yield f"chain entering {{ type filter hook postrouting priority {HOOK_PRIORITY + 1};"
        yield f"oifname != {mesh} accept"
        yield f"iifname {mesh} accept"
        yield f"meta priority != {class_id(UNGRANTED)} meta priority != {_span(HOUSEHOLDS)} accept"
        for number, pool in enumerate(self._pools):
            yield f"{HEADERS[ip_network(pool.prefix).version]} {_side(pool)} {pool.prefix} goto pool{number}"
        yield "}"


def _pool_chain(number: int, pool: Pool) -> Iterator[str]:
    version = ip_network(pool.prefix).version
    household = masked(_side(pool), version, pool.length)
    for name in f"drawn{number}", f"small{number}", f"voice{number}":
        yield f"set {name} {{ type ipv{version}_addr; flags dynamic; timeout {FORGET_S}s; size {MAX_HOUSEHOLDS}; }}"
    few = f"update @small{number} {{ {household} limit rate {SMALL_KBYTES_PER_S} kbytes/second }}"
    lane = f"jhash {household} mod {len(LANES)} offset {MAJOR << 16 | LANES.start}"
    spoken = f"update @voice{number} {{ {household} limit rate {VOICE_PER_S}/second burst {VOICE_PER_S} packets }}"
    yield f"chain hurry{number} {{"
    yield f"meta priority set {class_id(SMALL)}"
    yield f"udp sport {QUIC_PORT} accept"
    yield f"udp dport {QUIC_PORT} accept"
    yield f"meta l4proto udp {spoken} goto voice"
    yield "}"
    yield f"chain pool{number} {{"
    yield f"meta nfproto @lease meta length <= {SMALL_BYTES} {few} goto hurry{number}"
    yield f"update @drawn{number} {{ {household} counter }}"
    yield f"meta nfproto @lease meta priority {class_id(UNGRANTED)} meta priority set {lane}"
    yield "}"


def _side(pool: Pool) -> str:
    return "saddr" if pool.uploads_to else "daddr"


def _span(numbers: range) -> str:
    return f"{class_id(numbers[0])}-{class_id(numbers[-1])}"
