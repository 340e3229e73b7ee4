"""Decides which links to probe, and turns the answers into their capacities. Nothing here does any I/O.

A queue belongs to the link nearest to the gate whose witnesses all see it. A sector's witnesses are its households,
and a tower's are one household of each sector. A link's own delay is what its witnesses have met, less what those of
the link before it met at the same moment. What only one household sees is its own station's.
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from heapq import nsmallest
from typing import NamedTuple

from airfare.gate.blame import Blame
from airfare.gate.capacity import JITTER_TIMES, QUEUED_S, Sample
from airfare.gate.delays import LOST_S, MUTE_S, Delays, Panel, Round, Witness
from airfare.gate.nodes import Link, Node, Station, witnesses_behind
from airfare.gate.numbers import Direction
from airfare.gate.strays import Strays
from airfare.gate.tree import Tree
from airfare.gate.watching import Agreement, WatchedCapacity, is_surely_its_own

ROUND_S = 0.05  # between the rounds of a busy link
QUIET_ROUND_S = 1.0
# A round has up to two probes. Beyond these numbers links take turns, and those that may have a queue go first.
MOST_ROUNDS, MOST_CALM = 90, 32  # in each `ROUND_S`
MOST_QUIET = 40  # in each step
LIGHT, LIGHT_OF_KBPS = 0.03, 20_000  # A link that carries under this part of its capacity, or of that, counts as quiet.
ALERT_S = 1.0  # for which a link is urgent after a probe has waited
WITNESS_S = 20.0  # for which a household is probed after it was last busy, since players rest
STATION_DELAY_S, STATION_S = 0.03, 5.0  # A household that waits so much longer than another is probed for so long.
HANDOVER_S = 1.0  # for the relay to hear of a new link, and to take its own queue for that link away
RESUMING_S = 0.3  # after a lapse, in which senders recover from meeting the gate's queues again
COUNTING_S = 1.0  # more, before a link that seems idle is known to be
FADE, SAME_FADE_S = 0.8, 60.0  # A link has faded below this share of its stated rate. Dips so close are one fade.
DELAY_WEIGHT = 0.2  # of each round, in the delay that is reported

_NO_DELAYS = Delays(0, 0)


class Question(NamedTuple):
    witness: Witness
    node: Node
    round: Round
    packets: int = 0  # of a train, which takes the place of the probe

    @property
    def link(self) -> Link:
        return self.node if isinstance(self.node, Link) else self.node.parent


@dataclass(slots=True)
class _Notes:
    """Of one link or station."""

    ready_at: float
    urgent_until: float = -math.inf
    agreement: Agreement = field(default_factory=Agreement)
    blame: Blame = field(default_factory=Blame)


class Learning:
    def __init__(self, tree: Tree) -> None:
        self._tree, self.strays = tree, Strays(tree)
        self._notes: dict[Node, _Notes] = {}
        self._busy: dict[Node, None] = {}
        self._urgent: dict[Node, None] = {}  # those of them that may have a queue, or are held to a learned limit
        self._waiting: dict[Node, None] = {}  # those that have answers which are yet to be judged
        self._asked_at = self._counts_from = -math.inf

    @property
    def is_busy(self) -> bool:
        return bool(self._busy)

    def step(self, now: float, seconds: float) -> Iterator[Question]:
        """After each step of the tree. It probes the quiet links, so that their baselines are known when they fill."""
        links = self._tree.links
        for link in reversed(links):
            _seat(now, link)
            _note_fades(now, link, seconds)
        ready_at = {node.hop.name: each.ready_at for node, each in self._notes.items() if isinstance(node, Link)}
        notes: dict[Node, _Notes] = {
            link: self._notes.get(link) or _Notes(ready_at.get(link.hop.name, now + HANDOVER_S))
            for link in links
            if (link.hop.learns or link.hop.is_stated) and link.is_in_use
        }
        stations = (each for each in self._tree.stations if each.parent in notes and _needs_probes(now, each))
        self._notes = notes | {each: self._notes.get(each) or _Notes(now) for each in stations}
        used = [node for node in self._notes if _is_used(node)]
        self._urgent = {node: None for node in used if now < self._notes[node].urgent_until or _is_held(node)}
        has_room = len(used) - len(self._urgent) <= MOST_CALM
        self._busy = {node: None for node in used if has_room or node in self._urgent or not _is_light(node)}
        for node in self._notes:
            if now > node.panel.heard_at + LOST_S:
                for capacity in node.capacities:
                    capacity.rest(seconds)
        quiet = (node for node in self._notes if node not in self._busy and now >= node.panel.asked_at + QUIET_ROUND_S)
        yield from self._take_turns(now, quiet, MOST_QUIET)

    def due(self, now: float) -> Iterator[Question]:
        if now >= self._asked_at + 0.75 * ROUND_S:
            self._asked_at = now
            yield from self._take_turns(now, self._urgent, MOST_ROUNDS - MOST_CALM - 1)
            yield from self._take_turns(now, (node for node in self._busy if node not in self._urgent), MOST_CALM)
            yield from (Question(*each) for each in self.strays.ask(now))

    def hear(self, now: float, question: Question, delays: Delays) -> None:
        witness, node, asked, _ = question
        if asked.answers and isinstance(node, Link):
            self._look_for_a_station(now, witness, delays.round_trip_s - asked.delays.round_trip_s)
        asked.answers.append((delays, witness))
        if node in self._notes and now > max(self._notes[node].ready_at, self._counts_from + COUNTING_S):
            witness.may_be_queued &= node in self._busy
        if asked.arrived is None and node in self._notes:
            asked.arrived = self._tree.totals(now, node, Direction.UP)
        self._waiting[node] = None

    def note_lapse(self, now: float) -> None:
        """The gate has failed open, so its links have carried bytes that it has not counted."""
        if now > self._counts_from:
            for node in self._notes:
                for capacity in node.capacities:
                    capacity.start_counting_again()
                self._tree.write(node)
        self._counts_from = now + RESUMING_S

    def learn(self, now: float) -> None:
        waiting, self._waiting = [node for node in self._waiting if node in self._notes], {}
        for node in waiting:
            limits = [each.limit_kbps for each in node.capacities]
            for finished in node.panel.finished(now):
                self._judge(now, node, finished)
            if node.panel.has_answers:
                self._waiting[node] = None
            if limits != [each.limit_kbps for each in node.capacities]:
                self._tree.write(node)

    def _take_turns(self, now: float, nodes: Iterable[Node], rounds: int) -> Iterator[Question]:
        """The links before each are asked at the same moment, and first. So those with one parent go together."""
        for node in nsmallest(
            rounds, nodes, key=lambda each: (each.panel.asked_at, each.parent.number if each.parent else 0)
        ):
            unasked: list[Node] = []
            nearer: Node | None = node
            while nearer and nearer.panel.asked_at != now:
                unasked.append(nearer)
                nearer = self._before(nearer)
            if (rounds := rounds - len(unasked)) < 0:
                return
            for each in reversed(unasked):
                yield from self._begin(now, each, nearer)
                nearer = each

    def _begin(self, now: float, node: Node, before: Node | None) -> Iterator[Question]:
        """An inner link's queue could not be told from that of its only branch which answers."""
        least = 2 if isinstance(node, Link) and node.children and not node.router else 1
        begun, witnesses = node.panel.begin(self._tree.totals(now, node, Direction.DOWN), least)
        begun.before = before.panel.latest if before else None
        yield from (Question(witness, node, begun) for witness in witnesses)

    def _before(self, node: Node) -> Link | None:
        """The nearest link toward the gate whose delay is being measured."""
        link = node.parent
        while link and not (link in self._notes and link.hop.learns and link.panel.is_heard):
            link = link.parent
        return link

    def _look_for_a_station(self, now: float, witness: Witness, longer_s: float) -> None:
        household = self._tree.witnessed.get(witness)
        if longer_s < STATION_DELAY_S or household is None or household not in self._tree.busy:
            return
        link = household.link
        is_in_a_tree = any(each.hop.is_stated for each in (link.parent.children.values() if link.parent else [link]))
        is_one_of_several = is_in_a_tree and link.hop.learns and len(link.panel.members) > 1
        latest = link.panel.latest.delays.round_trip_s if link.panel.latest and link.panel.latest.answers else 0
        jitter_s = JITTER_TIMES * sum(each.jitter_s for each in link.capacities)
        if is_one_of_several and longer_s - max(latest, link.panel.delay_s) > STATION_DELAY_S + jitter_s:
            station = self._tree.station(household)
            station.needed_until = now + STATION_S
            self._notes.setdefault(station, _Notes(now)).urgent_until = now + ALERT_S
            self._busy[station] = self._urgent[station] = None

    def _judge(self, now: float, node: Node, finished: Round) -> None:
        notes, sent, arrived, whole = self._notes[node], finished.sent, finished.arrived, finished.delays
        if arrived is None or sent.at < max(notes.ready_at, self._counts_from):
            return
        down, up = node.capacities
        if down.is_a_queue(whole.round_trip_s if whole.down_s is None else whole.down_s) or up.is_a_queue(whole.up_s):
            notes.urgent_until, self._urgent[node] = now + ALERT_S, None
            if finished.before and not finished.before.is_telling:
                return
        notes.blame.note(whole.round_trip_s, arrived)
        own = whole.beyond(finished.before.delays if finished.before and finished.before.is_telling else _NO_DELAYS)
        finished.own = own
        if isinstance(node, Link) and node.hop.is_stated:
            self.strays.note(now, node, finished, own)
        if isinstance(down, WatchedCapacity):
            is_shared = not (isinstance(node, Link) and node.children) or notes.agreement.is_one_queue(finished)
            own = own if is_shared and is_surely_its_own(own, whole) else _NO_DELAYS
        is_blind = own.down_s is None
        blames_uploads = is_blind and own.is_queued and notes.blame.direction(now, node.capacities) is Direction.UP
        if not (is_blind and own.is_queued):
            notes.blame.drop(up)
        down_s = 0 if blames_uploads else own.round_trip_s if own.down_s is None else own.down_s
        up_s = own.up_s if blames_uploads or not (is_blind and own.is_queued) else 0
        is_distance = False
        if not blames_uploads:
            left_at = sent.at + (whole.round_trip_s if own.down_s is None else whole.down_s or 0)
            later_kbit = self._tree.totals(now, node, Direction.DOWN).kbit - sent.kbit if own.is_queued else 0
            is_distance = down.note(now, Sample(down_s, sent.at, left_at, *sent[1:], finished.lost), later_kbit)
        if blames_uploads or not (is_blind and own.is_queued):
            is_distance |= up.note(now, Sample(up_s, arrived.at - up_s, arrived.at, *arrived[1:]))
        for meter, delay_s in zip(node.meters, (down_s, up_s), strict=True) if isinstance(node, Link) else ():
            meter.delay_s = (
                delay_s if meter.delay_s is None else meter.delay_s + DELAY_WEIGHT * (delay_s - meter.delay_s)
            )
        if is_distance and blames_uploads:
            notes.blame.try_the_other(now, node.capacities)
        elif is_distance:
            for witness in witnesses_behind(node):
                witness.forget_baseline()


