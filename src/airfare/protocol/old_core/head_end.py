"""A head-end is the home's end of one path for one stream. It requests layers, and says how many may be sent.

The name is that of RSVP-TE. A head-end lasts until its session closes it.
"""

import math
from itertools import pairwise

from airfare.model.stream import QUIET_S, Cause, Why
from airfare.protocol.clock import Alarm
from airfare.protocol.constants import BREAK_CLEARS_S, BREAK_STANDS_S, MAX_FLOWS, ORPHAN_S, SLOW_DOWN_S, SUSPICION_S
from airfare.protocol.guarding.flow import Block, route_digest
from airfare.protocol.guarding.pulses import Lease
from airfare.protocol.guarding.transit import Transit
from airfare.protocol.kernel.hop import NO_REPORT, HopReport, PathSource, steer
from airfare.protocol.policy.buyer import Buyer
from airfare.protocol.policy.deals.pages import read_outlook
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.peers import Peers
from airfare.protocol.wire import Ask, Forecast, Key, Obstacle, Offer, Open, Outlook, Route, Standing, Terms, Wish


def confirmed(source: PathSource, offer: Offer | None, path: tuple[str, ...], want: int, now: float) -> PathSource:
    """The home's step: grants the layers that are wanted, that no hop forbids, and that are reserved on the whole path.

    Reservations do not count if they are on a route other than the known one, or if the route has moved while the
    stream was not sending.
    """
    if offer is None:
        return steer(source, NO_REPORT, 0, now, SLOW_DOWN_S)
    is_useless = offer.route != route_digest(path) or (offer.moved and not source.confirmed)
    report = NO_REPORT if is_useless else HopReport(offer.version, offer.reserved)
    allowed = 0 if offer.obstacle.stops_stream else offer.limit.layers
    return steer(source, report, min(want, allowed), now, SLOW_DOWN_S)


def release_seats(transit: Transit, terms: Terms) -> None:
    """Frees the seats that a stream which has ended may have left beyond a break, so that no start waits for them.

    A relay drops an orphan when its stream comes through again, so this sends a flow that asks for no airtime down the
    path. The flow is closed once it has reached the end, or when the seats have expired anyway.
    """
    closing = Alarm(transit.peers.clock, lambda: transit.close(flow))

    def on_report(report: Offer | Route | Forecast, _: Urgency) -> None:
        if isinstance(report, Route):
            closing.within(0)

    flow = transit.open(Open(0, 0, terms, ()), Ask(0, 0, 0, 0, Wish(Standing.APPLYING)), on_report)
    closing.within(ORPHAN_S)


class Suspicions:
    """The hops of a path whose receivers are late. Each is timed separately, because suspicions often overlap.

    Time in which this relay was not listening does not count, since the message that clears a suspicion may be waiting
    to be read. That allowance is limited, or a home that is paused repeatedly would keep its sender on a broken path.
    """

    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._began: dict[tuple[str, str], tuple[float, float]] = {}  # when, and `not_listening_s` by then

    def note(self, bits: int, path: tuple[str, ...]) -> None:
        if not (bits or self._began):
            return
        hops = [hop for n, hop in enumerate(pairwise(path)) if bits >> n & 1]
        self._began = {hop: self._began.get(hop, (self._peers.clock.now, self._peers.not_listening_s)) for hop in hops}

    @property
    def oldest(self) -> tuple[float, tuple[str, str]] | None:
        """The hop that has been under suspicion for longest, and the time from which that counts."""
        if not self._began:
            return None
        (began_at, not_listening_s), hop = min((began, hop) for hop, began in self._began.items())
        return began_at + min(self._peers.not_listening_s - not_listening_s, SUSPICION_S), hop


