"""A stream's hold at one hop, and the rule by which its sender never passes it.

Air is counted in layers: 0 is nothing, and 1 the base layer. Two messages pass between neighbouring hops:

- a `Report` goes upstream: "this many layers are held on every hop from here on";
- a `Usage` goes downstream: "having seen your report of that version, I count on at most this many".

What a hop has reported is *promised*. It stays held until the hop upstream answers the latest version with a lower
ceiling, and that ceiling is the upstream hop's own promise. So along a path, rate <= promise <= hold.

| phase     | when                     | event                                       | next      |
| --------- | ------------------------ | ------------------------------------------- | --------- |
| `EMPTY`   | nothing is held          | `raise_hold`                                | `HOLDING` |
| `HOLDING` | no cut is under way      | `step`: nothing is wanted or promised       | `EMPTY`   |
|           |                          | `cut`, or upstream counts on a hold we lack | `CUTTING` |
| `CUTTING` | the sender may be above  | `step`: the promise has fallen to the cut   | `HOLDING` |
|           | the cut                  |                                             | or `EMPTY`|

A cut is latched because the news of it may be overtaken. Without the latch, a fade that ended at once could leave
rivals believing in a cut that the sender never heard of.
"""

from enum import Enum, auto
from typing import NamedTuple

UNCUT = 255  # more layers than any ladder has


class Report(NamedTuple):
    version: int  # rises whenever `held` falls
    held: int


class Usage(NamedTuple):
    version: int  # of the last report seen
    ceiling: int


NO_REPORT = Report(0, 0)


class HopPhase(Enum):
    EMPTY = auto()
    HOLDING = auto()
    CUTTING = auto()


class Hop(NamedTuple):
    hold: int  # layers for which the link keeps air
    promised: int  # the most that the hop upstream may be counting on
    cut: int  # the sender is being brought down to this
    report: Report

    @property
    def phase(self) -> HopPhase:
        if self.cut != UNCUT:
            return HopPhase.CUTTING
        return HopPhase.HOLDING if self.hold else HopPhase.EMPTY

    @property
    def kept(self) -> int:
        """The layers that are held, and are not being cut."""
        return min(self.hold, self.cut)


def opened(upstream: Usage) -> Hop:
    """Its first version is one that the hop upstream cannot have answered, even if we have restarted."""
    return Hop(hold=0, promised=0, cut=UNCUT, report=Report(upstream.version + 1, 0))


def raise_hold(hop: Hop, layers: int) -> Hop:
    """The link's budget must have room for them: see `kernel.budget`."""
    assert hop.hold < layers <= hop.cut
    return hop._replace(hold=layers)


def cut(hop: Hop, layers: int) -> Hop:
    return hop._replace(cut=min(hop.cut, layers))


def step(hop: Hop, upstream: Usage, downstream: Report, wanted: int) -> Hop:
    """Lets go of what nobody counts on, and reports what is held. Policy may want any number of layers."""
    version, reported = hop.report
    promised = max(upstream.ceiling, reported) if upstream.version == version else hop.promised

    if max(promised, upstream.ceiling) > hop.hold:
        cut_to = 0  # the hold was lost in a restart, so the sender must fall silent before it is taken again
    elif promised > hop.cut:
        cut_to = hop.cut
    else:
        cut_to = UNCUT

    wanted = min(wanted, cut_to)
    hold = min(hop.hold, max(promised, wanted))
    held = min(hold, wanted, downstream.held)
    report = Report(version + 1 if held < reported else version, held)
    after = Hop(hold, max(promised, held), cut_to, report)
    assert after.promised <= after.hold or after.cut == 0
    return after


def usage(hop: Hop, downstream: Report) -> Usage:
    """What to tell the hop downstream, after a `step` that has seen its report."""
    return Usage(downstream.version, hop.promised)


class Source(NamedTuple):
    """The home's end of a path."""

    confirmed: int = 0  # layers that are held on every hop, which the sender may be granted
    ceiling: int = 0  # the most that the sender may be sending
    slowed_by: float = 0.0  # when the sender will have applied its last cut


def steer(source: Source, report: Report, wanted: int, now: float, apply_s: float) -> Source:
    """Grants what is wanted and held. Air is given up only `apply_s` after the sender is told to do without it.

    A report is good even if it is old: it was promised, and only a lower ceiling from here releases it.
    """
    confirmed = min(max(source.confirmed, report.held), wanted)
    slowed_by = now + apply_s if confirmed < source.confirmed else source.slowed_by
    ceiling = max(confirmed, source.ceiling) if now < slowed_by else confirmed
    return Source(confirmed, ceiling, slowed_by)
