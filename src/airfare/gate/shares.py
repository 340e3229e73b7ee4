"""Groups that nest, and the households' shares of them, in one direction. Nothing here does any I/O.

The kernel deals a full group's capacity out in turns, so nothing that one household leaves is lost to the others.
Each household has a turn in proportion to its weight. Prices only shorten a download's turn. So a household that wants
less than an equal share gets it, since it can count as a download only once it has shown that it takes more.
A minimum is a longer turn. Households that have not shown that they take more then get longer turns too.
"""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from airfare.gate.appetite import GROWN, Appetite
from airfare.gate.capacity import Capacity
from airfare.gate.prices import Curves, Load
from airfare.model.gate import FULL
from airfare.model.households import WEIGHTS
from airfare.model.quotes import PathPrice

FEEDBACK_S = 1.5  # until a new price shows in the measured load
USE_S = 2.0  # over which a household's use is averaged
BUSY_KBPS = 20
ACKNOWLEDGING = 0.1  # A direction with less than this share of the other's rate has no claim to an equal share.
STEADY_S = 8.0  # of drawing with no rest and no request, after which a household counts as a download
PLAYERS_STEADY_S = 30.0  # for one that has been asking again and again. A fade can draw one segment out that long
ASKING_S, PLAYERS_REQUESTS = 20.0, 1.75  # Requests fade from the count over this time, so that is two close together.
HEADROOM = 3  # A download that something else holds back is taken to want this many times its use.
TUNNEL_BEGINS, TUNNEL_ENDS, BULK_IN_A_TUNNEL = 0.95, 0.6, 0.05  # of an equal share, and the last of its UDP
LEAST_LEFT = 0.03  # of a capacity, even if streams take it all, so that connections stay open
VOICE_KBPS = 300
VIDEO_CALL_KBPS = 2500  # Streams' grants do not shrink the share of which a call up to this rate is sure.
UPWARD_CALLS = 2  # Upward, such a call is sure of as much as if only so many households shared the link.
CALLS_PART = 0.8  # of what streams leave of a limit. Calls that would overdraw it are held to this
LEAST_CALLS_KBPS = 16  # HTB charges a whole frame at this rate before it heeds a higher one.
AMPLE = 1.2  # times an equal share is offered beside minimums, so that a household can show that it wants more
SATURATED = 0.9  # of a link's capacity, or of a household's plan
FULL_STEPS = 6  # for which a link is still called full, since a cut or a loss empties it for a moment
EASED, EASING_STEPS = 0.85, 3
SHORTEST_TURN = WEIGHTS[0]  # HTB sends at least a frame in a turn, which is this much of a usual one.
NEARLY = 0.8  # of a frame. A turn that long is rounded up.
LONGEST_SCALE, SCALED_STEPS = 4, 20  # Turns are lengthened up to so many times, and stay so for so many steps.
TURN_STEP = 1.1  # Rounding turns to its powers spares most classes a change at most steps.
SETTLED_STEPS = 4  # Calls keep their rates for so many steps after a cut, which may yet be undone.


