"""What can be seen of a link from its sending end."""

from msgspec import Struct


class Counters(Struct, frozen=True):
    """What a Wi-Fi driver keeps for one station. The first three are running totals of packets."""

    acked: int
    attempts: int
    lost: int  # given up on, or dropped from the queue
    backlog: int  # the packets that are waiting now
    bitrate_kbps: int  # of the modulation in use; 0 if it is not known


class Reading(Struct, frozen=True):
    """How a link has done since the last reading, whether that was seen from counters or from probes."""

    delay_s: float  # for which a packet waits in its queue
    delivered: int
    lost: int
    bitrate_kbps: int = 0
    attempts: int = 0


def between(before: Counters, after: Counters, seconds: float) -> Reading | None:
    """None if the driver has reset its totals."""
    delivered, lost = after.acked - before.acked, after.lost - before.lost
    if delivered < 0 or lost < 0:
        return None
    delay_s = after.backlog * seconds / max(delivered, 4)  # Little's law
    return Reading(delay_s, delivered, lost, after.bitrate_kbps, after.attempts - before.attempts)
