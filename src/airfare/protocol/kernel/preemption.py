"""The rule of preemption: go down the streams in rank order, and run each whose base layer fits beside those above it.

A group can apply the rule only to its own air, and a stream needs room in every group on its path. So a stream
*contends* only while no group shuts it out, and one that does not contend takes no room anywhere. By induction on rank,
there is exactly one outcome in which all groups agree, whatever the order of messages. All waiting streams are judged
at once, so they come back together.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from airfare.protocol.constants import MAX_LOAD, RESUME_LIMIT


class Base(NamedTuple):
    """A stream's base layer on one path. Its figures are shares of one group's air."""

    airtime: float  # on all of the stream's links in the group
    contending: float  # the part of that on links where it contends
    preempted: bool  # so it comes back only with a margin against flapping


def runs(ranked: Iterable[Sequence[Base]]) -> list[bool]:
    """Says of each base layer, in the order given, whether the group has room for it.

    A stream that is changing paths has one for each. Only one path carries it at a time, so each is judged alone, and
    the larger counts against the streams below.
    """
    load, verdicts = 0.0, []
    for paths in ranked:
        fitting = [load + base.airtime <= (RESUME_LIMIT if base.preempted else MAX_LOAD) for base in paths]
        load += max([base.contending for base, fits in zip(paths, fitting, strict=True) if fits], default=0)
        verdicts += fitting
    assert load <= MAX_LOAD + 1e-9
    return verdicts