@dataclass(eq=False, slots=True)
class Group:
    """Links that share a capacity."""

    number: int
    parent: "Group | None"
    capacity: Capacity
    cost: float = 1  # what one kbps here takes of the parent's capacity. It is more for a slower station
    is_upward: bool = False
    streams_kbps: float = 0  # of the API, to the households that are directly in it
    far_kbps: float = math.inf  # its capacity, if a relay nearer to it has found a fade, and holds it to that
    price: float = 0
    part: float = 1  # of the capacity that its own bytes get. The rest goes to slow stations, and to links on its air
    easing_steps: int = 0  # for which it sends less, so that what built up in the relay's queue after it can drain
    is_divided: bool = False  # It is too deep for a class above its children's, so each has a `portion` of its limit.
    portion: float = 1
    own_portion: float = 1  # for the households that are directly in it
    # The rest follows from those, and from the shares. Rates are for a household whose weight is 1.
    path_price: float = 0
    film_kbps: float = math.inf
    download_kbps: float = math.inf
    settled_kbps: float = math.inf  # the most that has lately been left for all the households
    equal_kbps: float = math.inf
    plain_kbps: float = math.inf  # an equal share if no plan had a minimum
    call_kbps: float = math.inf  # of which a household's calls are sure
    all_calls_kbps: float = 0  # that the households offer within that
    calls_level_kbps: float = math.inf  # the most for each, while those do not fit in the limit
    level_kbps: float = math.inf  # what a turn yields at least, once the modest households have had what they use
    modest_turn: float = 1  # with which a modest household is sure of `plain_kbps`
    turn_scale: float = 1  # of all its turns, so that none that should be shorter than another is raised to a frame
    least_download_turn: float = 0  # that its downloads keep, for the same reason
    scaled_steps: int = 0  # for which that stays
    booked_kbps: float = 0  # for the seats at meetings
    load: Load = field(default_factory=Load)
    all_streams_kbps: float = 0
    weights: float = 0  # of the busy households
    plain_weights: float = 0  # without their minimums
    own_weights: float = 0  # and without their seats at meetings, or those that only acknowledge
    turns: float = 0  # their weights, less what downloads that want more than an equal share give up
    excess_kbps: float = 0  # of which their calls are sure, beyond equal shares
    full_steps: int = 0  # until it has not been full for a while
    busy: int = 0  # how many they are
    modest_weights: float = 0  # of those that are modest
    modest_kbps: float = 0  # that those use
    path: tuple["Group", ...] = field(init=False, repr=False)  # from itself back to the gate
    _capacities: deque[float] = field(default_factory=lambda: deque(maxlen=SETTLED_STEPS))

    @property
    def capacity_kbps(self) -> float:
        return min(self.capacity.kbps, self.far_kbps)

    @property
    def limit_kbps(self) -> float:
        """The most that may be sent just now."""
        kbps = self.part * self.capacity.limit_kbps * (EASED if self.easing_steps else 1)
        return min(kbps, self.portion * self.parent.limit_kbps) if self.parent and self.parent.is_divided else kbps

    @property
    def left_kbps(self) -> float:
        """For households, once any queue has drained."""
        kbps = self.part * self.capacity_kbps
        return max(kbps - self.all_streams_kbps, LEAST_LEFT * kbps)

    @property
    def calls_room_kbps(self) -> float:
        """HTB sends a class's own rate past its ancestors' ceilings, and then stops everybody to pay off their debt."""
        return max(self.limit_kbps - self.all_streams_kbps, LEAST_LEFT * self.limit_kbps)

    @property
    def is_full(self) -> bool:
        """A link with a price counts as full sooner, since its load leaves out what is sent beyond the shares."""
        room_kbps = self.part * self.capacity_kbps
        return self.load.kbps + self.all_streams_kbps >= (FULL if self.price else SATURATED) * room_kbps

    def __post_init__(self) -> None:
        self.path = (self, *self.parent.path) if self.parent else (self,)

    def reprice(self, curves: Curves, rounds: float) -> None:
        """Its parent must have been repriced first."""
        left_kbps = self.left_kbps
        self.easing_steps = max(self.easing_steps - 1, 0)
        self._capacities.append(left_kbps)
        self.settled_kbps = max(self._capacities)
        self.capacity.households = max(self.weights, 1)
        self.path_price = self.price = curves.next_price(self.price, self.load, left_kbps, rounds)
        self.full_steps = FULL_STEPS if self.is_full else max(self.full_steps - 1, 0)
        self.equal_kbps = self.settled_kbps / max(self.weights, 1)
        shared_kbps = max(self.settled_kbps - self.excess_kbps, LEAST_LEFT * self.settled_kbps)
        self.plain_kbps = shared_kbps / max(self.plain_weights, 1)
        # On the way up, a call has crossed the link before the gate could drop it, so dropping it would help nobody.
        sharers = min(self.own_weights, UPWARD_CALLS) if self.is_upward else self.own_weights
        whole_kbps = (self.settled_kbps + self.all_streams_kbps) / max(sharers, 1)
        self.call_kbps = max(self.settled_kbps / max(self.own_weights, 1), min(whole_kbps, VIDEO_CALL_KBPS))
        self.level_kbps, others = shared_kbps / max(self.turns, SHORTEST_TURN), self.turns - self.modest_weights
        if others > SHORTEST_TURN / 2:
            rest_kbps = max(shared_kbps - self.modest_kbps, LEAST_LEFT * left_kbps)
            self.level_kbps = min(self.level_kbps, rest_kbps / others)
        if parent := self.parent:
            self.call_kbps = min(self.call_kbps, parent.call_kbps / self.cost)
            self.level_kbps = min(self.level_kbps, parent.level_kbps / self.cost)
            self.path_price += self.cost * parent.path_price
            self.equal_kbps = min(self.equal_kbps, parent.equal_kbps / self.cost)
            self.plain_kbps = min(self.plain_kbps, parent.plain_kbps / self.cost)
        self.film_kbps, self.download_kbps = curves.film_kbps(self.path_price), curves.download_kbps(self.path_price)


