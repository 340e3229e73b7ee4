"""Turns what the gate measures into the history's figures. Nothing here does any I/O."""

import math
from collections import deque
from typing import NamedTuple

from airfare.gate.delays import Witness
from airfare.gate.learning import Question
from airfare.gate.numbers import Direction
from airfare.gate.prices import Curves
from airfare.gate.shares import Group, Share
from airfare.gate.tree import HEADERS, Household, Link, Tree
from airfare.history.recorder import Recorder
from airfare.history.sums import ANSWERS, CALLS_S, DOWNLOADS_S, LOSSES, TRIPS_S, VIEWERS_S, WAYS, Figure, Subject, Sums
from airfare.model.gate import FULL
from airfare.model.history import Kind

SAMPLE_S = 2.0
SATURATED = 0.9  # of a link's capacity, or of a household's plan
HELD = 0.5  # of its share. A household that uses less is not held back by a full link
ACTIVE_KBPS = 150  # above which a household counts as watching, or as calling
OUTAGE_S = 60.0  # A witness that is silent for longer has been switched off, and its probes do not count as lost.
MOST_UNANSWERED = 64
CROSSED = 2, 5  # the places of those counters among a household's words, by direction
PAYLOAD_MBIT = 1 / 1000 / HEADERS  # in a kilobit of frames

_MBIT, _LIMITED_S, _LIMIT_MBIT, _CONGESTED_S, _CONGESTED_MBIT, _AT_PLAN_S, _HOUSEHOLD_S, _GAIN_MBIT = map(int, Figure)


class _Bottleneck(NamedTuple):
    price: float
    depth: int  # Of two links with one price, the further is named.
    name: str


class _Probing:
    """One witness's probes since the last sample. One is lost if a later one is answered first."""

    __slots__ = "answers", "heard_at", "link", "losses", "trips_s", "unanswered"

    def __init__(self, link: Link) -> None:
        self.link, self.heard_at = link, -math.inf
        self.unanswered: deque[Question] = deque(maxlen=MOST_UNANSWERED)
        self.answers, self.losses, self.trips_s = 0, 0, 0.0

    def add_to(self, sums: Sums) -> None:
        sums.figures[ANSWERS] += self.answers
        sums.figures[LOSSES] += self.losses
        sums.figures[TRIPS_S] += self.trips_s


class Records:
    def __init__(self, tree: Tree, recorder: Recorder) -> None:
        self._tree, self._recorder = tree, recorder
        self._sampled_at: float | None = None
        self._words: dict[Household, tuple[int, list[int]]] = {}  # its number and counters, as of the last sample
        self._probing: dict[Witness, _Probing] = {}

    def note_question(self, question: Question) -> None:
        link = self._tree.witnessed.get(question.witness, question).link  # A tower's witnesses are its sectors'.
        if (probing := self._probing.get(question.witness)) is None or probing.link is not link:
            probing = self._probing[question.witness] = _Probing(link)
        probing.unanswered.append(question)

    def note_answer(self, question: Question, sent_at: float, arrived_at: float) -> None:
        if (probing := self._probing.get(question.witness)) is None or question not in probing.unanswered:
            return
        while probing.unanswered.popleft() != question:
            probing.losses += arrived_at < probing.heard_at + OUTAGE_S
        probing.answers += 1
        probing.trips_s += arrived_at - sent_at
        probing.heard_at = arrived_at

    def sample(self, now: float, unix_time: float) -> None:
        """Call it after each step of the tree."""
        if self._sampled_at is not None and now < self._sampled_at + SAMPLE_S:
            return
        if self._sampled_at is not None:
            self._recorder.advance(unix_time, now - self._sampled_at)
            self._record(now - self._sampled_at)
        self._sampled_at = now
        self._words = {each: (each.number, each.words) for each in self._tree.households.values()}
        witnesses = {each.witness for each in self._words} | {link.router for link in self._tree.links}
        self._probing = {witness: each for witness, each in self._probing.items() if witness in witnesses}
        for each in self._probing.values():
            each.answers, each.losses, each.trips_s = 0, 0, 0.0

    def _record(self, seconds: float) -> None:
        links = {link: self._link_sums(link) for link in self._tree.links}
        bottlenecks = [_bottlenecks(self._tree.links, direction) for direction in Direction]
        mbit = {link: [0.0, 0.0] for link in links}
        for household, (number, before) in self._words.items():
            if household.words is before or household.number != number or household.link not in links:
                continue
            listed, link = household.listed, household.link
            sums = self._recorder.sums(Subject(Kind.HOUSEHOLD, listed.prefixes[0]), listed.name)
            for direction, share in enumerate(household.shares):
                crossed_mbit = (household.words[CROSSED[direction]] - before[CROSSED[direction]]) / 125 * PAYLOAD_MBIT
                mbit[link][direction] += crossed_mbit
                _add_share(sums, WAYS[direction], share, bottlenecks[direction][link], crossed_mbit, seconds)
            _add_activity(links[link], household.shares[Direction.DOWN], seconds)
            if probing := self._probing.get(link.router or household.witness):
                probing.add_to(sums)
        for link in reversed(self._tree.links):
            for direction, group in enumerate(link.groups):
                _add_group(links[link], WAYS[direction], group, self._tree.curves, mbit[link][direction], seconds)
                if link.parent:
                    mbit[link.parent][direction] += mbit[link][direction]
        for probing in self._probing.values():
            if probing.link in links:
                probing.add_to(links[probing.link])

    def _link_sums(self, link: Link) -> Sums:
        return self._recorder.sums(Subject(Kind.LINK, link.hop.name), link.hop.name)


