"""Opens paths whose airtime guards reserve."""

from collections.abc import Callable
from typing import Any

from airfare.model.stream import Stream, Version
from airfare.protocol.clock import Alarm
from airfare.protocol.guarding.transit import Transit
from airfare.protocol.old_core.head_end import HeadEnd, release_seats
from airfare.protocol.policy.buyer import Buyer, PriceGuide
from airfare.protocol.policy.deals.dealer import Claimant, Dealer
from airfare.protocol.policy.rules import Policy
from airfare.protocol.sessions.paths import Paths
from airfare.protocol.wire import Standing, Terms, stream_tag


class GuardedPaths(Paths):
    def __init__(self, transit: Transit, dealer: Dealer, policy: Policy, next_serial: Callable[[], Version]) -> None:
        self.peers, self._next_serial = transit.peers, next_serial
        self._pulses = transit.pulses  # type: ignore[assignment]
        self._flows, self._dealer, self._rules = transit, dealer, policy
        self._guide = PriceGuide()

    def open(self, stream: Stream, terms: Terms, standing: Standing, wake: Alarm) -> Any:
        claimant = Claimant(self._dealer, stream_tag(terms.home, terms.name), stream, self._next_serial, wake)
        buyer = Buyer(self._rules, terms, self._flows.first_hop(terms), self._guide, claimant, wake)
        return HeadEnd(self._flows, terms, standing, buyer, wake)

    def release(self, terms: Terms) -> None:
        release_seats(self._flows, terms)
