"""Learns what a path through plain routers carries, from the delay of pings and the rate that is sent into it.

There is no limit until a queue stands on the path. The rate at which it then carries our packets is its capacity. The
fence goes below it as a trial. If the queue drains, it was ours, and the allocator is told. If it does not, the delay
has another cause, such as uploads or a longer route, and the trial is undone.

After a pause the limit rises in growing steps, until the queue is back or the limit is lifted. The pause doubles each
time that the same capacity is found.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from msgspec import Struct

from airfare.protocol.ports import LinkUse
from airfare.radio.capacity.estimator import BASE_LOAD

QUEUE_S, DRAINED_S = 0.040, 0.020
LEAST_KBPS = 250  # A lower rate is taken to cause no queue.

TRIAL_SHARE, LEAST_TRIAL_SHARE = 0.8, 0.5  # of the supposed capacity
DRAIN_S = 1.0  # That share is lower by what it takes to drain the queue in this time.
CUT_SHOWS_S = 0.5  # plus twice the queue's delay
SHRINKING = 0.85  # A queue that has shrunk by this factor by then needs no deeper cut.
DEEPER, DEEPER_CUTS = 0.6, 2  # Otherwise the supposed capacity falls by this factor, so many times.
UNRESPONSIVE = 1.5  # Senders that offer this multiple of the fence may be far over the capacity, so the cuts go on.
LONGEST_TRIAL_S = 10.0
FLAT_S = 0.005  # A delay that stays within this much while less is sent is no queue of ours, so no deeper cut is tried.
GRANTS_ROOM = 1.2
FIRST_DEAF_S, MOST_DEAF_S = 15.0, 120.0  # the most for which a delay that outlasted a trial is ignored

CARRIED_WEIGHT = 0.3  # of each reading
SAFE_SHARE = 0.95  # of the capacity, after a trial
SAME = 1.25  # Two capacities within this factor count as one.
FIRST_PAUSE_S = 2.0
MOST_PAUSE_S, MOST_FRAGILE_PAUSE_S = 8.0, 32.0  # A stream that does not borrow loses packets to each rise too far.
STEP_S = 1.0
# Relays that learn the same bottleneck cannot talk, so the one with less for each address rises sooner and further.
AMPLE_KBPS, LEAST_PAUSE_SHARE = 4000, 0.2  # Below this much for each busy address, pauses are shorter.
RISE_KBPS, MOST_EARLY_RISE = 40, 1.3  # A rise is at least this much for each, up to that factor.
RISES = 1.04, 1.04, 1.06, 1.1, 1.2, 1.4, 1.4  # The last is repeated while the limit is in use. Then it is lifted.
BINDING = 0.75  # A limit that has been found twice rises only while this much of it is used,
UNUSED_S = 30.0  # and is lifted once it has not been for this long.

IDLE = LinkUse(0, 0, 0, 0, lent=True)


class PathReading(Struct, frozen=True):
    delay_s: float  # for which the pings to every busy destination have just waited
    carried_kbps: float  # what was sent between those pings, over the time between their echoes
    offered_kbps: float  # what is arriving at the fence
    is_lossy: bool = False


@dataclass(slots=True)
class _Trial:
    kbps: float  # the supposed capacity
    carried_kbps: float  # lately, while the queue stood. That is too high only while the queue overflows.
    began_at: float
    judged_at: float
    floor_kbps: float  # It spares the grants, and some room beside them, if most of the traffic has none.
    recent_delay_s: float = 0.0  # the peak since it was last judged
    share: float = TRIAL_SHARE
    deeper_cuts: int = 0
    peak_offered_kbps: float = 0.0
    least_delay_s: float = math.inf
    most_delay_s: float = 0.0

    @property
    def fence_kbps(self) -> float:
        return max(self.share * self.kbps, self.floor_kbps)

    def note(self, reading: PathReading) -> None:
        self.carried_kbps += CARRIED_WEIGHT * (reading.carried_kbps - self.carried_kbps)
        self.recent_delay_s = max(self.recent_delay_s, reading.delay_s)
        self.least_delay_s = min(self.least_delay_s, reading.delay_s)
        self.most_delay_s = max(self.most_delay_s, reading.delay_s)
        if reading.is_lossy:
            self.floor_kbps = 0
        self.peak_offered_kbps = max(self.peak_offered_kbps, reading.offered_kbps)
        self.share = max(min(self.share, TRIAL_SHARE - reading.delay_s / DRAIN_S), LEAST_TRIAL_SHARE)


class Autorate:
    def __init__(self, stated_kbps: float = math.inf, wall_time: Callable[[float], float] = float) -> None:
        """`wall_time` converts a time to the clock that relays have in common."""
        self._wall_time = wall_time
        self.kbps = stated_kbps  # for the allocator. It is infinite while nothing is known.
        self.fence_kbps = stated_kbps  # lower during a trial
        self.stated_kbps = stated_kbps
        self.addresses = 1  # how many are busy behind the link
        self._trial: _Trial | None = None
        self._found_kbps = math.inf
        self._pause_s, self._deaf_s = FIRST_PAUSE_S, FIRST_DEAF_S
        self._rises = 0
        self._rise_at = self._deaf_until = -math.inf
        self._measured_at = -math.inf  # from when the readings include all of the link's households

    def step(self, now: float, reading: PathReading, use: LinkUse = IDLE) -> None:
        carried_kbps = min(reading.carried_kbps, self.fence_kbps)
        if reading.delay_s < DRAINED_S:
            self._deaf_until = -math.inf
        is_queued = reading.delay_s > QUEUE_S and carried_kbps > LEAST_KBPS
        if self._trial:
            self._judge(now, self._trial, reading, use)
        elif is_queued and now >= self._measured_at + reading.delay_s and not self.is_deaf(now):
            floor_kbps = GRANTS_ROOM * use.reserved_kbps
            floor_kbps *= floor_kbps <= LEAST_TRIAL_SHARE * carried_kbps
            self._trial = _Trial(carried_kbps, carried_kbps, now, now, floor_kbps)
            self._trial.note(reading)
        elif now >= self._rise_at and (reading.delay_s < DRAINED_S or now >= self._rise_at + MOST_PAUSE_S):
            self._rise(now, is_binding=max(carried_kbps, use.reserved_kbps) >= BINDING * self.kbps)
        trial_kbps = max(self._trial.fence_kbps, _floor_kbps(use)) if self._trial else math.inf
        self.fence_kbps = min(self.kbps, trial_kbps)

    def is_deaf(self, now: float) -> bool:
        """Whether the present delay has outlasted a trial, and is being ignored."""
        return now < self._deaf_until

    def is_distance(self, now: float) -> bool:
        """Whether it has outlasted two, and so is best taken for the length of the route."""
        return self.is_deaf(now) and self._deaf_s > 2 * FIRST_DEAF_S

    def forget(self) -> None:
        self._trial, self.kbps, self.fence_kbps = None, self.stated_kbps, self.stated_kbps

    def doubt(self, now: float) -> None:
        """The link now leads to other households, who may not be behind the bottleneck that was found."""
        self._pause_s, self._rise_at = FIRST_PAUSE_S, min(self._rise_at, now)
        self._trial, self._deaf_until, self._measured_at = None, -math.inf, now + CUT_SHOWS_S

    @property
    def _kbps_each(self) -> float:
        return self.kbps / max(self.addresses, 1)

    def _judge(self, now: float, trial: _Trial, reading: PathReading, use: LinkUse) -> None:
        if reading.delay_s < DRAINED_S:
            self._believe(now, trial.carried_kbps, _floor_kbps(use), use)
            return
        trial.note(reading)
        if now >= trial.judged_at + CUT_SHOWS_S + 2 * reading.delay_s:
            is_shrinking = reading.delay_s < SHRINKING * trial.recent_delay_s
            is_overrun = reading.is_lossy or reading.offered_kbps > UNRESPONSIVE * self.fence_kbps
            is_overrun &= self.fence_kbps > max(_floor_kbps(use), trial.floor_kbps)
            is_flat = trial.most_delay_s - trial.least_delay_s < FLAT_S
            may_go_on = is_shrinking or is_overrun or (trial.deeper_cuts < DEEPER_CUTS and not is_flat)
            trial.judged_at, trial.recent_delay_s = now, reading.delay_s
            if now >= trial.began_at + LONGEST_TRIAL_S or not may_go_on:
                self._give_up(now, trial, reading, use)
            elif not is_shrinking:
                trial.kbps = DEEPER * min(trial.kbps, reading.offered_kbps / trial.share)
                trial.deeper_cuts += 1

    def _give_up(self, now: float, trial: _Trial, reading: PathReading, use: LinkUse) -> None:
        """Only loss preempts base layers. Films that send less than theirs may be slowed, or may just be paused."""
        if reading.is_lossy and use.base_kbps > LEAST_KBPS:
            self._believe(now, min(trial.peak_offered_kbps, TRIAL_SHARE * use.base_kbps), LEAST_KBPS, use)
        elif trial.peak_offered_kbps < _floor_kbps(use):
            self._believe(now, trial.peak_offered_kbps, _floor_kbps(use), use)
        else:
            self._trial, self._deaf_until = None, now + self._until_next_trial_s(now)
            self._deaf_s = min(2 * self._deaf_s, MOST_DEAF_S)
            self.kbps = self.stated_kbps

    def _until_next_trial_s(self, now: float) -> float:
        """Two gateways that fill one queue can drain it only together, so all relays try again at the same times."""
        return self._deaf_s - self._wall_time(now) % self._deaf_s

    def _believe(self, now: float, kbps: float, floor_kbps: float, use: LinkUse) -> None:
        is_same = self._rises > 0 and self._found_kbps / SAME < kbps < self._found_kbps * SAME
        most_pause_s = MOST_PAUSE_S if use.lent else MOST_FRAGILE_PAUSE_S
        self._pause_s = min(2 * self._pause_s, most_pause_s) if is_same else FIRST_PAUSE_S
        self._trial, self._found_kbps, self._deaf_s = None, kbps, FIRST_DEAF_S
        self.kbps = min(max(SAFE_SHARE * kbps, floor_kbps), self.kbps)
        self._rises, self._rise_at = (
            0,
            now + self._pause_s * max(min(math.sqrt(self._kbps_each / AMPLE_KBPS), 1), LEAST_PAUSE_SHARE),
        )

    def _rise(self, now: float, *, is_binding: bool) -> None:
        if (self._rises >= len(RISES) and not is_binding) or now >= self._rise_at + UNUSED_S:
            self.kbps = self.stated_kbps
        elif is_binding or self._pause_s == FIRST_PAUSE_S:
            least = min(1 + RISE_KBPS / self._kbps_each, MOST_EARLY_RISE)
            self.kbps = min(self.kbps * max(RISES[min(self._rises, len(RISES) - 1)], least), self.stated_kbps)
            self._rises, self._rise_at = self._rises + 1, now + STEP_S


def _floor_kbps(use: LinkUse) -> float:
    return max(use.base_kbps / BASE_LOAD, LEAST_KBPS)
