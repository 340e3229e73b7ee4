"""Finds the streams whose packets this router's firewall drops, by watching what comes out of it.

A chain before the firewall notes a stream's packet in a set, and a chain after it takes the note away. So a note that
lasts means that none has passed since, whatever the rule. The stream then has no route here, and stalls.

NAT may change a packet's addresses in the chains that run earlier, and a note would then never be taken away. So there
a packet is noted only if none of its flow has lately come out of them, and no stream's packet has come out changed.

A stalled sender may send nothing that could pass. So a note also ends when nftables' rules change, or after a while.
"""

import logging
import socket
import time
from collections.abc import Sequence
from ipaddress import ip_address
from itertools import product
from typing import NamedTuple

from airfare.model.marks import ADAPTIVE_MARK, BORROWING_MARK, FILM_MARK, MARKS
from airfare.protocol.ports import RouteQuery
from airfare.radio.linux.datapath.programs import braced
from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.forwarding import parse_address
from airfare.radio.linux.kernel import Address, Kernel
from airfare.radio.linux.shaping.border import TRUSTED, arriving_by
from airfare.radio.linux.shaping.entrances import way_to
from airfare.radio.linux.shaping.lanes import fleeting_set
from airfare.radio.linux.shaping.rules import HEADERS

log = logging.getLogger(__name__)

READ_S = 0.5
PASSED_MS = 700  # for which a packet that has passed keeps its stream from being noted
RETRY_S = 30
EARLY_RETRIES_S = 6, 13, 20  # after a stream is first dropped, since many blocks are brief
LEAST_PACKETS = 3  # in a note
MAX_NOTES = 1024  # in each set, to bound the work of a reading
BEFORE, AFTER = -99, 90  # The chains' priorities. No NAT runs between them, so both see the same addresses and ports.
FIRST, LAST = -399, 10_000  # around the early chains. Fragments have been put together by then.

_SIDES = "sport", "dport"
_KINDS = *_SIDES, "entering"  # of sets
_PROTOCOLS: dict[int, str] = {socket.IPPROTO_TCP: "tcp", socket.IPPROTO_UDP: "udp"}


class _Flow(NamedTuple):
    to: Address
    protocol: str | None
    side: str
    port: int | None
    source: Address | None = None  # Only of a packet that enters the mesh here, since anyone can send such a one.
    interface: str = ""  # by which that has arrived


def watching_rules() -> Ruleset:
    """They need the set `MESH`."""
    sets, noting, entering, leaving = dict[str, NamedSet](), [], [], []
    marks = braced([MARKS[0], ADAPTIVE_MARK, FILM_MARK])
    for (version, header), side in product(HEADERS.items(), _KINDS):
        key = f"{header} daddr . meta l4proto . th {side if side in _SIDES else f'dport . {header} saddr . iifname'}"
        dropped, passed = _notes(version, side), f"passed_{side}{version}"
        fields = f"type ipv{version}_addr . inet_proto . inet_service"
        fields += "" if side in _SIDES else f" . ipv{version}_addr . ifname"
        sets |= {dropped: fleeting_set(fields, 1000 * RETRY_S, MAX_NOTES), passed: fleeting_set(fields, PASSED_MS)}
        note = f"{key} != @{passed} update @{dropped} {{ {key} counter }}"
        if side in _SIDES:
            noting.append(f"{header} dscp {marks} {note}")
        else:
            entering.append(f"{header} dscp {MARKS[0]} {note}")
        is_watched = f"!= {braced([0, BORROWING_MARK])}" if side in _SIDES else f"{MARKS[0]} iifname != {MESH}"
        leaving.append(f"{header} dscp {is_watched} update @{passed} {{ {key} }}")
        leaving.append(f"{key} @{dropped} delete @{dropped} {{ {key} }}")
    from_the_mesh = f"iifname {MESH} goto noting_drops"
    chains = {
        # A firewall rightly drops the last acknowledgements of a connection that has ended.
        "noting_drops": Chain(["meta l4proto tcp meta length < 200 accept", *noting]),
        "before_forward": Chain([from_the_mesh, *entering], f"forward priority {BEFORE}"),
        "before_input": Chain([from_the_mesh], f"input priority {BEFORE}"),
        "before_output": Chain([f"oifname {MESH} goto noting_drops"], f"output priority {BEFORE}"),
        "passed": Chain(leaving),
        **{f"after_{hook}": Chain(["goto passed"], f"{hook} priority {AFTER}") for hook in ("input", "postrouting")},
    }
    ruleset = Ruleset(chains, sets)
    passing = [*arriving_by(TRUSTED, "goto noting_drops"), f"iifname {MESH} accept", *entering]  # `border` comes later.
    for hook in "prerouting", "forward":
        ruleset |= _early_rules(hook, marks, passing)
    for hook in "input", "output":
        ruleset |= _early_rules(hook, marks, chains[f"before_{hook}"].rules)
    return ruleset


