"""A head-end is the home's end of one path for one stream. It requests layers, and says how many may be sent.

The name is that of RSVP-TE. A head-end lasts until its session closes it.
"""

import math

from airfare.model.stream import QUIET_S, Cause, DeadEnd, Why
from airfare.protocol.allocation.policy import Policy
from airfare.protocol.clock import Alarm
from airfare.protocol.constants import ORPHAN_S, SLOW_DOWN_S
from airfare.protocol.flows.constants import (
    BREAK_CLEARS_S,
    BREAK_STANDS_S,
    DELAY_ERROR_S,
    HOPELESS_ROUTE_S,
    MAX_FLOWS,
    RECOVERED_ROUTE_S,
    SLOWEST_ROUTE_S,
    SLOWNESS_STANDS_S,
)
from airfare.protocol.flows.evidence import Lease
from airfare.protocol.flows.flow import Block
from airfare.protocol.flows.messages import FREE, Ask, Offer, Open, Route, Wish
from airfare.protocol.flows.promise import Source, steer
from airfare.protocol.flows.transit import Transit
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.wire import Obstacle, Standing, Terms, from_log_scale


def release_seats(transit: Transit, terms: Terms) -> None:
    """Frees the seats that a stream which has ended may have left beyond a break, so that no start waits for them.

    A relay drops an orphan when its stream comes through again, so this sends a flow that asks for no airtime down the
    path. The flow is closed once it has reached the end, or when the seats have expired anyway.
    """
    closing = Alarm(transit.peers.clock, lambda: transit.close(flow))

    def on_report(report: Offer | Route, _: Urgency) -> None:
        if isinstance(report, Route):
            closing.within(0)

    flow = transit.open(Open(0, 0, terms, ()), Ask(0, 0, 0, 0, Wish(Standing.APPLYING)), on_report)
    closing.within(ORPHAN_S)


