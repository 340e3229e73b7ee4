"""The HTB classes that one direction's groups and shares call for. Nothing here does any I/O.

    an interface ── a first hop ── a link ─┬─ streams of the API, which never wait here
                                           └─ a household, at its plan ─┬─ calls, sure of an equal share
                                                                        └─ bulk

Each group has its limit as its ceiling. HTB charges a packet to all its ancestors, even if it was sent on its own
class's rate. So whatever streams and calls send is taken from the households' turns at once, in the kernel.
"""

from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

from airfare.gate.numbers import Part, household_class, link_class, streams_class
from airfare.gate.shares import (
    BUSY_KBPS,
    LEAST_LEFT,
    SHORTEST_TURN,
    TURN_STEP,
    VOICE_KBPS,
    Group,
    Share,
    stepped,
)
from airfare.radio.linux.datapath.htb import TOP, FairQueue, Fifo, HtbClass, Leaf

UNLIMITED_KBPS = 30_000_000
LEAST_KBPS = 0.2  # the rate of a class that only borrows
FRAME_BYTES = 1514
TURN_BYTES = 4 * FRAME_BYTES  # HTB sends at least a frame in a turn, so a download's can be a quarter of this.
BURST_S = 0.008
CALL_BURST_S = 0.1  # for a key frame
QUEUE_S, LEAST_QUEUE_PACKETS, MOST_QUEUE_PACKETS = 0.05, 48, 1536  # An offloaded packet can make 45 frames.
LONGEST_QUEUE_S = 0.15  # under a ceiling from other relays' prices, which can be very low
LARGEST_CALL_KBPS = 5000
LEAST_BULK = 0.125  # of a turn, for the other traffic of a household whose UDP fills its share
BORROWED = 0.3  # of an equal share. UDP that fills its share gets so much by its turn, and the rest by its own rate.
FLOWS = 64
LINK_LEVELS = 6  # HTB has eight, and a household takes two.
RATE_STEP, LIMIT_STEP = 1.2, 1.005  # Rounding to these spares most classes a change at most steps.
FRESH_SHARE = 0.25  # A household that has lately used less than this much of an equal share, as for a page,
FRESH_TURNS = TURN_STEP**15  # has a turn that is about four times as long.


class Terms(NamedTuple):
    """All that a household's classes follow from."""

    number: int
    group: int
    ceiling_kbps: float
    weight: float
    has_bulk_class: bool = True
    has_calls_class: bool = True
    turn_share: float = FRESH_TURNS  # of its bulk traffic
    calls_kbps: float = VOICE_KBPS  # At less, a new call would run up a debt that HTB collects for up to a minute.
    queue_packets: int = 2 * LEAST_QUEUE_PACKETS
    bulk_kbps: float = UNLIMITED_KBPS
    calls_turn_share: float = 1


def wanted_classes(groups: Iterable[Group], shares: Iterable[Share]) -> dict[int, HtbClass]:
    parts = *map(group_classes, groups), *(household_classes(terms_of(share)) for share in shares)
    return {number: wanted for part in parts for number, wanted in part.items()}


def group_classes(group: Group) -> dict[int, HtbClass]:
    """A ceiling under what streams send would run up a debt, which HTB would collect from households for a minute."""
    kbps = max(group.own_portion * group.limit_kbps, (1 + LEAST_LEFT) * group.all_streams_kbps)
    parent = next((link_class(each.number) for each in group.path[1:] if not each.is_divided), TOP)
    return _group_classes(group.number, parent, stepped(min(kbps, UNLIMITED_KBPS), LIMIT_STEP))


