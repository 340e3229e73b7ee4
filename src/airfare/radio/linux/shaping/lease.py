"""Makes the router of a relay that has died or hangs forward packets as a plain router does.

A relay's rules and queues outlive it, with the pace and the thins of its last moment, which may have been a deep fade.
Streams later cross such a router as one that runs no relay, so none of that may stay in force. The relay holds a
lease, which is an nftables element with a timeout. Once that runs out, every packet is put in the class that has no
limit, before any other rule of ours sees it. Those rules leave a packet of that class alone (`rules.UNLESS_OPEN`).
"""

from functools import lru_cache

from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.table import LEASE_MS
from airfare.radio.linux.shaping.classes import OPEN, class_id
from airfare.radio.linux.shaping.rules import HOOK_PRIORITY, NOT_OUR_CLASS, OPERATORS_CLASSES
from airfare.radio.linux.shaping.tickets import ticket_span

TABLE = "inet airfare_lease"
RENEW_S = 0.9  # So the lease runs out 3.1 to 4 s after the relay has stopped, and a stream stalls within 3 s.

SET = "lease"
LEASE = NamedSet(f"type nf_proto; flags timeout; timeout {LEASE_MS}ms;", {"ipv4": "", "ipv6": ""})


@lru_cache(maxsize=1)
def lease_rules(interfaces: tuple[str, ...], detoured: tuple[str, ...]) -> Ruleset:
    """An interface that has a queue of the operator's is `detoured`, and its packets keep their classes in that."""
    rules = [
        f"meta nfproto @{SET} accept",
        f"oifname @detoured meta priority {ticket_span(OPERATORS_CLASSES)} {NOT_OUR_CLASS} accept",
        f"oifname {MESH} meta priority set {class_id(OPEN)}",
    ]
    hooks = "forward", "postrouting"
    chains = {f"lapsed_{hook}": Chain(rules, f"{hook} priority {HOOK_PRIORITY - 2}") for hook in hooks}
    sets = {SET: LEASE, "detoured": NamedSet.of_interfaces(detoured)}
    return Ruleset.for_mesh(interfaces) | Ruleset(chains, sets)
