"""The gate's nftables rules, which count what each household draws, and pick out its packets and its small ones.

They run just after the relay's, whose verdict they read in the packet's priority. They look at headers, sizes and
times, and at no content. They limit nobody, so they do no harm if they outlive their gate.

A household is counted only while its transfers are slow. Where the path has room, a page or a film's segment is over
within half a second. One that lasts longer has waited at a full fence or link, wherever that is, even beyond the last
relay. So a reading lists nobody who browses or watches on an idle path, and they get no stream.

A *pause* is a request that does not follow straight on from a long answer. A player makes one when it has rested with
a full buffer, and when it fetches something short, such as a segment of sound or a playlist. An endless download makes
no requests, and one in pieces makes each as the last piece ends. A video call never pauses either, but must not
be slowed as a download is. So each of its packets counts as a pause: any UDP but QUIC is taken for a call.
"""

import zlib
from collections.abc import Iterable, Mapping, Sequence
from ipaddress import ip_network
from itertools import chain
from typing import TypeAlias

from airfare.gate.settings import ListedPool, Pool
from airfare.model.marks import VOICE_MARK
from airfare.radio.linux.datapath.programs import braced
from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset, first_bytes
from airfare.radio.linux.kernel import Network
from airfare.radio.linux.shaping.ceilings import SMALL_BYTES
from airfare.radio.linux.shaping.classes import HOUSEHOLDS, SMALL, class_id, class_span
from airfare.radio.linux.shaping.rules import HEADERS, HOOK_PRIORITY, either_header, masked
from airfare.radio.linux.shaping.tickets import PRIVATE, TICKETS, give_ticket, ticket_id, ticket_span

SMALL_KBYTES_PER_S = 32  # for each household: room for two calls, and no way round its grant
VOICE_PER_S, ALL_VOICE_PER_S = 120, 1000  # packets, for a household and in all, since each takes a turn on the air
QUIC_PORT = 443  # its small packets are acknowledgements
REST_MS = 400  # a player with a full buffer waits this long between segments, and a download does not between pieces
SLOW_MS = 500  # A transfer is slow if it lasts this long without such a rest.
SHORT_ANSWER_BYTES = 64_000
QUIC_REQUEST_BYTES = 150  # a shorter packet is an acknowledgement
FORGET_MS = 30_000  # A household is counted for this long after a slow transfer, and its counters last as long again.
MAX_HOUSEHOLDS = 16_384  # that are counted at once, in all pools
FIB_TRIAL = Ruleset({"trial": Chain(["fib saddr oif exists accept"])})

Members: TypeAlias = Mapping[Pool, Sequence[str]]
"""The first addresses of the listed households' prefixes, by `ListedPool`."""


def halves_of(pools: Iterable[Pool], listed: Iterable[Pool]) -> dict[str, tuple[Pool, Pool]]:
    """Each pool, with each of its parts that has one version of IP, by the suffix of that part's sets and chains.

    The listed households come first, since they take the place of a pool's.
    """
    halves = {f"_v{ip_network(pool.prefix).version}_{pool.length}": (pool, pool) for pool in listed}
    return halves | {str(n): pair for n, pair in enumerate((pool, half) for pool in pools for half in pool.halves)}


def gate_rules(interfaces: Sequence[str], pools: Sequence[Pool], listed: Members, *, has_fib: bool) -> Ruleset:
    ruleset = Ruleset.for_mesh(interfaces)
    entering = [
        f"oifname != {MESH} accept",
        f"iifname {MESH} accept",
        f"meta priority != {ticket_span(TICKETS)} meta priority != {class_span(HOUSEHOLDS)} accept",
    ]
    for number, (pool, half) in halves_of(pools, listed).items():
        size = MAX_HOUSEHOLDS if pool in listed else MAX_HOUSEHOLDS // len(halves_of(pools, ()))
        if pool in listed:
            ruleset.sets[f"listed{number}"] = NamedSet.of(f"ipv{ip_network(pool.prefix).version}_addr", listed[pool])
        rules = _PoolRules(ruleset, number, half, size, has_fib=has_fib)
        entering.append(rules.add_all(pool))
    too_many = f"limit rate over {ALL_VOICE_PER_S}/second burst {ALL_VOICE_PER_S} packets accept"
    ruleset.chains["voice"] = Chain([too_many, *either_header(f"IP dscp set {VOICE_MARK}")])
    ruleset.chains["entering"] = Chain(entering, f"postrouting priority {HOOK_PRIORITY + 2}")
    return ruleset


