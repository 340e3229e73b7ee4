import math

import pytest

from airfare.model.status import LinkStatus, Session
from airfare.model.stream import Grant, Group, State, Stream
from airfare_lab.livemap.figures import optimum, utility
from airfare_lab.livemap.watcher import Ends

LADDER = (500, 40), (2000, 60), (4000, 80)
GROUP = Group(36, (("a", "b"), ("b", "c")), 0.5, 1)
LINKS = {Ends(ends): [LinkStatus(ends[1], 36, 9000, 0, 2, (GROUP,))] for ends in GROUP.links}


def session(path, kbps, cap=None):
    return Session(Stream("s", path[-1], LADDER, 0), cap, Grant("s", (1, 1), State.ACTIVE, kbps, tuple(path)))


def test_the_optimum_charges_a_stream_for_each_of_its_links_in_a_group():
    sessions = [session("abc", 2000), session("ba", 500)]
    assert utility(sessions) == pytest.approx(math.log(60 / 40))
    assert optimum(sessions, LINKS) == pytest.approx(math.log(60 / 40) + math.log(80 / 40), rel=0.01)


def test_the_optimum_respects_caps_and_promises_nothing_on_a_link_that_no_guard_reports():
    sessions = [session("ab", 500, cap=2500), session("xy", 2000)]
    assert optimum(sessions, LINKS) == pytest.approx(2 * math.log(60 / 40), rel=0.01)
    assert optimum([], {}) == 0
