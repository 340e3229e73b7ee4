"""Which life of a neighbour we believe in, so that no recorded datagram can be played back (as in RFC 8967).

A relay draws a random epoch for each of its lives. We believe a neighbour's epoch once it answers a poll that we sent
after we last verified one, since no earlier life can have seen that poll. From then on each counter is accepted once.

    state      meaning                                    proof      addressed to us   another epoch is heard
    UNKNOWN    no epoch is believed                       VERIFIED   -                 UNKNOWN
    VERIFIED   we believe its epoch, and spell out ours   VERIFIED   MUTUAL            VERIFIED
    MUTUAL     each believes the other's                  VERIFIED   MUTUAL            VERIFIED

Hearing another epoch does not end the one that we believe, because the datagram may be a recording.
"""

from collections import deque
from enum import Enum, auto

from airfare.protocol.transport.datagram import Header
from airfare.protocol.transport.message import Message

WINDOW = 4096  # counters; an older datagram counts as a repeat
WINDOW_MASK = (1 << WINDOW) - 1
MAX_HELD = 64  # messages from epochs that are not verified yet


class Trust(Enum):
    UNKNOWN = auto()
    VERIFIED = auto()
    MUTUAL = auto()


class ReplayWindow:
    """The counters seen from one epoch. All up to the first one count as seen."""

    def __init__(self, first: int) -> None:
        self.top = first
        self._unseen = 0  # bit n stands for the counter n below the top

    def seen(self, counter: int) -> bool:
        return counter <= self.top and not self._unseen >> (self.top - counter) & 1

    def add(self, counter: int) -> None:
        if counter > self.top:
            step = min(counter - self.top, WINDOW)
            skipped = (1 << step) - 2
            self._unseen = (self._unseen << step | skipped) & WINDOW_MASK
            self.top = counter
        else:
            self._unseen &= ~(1 << (self.top - counter))


class Handshake:
    def __init__(self) -> None:
        self.state = Trust.UNKNOWN
        self.epoch = 0  # the one that we believe
        self.window = ReplayWindow(0)
        self._last_old_poll = 0  # the last that we had sent when we verified it
        self._held: deque[tuple[Header, Message]] = deque(maxlen=MAX_HELD)

    def is_proof(self, answered_poll: int) -> bool:
        return answered_poll > self._last_old_poll

    def on_proof(self, header: Header, last_poll: int) -> list[tuple[Header, Message]]:
        """Believes the header's epoch, and returns the messages from it that came ahead of the proof."""
        self.state = Trust.VERIFIED
        self.epoch = header.epoch
        self.window = ReplayWindow(header.counter)
        self._last_old_poll = last_poll
        early = [(held, message) for held, message in self._held if held.epoch == header.epoch]
        self._held.clear()
        return early

    def on_addressed(self) -> None:
        assert self.state is not Trust.UNKNOWN
        self.state = Trust.MUTUAL

    def on_other_epoch(self, header: Header, message: Message) -> bool:
        """Holds the message until its epoch is proved. False if it is a copy of one that is held already."""
        if self.state is Trust.MUTUAL:
            self.state = Trust.VERIFIED
        if any(held == header for held, _ in self._held):
            return False
        self._held.append((header, message))
        return True