@dataclass(eq=False, slots=True)
class Share:
    """One household's."""

    number: int
    group: Group
    weight: float = 1
    ceiling_kbps: float = math.inf
    has_bulk_class: bool = True  # Until it has a class, those packets pass straight through the queue.
    has_calls_class: bool = True
    least_weight: float = 0  # for its minimum rate, even as a download
    added_weight: float = 0  # the part of its weight that only its plan's minimum gives it
    booked_weight: float = 0  # and the part that only its seat at a meeting does
    booked_kbps: float = 0  # the part of that seat's rate that fits, and that it may want
    least_kbps: float = 0  # the part of its minimum that fits, and that it may want
    appetite: Appetite = field(default_factory=Appetite)
    held_to_kbps: float = math.inf  # if its weight calls for less than the shortest turn
    use_kbps: float = 0
    latest_kbps: float = 0  # in the last step alone
    calls_kbps: float = 0  # that it offers
    latest_calls_kbps: float = 0
    latest_bulk_kbps: float = 0  # likewise offered
    is_acknowledging: bool = False  # It sends next to nothing in this direction but what the other calls for.
    is_filled_by_udp: bool = False  # Its calls' class takes its whole share, as a transfer through a VPN would.
    is_tunnelling: bool = False  # and it has next to no other traffic
    quoted: PathPrice = field(default_factory=PathPrice)  # by the relays on its path
    quoted_kbps: float = math.inf  # the ceiling that follows from that
    quoted_download_kbps: float = math.inf  # and the one for a download
    download_s: float = 0  # for which it has counted as one
    _steady_s: float = 0
    _filled_kbps: float = 0  # the rate that its UDP filled as it began to count as a tunnel
    _requests: float = 0  # that have ended a spell of drawing, with less weight for older ones
    _proven_kbps: float = 0  # the most that it has taken since it last rested or asked for something

    @property
    def is_busy(self) -> bool:
        return self.use_kbps >= BUSY_KBPS

    @property
    def moves_bulk(self) -> bool:
        return self.is_tunnelling or self.use_kbps - self.calls_kbps >= BUSY_KBPS + self.use_kbps / 10

    @property
    def is_download(self) -> bool:
        is_long = self._steady_s >= self._proof_s
        return is_long and self._proven_kbps > min(self._equal_kbps, self.weight * self.quoted.equal_kbps)

    @property
    def is_modest(self) -> bool:
        """Whether it has neither shown that it wants, nor been promised, more than an equal share."""
        return not self.appetite.wants_more and self.least_kbps <= self.plain_kbps

    @property
    def _proof_s(self) -> float:
        return PLAYERS_STEADY_S if self._requests >= PLAYERS_REQUESTS else STEADY_S

    @property
    def _equal_kbps(self) -> float:
        return max(self.weight * self.group.equal_kbps, self.plain_kbps)

    @property
    def cannot_wait(self) -> bool:
        """Whether it is known to play a film, or is in a call. A new transfer may yet prove to be a download."""
        is_calling = self.calls_kbps >= max(BUSY_KBPS, self.use_kbps / 2)
        is_calling &= not self.is_tunnelling or self.calls_kbps <= VIDEO_CALL_KBPS  # A starved call fills its share.
        return is_calling or (self._requests >= PLAYERS_REQUESTS and not self.is_download)

    @property
    def kbps(self) -> float:
        """What it may have at its path's price."""
        group = self.group
        return min(self.weight * (group.download_kbps if self.is_download else group.film_kbps), self.most_kbps)

    @property
    def plain_kbps(self) -> float:
        """An equal share, as if no plan had a minimum. It is sure of this unless it has shown that it wants more."""
        return (self.weight - self.added_weight) * self.group.plain_kbps

    @property
    def call_kbps(self) -> float:
        """Its calls are sure of this, unless all the calls together would then overdraw a link."""
        return max(self.own_weight * self.group.call_kbps, self.plain_kbps)

    @property
    def own_weight(self) -> float:
        return self.weight - self.added_weight - self.booked_weight

    @property
    def download_turn(self) -> float:
        """The part of its turn that it keeps. No film goes up, so an upload keeps it all."""
        group = self.group
        if not self.is_download or group.film_kbps == math.inf or group.is_upward:
            return 1
        part = stepped(max(group.download_kbps / group.film_kbps, SHORTEST_TURN * TURN_STEP), TURN_STEP)
        return max(part, group.least_download_turn, self.least_weight / self.weight)

    @property
    def turn(self) -> float:
        """A modest household is sure of its whole turn."""
        return self.weight * (1 if self.is_modest else self.download_turn)

    @property
    def shared_kbps(self) -> float:
        """What its calls and its other traffic have between them, on a full link."""
        return max(min(self._equal_kbps, self.ceiling_kbps, self.held_to_kbps, self.quoted_kbps), self.use_kbps)

    @property
    def bulk_part(self) -> float:
        """Of its turn. Its calls have a rate of their own, so the turn of its other traffic is shorter."""
        if self.is_tunnelling or self.calls_kbps < BUSY_KBPS:
            return 1
        return 1 - min(self.calls_kbps / self.shared_kbps, 1)

    @property
    def calls_level_kbps(self) -> float:
        return self.booked_kbps + min([each.calls_level_kbps for each in self.group.path])

    @property
    def most_kbps(self) -> float:
        """By its plan, and by the prices of other relays."""
        return min(self.ceiling_kbps, self.quoted_download_kbps if self.is_download else self.quoted_kbps)

    def note(self, seconds: float, kbps: float, calls_kbps: float, *, is_steady: bool) -> None:
        """A household is steady while it asks for nothing as a player would. A stall of its connection is no rest."""
        fresh = min(seconds / USE_S, 1)
        self.latest_kbps, self.latest_calls_kbps = kbps, calls_kbps
        self.use_kbps += fresh * (kbps - self.use_kbps)
        self.calls_kbps += min(2 * fresh, 1) * (calls_kbps - self.calls_kbps)
        if not is_steady:
            self._requests = self._requests * math.exp(-(self._steady_s + seconds) / ASKING_S) + (self._steady_s > 0)
        self._steady_s = self._steady_s + seconds * (kbps >= calls_kbps + BUSY_KBPS) if is_steady else 0
        self._proven_kbps = max(self._proven_kbps, self.use_kbps) if self._steady_s > 2 * USE_S else 0
        self.download_s = self.download_s + seconds if self.is_download else 0
        if kbps < calls_kbps + BUSY_KBPS:
            self.appetite.note_rest()
        elif (plain_kbps := self.plain_kbps) < math.inf:
            has_short_turn = self.download_s and not self.group.is_upward
            is_untried = has_short_turn and self.group.modest_turn == 1  # That hides what it would take.
            self.appetite.note(seconds, plain_kbps if is_untried else kbps, plain_kbps, self._proof_s, self.number)

    def note_tunnel(self, bulk_kbps: float) -> None:
        """A household that sends only UDP, and a whole share of it, has a free class for the large packets."""
        self.latest_bulk_kbps = bulk_kbps
        most_kbps = min(self.weight * self.quoted.equal_kbps, self.most_kbps)
        equal_kbps = min(self._equal_kbps, most_kbps)
        sure_kbps = min(max(equal_kbps, min(self.call_kbps, self.calls_level_kbps)), most_kbps)
        if not self.is_filled_by_udp or sure_kbps > GROWN * self._filled_kbps:
            self.is_filled_by_udp, self._filled_kbps = self.calls_kbps > TUNNEL_BEGINS * sure_kbps, sure_kbps
        self.is_filled_by_udp &= self.calls_kbps > TUNNEL_ENDS * equal_kbps
        self.is_tunnelling = self.is_filled_by_udp and bulk_kbps < BULK_IN_A_TUNNEL * self.calls_kbps


