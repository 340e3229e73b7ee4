"""A fade leaves room for a running stream or for a pending start of a higher priority, but not for both."""

from itertools import pairwise

import pytest

from airfare.model.stream import Result, State
from tests.protocol.meshes import kept_promises, link, mesh, rates, replies, start


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a guard ranks a pending start with the admitted streams")
def test_a_start_that_is_then_refused_evicts_nobody_in_a_fade():
    fading = link("ab", ((0, 4), (11.2, 0.8)))
    beyond = (link(ends, channel=channel) for channel, ends in enumerate(pairwise("bcdefgh"), 2))
    starts = start(0, "ab", "old"), start(10, "ah", "new", priority=5)
    _, lines = kept_promises(mesh([fading, *beyond], *starts, duration_s=25))
    admitted = replies(lines)[-1].result is Result.OK
    assert admitted or State.PREEMPTED not in [rate.state for rate in rates(lines, "old")]
