"""Shares airtime with few changes of layer, while the steward or a neighbour has too little processor time for many.

A group that is kept full on fading links changes about 5% of its streams' layers in each second, and every change is
work for each relay on the stream's path. A thrifty plan leaves *headroom* instead, so that most fades need no cut. A
start gets the layers that are worth their price, a cut takes much from few streams, and a survey raises only those
that gain much by it. That costs bitrate. See journal/a-small-gateway.md and journal/the-kick-off-on-real-relays.md.
"""

from collections.abc import Callable, Collection, Iterable
from itertools import islice
from operator import itemgetter

from airfare.protocol.allocation import constants as c
from airfare.protocol.allocation import prices
from airfare.protocol.allocation.books import Group, Path, Room, paths_in
from airfare.protocol.allocation.facts import Ruling
from airfare.protocol.allocation.overloads import Orders
from airfare.protocol.allocation.policy import Policy
from airfare.protocol.allocation.radio_limits import load_at_ceiling
from airfare.protocol.allocation.sharing import Sharing
from airfare.protocol.allocation.zone import Zone
from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.wire import Standing


class ThriftySharing(Sharing):
    """Unless `is_thrifty` is set, it is the ordinary `Sharing`, which also makes any cut that is still needed."""

    is_thrifty = False
    _is_short = False  # whether the steward or a neighbour is overworked
    is_overworked = False  # whether it is the steward itself that is short of time
    _counted = _coming = 0  # the paths at the last survey, and how many more are expected from their growth
    _place = 0  # of the next path to be brought up to date

    def __init__(self, zone: Zone, policy: Policy, may_rise: Callable[[Path], bool]) -> None:
        super().__init__(zone, policy, may_rise)
        self._refreshed: dict[Path, None] = {}  # the paths that the last survey has picked to be brought up to date
        self._donors: list[Path] = []  # the paths that have more than is worth its price, with the furthest last

    def set_thrift(self, is_short: bool) -> None:
        self._is_short = is_short
        is_crowded = len(self._zone.paths) > c.FEW_STATED_STREAMS
        self.pooling.is_possible = self._policy.searches and not (is_short and is_crowded)
        self._review_thrift()

    def classify(self) -> dict[Path, None]:
        self._review_thrift()
        return super().classify()

    def _review_thrift(self) -> None:
        """In still air a search finds layers that need not change at all, which no thrifty plan could better."""
        is_thrifty = self._is_short and self._zone.clock.now < self.pooling.still_at
        if self.is_thrifty and not is_thrifty:
            self._zone.changed |= dict.fromkeys(self._zone.paths.values())
            for group in self._zone.groups:
                group.headroom = 0
        self.is_thrifty = is_thrifty

    def may_put_off(self, path: Path, ruling: Ruling) -> bool:
        """Whether a ruling only advises a running stream of a price, or of layers that it could have."""
        facts, last = path.facts, path.ruling
        if not self.is_thrifty or facts.standing is Standing.APPLYING or facts.explain or path in self._refreshed:
            return False
        return ruling.reserved == facts.reserved and ruling._replace(allowed=last.allowed) == last

    def survey(self, now: float) -> None:
        if not self.is_thrifty:
            self._counted = len(self._zone.paths)
            super().survey(now)
            return
        groups = [group for group in self._zone.groups if group.is_planned or group.price]
        all_paths = list(paths_in(groups))
        growth, self._counted = len(self._zone.paths) - self._counted, len(self._zone.paths)
        self._coming = max((self._coming + c.FORESEEN_SURVEYS * growth) // 2, 0)
        paths = [path for path in self._next_sample(all_paths) if path.ceiling]
        self.survey_at, self._is_still, self._shortlist = now + c.THRIFTY_PERIOD_S, False, {}
        starts_come_first = self.rest_s >= c.SWAMPED_REST_S and self._coming > 0
        for group in groups:
            group.fade_margin, upper_layers = 0, max(MAX_LOAD - group.load.certain, 0)
            for_fades = c.LEAST_HEADROOM + c.HEADROOM_DEVIATIONS * group.deviation(now)
            group.headroom = min(2 * for_fades if starts_come_first else for_fades, c.HEADROOM_SHARE * upper_layers)
        self._move_prices([group for group in groups if group.load.wanted], paths)
        count = 1 + int(c.ADVISED_PER_S * c.THRIFTY_PERIOD_S * len(all_paths))
        most = count if starts_come_first else 1 + int(c.RAISED_PER_S * c.THRIFTY_PERIOD_S * len(all_paths))
        self._correct(paths, most)
        self._place = self._place + count if self._place + count < len(paths) else 0
        self._refreshed = dict.fromkeys(paths[self._place : self._place + count])
        self._refreshed |= dict.fromkeys(islice(filter(self._is_misadvised, paths), most))
        self._zone.changed |= self._refreshed

    def plan(self, now: float, orders: Orders, waiting: Collection[Path]) -> None:
        if self.is_thrifty:
            for group in self._zone.groups:
                if group.is_planned and group.load.planned > _limit(group):
                    self._cut_deeply(group)
            for path in [path for path in self._zone.changed if not path.facts.sending or _follows_another_zone(path)]:
                self._raise(path, rivals=self._coming if self.is_overworked else 0)
            self.rest_s, self._shared_at = c.THRIFTY_PERIOD_S, now  # so that the policy makes no plan
        super().plan(now, orders, waiting)

    def _room_in(self, group: Group) -> Room:
        """Each change of room concerns all of a group's paths, so it does not follow the fades back up."""
        if self.is_overworked:
            return Room.NONE
        room = super()._room_in(group)
        return min(room, group.room, Room.ASKED) if self.is_thrifty and room < Room.WANTED else room

    def _move_prices(self, groups: list[Group], paths: list[Path]) -> None:
        """Takes several steps if need be, because a stream keeps the layers that it was given at a wrong price.

        No fall is believed while a crowd arrives, as it does after an outage. The first to come would take all.
        """
        floor = sum([group.price for group in groups]) if self._coming > self._counted else 0
        for _ in range(c.THRIFTY_PRICE_STEPS):
            before = sum([group.price for group in groups])
            next_prices = self._policy.next_prices(groups, paths, False) if groups else []
            if sum(next_prices) < floor:
                break
            for group, price in zip(groups, next_prices, strict=True):
                group.price = min(price, c.MAX_PRICE)
            for route in self._zone.routes.values():
                prices.quote(route)
            if not prices.differ(before, sum(next_prices), c.SETTLED_PRICE):
                break

    def _correct(self, paths: list[Path], most: int) -> None:
        """Raises the paths that gain most by it, and lists those that can best spare the airtime."""
        gains = {path: _gain(path, worth) for path in paths if (worth := _worthwhile(path)) != path.target}
        ranked = sorted(gains, key=gains.__getitem__)
        self._donors = [path for path in ranked if path.target > _worthwhile(path)]
        for path in [path for path in reversed(ranked) if _is_worth_raising(path, _worthwhile(path))][:most]:
            self._raise(path)

    def _is_misadvised(self, path: Path) -> bool:
        """Whether the advice that was put off keeps its sender or another zone from a raise that would gain much."""
        facts, worth = path.facts, path.curve.demand(_price(path), min(path.curve.top, path.radio_limit))
        if not _is_worth_raising(path, worth):
            return False
        is_withheld = path.ruling.allowed < min(worth, self.allowed(path))
        return is_withheld or (facts.want < worth and self.has_news(path))

    def _raise(self, path: Path, rivals: int = 0) -> None:
        """Raises a path toward the layers that are worth their price, and cuts a donor if it lacks the room.

        It leaves equal shares of the free airtime for its `rivals`, or each of those starts would cost a cut.
        """
        worth, kbps = _worthwhile(path), path.curve.kbps
        if worth <= path.target or not (path.is_planned and self._may_rise(path)):
            return
        room, fullest = _room_for(path)
        if fullest and room < kbps[worth] - kbps[path.target]:
            self._cut_a_donor(fullest)
            room, _ = _room_for(path)
        room /= 1 + rivals
        layers = next((each for each in range(worth, path.target, -1) if kbps[each] - kbps[path.target] <= room), 0)
        if layers:
            self._set_target(path, layers)
            self._zone.weigh()

    def _cut_a_donor(self, group: Group) -> None:
        for path in reversed(self._donors):
            if path.ceiling and group in path.route.shares and path.target > _worthwhile(path):
                self._donors.remove(path)
                self._cut(path, _worthwhile(path))
                return

    def _cut_deeply(self, group: Group) -> None:
        """Cuts until half of the headroom is back, beginning with the paths that are furthest above their worth."""
        surplus = _surplus(path for path in paths_in([group]) if path.target > 1 and path.ceiling)
        for path in sorted(surplus, key=lambda path: (-surplus[path], -path.target)):
            if group.load.planned <= _limit(group) - group.headroom / 2:
                break
            self._cut(path, path.target - max(surplus[path], 1))

    def _cut(self, path: Path, layers: int) -> None:
        for each in path.stream.paths:
            self._set_target(each, min(each.target, layers))
        self._zone.weigh()


def _limit(group: Group) -> float:
    """A ceiling takes no base layer."""
    return min(max(load_at_ceiling(group), group.load.seats + group.load.applying + 1e-9), MAX_LOAD)


def _price(path: Path) -> float:
    return path.route.price + path.facts.rent / 1000


def _worthwhile(path: Path) -> int:
    return path.curve.demand(_price(path), path.ceiling)


def _gain(path: Path, layers: int) -> float:
    """Returns the utility, less its cost, that a path would gain with these layers."""
    utility, kbps = path.curve.utility, path.curve.kbps
    return utility[layers] - utility[path.target] - _price(path) * (kbps[layers] - kbps[path.target])


def _is_worth_raising(path: Path, layers: int) -> bool:
    return layers > path.target and _gain(path, layers) > c.THRIFTY_FRICTION * path.curve.switch_cost


def _follows_another_zone(path: Path) -> bool:
    """Whether its airtime is dearer in another zone, whose raises would be wasted if this one put them off."""
    return path.facts.rent / 1000 > path.route.price


def _room_for(path: Path) -> tuple[float, Group | None]:
    """Returns the kbps by which a path could rise and leave the headroom free, and the group that allows no more."""
    shares = [(group, share) for group, share in path.route.shares.items() if share and group.is_planned]
    rooms = [((_limit(group) - group.headroom - group.load.planned) / share, group) for group, share in shares]
    return min(rooms, key=itemgetter(0), default=(0, None))


def _surplus(paths: Iterable[Path]) -> dict[Path, int]:
    """Returns the layers that each has beyond those that are worth their price."""
    return {path: path.target - _worthwhile(path) for path in paths}
