"""What a fenced link has shown that it carries. Nothing here does any I/O.

A fence is a share of the airtime, which a link's figure turns into a pace. If that figure is too high, downloads
overflow the air. So beside a stream they approach it from below: a link may send only a step more than the most that
it has sent with no queue, and each step needs a probe that has not waited.

A step that makes a probe wait is withdrawn long before a queue is full. The link is then paced by the speed that it has
shown, in place of its figure, until its next try. So is a link that a fade has overloaded.
"""

import math
from collections import deque
from typing import NamedTuple

from airfare.radio.capacity.delivery import PAYLOAD, Counts, Overload
from airfare.radio.capacity.doubt import Doubt
from airfare.radio.capacity.padded import PADDED_KBIT
from airfare.radio.capacity.readings import Reading

FIRST_KBPS = 2000  # beyond its grants, that any link may send
STEP, STEP_KBPS = 0.07, 250  # as a part of its rate, and besides. It takes a step in about 0.2 s.
WARY_STEP, NEAR = 0.4, 1.3  # Steps are this much of that, until it is this far past a speed that was its limit.
CLEAR_S, QUEUED_S = 0.005, 0.015  # A step needs a shorter wait than the first. The second withdraws the latest steps.
PROVING_PROBES = 8  # Those are the ones that fewer clear probes have followed, since a burst and a queue fill slowly.
FIRST_TRY_GAP_S, TRY_GAP_S = 1.0, 8.0  # while its fence is full. The first wait may have had another cause.
LEAP_S = 0.1  # Steps cannot make so long a wait before they are withdrawn.
LATE_S, CATCH_UP_S = 0.2, 0.6  # After a tick this late, senders on the same machine send in bursts for a while.
GAIN = 1.05  # A try that raises the speed by less has failed.
LEAST_FREE = 0.1  # of the airtime. Others' figures may be too low, and must not make a link seem far faster than it is.
SAFE = 0.85  # of the speed that an overload shows
SLIGHT = 0.9  # of what is sent, that still arrives
BUSY_KBPS, BUSY_S = 200, 2.0  # A link is probed for so long after it has sent this much.
# An idle link is probed this often and for this long, which shows how long a probe takes that meets no queue.
BASELINE_S, BASELINE_TAKES_S = 30.0, 1.5
YIELDING_S = 0.8  # for the radios around to measure the same overload, and to lower their paces
CUT_TAKES_S, SETTLE_S = 0.4, 1.0


class Fenced(NamedTuple):
    """Of a radio whose fence stands."""

    is_full: bool
    yielding_s: float  # for its own downloads and those in reach to give way, if there are any
    rivals_airtime: float = 0  # that the radios in reach are using, by their figures
    unreserved: float = 1  # the airtime that their grants leave
    spare: float = 0  # the airtime that its own fence leaves to downloads


