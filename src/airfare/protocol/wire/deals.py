"""The entries of deals. Forecasts travel to a stream's home, and claims to every relay of its cluster."""

from itertools import pairwise
from typing import Annotated, TypeAlias

from msgspec import Meta

from airfare.model.ladder import MAX_KBPS, MAX_LAYERS
from airfare.protocol.constants import MAX_PAGES, STAKES_PER_PAGE
from airfare.protocol.encoding import Count, Key, Serial, Value
from airfare.protocol.wire.values import Kind, Layers

Extra: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_KBPS)] | Annotated[float, Meta(ge=0, le=1e18)]

ROLLS = 2**16
MAX_STAKE_BPS = 2**32 - 1
MAX_DOUBLINGS = 64  # more than any capacity needs


class Stake(Value, frozen=True, omit_defaults=True):
    """A stream's stake in a group that is in steady state, and whose streams want more than fits."""

    group: Annotated[int, Meta(ge=0, lt=2**32)]
    roll: Annotated[int, Meta(ge=0, lt=ROLLS)]  # the sum of the tags of the group's streams
    bps: Annotated[int, Meta(gt=0, le=MAX_STAKE_BPS)]  # the rate above its base that would fill the group
    doublings: Annotated[int, Meta(ge=0, le=MAX_DOUBLINGS)] = 0  # how often to double `bps`, where that is too narrow

    @property
    def kbps(self) -> float:
        return (self.bps << self.doublings) / 1000

    @property
    def key(self) -> tuple[int, int]:
        return self.group, self.roll


Stakes: TypeAlias = Annotated[tuple[Stake, ...], Meta(max_length=STAKES_PER_PAGE)]
"""The length is limited to what one message can carry. Further stakes travel in further pages."""
Page: TypeAlias = Annotated[int, Meta(ge=0, lt=MAX_PAGES)]


class Outlook(Value, frozen=True):
    """What a stream can expect from the groups on a steady part of its path."""

    reach: Annotated[int, Meta(ge=1, le=MAX_LAYERS)]  # the layers that would fit beside base layers alone
    stakes: Stakes | None  # None while a rival's path is not steady


class Forecast(Value, frozen=True, tag=int(Kind.FORECAST)):
    """One page of a stream's outlook, on its way upstream to the home."""

    slot: Count
    serial: Count
    outlook: Outlook | None  # from here to the end of the path, if all of that is steady
    page: Page = 0
    more: bool = False

    @property
    def key(self) -> Key:
        return Kind.FORECAST, self.page, self.slot


class Claim(Value, frozen=True):
    """Everything that a deal needs to know about a stream. A claim with no stakes only replaces an earlier one."""

    stream: Count
    version: tuple[Serial, Serial]
    layers: Annotated[tuple[tuple[Extra, Extra], ...], Meta(max_length=MAX_LAYERS)]  # kbps and utility above the base
    stakes: Stakes
    reserved: Layers = 0  # the layers that were reserved when the claim was made
    is_late: bool = False  # whether it was made so late in a steady state that the optimum is already due

    def __post_init__(self) -> None:
        rising = all(low <= high for (low, _), (high, _) in pairwise(self.layers))  # rounding may make two equal
        if self.stakes and not (rising and len(self.layers) > 1 and self.layers[0] == (0, 0)):
            raise ValueError("not a ladder")
        if len({stake.key for stake in self.stakes}) < len(self.stakes):
            raise ValueError("not a stream's stakes")


class Filed(Value, frozen=True, tag=int(Kind.FILED)):
    """One page of a claim, as it is stored in a feed."""

    slot: Count
    claim: Claim
    page: Page = 0
    more: bool = False

    @property
    def key(self) -> Key:
        return Kind.FILED, self.page, self.slot
