"""Every entry that feeds carry. Relays exchange state, not commands: an entry replaces the last with its key.

Layers are counted: 0 is nothing, 1 the base layer. Relays are known by a 32-bit tag of their name, and a link by its
guard's tag followed by its receiver's.
"""

import math
from enum import IntEnum
from hashlib import blake2b
from itertools import pairwise
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct, msgpack

from airfare.model.ladder import MAX_KBPS, MAX_LAYERS, Kbps
from airfare.model.stream import MAX_HOPS, Cause, Name, State, Stream
from airfare.protocol.constants import MAX_CAUSE_BYTES, MAX_HEARD, MAX_PAGES, MAX_PRICES, SCALE, STAKES_PER_PAGE

Count: TypeAlias = Annotated[int, Meta(ge=0)]
Serial: TypeAlias = Annotated[int, Meta(ge=0, lt=2**53)]
"""A count that its reader may add to."""
Layers: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_LAYERS)]
Scaled: TypeAlias = Annotated[int, Meta(ge=-100 * SCALE, le=100 * SCALE)]
Extra: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_KBPS)] | Annotated[float, Meta(ge=0, le=1e18)]
Path: TypeAlias = Annotated[tuple[Name, ...], Meta(max_length=MAX_HOPS + 1)]
Key: TypeAlias = tuple[int, int, int]
"""Kind, subject (a relay, a link or nothing) and slot."""
Rank: TypeAlias = tuple[int, float, str, str, int, tuple[Kbps, ...], tuple[int, ...]]

ROLLS = 2**16
MAX_STAKE_BPS = 2**32 - 1

encode = msgpack.Encoder().encode


def tag_of(name: str) -> int:
    return int.from_bytes(blake2b(name.encode(), digest_size=4).digest()) or 1


def stream_tag(home: str, name: str) -> int:
    return tag_of(f"{home}/{name}")


def link_of(guard: int, receiver: int) -> int:
    return guard << 32 | receiver


def ends_of(link: int) -> tuple[int, int]:
    return link >> 32, link & 0xFFFFFFFF


def scaled(value: float) -> int:
    return round(SCALE * math.log(min(max(value, 1e-40), 1e40)))


def unscaled(code: float) -> float:
    return math.exp(code / SCALE)


def _check_size(cause: Cause | None) -> None:
    """A cause is passed on and saved, so it has to leave room for what goes with it."""
    if cause and len(encode(cause)) > MAX_CAUSE_BYTES:
        raise ValueError("too long a cause")


class Kind(IntEnum):
    GONE = 0
    HEARING = 1
    CAPACITY = 2
    BUDGET = 3
    FLOW_SPEC = 4
    FLOW_STATE = 5
    PRICES = 6
    ECHO = 7
    OPEN = 8
    ASK = 9
    OFFER = 10
    ROUTE = 11
    SAVED = 12
    MANIFEST = 13
    RECALL = 14
    FORECAST = 15
    FILED = 16
    REPORT = 20


class Value(Struct, frozen=True, array_like=True, gc=False):
    pass


class Terms(Value, frozen=True):
    """What guards need to know of a stream."""

    home: Name
    name: Name
    to: Name
    port: Annotated[int, Meta(ge=1, le=65535)] | None
    priority: int
    asked_at: Annotated[float, Meta(ge=-1e12, le=1e12)]
    rates: Annotated[tuple[Kbps, ...], Meta(min_length=1, max_length=MAX_LAYERS)]
    slopes: tuple[Scaled, ...]  # of each layer above the base, in utility per Mbps
    lease: Count = 0  # tells its paths apart, of which only one carries it at a time

    def __post_init__(self) -> None:
        rising = all(low < high <= MAX_KBPS for low, high in pairwise((0, *self.rates)))
        if not rising or len(self.slopes) != len(self.rates) - 1:
            raise ValueError("not a ladder")

    def kbps(self, layers: int) -> Kbps:
        return self.rates[min(layers, len(self.rates)) - 1] if layers else 0

    @property
    def rank(self) -> Rank:
        """The smallest is kept longest. All after the name only breaks ties."""
        return -self.priority, self.asked_at, self.name, self.home, self.lease, self.rates, self.slopes

    @property
    def stream(self) -> tuple[str, str]:
        """Names the stream across the whole mesh."""
        return self.home, self.name


class Standing(IntEnum):
    """How firm a stream's claim to its base layer is. All but the first give it a seat."""

    APPLYING = 0  # a start, or a new path for a stream that still runs on its old one
    ORPHANED = 1  # its home is out of reach, so it may have been stopped since
    NEW = 2  # only just admitted, so some guard may not have heard yet of whatever made room for it
    SETTLED = 3


class Obstacle(IntEnum):
    """Why a stream may not have its base layer. The worst on a path is the one that is reported."""

    NONE = 0
    QUEUED = 1  # a start waits for others to be decided
    REFUSED = 2  # a start has no room beside the seats
    PREEMPTED = 3  # its base layer does not fit beside those that outrank it
    BROKEN = 4

    @property
    def silences(self) -> bool:
        """The others take back no air, and mean nothing to a stream that has been admitted meanwhile."""
        return self >= Obstacle.PREEMPTED


