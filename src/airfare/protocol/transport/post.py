"""What is to be sent, packed into letters that each fit a datagram."""

from collections.abc import Iterator, Sequence
from typing import TypeAlias

from airfare.protocol.transport.datagram import ROOM
from airfare.protocol.wire import Delta, Message, Multicast, Part, Poll, Pong, Topic, encode

Heads: TypeAlias = tuple[tuple[int, int], ...]

READER_BYTES = 33  # at most, in a circular
CIRCULAR_BYTES = 32  # at most, around its readers and entries


def letters(to: int, heads: Heads, parts: Sequence[Part]) -> Iterator[Message]:
    """The very largest entries leave no room for the heads, which the next letter brings."""
    whole = Message(to, heads, tuple(parts))
    if len(encode(whole)) <= ROOM:
        yield whole
        return
    room = ROOM - len(encode(Message(to, heads, ()))) - 2
    size = first = 0
    for index, part in enumerate(parts):
        more = len(encode(part))
        if size + more > room and index > first:
            yield Message(to, heads if size <= room else (), tuple(parts[first:index]))
            size, first = 0, index
        size += more
    yield Message(to, heads if size <= room else (), tuple(parts[first:]))


def concerns_boards(part: Part) -> bool:
    return isinstance(part, Poll | Pong) or part.topic is Topic.BOARD


def implied_heads(letter: Message) -> Heads:
    """A letter to many that begins with a board's news says by that where the board stands."""
    match letter:
        case Message(0, _, [Delta(Topic.BOARD) as span, *_]):
            return ((span.channel, span.low + span.length + span.further),)
    return ()


def circulars(spans: Sequence[tuple[int, Delta]]) -> Iterator[Multicast]:
    """For spans with the same entries, each with its reader's epoch."""
    first = spans[0][1]
    readers = tuple((to, span.low, span.length, span.further) for to, span in spans)
    most = max(1, (ROOM - CIRCULAR_BYTES - len(encode(first.entries))) // READER_BYTES)
    for start in range(0, len(readers), most):
        yield Multicast(first.topic, first.channel, readers[start : start + most], first.entries)


def span_for(to: int, circular: Multicast) -> Delta | None:
    for epoch, low, length, further in circular.readers:
        if epoch == to:
            return Delta(circular.topic, circular.channel, low, length, further, circular.entries)
    return None
