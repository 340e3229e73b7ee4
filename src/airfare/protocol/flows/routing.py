"""Finds a flow's next hop. The routing daemon gives it, within the limits on a path."""

from typing import NamedTuple

from msgspec import UNSET, UnsetType

from airfare.model.stream import DeadEnd
from airfare.protocol.flows.messages import Open
from airfare.protocol.ports import Handover, NextHop, RouteQuery, Unconfirmed
from airfare.protocol.wire.packets import unpack


class Way(NamedTuple):
    next_hop: str | None
    dead_end: DeadEnd | UnsetType = UNSET  # why there is none
    beyond: str | None = None  # the router to which this relay, as the last, hands the packets
    is_unconfirmed: bool = False  # see `Unconfirmed`


def next_hop_of(opened: Open, relay: str, look_up: NextHop, max_hops: int) -> Way:
    terms, path = opened.terms, opened.path
    next_hop = look_up(RouteQuery(terms.to, path[-1] if path else None, unpack(terms.packets), needs_capacity=True))
    if isinstance(next_hop, Unconfirmed):
        return _way(opened, relay, next_hop.next_hop, max_hops)._replace(is_unconfirmed=True)
    return _way(opened, relay, next_hop, max_hops)


def _way(opened: Open, relay: str, next_hop: str | Handover | DeadEnd | None, max_hops: int) -> Way:
    terms, path = opened.terms, opened.path
    if isinstance(next_hop, Handover):
        return Way(relay, beyond=next_hop.way) if path else Way(None, DeadEnd.LOCAL)
    is_too_far = isinstance(next_hop, str) and len(path) >= max_hops
    is_last = is_too_far or next_hop in (DeadEnd.NO_RELAY, DeadEnd.NO_CAPACITY, DeadEnd.MULTIPATH)
    if terms.ends_early and is_last and path:
        return Way(relay)
    if not isinstance(next_hop, str):
        return Way(None, next_hop or UNSET)
    if next_hop == relay:
        return Way(relay) if path else Way(None, DeadEnd.LOCAL)
    if next_hop in path:
        return Way(None, DeadEnd.LOOP)
    return Way(None, DeadEnd.TOO_FAR) if is_too_far else Way(next_hop)
