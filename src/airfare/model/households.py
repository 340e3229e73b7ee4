"""The households that an operator has listed, with their names and plans."""

import unicodedata
from collections.abc import Sequence
from enum import StrEnum
from functools import cached_property
from ipaddress import IPv4Address, IPv6Address, ip_network

from msgspec import Struct

from airfare.model.stream import Cause
from airfare.model.tree import StatedLink, StatedTree

WEIGHTS = 0.25, 20  # A household's turn is four frames times its weight. It cannot be less than one frame.


class ListedHousehold(Struct, frozen=True, omit_defaults=True, gc=False):
    name: str  # Any text. It is only ever shown, and no rule or stream contains it.
    prefixes: tuple[str, ...]  # in canonical form, with IPv4 first. The gate's stream goes to the first.
    ceiling_kbps: float | None = None
    upload_ceiling_kbps: float | None = None
    weight: float = 1.0
    minimum_kbps: float = 0  # that it gets of a full link, as long as the busy households' minimums fit there
    upload_minimum_kbps: float = 0
    link: str | None = None  # the stated link that it is on

    def ceiling(self, *, uploads: bool) -> float | None:
        return self.upload_ceiling_kbps if uploads else self.ceiling_kbps

    def minimum(self, *, uploads: bool) -> float:
        return self.upload_minimum_kbps if uploads else self.minimum_kbps


class SetbackKind(StrEnum):
    REFUSAL = "refusal"
    STALL = "stall"
    PREEMPTION = "preemption"


class Setback(Struct, frozen=True, gc=False):
    kind: SetbackKind
    at: float  # Unix time
    stream: str
    cause: Cause | None
    lasted_s: float | None = None  # if the stream has run again


class HouseholdAnswer(Struct, frozen=True):
    """What a relay knows of a household's complaint. The fields after `found` are set only if it has one member."""

    sentence: str
    found: tuple[ListedHousehold, ...] = ()
    route: str | None = None  # a sentence on its path, and on where the guarantee ends
    kbps: float | None = None  # that left this relay for it just now, in whole packets. A later hop may drop some
    stream: str | None = None  # the one that was asked for the bottleneck
    path: tuple[str, ...] = ()
    tail: str | None = None
    setback: Setback | None = None


class Households:
    """Finds a listed household by address or by name. An address belongs to the longest prefix that holds it."""

    def __init__(self, listed: Sequence[ListedHousehold] = (), tree: StatedTree | None = None) -> None:
        self.listed, self.tree = listed, tree or StatedTree()
        self.by_prefix = {prefix: each for each in listed for prefix in each.prefixes}
        self._shapes = sorted(set(map(shape_of, self.by_prefix)), reverse=True)

    def __contains__(self, address: IPv4Address | IPv6Address) -> bool:
        return self.at(address) is not None

    def at(self, address: IPv4Address | IPv6Address) -> ListedHousehold | None:
        return self.by_prefix.get(self.prefix_at(address) or "")

    def prefix_at(self, address: IPv4Address | IPv6Address) -> str | None:
        lengths = (length for version, length in self._shapes if version == address.version)
        around = (str(ip_network((address.packed, length), strict=False)) for length in lengths)
        return next(filter(self.by_prefix.__contains__, around), None)

    def way_to(self, address: IPv4Address | IPv6Address) -> tuple[StatedLink, ...]:
        """The stated links that lead to it, from the top down."""
        listed = self.at(address) if self.tree.links else None
        return self.tree.way_to(address, listed.link if listed else None)

    def named(self, text: str) -> list[ListedHousehold]:
        """Returns those with this name, or else those whose names contain it. Case and accents do not count."""
        wanted = _folded(" ".join(text.split()))
        found = [(name, each) for name, each in zip(self._names, self.listed, strict=True) if wanted in name]
        alike = [each for name, each in found if name == wanted]
        return [each for each in alike if each.name == text] or alike or [each for _, each in found]

    @cached_property
    def _names(self) -> list[str]:
        return [_folded(each.name) for each in self.listed]


def shape_of(prefix: str) -> tuple[int, int]:
    """A prefix's version of IP, and its length. nftables needs one hash table for each shape."""
    return 6 if ":" in prefix else 4, int(prefix.partition("/")[2])


def first_address(prefix: str) -> str:
    return prefix.partition("/")[0]


def _folded(text: str) -> str:
    if text.isascii():
        return text.lower()
    return "".join(each for each in unicodedata.normalize("NFKD", text.casefold()) if not unicodedata.combining(each))
