"""Estimates a link's capacity for a gate that only observes, and so cannot test it with a cut. It does no I/O."""

from collections import deque

from airfare.gate.capacity import CLEAR_S, FALL_S, LEAST_KBPS, SAFE_SHARE, Capacity, Sample
from airfare.gate.delays import Delays, Round, Witness

SPAN_S = 1.0  # over which a rate is measured
STEADY = 0.7  # A full link's rate stays within this factor.
FLAT_S = 4.0  # A delay that stays the same for so long while the rate does not is a longer route.
MEMORY_S = 30.0  # for which a capacity stands after the last queue, unless the link is seen to carry more
STANDING_S = 0.025  # A burst alone can delay probes by less, on a link that is idle between bursts.
AGREEMENT_WEIGHT = 0.05  # of each round
APART, NOISE_S = 0.4, 0.001  # One queue moves two delays apart by less than this share of what it moves them both.
MOST_PAIRS = 256
BEYOND_S = 0.08


def is_surely_its_own(own: Delays, whole: Delays) -> bool:
    """While a queue stands before a link, its witnesses' baselines may be wrong by much of that queue."""
    return whole.round_trip_s - own.round_trip_s <= CLEAR_S or own.round_trip_s > BEYOND_S


class Agreement:
    """Tells a tower's queue from one on each of its sectors, by whether the delays rise and fall together."""

    def __init__(self) -> None:
        self._last: dict[frozenset[Witness], dict[Witness, float]] = {}  # the delays of each pair's last round
        self._together_s = self._apart_s = 0.0

    def is_one_queue(self, finished: Round) -> bool:
        delays_s = {witness: each.round_trip_s for each, witness in finished.answers}
        if len(delays_s) == 2:
            if len(self._last) > MOST_PAIRS:
                self._last.clear()
            last, self._last[frozenset(delays_s)] = self._last.get(frozenset(delays_s), delays_s), delays_s
            first_s, second_s = (delay_s - last[witness] for witness, delay_s in delays_s.items())
            self._together_s += AGREEMENT_WEIGHT * (min(abs(first_s), abs(second_s)) - self._together_s)
            self._apart_s += AGREEMENT_WEIGHT * (abs(first_s - second_s) - self._apart_s)
        return self._apart_s < APART * self._together_s + NOISE_S


class WatchedCapacity(Capacity):
    def __init__(self, *, jitter_s: float = 0) -> None:
        super().__init__(jitter_s=jitter_s)
        self._samples: deque[Sample] = deque()  # of the last span
        self._queued: deque[tuple[Sample, float]] = deque()  # those since the last clear one, each with the rate then

    @property
    def is_queued(self) -> bool:
        return bool(self._queued)

    def streams_kbps(self, now: float) -> float:
        return self.kbps

    def start_counting_again(self) -> None:
        super().start_counting_again()
        self._samples.clear()

    def note(self, now: float, sample: Sample, later_kbit: float | None = None) -> bool:
        self._note_jitter(sample)
        samples = self._samples
        samples.append(sample)
        while len(samples) > 2 and sample.left_at - samples[1].left_at >= SPAN_S:
            samples.popleft()
        if not self.learns or (span_s := sample.left_at - samples[0].left_at) < SPAN_S:
            return False
        kbps = (sample.kbit - samples[0].kbit) / span_s
        if not self.is_a_queue(sample.delay_s):
            self._queued.clear()
            if now >= self._rises_at:
                self._rise(sample.left_at - samples[-2].left_at, 0)
            self._believe(max(self.kbps, SAFE_SHARE * kbps))
        elif all(self.is_a_queue(each.delay_s) for each in samples):
            self._queued.append((sample, kbps))
            if self._is_a_longer_route():
                self._queued.clear()
                self._believe(self.most_kbps)
                return True
            is_standing = min(each.delay_s for each in samples) > STANDING_S
            if is_standing and sample.elastic_kbit - samples[0].elastic_kbit > LEAST_KBPS * span_s:
                self._found_kbps, self._rises_at = kbps, now + MEMORY_S
                self._believe(SAFE_SHARE * kbps)
        return False

    def _believe(self, kbps: float) -> None:
        self.kbps = self.limit_kbps = min(kbps, self.most_kbps)

    def _is_a_longer_route(self) -> bool:
        if self._queued[-1][0].left_at - self._queued[0][0].left_at < FLAT_S:
            return False
        delays_s, rates = [each.delay_s for each, _ in self._queued], [kbps for _, kbps in self._queued]
        self._queued.popleft()
        return max(delays_s) - min(delays_s) < FALL_S and min(rates) < STEADY * max(rates) + LEAST_KBPS
