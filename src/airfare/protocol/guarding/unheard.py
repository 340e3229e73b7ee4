"""Applies the rule of preemption to the air that a guard's links share with unheard relays (`linkstate/rosters.py`)."""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from itertools import groupby
from typing import NamedTuple

from airfare.protocol.kernel import preemption
from airfare.protocol.linkstate.demand import BusyLink, Competitor
from airfare.protocol.linkstate.rosters import PathRank, rank_of
from airfare.protocol.wire import Roster, Standing


class SharedAir(NamedTuple):
    """Links that conflict with each other, and with those of an unheard relay on which some streams are."""

    links: list[BusyLink]
    roster: Roster  # those streams


def shared_in_part(roster: Roster, rivals: list[BusyLink], beside: Mapping[int, list[BusyLink]]) -> Iterator[SharedAir]:
    """Yields the air that links share with only some of an unheard relay's, because they hear only the other ends.

    `rivals` conflict with all of its links, and `beside` has the links that conflict with the one to each partner.
    """
    others = {link for links in beside.values() for link in links}.difference(rivals)
    heard = {tuple([partner for partner, links in beside.items() if link in links]) for link in others}
    for partners in sorted(heard | {(partner,) for each in heard for partner in each}):
        links = [link for link in beside[partners[0]] if all(link in beside[each] for each in partners)]
        yield SharedAir(links, tuple([each for each in roster if each.partner in partners]))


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
            airtimes[rank_of(listed)] += listed.airtime
            contending[rank_of(listed)] += listed.contending
        for link in links:
            for competitor, state in dict(link.flows.values()).items():
                if state.standing >= Standing.NEW:
                    rank, airtime = rank_of(competitor.terms), competitor.terms.rates[0] / link.capacity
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
