"""Carries a question about a silent neighbour to the relays around it, and their answers back.

An inquiry is flooded for a few hops, on every channel. A relay that is in touch with the silent one passes it only to
that one. Each answer goes back the way that the inquiry came. Nothing is acknowledged, since the asker asks again.
`linkstate/witnesses.py` has what is asked, and why.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random

from msgspec.structs import replace

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import ENOUGH_COPIES, FLOOD_JITTER_S, INQUIRY_HOPS, MAX_INQUIRIES, OWN_ANSWERS
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Inquiry, Testimony
from airfare.protocol.transport.peer import Peer, mostly_fast
from airfare.protocol.transport.peers import Peers


def has_fast_hops(peers: Peers) -> bool:
    return mostly_fast([peer for peer in peers if peer.reachable])


def _urgency(inquiry: Inquiry) -> Urgency:
    return Urgency.URGENT if inquiry.urgent else Urgency.PROMPT


def spread(peers: Peers, inquiry: Inquiry, may_flood: bool = True) -> None:
    silent = peers.by_name.get(inquiry.about)
    if silent and silent.reachable and not silent.late:
        silent.post([inquiry], _urgency(inquiry))
        silent.check_if_quiet()
    elif may_flood and (others := [peer for peer in peers if peer.reachable and peer.tag not in inquiry.via]):
        peers.send(others, (), [inquiry], _urgency(inquiry))


class Inquiries:
    """Answers and forwards the inquiries of other relays, and delivers the testimonies."""

    def __init__(
        self, peers: Peers, testify: Callable[[Inquiry], Testimony | None], on_answer: Callable[[Testimony], None]
    ) -> None:
        self._peers, self._testify, self._on_answer = peers, testify, on_answer
        self._copies: Counter[tuple[int, int]] = Counter()  # of the latest inquiries, by asker's epoch and number

    def on_inquiry(self, sender: Peer, inquiry: Inquiry) -> None:
        """The silent relay answers several copies, because the way back of the first may be the one that is broken."""
        if inquiry.epoch == self._peers.epoch or not sender.alive:
            return
        is_about_us = inquiry.about == self._peers.name
        if self._count(inquiry) > (OWN_ANSWERS if is_about_us else 1):
            return
        if testimony := self._testify(inquiry):
            sender.post([testimony], _urgency(inquiry))
        if is_about_us or len(inquiry.via) + 1 >= INQUIRY_HOPS:
            return
        onward = replace(inquiry, via=(*inquiry.via, sender.tag))
        if has_fast_hops(self._peers):
            jitter_s = Random(self._peers.tag ^ inquiry.epoch ^ inquiry.number).uniform(0, FLOOD_JITTER_S)
            Alarm(self._peers.clock, partial(self._spread_if_needed, onward)).within(jitter_s)
        else:
            spread(self._peers, onward)

    def on_testimony(self, testimony: Testimony) -> None:
        inquiry = testimony.inquiry
        if inquiry.epoch == self._peers.epoch:
            self._on_answer(testimony)
        elif inquiry.via and (peer := self._peers.by_tag.get(inquiry.via[-1])):
            peer.post([replace(testimony, inquiry=replace(inquiry, via=inquiry.via[:-1]))], _urgency(inquiry))

    def _count(self, inquiry: Inquiry) -> int:
        self._copies[inquiry.epoch, inquiry.number] += 1
        if len(self._copies) > MAX_INQUIRIES:
            del self._copies[next(iter(self._copies))]
        return self._copies[inquiry.epoch, inquiry.number]

    def _spread_if_needed(self, inquiry: Inquiry) -> None:
        spread(self._peers, inquiry, may_flood=self._copies[inquiry.epoch, inquiry.number] < ENOUGH_COPIES)
