"""The stated tree as a relay's streams meet it: which tail leads where, and which limits the tails share.

A stream's tail is the last stated link on its way. Each link before that, and each channel, is a limit that it shares
with other tails, and the allocator makes a group of each. Nothing here does any I/O.
"""

import zlib
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping
from functools import cached_property, lru_cache
from ipaddress import ip_network

from msgspec.structs import replace

from airfare.model.households import Households
from airfare.model.tree import StatedLink
from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.ports import Link, LinkUse
from airfare.radio.linux.kernel import Address
from airfare.radio.linux.selectors import middle

REMEMBERED_ADDRESSES = 4096
MAX_FENCED = 128  # links that are fenced even while no stream crosses them. A larger tree needs a gate.


class StatedTails:
    def __init__(self, households: Households) -> None:
        self.households, self._tree = households, households.tree
        self.way_to = lru_cache(REMEMBERED_ADDRESSES)(households.way_to)
        self.links = {link.tail: link for link in self._tree.links.values()}
        self.numbered = {link_limit(link.name): link for link in self.links.values()}
        self._parents = {link.parent for link in self.links.values()}
        self.fenced = [tail for tail in self.links if self.settings(tail).prefixes][:MAX_FENCED]

    @cached_property
    def towers(self) -> deque[tuple[StatedLink, Address]]:
        """Each link that has others beyond it, and an address beyond it."""
        homes = {each.link: each.prefixes[0] for each in self.households.listed if each.link}
        homes |= {each.name: each.prefixes[0] for each in self.links.values() if each.prefixes}
        inner = {each.name: prefix for name, prefix in homes.items() for each in self._tree.way(name)[:-1]}
        return deque((self._tree.links[name], middle(ip_network(prefix))) for name, prefix in inner.items())

    def name_of(self, tail: str) -> str:
        """As the operator and the gate have it."""
        return self.links[tail].name if tail in self.links else tail

    def way(self, tail: str) -> tuple[StatedLink, ...]:
        return self._tree.way(self.name_of(tail))

    def channels_of(self, name: str) -> list[str]:
        return [link.channel] if (link := self._tree.links.get(name)) and link.channel else []

    def settings(self, tail: str) -> StatedLink:
        """For its fence, which has no prefixes that other links may lie within."""
        link = self.links.get(tail) or StatedLink(tail)
        return replace(link, name=tail, prefixes=() if self._tree.is_around_another(link) else link.prefixes)

    def with_shared_limits(
        self,
        links: Mapping[str, Link],
        found_kbps: Mapping[str, int | None],
        uses: Mapping[str, LinkUse],
        rooms_kbps: Mapping[str, float] = {},
    ) -> dict[str, Link]:
        """`found_kbps` is a gate's figure for each link that it shapes.

        A steward sees only the links on its own channel, and each interface may have another. So a limit that
        several channels are under is split: each gets what its base layers take, and an equal part of the rest.
        """
        limits = {tail: dict(self._limits(tail, found_kbps, rooms_kbps)) for tail in links}
        # The share of each limit that each channel's base layers take.
        bases: defaultdict[int, defaultdict[int, float]] = defaultdict(lambda: defaultdict(float))
        for tail, own in limits.items():
            for number, kbps in own.items():
                bases[number][links[tail].channel] += uses[tail].base_kbps / MAX_LOAD / kbps if tail in uses else 0

        def share(number: int, channel: int) -> float:
            total = sum(bases[number].values())
            return bases[number][channel] / max(total, 1) + max(1 - total, 0) / len(bases[number])

        def limited(tail: str, link: Link) -> Link:
            shared = (
                (number, max(round(kbps * share(number, link.channel)), 1)) for number, kbps in limits[tail].items()
            )
            return replace(link, shared_limits=tuple(shared))

        return {tail: limited(tail, link) if limits[tail] else link for tail, link in links.items()}

    def _limits(
        self, tail: str, found_kbps: Mapping[str, int | None], rooms_kbps: Mapping[str, float]
    ) -> Iterator[tuple[int, float]]:
        """Each limit's number, and the rate at which this tail would fill it."""
        way = self.way(tail)
        rates = [found_kbps.get(each.name) or 1000 * (each.mbps or 0) for each in way]
        for link, kbps, beyond, beyond_kbps in zip(way, rates, (*way[1:], None), (*rates[1:], 0), strict=False):
            cost, most_kbps = 1.0, kbps
            if kbps and beyond and beyond.station and beyond.mbps and link.mbps:
                cost = max(link.mbps / beyond.mbps, 1)
                most_kbps = min(kbps / cost, beyond_kbps)
            is_shared = {f"link {link.name}": link.name in self._parents, f"channel {link.channel}": bool(link.channel)}
            for name in is_shared if kbps else ():
                if link.mbps and name in rooms_kbps:
                    yield _number(name), min(most_kbps, max(1000 * link.mbps - rooms_kbps[name], 1) / cost)
                elif is_shared[name]:
                    yield _number(name), most_kbps


def link_limit(name: str) -> int:
    return _number(f"link {name}")


def channel_limit(name: str) -> int:
    return _number(f"channel {name}")


def cable_limit(name: str) -> int:
    return _number(f"cable {name}")


def _number(name: str) -> int:
    return zlib.crc32(name.encode()) + 1
