"""A fade leaves room for a running stream or for a pending start of a higher priority, but not for both."""

from itertools import pairwise

import pytest

from airfare.model.stream import Result, State
from airfare_lab.scenario import Hearing
from tests.protocol.meshes import kept_promises, link, mesh, rates, replies, start


def is_evicted_in_vain(links, old, new, **more):
    starts = start(0, old, "old"), start(10, new, "new", priority=5)
    _, lines = kept_promises(mesh(links, *starts, duration_s=25, **more))
    admitted = replies(lines)[-1].result is Result.OK
    return not admitted and State.PREEMPTED in [rate.state for rate in rates(lines, "old")]


def path_that_fades(relays, fading, at, mbps):
    """The link that fades is on channel 1, and each other link has a channel of its own."""
    others = (link(ends, channel=n) for n, ends in enumerate(pairwise(relays), 2) if ends != tuple(fading))
    return [link(fading, ((0, 4), (at, mbps))), *others]


def test_a_start_that_is_then_refused_evicts_nobody_in_a_fade():
    assert not is_evicted_in_vain(path_that_fades("abcdefgh", "ab", 11.2, 0.8), "ab", "ah")


@pytest.mark.parametrize("at", [10.6 + n / 10 for n in range(12)])
@pytest.mark.parametrize(("fading", "mbps"), [("ab", 0.56), ("bc", 0.9)], ids=["at its home", "a hop further"])
def test_nor_does_it_while_it_is_being_saved(fading, mbps, at):
    assert not is_evicted_in_vain(path_that_fades("abc", fading, at, mbps), fading, "ac")


@pytest.mark.parametrize("at", [10.8, 11.2, 11.6])
def test_nor_does_it_evict_a_stream_on_a_rival_link(at):
    links = *path_that_fades("abcdefgh", "ab", at, 0.56), link("xy", ((0, 4), (at, 0.56)))
    assert not is_evicted_in_vain(links, "xy", "ah", hears=(Hearing("b", "y", 1),))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bug-a-pending-start-evicts-in-a-fade.md")
def test_nor_does_it_if_its_home_is_too_far_away_to_be_asked_in_time():
    paths = (path_that_fades("abcdefg", "fg", 11.3 + n / 10, 0.8) for n in range(5))
    assert not any(is_evicted_in_vain(links, "fg", "ag") for links in paths)
