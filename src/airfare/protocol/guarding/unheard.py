"""Applies the rule of preemption to the air that a guard's links share with unheard relays (`linkstate/rosters.py`)."""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from itertools import groupby
from typing import NamedTuple, TypeAlias

from airfare.protocol.kernel import preemption
from airfare.protocol.linkstate.demand import BusyLink, Competitor
from airfare.protocol.wire import Listed, Roster, Standing, Terms

PathRank: TypeAlias = tuple[int, float, str, int]
"""A stream's rank, and the id of one of its paths."""


class SharedAir(NamedTuple):
    """Links that conflict with each other, and with all those of an unheard relay."""

    links: list[BusyLink]
    roster: Roster  # of that relay


def shut_out(
    shared: Iterable[SharedAir], own: Container[Competitor], preempted: Container[Competitor]
) -> Iterator[Competitor]:
    """Yields the admitted streams whose base layers do not fit beside those that outrank them.

    Another guard's new stream does not count, since it may have taken the place of one that a roster still lists.
    """
    for links, roster in shared:
        airtimes: dict[PathRank, float] = defaultdict(float)
        contending: dict[PathRank, float] = defaultdict(float)
        seen: dict[PathRank, Competitor] = {}
        for listed in roster:
            airtimes[_rank(listed)] += listed.airtime
            contending[_rank(listed)] += listed.contending
        for link in links:
            for competitor, state in dict(link.flows.values()).items():
                if state.standing >= Standing.NEW:
                    rank, airtime = _rank(competitor.terms), competitor.terms.rates[0] / link.capacity
                    seen[rank] = competitor
                    airtimes[rank] += airtime
                    if state.contends and (competitor in own or state.standing is Standing.SETTLED):
                        contending[rank] += airtime
        ranked = sorted(airtimes)
        streams = [
            [preemption.Base(airtimes[each], contending[each], seen.get(each) in preempted) for each in paths]
            for _, paths in groupby(ranked, lambda rank: rank[:-1])
        ]
        verdicts = zip(ranked, preemption.runs(streams), strict=True)
        yield from (seen[rank] for rank, runs in verdicts if rank in seen and not runs)


def _rank(stream: Terms | Listed) -> PathRank:
    return -stream.priority, stream.asked_at, stream.name, stream.path_id
