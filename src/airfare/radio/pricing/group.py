"""The price of the airtime around one radio, which follows what is sent there. Nothing here does any I/O.

A radio's group is the links of which it hears either end. A link's figure is for the link alone, so collisions let a
group fill only a part of the airtime. That part is learned from how long packets wait, and there are two such targets.
Downloads yield to keep waits short, since a film's connection over several hops slows down long before the air is full.
Films yield only to keep a queue from growing. A slow link beside hidden senders has long waits at any load.
"""

import math
from collections.abc import Collection
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct
from msgspec.structs import astuple, replace

from airfare.model.quotes import ANY_KBPS, MAX_PRICE, Tariff
from airfare.model.room import HouseholdsRoom

GAIN = 0.3  # for each second. News and packets take over 3 s to cross seven slow hops and come back
FASTEST_FALL = 1.0  # for each second. A price that holds nobody back may still be needed in a moment
NEGLIGIBLE = 0.02  # of the price at which households would yield
LEAP = 2.0  # times the excess: the part of what households pay, to which an overload takes the price at once
FILMS_YIELD = 0.7  # A film's rate follows the price about this much as closely as a download's does.
SLACK, DEEPEST_FALL = 0.85, 0.5  # If even the peak load is under the first, the price leaps down in the same way.
LEAST_HELD = 0.5  # of a load. If less of it is households', steps are no larger for that
SENDERS_TARGET = 0.95  # for any one sender
SATURATED = 0.97  # A sender that is paced shows no more airtime than this, however much is offered to it.
SATURATED_LEAP = 1.1  # So its price leaps again each time that the last leap has reached the gates.
FREE_WIRE = 0.6  # A wire with a lighter load has no price. If it fills again, its relay's own queue shares it out.

SHORT_WAIT_S = 0.022  # at which each target stays as it is
LONG_WAIT_S = 0.09  # A faded link beside hidden senders waits for 70 ms at any load.
LEAST_DOWNLOADS = 0.22  # of the airtime is left to downloads at a short wait, and less at a longer one
HEEDED = 1.25  # times the households' airtime is the most that counts, besides the grants
MUCH_UNPRICED = 0.15  # of the airtime, beyond that
LEAST_AIRTIME = 0.05  # is left to households, however much is granted

FIRST_TARGET = 0.8
MOST_TARGET = 1.2  # Some links of a group can send at the same time.
LEAST_TARGET = 0.4  # A wait under a lighter load has another cause, and slowing households would not end it.
TARGET_GAIN, EXPLORING_GAIN = 0.04, 0.025  # for each second. The second is for a rise above the first target
OVERLOAD, DRAIN_S = 1.25, 2.0  # During a load of so many targets and just after, a wait says nothing of the target.
MOST_DRAIN = 0.2  # of the airtime. It is otherwise what would drain the excess wait in a second
FULL = 0.9  # of the target. A lighter load says nothing of a higher one

# A queue that stands under a light load may be a deep fade, which no target reaches. Only a gate's cuts can test that.
SWAMPED_WAIT_S, SWAMPED_FOR_S, LIGHT_LOAD, CLEARED_LOAD = 0.15, 3.0, 0.5, 0.6
DOUBT_S = 120.0  # for which the figures are doubted after that, unless the air is seen to carry more

Figure: TypeAlias = Annotated[float, Meta(ge=0, le=1e15)]


class Sending(Struct, frozen=True, array_like=True):
    """What one radio sends. All but the wait are sums over its links of a rate over that link's capacity."""

    wait_s: Figure = 0  # on the worst of its busy links
    airtime: Figure = 0
    sustained: Figure = 0  # the least that it has been in the last few readings
    peak: Figure = 0  # and the most
    granted: Figure = 0  # to streams
    households: Figure = 0  # the part that follows prices
    downloads: Figure = 0  # a part of that
    slope: Figure = 0  # of the households' airtime, against the price
    crowd: Figure = 0  # what one kbps for each busy household would take
    falling: Figure = 0  # the households' airtime, times the part by which their price must fall in each second
    urgent: Figure = 0  # the part of the households' airtime that is for films and calls
    urgent_crowd: Figure = 0  # as `crowd`, for those households
    streams_crowd: Figure = 0  # and for apps' streams


def together(parts: Collection[Sending]) -> Sending:
    waits_s, *sums = zip(*map(astuple, (Sending(), *parts)), strict=True)
    return Sending(max(waits_s), *map(sum, sums))


def _heeded(sending: Sending, part: float, *, counts_wait: bool) -> Sending:
    airtime, sustained, peak = part * sending.airtime, part * sending.sustained, part * sending.peak
    return replace(sending, wait_s=sending.wait_s * counts_wait, airtime=airtime, sustained=sustained, peak=peak)


def _left_to_downloads(wait_s: float) -> float:
    lateness = (wait_s - SHORT_WAIT_S) / (LONG_WAIT_S - SHORT_WAIT_S)
    return max(LEAST_DOWNLOADS * min(1 - lateness, 1), LEAST_AIRTIME)