class Limit(Value, frozen=True):
    """The most layers that a stream is offered, and the group that offers no more."""

    layers: Layers = MAX_LAYERS
    group: Count = 0


NO_LIMIT = Limit()


# Facts about one channel. They spread to every guard that they concern.


class Hearing(Value, frozen=True, tag=int(Kind.HEARING)):
    relay: Count
    name: Name
    hears: Annotated[tuple[int, ...], Meta(max_length=MAX_HEARD)]
    steady: Count = 0  # how many of them, from the first, it has heard for long enough to count on reading them itself

    @property
    def key(self) -> Key:
        return Kind.HEARING, self.relay, 0


class Capacity(Value, frozen=True, omit_defaults=True, tag=int(Kind.CAPACITY)):
    link: Count
    kbps: Count
    learned: bool = False  # then it moves in deliberate steps, and already leaves room for fading

    @property
    def key(self) -> Key:
        return Kind.CAPACITY, self.link, 0


class Budget(Value, frozen=True, tag=int(Kind.BUDGET)):
    """The most that a link's holds may add up to. Each raise starts a round of echoes."""

    link: Count
    kbps: Count | Annotated[float, Meta(ge=0, le=1e18)]
    round: Count

    @property
    def key(self) -> Key:
        return Kind.BUDGET, self.link, 0


class FlowSpec(Value, frozen=True, tag=int(Kind.FLOW_SPEC)):
    """A stream on a link. Slots are used again, so entries belong together only if their `flow` is the same."""

    link: Count
    slot: Count
    flow: Count
    terms: Terms
    hops: Annotated[int, Meta(ge=0, le=MAX_HOPS)] = MAX_HOPS  # from its home to this link

    @property
    def key(self) -> Key:
        return Kind.FLOW_SPEC, self.link, self.slot


class FlowState(Value, frozen=True, tag=int(Kind.FLOW_STATE)):
    """What changes about a stream on a link."""

    link: Count
    slot: Count
    flow: Count
    standing: Standing
    contends: bool = False  # nothing on its path shuts it out, so its base layer counts against lesser streams
    kept: Layers = 0  # held, and not being cut
    ask: Layers = 0  # the lower of what it wants and what its path offers
    want: Layers = 0
    bid: Scaled = 0  # the price of its path
    blocker: Count = 0  # the group that keeps it from what it wants, or 0
    dealt: Layers = 0

    @property
    def key(self) -> Key:
        return Kind.FLOW_STATE, self.link, self.slot

    @property
    def live(self) -> bool:
        """It has air, or is asking for some. Any other stream has at most a seat."""
        return self.kept > 0 or self.ask > 0


class Prices(Value, frozen=True, tag=int(Kind.PRICES)):
    """The groups that this link keeps the price of, by the digests of their links."""

    link: Count
    prices: Annotated[tuple[tuple[int, Scaled], ...], Meta(max_length=MAX_PRICES)]
    firm_kbps: Count = 0  # the capacity that a calm may count on, or 0 if the link is not steady

    @property
    def key(self) -> Key:
        return Kind.PRICES, self.link, 0


class Echo(Value, frozen=True, tag=int(Kind.ECHO)):
    """From a link's receiver: what it has passed on was read from all its neighbours after it stored this round."""

    round: Count

    @property
    def key(self) -> Key:
        return Kind.ECHO, 0, 0


# A stream's flow between two hops, under the slot that the upstream hop chose.


class Open(Value, frozen=True, tag=int(Kind.OPEN)):
    slot: Count
    flow: Count
    terms: Terms
    path: Path  # so far

    @property
    def key(self) -> Key:
        return Kind.OPEN, 0, self.slot


class Wish(Value, frozen=True):
    """What a home tells every hop."""

    standing: Standing
    want: Layers = 0
    bid: Scaled = 0
    sending: bool = False  # its sender is on this path, and is not about to leave it
    explain: bool = False  # it wants to know which group limits it
    dealt: Layers = 0  # come before all others: 0 unless its whole path is calm, and then 1 until there is a deal


class Ask(Value, frozen=True, tag=int(Kind.ASK)):
    """Goes downstream, and sums up the path so far. `version` and `ceiling` are a `kernel.hop.Usage`."""

    slot: Count
    flow: Count
    version: Serial
    ceiling: Layers
    wish: Wish
    limit: Limit = NO_LIMIT
    obstacle: Obstacle = Obstacle.NONE

    @property
    def key(self) -> Key:
        return Kind.ASK, 0, self.slot


class Offer(Value, frozen=True, tag=int(Kind.OFFER)):
    """Goes upstream, and sums up the path from here on. `version` and `held` are a `kernel.hop.Report`."""

    slot: Count
    flow: Count
    version: Serial
    held: Layers
    route: Count  # the digest of the `Route` on which they are held
    limit: Limit
    price: Scaled
    obstacle: Obstacle
    cause: Cause | None  # of the obstacle; or of the limit, if the home has asked
    moved: bool  # the routing daemon has left this path
    doubts: Annotated[int, Meta(ge=0, lt=1 << MAX_HOPS)]  # a bit for each hop whose receiver is late, ours lowest

    def __post_init__(self) -> None:
        _check_size(self.cause)

    @property
    def key(self) -> Key:
        return Kind.OFFER, 0, self.slot


