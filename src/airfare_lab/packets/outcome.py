"""What the households of one run received."""

import math
from statistics import fmean

from msgspec import Struct

from airfare_lab.packets.air import Lag

CALL_BOUND_S = 0.15


class Viewing(Struct, frozen=True):
    shown_quality: float  # the mean VMAF of the frames that were shown, or 0 if there were none
    start_s: float  # the wait for the first picture
    freezes_s: list[float]
    watched_s: float  # from the first picture, or from when it was overdue, to the end

    @property
    def quality(self) -> float:
        """A frozen picture scores 0, or a player could improve its mean by showing less."""
        return self.shown_quality * (1 - sum(self.freezes_s) / self.watched_s) if self.watched_s > 0 else 0


class Outcome(Struct, frozen=True):
    viewings: list[Viewing]
    page_s: float | None  # the median wait for a page
    other_p95_ms: float  # the delay outside the voice queue toward the furthest household, in the worst village
    call_p99_ms: float  # of the packets that arrived, in the worse direction
    call_lost: float  # the share that did not arrive
    call_in_time: bool  # 99% of each direction's packets arrived within `CALL_BOUND_S`
    downloads_mbps: float  # together
    slowest_download_mbps: float
    lag: Lag

    @property
    def mean_quality(self) -> float:
        return fmean(each.quality for each in self.viewings)

    @property
    def shown_quality(self) -> float:
        return fmean(each.shown_quality for each in self.viewings)

    @property
    def worst_quality(self) -> float:
        return min(each.quality for each in self.viewings)

    @property
    def start_s(self) -> float:
        return fmean(each.start_s for each in self.viewings)

    @property
    def frozen_s(self) -> float:
        return sum(sum(each.freezes_s) for each in self.viewings)

    @property
    def longest_freeze_s(self) -> float:
        return max(max(each.freezes_s, default=0) for each in self.viewings)


def delay_ms(delays_s: list[float], share: float) -> float:
    """The delay that this share of the packets that arrived stayed under."""
    arrived = sorted(delay for delay in delays_s if delay < math.inf)
    return 1000 * arrived[math.ceil(share * len(arrived)) - 1] if arrived else 0
