"""Finds the groups that decide about base layers on a link which has too many groups to list.

Each rule about base layers asks whether some sum is too high in any group. So only the group in which that sum is
highest need be found, and it can be found without listing the rest.
"""

from collections.abc import Callable, Mapping
from functools import partial

from airfare.protocol.constants import ROOMY_LIMIT
from airfare.protocol.linkstate.demand import BusyLink, Competitor
from airfare.protocol.linkstate.groups import Cover, Members

_SUMS: tuple[Callable[[BusyLink], float], ...] = (
    lambda link: link.budget or 0,  # whether a base layer may be reserved
    lambda link: link.totals.seats,  # whether a start is refused
    lambda link: link.totals.seats + link.totals.applying,  # whether it must queue
    lambda link: link.totals.seats + link.totals.starting,  # whether it spares the seats
)


def deciding_groups(cover: Cover, links: Mapping[int, BusyLink]) -> list[Members]:
    """Returns the fullest group by each sum, and for each stream on the link, the one most likely to preempt it."""

    def fullest(kbps: Callable[[BusyLink], float]) -> tuple[Members, float]:
        return cover.heaviest({id_: kbps(links[id_]) / links[id_].capacity for id_ in cover})

    found = [fullest(kbps)[0] for kbps in _SUMS]
    for ours in sorted(links[cover.link].competitors, key=lambda competitor: competitor.rank, reverse=True):
        members, load = fullest(partial(_bases_down_to, ours))
        if load > ROOMY_LIMIT:
            found.append(members)
        elif fullest(partial(_bases_down_to, ours, all_seats=True))[1] <= ROOMY_LIMIT:
            break  # those of higher rank have room too
    return found


def _bases_down_to(ours: Competitor, link: BusyLink, all_seats: bool = False) -> float:
    """Returns the kbps on a link of a stream's base layer and of those that outrank it, by default if they contend."""
    flows = dict(link.flows.values()).items()
    above = [each for each, state in flows if each.rank <= ours.rank and (all_seats or state.contends or each is ours)]
    return sum([each.terms.rates[0] for each in above])
