"""What can be seen of a link from its sending end, and how to see it in a Wi-Fi driver's counters."""

import math

from msgspec import Struct

RATE_MEMORY_S = 0.5
MOST_PACKETS = 1_000_000  # in a second, or in a queue. A driver that counts more has let a counter leap or wrap
LEAST_RATE = 40.0  # packets a second. One packet that waits on an idle link is no long queue


class Reading(Struct, frozen=True):
    """How a link has done since the last reading, whether that was seen from counters or from probes."""

    delay_s: float  # for which a packet waits in its queue
    delivered: int  # packets
    lost: int
    bitrate_kbps: int = 0  # 0 if it is not known
    backlog: int = 0  # the packets that are waiting now; 0 if that is not known
    presumed_s: float = 0  # the part of the delay that only an unanswered probe suggests
    most_kbps: float = math.inf  # that it can carry, by either of the last two trains of probes
    proven_kbps: float = math.inf  # the same by both, while the last is recent
    is_counted: bool = False  # whether the link's two ends compare their counts of its bytes

    @property
    def seen_delay_s(self) -> float:
        return self.delay_s - self.presumed_s


class Counters(Struct, frozen=True):
    """What a Wi-Fi driver keeps for one station, over the queues that video uses."""

    acked: int  # packets, in all
    lost: int  # packets that were given up on or dropped from the queue, in all
    backlog: int  # the packets that are waiting now
    bitrate_kbps: int = 0  # of the modulation in use; 0 if it is not known


class Meter:
    """Turns one station's counters into readings."""

    def __init__(self, now: float, counters: Counters) -> None:
        self._last, self._last_at = counters, now
        self._bitrate_kbps = 0  # a driver's is stale while nothing is sent, so this is the last that was in use
        self._rate = 0.0  # at which packets leave the queue

    def read(self, now: float, counters: Counters) -> Reading:
        seconds = now - self._last_at
        delivered = _possible(counters.acked - self._last.acked, MOST_PACKETS * seconds)
        lost = _possible(counters.lost - self._last.lost, MOST_PACKETS * seconds)
        backlog = _possible(counters.backlog, MOST_PACKETS)
        self._last, self._last_at = counters, now
        if delivered:
            self._bitrate_kbps = counters.bitrate_kbps
        if seconds > 0:
            self._rate += (delivered / seconds - self._rate) * weight(seconds, RATE_MEMORY_S)
        rate = max(self._rate, delivered / seconds if seconds > 0 else 0, LEAST_RATE)
        delay_s = backlog / rate  # Little's law
        return Reading(delay_s, delivered, lost, self._bitrate_kbps, backlog)


def _possible(packets: int, most: float) -> int:
    """A driver may also reset its totals."""
    return packets if 0 <= packets <= most else 0


def weight(seconds: float, memory_s: float) -> float:
    """Of a new sample, in an average that forgets exponentially."""
    return 1 - math.exp(-seconds / memory_s)
