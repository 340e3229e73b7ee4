"""What a gate asks about its busy households' paths, and what the relays on them answer."""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from airfare.model.stream import Name

MAX_DEMANDS = 200  # in one request to the API
MAX_PRICE, ANY_KBPS = 1e6, 10**9

Packed: TypeAlias = Annotated[bytes, Meta(min_length=4, max_length=16)]
"""An IP address."""
Amount: TypeAlias = Annotated[int, Meta(ge=0, le=10**12)]
Price: TypeAlias = Annotated[float, Meta(ge=0, le=MAX_PRICE)]


class Draw(Struct, frozen=True, array_like=True):
    """What a household uses in one direction."""

    kbps: Amount = 0
    slope: Amount = 0  # the kbps that it would give up if the price of airtime rose by 1 all along its path
    weight: Annotated[float, Meta(ge=0, le=1e6)] = 0  # while it is busy
    is_download: bool = False  # and could still be slowed
    falling: Amount = 0  # its kbps, times the part by which the price must fall in each second for it to keep them
    cannot_wait: bool = False  # It plays a film, or is in a call.


class Demand(Struct, frozen=True, array_like=True):
    address: Packed
    down: Draw
    up: Draw
    hops: Amount = 0  # that it has travelled


class Tariff(Struct, frozen=True, array_like=True):
    """Of a group of links, or the worst of several groups'."""

    price: Price = 0  # of all the airtime, at the margin
    equal_kbps: Amount = ANY_KBPS  # that would fit for every busy household, for each unit of its weight

    def worst(self, *others: "Tariff") -> "Tariff":
        both = self, *others
        return Tariff(max(each.price for each in both), min(each.equal_kbps for each in both))


class PathPrice(Struct, frozen=True, array_like=True):
    """In one direction."""

    price: Price = 0  # of one kbps
    airtime: Price = 0  # that one kbps takes on all the hops together
    equal_kbps: Amount = ANY_KBPS  # the least on any hop
    shares_air: bool = False  # One of the hops is on a radio channel.
    dearest: Price = 0  # the price of the dearest hop
    bottleneck: tuple[Name, Name] | None = None  # that hop's sender and receiver

    def with_hop(self, sender: str, receiver: str, tariff: Tariff, kbps: float, *, is_shared: bool) -> "PathPrice":
        own = min(tariff.price / kbps, MAX_PRICE)
        dearest = (own, (sender, receiver)) if own > self.dearest else (self.dearest, self.bottleneck)
        price, airtime = min(self.price + own, MAX_PRICE), min(self.airtime + 1 / kbps, MAX_PRICE)
        return PathPrice(
            price, airtime, min(self.equal_kbps, tariff.equal_kbps), self.shares_air or is_shared, *dearest
        )


class Quote(Struct, frozen=True, array_like=True):
    """Of the path from one relay to a household, as far as relays know it."""

    down: PathPrice = PathPrice()
    up: PathPrice = PathPrice()
    is_whole: bool = False  # Every hop has a relay that knows its capacity.


class Demands(Struct, frozen=True):
    households: Annotated[tuple[Demand, ...], Meta(max_length=MAX_DEMANDS)]
