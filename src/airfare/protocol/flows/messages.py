"""The entries of a flow between two hops. They are keyed by a slot that the upstream hop chooses."""

from itertools import zip_longest
from typing import Annotated, TypeAlias

from msgspec import Meta

from airfare.model.ladder import MAX_LAYERS
from airfare.model.stream import MAX_HOPS, Cause, Name
from airfare.protocol.constants import HOP_S, MAX_LENDING_GROUPS
from airfare.protocol.encoding import Count, Key, Serial, Value
from airfare.protocol.wire import GroupAir, Obstacle, Standing, Terms, from_log_scale, to_log_scale
from airfare.protocol.wire.values import Layers, LogScaled, Path, check_size

OPEN, ASK, ROUTE, OFFER = range(40, 44)
MAX_PATH_ZONES = 64
FREE = to_log_scale(0)

Milliseconds: TypeAlias = Annotated[int, Meta(ge=0, lt=2**16)]
Stamps: TypeAlias = Annotated[tuple[Count, ...], Meta(max_length=MAX_HOPS + 1)]
Groups: TypeAlias = Annotated[tuple[GroupAir, ...], Meta(max_length=MAX_LENDING_GROUPS)]
Tolls: TypeAlias = Annotated[tuple[Annotated[float, Meta(ge=0)], ...], Meta(max_length=MAX_LAYERS)]


HOP_MS = round(1000 * HOP_S)


def distance_of(hops: int, delay_ms: int) -> int:
    """Returns the hops from a home, or as many hops of the promised delay as would take as long."""
    return max(hops, (delay_ms + HOP_MS - 1) // HOP_MS)


def milliseconds(seconds: float) -> int:
    return min(round(1000 * seconds), 2**16 - 1)


def add_prices(one: int, other: int) -> int:
    if FREE in (one, other):
        return max(one, other)
    return to_log_scale(from_log_scale(one) + from_log_scale(other))


def add_tolls(one: Tolls, other: Tolls) -> Tolls:
    return tuple(map(sum, zip_longest(one, other, fillvalue=0.0))) if one and other else one or other


class ZoneStamps(Value, frozen=True):
    """The stamps of a flow's claims in one zone."""

    zone: Count
    stamps: Stamps
    has_contact: bool = False  # a relay offers no more than the zone's steward permits for exactly these stamps


AllStamps: TypeAlias = Annotated[tuple[ZoneStamps, ...], Meta(max_length=MAX_PATH_ZONES)]


class Open(Value, frozen=True, omit_defaults=True, tag=OPEN):
    """Opens a flow at the next hop. It is the same flow for as long as `serial` is the same."""

    slot: Count
    serial: Count
    terms: Terms
    path: Path = ()  # the relays that the flow has crossed so far
    delay_ms: Milliseconds = 0  # from the receiver back to the home
    channel: int = 0  # of the link that it arrives by
    owner: Count = 0  # the zone that owns that link
    stamps: AllStamps = ()  # from the relays so far

    @property
    def key(self) -> Key:
        return OPEN, 0, self.slot

    @property
    def distance(self) -> int:
        return distance_of(len(self.path), self.delay_ms)


class Wish(Value, frozen=True):
    """What a stream's home tells every hop on its path."""

    standing: Standing
    want: Layers = 0
    layers: Layers = 0  # that its sender may be sending
    sending: bool = False  # its sender is on this path, and is not about to leave it
    explain: bool = False  # the home wants to know which group limits the stream
    top: Layers = MAX_LAYERS  # the most that its cap allows
    is_sated: bool = False  # it borrows, but has lately sent less than its grant


class Ask(Value, frozen=True, omit_defaults=True, tag=ASK):
    """Travels downstream, and sums up the path so far."""

    slot: Count
    serial: Count
    version: Serial  # of the last offer that its sender has seen
    promise: Layers  # the most that the stream's sender can be sending, or can rise to by earlier offers
    wish: Wish
    allowed: Layers = MAX_LAYERS
    price: LogScaled = FREE
    obstacle: Obstacle = Obstacle.NONE
    tolls: Tolls = ()

    @property
    def key(self) -> Key:
        return ASK, 0, self.slot


class Route(Value, frozen=True, omit_defaults=True, tag=ROUTE):
    """Travels upstream once the flow has reached its last relay, and names the relays and zones on the way."""

    slot: Count
    serial: Count
    version: Count
    path: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=MAX_HOPS + 1)]
    stamps: AllStamps
    step_kbps: Count  # the most that it may begin with at once: 0 unless all fences stand, `MAX_KBPS` if it has none
    tail: Name | None = None  # by which it goes on from the last relay
    gaps: Path = ()  # the relays whose links cross routers that run no relay
    delay_ms: Milliseconds = 0  # the time that news takes from the last relay to here, if the path may be too slow
    beyond: Name | None = None  # the router outside the mesh to which the last relay hands its packets
    lost_at: Name | None = None  # the last relay that has yet to see its packets arrive again, after a loss

    @property
    def key(self) -> Key:
        return ROUTE, 0, self.slot


class Offer(Value, frozen=True, omit_defaults=True, tag=OFFER):
    """Travels upstream, and sums up the rest of the path."""

    slot: Count
    serial: Count
    version: Serial  # rises whenever `reserved` falls
    route: Count  # the version of the `Route` that it belongs to
    reserved: Layers  # the sender may rise to this
    limit: Layers  # and must fall to this
    allowed: Layers  # what the zones from here on would give it, if the others agreed
    price: LogScaled
    obstacle: Obstacle
    cause: Cause | None  # the cause of the obstacle; or that of the limit, if the home has asked
    moved: bool  # the routing daemon has left this path
    groups: Groups  # the fullest, if it borrows
    warned: bool  # every relay from here on knows that the sender is about to leave this path
    tolls: Tolls = ()
    thin_to: Layers = MAX_LAYERS  # the most layers to forward, until the sender has obeyed a cut
    at_once: Layers = 0  # the sender may rise to this without waiting for fences

    def __post_init__(self) -> None:
        check_size(self.cause)

    @property
    def key(self) -> Key:
        return OFFER, 0, self.slot


PERMIT = 44


class Permit(Value, frozen=True, omit_defaults=True, tag=PERMIT):
    """A steward's ruling, which it mails to the flow's contact. Its fields mean what an `Offer`'s do."""

    slot: Count
    tenure: Count  # `reserved` holds only during this tenure of the contact
    version: Count
    reserved: Layers
    limit: Layers
    allowed: Layers
    price: LogScaled = FREE
    obstacle: Obstacle = Obstacle.NONE
    thin_to: Layers = MAX_LAYERS
    cause: Cause | None = None
    groups: Groups = ()
    tolls: Tolls = ()
    at_once: Layers = 0

    def __post_init__(self) -> None:
        check_size(self.cause)

    @property
    def key(self) -> Key:
        return PERMIT, 0, self.slot


FlowEntry: TypeAlias = Open | Ask | Route | Offer
