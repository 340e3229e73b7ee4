"""A link's capacity, load and price, as every tool shows them.

A link through plain routers has two parts: its first hop, and the routers after it. Its capacity is that of the slower
part. Each part has groups of its own, and its load and price count all of them.
"""

from collections.abc import Iterator, Sequence

from msgspec import Struct

from airfare.model.status import LinkStatus, PlainLinkStatus, RelayStatus
from airfare.model.stream import GroupStatus


class LinkFigures(Struct, frozen=True):
    capacity_kbps: float
    guess_kbps: float | None = None  # the driver's or operator's figure, if `capacity_kbps` was learned from it
    reserved_kbps: float = 0
    streams: int = 0
    load: float | None = None  # of its fullest group. It has no groups while it carries no stream
    price: float = 0  # the sum of the prices of its groups


def link_figures(status: RelayStatus) -> dict[str, LinkFigures]:
    """Returns the figures of each link that carries a stream or has a limit, by the name of its far end."""
    limited = {link.name: link for link in status.radio.plain_links if link.limit_kbps is not None}
    figures = {name: LinkFigures(plain_capacity_kbps(link)) for name, link in limited.items()}
    return figures | {link.to: _busy(link, limited.get(link.to)) for link in status.links}


def plain_capacity_kbps(link: PlainLinkStatus) -> float:
    return _slowest(link.first_hop_kbps, link.limit_kbps)


def named_groups(groups: Sequence[GroupStatus]) -> Iterator[tuple[object, GroupStatus]]:
    """Gives each group a key. Two can list the same links, as a first hop and the routers after it do."""
    links = [frozenset(group.links) for group in groups]
    return (((links[at], links[:at].count(links[at])), group) for at, group in enumerate(groups))


def _busy(link: LinkStatus, plain: PlainLinkStatus | None) -> LinkFigures:
    """The radio's limit is the one in force. The allocator's can be higher, so that loans fill the link."""
    capacity_kbps = _slowest(link.capacity_kbps, plain.limit_kbps if plain else link.limit_kbps)
    return LinkFigures(
        capacity_kbps=capacity_kbps,
        guess_kbps=link.guess_kbps if capacity_kbps == link.capacity_kbps else None,
        reserved_kbps=link.reserved_kbps,
        streams=link.streams,
        load=max((group.load for group in link.groups), default=None),
        price=link.price,
    )


def _slowest(*parts_kbps: float | None) -> float:
    return min(kbps for kbps in parts_kbps if kbps is not None)
