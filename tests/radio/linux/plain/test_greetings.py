from ipaddress import ip_address

import pytest

from airfare.radio.discovery import HEARING_S, Self
from airfare.radio.frames import BadFrame
from airfare.radio.linux.plain.greetings import MAX_GAPS, Greetings


class End:
    def __init__(self, name, number, key=bytes(32)):
        self.address, self.greetings = ip_address("10.0.0.0") + number, Greetings(name, [key])
        self._says = Self(name, None, bytes(6), (self.address.packed,))

    def greeting(self, now, other, echo=None):
        return self.greetings.greeting(now, self._says, other.address, echo)

    def hear(self, now, other, greeting):
        return self.greetings.hear(now, other.address, greeting, [self.address.packed])


def meet(now, caller, called):
    """Returns the greetings, until neither end wants an answer."""
    sent = [caller.greeting(now, called)]
    while token := called.hear(now, caller, sent[-1]):
        caller, called = called, caller
        sent.append(caller.greeting(now, called, token))
    return sent


def test_two_relays_are_neighbours_after_three_greetings_and_again_after_one_restarts():
    a, b = End("a", 1), End("b", 2)
    assert len(meet(0, a, b)) == 3 and len(meet(1, a, b)) == 1
    meet(2, a, b := End("b", 2))
    assert (a.greetings.relay_at(b.address).proven_at, b.greetings.relay_at(a.address).proven_at) == (2, 2)


def test_recordings_keep_no_dead_relay_alive():
    a, b = End("a", 1), End("b", 2)
    recorded = meet(0, a, b)[::2]
    for now in range(round(HEARING_S) + 2):
        b.greetings.forget_silent(now)
        for greeting in recorded:
            b.hear(now, a, greeting)
    assert not b.greetings.relays


def test_a_greeting_with_another_key_source_or_destination_is_refused_and_gets_no_answer():
    a, b, c = End("a", 1), End("b", 2), End("c", 3)
    stranger = End("a", 1, b"another mesh key")
    for receiver, source, greeting in (
        (b, a, stranger.greeting(0, b)),
        (b, c, a.greeting(0, b)),
        (c, a, a.greeting(0, b)),
    ):
        with pytest.raises(BadFrame):
            receiver.hear(0, source, greeting)


def test_a_relay_takes_a_bounded_number_of_neighbours_across_gaps():
    hub = End("hub", 1000)
    for number in range(MAX_GAPS):
        meet(0, End(f"r{number}", number), hub)
    with pytest.raises(BadFrame, match="already has"):
        meet(0, End("late", 999), hub)
