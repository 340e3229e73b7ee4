"""A home's seam with policy: how many layers a sender wants, from its path's price and its own quality curve."""

import math
from collections import deque
from statistics import median_high

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import GUESSED_FROM, STEP_DOWN_S
from airfare.protocol.policy.deals.dealer import Claimant
from airfare.protocol.policy.rules import Policy
from airfare.protocol.wire import Offer, Outlook, Standing, Terms, Wish


class PriceGuide:
    """What paths have lately cost, by their first hop. With a guess, a new stream can ask for its layer at once."""

    def __init__(self) -> None:
        self._prices: dict[str | None, deque[int]] = {}

    def note(self, first_hop: str, price: int) -> None:
        self._prices.setdefault(first_hop, deque(maxlen=GUESSED_FROM)).append(price)

    def guess(self, first_hop: str | None, terms: Terms) -> int:
        """With nothing to go by, the price at which a middle layer is just worth having."""
        return median_high(self._prices.get(first_hop) or terms.slopes or (0,))


class Buyer:
    """One stream, on one path."""

    def __init__(
        self, policy: Policy, terms: Terms, first_hop: str | None, guide: PriceGuide, claimant: Claimant, wake: Alarm
    ) -> None:
        """`wake` rings when it is time to `choose` again, though nothing new has come."""
        self._policy, self._terms, self._guide, self._claimant = policy, terms, guide, claimant
        self._path_price = guide.guess(first_hop, terms)
        self._dealt = 0
        self._wake = wake
        self._step_down_at = math.inf
        self.want = policy.choose(terms, self._path_price, 0)

    def choose(
        self, offer: Offer | None, outlook: Outlook | None, top: int, reserved: int, path: tuple[str, ...]
    ) -> None:
        """On a steady path it wants all that is in reach, and leaves the choice to a deal."""
        if offer:
            if reserved and offer.price != self._path_price:
                self._guide.note(path[1], offer.price)
            self._path_price = offer.price
        deal = self._claimant.advise(outlook if offer and not offer.obstacle else None, top, reserved)
        chosen = self._after_waiting(max(self._policy.choose(self._terms, self._path_price, reserved), 1), reserved)
        self.want = min(top, deal.want or chosen)
        self._dealt = deal.dealt

    def wish(self, standing: Standing, sending: bool = False, explain: bool = False) -> Wish:
        return Wish(standing, self.want, self._path_price, sending, explain, self._dealt)

    def close(self) -> None:
        self._claimant.close()

    def _after_waiting(self, chosen: int, reserved: int) -> int:
        """A step down waits to see whether the price stays high, since prices leap briefly when groups change."""
        if chosen >= reserved:
            self._step_down_at = math.inf
            return chosen
        now = self._wake.clock.now
        self._step_down_at = min(self._step_down_at, now + STEP_DOWN_S)
        if now >= self._step_down_at:
            return chosen
        self._wake.by(self._step_down_at)
        return reserved
