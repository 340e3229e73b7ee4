"""A stream's reservation at one hop, and the rule that keeps its sender from exceeding it.

Reservations are counted in layers: 0 is nothing, and 1 is the base layer. Two messages pass between adjacent hops:

- a `HopReport` goes upstream: "this many layers are reserved on every hop from here on";
- a `Usage` goes downstream: "having seen your report of that version, I count on at most this many".

What a hop has reported is *promised*. It stays reserved until the hop upstream answers the latest version with a lower
ceiling, and that ceiling is the upstream hop's own promise. So along a path, rate <= promise <= reservation.

| phase      | when                    | event                                              | next       |
| ---------- | ----------------------- | -------------------------------------------------- | ---------- |
| `EMPTY`    | nothing is reserved     | `raise_reservation`                                | `RESERVED` |
| `RESERVED` | no cut is under way     | `step`: nothing is wanted or promised              | `EMPTY`    |
|            |                         | `cut`, or upstream counts on a reservation we lack | `CUTTING`  |
| `CUTTING`  | the sender may be above | `step`: the promise has fallen to the cut          | `RESERVED` |
|            | the cut                 |                                                    | or `EMPTY` |

A cut stays in force until the sender has obeyed it, because a later update can replace it on the way there. Otherwise a
very short fade could leave rival guards relying on a cut that the sender never heard of.
"""

from enum import Enum, auto
from typing import NamedTuple

UNCUT = 255  # more layers than any ladder has


class HopReport(NamedTuple):
    version: int  # rises whenever `reserved` falls
    reserved: int


class Usage(NamedTuple):
    version: int  # the version of the last report seen
    ceiling: int


NO_REPORT = HopReport(0, 0)


class HopPhase(Enum):
    EMPTY = auto()
    RESERVED = auto()
    CUTTING = auto()


class Hop(NamedTuple):
    reservation: int  # the layers for which the link keeps airtime
    promised: int  # the most that the hop upstream may be counting on
    cut: int  # the layers to which the sender is being brought down
    report: HopReport

    @property
    def phase(self) -> HopPhase:
        if self.cut != UNCUT:
            return HopPhase.CUTTING
        return HopPhase.RESERVED if self.reservation else HopPhase.EMPTY

    @property
    def kept(self) -> int:
        """The layers that are reserved, and are not being cut."""
        return min(self.reservation, self.cut)


def opened(upstream: Usage) -> Hop:
    """Returns a new hop. The hop upstream cannot have answered its first version, even if we have restarted."""
    return Hop(reservation=0, promised=0, cut=UNCUT, report=HopReport(upstream.version + 1, 0))


def raise_reservation(hop: Hop, layers: int) -> Hop:
    """Raises the reservation to `layers`. The caller must have found room for them: see `kernel.budget`."""
    assert hop.reservation < layers <= hop.cut
    return hop._replace(reservation=layers)


def cut(hop: Hop, layers: int) -> Hop:
    return hop._replace(cut=min(hop.cut, layers))


def step(hop: Hop, upstream: Usage, downstream: HopReport, requested: int) -> Hop:
    """Releases the layers that nobody counts on, and updates the report. It is safe for any value of `requested`."""
    version, reported = hop.report
    promised = max(upstream.ceiling, reported) if upstream.version == version else hop.promised

    if max(promised, upstream.ceiling) > hop.reservation:
        cut_to = 0  # a restart lost the reservation, so the sender must stop before it is made again
    elif promised > hop.cut:
        cut_to = hop.cut
    else:
        cut_to = UNCUT

    requested = min(requested, cut_to)
    reservation = min(hop.reservation, max(promised, requested))
    reserved = min(reservation, requested, downstream.reserved)
    report = HopReport(version + 1 if reserved < reported else version, reserved)
    after = Hop(reservation, max(promised, reserved), cut_to, report)
    assert after.promised <= after.reservation or after.cut == 0
    return after


def usage(hop: Hop, downstream: HopReport) -> Usage:
    """Returns the message for the hop downstream. Call it after a `step` that has seen that hop's report."""
    return Usage(downstream.version, hop.promised)


class PathSource(NamedTuple):
    """The home's end of a path."""

    confirmed: int = 0  # the layers that are wanted and reserved on every hop, which the sender may be granted
    ceiling: int = 0  # the most layers that the sender may be sending
    slowed_by: float = 0.0  # the time by which the sender will have applied its last cut


def steer(source: PathSource, report: HopReport, requested: int, now: float, slow_down_s: float) -> PathSource:
    """Grants the layers that are both wanted and reserved.

    Airtime is released only `slow_down_s` after the sender is told to slow down. Even an old report is valid, because
    it is a promise that only a lower ceiling from here can release.
    """
    confirmed = min(max(source.confirmed, report.reserved), requested)
    slowed_by = now + slow_down_s if confirmed < source.confirmed else source.slowed_by
    ceiling = max(confirmed, source.ceiling) if now < slowed_by else confirmed
    return PathSource(confirmed, ceiling, slowed_by)
