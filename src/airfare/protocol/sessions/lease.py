"""A home's end of one path for one stream: it bids, asks, and says how many layers may be sent."""

import math
from itertools import pairwise

from airfare.model.ladder import MAX_LAYERS
from airfare.model.stream import Cause, Why
from airfare.protocol.clock import Alarm
from airfare.protocol.constants import APPLY_S, DOUBT_S, HOP_S, MENDING_S, TURN_TRIPS, WANT_WORTH
from airfare.protocol.guarding.transit import Transit
from airfare.protocol.policy.deals.dealer import Claimant
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.wire import Ask, Forecast, Offer, Open, Outlook, Route, Terms, Trouble, Wish


class Lease:
    def __init__(
        self, transit: Transit, terms: Terms, admitted: bool, wake: Alarm, guess: int, claimant: Claimant
    ) -> None:
        """`wake` rings when it needs to be steered. A `guess` at the price lets it ask for its layer at once."""
        self._transit, self._terms, self._wake, self._claimant = transit, terms, wake, claimant
        self.opened_at = transit.clock.now
        self._broken_at = self.opened_at  # when the news of its latest break came
        self.offer: Offer | None = None
        self.path: tuple[str, ...] = ()
        self._outlook: Outlook | None = None
        self.confirmed = 0  # layers held on every hop
        self.rate = 0
        self._sent_until = -math.inf  # the sender may be above `rate` until then
        self._turn_s = 0.0  # for a start to hold the whole path, and hear of it
        self._too_late = False  # for that
        self._doubts: dict[tuple[str, str], float] = {}  # hops, and when each must have been cleared
        self._ask = Ask(0, 0, 0, 0, MAX_LAYERS, 0, Wish(admitted, False, 0, self._want(guess), guess))
        self._flow = transit.open(Open(0, 0, terms, ()), self._ask, self._on_report)

    @property
    def trouble(self) -> Trouble:
        return self.offer.trouble if self.offer else Trouble.NONE

    @property
    def cause(self) -> Cause | None:
        return self.offer.cause if self.offer else None

    @property
    def moved(self) -> bool:
        return bool(self.offer and self.offer.moved)

    @property
    def mended_by(self) -> float:
        """A passing break is cleared by a round trip to it, which takes no longer than its news took to come."""
        return self._broken_at + (self._broken_at - self.opened_at) + MENDING_S

    @property
    def doubted_since(self) -> float:
        """When the oldest doubt that still stands came; infinite if none does."""
        return min(self._doubts.values(), default=math.inf) - DOUBT_S + self._transit.peers.excused_s

    @property
    def doubted_too_long(self) -> bool:
        return self.doubted_since + DOUBT_S <= self._transit.clock.now + 1e-9

    def has_turn(self, by: float) -> bool:
        """A start that is still waiting when it could no longer be held `by` then stops asking.

        A turn that came so late would only keep the air from all that wait behind it.
        """
        if not (self.offer and self.offer.offer) or self.trouble:
            if self._transit.clock.now >= by - self._turn_s:
                self._too_late = True
            else:
                self._wake.by(by - self._turn_s)
            return False
        return not self._too_late

    def take_stock(self) -> None:
        """Takes in what the last offer confirms."""
        self._weigh_doubts()
        offer = self.offer
        if self.trouble >= Trouble.BROKEN:
            self.confirmed = 0
        elif offer and self.path and (self.confirmed or not offer.moved):
            self.confirmed = max(self.confirmed, offer.held)

    def steer(self, top: int, admitted: bool, saved: bool, curious: bool = False, leaving: bool = False) -> None:
        """Sets `rate`, to at most `top` layers, and tells the path."""
        old, offer, now = self._ask, self.offer, self._transit.clock.now
        bid, want, waits = old.wish.bid, min(top, old.wish.want), False
        advice = self._claimant.advise(self._outlook if offer else None, top, self.rate)
        if offer:
            bid = offer.price
            want = min(top, advice.want or max(self.rate, self._want(bid)))
            waits = offer.trouble >= Trouble.BROKEN or (self._too_late and not admitted)
            self.confirmed = min(self.confirmed, want, max(offer.offer, 1))
        rate = self.confirmed if saved else 0
        if rate < self.rate:
            self._sent_until = now + APPLY_S
        self.rate, ceiling = rate, self.confirmed
        if now < self._sent_until:
            rate, ceiling = max(rate, old.wish.rate), max(ceiling, old.ceiling)
            self._wake.by(self._sent_until)
        wish = Wish(admitted, waits, 0 if leaving else rate, want, bid, curious, saved, advice.dealt)
        self._ask = Ask(0, 0, offer.version if offer else 0, ceiling, MAX_LAYERS, 0, wish)
        if self._ask != old:
            self._flow.on_ask(self._ask)

    def close(self) -> None:
        """Its air is freed once the sender has had time to fall silent."""
        self._claimant.close()
        delay = APPLY_S if self._ask.wish.saved and self._ask.ceiling else 0
        Alarm(self._transit.clock, lambda: self._transit.close(self._flow)).within(delay)

    def _weigh_doubts(self) -> None:
        """A doubt that is not cleared in time is a break. Each hop's is timed apart, for they often overlap."""
        doubts, excused_s = self.offer.doubts if self.offer else 0, self._transit.peers.excused_s
        now = self._transit.clock.now - excused_s
        hops = [hop for n, hop in enumerate(pairwise(self.path)) if doubts >> n & 1] if doubts else []
        self._doubts = {hop: self._doubts.get(hop, now + DOUBT_S) for hop in hops}
        for hop, due in self._doubts.items():
            if now + 1e-9 < due:
                self._wake.by(due + excused_s)
            else:
                self._flow.suffer(Trouble.BROKEN, Cause(Why.UNREACHABLE, *hop))
                self._flow.update()

    def _want(self, bid: int) -> int:
        return max((n for n, slope in enumerate(self._terms.slopes, 2) if slope - bid >= WANT_WORTH), default=1)

    def _on_report(self, report: Offer | Route | Forecast, _: Urgency) -> None:
        if isinstance(report, Offer):
            if report.trouble is Trouble.BROKEN and self.trouble is not Trouble.BROKEN:
                self._broken_at = self._transit.clock.now
            self.offer = report
        elif isinstance(report, Forecast):
            self._outlook = report.outlook
        elif report.path != self.path:
            self.path, hops = report.path, max(len(report.path) - 1, 1)
            trip_s = min((self._transit.clock.now - self.opened_at) / hops, 2 * HOP_S)
            self._turn_s = (hops + TURN_TRIPS) * trip_s
        self._wake.within(0)
