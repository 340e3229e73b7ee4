"""Finds the seats beyond a break that are no longer owed, from what rival guards say about the same streams.

A home's news cannot cross a break, and after a restart the home does not even know its old paths. But its next path
usually passes nearby. A seat is owed only to a stream that was admitted and has not run since, so it is void once a
later head-end carries its stream, or was opened while the stream was not admitted or had long ceased to run.
"""

from collections import defaultdict
from collections.abc import Iterable

from airfare.protocol.guarding.flow import Flow
from airfare.protocol.linkstate.demand import Competitor, Demand
from airfare.protocol.wire import Standing


def superseded(flows: Iterable[Flow], demand: Demand) -> list[Flow]:
    """Returns the flows that are newly superseded. Starts count, since one may be cut off and not know it yet."""
    unsure: dict[tuple[str, str], list[Flow]] = defaultdict(list)
    for flow in flows:
        if flow.wish.standing < Standing.NEW and not flow.superseded:
            unsure[flow.terms.stream].append(flow)
    return [
        flow
        for later in (demand.competitors.values() if unsure else ())
        for flow in unsure.get(later.terms.stream, ())
        if later.terms.path_id > flow.terms.path_id and _supersedes(later)
    ]


def _supersedes(later: Competitor) -> bool:
    is_owed_no_seat = later.terms.waited_s is not None or later.terms.lapsed
    return is_owed_no_seat or any(state.sending for state in later.states.values())
