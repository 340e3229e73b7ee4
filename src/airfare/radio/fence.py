"""Divides a channel's spare airtime among the radios that send on it. Nothing here does any I/O.

Traffic with no grant is in nobody's books. If each radio sent it at its link's full rate, the air would overflow, and
the radios would drop packets whatever their layer. So each radio has a *fence*: a limit on the share of the airtime
that it may fill. The fences on a channel fit together before any traffic comes, so a sudden flood needs no reaction.

The shares come from an auction in the beacons:

1. Each radio bids the airtime of its apps' grants, and a weight that follows how much else it sends.
2. Each radio divides what the grants around it leave by the sum of the weights around it, and offers the quotient.
3. A radio's share is its grants, plus its weight times the lowest offer that it hears.

A radio announces a higher weight before it uses it, so that the others have made room by then. Fences stand only near
a stream that does not borrow, since any other can slow down and send again.
"""

import math
from collections.abc import Sequence
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from airfare.protocol.ports import FENCES_MOVE_S, STEP_SHARE

FILLED = 0.98  # of the airtime, by all the fences together
MARGIN = 1.1  # A radio has this many times its grants, for their headers and for other traffic's 5%.
LEAST_MARGIN = 1.05  # Where that does not fit, it has only enough for the headers.
BID_LASTS_S = 3.5  # so that a relay which has died slows nobody for 5 s
MAKE_ROOM_S = 0.6  # for a bid to travel two hops in hurried beacons, and for the fences there to be lowered
IDLE_WEIGHT = 0.08  # of all the idle radios around one, together. A radio that wants all it can get has at least 1
LEAST_SPARE = 0.01  # of the airtime, even if grants take it all, so that connections stay open
FULL = 0.85  # A radio that uses this much of its spare airtime wants more.
GROWTH, FIRST_WEIGHT = 4, 0.25  # A full radio's weight grows by this factor, and to at least this.
SMALL_GROWTH = 1.5  # One that had found its level tries this first, since it seldom needs much more.
HEADROOM = 1.4  # A radio that is not full asks for this many times its recent peak,
PEAK_HALF_LIFE_S = 2.0  # which it forgets this fast. Acknowledgements come in bursts, and must not wait for a raise.
NEWS = 1.15  # A figure that changes by less than this factor can wait for the next beacon.
BUSY_NEWS = 0.1  # So can such a change of the airtime that a radio uses, by which others work out their links' speeds.

Amount: TypeAlias = Annotated[float, Meta(ge=0, le=1e6)]


class Bid(Struct, frozen=True, array_like=True):
    """What a radio's beacons say while its fence stands."""

    reserved: Amount = 0  # the share of the airtime that apps' streams from this radio are granted
    weight: Amount = 0
    is_fragile: bool = False  # One of those streams does not borrow.
    crowd: Annotated[int, Meta(ge=1, le=10**6)] = 1  # how many radios it hears
    offer: Amount | None = None  # airtime for each unit of weight, if it sends or hears a fragile stream
    margin: Annotated[float, Meta(ge=1, le=2)] = MARGIN  # that fits for the grants around it
    busy: Amount = 0  # the airtime of all that it has just sent, if its fastest link's figure is right


class Load(Struct, frozen=True):
    """What one radio sends. The first two are shares of the airtime."""

    other: float = 0  # what it has lately sent beyond its grants
    reserved: float = 0  # by its streams
    borrowers: int = 0
    is_fragile: bool = False
    busy: float = 0  # as in `Bid`


class Fence:
    """Of one radio."""

    def __init__(self) -> None:
        self.bid: Bid | None = None
        self.spare: float | None = None  # the airtime that it may fill besides its grants and their margin, if limited
        self.margin = MARGIN
        self.step_share = 0.0  # the airtime that a new stream from here may take before the fences have moved
        self._protects_since = math.inf
        self._weight = 0.0
        self._peak = 0.0
        self._raised_at = self._stepped_at = -math.inf

    def step(self, now: float, load: Load, heard: Sequence[Bid]) -> None:
        """`heard` has a bid for each radio in reach on the channel. It is empty for one that has announced none."""
        offers = [each.offer for each in heard if each.offer is not None]
        protecting = load.is_fragile or any(each.is_fragile for each in heard)
        self._protects_since = min(self._protects_since, now) if load.is_fragile else math.inf
        self.step_share = STEP_SHARE if now >= self._protects_since + FENCES_MOVE_S else 0
        if not (protecting or offers):
            self.bid = self.spare = None
            return
        crowd = max(len(heard), 1)
        least = IDLE_WEIGHT / max([crowd, *(each.crowd for each in heard)])
        self._reweigh(now, load, least)
        weights = self._weight + sum(each.weight or least for each in heard)
        reserved = load.reserved + sum(each.reserved for each in heard)
        margin = MARGIN if MARGIN * reserved <= 1 else max(1 / reserved, LEAST_MARGIN)
        self.margin = min([margin, *(each.margin for each in heard)])
        offer = max(FILLED - MARGIN * reserved, LEAST_SPARE) / weights
        share = self._weight * min([offer, *offers])
        is_waiting = now < self._raised_at + MAKE_ROOM_S
        self.spare = min(share, self.spare) if is_waiting and self.spare else share
        offered = offer if protecting else None
        self.bid = Bid(
            min(load.reserved, 1), self._weight, load.is_fragile, crowd, offered, margin, round(load.busy, 2)
        )

    def _reweigh(self, now: float, load: Load, least: float) -> None:
        self._peak = max(load.other, self._peak * 0.5 ** ((now - self._stepped_at) / PEAK_HALF_LIFE_S))
        self._stepped_at = now
        if self.spare is None:  # It had no limit until now, so any weight is a cut.
            self._weight = min(max(load.other, least), 1)
        elif now >= self._raised_at + 2 * MAKE_ROOM_S:  # By then, the last raise shows in what it has sent.
            is_settled = self._weight > least and now >= self._raised_at + 3 * MAKE_ROOM_S
            wanted = min(max(self._wanted_weight(load, self.spare, is_settled), least), 1 + load.borrowers)
            if wanted > self._weight:
                self._raised_at = now
            self._weight = wanted

    def _wanted_weight(self, load: Load, spare: float, is_settled: bool) -> float:
        if load.other >= FULL * spare:
            return SMALL_GROWTH * self._weight if is_settled else max(GROWTH * self._weight, FIRST_WEIGHT)
        is_too_much = NEWS * HEADROOM * self._peak < spare
        return self._weight / NEWS if is_too_much else self._weight


def is_news(old: Bid | None, new: Bid | None) -> bool:
    """Whether neighbours should hear of the change at once, because they must make room or are held back."""
    if old is None or new is None:
        return old is not new
    if old.is_fragile != new.is_fragile or new.weight > old.weight or new.reserved > old.reserved + LEAST_SPARE:
        return True
    if abs(new.busy - old.busy) > BUSY_NEWS:
        return True
    if old.offer is None or new.offer is None:
        return old.offer is not new.offer
    return not old.offer / NEWS <= new.offer <= old.offer * NEWS
