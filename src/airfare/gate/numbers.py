"""The directions, and how the classes of the gate's queues are numbered. The classifier computes the same numbers."""

from enum import IntEnum

MAJOR = 0xAFA  # the handle of the gate's HTB. No packet's priority names it, so only the classifier chooses a class
LINKS = range(1, 0x1800)
HOUSEHOLDS = range(1, 0x4001)
FIRST_HOUSEHOLD_CLASS = 2 * LINKS.stop
DROP_CLASS = FIRST_HOUSEHOLD_CLASS  # Its queue has no room. No household has the number 0


class Direction(IntEnum):
    DOWN = 0  # toward the households
    UP = 1


DIRECTIONS = tuple(Direction)  # It is quicker to go through than the class is.


class Part(IntEnum):
    """A household's three classes in one direction."""

    WHOLE = 0  # the parent of the other two, which holds them to its plan
    BULK = 1
    CALLS = 2  # with acknowledgements, and all else that is neither TCP nor QUIC


def link_class(link: int) -> int:
    return 2 * link


def streams_class(link: int) -> int:
    """For the streams of the API that go to a link's households."""
    return 2 * link + 1


def household_class(household: int, part: Part) -> int:
    return FIRST_HOUSEHOLD_CLASS + len(Part) * household + part
