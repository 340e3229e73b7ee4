"""Turns what the gate measures into the history's figures. Nothing here does any I/O."""

import math
from collections import defaultdict, deque
from typing import NamedTuple

from airfare.gate.delays import Witness
from airfare.gate.learning import Question
from airfare.gate.numbers import Direction
from airfare.gate.prices import Curves
from airfare.gate.shares import SATURATED, Group, Share
from airfare.gate.tree import HEADERS, Household, Link, Tree
from airfare.history.recorder import Recorder
from airfare.history.sums import ANSWERS, CALLS_S, DOWNLOADS_S, LOSSES, TRIPS_S, VIEWERS_S, WAYS, Figure, Subject, Sums
from airfare.model.gate import FULL
from airfare.model.history import OWN_RADIO, Kind
from airfare.radio.linux.shaping.pace import PACE_HEADERS

SAMPLE_S = 2.0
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


class _Hold(NamedTuple):
    name: str  # of the link that holds a household back
    share_kbps: float
    is_between_relays: bool = False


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

    def note_lapse(self) -> None:
        """Packets that pass unshaped are not counted, so the time since the last sample is left out of the history."""
        self._sampled_at = None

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
        links = {link: self._link_sums(link.hop.name) for link in self._tree.links}
        bottlenecks = [_bottlenecks(self._tree.links, direction) for direction in Direction]
        mbit = {link: [0.0, 0.0] for link in links}
        hops: dict[tuple[str, int], list[Share]] = defaultdict(list)
        for household, (number, before) in self._words.items():
            if household.words is before or household.number != number or household.link not in links:
                continue
            listed, link = household.listed, household.link
            sums = self._recorder.sums(Subject(Kind.HOUSEHOLD, listed.prefixes[0]), listed.name)
            for direction, share in enumerate(household.shares):
                crossed_mbit = (household.words[CROSSED[direction]] - before[CROSSED[direction]]) / 125 * PAYLOAD_MBIT
                mbit[link][direction] += crossed_mbit
                way, plan_kbps = WAYS[direction], HEADERS * (listed.ceiling(uploads=bool(direction)) or math.inf)
                sums.figures[way + _MBIT] += crossed_mbit
                if plan_kbps < math.inf:
                    _add_plan(sums, way, plan_kbps, share.use_kbps, seconds)
                is_under_plan = share.is_busy and share.use_kbps < SATURATED * plan_kbps
                if is_under_plan and (hold := _hold_on(share, plan_kbps, bottlenecks[direction][link])):
                    self._add_hold(sums, way, hold, seconds)
                    if hold.is_between_relays:
                        hops[hold.name, way].append(share)
            _add_activity(links[link], household.shares[Direction.DOWN], seconds)
            if probing := self._probing.get(link.router or household.witness):
                probing.add_to(sums)
        for link in reversed(self._tree.links):
            for direction in Direction:
                _add_link(links[link], link, direction, self._tree.curves, mbit[link][direction], seconds)
                if link.parent:
                    mbit[link.parent][direction] += mbit[link][direction]
        for (name, way), shares in hops.items():
            _add_hop(self._link_sums(name), way, shares, self._tree.curves, seconds)
        for probing in self._probing.values():
            if probing.link in links:
                probing.add_to(links[probing.link])

    def _add_hold(self, sums: Sums, way: int, hold: _Hold, seconds: float) -> None:
        self._link_sums(hold.name)  # A cause must be a subject.
        sums.figures[way + _CONGESTED_S] += seconds
        sums.figures[way + _CONGESTED_MBIT] += hold.share_kbps * PAYLOAD_MBIT * seconds
        sums.causes[way, hold.name] = sums.causes.get((way, hold.name), 0) + seconds

    def _link_sums(self, name: str) -> Sums:
        return self._recorder.sums(Subject(Kind.LINK, name), name)


def _room_kbps(group: Group) -> float:
    """Its capacity, less the airtime that slow stations and other links on its channel take."""
    return group.part * group.capacity_kbps


def _free_kbps(group: Group) -> float:
    return max(_room_kbps(group) - group.load.kbps - group.all_streams_kbps, 0)


def doubling_gain_kbps(group: Group, curves: Curves) -> float:
    """At best its price falls to nothing. The other prices on its households' paths still hold them back then, and so
    do the links before it, of which they could win the others' shares. It assumes that they would take all they got.
    """
    load, gain_kbps = group.load, _room_kbps(group)
    paid = load.paid / load.held_kbps if load.held_kbps else group.path_price
    if paid > group.price:
        growth = max(kbps(paid - group.price) / kbps(paid) for kbps in (curves.film_kbps, curves.download_kbps))
        gain_kbps = min(gain_kbps, load.kbps * (growth - 1))
    cost, nearer = group.cost, group.parent
    while nearer:
        gain_kbps = min(gain_kbps, max((_room_kbps(nearer) - nearer.all_streams_kbps) / cost - load.kbps, 0))
        cost, nearer = cost * nearer.cost, nearer.parent
    return gain_kbps


