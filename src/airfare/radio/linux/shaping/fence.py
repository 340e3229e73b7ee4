"""Slows an interface to its share of a channel, so that traffic with no grant queues at the relay and not in the air.

An interface is paced at what its link carries alone. Where several links share the air, a download that nobody has
reserved for can fill each of them to that pace, and the radios then drop packets whatever their layer. So the links
divide the air in proportion to their reservations. That needs no reaction, and no knowledge of the download.

It costs a download that crosses only some of those links part of its speed, and it limits what one link can lend to
another. So it applies only beside a stream that does not borrow, since a stream that borrows can slow down in time.
"""

from collections.abc import Mapping

from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.ports import Link, LinkUse

LEAST_SHARE = 1 / 3  # so that a link with one thin stream still carries pages, however full its neighbours are
ALONE = 0.85  # An interface that has this much of its group's load keeps its whole pace, since the figures lag.


def share_of_air(links: Mapping[str, Link], uses: Mapping[str, LinkUse]) -> float:
    """Returns the part of its pace that an interface with these links may use. Both are by neighbour."""
    busy = [(uses[name], link.kbps) for name, link in links.items() if name in uses and link.kbps]
    if all(use.lent for use, _ in busy):
        return 1
    own, load = sum(use.reserved_kbps / kbps for use, kbps in busy), max(use.load for use, _ in busy)
    if own >= ALONE * load:
        return 1
    return min(max(MAX_LOAD * own / load, own / MAX_LOAD, LEAST_SHARE), 1)
