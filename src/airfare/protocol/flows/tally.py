"""Describes a relay's flows to its radio and its guards, at a cost that follows the flows which have changed."""

from collections.abc import Callable
from operator import add, sub
from typing import NamedTuple

from airfare.protocol.flows.flow import Flow
from airfare.protocol.ports import Crossing
from airfare.protocol.transport.peer import Peer
from airfare.protocol.wire import Standing


class LinkSums(NamedTuple):
    """Of the flows that leave by one link. Rates are whole bits a second, so that no rounding error can build up."""

    sent_bps: int = 0
    seats_bps: int = 0  # the base layers of all but starts
    applying_bps: int = 0  # those of starts
    fragile: int = 0  # the number that do not borrow
    wanted_bps: int = 0  # with one more layer for each, where its cap allows that


NOTHING = LinkSums()


class Tally:
    def __init__(self, describe: Callable[[Flow], Crossing]) -> None:
        self._describe = describe
        self._crossings: dict[Flow, Crossing] = {}
        self._states: dict[Flow, tuple[int, int, Standing]] = {}  # all of a flow that counts here, and can change
        self._counted: dict[Flow, LinkSums] = {}
        self._sums: dict[tuple[Peer | None, int], LinkSums] = {}  # by next hop and channel
        self._to_describe: dict[Flow, None] = {}
        self._to_count: dict[Flow, None] = {}

    def on_changed(self, flow: Flow) -> None:
        if not flow.next_hop or flow.next_hop == flow.relay:
            return
        wish = flow.ask.wish
        if (state := (flow.layers, wish.top, wish.standing)) != self._states.get(flow):
            self._states[flow] = state
            self._to_describe[flow] = self._to_count[flow] = None

    def on_closed(self, flow: Flow) -> None:
        for flows in self._crossings, self._states, self._to_describe, self._to_count:
            flows.pop(flow, None)
        if flow in self._counted:
            self._replace(flow, self._counted.pop(flow), NOTHING)

    def crossings(self) -> list[Crossing]:
        """Returns them oldest first. One that has not changed is the same object as before."""
        for flow in self._to_describe:
            if (crossing := self._describe(flow)) != self._crossings.get(flow):
                self._crossings[flow] = crossing
        self._to_describe.clear()
        return list(self._crossings.values())

    def sums(self, peer: Peer, channel: int) -> LinkSums:
        for flow in self._to_count:
            if (new := _sums_of(flow)) != (old := self._counted.get(flow, NOTHING)):
                self._counted[flow] = new
                self._replace(flow, old, new)
        self._to_count.clear()
        return self._sums.get((peer, channel), NOTHING)

    def _replace(self, flow: Flow, old: LinkSums, new: LinkSums) -> None:
        link = flow.target, flow.channel
        sums = LinkSums._make(map(add, self._sums.pop(link, NOTHING), map(sub, new, old)))
        if sums != NOTHING:
            self._sums[link] = sums


def _sums_of(flow: Flow) -> LinkSums:
    terms = flow.terms
    base_bps, is_start = round(1000 * terms.rates[0]), flow.wish.standing is Standing.APPLYING
    sent_bps = round(1000 * terms.kbps(flow.layers))
    wanted_bps = round(1000 * terms.kbps(min(flow.layers + 1, flow.wish.top)))
    return LinkSums(sent_bps, 0 if is_start else base_bps, base_bps if is_start else 0, not terms.borrows, wanted_bps)