def _bottlenecks(links: list[Link], direction: Direction) -> dict[Link, _Bottleneck | None]:
    """For each link, the full one with the highest price on the way to its far end."""
    found: dict[Link, _Bottleneck | None] = {}
    for place, link in enumerate(links):
        group, nearer = link.groups[direction], found[link.parent] if link.parent else None
        own = _Bottleneck(group.price, place, link.hop.name) if group.is_full else None
        found[link] = max(filter(None, (own, nearer)), default=None)
    return found


def _add_plan(sums: Sums, way: int, plan_kbps: float, use_kbps: float, seconds: float) -> None:
    sums.figures[way + _LIMITED_S] += seconds
    sums.figures[way + _LIMIT_MBIT] += plan_kbps * PAYLOAD_MBIT * seconds
    sums.figures[way + _AT_PLAN_S] += seconds * (use_kbps >= SATURATED * plan_kbps)


def _hold_on(share: Share, plan_kbps: float, bottleneck: _Bottleneck | None) -> _Hold | None:
    """What holds back a busy household that is under its plan. Any lower ceiling is then its own radio's."""
    if share.use_kbps >= FULL * share.ceiling_kbps and share.ceiling_kbps < plan_kbps:
        return _Hold(OWN_RADIO, share.ceiling_kbps)
    holds = []
    if bottleneck:
        holds.append(_Hold(bottleneck.name, min(share.kbps, share.weight * share.group.equal_kbps)))
    if hop := share.quoted.bottleneck:
        equal_kbps = HEADERS * share.weight * share.quoted.equal_kbps
        holds.append(_Hold(" > ".join(hop), min(share.most_kbps, equal_kbps), is_between_relays=True))
    tightest = min(holds, key=lambda each: each.share_kbps, default=None)
    return tightest if tightest and _wants_more(share, tightest.share_kbps) else None


def _wants_more(share: Share, share_kbps: float) -> bool:
    """A call wants only its own rate, but whatever else uses much of the rest would take more."""
    other_kbps = share.use_kbps - share.calls_kbps
    return share.calls_kbps > share_kbps or other_kbps >= max(HELD * (share_kbps - share.calls_kbps), ACTIVE_KBPS)


def _add_hop(sums: Sums, way: int, shares: list[Share], curves: Curves, seconds: float) -> None:
    """Of a hop between relays, the gate knows only what its own households got while that held them back."""
    figures = sums.figures
    figures[way + _CONGESTED_S] += seconds
    for share in shares:
        path, mbit = share.quoted, share.use_kbps * PAYLOAD_MBIT * seconds
        growth = curves.film_kbps(max(path.price - path.dearest, 0)) / curves.film_kbps(path.price)
        figures[way + _MBIT] += mbit
        figures[way + _CONGESTED_MBIT] += mbit
        figures[way + _HOUSEHOLD_S] += seconds
        figures[way + _GAIN_MBIT] += mbit * min(growth - 1, 1)


def _add_activity(sums: Sums, share: Share, seconds: float) -> None:
    if share.calls_kbps >= ACTIVE_KBPS:
        sums.figures[CALLS_S] += seconds
    if share.use_kbps - share.calls_kbps >= ACTIVE_KBPS:
        sums.figures[DOWNLOADS_S if share.is_download else VIEWERS_S] += seconds


def _add_link(sums: Sums, link: Link, direction: Direction, curves: Curves, mbit: float, seconds: float) -> None:
    way, group = WAYS[direction], link.groups[direction]
    figures, capacity_mbit = sums.figures, group.capacity_kbps / 1000 / PACE_HEADERS * seconds  # as links are stated
    figures[way + _MBIT] += mbit
    if capacity_mbit < math.inf:
        figures[way + _LIMITED_S] += seconds
        figures[way + _LIMIT_MBIT] += capacity_mbit
    if group.is_full:
        figures[way + _CONGESTED_S] += seconds
        figures[way + _CONGESTED_MBIT] += group.part * capacity_mbit
        figures[way + _HOUSEHOLD_S] += group.busy * seconds
        beyond = (child.groups[direction] for child in link.children.values())
        beyond_kbps = math.inf if link.households else sum(_free_kbps(each) for each in beyond if each.busy)
        figures[way + _GAIN_MBIT] += min(doubling_gain_kbps(group, curves), beyond_kbps) * PAYLOAD_MBIT * seconds
