"""Finds a stream's *designated guard* in a group: the guard of its first link there, which alone limits it.

If every guard on the path limited the stream from its own view, the stream would get the worst of several plans.
"""

from collections.abc import Mapping

from msgspec import Struct

from airfare.protocol.linkstate.demand import Competitor
from airfare.protocol.policy.market import Market
from airfare.protocol.wire import ends_of


class Sending(Struct, frozen=True):
    """What a guard knows first hand of a stream that it transmits, in layers."""

    link: int
    requested: int
    promised: int  # the most that its sender may have been granted
    offered_elsewhere: int  # the least that any other hop offers


def designated_for(own: Mapping[Competitor, Sending], markets: list[Market]) -> dict[Competitor, list[Market]]:
    """Returns our streams that want upper layers, each with the markets in which we are its designated guard."""
    entered: dict[tuple[int, int], list[Market]] = {}  # a cache, because many streams take the same two links
    found = {}
    for competitor, sending in own.items():
        if competitor.want < 2:
            continue
        links = _link_before(competitor, sending.link), sending.link
        if links not in entered:
            entered[links] = [market for market in markets if _enters(market, *links)]
        if entered[links]:
            found[competitor] = entered[links]
    return found


def _link_before(competitor: Competitor, link: int) -> int:
    """Returns the stream's link before `link`, or 0 if it has none on this channel."""
    guard, _ = ends_of(link)
    for other, _ in competitor.states:
        if ends_of(other)[1] == guard:
            return other
    return 0


def _enters(market: Market, before: int, link: int) -> bool:
    return link in market.group.members and before not in market.group.members
