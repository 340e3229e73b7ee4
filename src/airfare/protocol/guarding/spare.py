"""Reports spare airtime to the home of a stream that borrows, so that the home can lend it without causing overload."""

from collections import Counter
from collections.abc import Iterable, Sequence
from operator import attrgetter

from airfare.protocol.constants import MAX_LENDING_GROUPS, MAX_LOAD, SHARED_STEP, SPARE_STEP
from airfare.protocol.linkstate.demand import Competitor
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.wire import GroupAir, to_log_scale


class SpareAir:
    """The spare airtime of one group, as of one plan."""

    def __init__(self, group: Group) -> None:
        self._name, self._spare = group.name, max(MAX_LOAD - group.load.kept, 0)
        self._costs = group.costs(attrgetter("capacity"))
        self._borrowers = Counter(competitor.terms.home for competitor in self._costs if competitor.terms.borrows)
        firm = sum(cost * each.terms.kbps(each.kept) for each, cost in self._costs.items() if not each.terms.borrows)
        self._shared = _percent(max(1 - firm, 0), SHARED_STEP)

    def of(self, competitor: Competitor) -> GroupAir:
        """Returns the share of the stream's home. Homes share in proportion to their numbers of borrowing streams."""
        spare = self._spare * self._borrowers[competitor.terms.home] / self._borrowers.total()
        return GroupAir(
            _percent(spare, SPARE_STEP), self._name, to_log_scale(1000 * self._costs[competitor]), self._shared
        )


def spare_air(groups: Iterable[Group]) -> list[SpareAir]:
    """Returns the spare airtime of a link's fullest groups."""
    return [SpareAir(group) for group in sorted(groups, key=lambda group: -group.load.kept)[:MAX_LENDING_GROUPS]]


def fullest(groups: Sequence[GroupAir]) -> tuple[GroupAir, ...]:
    """Returns the fullest groups. Where several guards describe one group, the report with least to spare counts."""
    if not groups:
        return ()
    once = {each.group: each for each in sorted(groups, key=attrgetter("spare", "group", "cost"), reverse=True)}
    return tuple(sorted(once.values(), key=attrgetter("spare", "group"))[:MAX_LENDING_GROUPS])


def _percent(share: float, step: int) -> int:
    return int(100 * share // step) * step
