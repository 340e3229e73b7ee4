"""What a relay knows of one silent neighbour: the reports that it has about it, and whether they show all its links."""

import math
from collections.abc import Set
from enum import Enum, auto

from airfare.protocol.constants import STALL_S
from airfare.protocol.kernel import read
from airfare.protocol.linkstate.facts import FactSource
from airfare.protocol.linkstate.messages import Report
from airfare.protocol.transport.feed import Change, Mirror
from airfare.protocol.transport.message import Topic
from airfare.protocol.wire import Kind, Partners


class Sight(Enum):
    """How well we see a neighbour's links.

    sight     meaning                                       reads         starts   upper layers
    OVERDUE   it is not yet silent, but we ask already      wait for it   wait     wait
    ASKING    it is silent, and we have just begun to ask   wait          wait     wait
    COVERED   we read every link of it, at one end          read those    go on    go on
    DARK      some link can be read at neither end          skip it       wait     frozen for `FREEZE_S`
    IGNORED   it is faint, given up, or no longer silent    skip it       go on    go on
    """

    OVERDUE = auto()
    ASKING = auto()
    COVERED = auto()
    DARK = auto()
    IGNORED = auto()


class ReportCopy:
    """Our mirror of one report. Once it is out of date it still counts, until the senders in it would have stalled."""

    def __init__(self, report: Report, now: float) -> None:
        self.author = report.author
        self.mirror = Mirror()
        self.answers = read.Answers()
        self.source = FactSource(Topic.ADVERTISEMENT, report.author, 1 + report.feed)
        self.route = (*report.via, report.author)
        self.routed_by = report.number  # the inquiry that found that route
        self.first_number = report.number
        self.fresh_until = -math.inf
        self.counts_until = now + STALL_S
        self.is_shown = False  # whether its facts are in the database
        self.is_whole = False  # as in the last `Report`
        self.list_changes = 0  # the same

    @property
    def has_links(self) -> bool:
        return any(kind == Kind.BUDGET for kind, _, _ in self.mirror.entries)


class Silence:
    def __init__(self, tag: int, alive_at: float) -> None:
        self.tag = tag
        self.sight = Sight.IGNORED
        self.is_silent = False  # at the last review. It may be only overdue, or have just come back
        self.alive_at = alive_at  # when the neighbour last asked or answered, or else fell silent
        self.missed_since = alive_at  # the same, or else its last heartbeat, which is earlier
        self.asking_until = math.inf  # it is set once we are busy, and lack a cover
        self.copies: dict[int, ReportCopy] = {}  # by feed
        self.cover: list[ReportCopy] = []  # those of them that we read
        self.has_cover = False  # whether those, which may be none, show all its links
        self.last_word: list[Change] = []  # its last advertisement, while only its beacons tell of it
        self.had_links = False  # when it last answered itself
        self.lists_read: dict[int, int] = {}  # by partner: its `list_changes` when we last had its list
        self.asked_at: dict[int, float] = {}  # by the number of each recent inquiry
        self.flooded_at = -math.inf
        self.queued_at = alive_at  # since when it has gone without a flood
        self.polled_at = -math.inf
        self._partners: set[int] = set()  # all that any list has named
        self._has_too_many_partners = False

    @property
    def answers_itself(self) -> bool:
        return any(copy.author == self.tag for copy in self.cover)

    def on_life(self, now: float) -> None:
        self.alive_at = self.missed_since = now

    def add_partners(self, partners: Partners) -> None:
        self._partners.update(partners.tags)
        self._has_too_many_partners |= not partners.tags

    def find_cover(self, now: float, us: int, near: Set[int]) -> list[ReportCopy] | None:
        """Returns reports that show all the neighbour's links, or None if there are not enough.

        A partner that is `near` shows its links in its own advertisement, so we need only its list.
        """
        latest = {copy.author: copy for copy in sorted(self.copies.values(), key=lambda copy: copy.first_number)}
        fresh = {author: copy for author, copy in latest.items() if now < copy.fresh_until}
        knows_partners = bool(self._partners) and not self._has_too_many_partners
        needed = sorted(self._partners - {us} - (near & self.lists_read.keys()))
        if knows_partners and not needed:
            return []
        if self.tag in fresh:
            return [fresh[self.tag]]
        if knows_partners and all(tag in fresh for tag in needed):
            return [fresh[tag] for tag in needed]
        return None
