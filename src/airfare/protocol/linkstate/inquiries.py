"""Carries an inquiry about a silent relay's links through other relays, and the replies back the same way.

An inquiry is flooded for a few hops, on every channel, until a way is known. Nothing is acknowledged, since the asker
asks again. `detours.py` has what is asked, and why.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random

from msgspec.structs import replace

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import ANSWERED_COPIES, ENOUGH_COPIES, FLOOD_JITTER_S, INQUIRY_HOPS, MAX_INQUIRIES
from airfare.protocol.linkstate.messages import Inquiry, Report
from airfare.protocol.transport.constants import STARVED_TURN_GAP_S
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.peer import Peer, mostly_fast
from airfare.protocol.transport.peers import Peers


def has_fast_hops(peers: Peers) -> bool:
    return mostly_fast([peer for peer in peers if peer.reachable])


def send_inquiry(peers: Peers, inquiry: Inquiry, may_flood: bool = True) -> None:
    """Sends it along its route, or else to everybody. Whoever passes it on gives it to the silent relay too.

    A flood spares the relays that are starved of processor time. They fall silent, which would cause more floods.
    An idle one does not tell us when it has recovered, so we ask it, for the next flood.
    """
    been = {inquiry.asker, *inquiry.via}
    if not inquiry.via:
        been.add(inquiry.about)  # It may still hear us, but its answer would not come back that way.
    if inquiry.route:
        _post(peers, inquiry.route[len(inquiry.via)], inquiry)
    elif not may_flood:
        _post(peers, inquiry.about, inquiry)
    else:
        onward = [peer for peer in peers if peer.reachable and peer.tag not in been]
        for peer in filter(_is_starved, onward):
            peer.check_if_quiet()
        if others := [peer for peer in onward if not _is_starved(peer)]:
            peers.send(others, (), [inquiry], Urgency(inquiry.urgency))


def send_report(peers: Peers, report: Report) -> None:
    _post(peers, report.via[report.left - 1] if report.left else report.asker, report)


def _is_starved(peer: Peer) -> bool:
    return peer.is_behind and peer.gap_s >= STARVED_TURN_GAP_S


def _post(peers: Peers, tag: int, part: Inquiry | Report) -> None:
    if (peer := peers.by_tag.get(tag)) and peer.reachable:
        peer.post([part], Urgency(part.urgency))


class Inquiries:
    """Forwards the inquiries and reports of other relays, and delivers those that are for us."""

    def __init__(
        self, peers: Peers, on_asked: Callable[[Inquiry, bool], None], on_reply: Callable[[Report], None]
    ) -> None:
        """`on_asked` is also told whether this is the inquiry's first copy."""
        self._peers, self._on_asked, self._on_reply = peers, on_asked, on_reply
        self._copies: Counter[tuple[int, int]] = Counter()  # of the latest floods, by asker's address and number

    def on_inquiry(self, sender: Peer, inquiry: Inquiry) -> None:
        """Several copies of a flood are answered, because the way back of the first may be broken."""
        peers, hops = self._peers, len(inquiry.via) + 1
        if inquiry.asker == peers.tag or not sender.alive:
            return
        onward = replace(inquiry, via=(*inquiry.via, peers.tag))
        if inquiry.route:
            if inquiry.route[hops - 1 :] == (peers.tag,):
                self._on_asked(inquiry, True)
            elif inquiry.route[hops - 1 : hops] == (peers.tag,):
                send_inquiry(peers, onward)
            return
        copies = self._count(inquiry)
        if copies <= ANSWERED_COPIES:
            self._on_asked(inquiry, copies == 1)
        if copies > 1 or inquiry.about == peers.tag or hops > INQUIRY_HOPS:
            return
        if has_fast_hops(peers):
            jitter_s = Random(peers.tag ^ inquiry.address ^ inquiry.number).uniform(0, FLOOD_JITTER_S)
            Alarm(peers.clock, partial(self._flood_on, onward)).within(jitter_s)
        else:
            self._flood_on(onward)

    def on_report(self, report: Report) -> None:
        if report.left:
            send_report(self._peers, replace(report, left=min(report.left, len(report.via) + 1) - 1))
        elif report.asker == self._peers.tag:
            self._on_reply(report)

    def _count(self, inquiry: Inquiry) -> int:
        self._copies[inquiry.address, inquiry.number] += 1
        if len(self._copies) > MAX_INQUIRIES:
            del self._copies[next(iter(self._copies))]
        return self._copies[inquiry.address, inquiry.number]

    def _flood_on(self, inquiry: Inquiry) -> None:
        is_needed = self._copies[inquiry.address, inquiry.number] < ENOUGH_COPIES
        send_inquiry(self._peers, inquiry, may_flood=is_needed and len(inquiry.via) < INQUIRY_HOPS)
