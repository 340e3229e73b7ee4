"""The rule of preemption: take the streams in rank order, and run each whose base layer fits beside those above it.

A group can apply the rule only to its own airtime, but a stream needs room in every group on its path. So a stream
*contends* only while no group shuts it out, and a stream that does not contend takes no room anywhere. By induction on
rank, there is exactly one outcome in which all groups agree, whatever the order of messages. All waiting streams are
judged at once, so they resume together.

A stream that only just fits would be preempted by every small fade. So from its second preemption on, unless it has
room to spare, it resumes only if it fits even at the lowest capacities of the last few seconds (`hold_down`).
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from airfare.protocol.constants import (
    COMEBACK_S,
    MAX_LOAD,
    RESUME_LIMIT,
    RESUME_S,
    ROOMY_LIMIT,
)


class Base(NamedTuple):
    """A stream's base layer on one path. Its figures are shares of one group's airtime."""

    airtime: float  # on all of the stream's links in the group
    contending: float  # the part of that airtime on links where the stream contends
    preempted: bool  # a preempted stream resumes only with a margin, to prevent flapping
    extra_at_lowest: float = 0  # how much more airtime it would take at the lowest capacities of the hold-down

    def fits(self, load: float, extra_at_lowest: float) -> bool:
        """Whether it fits beside the streams of higher rank, which add up to `load` and `extra_at_lowest`."""
        load += self.airtime
        if not self.preempted:
            return load <= MAX_LOAD
        return load <= ROOMY_LIMIT or load + extra_at_lowest + self.extra_at_lowest <= RESUME_LIMIT


def hold_down(preemptions: int, hops: int, hop_s: float) -> float:
    """Returns how long a stream must have fitted before it resumes: `RESUME_S`, less the time that resuming takes."""
    return max(0, RESUME_S - COMEBACK_S - 2 * (hops - 1) * hop_s) if preemptions > 1 else 0


def runs(ranked: Iterable[Sequence[Base]]) -> list[bool]:
    """Returns whether the group has room for each base layer, in the order given.

    A stream that is changing paths has a base layer on each. Only one path carries it at a time, so each is judged
    alone, and the larger counts against the streams of lower rank.
    """
    load, extra_at_lowest, verdicts = 0.0, 0.0, []
    for paths in ranked:
        fitting = [base.fits(load, extra_at_lowest) for base in paths]
        running = [base for base, fits in zip(paths, fitting, strict=True) if fits and base.contending]
        load += max([base.contending for base in running], default=0)
        extra_at_lowest += max([base.extra_at_lowest for base in running], default=0)
        verdicts += fitting
    assert load <= MAX_LOAD + 1e-9
    return verdicts