def reprice(groups: list[Group], busy: Iterable[Share], curves: Curves, seconds: float) -> None:
    """One step of all the prices. Each group comes after its parent in the list."""
    measure(groups, busy)
    for group in groups:
        group.reprice(curves, seconds / FEEDBACK_S)


def measure(groups: list[Group], busy: Iterable[Share]) -> None:
    """A group's load is what its households use within their shares. Beyond those, they only fill what is left."""
    for group in groups:
        group.load, group.weights, group.plain_weights, group.busy = Load(), 0, 0, 0
        group.own_weights, group.turns, group.excess_kbps = 0, 0, 0
        group.all_streams_kbps, group.modest_weights, group.modest_kbps = group.streams_kbps, 0, 0
    for share in busy:
        load, kbps, wanted_kbps = share.group.load, share.kbps, share.use_kbps * (HEADROOM if share.is_download else 1)
        load.kbps += min(kbps, wanted_kbps)
        if kbps <= wanted_kbps and kbps < share.most_kbps:
            load.held_kbps += kbps
            load.paid += kbps * share.group.path_price
        share.group.weights += share.weight
        share.group.plain_weights += share.weight - share.added_weight
        share.group.own_weights += 0 if share.is_acknowledging else share.own_weight
        share.group.turns += share.turn
        share.group.excess_kbps += max(min(_sure_calls_kbps(share), share.calls_level_kbps) - share.plain_kbps, 0)
        share.group.busy += 1
        if share.is_modest:
            share.group.modest_weights += share.weight
            share.group.modest_kbps += min(share.use_kbps, share.plain_kbps)
    for group in reversed(groups):
        if parent := group.parent:
            parent.load.kbps += group.cost * group.load.kbps
            parent.load.held_kbps += group.cost * group.load.held_kbps
            parent.load.paid += group.load.paid
            parent.all_streams_kbps += group.cost * group.all_streams_kbps
            parent.weights += group.weights
            parent.plain_weights += group.plain_weights
            parent.own_weights += group.own_weights
            parent.turns += group.turns
            parent.excess_kbps += group.cost * group.excess_kbps
            parent.busy += group.busy
            parent.modest_weights += group.modest_weights
            parent.modest_kbps += group.cost * group.modest_kbps


