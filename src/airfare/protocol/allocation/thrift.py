"""Shares airtime with few changes of layer, while the steward or a neighbour has too little processor time for many.

A group that is kept full on fading links changes about 5% of its streams' layers in each second, and every change is
work for each relay on the stream's path. A thrifty plan leaves *headroom* instead, so that most fades need no cut. A
start gets the layers that are worth their price, a cut takes much from few streams, and each survey corrects only the
few streams that are furthest from their worth. That costs bitrate. See journal/a-small-gateway.md.
"""

import heapq
from collections.abc import Collection, Iterable

from airfare.protocol.allocation import constants as c
from airfare.protocol.allocation import prices
from airfare.protocol.allocation.books import Group, Path, Room, paths_in
from airfare.protocol.allocation.facts import Ruling
from airfare.protocol.allocation.overloads import Orders
from airfare.protocol.allocation.sharing import Sharing
from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.wire import Standing


class ThriftySharing(Sharing):
    """Unless `is_thrifty` is set, it is the ordinary `Sharing`, which also makes any cut that is still needed."""

    is_thrifty = False
    is_overworked = False  # whether it is the steward itself that is short of time
    _counted = _coming = 0  # the paths at the last survey, and how many more are expected from their growth
    _place = 0  # of the next path to be brought up to date
    _refreshed: Collection[Path] = ()  # the paths that the last survey has picked for that

    def set_thrift(self, is_thrifty: bool) -> None:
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
        for group in groups:
            upper_layers = max(MAX_LOAD - group.load.certain, 0)
            for_fades = c.LEAST_HEADROOM + c.HEADROOM_DEVIATIONS * group.deviation(now)
            group.headroom = min(for_fades, c.HEADROOM_SHARE * upper_layers)
        self._move_prices([group for group in groups if group.load.wanted], paths)
        count = 1 + int(c.CORRECTED_PER_S * c.THRIFTY_PERIOD_S * len(all_paths))
        self._correct(paths, count)
        self._place = self._place + count if self._place + count < len(paths) else 0
        self._refreshed = dict.fromkeys(paths[self._place : self._place + count])
        self._zone.changed |= dict.fromkeys(self._refreshed)

    def plan(self, now: float, orders: Orders, waiting: Collection[Path]) -> None:
        if self.is_thrifty:
            for group in self._zone.groups:
                if group.is_planned and group.load.planned > MAX_LOAD:
                    self._cut_deeply(group)
            for path in [path for path in self._zone.changed if not path.facts.sending]:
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
        for group, price in zip(groups, self._policy.next_prices(groups, paths, False) if groups else (), strict=True):
            group.price = min(price, c.MAX_PRICE)
        for route in self._zone.routes.values():
            prices.quote(route)

    def _correct(self, paths: list[Path], count: int) -> None:
        """Raises the paths that lack most layers. Where there is no room, it cuts those that have most to spare."""
        surplus = _surplus(paths)
        to_cut = heapq.nlargest(count, filter(lambda path: surplus[path] > 0, surplus), key=surplus.__getitem__)
        for path in heapq.nsmallest(count, surplus, key=surplus.__getitem__):
            if surplus[path] < 0 and not self._raise(path) and to_cut:
                cut = to_cut.pop(0)
                self._cut(cut, cut.target - surplus[cut])
                self._raise(path)

    def _raise(self, path: Path, rivals: int = 0) -> bool:
        """Raises a path toward the layers that are worth their price. Returns False if headroom keeps it from them.

        It leaves equal shares of the free airtime for its `rivals`, or each of those starts would cost a cut.
        """
        worth, kbps = _worthwhile(path), path.curve.kbps
        if worth <= path.target or not (path.is_planned and self._may_rise(path)):
            return True
        shares = [(group, share) for group, share in path.route.shares.items() if share and group.is_planned]
        room = min([(MAX_LOAD - group.headroom - group.load.planned) / share for group, share in shares], default=0)
        room /= 1 + rivals
        layers = next((each for each in range(worth, path.target, -1) if kbps[each] - kbps[path.target] <= room), 0)
        if layers:
            self._set_target(path, layers)
            self._zone.weigh()
        return layers == worth

    def _cut_deeply(self, group: Group) -> None:
        """Cuts until half of the headroom is back, beginning with the paths that are furthest above their worth."""
        surplus = _surplus(path for path in paths_in([group]) if path.target > 1 and path.ceiling)
        for path in sorted(surplus, key=lambda path: (-surplus[path], -path.target)):
            if group.load.planned <= MAX_LOAD - group.headroom / 2:
                break
            self._cut(path, path.target - max(surplus[path], 1))

    def _cut(self, path: Path, layers: int) -> None:
        for each in path.stream.paths:
            self._set_target(each, min(each.target, layers))
        self._zone.weigh()


def _worthwhile(path: Path) -> int:
    return path.curve.demand(path.route.price + path.facts.rent / 1000, path.ceiling)


def _surplus(paths: Iterable[Path]) -> dict[Path, int]:
    """Returns the layers that each has beyond those that are worth their price."""
    return {path: path.target - _worthwhile(path) for path in paths}