def is_full(group: Group) -> bool:
    """A link with a price counts as full sooner, since its load leaves out what is sent beyond the shares."""
    return group.load.kbps + group.all_streams_kbps >= (FULL if group.price else SATURATED) * group.capacity.kbps


def doubling_gain_kbps(group: Group, curves: Curves) -> float:
    """At best its price falls to nothing. The other prices on its households' paths still hold them back then, and so
    does the room that is left on the links before it. It assumes that those households would take all that they got.
    """
    load, gain_kbps = group.load, group.capacity.kbps
    paid = load.paid / load.held_kbps if load.held_kbps else group.path_price
    if paid > group.price:
        gain_kbps = min(gain_kbps, load.kbps * (curves.film_kbps(paid - group.price) / curves.film_kbps(paid) - 1))
    cost, nearer = group.cost, group.parent
    while nearer:
        room_kbps = nearer.capacity.kbps - nearer.load.kbps - nearer.all_streams_kbps
        gain_kbps = min(gain_kbps, max(room_kbps, 0) / cost)
        cost, nearer = cost * nearer.cost, nearer.parent
    return gain_kbps


def _bottlenecks(links: list[Link], direction: Direction) -> dict[Link, _Bottleneck | None]:
    """For each link, the full one with the highest price on the way to its far end."""
    found: dict[Link, _Bottleneck | None] = {}
    for place, link in enumerate(links):
        group, nearer = link.groups[direction], found[link.parent] if link.parent else None
        own = _Bottleneck(group.price, place, link.hop.name) if is_full(group) else None
        found[link] = max(filter(None, (own, nearer)), default=None)
    return found


def _add_share(sums: Sums, way: int, share: Share, bottleneck: _Bottleneck | None, mbit: float, seconds: float) -> None:
    figures = sums.figures
    figures[way + _MBIT] += mbit
    if share.ceiling_kbps < math.inf:
        figures[way + _LIMITED_S] += seconds
        figures[way + _LIMIT_MBIT] += share.ceiling_kbps * PAYLOAD_MBIT * seconds
    if share.use_kbps >= SATURATED * share.ceiling_kbps:
        figures[way + _AT_PLAN_S] += seconds
    elif bottleneck and share.is_busy:
        share_kbps = min(share.kbps, share.weight * share.group.equal_kbps)
        if share.use_kbps >= HELD * share_kbps:
            figures[way + _CONGESTED_S] += seconds
            figures[way + _CONGESTED_MBIT] += share_kbps * PAYLOAD_MBIT * seconds
            sums.causes[way, bottleneck.name] = sums.causes.get((way, bottleneck.name), 0) + seconds


def _add_activity(sums: Sums, share: Share, seconds: float) -> None:
    if share.calls_kbps >= ACTIVE_KBPS:
        sums.figures[CALLS_S] += seconds
    if share.use_kbps - share.calls_kbps >= ACTIVE_KBPS:
        sums.figures[DOWNLOADS_S if share.is_download else VIEWERS_S] += seconds


def _add_group(sums: Sums, way: int, group: Group, curves: Curves, mbit: float, seconds: float) -> None:
    figures, capacity_mbit = sums.figures, group.capacity.kbps * PAYLOAD_MBIT * seconds
    figures[way + _MBIT] += mbit
    if capacity_mbit < math.inf:
        figures[way + _LIMITED_S] += seconds
        figures[way + _LIMIT_MBIT] += capacity_mbit
    if is_full(group):
        figures[way + _CONGESTED_S] += seconds
        figures[way + _CONGESTED_MBIT] += capacity_mbit
        figures[way + _HOUSEHOLD_S] += group.weights * seconds
        figures[way + _GAIN_MBIT] += doubling_gain_kbps(group, curves) * PAYLOAD_MBIT * seconds
