"""Finds a flow's next hop. The routing daemon gives it, within the limits on a path."""

from msgspec import UNSET, UnsetType

from airfare.model.stream import TOKEN_KBPS, DeadEnd
from airfare.protocol.flows.messages import Open
from airfare.protocol.ports import NextHop, RouteQuery
from airfare.protocol.wire.packets import unpack


def next_hop_of(opened: Open, relay: str, look_up: NextHop, max_hops: int) -> tuple[str | None, DeadEnd | UnsetType]:
    """Returns the flow's next hop from this relay, or else why it has none."""
    terms, path = opened.terms, opened.path
    needs_capacity = not (terms.borrows and terms.rates[0] <= TOKEN_KBPS)
    next_hop = look_up(RouteQuery(terms.to, path[-1] if path else None, unpack(terms.packets), needs_capacity))
    is_too_far = isinstance(next_hop, str) and len(path) >= max_hops
    is_last = is_too_far or next_hop in (DeadEnd.NO_RELAY, DeadEnd.NO_CAPACITY, DeadEnd.MULTIPATH)
    if terms.ends_early and is_last and path:
        return relay, UNSET
    if not isinstance(next_hop, str):
        return None, next_hop or UNSET
    if next_hop == relay:
        return (next_hop, UNSET) if path else (None, DeadEnd.LOCAL)
    if next_hop in path:
        return None, DeadEnd.LOOP
    return (None, DeadEnd.TOO_FAR) if is_too_far else (next_hop, UNSET)
