"""Lets the kernel free households by itself when their relay has died or hangs.

A relay's rules outlive it, with the pace and the ceilings of its last moment, which may have been a deep fade. So the
relay holds a lease, which is an nftables element with a timeout. Once that runs out, households' packets, films and
all traffic with no grant go to a class that has no limit. The streams that cross the relay have stalled by then.
"""

from functools import lru_cache

from airfare.model.marks import DEMOTED_MARKS, FILM_MARK
from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.table import LEASE_MS
from airfare.radio.linux.shaping.classes import (
    OPEN,
    SMALL,
    STREAMS,
    class_id,
    class_span,
)
from airfare.radio.linux.shaping.rules import HOOK_PRIORITY, either_header
from airfare.radio.linux.shaping.tickets import TICKETS, ticket_span

TABLE = "inet airfare_lease"
RENEW_S = 0.9  # So the lease runs out 3.1 to 4 s after the relay has stopped, and a stream stalls within 3 s.

SET = "lease"
LEASE = NamedSet(f"type nf_proto; flags timeout; timeout {LEASE_MS}ms;", {"ipv4": "", "ipv6": ""})


@lru_cache(maxsize=1)
def lease_rules(interfaces: tuple[str, ...]) -> Ruleset:
    freed = ticket_span(TICKETS), class_id(SMALL)
    rules = [f"meta nfproto @{SET} accept", f"oifname != {MESH} accept"]
    rules += [f"meta priority {classes} meta priority set {class_id(OPEN)}" for classes in freed]
    for mark in FILM_MARK, DEMOTED_MARKS[FILM_MARK]:
        rules += either_header(f"meta priority {class_span(STREAMS)} IP dscp {mark} meta priority set {class_id(OPEN)}")
    chains = {"lapsed": Chain(rules, f"postrouting priority {HOOK_PRIORITY + 3}")}
    return Ruleset.for_mesh(interfaces) | Ruleset(chains, {SET: LEASE})