class ShownSpeed:
    def __init__(self) -> None:
        self.kbps = math.inf  # It is infinite during a try, which `most_kbps` limits.
        self.settled_kbps = math.inf  # It follows a cut late. A new tier takes long to build, and the pace goes first.
        self.is_busy = False
        self._rates_kbps = deque([0.0, 0.0], 2)  # that it has sent in the last two ticks
        self._calm_kbps = 0.0  # the most that it has sent with no queue
        self._steps: deque[tuple[int, float]] = (
            deque()
        )  # the count of clear probes at each latest rise, and the rate before
        self._tried_from_kbps = self._wary_under_kbps = 0.0  # its speed before the present try, and a rate near that
        self._clear_probes = 0
        self._unreserved = 1.0  # as of the last tick
        self._doubt = Doubt(gap_s=FIRST_TRY_GAP_S / 2)
        self._counted: tuple[float, int] | None = None  # a time, and the bytes sent by then
        self._busy_at = self._idly_probed_at = self._cut_at = self._late_at = -math.inf

    @property
    def sent_kbps(self) -> float:
        return sum(self._rates_kbps) / 2

    @property
    def is_stepping(self) -> bool:
        """Whether it should be probed at every tick."""
        return bool(self._steps)

    def most_kbps(self, granted_kbps: float) -> float:
        """All that it may send. A link whose bytes are not counted can show nothing, so its figure stands."""
        if self._counted is None or self.kbps < math.inf:
            return math.inf
        beyond_kbps = self._calm_kbps - granted_kbps
        step_kbps = (STEP * beyond_kbps + STEP_KBPS) * (WARY_STEP if self._calm_kbps < self._wary_under_kbps else 1)
        return granted_kbps + max(beyond_kbps + step_kbps, FIRST_KBPS)

    def wants_probes(self, now: float, counts: Counts | None) -> bool:
        """Call it at each tick while the fence stands."""
        before, self._counted = self._counted, (now, counts.sent) if counts else None
        if before and counts and now > before[0]:
            self._rates_kbps.append(PAYLOAD * max(counts.sent - before[1], 0) / 125 / (now - before[0]))
            self._late_at = now if now > before[0] + LATE_S else self._late_at
            self._busy_at = now if self._rates_kbps[-1] > BUSY_KBPS else self._busy_at
        self.is_busy = now < self._busy_at + BUSY_S
        if now >= self._cut_at + SETTLE_S:
            self.settled_kbps = self.kbps
        if now >= self._idly_probed_at + BASELINE_S:
            self._idly_probed_at = now
        return self.is_busy or now < self._idly_probed_at + BASELINE_TAKES_S

    def step(self, now: float, reading: Reading, granted_kbps: float, fenced: Fenced, siblings_airtime: float) -> None:
        """Call it at each tick too. `siblings_airtime` is what the radio's other links are using, by their figures."""
        # A rival's burst must not make the link seem so fast that its own fence would let it send more than it has.
        free = max(1 - fenced.rivals_airtime - siblings_airtime, fenced.spare, LEAST_FREE)
        wait_s = reading.seen_delay_s - PADDED_KBIT / max(self.sent_kbps, FIRST_KBPS)  # One packet ahead is no queue.
        is_clear = wait_s <= CLEAR_S and reading.delivered > 0
        self._clear_probes += is_clear
        unreserved = max(fenced.unreserved, LEAST_FREE)
        if unreserved < self._unreserved:  # What it has sent in the airtime of a new grant no longer counts.
            self._calm_kbps *= unreserved / self._unreserved
        self._unreserved = unreserved
        self._calm_kbps = max(self._calm_kbps, fenced.spare * self._tried_from_kbps)  # A try holds nobody back.
        while self._steps and self._steps[0][0] + PROVING_PROBES < self._clear_probes:
            self._steps.popleft()
        if self.kbps < math.inf:
            if is_clear and fenced.is_full and self.is_busy and self._doubt.is_due(now, TRY_GAP_S):
                self._begin_try(free)
        elif wait_s > QUEUED_S and self._steps:
            self._withdraw(now, wait_s, free)
        elif self._tried_from_kbps and not self._steps:  # Either its figure limits it now, or its senders do.
            self._end_try(now, math.inf if fenced.is_full else self._calm_kbps / free)
        elif is_clear:  # It left at the last tick, and vouches for the rate before that.
            kbps = min(self._rates_kbps[0], self.most_kbps(granted_kbps))
            if kbps > max(self._calm_kbps, granted_kbps + FIRST_KBPS / 2):
                self._steps.append((self._clear_probes, max(self._calm_kbps, granted_kbps + FIRST_KBPS)))
                self._calm_kbps = kbps

    def note(self, now: float, overload: Overload, least_kbps: float) -> None:
        """What it has carried beside others is under its speed. A slight overload needs no such cut."""
        if overload.lasted_past >= self._cut_at + CUT_TAKES_S:
            is_slight = overload.part > SLIGHT and self.kbps < math.inf
            kbps = SAFE * (self.kbps if is_slight else min(overload.kbps, self.kbps))
            self.kbps = min(max(kbps, least_kbps), self.kbps)
            self._cut_at, self._doubt = now, Doubt(now)
            self._steps.clear()

    def _withdraw(self, now: float, wait_s: float, free: float) -> None:
        """A wait that has another cause shows no limit, so the steps are only taken again."""
        proved_kbps = self._steps[0][1]
        if wait_s > LEAP_S or now < self._late_at + CATCH_UP_S:
            self._calm_kbps, self._steps = proved_kbps, deque([(self._clear_probes, proved_kbps)])
            self._late_at = now if wait_s > LEAP_S else self._late_at  # That queue takes some time to drain.
        else:
            self._end_try(now, proved_kbps / free)

    def _begin_try(self, free: float) -> None:
        self._calm_kbps, self._wary_under_kbps = self.sent_kbps, NEAR * free * self.kbps
        self._tried_from_kbps, self.kbps = self.kbps, math.inf
        self._steps.append((self._clear_probes, self._calm_kbps))

    def _end_try(self, now: float, kbps: float) -> None:
        self._doubt.note_trial(now, has_gained=kbps > GAIN * self._tried_from_kbps > 0)
        self.kbps, self._tried_from_kbps, self._cut_at = max(kbps, self._tried_from_kbps), 0, now
        self._steps.clear()
