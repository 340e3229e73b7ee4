"""One stream at one relay: asks pass downstream, offers come back, and the hold in between only falls when told to."""

import math
from collections import deque
from collections.abc import Callable
from itertools import pairwise
from typing import TYPE_CHECKING

from msgspec.structs import replace

from airfare.model.ladder import MAX_LAYERS
from airfare.model.stream import MAX_HOPS, Cause, Why
from airfare.protocol.constants import BID_SPREAD_S, MAX_TOLL, PRICE_STEP, SPREAD_S
from airfare.protocol.letters.feed import Haste
from airfare.protocol.letters.peers import Peer
from airfare.protocol.ports import Thin
from airfare.protocol.wire import Ask, Kind, Offer, Open, Route, Row, Seat, Topic, Trouble, scaled, unscaled

if TYPE_CHECKING:
    from airfare.protocol.guarding.guard import Guard
    from airfare.protocol.guarding.holds import OwnLink
    from airfare.protocol.guarding.transit import Transit

Upstream = Callable[[Offer | Route, Haste], None]

FREE = scaled(0)


class Flow:
    def __init__(self, transit: "Transit", opened: Open, ask: Ask, upstream: Upstream) -> None:
        self.transit, self.opened, self.terms, self.ask, self._upstream = transit, opened, opened.terms, ask, upstream
        self.next_hop: str | None = None
        self.guard: Guard | None = None
        self.link: OwnLink | None = None
        self.slot = self.serial = 0  # on that link
        self.hold = 0
        self.offer = MAX_LAYERS
        self.cut = MAX_LAYERS  # the offer stays at or under this until the sender is known to be there
        self.trouble = Trouble.NONE
        self.cause: Cause | None = None  # of the trouble, or for a curious home
        self.moved = False
        self.blocker = 0  # the group that limits the offer
        self.changed = False  # since its last update
        self.below: Offer | None = None
        self.report: Offer | None = None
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
    def goal(self) -> int:
        return 0 if self.trouble else min(self.ask.ask, self.offer, self.cut)

    @property
    def peak(self) -> int:
        """The most that its sender may be at: it goes up as soon as it is confirmed, and says so later."""
        return max(self.ask.rate, self.report.held if self.report else 0)

    def lay(self, guard: "Guard", peer: Peer, slot: int, serial: int) -> None:
        link = guard.link_to(peer)
        self.guard, self.link, self.slot, self.serial = guard, link, slot, serial
        link.flows[self.slot] = self
        guard.atlas.publish(Seat(link.id, self.slot, serial, self.terms))
        if not self.last:
            opened = Open(self.slot, serial, self.terms, (*self.opened.path, self.transit.name))
            link.peer.lane(Topic.FLOWS).feed.put(opened, Haste.PROMPT)

    def begin(self) -> None:
        if self.arrived:
            self.hold = MAX_LAYERS
            self._route(())
        elif self.link and self.last:
            self._route((self.terms.to,))
            self._await_word()
        self.on_ask(self.ask, Haste.PROMPT)

    def close(self) -> None:
        self.thin(None)
        if self.guard and self.link:
            self.set_hold(0)
            del self.link.flows[self.slot]
            self.link.peer.on_word.pop(self._vouch, None)
            for kind in (Kind.OPEN, Kind.ASK):
                self.link.peer.lane(Topic.FLOWS).feed.drop((kind, 0, self.slot), Haste.SOON)
            self.guard.atlas.withdraw((kind, self.link.id, self.slot) for kind in (Kind.ROW, Kind.SEAT))
            self.guard.release(self.link)

    def on_ask(self, ask: Ask, haste: Haste | None = None) -> None:
        old, self.ask = self.ask, ask
        if self.link and ask.ceiling < self.hold:
            self.set_hold(ask.ceiling)
        if ask.ceiling and not old.ceiling:
            self._await_word()
        if not (ask.curious or self.trouble):
            self.cause = None
        if ask.ceiling <= self.cut < MAX_LAYERS:
            self.offer, self.cut = min(self.offer, self.cut), MAX_LAYERS
            self.thin(None)
        if ask.admitted and self.trouble is Trouble.FULL:
            self.trouble, self.cause = Trouble.NONE, None
        self.check()
        if haste is None:
            haste = _haste_of(old, ask)
        if self.link and not self.last:
            self.link.peer.lane(Topic.FLOWS).feed.put(replace(ask, slot=self.slot, flow=self.serial), haste)
        if self.guard and haste > Haste.LAZY:
            self.guard.rush()
        self.update()

    def on_below(self, offer: Offer | None, route: Route | None) -> None:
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
        self.below = offer
        self.update()

    def check(self) -> None:
        """A break voids every confirmation, so it is reported until the sender is known to be silent."""
        if not (self.arrived or (self.link and self.link.works)) or self.ask.rate > self.hold:
            self.fail()
        elif self.trouble is Trouble.BROKEN and not self.ask.ceiling:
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

    def limit_to(self, layers: int, blocker: int) -> None:
        """An offer of nothing tells a start to wait, and takes back no base layer."""
        if (layers, blocker) != (self.offer, self.blocker):
            self.offer, self.blocker, self.changed = layers, blocker, True
            if layers:
                self.cut_to(layers, thin=False)

    def cut_to(self, layers: int, thin: bool) -> None:
        """Only a stream that is known to be running is thinned to nothing."""
        if layers < self.hold or not layers:
            self.cut, self.changed = min(self.cut, layers), True
            if thin and self.cut < (self.peak if self.cut else self.ask.rate):
                self.thin(self.cut)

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
        """Tells rivals and the hop upstream whatever has changed."""
        ask, self.changed = self.ask, False
        if self.guard and self.link:
            kept, asked = min(self.hold, self.cut), min(ask.ask, self.cut) if not self.trouble else 0
            self._pledged = self.hold > 0 and (self._pledged or self._can_pledge(self.link))
            demand = kept, asked, ask.want, ask.bid, ask.blocker
            row = Row(self.link.id, self.slot, self.serial, ask.admitted, *demand, self._pledged)
            if not self._rows or row != self._rows[-1][1]:
                self._rows.append((self.transit.clock.now, row))
                self._expire_rows()
                self.guard.atlas.publish(row)
        report = self._sum_up()
        if report and report != self.report:
            haste, self.report = self._haste(report), report
            self._upstream(report, haste)

    def _can_pledge(self, link: "OwnLink") -> bool:
        """A start's hold is not confirmed where base layers have ceased to fit, so nobody has to go for its sake."""
        held_on = self._vouched if self.last else bool(self.below and self.below.held)
        return held_on and not (self.ask.admitted or link.crowded)

    def _sum_up(self) -> Offer | None:
        ask, below, old = self.ask, self.below, self.report
        offer, trouble, moved, cause = min(self.offer, self.cut), self.trouble, self.moved, self.cause
        if not (self.last or below) or (self.link and not self.link.sighted):
            if not (trouble or moved or old or (below and below.trouble)):
                return None
            below = below or Offer(0, 0, 0, 0, MAX_LAYERS, 0, FREE, Trouble.NONE, False, None)
        price = self.link.price + min(self.link.toll, self._max_toll) if self.link else 0.0
        sure = self._pledged or self.arrived or (ask.admitted and self._vouched)
        version, held = ask.version, self.hold if sure else 0
        blocker = self.blocker
        if below:
            blocker = below.blocker if below.offer <= offer else blocker
            if below.trouble > trouble or (not trouble and _tighter(below, offer, cause)):
                cause = below.cause
            version, held, offer = below.version, min(held, below.held), min(offer, below.offer)
            price, trouble, moved = price + unscaled(below.price), max(trouble, below.trouble), moved or below.moved
        code = old.price if old and abs(scaled(price) - old.price) < PRICE_STEP else scaled(price)
        cause = cause if trouble or ask.curious else None
        slot, flow = self.opened.slot, self.opened.flow
        return Offer(slot, flow, version, held, offer, blocker, code, trouble, moved, cause, self._doubts())

    def _doubts(self) -> int:
        """They go home ahead of a break, so that a relay that dies with that news in hand delays it but little."""
        if not (self.link and self.ask.ceiling):
            return 0
        return ((self.below.doubts << 1 if self.below else 0) | self.link.peer.late) % (1 << MAX_HOPS)

    def _haste(self, new: Offer) -> Haste:
        old, rate = self.report, self.ask.rate
        peak, offer, trouble = self.peak, old.offer if old else MAX_LAYERS, old.trouble if old else Trouble.NONE
        if old and old.doubts & ~new.doubts:
            return Haste.SURE
        if peak and (new.offer < min(peak, offer) or new.trouble > trouble):
            return Haste.URGENT
        if not old or not rate or (new.trouble, new.moved, new.doubts) != (old.trouble, old.moved, old.doubts):
            return Haste.PROMPT
        confirms = new.held > rate and (new.held, new.version) != (old.held, old.version)
        return Haste.SOON if confirms or new.offer != old.offer or new.cause != old.cause else Haste.LAZY

    def _await_word(self) -> None:
        """The last hop can hold air without asking the destination, which may have just died."""
        if self.link and self.last:
            self._vouched, self.link.peer.on_word[self._vouch] = False, None

    def _vouch(self) -> None:
        self._vouched = True
        self.update()

    def _route(self, onward: tuple[str, ...]) -> None:
        self._upstream(Route(self.opened.slot, self.opened.flow, (self.transit.name, *onward)), Haste.PROMPT)

    def thin(self, layers: int | None) -> None:
        if layers != self._thinned and self.next_hop:
            self._thinned, terms = layers, self.terms
            kbps = None if layers is None else terms.kbps(layers)
            self.transit.outputs.append(Thin(terms.home, terms.name, terms.to, terms.port, self.next_hop, layers, kbps))


def _haste_of(old: Ask, new: Ask) -> Haste:
    if (not new.rate and new.ask != old.ask) or new.admitted != old.admitted:
        return Haste.PROMPT
    return Haste.LAZY if (new.ask, new.ceiling, new.curious) == (old.ask, old.ceiling, old.curious) else Haste.SOON


def _tighter(below: Offer, offer: int, cause: Cause | None) -> bool:
    """Does the path further on explain the stream's layer better than this hop? Until it has said, we wait."""
    if not (below.cause and below.cause.group and cause and cause.group):
        return True
    theirs, ours = below.cause.group, cause.group
    return (-below.offer, theirs.price, theirs.load) > (-offer, ours.price, ours.load)
