"""The links that an operator states: backhauls, towers, sectors and stations that run no relay, and how they nest."""

import re
import unicodedata
import zlib
from collections.abc import Iterator, Sequence
from functools import cached_property
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network, ip_address, ip_network
from itertools import pairwise
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct
from msgspec.structs import fields, force_setattr, replace

from airfare.model.stream import MAX_NAME_BYTES, Prefix
from airfare.model.text import tidy

MAX_LINKS, MAX_DEPTH = 5000, 24
MAX_SHARED_LIMITS = 2 * MAX_DEPTH + 1  # on one way: each link, its channel, and the cable before them
MIN_MBPS, MAX_MBPS = 0.001, 1e5

Mbps: TypeAlias = Annotated[float, Meta(ge=MIN_MBPS, le=MAX_MBPS)]
Label: TypeAlias = Annotated[str, Meta(pattern=r"\A[^\x00-\x1f\x7f-\x9f]{1,200}\Z")]
"""A name in any script."""


class StatedLink(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, dict=True):
    """A link through routers that run no relay. Its rates count payload."""

    name: Label  # If a relay has this name, the link leads to that relay.
    prefixes: tuple[Prefix, ...] = ()  # the addresses behind it, besides the households that name it
    mbps: Mbps | None = None
    learn: bool = True  # lower its capacity while probes show that a queue stands on it
    upload_mbps: Mbps | None = None  # toward this relay. Only a gate holds uploads to it
    parent: Label | None = None  # by default, the link whose prefixes contain its own
    router: Prefix | None = None  # the address at its far end, which is then probed in place of the households
    half_duplex: bool = False  # Its two directions share their airtime.
    channel: Label | None = None  # Links that name the same one share their airtime.
    station: bool = False  # It takes its parent's airtime, so its bytes cost more if it is the slower of the two.

    def __post_init__(self) -> None:
        for setting in "name", "parent", "channel":
            if text := getattr(self, setting):
                force_setattr(self, setting, tidy(text) or text)
        if any(network.prefixlen == 0 for network in self.networks):
            raise ValueError("a plain link's prefix cannot be the whole internet")
        for first, second in pairwise(sorted(self.networks, key=lambda each: (each.version, each))):
            if first.version == second.version and first.overlaps(second):
                raise ValueError(f"a plain link's prefixes {first} and {second} overlap")
        if self.router:
            ip_address(self.router)

    @cached_property
    def networks(self) -> list[IPv4Network | IPv6Network]:
        return [ip_network(prefix) for prefix in self.prefixes]

    @cached_property
    def tail(self) -> str:
        """Its name as relays tell it to each other, which must be short and in ASCII."""
        letters = re.sub("[^ -~]", "", unicodedata.normalize("NFKD", self.name)).strip()
        if letters == self.name and len(letters) <= MAX_NAME_BYTES:
            return letters
        return f"{letters[: MAX_NAME_BYTES - 9]} {zlib.crc32(self.name.encode()):08x}".strip()

    def amended_by(self, other: "StatedLink") -> "StatedLink":
        given = (each.name for each in fields(other) if getattr(other, each.name) != each.default)
        return replace(self, **{name: getattr(other, name) for name in given})


class StatedTree:
    """Raises ValueError unless the links form a tree."""

    def __init__(self, links: Sequence[StatedLink] = ()) -> None:
        if len(links) > MAX_LINKS:
            raise ValueError(f"there may be {MAX_LINKS:,} plain links")
        self._by_prefix: dict[tuple[int, int, int], str] = {}
        for link, network in ((each, network) for each in links for network in each.networks):
            other = self._by_prefix.setdefault(_key(network.network_address, network.prefixlen), link.name)
            if other != link.name:
                raise ValueError(f"the plain links {other!r} and {link.name!r} both have the prefix {network}")
        self._shapes = sorted({key[:2] for key in self._by_prefix}, reverse=True)
        around = {link.name: self._around(link) for link in links}
        self._outer = {name for names in around.values() for name in names}
        self.links = {
            link.name: replace(link, parent=link.parent or next(iter(around[link.name]), None)) for link in links
        }
        self._ways = {name: tuple(self._upward(link))[::-1] for name, link in self.links.items()}

    @classmethod
    def of(cls, imported: Sequence[StatedLink], own: Sequence[StatedLink], here: str) -> "StatedTree":
        """The operator's own links add to the imported ones, and amend those of the same name.

        A relay that is itself in the tree leaves out the links that lead to it, so one file serves every relay.
        """
        named = {link.name: link for link in imported}
        named |= {link.name: named[link.name].amended_by(link) if link.name in named else link for link in own}
        whole = cls(list(named.values()))
        for link in whole.links.values():
            if (link.half_duplex or link.channel or link.station) and not link.mbps:
                raise ValueError(f"the plain link {link.name!r} shares airtime, so it needs `mbps`")
        before = {link.name for link in whole.way(here)}
        rest = (link for link in whole.links.values() if link.name not in before)
        return cls([replace(link, parent=None) if link.parent in before else link for link in rest])

    def way(self, name: str | None) -> tuple[StatedLink, ...]:
        """From the top down to the link with that name. It is empty if there is none."""
        return self._ways.get(name or "", ())

    def way_to(self, address: IPv4Address | IPv6Address, listed_at: str | None) -> tuple[StatedLink, ...]:
        """A link's prefix counts unless it would take a household away from the link at which it is listed."""
        listed, found = self.way(listed_at), self.way(self._holder(address, address.max_prefixlen))
        return found if found[: len(listed)] == listed else listed

    def is_around_another(self, link: StatedLink) -> bool:
        """Whether one of its prefixes contains another link's."""
        return link.name in self._outer

    def _holder(self, address: IPv4Address | IPv6Address, longest: int) -> str | None:
        lengths = (length for version, length in self._shapes if version == address.version and length <= longest)
        return next(filter(None, (self._by_prefix.get(_key(address, length)) for length in lengths)), None)

    def _around(self, link: StatedLink) -> list[str]:
        holders = (self._holder(each.network_address, each.prefixlen - 1) for each in link.networks)
        return list(filter(None, holders))

    def _upward(self, link: StatedLink) -> Iterator[StatedLink]:
        for _ in range(MAX_DEPTH):
            yield link
            if link.parent is None:
                return
            if link.parent not in self.links:
                raise ValueError(f"the plain link {link.name!r} has the parent {link.parent!r}, which is not stated")
            link = self.links[link.parent]
        raise ValueError(f"the plain link {link.name!r} is its own ancestor, or is in a chain of over {MAX_DEPTH}")


def _key(address: IPv4Address | IPv6Address, length: int) -> tuple[int, int, int]:
    return address.version, length, int(address) >> address.max_prefixlen - length
