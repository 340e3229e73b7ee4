"""What link state sends besides its tables: the loads that ride in every poll, and inquiries with their reports."""

from typing import Annotated, TypeAlias

from msgspec import Meta

from airfare.model.stream import MAX_HOPS
from airfare.protocol.constants import MAX_HAVE
from airfare.protocol.transport.message import Delta
from airfare.protocol.wire import Count, Entry, Permille, Value

MAX_CHANNELS = 32  # in one poll

ChannelLoads: TypeAlias = Annotated[tuple[tuple[int, Permille], ...], Meta(max_length=MAX_CHANNELS)]
"""A figure for each channel on which the sender is busy."""


class Loads(Value, frozen=True, omit_defaults=True):
    """The note in a poll. It is filled in as the poll is sent, so that no answer can come without it."""

    base: ChannelLoads = ()  # see `base_loads.py`
    fades: ChannelLoads = ()  # only just after a restart (`fades.py`)
    debts: ChannelLoads = ()  # the base loads from before that restart, for a neighbour that has lost them


Tags: TypeAlias = Annotated[tuple[Count, ...], Meta(max_length=MAX_HOPS)]
Level: TypeAlias = Annotated[int, Meta(ge=0, le=4)]  # of urgency


class Inquiry(Value, frozen=True, tag=6):
    """Asks for the facts about the links of a relay that is silent to the asker (`inquiries.py`)."""

    asker: Count
    address: Count  # the asker's
    via: Tags  # the relays that have passed it on
    route: Tags  # all that are to, and then the one that is to answer. A flood has none
    urgency: Level
    number: Count
    channel: int
    about: Count
    have: Annotated[tuple[tuple[Count, Count], ...], Meta(max_length=MAX_HAVE)]  # the asker's positions, by feed


class Report(Value, frozen=True, tag=7):
    """Answers an `Inquiry`, or brings later changes (`linkstate/reports.py`)."""

    asker: Count
    address: Count
    via: Tags  # as in the inquiry
    left: Count  # how many of those have yet to pass it on
    urgency: Level
    number: Count  # of the inquiry, or 0 if it answers none
    channel: int
    about: Count
    author: Count
    feed: Count  # tells its author's reports apart, across restarts too
    is_whole: bool  # its author has back all the seats that it kept before its last start
    list_changes: Count  # as in a `Pong`
    head: Count
    delta: Delta[Entry] | None