def add_up_calls(groups: list[Group], busy: Iterable[Share]) -> None:
    """A meeting may be sent as a call, so a seat's rate is counted apart."""
    for group in groups:
        group.all_calls_kbps = group.booked_kbps = 0
    for share in busy:
        share.group.all_calls_kbps += _unbooked_calls_kbps(share)
        share.group.booked_kbps += share.booked_kbps
    for group in reversed(groups):
        if group.parent:
            group.parent.all_calls_kbps += group.all_calls_kbps
            group.parent.booked_kbps += group.booked_kbps


def fit_calls(group: Group, shares: Iterable[Share]) -> bool:
    """Holds the largest calls to one level, so that all fit. Takes the shares in it. Returns whether that changed."""
    before_kbps, group.calls_level_kbps = group.calls_level_kbps, math.inf
    if group.all_calls_kbps > max(group.left_kbps - group.booked_kbps, 0):
        left_kbps = CALLS_PART * max(group.calls_room_kbps - group.booked_kbps, 0)
        rates = sorted(map(_unbooked_calls_kbps, shares), reverse=True)
        while rates and rates[-1] < left_kbps / len(rates):
            left_kbps -= rates.pop()
        group.calls_level_kbps = max(left_kbps / max(len(rates), 1), LEAST_CALLS_KBPS)
    return group.calls_level_kbps != before_kbps


