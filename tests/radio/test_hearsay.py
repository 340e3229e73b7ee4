"""a and c are faint to each other, and b may hear both."""

from random import Random

import pytest

from airfare.radio.discovery import SILENT_S, Self
from airfare.radio.frames import FrameKind
from airfare.radio.neighbourhood import TICK_S, Neighbourhood

ALL = {"ab", "ba", "bc", "cb", "ac", "ca"}
APART = ALL - {"ac", "ca"}


class Triangle:
    def __init__(self, needed=(), signal_dbm=-85):
        self.ends = {name: Neighbourhood(name, [b"k" * 16], Random(name).randbytes) for name in "abc"}
        self.needed, self.signal_dbm = needed, signal_dbm
        self.now = 0.0
        self.frames = []
        self.run(5, ALL)

    def run(self, seconds, ways):
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            for name, end in self.ends.items():
                faint = end.discovery.faint_relays(self.now, lambda _: self.signal_dbm)
                end.discovery.unneeded = {each.name for each in faint if name + each.name not in self.needed}
                self.send(name, end.look_around(self.now, Self(name, 36, bytes(6), (name.encode(),))), ways)

    def send(self, name, frames, ways):
        for frame in frames:
            self.frames.append((name, frame))
            for other, end in self.ends.items():
                if name + other in ways and frame.to in (None, other.encode()):
                    self.send(other, end.hear(self.now, name.encode(), frame.kind, frame.payload), ways)

    @property
    def are_neighbours(self):
        return "c" in self.ends["a"].neighbours, "a" in self.ends["c"].neighbours


def test_two_relays_learn_through_a_third_that_they_have_dismissed_each_other():
    triangle = Triangle()
    triangle.run(SILENT_S + 3, APART)
    assert triangle.are_neighbours == (False, False)


@pytest.mark.parametrize("ways", [set(), {"ab", "ba"}, APART - {"bc"}], ids=["nobody", "only one", "not provably"])
def test_they_stay_neighbours_in_an_outage_in_which_no_third_hears_both(ways):
    triangle = Triangle()
    triangle.run(30, ways)
    assert triangle.are_neighbours == (True, True)


@pytest.mark.parametrize("more", [{"needed": ["ca"]}, {"signal_dbm": -70}, {"signal_dbm": None}], ids=str)
def test_they_stay_neighbours_if_either_needs_the_other_or_their_signal_is_not_weak(more):
    triangle = Triangle(**more)
    triangle.run(30, APART)
    assert triangle.are_neighbours == (True, True)


def test_they_are_neighbours_again_soon_after_their_beacons_come_steadily():
    triangle = Triangle()
    triangle.run(20, APART)
    triangle.run(8, ALL)
    assert triangle.are_neighbours == (True, True)


def test_recorded_hearsay_does_not_part_two_neighbours():
    triangle = Triangle()
    triangle.run(20, APART)
    recorded = [frame for _, frame in triangle.frames if frame.kind is FrameKind.HEARSAY]
    triangle.run(20, ALL)
    triangle.needed = ["ca"]
    for _ in range(20):
        triangle.run(1, APART)
        triangle.send("b", recorded, ALL)
    assert recorded and triangle.are_neighbours == (True, True)
