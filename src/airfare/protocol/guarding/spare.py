"""What guards tell the home of a stream that borrows, so that it can lend airtime without overloading a group."""

from collections import Counter
from collections.abc import Iterable, Sequence
from operator import attrgetter

from airfare.protocol.constants import MAX_LENDING_GROUPS, MAX_LOAD, SPARE_STEP
from airfare.protocol.linkstate.demand import Bidder
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.wire import GroupAir, scaled


class SpareAir:
    """The fullest groups of one link, as of one plan."""

    def __init__(self, groups: Sequence[Group]) -> None:
        groups = sorted(groups, key=lambda group: -group.load.kept)[:MAX_LENDING_GROUPS]
        costs = [group.costs(attrgetter("capacity")) for group in groups]
        self._groups = [(group, each, _borrowers(each)) for group, each in zip(groups, costs, strict=True)]

    def of(self, bidder: Bidder) -> tuple[GroupAir, ...]:
        return tuple(
            GroupAir(_spare(group, homes[bidder.terms.home] / homes.total()), group.name, scaled(1000 * costs[bidder]))
            for group, costs, homes in self._groups
            if bidder in costs
        )


def fullest(groups: Iterable[GroupAir]) -> tuple[GroupAir, ...]:
    """Several guards of a path may describe one group. The one that sees the least to spare is believed."""
    once = {each.group: each for each in sorted(groups, key=attrgetter("spare", "group", "cost"), reverse=True)}
    return tuple(sorted(once.values(), key=attrgetter("spare", "group"))[:MAX_LENDING_GROUPS])


def _borrowers(bidders: Iterable[Bidder]) -> Counter[str]:
    """How many each home has. Homes share a group's spare airtime in that proportion."""
    return Counter(bidder.terms.home for bidder in bidders if bidder.terms.borrows)


def _spare(group: Group, share: float) -> int:
    percent = 100 * share * max(MAX_LOAD - group.load.kept, 0)
    return int(percent // SPARE_STEP) * SPARE_STEP
