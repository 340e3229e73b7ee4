"""The nftables chains that put base layers ahead of the others in a radio's own queue.

That queue is beyond our classes, and only a packet's mark has a say there. So while it overflows, upper layers cross
that one hop under background marks, and the next relay gives them back their own.
"""

from collections.abc import Mapping
from functools import lru_cache

from airfare.model.marks import DEMOTED_MARKS
from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.shaping.rules import HOOK_PRIORITY, UNLESS_OPEN, either_header

TABLE = "inet airfare_demotion"


@lru_cache(maxsize=1)
def demotion(interfaces: tuple[str, ...], congested: frozenset[str]) -> Ruleset:
    restored = {demoted: mark for mark, demoted in DEMOTED_MARKS.items()}
    chains = {
        "prerouting": _remarking("prerouting", f"iifname != {MESH}", restored),
        "postrouting": _remarking("postrouting", "oifname != @congested", DEMOTED_MARKS),
    }
    return Ruleset.for_mesh(interfaces) | Ruleset(chains, {"congested": NamedSet.of_interfaces(congested)})


def _remarking(hook: str, exempt: str, marks: Mapping[int, int]) -> Chain:
    """It comes after the classifier, which knows only the layers' own marks."""
    rules = (rule for old, new in marks.items() for rule in either_header(f"IP dscp {old} IP dscp set {new}"))
    return Chain([f"{exempt} accept", UNLESS_OPEN, *rules], f"{hook} priority {HOOK_PRIORITY + 1}")
