import contextlib
import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from airfare.radio.discovery import HEARING_S, MAX_ADDRESSES, MAX_NEIGHBOURS, Discovery, Self
from airfare.radio.frames import BadFrame

KEY, NEW_KEY = b"k" * 16, b"n" * 16


class Peer:
    def __init__(self, name, keys=(KEY,), address=None):
        self.address = (address or name.encode())[-16:].ljust(16)
        self.says = Self(name, 36, b"\2" * 6, (self.address,) * MAX_ADDRESSES)
        self.discovery = Discovery(name, keys)
        self.signal_dbm, self.routes_through = -81, set()

    def tell(self, now, *others):
        faint = self.discovery.faint_relays(now, lambda _: self.signal_dbm)
        self.discovery.unneeded = {relay.name for relay in faint} - self.routes_through
        beacon = self.discovery.beacon(now, self.says)
        for other in others:
            other.discovery.hear(now, self.address, beacon)
        return beacon

    def knows(self, now):
        return set(self.discovery.neighbours(now))


def meet(now, a, b):
    return [a.tell(now, b), b.tell(now, a), a.tell(now, b)]


def test_three_beacons_make_two_relays_neighbours():
    a, b = Peer("a"), Peer("b")
    meet(0, a, b)
    assert (a.knows(0), b.knows(0)) == ({"b"}, {"a"})


def test_a_relay_that_cannot_hear_us_is_no_neighbour():
    a, b = Peer("a"), Peer("b")
    for now in range(5):
        a.tell(now, b)
        b.tell(now)
    assert not b.knows(5)


def test_hearing_rides_out_the_loss_of_a_fifth_of_all_beacons():
    a, b, rng = Peer("a"), Peer("b"), random.Random(1)
    meet(0, a, b)
    for now in range(1, 3600):
        a.tell(now, *[b] * (rng.random() > 0.2))
        b.tell(now + 0.5, *[a] * (rng.random() > 0.2))
        assert a.knows(now + 0.9) and b.knows(now + 0.9)


def listen(a, b, seconds, a_hears_every, b_hears_every):
    for now in seconds:
        a.tell(now, *[b] * (now % b_hears_every == 0))
        b.tell(now + 0.5, *[a] * (now % a_hears_every == 0))
    return a.knows(now + 0.5), b.knows(now + 0.5)


def test_two_relays_that_hear_each_other_only_now_and_then_are_no_neighbours_until_that_mends():
    a, b = Peer("a"), Peer("b")
    assert listen(a, b, range(100), 5, 5) == (set(), set())
    assert listen(a, b, range(100, 115), 1, 1) == ({"b"}, {"a"})


@pytest.mark.parametrize("signal_dbm", [-70, None])
def test_rivals_whose_beacons_collide_stay_neighbours_unless_their_signals_are_known_to_be_weak(signal_dbm):
    a, b = Peer("a"), Peer("b")
    a.signal_dbm = b.signal_dbm = signal_dbm
    assert listen(a, b, range(100), 5, 5) == ({"b"}, {"a"})


def test_both_let_go_of_a_weak_link_that_works_only_one_way():
    assert listen(Peer("a"), Peer("b"), range(100), 1, 5) == (set(), set())


def test_both_stay_neighbours_if_either_has_a_route_through_the_other():
    a, b = Peer("a"), Peer("b")
    a.routes_through = {"b"}
    assert listen(a, b, range(100), 5, 5) == ({"b"}, {"a"})


@pytest.mark.parametrize("outage_s", [20, 100])
def test_an_outage_does_not_make_a_neighbour_faint(outage_s):
    a, b = Peer("a"), Peer("b")
    meet(0, a, b)
    for now in range(1, outage_s):
        a.tell(now)
        b.tell(now)
    meet(outage_s, a, b)
    assert (a.knows(outage_s), b.knows(outage_s)) == ({"b"}, {"a"})


def test_a_relay_that_restarts_meets_even_its_faint_neighbours_again():
    """One of them may hold the copy of a disk that it has lost."""
    a, b = Peer("a"), Peer("b")
    listen(a, b, range(100), 5, 5)
    a = Peer("a")
    a.tell(100, b)
    assert b.discovery.deadline <= 100
    meet(100, b, a)
    assert (a.knows(100), b.knows(100)) == ({"b"}, {"a"})


def test_a_hidden_sender_is_found_whatever_the_relays_are_called():
    for number in range(200):
        a, b, hidden = Peer("a"), Peer("b"), Peer(f"hidden {number}")
        meet(0, hidden, b)
        meet(0, a, b)
        found = False
        for now in range(1, 9):
            b.tell(now, a)
            found |= a.discovery.in_reach(now)["b"].hears_hidden
        assert found


def test_replays_neither_keep_a_neighbour_alive_nor_fool_a_restarted_relay():
    a, b = Peer("a"), Peer("b")
    recording = meet(0, a, b)[-1]
    restarted = Peer("b")
    for now in range(1, 20):
        for victim in b, restarted:
            victim.tell(now)
            victim.discovery.hear(now, a.address, recording)
        assert b.knows(now) == ({"a"} if now < HEARING_S else set())
        assert not restarted.knows(now)


def test_replays_do_not_part_two_neighbours():
    a, b = Peer("a"), Peer("b")
    recordings = meet(0, a, b)[::2]
    for now in range(1, 40):
        recordings.append(a.tell(now, b))
        for recording in recordings[:-1]:
            b.discovery.hear(now, a.address, recording)
        b.tell(now, a)
        assert a.knows(now) and b.knows(now)


