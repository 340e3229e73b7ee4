"""A group in which nothing has changed for a while, and its streams' stakes in the air above their base layers."""

import math

from airfare.protocol.constants import LIMIT, MAX_STAKES
from airfare.protocol.linkstate.demand import Bidder, BusyLink, Costs
from airfare.protocol.linkstate.groups import digest
from airfare.protocol.wire import MAX_STAKE_BPS, ROLLS, Stake


class Calm:
    """It ends as soon as any of what it is made from changes."""

    def __init__(self, links: list[BusyLink], costs: Costs, seated: float) -> None:
        """It is named by the links that carry something, for not every guard hears of a link to a dead relay."""
        self.links = frozenset(link.id for link in links if any(row.seated for _, row in link.entered.values()))
        self._name, self.has_idle = digest(tuple(sorted(self.links))), len(self.links) < len(links)
        self._rooms = {bidder: max(LIMIT - seated, 1e-12) / cost for bidder, cost in costs.items()}
        self.reaches = {bidder: _reach(bidder, room) for bidder, room in self._rooms.items()}
        self.stakes: dict[Bidder, Stake] | None = None  # known while all its streams' paths are calm

    def weigh(self) -> None:
        """A group in which all that is wanted fits is nobody's concern, and so joins no streams into a cluster."""
        if not all(bidder.dealt for bidder in self._rooms if bidder.seated):
            self.stakes = None
        elif self.stakes is None:
            rooms = {bidder: room for bidder, room in self._rooms.items() if bidder.seated and bidder.want > 1}
            wanted = sum([(each.terms.kbps(each.want) - each.terms.rates[0]) / room for each, room in rooms.items()])
            roll = sum([bidder.tag for bidder in rooms]) % ROLLS
            stakes = {bidder: Stake(self._name, roll, _bps(room)) for bidder, room in rooms.items()}
            self.stakes = stakes if wanted > 1 else {}


def widest(calms: list[Calm]) -> list[Calm]:
    """Without those that only an idle link keeps from being part of another."""
    return [calm for calm in calms if not (calm.has_idle and any(calm.links < other.links for other in calms))]


def standing(calms: list[Calm], bidder: Bidder) -> tuple[int, tuple[Stake, ...] | None]:
    """A stream's reach in all these groups, and its stakes, if they are known."""
    known = [calm.stakes for calm in calms if calm.stakes is not None]
    stakes = tuple([each[bidder] for each in known if bidder in each]) if len(known) == len(calms) else None
    return min([calm.reaches.get(bidder, 0) for calm in calms], default=0), stakes


def join(ours: tuple[Stake, ...] | None, onward: tuple[Stake, ...] | None) -> tuple[Stake, ...] | None:
    """Two hops in one group both have a stake in it, and the same."""
    if ours is None or onward is None:
        return None
    stakes = {stake.group: stake for stake in (*onward, *ours)}
    return tuple([stakes[group] for group in sorted(stakes)]) if len(stakes) <= MAX_STAKES else None


def _bps(kbps: float) -> int:
    """Rounded up, so that layers which fill a group exactly still fit."""
    return math.ceil(min(1000 * kbps, MAX_STAKE_BPS))


def _reach(bidder: Bidder, room: float) -> int:
    """The layers that would fit if no other stream had more than its base."""
    rates = bidder.terms.rates
    return sum([kbps - rates[0] <= room for kbps in rates])