def inner_sets(routed: Iterable[Network]) -> Ruleset:
    """The addresses that are not on the internet. Takes the public prefixes that are routed into the mesh."""
    inner = [*routed, *map(ip_network, chain(*PRIVATE.values()))]
    return Ruleset(sets={f"inner_v{version}": NamedSet.of_prefixes(version, inner) for version in HEADERS})


def local_sets(routed: Sequence[Network]) -> Ruleset:
    """Takes the prefixes that are routed to a LAN. They stand for the routes where nftables cannot look those up."""
    return Ruleset(sets={f"local_v{version}": NamedSet.of_prefixes(version, routed) for version in HEADERS})


class _PoolRules:
    """Adds one pool's chains and sets to a ruleset. In their names and rules, `#` stands for the pool's number."""

    def __init__(self, ruleset: Ruleset, number: str, pool: Pool, size: int, *, has_fib: bool) -> None:
        self._ruleset, self._number, self._pool, self._size = ruleset, number, pool, size
        self._has_fib = has_fib
        self._version = version = ip_network(pool.prefix).version
        self._header, self._side = HEADERS[version], "saddr" if pool.uploads_to else "daddr"
        self._household, self._sender = (masked(side, version, pool.length) for side in (self._side, "saddr"))

    def add_all(self, whole: Pool) -> str:
        """Returns the rule that leads to them. A household for which there is no room has a lane, and no stream."""
        household, rules = self._household, []
        self._add_small_packets()
        self._add_counting()
        if not self._pool.uploads_to:
            self._add_pauses()
        else:
            self._add_source_check()
            rules.append(f"iif != 0 {household} != @genuine# goto forged#")
        rate = f"{SMALL_KBYTES_PER_S} kbytes/second burst 1 bytes"  # With no burst, `nft` cannot read an element back.
        few = f"update @small# {{ {household} limit rate {rate} }}"
        ticket = self._add_tickets(whole) if whole.ipv6_prefix else give_ticket(household)
        self._chain(
            "pool",
            *rules,
            f"meta length <= {SMALL_BYTES} {few} goto hurry#",
            f"meta priority {ticket_span(TICKETS)} {ticket}",
            *([self._add_inner_traffic(ticket)] if self._pool.uploads_to else []),
            f"meta length > {SMALL_BYTES} goto timed#",  # A download's acknowledgements are no reason for a stream.
        )
        return f"{self._in_pool(self._side)} goto pool{self._number}"

    def _in_pool(self, side: str, operator: str = "==") -> str:
        if isinstance(self._pool, ListedPool):
            return f"{masked(side, self._version, self._pool.length)} {operator} @listed{self._number}"
        return f"{self._header} {side} {operator} {self._pool.prefix}"

    def _add_tickets(self, whole: Pool) -> str:
        """No hash is equal for a household's two prefixes, so these tickets are listed. Returns the statement."""
        first, block = zlib.crc32(whole.prefix.encode()), ip_network(self._pool.prefix)
        addresses = 2 ** (block.max_prefixlen - self._pool.length)  # of each household
        tickets = {
            str(block[place * addresses]): ticket_id(TICKETS[(first + place) % len(TICKETS)])
            for place in range(block.num_addresses // addresses)
        }
        self._ruleset.sets[f"tickets{self._number}"] = NamedSet(f"type ipv{self._version}_addr : classid;", tickets)
        return f"meta priority set {self._household} map @tickets#"

    def _add_inner_traffic(self, ticket: str) -> str:
        """A stream of uploads has the path to the internet, so what stays in the mesh keeps its lane."""
        header = self._header
        self._chain("inner", f"{ticket} {header} dscp set 0")
        return f"{header} daddr @inner_v{self._version} {header} daddr != {self._pool.uploads_to} goto inner#"

    def _add_small_packets(self) -> None:
        allowance = f"limit rate {VOICE_PER_S}/second burst {VOICE_PER_S} packets"
        self._sets(FORGET_MS, "small", "voice")
        self._chain(
            "hurry",
            f"meta priority set {class_id(SMALL)}",
            f"udp sport {QUIC_PORT} accept",
            f"udp dport {QUIC_PORT} accept",
            f"meta l4proto udp update @voice# {{ {self._household} {allowance} }} goto voice",
        )

    def _add_counting(self) -> None:
        """A household is in `drawing` during a transfer, and in `quick` for the first `SLOW_MS` of it."""
        household = self._household
        self._sets(FORGET_MS, "slowed", "drawn")
        self._sets(SLOW_MS, "quick")
        self._sets(REST_MS, "drawing")
        self._chain(
            "timed",
            f"{household} != @drawing# update @quick# {{ {household} }}",
            f"update @drawing# {{ {household} }} {household} != @quick# update @slowed# {{ {household} }}",
            f"{household} != @slowed# accept",
            f"update @drawn# {{ {household} counter }}",
            *([] if self._pool.uploads_to else ["goto answer#"]),
        )

    def _add_source_check(self) -> None:
        """A source is genuine if the route back to it leaves by the interface that it came by. Others share a lane."""
        leads_back = "fib saddr . iif oif exists" if self._has_fib else f"{self._header} saddr @local_v{self._version}"
        genuine = f"{self._header} saddr {self._pool.prefix} {leads_back}"
        self._sets(FORGET_MS, "genuine")
        self._chain("forged", f"meta priority {ticket_span(TICKETS)} meta priority set {ticket_id(TICKETS.start)}")
        self._chain(
            "arriving",
            f"iifname {MESH} accept",
            f"{genuine} update @genuine# {{ {self._sender} }}",
            hook=f"prerouting priority {HOOK_PRIORITY}",
        )

    def _add_pauses(self) -> None:
        """A household is in `long` while it receives a long answer, and in `heard` while its own packets pass here.

        If they take another way, its requests cannot be seen. Every packet then counts as a pause, so it is a film.
        """
        receiver, sender = self._household, self._sender
        mesh = braced(self._ruleset.sets[MESH.removeprefix("@")].elements)  # `fib` cannot look in a named set
        # No route leads back to a forged source, and nothing is being sent to it.
        is_idle = f"{sender} != @drawing# {sender} != @slowed#"
        is_forged = f"fib saddr oifname != {mesh}" if self._has_fib else is_idle
        beyond_short = f"update @answered# {{ {receiver} {first_bytes(SHORT_ANSWER_BYTES, over=True)} }}"
        self._sets(FORGET_MS, "answered", "heard", "paused")
        self._sets(REST_MS, "long")
        self._sets(FORGET_MS, "reached", value=f" : ipv{self._version}_addr")
        self._chain(
            "answer",
            f"add @reached# {{ {receiver} : {self._header} daddr }}",
            f"udp sport != {QUIC_PORT} update @paused# {{ {receiver} counter }}",
            f"{receiver} != @heard# update @paused# {{ {receiver} counter }}",
            f"{beyond_short} update @long# {{ {receiver} }}",
        )
        self._chain(
            "request",
            f"{sender} != @slowed# accept",
            f"{sender} != @long# update @paused# {{ {sender} counter }}",
            f"delete @long# {{ {sender} }}",
            f"delete @answered# {{ {sender} }}",
        )
        self._chain(
            "returning",
            f"meta nfproto != ipv{self._version} accept",
            f"{self._in_pool('saddr', '!=')} accept",
            f"{is_forged} accept",
            f"update @heard# {{ {sender} }}",
            "tcp flags & psh != 0 goto request#",
            f"udp dport {QUIC_PORT} meta length > {QUIC_REQUEST_BYTES} goto request#",
            hook=f"prerouting priority {HOOK_PRIORITY}",
        )

    def _chain(self, name: str, *rules: str, hook: str = "") -> None:
        number = self._number
        self._ruleset.chains[name + number] = Chain([rule.replace("#", number) for rule in rules], hook)

    def _sets(self, timeout_ms: int, *names: str, value: str = "") -> None:
        declaration = f"type ipv{self._version}_addr{value}; flags dynamic; timeout {timeout_ms}ms; size {self._size};"
        self._ruleset.sets.update({f"{name}{self._number}": NamedSet(declaration) for name in names})
