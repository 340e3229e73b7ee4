"""Finds the seats beyond a break that are no longer owed, from what rival guards say about the same streams.

A home's news cannot cross a break, and after a restart the home does not even know its old paths. But its next path
usually passes nearby. A seat is owed only to a stream that was admitted and has kept its route, so it is void once a
later head-end of its stream has taken another route, or was opened while the stream was not admitted.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import TypeAlias

from airfare.protocol.guarding.flow import Flow
from airfare.protocol.linkstate.demand import Competitor, Demand
from airfare.protocol.wire import Standing

NamesOf: TypeAlias = Callable[[int], tuple[str | None, str | None]]
"""Returns the names of a link's ends, where they are known. A tag need not be its relay's name's hash."""


def superseded(flows: Iterable[Flow], demand: Demand, names_of: NamesOf = lambda link: (None, None)) -> list[Flow]:
    """Returns the flows that are newly superseded. Starts count, since one may be cut off and not know it yet."""
    unsure: dict[tuple[str, str], list[Flow]] = defaultdict(list)
    for flow in flows:
        if flow.wish.standing < Standing.NEW and not flow.superseded:
            unsure[flow.terms.stream].append(flow)
    return [
        flow
        for later in (demand.competitors.values() if unsure else ())
        for flow in unsure.get(later.terms.stream, ())
        if later.terms.path_id > flow.terms.path_id and _supersedes(later, flow, demand, names_of)
    ]


def _supersedes(later: Competitor, flow: Flow, demand: Demand, names_of: NamesOf) -> bool:
    if later.terms.waited_s is not None:
        return True
    path = (*flow.opened.path, flow.relay, *flow.downstream.route)
    for (link, slot), state in later.states.items():
        hop = demand.links[link].specs[slot].hops
        if state.standing >= Standing.NEW and hop + 1 < len(path):
            ends = zip(names_of(link), path[hop : hop + 2], strict=True)
            if any(name not in (ours, None) for name, ours in ends):
                return True
    return False
