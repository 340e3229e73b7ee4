"""The auction for a channel's spare airtime, among radios whose bids take a hurried beacon to cross each hop."""

import math
from itertools import pairwise

import pytest

from airfare.radio.fence import Bid, Fence, Load, is_news

TICK_S, BEACON_TICKS = 0.1, 2


class Channel:
    def __init__(self, pairs, reserved, borrowers=None):
        self.hears = {name: set() for pair in pairs for name in pair}
        for one, other in pairs:
            self.hears[one].add(other), self.hears[other].add(one)
        self.reserved, self.borrowers, self.wanted = reserved, borrowers or {}, {}
        self.fences = {name: Fence() for name in self.hears}
        self._said, self._ticks = dict.fromkeys(self.hears, Bid()), 0
        self.play(3)

    def other(self, name):
        spare = self.fences[name].spare
        return min(self.wanted.get(name, 0), math.inf if spare is None else spare)

    def play(self, seconds, **wanted):
        """Returns the highest load of the whole channel."""
        self.wanted, highest = self.wanted | wanted, 0
        for _ in range(round(seconds / TICK_S)):
            self._ticks += 1
            for name, fence in self.fences.items():
                grants = self.reserved.get(name, 0)
                load = Load(self.other(name), grants, self.borrowers.get(name, 0), is_fragile=grants > 0)
                fence.step(self._ticks * TICK_S, load, [self._said[each] for each in self.hears[name]])
            if self._ticks % BEACON_TICKS == 0:
                self._said = {name: fence.bid or Bid() for name, fence in self.fences.items()}
            highest = max(highest, sum(self.reserved.values()) + sum(map(self.other, self.hears)))
        return highest


def clique(names):
    return [(one, other) for one in names for other in names if one < other]


def test_no_fence_stands_and_no_beacon_grows_without_a_stream_to_protect():
    channel = Channel(clique("abc"), {})
    channel.play(2, a=1, b=1)
    assert {(each.spare, each.bid) for each in channel.fences.values()} == {(None, None)}


def test_floods_that_begin_at_once_or_in_turn_never_overfill_the_channel():
    channel = Channel(clique("abcde"), {"a": 0.3})
    for wanted in {"b": 1, "c": 1}, {"d": 1}, {"b": 0, "e": 1}, {"a": 1, "b": 1}:
        assert channel.play(4, **wanted) <= 1


def test_two_gateways_that_are_hidden_from_each_other_fit_together_and_share_equally():
    channel = Channel(list(pairwise("abc")), {"a": 0.2})
    assert channel.play(5, a=1, c=1) <= 1
    assert [channel.other("a"), channel.other("c")] == pytest.approx([0.375, 0.375], rel=0.05)


def test_a_lone_sender_at_a_hub_with_thirty_idle_spokes_gets_nine_tenths_of_the_spare_airtime():
    channel = Channel([("hub", f"spoke{n}") for n in range(30)], {"hub": 0.15})
    channel.play(5, hub=1)
    assert channel.other("hub") >= 0.9 * 0.8


def test_a_radio_that_asks_for_more_is_not_slowed_while_the_others_make_room():
    channel, shares = Channel(clique("abcd"), {"a": 0.2}), []
    for _ in range(30):
        channel.play(TICK_S, b=1)
        shares.append(channel.other("b"))
    assert shares == sorted(shares) and shares[9] >= 0.75 * 0.75


def test_a_light_sender_gets_all_that_it_wants_and_leaves_most_of_the_rest():
    channel = Channel(clique("abc"), {"a": 0.15})
    channel.play(10, b=1, c=0.05)
    assert channel.other("c") == 0.05 and channel.other("b") >= 0.9 * 0.75


def test_a_radio_that_serves_more_households_gets_more_airtime():
    channel = Channel(clique("abc"), {"a": 0.15}, borrowers={"b": 3})
    channel.play(8, b=1, c=1)
    assert channel.other("b") == pytest.approx(4 * channel.other("c"))


def test_the_margins_of_two_hidden_senders_whose_grants_fill_the_channel_fit_in_it():
    channel = Channel(list(pairwise("abc")), {"a": 0.47, "c": 0.47})
    assert 0.47 * (channel.fences["a"].margin + channel.fences["c"].margin) == pytest.approx(1)


def test_the_fences_fall_when_the_last_stream_ends():
    channel = Channel(list(pairwise("abc")), {"a": 0.2})
    channel.reserved = {}
    channel.play(1, c=1)
    assert {each.bid for each in channel.fences.values()} == {None}


def test_a_steady_channel_hurries_no_beacon():
    channel = Channel(clique("abc"), {"a": 0.15})
    channel.play(10, b=1, c=0.1)
    before = {name: fence.bid for name, fence in channel.fences.items()}
    for _ in range(50):
        channel.play(TICK_S)
        assert not any(is_news(before[name], fence.bid) for name, fence in channel.fences.items())
