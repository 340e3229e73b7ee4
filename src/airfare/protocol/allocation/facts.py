"""What a steward's allocator is told, and what it answers. It sees no messages, and knows of no faults."""

import math
from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple, Protocol

from airfare.model.ladder import MAX_LAYERS
from airfare.model.stream import Cause, GroupStatus
from airfare.protocol.encoding import LinkId
from airfare.protocol.wire import GroupAir, Obstacle, Standing, Terms


@dataclass(eq=False, slots=True)
class LinkFacts:
    """One direction of a link that carries streams or keeps seats. Its owner changes it in place."""

    id: LinkId
    guard: str
    receiver: str
    kbps: float = 0  # its latest capacity above zero, or 0 if none is known or it has long been down
    has_all_conflicts: bool = True  # until whom its receiver hears is known, its groups can be cut but not raised
    is_up: bool = True  # a link that is down carries nothing and preempts nobody, but its seats count against starts
    is_owned: bool = False  # only the groups with a link that this steward owns are its business
    is_seniors: bool = False  # a senior steward owns it, and so prices and plans the groups that it is in
    lag_s: float = 0  # from a change of its capacity until the steward hears of it
    guess_kbps: float | None = None  # these three are as in `ports.Link`
    brake_kbps: float | None = None
    ceiling_kbps: float | None = None
    owed_kbps: float = 0  # after a restart, the seats that it may have had. The streams that it has now may be others
    saved_price: float = 0  # the sum of its groups' prices, as its guard last heard it from any steward
    is_a_guess: bool = False  # it stands in for rivals that cannot be heard, whose streams may have stopped
    # If it stands for the routers beyond a link's first hop, it has no rivals on the air. It is then a group with its
    # guard's other links that have this number, or by itself if that is 0.
    limit: int | None = None


@dataclass(eq=False, slots=True)
class PathFacts:
    """The part of one path of a stream that lies in the zone. Its owner changes it in place.

    A stream can have several paths at once: while it moves, and while seats remain beyond a break. Its sender sends on
    one at a time, so on a link that they share only the largest counts.
    """

    terms: Terms
    links: tuple[LinkFacts, ...] = ()
    standing: Standing = Standing.APPLYING
    takes_rulings: bool = False  # otherwise it only holds seats and airtime, and can be neither cut nor raised
    is_whole: bool = False  # it has reached its destination, and `links` has all its links in the zone
    held: int = 0  # its sender cannot be sending more layers, now or by any ruling so far. `on_ruling` keeps this true
    reserved: int = 0  # as in the latest ruling, or 0 if that reservation has become void and must be made again
    sending: int = 0  # the layers that its sender was last known to send
    want: int = 0  # its sender's choice, from the path's price, its own curve and its cap
    top: int = MAX_LAYERS  # the most that its cap allows
    is_sated: bool = False  # it borrows, but has lately sent less than its grant
    allowed_elsewhere: int = MAX_LAYERS  # the least `Ruling.allowed` of its other zones, and its guards' own cuts
    obstacle_elsewhere: Obstacle = Obstacle.NONE  # the worst, breaks anywhere on the path included
    rent: float = 0  # the sum of its other zones' prices, in utility per Mbps
    tolls: tuple[float, ...] = ()  # the sums of its other zones' `Ruling.tolls`
    delay_s: float = 0  # from a ruling until it reaches the home
    likely_delay_s: float = 0  # the same for a path that has no contact yet, on hops as slow as promised
    round_trip_s: float = 0  # to its contact
    is_promised: bool = False  # it is a start whose contact has passed on a permit, so its home may have admitted it
    knows_its_obstacle: bool = True  # its contact has seen that it is refused or preempted, if it is
    explain: bool = False  # its home wants to know which group limits it
    claimed_at: float = -math.inf  # when the steward heard of it as a start, which needs a roll call from then


class Ruling(NamedTuple):
    """A steward's decision about one path. A sender may rise to the least `reserved`, and must fall to any `limit`."""

    reserved: int = 0
    limit: int = MAX_LAYERS
    allowed: int = MAX_LAYERS  # what it could have here, if its other zones agreed
    obstacle: Obstacle = Obstacle.NONE
    cause: Cause | None = None  # of the obstacle; or else the tightest group, while the home asks for that
    price: float = 0  # of the path's links in the zone, in utility per Mbps
    thin_to: int = MAX_LAYERS  # the most layers that the first relay of the zone forwards
    groups: tuple[GroupAir, ...] = ()  # the fullest, for a stream that borrows
    tolls: tuple[float, ...] = ()  # in a bargain, what each upper layer costs the zone's other streams in utility
    at_once: int = 0  # of the reserved layers, those for which its sender need not wait for fences


class Clearance(IntEnum):
    """What may be newly reserved on a link, given how sure the steward is that it knows all the link's rivals."""

    NOTHING = 0
    BASES = 1  # the base layers of admitted streams
    LAYERS = 2  # upper layers too
    STARTS = 3  # new streams too. Below this level a start waits


class LinkLoad(NamedTuple):
    """What a link's guard is told, for its radio, its status and its saved prices."""

    groups: tuple[GroupStatus, ...]  # its fullest groups first, each within `MAX_GROUP_BYTES`
    base_load: float  # these two are as in `ports.LinkUse`
    applying_load: float
    price: float  # the sum of its groups' prices
    group_count: int = 0  # with those that are left out


class AllocatorListener(Protocol):
    def clearance(self, link: LinkFacts, wanted: Clearance, claimed_at: float) -> Clearance:
        """Returns a link's clearance, up to `wanted`. If it is less, the allocator is woken once it may rise."""

    def is_current(self, link: LinkFacts) -> bool:
        """Whether what is known of a link's rivals is fresh enough to refuse a start on, though some may be unknown."""

    def heard_at(self, link: LinkFacts) -> float:
        """Returns when a link's guard was last heard."""

    def on_ruling(self, path: PathFacts, ruling: Ruling) -> None:
        """Sends a ruling that differs from the last, and updates the path's `held` and `reserved`."""

    def on_planned(self) -> None:
        """A plan has ended, so `is_settled` and `load_of` may have changed."""