def test_a_restarted_relay_is_answered_at_once():
    a, b = Peer("a"), Peer("b")
    meet(0, a, b)
    b = Peer("b")
    b.tell(0.3, a)
    assert a.discovery.deadline <= 0.3
    meet(0.3, a, b)
    assert b.knows(0.3) == {"a"}


def test_a_key_can_be_rotated_one_relay_at_a_time():
    a, b = Peer("a", [NEW_KEY, KEY]), Peer("b", [KEY, NEW_KEY])
    meet(0, a, b)
    assert a.knows(0) and b.knows(0)
    with pytest.raises(BadFrame, match="mesh key"):
        a.tell(1, Peer("c", [KEY]))


def test_a_beacon_is_refused_from_another_address():
    with pytest.raises(BadFrame, match="address"):
        Peer("b").discovery.hear(0, b"m" * 16, Peer("a").tell(0))


def test_the_fullest_beacon_fits_a_datagram_and_recordings_crowd_nobody_out():
    hub = Peer("h" * 64)
    for each in range(MAX_NEIGHBOURS + 50):
        Peer(f"absent {each}").tell(0, hub)
    for each in range(160):
        meet(1, Peer(f"spoke {each}"), hub)
    assert len(hub.knows(1)) == 160
    assert len(hub.tell(1)) <= 1400


def test_an_interface_finds_and_keeps_more_neighbours_than_one_frame_can_echo():
    hub, spokes = Peer("hub"), [Peer(f"roof{number}") for number in range(250)]
    hub.signal_dbm = -60
    for now in *range(8), *range(10, 100, 15):
        for each in spokes:
            each.tell(now, hub)
        hub.tell(now, *spokes)
    assert len(hub.knows(100)) == 250 and all(each.knows(100) for each in spokes)


@given(st.binary(max_size=200))
def test_garbage_makes_no_neighbour(garbage):
    a = Peer("a")
    with contextlib.suppress(BadFrame):
        a.discovery.hear(0, b"", garbage)
    assert not a.knows(0)


def duplicates(now, *peers):
    return [peer.discovery.namesakes.duplicates(now) for peer in peers]


def test_two_relays_with_one_name_learn_of_it_from_a_relay_that_hears_both():
    one, middle, other = Peer("a"), Peer("m"), Peer("a", address=b"another")
    for now in range(5):
        middle.tell(now, one, other)
        one.tell(now + 0.3, middle)
        other.tell(now + 0.6, middle)
    assert duplicates(5, one, middle, other) == [{"a": "m"}] * 3
    for now in range(5, 40):
        meet(now, one, middle)
    assert duplicates(40, one, middle) == [{}, {}]


def test_two_namesakes_are_found_although_the_newer_one_always_has_the_later_proof():
    one, middle, other = Peer("a"), Peer("m"), Peer("a", address=b"another")
    meet(0, one, middle)
    for now in range(1, 6):
        middle.tell(now, other)
        other.tell(now + 0.1, middle)
        one.tell(now + 0.2, middle)
        middle.tell(now + 0.5, one, other)
        other.tell(now + 0.6, middle)
    assert duplicates(6, middle) == [{"a": "m"}]


def test_a_neighbour_of_two_boxes_keeps_the_first_and_sends_to_both_until_one_is_off():
    one, middle, other = Peer("a"), Peer("m"), Peer("a", address=b"another")
    meet(0, one, middle)
    for now in range(1, 10):
        meet(now, one, middle)
        meet(now + 0.5, other, middle)
    kept = middle.discovery.neighbours(10)["a"]
    assert middle.discovery.sources_of(kept) == [one.address, other.address]
    assert {*kept.says.addresses} == {one.address, other.address}
    for now in range(10, 30):
        meet(now, other, middle)
    assert middle.discovery.sources_of(middle.discovery.neighbours(30)["a"]) == [other.address]


@pytest.mark.parametrize("lead", [0, 30])
def test_of_two_boxes_that_hear_each_other_just_one_finds_that_it_is_the_newer(lead):
    one, other = Peer("a"), Peer("a", address=b"another")
    for now in range(lead):
        one.tell(now)
    for now in range(lead, lead + 5):
        meet(now, one, other)
    is_newer = [box.discovery.hears_an_older_box(lead + 5) for box in (one, other)]
    assert is_newer == [False, True] if lead else sum(is_newer) == 1
    assert not other.discovery.hears_an_older_box(lead + 25)


def test_neither_a_restart_nor_a_recording_nor_our_own_beacon_is_a_duplicate_name():
    a, b = Peer("a"), Peer("b")
    recording = meet(0, a, b)[-1]
    a = Peer("a")
    for now in range(1, 10):
        meet(now, a, b)
        a.tell(now, a)
        for victim in a, b:
            victim.discovery.hear(now, a.address, recording)
        assert duplicates(now, a, b) == [{}, {}]


@pytest.mark.parametrize("recordings", [1, 200])
def test_recorded_beacons_do_not_keep_a_restarted_relay_from_its_neighbour(recordings):
    """A stranger recorded beacons of each an hour ago, and plays them again after each of their new ones."""
    a, b = Peer("a"), Peer("b")
    old = [meet(second, a, b)[:2] for second in range(recordings)]
    a, b = Peer("a"), Peer("b")
    for second in range(3600, 4200):
        a.tell(second, b)
        for old_a, _ in old:
            b.discovery.hear(second + 0.01, a.address, old_a)
        b.tell(second + 0.5, a)
        for _, old_b in old:
            a.discovery.hear(second + 0.51, b.address, old_b)
        if a.knows(second + 1) and b.knows(second + 1):
            return
    pytest.fail("they have not met in ten minutes")