class Target:
    """The load at which packets wait for a given time."""

    def __init__(self, wait_s: float, first: float) -> None:
        self.load, self._wait_s = first, wait_s
        self._settled_s = 0.0  # since the last overload

    def follow(self, seconds: float, sent: Sending) -> float:
        """Returns the logarithm of the load's excess. While packets wait too long, it leaves room to drain them."""
        lateness = min(sent.wait_s / self._wait_s - 1, 3)
        self._settled_s = 0 if sent.airtime > OVERLOAD * self.load else self._settled_s + seconds
        if lateness > 0:
            is_telling = sent.airtime > LEAST_TARGET and self._settled_s > DRAIN_S
        else:
            is_telling = sent.airtime > FULL * self.load or self.load < FIRST_TARGET
        if is_telling:
            gain = EXPLORING_GAIN if lateness < 0 and self.load > FIRST_TARGET else TARGET_GAIN
            self.load = min(max(self.load * math.exp(-gain * seconds * lateness), LEAST_TARGET), MOST_TARGET)
        return math.log(max(sent.airtime, 1e-6) / self.load) + min(max(sent.wait_s - self._wait_s, 0), MOST_DRAIN)


class AirPrice:
    def __init__(self, *, is_shared: bool) -> None:
        self.price = 0.0  # the utility of all the airtime, at the margin
        self.has_unpriced = False
        self.room = HouseholdsRoom()
        self._swamped_s = self._doubt_s = 0.0
        first = FIRST_TARGET if is_shared else MOST_TARGET
        self.comfort, self.limit = Target(SHORT_WAIT_S, first), Target(LONG_WAIT_S, first)
        self._equal_kbps, self._free_below = ANY_KBPS, 0 if is_shared else FREE_WIRE

    @property
    def tariff(self) -> Tariff:
        return Tariff(self.price, self._equal_kbps)

    @property
    def is_in_doubt(self) -> bool:
        """Whether its links may carry far less than their figures, so that its price alone cannot keep a queue away."""
        return self._doubt_s > 0

    def keep_room(self, now: float, sent: Sending) -> None:
        self.room.follow(now, sent.urgent / min(self.limit.load, SENDERS_TARGET), sent.urgent_crowd, sent.streams_crowd)

    def step(self, seconds: float, senders: Collection[Sending], *, is_near_unpriced: bool) -> None:
        """A step is in proportion to the mean price of airtime on the households' paths.

        So no household's rate moves by more than the excess, however many there are and however many groups it crosses.
        """
        sent = together(senders := self._heed(senders, is_near_unpriced))
        discomfort, overload = self.comfort.follow(seconds, sent), self.limit.follow(seconds, sent)
        self._doubt(seconds, sent)
        self._equal_kbps = round(SLACK * min(self.limit.load, SENDERS_TARGET) / max(sent.crowd, 1 / ANY_KBPS))
        if not (sent.airtime > self._free_below and sent.households and sent.slope):
            self.price = 0.0
            return
        fullest = max(each.airtime for each in senders)
        overload = max(overload, math.log(fullest / SENDERS_TARGET))
        discomfort = min(discomfort, (sent.downloads - _left_to_downloads(sent.wait_s)) / sent.airtime)
        room = math.log(sent.households / LEAST_AIRTIME)
        excess = max(min(max(overload, discomfort), room, 1), -1)
        paid, held = sent.households / sent.slope, sent.downloads + FILMS_YIELD * (sent.households - sent.downloads)
        scale = max(self.price, paid) / min(max(held / sent.airtime, LEAST_HELD), 1)
        step = math.expm1(GAIN * seconds * excess)
        self.price *= math.exp(-seconds * sent.falling / sent.households)
        leap = min(self._leap(excess, senders), LEAP * room)
        price = max(self.price + step * scale, self.price * math.exp(-FASTEST_FALL * seconds), leap * paid)
        if (shortfall := math.exp(excess) * sent.peak / sent.airtime) < SLACK:
            price = min(price, max(shortfall, DEEPEST_FALL) * paid)
        self.price = min(price, MAX_PRICE) if price > self.price or price > NEGLIGIBLE * paid else 0.0

    def _doubt(self, seconds: float, sent: Sending) -> None:
        is_swamped = sent.wait_s > SWAMPED_WAIT_S and sent.airtime < LIGHT_LOAD
        self._swamped_s = self._swamped_s + seconds if is_swamped else 0
        if self._swamped_s > SWAMPED_FOR_S:
            self._doubt_s = DOUBT_S
        else:
            self._doubt_s = 0 if sent.airtime > CLEARED_LOAD and sent.wait_s < LONG_WAIT_S else self._doubt_s - seconds

    def _heed(self, senders: Collection[Sending], is_near_unpriced: bool) -> list[Sending]:
        """Leaves out most of the traffic that has no grant and pays no price, as from a gate that has died.

        It would take whatever the households gave up, so neither it nor its queue is a reason to slow them.
        """
        sent = together(senders)
        part = min((sent.granted + HEEDED * sent.households) / max(sent.airtime, 1e-6), 1)
        self.has_unpriced = (1 - part) * sent.airtime > MUCH_UNPRICED
        return [_heeded(each, part, counts_wait=not (self.has_unpriced or is_near_unpriced)) for each in senders]

    def _leap(self, excess: float, senders: Collection[Sending]) -> float:
        """The least price, over what households paid when they sent this. So a leap is not repeated for old news."""
        sustained = sum(each.sustained for each in senders) / self.limit.load
        if sustained > OVERLOAD:
            return sustained
        return SATURATED_LEAP if any(each.sustained > SATURATED for each in senders) else min(LEAP * excess, 1)