class Route(Value, frozen=True, tag=int(Kind.ROUTE)):
    slot: Count
    flow: Count
    path: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=MAX_HOPS + 1)]  # from here on

    @property
    def key(self) -> Key:
        return Kind.ROUTE, 0, self.slot


class Stake(Value, frozen=True):
    """A stream's part in a calm group whose streams want more than fits."""

    group: Annotated[int, Meta(ge=0, lt=2**32)]
    roll: Annotated[int, Meta(ge=0, lt=ROLLS)]  # the sum of those streams' tags
    bps: Annotated[int, Meta(gt=0, le=MAX_STAKE_BPS)]  # above its base layer, that would take all the air there is

    @property
    def key(self) -> tuple[int, int]:
        return self.group, self.roll


Stakes: TypeAlias = Annotated[tuple[Stake, ...], Meta(max_length=STAKES_PER_PAGE)]
"""The bound is on what one message holds. More travel in pages."""
Page: TypeAlias = Annotated[int, Meta(ge=0, lt=MAX_PAGES)]


class Outlook(Value, frozen=True):
    """What a stream can expect of some calm groups."""

    reach: Annotated[int, Meta(ge=1, le=MAX_LAYERS)]  # the layers that would fit beside base layers alone
    stakes: Stakes | None  # None while a rival's path is not calm


class Forecast(Value, frozen=True, tag=int(Kind.FORECAST)):
    slot: Count
    flow: Count
    outlook: Outlook | None  # from here to the end of the path, if all of that is calm
    page: Page = 0
    more: bool = False

    @property
    def key(self) -> Key:
        return Kind.FORECAST, self.page, self.slot


# Claims spread to every relay that carries a stream of their cluster.


class Claim(Value, frozen=True):
    """All that a deal needs to know of a stream. One with no stakes only replaces an earlier one."""

    stream: Annotated[int, Meta(ge=0, lt=2**32)]
    version: tuple[Serial, Serial]
    layers: Annotated[tuple[tuple[Extra, Extra], ...], Meta(max_length=MAX_LAYERS)]  # kbps and utility above the base
    stakes: Stakes
    held: Layers = 0  # when the claim was made

    def __post_init__(self) -> None:
        rising = all(low <= high for (low, _), (high, _) in pairwise(self.layers))  # rounding may make two equal
        if self.stakes and not (rising and len(self.layers) > 1 and self.layers[0] == (0, 0)):
            raise ValueError("not a ladder")
        if len({stake.key for stake in self.stakes}) < len(self.stakes):
            raise ValueError("not a stream's stakes")


class Filed(Value, frozen=True, tag=int(Kind.FILED)):
    slot: Count
    claim: Claim
    page: Page = 0
    more: bool = False

    @property
    def key(self) -> Key:
        return Kind.FILED, self.page, self.slot


# A home's ledger, as sent to a witness and as sent back.


class Saved(Value, frozen=True, tag=int(Kind.SAVED)):
    slot: Count
    stream: Stream
    cap: Kbps | None = None
    end: State | None = None
    cause: Cause | None = None

    def __post_init__(self) -> None:
        _check_size(self.cause)

    @property
    def key(self) -> Key:
        return Kind.SAVED, 0, self.slot


class Manifest(Value, frozen=True, tag=int(Kind.MANIFEST)):
    """Heads a ledger, on a disk or on its way to one."""

    fence: Serial = 0  # the highest incarnation that the home has claimed
    version: tuple[Serial, Serial] = (0, 0)
    witnesses: Path = ()
    former: Path = ()  # while the witnesses change, both sets need a quorum
    signpost: bool = False  # kept by a neighbour that is no witness: it names them, and has no sessions behind it

    @property
    def key(self) -> Key:
        return Kind.MANIFEST, 0, 0


class DiskState(IntEnum):
    SYNCED = 0
    WRITING = 1
    FAILING = 2


class Report(Value, frozen=True, tag=int(Kind.REPORT)):
    """What a neighbour holds of a home's ledger. A recovery may use any report, and a write only a synced one."""

    manifest: Manifest
    disk: DiskState
    with_sessions: bool = False

    @property
    def key(self) -> Key:
        return Kind.REPORT, 0, 0


class Recall(Value, frozen=True, tag=int(Kind.RECALL)):
    """The home wants its sessions back."""

    @property
    def key(self) -> Key:
        return Kind.RECALL, 0, 0


class Gone(Value, frozen=True, tag=int(Kind.GONE)):
    key: Key


Fact: TypeAlias = Hearing | Capacity | Budget | FlowSpec | FlowState | Prices
Entry: TypeAlias = Fact | Echo | Open | Ask | Offer | Route | Forecast | Filed | Saved | Manifest | Report | Recall
