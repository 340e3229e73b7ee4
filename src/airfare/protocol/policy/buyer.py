"""The interface between a home and policy. It chooses a sender's layers from the path price and the quality curve."""

import math
from collections import deque
from statistics import median_high

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import GUESSED_FROM, STEP_DOWN_S
from airfare.protocol.policy.deals.dealer import Claimant
from airfare.protocol.policy.rules import Policy
from airfare.protocol.wire import Offer, Outlook, Standing, Terms, Wish


class PriceGuide:
    """Recent path prices, by first hop.

    A new stream guesses its price from them, and so can ask for a layer at once.
    """

    def __init__(self) -> None:
        self._prices: dict[str | None, deque[int]] = {}

    def note(self, first_hop: str, price: int) -> None:
        self._prices.setdefault(first_hop, deque(maxlen=GUESSED_FROM)).append(price)

    def guess(self, first_hop: str | None, terms: Terms) -> int:
        """Returns the median recent price or, without any, the price at which a middle layer is just worth its cost."""
        return median_high(self._prices.get(first_hop) or terms.slopes or (0,))


class Buyer:
    """Chooses the layers that one stream wants on one path."""

    def __init__(
        self, policy: Policy, terms: Terms, first_hop: str | None, guide: PriceGuide, claimant: Claimant, wake: Alarm
    ) -> None:
        """`wake` rings when `choose` must be called again even though no update has arrived."""
        self._policy, self._terms, self._guide, self._claimant = policy, terms, guide, claimant
        self._path_price = guide.guess(first_hop, terms)
        self._dealt = 0
        self._wake = wake
        self._step_down_at = math.inf
        self.want = policy.choose(terms, self._path_price, 0)

    def choose(
        self, offer: Offer | None, outlook: Outlook | None, top: int, granted: int, path: tuple[str, ...]
    ) -> None:
        """Updates `want`. `granted` is the layers that the sender may send, which is `HeadEnd.confirmed`.

        On a steady path the choice of `Policy.choose` is ignored: the stream wants every layer that could fit, and a
        deal decides how many it gets.
        """
        if offer:
            if granted and offer.price != self._path_price:
                self._guide.note(path[1], offer.price)
            self._path_price = offer.price
        deal = self._claimant.advise(outlook if offer and not offer.obstacle else None, top, granted)
        chosen = self._delay_step_down(max(self._policy.choose(self._terms, self._path_price, granted), 1), granted)
        self.want = min(top, deal.want or chosen)
        self._dealt = deal.dealt

    def wish(self, standing: Standing, sending: bool = False, explain: bool = False) -> Wish:
        return Wish(standing, self.want, self._path_price, sending, explain, self._dealt)

    def close(self) -> None:
        self._claimant.close()

    def _delay_step_down(self, chosen: int, granted: int) -> int:
        """Delays a step down to see whether the price stays high, because prices spike briefly when groups change."""
        if chosen >= granted:
            self._step_down_at = math.inf
            return chosen
        now = self._wake.clock.now
        self._step_down_at = min(self._step_down_at, now + STEP_DOWN_S)
        if now >= self._step_down_at:
            return chosen
        self._wake.by(self._step_down_at)
        return granted