def _sure_calls_kbps(share: Share) -> float:
    offered_kbps = max(share.calls_kbps, share.latest_calls_kbps)
    return min(offered_kbps, VOICE_KBPS if share.is_tunnelling else share.call_kbps)


def _unbooked_calls_kbps(share: Share) -> float:
    return max(_sure_calls_kbps(share) - share.booked_kbps, 0)


def scale_turns(groups: list[Group], busy: Iterable[Share]) -> None:
    """On a full link, no turn may be under a frame, or it would not be in proportion to the others.

    For a download with a small weight, all downloads give up less to films. Only for a household whose call takes
    nearly all its share are all turns longer, since every light user then waits longer.
    """
    shortest: defaultdict[Group, float] = defaultdict(lambda: SHORTEST_TURN)
    lightest: defaultdict[Group, float] = defaultdict(lambda: 1)
    for share in (each for each in busy if each.latest_bulk_kbps >= BUSY_KBPS):
        if (turn := share.weight * share.bulk_part) < NEARLY * SHORTEST_TURN:
            for group in share.group.path:
                shortest[group] = min(shortest[group], max(turn, SHORTEST_TURN / LONGEST_SCALE))
        for group in share.group.path if share.weight < 1 and share.is_download else ():
            lightest[group] = min(lightest[group], max(share.weight, SHORTEST_TURN))
    for group in groups:
        own = SHORTEST_TURN / lightest[group] if group in lightest and group.full_steps else 0
        group.least_download_turn = max(own, group.parent.least_download_turn if group.parent else 0)
        scale = 1 / stepped(shortest[group] / SHORTEST_TURN, 2) if group in shortest and group.full_steps else 1
        scale = max(scale, group.parent.turn_scale if group.parent else 1)
        group.scaled_steps -= 1
        if scale >= group.turn_scale or group.scaled_steps <= 0:
            group.turn_scale, group.scaled_steps = scale, SCALED_STEPS


def lengthen_modest_turns(groups: list[Group], busy: Sequence[Share]) -> None:
    """After the minimums have set the weights. It is enough even if all the modest households draw at once."""
    others: defaultdict[Group, float] = defaultdict(float)  # Both are sums of weights.
    modest: defaultdict[Group, float] = defaultdict(float)
    with_minimums = {group for share in busy if share.added_weight for group in share.group.path}
    for share in busy if with_minimums else ():
        weights = modest if share.is_modest else others
        for group in share.group.path:
            weights[group] += share.turn
    for group in groups:
        group.modest_turn, cost = 1, 1.0
        for each in group.path if with_minimums and group.plain_kbps < math.inf else ():
            if each in with_minimums:
                left_shares = (each.settled_kbps - each.excess_kbps) / (cost * group.plain_kbps) - modest[each]
                group.modest_turn = max(group.modest_turn, AMPLE * others[each] / max(left_shares, WEIGHTS[0]))
            cost *= each.cost


def stepped(value: float, step: float) -> float:
    """The highest power of `step` that is not above it."""
    return step ** math.floor(math.log(value, step) + 1e-9)
