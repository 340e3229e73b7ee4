"""The nftables chains by which the kernel gives each busy household a class of its own, which is called its lane.

The lanes are a hash table with open addressing. A packet's ticket names a few lanes, and its household takes the first
that nobody holds. It keeps that lane until it has been silent for a second. So a household has its own queue from its
first packet, and no program hears of it. The relay only adds lanes when half of them are held, which lets a quiet
rooftop start with few. Until then, a household that finds all of its lanes held shares the first.

A household that has just begun to draw, as for a page, is in a fresh lane, which has a longer turn.
"""

import sys
from collections.abc import Iterable, Mapping
from functools import lru_cache

from msgspec.structs import astuple

from airfare.model.marks import VOICE_MARK
from airfare.radio.linux.datapath.elements import Element
from airfare.radio.linux.datapath.htb import MAJOR
from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.shaping.classes import FRESH_LANES, LANES, SMALL, class_id, class_span
from airfare.radio.linux.shaping.pace import LaneCounts
from airfare.radio.linux.shaping.rules import HOOK_PRIORITY, either_header
from airfare.radio.linux.shaping.tickets import TICKETS, ticket_span
from airfare.radio.linux.shaping.tiers import SLOWER_TIERS, tier_mask

HELD = "held_lanes"
HOLD_MS = 1000
PROBES = 8  # With half of the lanes held, one household in 256 finds none free.
REST_MS = 2000  # A household that has been silent for this long is fresh when it draws again,
FRESH_MS = 1500  # and stays so for this long.
MAX_ELEMENTS = 65_535

CALL_BYTES, QUIC_PORT = 300, 443  # Small UDP is voice or DNS, unless it is QUIC's acknowledgements.
RTP_HEADERS_BYTES = 8 + 12  # with UDP's. A datagram that is no longer carries no voice
VOICE_PER_S, ALL_VOICE_PER_S = 120, 1000  # packets, for a household and in all, since each takes a turn on the air
CALLER_MS = 5000

_KINDS = FRESH_LANES, LANES  # in the order of `LaneCounts`


def grown(counts: LaneCounts, held: Iterable[Element]) -> LaneCounts:
    """Takes the elements of the set `HELD`. Lanes are never removed, since an idle one costs only 2 kB."""
    numbers = [int.from_bytes(each.key, sys.byteorder) & 0xFFFF for each in held]
    wanted = []
    for lanes, count in zip(_KINDS, astuple(counts), strict=True):
        busy = sum(number in lanes for number in numbers)
        wanted.append(min(4 * busy, len(lanes)) if busy >= count / 2 else count)
    return LaneCounts(*wanted)


@lru_cache(maxsize=1)
def lane_rules(counts: LaneCounts) -> Ruleset:
    ticketed = [
        f"meta priority != {ticket_span(TICKETS)} accept",
        f"iifname != {MESH} meta length <= {CALL_BYTES} udp length > {RTP_HEADERS_BYTES} jump call",
        f"meta priority {class_id(SMALL)} accept",
        "meta priority != @drawing update @fresh { meta priority }",
        "update @drawing { meta priority }",
        "meta priority @fresh goto fresh",
        "goto steady",
    ]
    chains = {
        "ticketed": Chain(ticketed, f"postrouting priority {HOOK_PRIORITY + 4}"),
        **_voice_chains(),
        **_dealing("fresh", FRESH_LANES[: counts.fresh]),
        **_dealing("steady", LANES[: counts.steady]),
    }
    drawing, fresh = (fleeting_set("type classid", timeout_ms) for timeout_ms in (REST_MS, FRESH_MS))
    by_hash = fleeting_set("typeof numgen inc mod 2", HOLD_MS)  # any 32-bit integer
    sets = {"drawing": drawing, "fresh": fresh, HELD: by_hash, "holders": by_hash}
    return Ruleset(chains, sets | {"callers": fleeting_set("type classid", CALLER_MS)})


def tier_rules(tiers: Mapping[bytes, int]) -> Ruleset:
    """Moves the packets for these MAC addresses to their tiers' lanes. It is a part of the table of `Receivers`."""
    verdicts = {mac.hex(":"): f"goto tier{tier}" for mac, tier in tiers.items()}
    lanes = class_span(range(FRESH_LANES.start, LANES.stop))
    chains = {
        f"tier{n}": Chain([f"meta priority {lanes} meta priority set meta priority ^ 0:{tier_mask(n):x}"])
        for n in SLOWER_TIERS
    }
    chains["sorting"] = Chain([f"meta priority {lanes} ether daddr vmap @sorted"])
    sets = {"sorted": NamedSet("type ether_addr : verdict; counter;", verdicts)}
    return Ruleset(chains, sets)


def _voice_chains() -> dict[str, Chain]:
    """A call that enters the mesh here takes the radios' voice queue, which does not wait behind aggregates."""
    allowance = f"limit rate {VOICE_PER_S}/second burst {VOICE_PER_S} packets"
    too_many = f"limit rate over {ALL_VOICE_PER_S}/second burst {ALL_VOICE_PER_S} packets return"
    quic = f"udp sport {QUIC_PORT} return", f"udp dport {QUIC_PORT} return"  # `nft` 1.0 merges two `!=` into one.
    marking = either_header(f"IP dscp set {VOICE_MARK}")
    return {
        "call": Chain([*quic, f"update @callers {{ meta priority {allowance} }} goto voice"]),
        "voice": Chain([too_many, *marking, f"meta priority set {class_id(SMALL)}"]),
    }


def _dealing(name: str, lanes: range) -> dict[str, Chain]:
    """`holders` says which of its lanes each household holds, by a hash of the ticket and the lane's place."""
    chains, returning, arriving = {}, [], []
    for probe in range(PROBES):
        lane = f"jhash meta priority mod {len(lanes)} seed {probe + 1} offset {MAJOR << 16 | lanes.start}"
        holder = f"jhash meta priority mod {2**32 - 1} seed {lanes.stop * PROBES + probe}"
        taking = [f"update @holders {{ {holder} }} update @{HELD} {{ {lane} }}", f"meta priority set {lane}"]
        chains[f"{name}{probe}"] = Chain(taking)
        returning.append(f"{holder} @holders goto {name}{probe}")
        arriving.append(f"{lane} != @{HELD} goto {name}{probe}")
    sharing = chains[f"{name}0"].rules[-1]  # It holds nothing, so it looks for a free lane with each packet.
    return chains | {name: Chain([*returning, *arriving, sharing])}


def fleeting_set(key: str, timeout_ms: int, size: int = MAX_ELEMENTS) -> NamedSet:
    return NamedSet(f"{key}; flags dynamic, timeout; timeout {timeout_ms}ms; size {size};")