def terms_of(share: Share) -> Terms:
    """Those of an idle household depend on nothing that changes."""
    group = share.group
    ceiling_kbps = min(share.ceiling_kbps, share.held_to_kbps, share.quoted_kbps)
    fixed = share.number, group.number, ceiling_kbps, share.weight, share.has_bulk_class, share.has_calls_class
    if not share.is_busy:
        return Terms(*fixed)
    turn_share, calls_turn_share, calls_kbps = share.download_turn, 1.0, float(VOICE_KBPS)
    equal_kbps = min(share.weight * group.equal_kbps, ceiling_kbps, UNLIMITED_KBPS)
    own_part = 1 - share.added_weight / share.weight  # A minimum's longer turn is lengthened no further.
    if not share.is_download and share.use_kbps < FRESH_SHARE * equal_kbps:
        turn_share = max(own_part * FRESH_TURNS, 1)
    if group.modest_turn > 1 and not share.appetite.wants_more:
        turn_share = max(turn_share, own_part * group.modest_turn)
        equal_kbps = min(max(equal_kbps, share.plain_kbps), ceiling_kbps)
    if share.is_tunnelling:
        calls_kbps = stepped(min(equal_kbps / 2, VOICE_KBPS), RATE_STEP)
    elif share.calls_kbps >= BUSY_KBPS:
        turn_share *= share.bulk_part
        # A flood that begins just after a cut would otherwise have the old share until the next step.
        most_kbps = max(min(each.limit_kbps for each in group.path), LARGEST_CALL_KBPS)
        sure_kbps = min(share.call_kbps, most_kbps, ceiling_kbps, UNLIMITED_KBPS)
        if share.is_filled_by_udp:
            # It may be a VPN beside a download. With a whole turn besides its own rate, it would take two shares.
            calls_kbps = stepped(sure_kbps - BORROWED * min(equal_kbps, sure_kbps), RATE_STEP)
            least_bulk = max(SHORTEST_TURN / group.turn_scale / share.weight, LEAST_BULK)
            turn_share = max(turn_share, LEAST_BULK)
            calls_turn_share = stepped(
                max(1 - calls_kbps / max(share.shared_kbps, sure_kbps) - least_bulk, 0.01), TURN_STEP
            )
        else:
            calls_kbps = stepped(sure_kbps, RATE_STEP)
    if (level_kbps := share.calls_level_kbps) < calls_kbps:
        calls_kbps = stepped(level_kbps, TURN_STEP)
    least = 1 if turn_share > 1 else 0.5  # TCP's first windows need room.
    packets = stepped(max(share.use_kbps * 125 * QUEUE_S / FRAME_BYTES / LEAST_QUEUE_PACKETS, least), 2)
    queue_packets = min(round(2 * packets * LEAST_QUEUE_PACKETS), MOST_QUEUE_PACKETS)
    bulk_kbps = min(share.quoted_download_kbps if share.is_download else share.quoted_kbps, UNLIMITED_KBPS)
    turn_share = group.turn_scale * stepped(max(turn_share, 0.01), TURN_STEP)
    return Terms(*fixed, turn_share, calls_kbps, queue_packets, bulk_kbps, group.turn_scale * calls_turn_share)


def household_classes(terms: Terms) -> dict[int, HtbClass]:
    whole, bulk, calls = (household_class(terms.number, part) for part in Part)
    turn_bytes, queue = terms.weight * TURN_BYTES, FairQueue(FLOWS, MOST_QUEUE_PACKETS, Fifo(terms.queue_packets))
    slow_packets = stepped(terms.bulk_kbps * 125 * LONGEST_QUEUE_S / FRAME_BYTES, 2)
    bulk_queue = FairQueue(FLOWS, MOST_QUEUE_PACKETS, Fifo(min(max(round(slow_packets), 4), terms.queue_packets)))
    calls_kbps = min(terms.calls_kbps, terms.ceiling_kbps)
    classes = {whole: _class(link_class(terms.group), LEAST_KBPS, min(terms.ceiling_kbps, UNLIMITED_KBPS))}
    if terms.has_bulk_class:
        classes[bulk] = _class(whole, LEAST_KBPS, terms.bulk_kbps, terms.turn_share * turn_bytes, bulk_queue)
    if terms.has_calls_class:
        classes[calls] = _class(
            whole, calls_kbps, UNLIMITED_KBPS, terms.calls_turn_share * turn_bytes, queue, CALL_BURST_S
        )
    return classes if len(classes) > 1 else {}


@lru_cache(4096)
def _group_classes(number: int, parent: int, kbps: float) -> dict[int, HtbClass]:
    """Only a class at the top lends, so that all the households under it take turns in one round."""
    streams = _class(link_class(number), UNLIMITED_KBPS, UNLIMITED_KBPS, leaf=Fifo(MOST_QUEUE_PACKETS))
    own = _class(parent, kbps if parent == TOP else LEAST_KBPS, kbps)
    return {link_class(number): own, streams_class(number): streams}


def _class(
    parent: int,
    kbps: float,
    most_kbps: float,
    turn_bytes: float = 0,
    leaf: Leaf | None = None,
    burst_s: float = BURST_S,
) -> HtbClass:
    burst = round(kbps * 125 * burst_s) + FRAME_BYTES if kbps > LEAST_KBPS else 1
    ceiling_burst = round(most_kbps * 125 * BURST_S) + FRAME_BYTES
    return HtbClass(parent, kbps, most_kbps, burst, ceiling_burst, 0, max(round(turn_bytes), FRAME_BYTES), leaf)