class HeadEnd:
    def __init__(self, transit: Transit, terms: Terms, standing: Standing, buyer: Buyer, wake: Alarm) -> None:
        """`wake` fires when `confirm` and `send_ask` need to be called again."""
        self.offer: Offer | None = None
        self.path: tuple[str, ...] = ()  # the path on which the confirmed layers are reserved
        self.block = Block()
        self._transit, self._peers, self._buyer, self._wake = transit, transit.peers, buyer, wake
        self._source = PathSource()
        self._route: tuple[str, ...] = ()  # as last reported
        self._forecasts: dict[Key, Forecast] = {}
        self._outlook: Outlook | None = None
        self._suspicions = Suspicions(transit.peers)
        self._lease: Lease | None = None  # on that route
        self._is_closed = False
        self.opened_at = self._now
        self.blocked_at = self._now  # when the latest offer's obstacle was first reported
        self.refusal: Cause | None = None  # the cause of the latest refusal, even if it has been withdrawn since
        # A home has no hop upstream, so the slots and serials of its own flow are 0.
        self._flow = transit.open(Open(0, 0, terms, ()), Ask(0, 0, 0, 0, buyer.wish(standing)), self._on_report)

    @property
    def confirmed(self) -> int:
        """The layers that are wanted, allowed and reserved on every hop, and so are granted."""
        return self._source.confirmed

    @property
    def stream(self) -> str:
        return self._flow.terms.name

    @property
    def suspects_a_hop(self) -> bool:
        return self._suspicions.oldest is not None

    @property
    def moved(self) -> bool:
        return bool(self.offer and self.offer.moved)

    @property
    def is_warned(self) -> bool:
        """Whether every guard of the path is known to have heard that the sender is leaving it."""
        return len(self.path) <= 2 or bool(self.offer and self.offer.warned)

    @property
    def break_clears_by(self) -> float:
        """When a transient break should have cleared. That takes one round trip to it, as its first report did."""
        return self.blocked_at + (self.blocked_at - self.opened_at) + BREAK_CLEARS_S

    def break_is_certain_at(self, last_moment: float) -> float:
        """When a break must be taken for real. A silence may be a burst of loss, so it has until the last moment."""
        if self._lease and self._has_only_lost_its_lease:
            return max(self._lease.ends_at + BREAK_STANDS_S, last_moment)
        cause = self.block.cause
        may_be_silence = cause is not None and cause.why is Why.UNREACHABLE and cause.next_hop is not None
        return max(self.blocked_at + BREAK_STANDS_S, last_moment) if may_be_silence else self.blocked_at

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
        """The time from which the sender counts the oldest suspicion, or infinity if there is none.

        It is never more than `SUSPICION_S` ago, so that a sender whose home is running leaves the verdict to the home.
        But a lease that is about to end counts as a suspicion too, so that no sender outlasts it if its home dies.
        """
        oldest = self._suspicions.oldest
        since = max(oldest[0], self._now - SUSPICION_S) if oldest else math.inf
        return min(since, self._lease.ends_at - QUIET_S) if self._lease else since

    def confirm(self, top: int) -> None:
        """Takes in the latest offer. The sender may have at most `top` layers. With 0, only seats are kept."""
        offer, now = self.offer, self._now
        if not self.confirmed:
            self.path = self._route
        self.block = self._break_by_suspicion() or (Block(offer.obstacle, offer.cause) if offer else Block())
        self._buyer.choose(offer, self._outlook, top, self.confirmed, self.path)
        want = 0 if self.block.obstacle is Obstacle.BROKEN else self._buyer.want
        self._source = PathSource() if self._is_turned_down else confirmed(self._source, offer, self.path, want, now)
        if now < self._source.slowed_by:
            self._wake.by(self._source.slowed_by)

    def send_ask(self, standing: Standing, sending: bool = False, explain: bool = False) -> None:
        """Tells the path what `confirm` has decided."""
        version = self.offer.version if self.offer else 0
        wish = self._buyer.wish(standing, sending, explain)
        obstacle = Obstacle.BROKEN if self._break_by_suspicion() else Obstacle.NONE
        ask = Ask(0, 0, version, self._source.ceiling, wish, obstacle=obstacle)
        if ask != self._flow.ask:
            self._transit.ask(self._flow, ask)

    def close(self) -> None:
        """Closes the head-end. Its airtime is freed once the sender has had time to stop."""
        self._buyer.close()
        self._release_lease()
        self._is_closed = True
        delay = SLOW_DOWN_S if self._source.ceiling else 0
        Alarm(self._peers.clock, lambda: self._transit.close(self._flow)).within(delay)

    @property
    def _now(self) -> float:
        return self._peers.clock.now

    @property
    def _is_turned_down(self) -> bool:
        """Whether a guard has no room for our start. Its reservations must go at once, or they may preempt a stream."""
        is_pending = self._flow.wish.standing is Standing.APPLYING and self._flow.terms.may_be_turned_down
        return is_pending and self.block.obstacle in (Obstacle.REFUSED, Obstacle.PREEMPTED)

    @property
    def _has_only_lost_its_lease(self) -> bool:
        """Whether the route's lease has ended, although no hop has reported a break."""
        is_reported = self.offer is not None and self.offer.obstacle is Obstacle.BROKEN
        return self._lease is not None and self._lease.has_ended and not is_reported

    def _break_by_suspicion(self) -> Block | None:
        """Returns a break if a suspicion has not been cleared in time, or the route's lease has ended.

        The suspecting hop reports a real break sooner, so this matters only if a second relay fails with that news. The
        home may then wait a whole timeout, as it must if that relay fails just before passing the suspicion on.
        """
        self._suspicions.note(self.offer.suspicions if self.offer else 0, self.path)
        if oldest := self._suspicions.oldest:
            since, hop = oldest
            due = since + self._peers.timing.silence_s
            if due <= self._now + 1e-9:
                return Block(Obstacle.BROKEN, Cause(Why.UNREACHABLE, *hop))
            self._wake.by(due)
        if self._has_only_lost_its_lease:
            return Block(Obstacle.BROKEN, Cause(Why.UNREACHABLE, *(oldest[1] if oldest else ())))
        return None

    def _release_lease(self) -> None:
        if self._lease:
            self._transit.pulses.release_lease(self._route[1:], self)
            self._lease = None

    def _on_report(self, report: Offer | Route | Forecast, urgency: Urgency) -> None:
        match report:
            case Offer():
                if self.offer is None or report.obstacle is not self.offer.obstacle:
                    self.blocked_at = self._now
                if report.obstacle is Obstacle.REFUSED:
                    self.refusal = report.cause
                self.offer = report
            case Forecast():
                self._forecasts[report.key] = report
                self._outlook = read_outlook(self._forecasts, report.slot, report.serial)
            case Route() if report.path != self._route and not self._is_closed:
                self._release_lease()
                self._route = report.path
                self._lease = self._transit.pulses.hold_lease(report.path[1:], self, self._wake)
        if urgency >= Urgency.URGENT:
            self._wake.hurry()
        else:
            self._wake.within(0)
