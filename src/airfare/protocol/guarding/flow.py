"""One stream at one relay. It hears from the hops on either side and from its guard, and says what to tell them.

`kernel.hop` has the life cycle of its hold. What this adds is advice, which is summed along the path in both
directions: every hop knows the tightest limit and the worst obstacle, and asks for no more than they leave. So a stream
goes up, or comes back, as soon as the last group has room, and does not wait for a trip to its home and back.
"""

from typing import NamedTuple
from zlib import crc32

from airfare.model.ladder import MAX_LAYERS
from airfare.model.stream import MAX_HOPS, Cause, Why
from airfare.protocol.constants import PRICE_STEP
from airfare.protocol.kernel import hop as kernel
from airfare.protocol.kernel.hop import NO_REPORT, Phase, Report, Usage
from airfare.protocol.policy.deals.calm import END_OF_PATH, join
from airfare.protocol.wire import (
    NO_LIMIT,
    Ask,
    FlowState,
    Limit,
    Obstacle,
    Offer,
    Open,
    Outlook,
    Route,
    Standing,
    Wish,
    encode,
    scaled,
    unscaled,
)


class Block(NamedTuple):
    """An obstacle, and where it is."""

    obstacle: Obstacle = Obstacle.NONE
    cause: Cause | None = None


class Advice(NamedTuple):
    """What the guard has to say of a flow on its link."""

    block: Block = Block()
    limit: Limit = NO_LIMIT
    price: int | None = None  # of a Mbps, scaled; None until the link's rivals are known
    outlook: Outlook | None = None
    explanation: Cause | None = None  # of the limit, while the home asks for one


class Downstream(NamedTuple):
    """What the next hop has said of a flow."""

    offer: Offer | None = None
    route: tuple[str, ...] = ()
    outlook: Outlook | None = None

    @property
    def report(self) -> Report:
        """Holds count only once we know which route they are on."""
        if self.offer is None:
            return NO_REPORT
        return Report(self.offer.version, self.offer.held if self.offer.route == route_digest(self.route) else 0)


def route_digest(path: tuple[str, ...]) -> int:
    return crc32(encode(path)) & 0xFFFF