class HeadEnd:
    def __init__(self, transit: Transit, terms: Terms, standing: Standing, policy: Policy, wake: Alarm) -> None:
        """`wake` fires when `confirm` and `send_ask` need to be called again."""
        self.offer: Offer | None = None
        self.path: tuple[str, ...] = ()  # the path on which the confirmed layers are reserved
        self.tail: str | None = None  # by which that goes on from its last relay
        self.gaps: tuple[str, ...] = ()  # see `Route`
        self.beyond: str | None = None  # likewise
        self.lost_at: str | None = None  # likewise
        self.block = Block()
        self._transit, self._peers, self._policy, self._wake = transit, transit.peers, policy, wake
        self._source = Source()
        self._price, self._choice = FREE, len(terms.rates)  # the sender's choice at the path's price
        self._want = self._top = 0  # that within its cap, and the most that the cap allows
        self._route: tuple[str, ...] = ()  # as last reported
        self._lease: Lease | None = None  # on that route
        self._is_closed = False
        self._is_start = standing is Standing.APPLYING
        self._is_hopeless = False  # whether its route is too slow even for a base layer
        self.opened_at = self._now
        self._found_at = self._now  # when its route was first reported
        self.blocked_at = self._now  # when the latest offer's obstacle was first reported
        self.moved_at = math.inf  # the earliest time at which the routing daemon may have left the path
        self.refusal: Cause | None = None  # the cause of the latest refusal, even if it has been withdrawn since
        self.too_slow: Cause | None = None  # why no start may take this route, whatever room it has
        # A home has no hop upstream, so the slots and serials of its own flow are 0.
        self._flow = transit.open(Open(0, 0, terms), Ask(0, 0, 0, 0, Wish(standing)), self._on_report)

    @property
    def confirmed(self) -> int:
        """The layers that are wanted, allowed and reserved on every hop, and so are granted."""
        return self._source.granted

    @property
    def stream(self) -> str:
        return self._flow.terms.name

    @property
    def hops(self) -> int:
        return len(self.path) - (self.tail is None)

    @property
    def standing(self) -> Standing:
        return self._flow.wish.standing

    @property
    def moved(self) -> bool:
        return bool(self.offer and self.offer.moved)

    @property
    def progress(self) -> tuple[bool, bool]:
        """Whether its flow has ever reached its destination, and whether it has left the home."""
        return bool(self._route), self._flow.target is not None

    @property
    def is_warned(self) -> bool:
        """Whether every guard of the path is known to have heard that the sender is leaving it."""
        return self.hops <= 1 or bool(self.offer and self.offer.warned)

    @property
    def break_clears_by(self) -> float:
        """When a transient break should have cleared. That takes one round trip to it, as its first report did."""
        return self.blocked_at + (self.blocked_at - self.opened_at) + BREAK_CLEARS_S

    def break_is_certain_at(self, last_moment: float) -> float:
        """When a break must be taken for real. A silence may be a burst of loss, so it has until the last moment."""
        if self._lease and self._has_only_lost_its_lease:
            return max(self._lease.ends_at + BREAK_STANDS_S, last_moment)
        cause = self.block.cause
        if cause is None or cause.next_hop is None:
            return self.blocked_at
        return max(self.blocked_at + (BREAK_STANDS_S if cause.why is Why.UNREACHABLE else 0), last_moment)

    def slowness_is_certain_at(self, last_moment: float) -> float:
        """When `too_slow` may refuse a start. An idle hop's last measurement may be old, or of a busy moment."""
        return min(self._found_at + SLOWNESS_STANDS_S, last_moment)

    @property
    def may_leave_a_seat(self) -> bool:
        """Whether the relays beyond a break may take its start for admitted, and it is worth a flow to tell them.

        That only saves other starts time, so a flood of starts toward a break may not fill the tables with such flows.
        """
        cause = self.block.cause
        return cause is not None and cause.why is Why.UNREACHABLE and len(self._transit) < MAX_FLOWS // 4

    @property
    def hops_to_obstacle(self) -> int:
        relay = self.block.cause.relay if self.block.cause else None
        return self._route.index(relay) if relay in self._route else 0

    @property
    def step_kbps(self) -> float:
        return self._flow.step_kbps

    @property
    def suspected_since(self) -> float:
        """The latest time as of which a sign of life from the home counts, so that no sender outlasts the lease."""
        return self._lease.ends_at - QUIET_S if self._lease else math.inf

    def confirm(self, top: int) -> None:
        """Takes in the latest offer. The sender may have at most `top` layers. With 0, only seats are kept."""
        offer, now = self.offer, self._now
        if not self.confirmed:
            self.path, self.tail = self._route, self._flow.tail
            route = self._flow.route
            self.gaps, self.beyond = (route.gaps, route.beyond) if route else ((), None)
        self.block = Block(offer.obstacle, offer.cause) if offer else Block()
        if self._has_only_lost_its_lease:
            why = Why.BUSY if self._is_start else Why.UNREACHABLE  # Only a reported break may refuse a start.
            self.block = Block(Obstacle.BROKEN, self.too_slow or Cause(why))
        if offer and offer.price != self._price:
            self._price = offer.price
            self._choice = self._policy.choose(self._flow.terms, from_log_scale(offer.price), self._choice)
        top = min(top, 1) if self.too_slow else top
        self._want, self._top = min(self._choice, top), top
        limit = 0 if offer is None or self.block.obstacle.stops_stream else min(offer.limit, self._want)
        reserved = offer.reserved if offer and not (offer.moved and not self.confirmed) else 0
        self._source = Source() if self._is_turned_down else steer(self._source, reserved, limit, now, SLOW_DOWN_S)
        if now < self._source.slowed_by:
            self._wake.by(self._source.slowed_by)

    def send_ask(
        self, standing: Standing, sending: bool = False, explain: bool = False, is_sated: bool = False
    ) -> None:
        """Tells the path what `confirm` has decided."""
        self._is_start = standing is Standing.APPLYING
        version = self.offer.version if self.offer else 0
        wish = Wish(standing, self._want, self._source.promise, sending, explain, self._top, is_sated)
        obstacle = Obstacle.BROKEN if self._has_only_lost_its_lease else Obstacle.NONE
        ask = Ask(0, 0, version, self._source.promise, wish, obstacle=obstacle)
        if ask != self._flow.ask:
            self._transit.ask(self._flow, ask)

    def close(self) -> None:
        """Closes the head-end. Its airtime is freed once the sender has had time to stop."""
        self._release_lease()
        self._is_closed = True
        delay = SLOW_DOWN_S if self._source.promise else 0
        Alarm(self._peers.clock, lambda: self._transit.close(self._flow)).within(delay)

    @property
    def _now(self) -> float:
        return self._peers.clock.now

    @property
    def _oldest_news_s(self) -> float:
        """How long an offer may have been on its way, if no hop is slower than the first."""
        return max(self.hops - 1, 0) * self._flow.target.timing.hop_s if self._flow.target else 0

    @property
    def _is_turned_down(self) -> bool:
        """Whether a zone has no room for our start after all. It sends nothing yet, so its layers go at once."""
        is_pending = self._is_start and self._flow.terms.may_be_turned_down
        return is_pending and Obstacle.NONE < self.block.obstacle < Obstacle.BROKEN

    @property
    def _has_only_lost_its_lease(self) -> bool:
        """Whether the route's lease has ended or is of no use, although no hop has reported a break."""
        is_reported = self.offer is not None and self.offer.obstacle is Obstacle.BROKEN
        return self._lease is not None and (self._lease.has_ended or self._is_hopeless) and not is_reported

    def _judge_delay(self, route: Route) -> None:
        """No cut could cross a slow route in time. So it takes no start, and gives admitted streams only their base.

        If not even a preemption could, they stall until the route is much quicker.
        """
        delay_s = route.delay_ms / 1000
        is_slow = delay_s > SLOWEST_ROUTE_S + DELAY_ERROR_S
        self.too_slow = Cause(Why.UNREACHABLE, route.path[-1], dead_end=DeadEnd.TOO_FAR) if is_slow else None
        self._is_hopeless = delay_s > (RECOVERED_ROUTE_S if self._is_hopeless else HOPELESS_ROUTE_S)

    def _release_lease(self) -> None:
        if self._lease:
            self._transit.pulses.release_lease(self._route[1:], self)
            self._lease = None

    def _on_report(self, report: Offer | Route, urgency: Urgency) -> None:
        match report:
            case Offer():
                if self.offer is None or report.obstacle is not self.offer.obstacle:
                    self.blocked_at = self._now
                if report.obstacle is Obstacle.REFUSED:
                    self.refusal = report.cause
                if report.moved:
                    self.moved_at = min(self.moved_at, self._now - self._oldest_news_s)
                self.offer = report
            case Route() if not self._is_closed:
                if report.path != self._route:
                    self._release_lease()
                    self._route, self._found_at = report.path, self._now
                    if onward := report.path[1:]:
                        self._lease = self._transit.pulses.hold_lease(onward, self, self._wake)
                self.lost_at = report.lost_at
                self._judge_delay(report)
        if urgency >= Urgency.URGENT:
            self._wake.hurry()
            if self.offer and self.offer.obstacle is Obstacle.PREEMPTED and self.confirmed:
                self._peers.clock.stops[self._wake] = None
        else:
            self._wake.within(0)