def _early_rules(hook: str, marks: str, noting: Sequence[str]) -> Ruleset:
    """A flow stays in `left` for longer than in `came`, so its first packet after a rest is not noted either."""
    sets, coming, leaving = dict[str, NamedSet](), [], []
    for version, header in HEADERS.items():
        came, sources, left, changed = (f"{each}_{hook}{version}" for each in ("came", "sources", "left", "changed"))
        source, end = f"{header} saddr . th sport", f"ipv{version}_addr . inet_service"
        flow, is_marked = f"{source} . {header} daddr . th dport", f"{header} dscp {marks}"
        sets |= {
            came: fleeting_set(f"type {end} . {end}", PASSED_MS),
            sources: fleeting_set(f"type {end}", PASSED_MS),
            left: fleeting_set(f"type {end} . {end}", PASSED_MS + 100),
            changed: fleeting_set("type inet_proto", PASSED_MS + 100),
        }
        coming.append(f"{is_marked} {flow} @{came} {flow} != @{left} meta l4proto != @{changed} jump noting_{hook}")
        coming.append(f"{is_marked} update @{came} {{ {flow} }} update @{sources} {{ {source} }}")
        leaving.append(f"{flow} @{came} update @{left} {{ {flow} }} accept")
        leaving += [f"{each} update @{changed} {{ meta l4proto }}" for each in (is_marked, f"{source} @{sources}")]
    chains = {
        f"noting_{hook}": Chain(noting),
        f"first_{hook}": Chain(coming, f"{hook} priority {FIRST}"),
        f"left_{hook}": Chain(leaving, f"{hook} priority {LAST if hook == 'prerouting' else BEFORE}"),
    }
    return Ruleset(chains, sets)


class Drops:
    def __init__(self, table: Table) -> None:
        """Takes the table that has `rules`."""
        self.rules = watching_rules()
        self._table = table
        self._noted: set[_Flow] = set()  # at the last reading
        self._dropped: set[_Flow] = set()  # at the last two
        self._dropped_at: dict[_Flow, float] = {}  # when each last was, if that is recent
        self._retries: list[float] = []

    def __bool__(self) -> bool:
        return bool(self._noted)

    async def read(self) -> bool:
        """Returns whether other streams are dropped than before."""
        noted = set()
        for version, side in product(HEADERS, _KINDS):
            try:
                notes = await self._table.read(_notes(version, side))
            except OSError:  # The table is being loaded again, with empty sets.
                continue
            noted |= {_flow_of(each.key, version, side) for each in notes if each.packets >= LEAST_PACKETS}
        before, self._dropped, self._noted = self._dropped, noted & self._noted, noted
        now = time.monotonic()
        recent = {flow: at for flow, at in self._dropped_at.items() if now - at < RETRY_S}
        self._dropped_at = recent | dict.fromkeys(self._dropped, now)
        if new := next(iter(self._dropped - recent.keys()), None):
            log.warning("the firewall drops a stream's packets to %s (%s %s %s)", *new[:4])
            self._retries = self._retries[:1] + [now + each for each in EARLY_RETRIES_S]
        if self._retries and now >= self._retries[0]:
            del self._retries[0]
            await self.forget()
        return self._dropped != before

    async def forget(self) -> None:
        """Lets the streams try again."""
        for version, side in product(HEADERS, _KINDS) if self._dropped else ():
            await self._table.renew(_notes(version, side))

    def include(self, query: RouteQuery, kernel: Kernel) -> bool:
        """A stream that names no port, such as a gate's, cannot be told from what the firewall is meant to drop."""
        if not (self._dropped and (packets := query.packets) and (to := parse_address(query.to))):
            return False
        ports = zip(_SIDES, (packets.source_port, packets.destination_port), strict=True)
        flows = [_Flow(to, packets.protocol, side, port) for side, port in ports if port]
        if flows and self._dropped.issuperset(flows):
            return True
        source = parse_address((packets.source or "").removesuffix(f"/{to.max_prefixlen}"))
        if not (flows and source and query.previous_hop is None and (way := way_to(kernel, str(source)))):
            return False
        return flows[-1]._replace(source=source, interface=way) in self._dropped


def _notes(version: int, side: str) -> str:
    return f"dropped_{side}{version}"


def _flow_of(key: bytes, version: int, side: str) -> _Flow:
    """Each field of a key fills whole registers of four bytes."""
    size = 4 if version == 4 else 16
    to, protocol, port = ip_address(key[:size]), _PROTOCOLS.get(key[size]), int.from_bytes(key[size + 4 : size + 6])
    if side in _SIDES:
        return _Flow(to, protocol, side, port)
    interface = key[-16:].rstrip(b"\0").decode(errors="replace")
    return _Flow(to, protocol, "dport", port, ip_address(key[size + 8 : -16]), interface)
