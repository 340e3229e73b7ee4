"""Where packets would queue, has relays drop layers at once, without waiting for the senders to hear of a cut."""

import math
from collections.abc import Iterable

from airfare.protocol.allocation.books import Path, paths_in
from airfare.protocol.allocation.constants import QUEUE_LOAD
from airfare.protocol.allocation.draft import Draft
from airfare.protocol.allocation.overloads import Orders
from airfare.protocol.clock import Clock


def thinned_layers(clock: Clock, orders: Orders, thinned_so_far: Iterable[Path]) -> dict[Path, int]:
    """Returns the layers to forward: what a cut leaves until it is obeyed, or what it will leave after a grace."""
    unanswered = [path for path in thinned_so_far if path.facts.held > path.limit]
    thinned = {path: min(path.limit, path.target or path.limit) for path in unanswered}
    queueing = [group for group in (*orders.due, *orders.in_grace) if group.load.kept > QUEUE_LOAD]
    paths = paths_in(queueing)
    for path in paths:
        if path.goal < path.kept and (path.ceiling or path.obstacle.stops_stream):
            thinned[path] = path.goal
    if in_grace := [group for group in queueing if group in orders.in_grace]:
        draft = Draft(clock, in_grace, paths, {}, may_rise=lambda _: False)
        draft.cut_to_fit(dict.fromkeys(in_grace, math.inf))
        thinned |= draft.undo()
    return thinned
