"""Decides which links to probe, and turns the answers into their capacities. Nothing here does any I/O.

A link's own delay is what its witnesses have met, less what its parent's router has. So a tower's queue is told from
a sector's. Where no witness gives timestamps, a delay may be in either direction. It is then blamed on the uploads
first, if there are any, and on the downloads only once slowing the uploads has not helped.
"""

import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from airfare.gate.capacity import LEAST_KBPS, Sample
from airfare.gate.delays import LOST_S, Delays, Round, Totals, Witness
from airfare.gate.numbers import Direction
from airfare.gate.tree import Counters, Link, Tree

ROUND_S = 0.05  # between the rounds of a busy link
QUIET_ROUND_S = 1.0
MOST_ROUNDS_PER_S = 600  # in all. Beyond that, busy links take turns, but one that has a queue keeps its pace
HANDOVER_S = 1.0  # for the relay to hear of a new link, and to take its own queue for that link away
UPLOADS_TRIAL_S, UPLOADS_CLEARED_S = 1.0, 5.0

_NO_DELAYS = Delays(0, 0)


class Question(NamedTuple):
    witness: Witness
    link: Link
    round: Round


@dataclass(slots=True)
class _Notes:
    """Of one link."""

    ready_at: float
    delays: deque[tuple[float, Delays]] = field(default_factory=lambda: deque(maxlen=40))  # by when they were asked
    arrived: deque[Totals] = field(default_factory=lambda: deque(maxlen=8))
    uploads_blamed_at: float = math.inf
    uploads_cleared_until: float = -math.inf


class Learning:
    def __init__(self, tree: Tree, counters: Counters) -> None:
        self._tree, self._counters = tree, counters
        self._notes: dict[Link, _Notes] = {}
        self._busy: list[Link] = []
        self._waiting: dict[Link, None] = {}  # those that have been answered since the last `learn`

    @property
    def is_busy(self) -> bool:
        return bool(self._busy)

    def step(self, now: float, seconds: float) -> Iterator[Question]:
        """After each step of the tree. It probes the quiet links, so that their baselines are known when they fill."""
        self._notes = {
            link: self._notes.get(link) or _Notes(now + HANDOVER_S) for link in self._tree.links if link.hop.learns
        }
        self._busy = [
            link for link in self._notes if any(each.weights or each.all_streams_kbps for each in link.groups)
        ]
        for link in self._notes:
            if now > link.panel.heard_at + LOST_S:
                for group in link.groups:
                    group.capacity.rest(seconds)
            if link.panel.witnesses and now >= link.panel.asked_at + QUIET_ROUND_S:
                yield from self._begin(now, link)

    def due(self, now: float) -> Iterator[Question]:
        gap_s = max(ROUND_S, len(self._busy) / MOST_ROUNDS_PER_S)
        for link in self._busy:
            waited_s = now - link.panel.asked_at + ROUND_S / 4
            if waited_s >= gap_s or (waited_s >= ROUND_S and _is_queued(link)):
                yield from self._begin(now, link)

    def hear(self, now: float, question: Question, delays: Delays) -> None:
        question.round.answers.append((delays, question.witness))
        question.round.arrived = question.round.arrived or self._totals(now, question.link, Direction.UP)
        self._waiting[question.link] = None

    def learn(self, now: float) -> None:
        waiting, self._waiting = self._waiting, {}
        for link in sorted(waiting.keys() & self._notes.keys(), key=lambda each: each.router is None):
            limits = [group.capacity.limit_kbps for group in link.groups]
            for finished in link.panel.finished(now):
                self._judge(now, link, finished)
            if limits != [group.capacity.limit_kbps for group in link.groups] and link in self._tree.links:
                self._tree.write_link(link)

    def _begin(self, now: float, link: Link) -> Iterator[Question]:
        """Its parent's router is asked at the same moment, and first."""
        if (parent := link.parent) and parent.router and parent in self._notes and parent.panel.asked_at < now:
            yield from self._begin(now, parent)
        begun, witnesses = link.panel.begin(self._totals(now, link, Direction.DOWN))
        yield from (Question(witness, link, begun) for witness in witnesses)

    def _judge(self, now: float, link: Link, finished: Round) -> None:
        notes, sent, arrived, whole = self._notes[link], finished.sent, finished.arrived, finished.delays
        assert arrived
        if sent.at < notes.ready_at:
            return
        notes.delays.append((sent.at, whole))
        notes.arrived.append(arrived)
        own = whole.beyond(self._delays_before(link, sent.at))
        down, up = (group.capacity for group in link.groups)
        is_blind = own.down_s is None
        blames_uploads = is_blind and own.is_queued and self._blames_uploads(now, link, notes)
        if not own.is_queued:
            notes.uploads_blamed_at = math.inf
        is_distance = False
        if not blames_uploads:
            delay_s = own.round_trip_s if own.down_s is None else own.down_s
            left_at = sent.at + (whole.round_trip_s if own.down_s is None else whole.down_s or 0)
            later_kbit = self._totals(now, link, Direction.DOWN).kbit - sent.kbit if own.is_queued else 0
            is_distance = down.note(now, Sample(delay_s, sent.at, left_at, *sent[1:]), later_kbit)
        if blames_uploads or not (is_blind and own.is_queued):
            is_distance |= up.note(now, Sample(own.up_s, arrived.at - own.up_s, arrived.at, *arrived[1:]))
        if is_distance and blames_uploads:
            notes.uploads_cleared_until = now + UPLOADS_CLEARED_S
        elif is_distance:
            for each in link.descendants():
                for witness in [each.router] if each.router else (home.witness for home in each.households):
                    witness.forget_baseline()

    def _blames_uploads(self, now: float, link: Link, notes: _Notes) -> bool:
        first, last = notes.arrived[0], notes.arrived[-1]
        if now < notes.uploads_cleared_until or last.elastic_kbit - first.elastic_kbit <= LEAST_KBPS * (
            last.at - first.at
        ):
            return False
        notes.uploads_blamed_at = min(notes.uploads_blamed_at, now)
        is_shrinking = notes.delays[-1][1].round_trip_s < 0.9 * max(each.round_trip_s for _, each in notes.delays)
        if now > notes.uploads_blamed_at + UPLOADS_TRIAL_S and not is_shrinking:
            link.groups[Direction.UP].capacity.undo()
            notes.uploads_cleared_until = now + UPLOADS_CLEARED_S
            return False
        return True

    def _delays_before(self, link: Link, sent_at: float) -> Delays:
        notes = self._notes.get(link.parent) if link.parent else None
        earlier = (delays for at, delays in reversed(notes.delays) if sent_at - LOST_S < at <= sent_at) if notes else ()
        return next(iter(earlier), _NO_DELAYS)

    def _totals(self, now: float, link: Link, direction: Direction) -> Totals:
        elastic = calls = 0
        for each in link.descendants():
            if each.households:
                counts = self._counters.link_bytes(each.number, direction)
                elastic, calls = elastic + counts.bulk + counts.streams, calls + counts.calls
        return Totals(now, (elastic + calls) / 125, elastic / 125)


def _is_queued(link: Link) -> bool:
    return link.groups[0].capacity.is_queued or link.groups[1].capacity.is_queued
