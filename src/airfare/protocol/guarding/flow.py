"""One stream at one relay: asks go downstream, offers come back, and a reported hold falls only when told to."""

import math
from collections import deque
from collections.abc import Callable
from itertools import pairwise
from typing import TYPE_CHECKING

from airfare.model.ladder import MAX_LAYERS
from airfare.model.stream import MAX_HOPS, Cause, Why
from airfare.protocol.constants import BID_SPREAD_S, MAX_TOLL, PRICE_STEP, SPREAD_S
from airfare.protocol.guarding.admission import outranks_any
from airfare.protocol.policy.deals.calm import END_OF_PATH, join
from airfare.protocol.ports import Thin
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.peers import Peer
from airfare.protocol.wire import (
    Ask,
    Forecast,
    Kind,
    Offer,
    Open,
    Outlook,
    Route,
    Row,
    Seat,
    Topic,
    Trouble,
    scaled,
    unscaled,
)

if TYPE_CHECKING:
    from airfare.protocol.guarding.guard import Guard
    from airfare.protocol.guarding.holds import OwnLink
    from airfare.protocol.guarding.transit import Transit

Upstream = Callable[[Offer | Route | Forecast, Urgency], None]

FREE = scaled(0)


class Flow:
    def __init__(self, transit: "Transit", opened: Open, ask: Ask, upstream: Upstream) -> None:
        self.transit, self.opened, self.terms, self.ask, self._upstream = transit, opened, opened.terms, ask, upstream
        self.next_hop: str | None = None
        self.guard: Guard | None = None
        self.link: OwnLink | None = None
        self.slot = self.serial = 0  # on that link
        self.hold = 0
        self.promised = 0  # the most that the hop upstream may be counting on
        self.offer = MAX_LAYERS
        self.cut = MAX_LAYERS  # the offer stays at or under this until the sender is known to be there
        self.trouble = Trouble.NONE
        self.cause: Cause | None = None  # of the trouble, or for a curious home
        self.moved = False
        self.blocker = 0  # the group that limits the offer
        self.outlook: Outlook | None = None  # of this link's groups
        self._outlook_below: Outlook | None = None
        self._outlook_reported: Outlook | None = None
        self.changed = False  # since its last update
        self.below: Offer | None = None
        self.report: Offer | None = None
        self._version = ask.version + 1  # so that no ask made of an earlier flow answers it
        self._onward: Ask | None = None
        self._vouched = True  # the destination has been heard from since the base layer was asked for
        self._pledged = False
        self._max_toll = MAX_TOLL * unscaled(max(self.terms.slopes, default=0))
        self._thinned: int | None = None
        self._rows: deque[tuple[float, Row]] = deque()  # that a rival may still believe, and when each came out

    @property
    def hops(self) -> int:
        """From its home."""
        return len(self.opened.path)

    @property
    def arrived(self) -> bool:
        return self.next_hop == self.transit.name

    @property
    def last(self) -> bool:
        """Nobody further on has a say."""
        return self.link is None or self.next_hop == self.terms.to

    @property
    def least(self) -> tuple[int, int]:
        """The least offer on the whole path, and the group that makes it."""
        before, below = self._least_so_far(), self.below
        return (below.offer, below.blocker) if below and below.offer <= before[0] else before

    @property
    def asked(self) -> int:
        """A start waits for its turn at every hop that knows it has none, unless all of them hold it already."""
        wish, least = self.ask.wish, self.least[0]
        if wish.admitted or (self._pledged and self.ask.backed):
            least = max(least, 1)
        return 0 if self.trouble or wish.waits else min(wish.want, least)

    @property
    def goal(self) -> int:
        return min(self.asked, self.offer)

    def lay(self, guard: "Guard", peer: Peer, slot: int, serial: int) -> None:
        link = guard.link_to(peer)
        self.guard, self.link, self.slot, self.serial = guard, link, slot, serial
        link.flows[self.slot] = self
        guard.linkstate.publish(Seat(link.id, self.slot, serial, self.terms))
        if not self.last:
            opened = Open(self.slot, serial, self.terms, (*self.opened.path, self.transit.name))
            link.peer.lane(Topic.FLOWS).feed.put(opened, Urgency.PROMPT)

    def begin(self) -> None:
        if self.arrived:
            self.hold, self.outlook = MAX_LAYERS, END_OF_PATH
            self._route(())
        elif self.link and self.last:
            self._route((self.terms.to,))
            self._await_word()
        self.check()
        self.update()

    def close(self) -> None:
        self.thin(None)
        if self.guard and self.link:
            self.set_hold(0)
            del self.link.flows[self.slot]
            self.link.peer.on_word.pop(self._vouch, None)
            for kind in (Kind.OPEN, Kind.ASK):
                self.link.peer.lane(Topic.FLOWS).feed.drop((kind, 0, self.slot), Urgency.SOON)
            self.guard.linkstate.withdraw((kind, self.link.id, self.slot) for kind in (Kind.ROW, Kind.SEAT))
            self.guard.release(self.link)

    def on_ask(self, ask: Ask) -> None:
        old, wish, self.ask = self.ask.wish, ask.wish, ask
        if old.waits and not wish.waits:
            self._await_word()
        if not (wish.curious or self.trouble):
            self.cause = None
        if wish.admitted and self.trouble is Trouble.FULL:
            self.trouble, self.cause = Trouble.NONE, None
        if self.guard and wish.curious != old.curious:
            self.guard.rush()
        self._release()
        self.check()
        self.update()

    def on_below(self, offer: Offer | None, route: Route | None, forecast: Forecast | None) -> None:
        """A dead end sends no route, so an offer that tells of one counts without it, as do those that follow."""
        if offer and offer.flow != self.serial:
            offer = None
        if offer and route and route.flow == self.serial:
            self._route(route.path[:MAX_HOPS])
        elif offer and not (offer.trouble or offer.moved or self.below):
            offer = None
        if self.below and not offer:
            self.fail()
            self.check()
        self.below, self._outlook_below = offer, forecast.outlook if forecast and forecast.flow == self.serial else None
        self.update()

    def check(self) -> None:
        """A break voids every confirmation, so it is reported until the sender is known to be silent."""
        if not (self.arrived or (self.link and self.link.works)) or self.ask.ceiling > self.hold:
            self.fail()
        elif self.trouble is Trouble.BROKEN and self.ask.wish.waits and not self.promised:
            self.trouble, self.cause = Trouble.NONE, None

    def fail(self) -> None:
        self.suffer(Trouble.BROKEN, Cause(Why.UNREACHABLE, self.transit.name, self.next_hop))

    def suffer(self, trouble: Trouble, cause: Cause) -> None:
        if trouble > self.trouble:
            self.trouble, self.cause, self.changed = trouble, cause, True

    def explain(self, cause: Cause) -> None:
        self.cause, self.changed = cause, True

    def set_hold(self, layers: int) -> None:
        assert self.link
        self.link.held += self.terms.kbps(layers) - self.terms.kbps(self.hold)
        self.hold, self.changed = layers, True

    def expect(self, outlook: Outlook | None) -> None:
        if outlook != self.outlook:
            self.outlook, self.changed = outlook, True

    def limit_to(self, layers: int, blocker: int) -> None:
        """An offer of nothing tells a start to wait, and takes back no base layer."""
        if (layers, blocker) != (self.offer, self.blocker):
            self.offer, self.blocker, self.changed = layers, blocker, True
            if layers:
                self.cut_to(layers, thin=False)

    def cut_to(self, layers: int, thin: bool) -> None:
        """Only a stream that is known to be running on this path is thinned to nothing."""
        if layers < self.hold or not layers:
            self.cut, self.changed = min(self.cut, layers), True
            most = self.cut if self.ask.wish.rate else max(self.cut, 1)
            if thin and most < self.promised:
                self.thin(most)

    def doubt(self, layer: int, bid: int) -> float:
        """How much less than at `bid` a rival may believe a layer to be worth. It may not know of a new one at all."""
        self._expire_rows()
        spread_at = self.transit.clock.now - SPREAD_S
        if any(row.kept < layer <= self.hold and until > spread_at for (_, row), (until, _) in pairwise(self._rows)):
            return math.inf
        return max(row.bid for _, row in self._rows) - bid

    def _expire_rows(self) -> None:
        while len(self._rows) > 1 and self._rows[1][0] <= self.transit.clock.now - BID_SPREAD_S:
            self._rows.popleft()

    def update(self) -> None:
        """Tells rivals and the hops on either side whatever has changed."""
        self._release()
        self._pledged = self.hold > 0 and (self._pledged or self._can_pledge())
        self._report()
        self._publish()
        if self.link and not self.last:
            self._pass_on(self.link.peer)
        self.changed = False

    def _release(self) -> None:
        """Lets go of what the hop upstream is known not to count on."""
        if self.ask.version == self._version:
            self.promised = max(self.ask.ceiling, self.report.held if self.report else 0)
        if self.guard and (needed := max(self.promised, self.asked)) < self.hold:
            self.set_hold(needed)
            self.guard.rush()
        if self.promised <= self.cut < MAX_LAYERS:
            self.offer, self.cut = min(self.offer, self.cut), MAX_LAYERS
            self.thin(None)

    def _least_so_far(self) -> tuple[int, int]:
        own = min(self.offer, self.cut)
        return (own, self.blocker) if own <= self.ask.offer else (self.ask.offer, self.ask.blocker)

    def _publish(self) -> None:
        if not (self.guard and self.link):
            return
        wish, old = self.ask.wish, self._rows[-1][1] if self._rows else None
        demand = min(self.hold, self.cut), self.asked, wish.want, wish.bid, self.least[1]
        row = Row(self.link.id, self.slot, self.serial, wish.admitted, *demand, self._pledged, wish.saved, wish.dealt)
        if row != old:
            self._rows.append((self.transit.clock.now, row))
            self._expire_rows()
            self.guard.linkstate.publish(row)
        if not old or (old.ask, old.admitted, old.saved) != (row.ask, row.admitted, row.saved):
            self.guard.rush()

    def _pass_on(self, peer: Peer) -> None:
        version, wish = self.below.version if self.below else 0, self.ask.wish
        backed = wish.admitted or (self.ask.backed and min(self.hold, self.asked) > 0)
        ask = Ask(self.slot, self.serial, version, self.promised, *self._least_so_far(), wish, backed)
        if ask != self._onward:
            urgency, self._onward = _urgency_of(self._onward, ask, self.below.offer if self.below else MAX_LAYERS), ask
            peer.lane(Topic.FLOWS).feed.put(ask, urgency)

    def _report(self) -> None:
        report = self._sum_up()
        if report and report != self.report:
            urgency, self.report = self._urgency(report), report
            self._version, self.promised = report.version, max(self.promised, report.held)
            self._upstream(report, urgency)
        outlook = join(self.outlook, END_OF_PATH if self.last else self._outlook_below)
        if outlook != self._outlook_reported:
            self._outlook_reported = outlook
            self._upstream(Forecast(self.opened.slot, self.opened.flow, outlook), Urgency.SOON)

    def _can_pledge(self) -> bool:
        """Once confirmed, a start may be admitted at any moment, so in a fade others would have to go for its sake."""
        link, held_on = self.link, self._vouched if self.last else self.below and self.below.held
        if self.ask.wish.admitted or not held_on or (link and link.crowded):
            return False
        return self.ask.backed or not (link and any(outranks_any(each.links, self.terms.rank) for each in link.crowds))

    def _sum_up(self) -> Offer | None:
        below, old = self.below, self.report
        offer, trouble, moved, cause = min(self.offer, self.cut), self.trouble, self.moved, self.cause
        if not (self.last or below) or (self.link and not self.link.sighted):
            if not (trouble or moved or old or (below and below.trouble)):
                return None
            below = below or Offer(0, 0, 0, 0, MAX_LAYERS, 0, FREE, Trouble.NONE, False, None)
        price = self.link.price + min(self.link.toll, self._max_toll) if self.link else 0.0
        sure = self._pledged or (self.ask.wish.admitted and self._vouched)
        held, blocker = min(self.hold, self.asked) if sure else 0, self.blocker
        if below:
            blocker = below.blocker if below.offer <= offer else blocker
            if below.trouble > trouble or (not trouble and _tighter(below, offer, cause)):
                cause = below.cause
            held, offer = min(held, below.held), min(offer, below.offer)
            price, trouble, moved = price + unscaled(below.price), max(trouble, below.trouble), moved or below.moved
        version = self._version + bool(old and held < old.held)
        code = old.price if old and abs(scaled(price) - old.price) < PRICE_STEP else scaled(price)
        cause = cause if trouble or self.ask.wish.curious else None
        slot, flow = self.opened.slot, self.opened.flow
        return Offer(slot, flow, version, held, offer, blocker, code, trouble, moved, cause, self._doubts())

    def _doubts(self) -> int:
        """They go home ahead of a break, so that a relay that dies with that news in hand delays it but little.

        A break that an eviction hides is told as a doubt too, for an evicted sender goes on for a moment.
        """
        if not self.link or self.ask.wish.waits:
            return 0
        troubles = {self.trouble, self.below.trouble if self.below else Trouble.NONE}
        hidden = Trouble.EVICTED in troubles and (Trouble.BROKEN in troubles or not self.link.works)
        return ((self.below.doubts << 1 if self.below else 0) | self.link.peer.late | hidden) % (1 << MAX_HOPS)

    def _urgency(self, new: Offer) -> Urgency:
        old = self.report
        offer, trouble, doubts = (old.offer, old.trouble, old.doubts) if old else (MAX_LAYERS, Trouble.NONE, 0)
        if doubts & ~new.doubts:
            return Urgency.SURE
        if self.promised and (new.offer < min(self.promised, offer) or new.trouble > trouble or new.doubts > doubts):
            return Urgency.URGENT
        if not (old and self.ask.wish.rate) or (new.trouble, new.moved, new.doubts) != (trouble, old.moved, doubts):
            return Urgency.PROMPT
        same = (new.held, new.offer, new.cause) == (old.held, old.offer, old.cause)
        return Urgency.LAZY if same else Urgency.SOON

    def _await_word(self) -> None:
        """The last hop can hold air without asking the destination, which may have just died."""
        if self.link and self.last:
            self._vouched, self.link.peer.on_word[self._vouch] = False, None

    def _vouch(self) -> None:
        self._vouched = True
        self.update()

    def _route(self, onward: tuple[str, ...]) -> None:
        self._upstream(Route(self.opened.slot, self.opened.flow, (self.transit.name, *onward)), Urgency.PROMPT)

    def thin(self, layers: int | None) -> None:
        if layers != self._thinned and self.next_hop:
            self._thinned, terms = layers, self.terms
            kbps = None if layers is None else terms.kbps(layers)
            self.transit.outputs.append(Thin(terms.home, terms.name, terms.to, terms.port, self.next_hop, layers, kbps))


def _urgency_of(old: Ask | None, new: Ask, below: int) -> Urgency:
    if not old or (new.wish.admitted, new.wish.waits, new.backed) != (old.wish.admitted, old.wish.waits, old.backed):
        return Urgency.PROMPT
    if min(new.wish.want, new.offer, below) != min(old.wish.want, old.offer, below):
        return Urgency.SOON if new.wish.rate else Urgency.PROMPT
    frees = new.version != old.version or new.ceiling < old.ceiling or new.wish.rate < old.wish.rate
    same = (new.wish.curious, new.wish.saved, new.wish.dealt) == (old.wish.curious, old.wish.saved, old.wish.dealt)
    return Urgency.LAZY if same and not frees else Urgency.SOON


def _tighter(below: Offer, offer: int, cause: Cause | None) -> bool:
    """Does the path further on explain the stream's layer better than this hop? Until it has said, we wait."""
    if not (below.cause and below.cause.group and cause and cause.group):
        return True
    theirs, ours = below.cause.group, cause.group
    return (-below.offer, theirs.price, theirs.load) > (-offer, ours.price, ours.load)
