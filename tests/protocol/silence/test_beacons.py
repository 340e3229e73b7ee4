"""Two rivals lose all of each other's datagrams, with no way round. On a rooftop their beacons still show life."""

import pytest

from airfare.model.stream import State
from airfare_lab.scenario import Stop
from tests.protocol.meshes import link, replies, start
from tests.protocol.silence.rivals import WRONG, play, states

pytestmark = pytest.mark.parametrize("pair", ["ab", "aB", "Ab", "AB"])
OURS, RIVAL = start(0, "aA", "ours", "400"), start(4, "bB", "rival", "400", priority=5)


def in_a_loss_of_90_s(pair, *events, **more):
    return play([pair], [pair, pair[::-1]], (10, 100), *events, **{"mbps": 1} | more)


def test_no_start_is_squeezed_in(pair):
    starts = start(0, "aA", "small", "50"), start(0, "bB", "rival", "800"), start(60, "aA", "ours", "300", priority=5)
    broken, lines = in_a_loss_of_90_s(pair, *starts)
    assert not broken & WRONG
    assert replies(lines)[-1].result == "refused"


def test_no_start_is_refused_for_a_stream_that_has_stopped_in_the_loss(pair):
    starts = start(0, "aA", "small", "50"), start(0, "bB", "rival", "800"), start(60, "aA", "ours", "300")
    broken, lines = in_a_loss_of_90_s(pair, *starts, Stop(20, "rival"))
    assert not broken & WRONG
    assert replies(lines)[-1].result == "ok"


def test_upper_layers_overload_no_group(pair):
    starts = start(0, "bB", "rival", "news"), start(1, "aA", "ours", "news")
    assert not in_a_loss_of_90_s(pair, *starts, mbps=5)[0] & WRONG


def test_a_preempted_stream_does_not_resume_into_the_rivals_air(pair):
    broken, lines = in_a_loss_of_90_s(pair, OURS, RIVAL, links=(link("aA", ((0, 1), (8, 0.5))), "bB"))
    assert not broken
    assert [state for state, _ in states(lines, "ours")] == [State.ACTIVE, State.PREEMPTED]


def test_a_fade_of_our_link_preempts_our_stream_until_it_is_over(pair):
    broken, lines = in_a_loss_of_90_s(pair, OURS, RIVAL, links=(link("aA", ((0, 1), (60, 0.5), (70, 1))), "bB"))
    assert not broken
    assert [state for state, _ in states(lines, "ours")] == [State.ACTIVE, State.PREEMPTED, State.ACTIVE]


def test_a_fade_after_the_loss_of_the_rivals_common_steward_still_counts_the_rivals_base_layer(pair):
    """The pair's link and the second radio make b the steward of both sides, until the loss."""
    links = link("aA", ((0, 1), (25, 0.5), (32, 1))), "bB", pair, link("bz", channel=6)
    broken, lines = play([pair], [pair, pair[::-1]], (10, 40), OURS, RIVAL, mbps=1, links=links)
    assert not broken
    assert [state for state, _ in states(lines, "ours")] == [State.ACTIVE, State.PREEMPTED, State.ACTIVE]
