"""What one datagram says: changes to feeds, acknowledgements, and polls with their answers."""

from typing import TypeAlias

from airfare.protocol.wire import Count, Entry, Gone, Serial, Topic, Value

Heads: TypeAlias = tuple[tuple[int, Count], ...]
"""For each channel, the position that the sender's board has reached, or 0 if the sender is idle there."""

ANYONE = 0  # the address of a message for several neighbours


class Delta(Value, frozen=True, tag=0):
    """The entries of a feed that last changed in the `length` positions after `low`."""

    topic: Topic
    channel: int
    low: Serial
    length: Serial
    further: Serial  # how many positions the feed had gone beyond these when it was sent
    entries: tuple[Entry | Gone, ...]

    @property
    def high(self) -> int:
        return self.low + self.length

    @property
    def head(self) -> int:
        return self.low + self.length + self.further


class Ack(Value, frozen=True, tag=1):
    """The sender has every change of a feed up to position `have`."""

    topic: Topic
    channel: int
    have: Count
    missing: bool  # it knows of a gap after that, and asks for the rest again


class Poll(Value, frozen=True, tag=2):
    """Serves as a probe for life, a challenge against replay, and a read of the boards."""

    number: Count


class Pong(Value, frozen=True, tag=3):
    epoch: Count  # of the relay that polled
    number: Count


class Multicast(Value, frozen=True, tag=4):
    """Deltas of several neighbours' feeds that happen to have the same entries."""

    topic: Topic
    channel: int
    readers: tuple[tuple[Count, Serial, Serial, Serial], ...]  # each one's address, `low`, `length` and `further`
    entries: tuple[Entry | Gone, ...]

    def delta_for(self, address: int) -> Delta | None:
        for reader, low, length, further in self.readers:
            if reader == address:
                return Delta(self.topic, self.channel, low, length, further, self.entries)
        return None


Part: TypeAlias = Delta | Ack | Poll | Pong | Multicast


class Message(Value, frozen=True):
    to: Count  # the receiver's address, if there is only one and the sender has verified its epoch; or ANYONE
    heads: Heads
    parts: tuple[Part, ...]

    def all_heads(self) -> Heads:
        """A message to many that begins with a board's delta leaves out the head, which the delta gives."""
        if self.heads or self.to != ANYONE:
            return self.heads
        match self.parts:
            case [Delta(Topic.BOARD) as delta, *_]:
                return ((delta.channel, delta.head),)
        return ()


def address_of(epoch: int) -> int:
    """The low half of an epoch, which is enough to tell one life of a relay from another."""
    return epoch & 0xFFFFFFFF