class Flow:
    def __init__(self, relay: str, next_hop: str | None, opened: Open, ask: Ask) -> None:
        self.relay = relay
        self.next_hop = next_hop  # the relay itself, if the destination is behind it
        self.opened = opened
        self.terms = opened.terms
        self.ask = ask  # from upstream
        self.below = Downstream()
        self.advice = Advice()
        self.hop = kernel.opened(Usage(ask.version, ask.ceiling))
        self.asked = 0  # the layers that it would hold, as of its last step
        self.next_hop_is_late = False
        self.moved = False  # the routing daemon has chosen another next hop since
        self.thinned: int | None = None  # layers, until the sender is known to be down to them
        self._block = Block()  # ours. It outlasts its reason until the sender is known to be silent

    @property
    def arrived(self) -> bool:
        return self.next_hop == self.relay

    @property
    def wish(self) -> Wish:
        return self.ask.wish

    @property
    def obstacle(self) -> Obstacle:
        """The worst on the whole path."""
        offer = self.below.offer
        worst = max(self.ask.obstacle, self._block.obstacle, offer.obstacle if offer else Obstacle.NONE)
        return worst if worst.silences or self.wish.standing is Standing.APPLYING else Obstacle.NONE

    @property
    def limit(self) -> Limit:
        """The tightest on the whole path."""
        return self._tightest(self.ask.limit, self.below.offer)

    def step(self, broken: bool) -> None:
        """Brings the hold into line with all that it has heard. `broken` says that a link on either side is."""
        block = self._break() if broken else self.advice.block
        if block.obstacle.silences:
            self.hop = kernel.cut(self.hop, 0)
        if block.obstacle.silences or not self._is_silencing:
            self._block = block

        cut = self.hop.cut
        self._step_hold()
        if self.hop.phase is not Phase.CUTTING:
            self._block, self.thinned = block, None
        elif self._is_silencing and not self._block.obstacle.silences:
            self._block = self._break()  # the kernel has found that the hop upstream counts on a hold that we lack
        if self.hop.cut != cut:
            self._review_ask()
        if self.arrived:
            self._vouch()

    def cut(self, layers: int, thin: bool) -> None:
        """Thinning drops packets at once. Only a stream that is known to be on this path is thinned to nothing."""
        if layers < self.hop.hold:
            self.hop = kernel.cut(self.hop, layers)
        most = self.hop.cut if self.wish.sending else max(self.hop.cut, 1)
        if thin and most < self.hop.promised:
            self.thinned = most

    # What it tells others.

    def state(self, link: int, slot: int, serial: int) -> FlowState:
        """For rival guards. A stream that is shut out does not bid.

        A hold contends even before it is confirmed, since the hops beyond may confirm it at any moment.
        """
        wish, obstacle, asked = self.wish, self.obstacle, self.asked
        returning = asked > 0 and wish.standing is not Standing.APPLYING and self.below.offer is not None
        contends = not obstacle.silences and (returning or self.hop.hold > 0)
        if obstacle:
            may_be_admitted = obstacle.silences and self.hop.promised > 0  # by a confirmation that was on its way
            standing = max(wish.standing, Standing.ORPHANED) if may_be_admitted else wish.standing
            return FlowState(link, slot, serial, standing, contends, self.hop.kept)
        demand = self.hop.kept, asked, wish.want, wish.bid, self.limit.group, wish.dealt
        return FlowState(link, slot, serial, wish.standing, contends, *demand)

    def onward_ask(self, slot: int, serial: int) -> Ask:
        version, ceiling = kernel.usage(self.hop, self.below.report)
        wish, obstacle = self.wish, max(self.ask.obstacle, self._block.obstacle)
        if self._next_is_last:  # it holds no air, so it is spared all news of layers and prices
            return Ask(slot, serial, version, min(ceiling, 1), Wish(wish.standing, want=1), obstacle=obstacle)
        return Ask(slot, serial, version, ceiling, wish, self._tightest(self.ask.limit, None), obstacle)

    def route(self) -> Route | None:
        if not (self.arrived or self.below.route):
            return None
        return Route(self.opened.slot, self.opened.flow, self._path())

    def outlook(self) -> Outlook | None:
        return join(self.advice.outlook, END_OF_PATH if self._next_is_last else self.below.outlook)

    def offer(self, last: Offer | None) -> Offer | None:
        """The first waits until the whole path has had its say, unless it has bad news."""
        below, block = self.below.offer, self._worst_block()
        moved = self.moved or bool(below and below.moved)
        complete = self.arrived or (below is not None and self.advice.price is not None)
        bad_news = moved or block.obstacle > Obstacle.QUEUED
        if not (last or complete or bad_news):
            return None
        return Offer(
            self.opened.slot,
            self.opened.flow,
            *self.hop.report,
            route_digest(self._path()),
            self._tightest(NO_LIMIT, below),
            self._price(last),
            block.obstacle,
            block.cause if block.obstacle else self._explanation(),
            moved,
            self._doubts() if self.hop.promised else 0,
        )

    def _review_ask(self) -> None:
        self.asked = 0 if self.obstacle else min(self.wish.want, self.limit.layers)

    def _step_hold(self) -> None:
        self._review_ask()
        upstream, downstream, wanted = Usage(self.ask.version, self.ask.ceiling), self.below.report, self.asked
        if self.arrived:
            downstream, wanted = Report(0, MAX_LAYERS), MAX_LAYERS if wanted else 0
        elif self._doubts():  # nothing more is confirmed across a hop that may be dead
            downstream = downstream._replace(held=min(downstream.held, self.hop.report.held))
        self.hop = kernel.step(self.hop, upstream, downstream, wanted)

    def _vouch(self) -> None:
        """The last relay needs no air. It holds every layer at once, which shows only that it is alive."""
        if self.asked and self.hop.hold < MAX_LAYERS and self.hop.phase is not Phase.CUTTING:
            self.hop = kernel.raise_hold(self.hop, MAX_LAYERS)
            self._step_hold()

    @property
    def _is_silencing(self) -> bool:
        """Is the sender being cut to nothing?"""
        return self.hop.cut == 0

    @property
    def _next_is_last(self) -> bool:
        return len(self.below.route) == 1

    def _path(self) -> tuple[str, ...]:
        return self.relay, *self.below.route[:MAX_HOPS]

    def _break(self) -> Block:
        return Block(Obstacle.BROKEN, Cause(Why.UNREACHABLE, self.relay, self.next_hop))

    def _tightest(self, upstream: Limit, downstream: Offer | None) -> Limit:
        """Of our own limit and those given. On a tie the furthest counts, so that all hops name the same group."""
        limit = self.advice.limit
        if self.hop.cut < limit.layers:
            limit = Limit(self.hop.cut, limit.group)
        if upstream.layers < limit.layers:
            limit = upstream
        return downstream.limit if downstream and downstream.limit.layers <= limit.layers else limit

    def _worst_block(self) -> Block:
        below = self.below.offer
        return Block(below.obstacle, below.cause) if below and below.obstacle > self._block.obstacle else self._block

    def _price(self, last: Offer | None) -> int:
        """Of the path from here on. A small change is not worth a message."""
        below = self.below.offer
        parts = self.advice.price, below.price if below else None
        price = scaled(sum([unscaled(part) for part in parts if part is not None]))
        return last.price if last and abs(price - last.price) < PRICE_STEP else price

    def _explanation(self) -> Cause | None:
        """The hop that offers least, or else costs most. There is none until every hop from here on has answered."""
        ours, below = self.advice.explanation, self.below.offer
        if ours is None or self._next_is_last or not self.wish.explain:
            return ours
        theirs = below.cause if below else None
        if not (below and theirs and theirs.group and ours.group):
            return theirs
        their_claim = -below.limit.layers, theirs.group.price, theirs.group.load
        return theirs if their_claim > (-self.advice.limit.layers, ours.group.price, ours.group.load) else ours

    def _doubts(self) -> int:
        """They go home ahead of a break, so that a relay that dies with that news in hand delays it but little."""
        further = self.below.offer.doubts if self.below.offer else 0
        return (further << 1 | self.next_hop_is_late) % (1 << MAX_HOPS)