def _seat(now: float, link: Link) -> None:
    """Idle households answer probes too. They show whether the queue of the only busy one that answers is its own.

    That matters on a stated link, and wherever a busy household that does not answer would be slowed for it.
    """
    if link.router:
        link.panel.seat([link.router])
        return
    filed = [each for each in link.households if not each.is_stray]
    recent = [each for each in filed if now < each.busy_at + WITNESS_S]
    answering = sum(each.witness.has_answered_since(now - MUTE_S) for each in recent)
    needs_idle = answering < 2 and (link.hop.is_stated or answering < len(recent) > 1)
    witnesses = (each.witness for each in (filed if needs_idle else recent) if each.witness.mute_until <= now)
    members: list[Witness | Panel] = [*(each.panel for each in link.children.values()), *witnesses]
    known = [each for each in members if each.has_answered_since(now - MUTE_S)]
    if len(known) < 2:
        link.panel.seat(members)
    else:
        link.panel.seat(known, [each for each in members if not each.has_answered_since(now - MUTE_S)])


def _note_fades(now: float, link: Link, seconds: float) -> None:
    for meter, group in zip(link.meters, link.groups, strict=True):
        capacity = group.capacity
        meter.delay_s = meter.delay_s if link.panel.is_heard else None
        meter.queued_s += seconds * ((meter.delay_s or 0) > QUEUED_S + JITTER_TIMES * capacity.jitter_s)
        is_faded = group.capacity_kbps < FADE * capacity.stated_kbps < math.inf
        meter.fades += is_faded and now > meter.faded_at + SAME_FADE_S
        meter.faded_at = now if is_faded else meter.faded_at
        meter.least_kbps = min(meter.least_kbps, group.capacity_kbps) if is_faded else meter.least_kbps


def _is_used(node: Node) -> bool:
    if isinstance(node, Station):
        return any(each.is_busy for each in node.household.shares)
    return any(each.weights or each.all_streams_kbps for each in node.groups)


def _is_light(node: Node) -> bool:
    """Only the deepest fade could fill it, so it leaves its turns to the links that carry more."""
    if isinstance(node, Station) or node.groups[0].all_streams_kbps or node.groups[1].all_streams_kbps:
        return False
    ways = zip(node.meters, node.capacities, strict=True)
    return all(meter.kbps < LIGHT * min(capacity.kbps, LIGHT_OF_KBPS) for meter, capacity in ways)


def _is_held(node: Node) -> bool:
    return any(each.is_queued or each.is_binding for each in node.capacities)


def _needs_probes(now: float, station: Station) -> bool:
    """One that only has a figure is probed as one of its sector's households."""
    return now < station.needed_until or any(each.kbps < each.most_kbps for each in station.capacities)
