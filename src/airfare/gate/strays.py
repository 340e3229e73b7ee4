"""Finds households that are behind another stated link than the files say. Nothing here does any I/O.

Such a stray's traffic is not counted on its real link, so it fills that link's queue, and looks like a fade. To test a
suspect, the gate sends it a short train of large packets, between two probes to one of the link's own witnesses. If the
train crosses the link, the second probe waits for it. The suspect need not answer, and is not slowed.

A slower link on the way would delay that probe too, unless the probe makes up the time behind a queue in the tested
link. So a test first makes such a queue, with a train to the witness. That costs airtime on a link that is short of it,
so suspects are screened first: by whether a ping to them meets the link's queue, and then by a train alone.
A full queue would drop the suspect's train. So a last train, to the witness, shows how much room there was.

A stray is tried again and again while its link is full, with or without a queue. It stays only if its train still takes
as long as the link's own rate implies.
"""

import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice, takewhile
from typing import NamedTuple

from airfare.gate.capacity import JITTER_TIMES, LEAST_KBPS, QUEUED_S
from airfare.gate.delays import Delays, Round, Totals, Witness
from airfare.gate.evidence import (
    COVER,
    CROSSES,
    LEAST_SPREAD,
    REST_GROWTH,
    REST_S,
    RETRIAL_S,
    SCREENS,
    Case,
    Trial,
    Verdict,
    down_s,
    note_evidence,
    wait_s,
)
from airfare.gate.nodes import Household, Link, witnesses_behind
from airfare.gate.shares import HEADROOM
from airfare.gate.tree import Found, Tree

PACKET_KBIT = 10  # of a train, with its headers
TRAIN_S = 0.012  # that a train takes a link at most, beyond the probes' jitter
SCREEN_USE_S, TEST_USE_S = 0.05, 0.15  # of the suspect's own use, at most, since its radio may be slow
LEAST_TRAIN_S, MOST_PACKETS = 0.001, 128
MOST_IN_LINE, LINE_S = 16, 1.0  # suspects for one link, and for how long they are chosen
FRESH_S = 0.15  # for which a link counts as having the queue that its last round showed
LATELY_S = 10.0  # for which suspects are still tried after that
APART_S = 0.25  # between the trains to one suspect, and between the tests on one link
TWINS = 30  # pairs of probes, from which their jitter is known
ANSWERED_S = 1.0  # after which a trial is judged, beyond the delay of the link's queue
STANDING_S = 1.0  # A link whose queue lasts so long is slower than the gate knows.
FASTER = 1.25  # A test can make a queue in a link only if those before it are so many times as fast.
FEW = 2  # households. A link that has no more may have been given only strays
KEPT_S = 1800.0  # after the last evidence, since a link that is not full shows no more


class Probe(NamedTuple):
    """A probe, or a train of so many packets."""

    witness: Witness
    link: Link
    round: Round
    packets: int = 0


@dataclass(slots=True)
class _Inquiry:
    """Into one link that has had a queue."""

    seen_at: float  # The first four are of its last round.
    witness: Witness
    whole: Delays
    own: Delays
    twins_s: deque[float] = field(default_factory=lambda: deque(maxlen=TWINS))  # between probes with no train between
    queued_at: float = -math.inf
    clear_at: float = -math.inf
    deepest_s: float = 0  # that its queue has been
    tried_at: float = -math.inf
    tested_at: float = -math.inf
    cases: dict[Household, Case] = field(default_factory=dict)
    line: list[Household] = field(default_factory=list)  # of the suspects to try next
    lined_up_at: float = -math.inf

    @property
    def jitter_s(self) -> float:
        return math.sqrt(sum(each**2 for each in self.twins_s) / max(len(self.twins_s), 1))

    def is_awake(self, now: float, household: Household) -> bool:
        return household not in self.cases or now >= self.cases[household].rests_until

    def is_standing(self, now: float) -> bool:
        return self.is_hidden or now > self.clear_at + STANDING_S

    def may_overflow(self, added_s: float) -> bool:
        return self.is_hidden or self.own.round_trip_s > max(self.deepest_s - added_s, QUEUED_S)

    def is_open(self, now: float) -> bool:
        return self.is_hidden or now < self.queued_at + LATELY_S

    @property
    def is_hidden(self) -> bool:
        """Whether a delay has been taken for a longer route. It may be a queue that strays keep full."""
        return self.witness.detour_s > QUEUED_S


class Strays:
    def __init__(self, tree: Tree) -> None:
        self._tree = tree
        self._suspects: list[Household] | None = None  # in this step, the busiest first
        self._suspects_kbps = 0.0
        self._inquiries: dict[Link, _Inquiry] = {}
        self._trials: list[Trial] = []
        self._holding: set[Link] = set()  # the links that are full, and hold strays to their shares

    def note(self, now: float, link: Link, finished: Round, own: Delays) -> None:
        """Takes each round that has shown a stated link's own delay."""
        if (is_queued := _is_queued(link, own)) or link in self._inquiries:
            _, witness = min(finished.answers, key=lambda each: each[0].round_trip_s)
            inquiry = self._inquiries.setdefault(link, _Inquiry(now, witness, finished.delays, own, clear_at=now))
            inquiry.seen_at, inquiry.witness, inquiry.whole, inquiry.own = now, witness, finished.delays, own
            inquiry.queued_at, inquiry.clear_at = (now, inquiry.clear_at) if is_queued else (inquiry.queued_at, now)
            inquiry.deepest_s = max(inquiry.deepest_s, own.round_trip_s)

    def step(self, now: float) -> list[tuple[str, ...]]:
        """Returns the households that must be placed again."""
        found = self._tree.found
        moved = [key for key, each in found.items() if now > each.until or key not in self._tree.households]
        for key in moved:
            del found[key]
        trials, self._trials = self._trials, []
        for trial in trials:
            if now < trial.due_at and not trial.control.answers:
                self._trials.append(trial)
            elif self._judge(now, trial):
                moved.append(trial.household.listed.prefixes)
        holding = {self._tree.households[key].link for key in found}
        self._inquiries = {
            link: each for link, each in self._inquiries.items() if now < each.queued_at + KEPT_S or link in holding
        }
        self._holding = {link for link in holding if any(each.full_steps for each in link.groups)}
        self._suspects = None
        for inquiry in self._inquiries.values():
            inquiry.line = [each for each in inquiry.line if each in self._tree.busy and inquiry.is_awake(now, each)]
        return moved

    def ask(self, now: float) -> Iterator[Probe]:
        """One trial, which must be sent in this order and with no pause. The links take turns."""
        lately = (each for each in self._inquiries.items() if each[1].is_open(now) or each[0] in self._holding)
        for link, inquiry in sorted(lately, key=lambda each: each[1].tried_at):
            nearer = (self._inquiries.get(each) for each in link.way() if each is not link)
            if now > inquiry.seen_at + FRESH_S or any(each and each.is_standing(now) for each in nearer):
                continue
            if household := self._next_suspect(now, link, inquiry):
                yield from self._try(now, household, link, inquiry)
                return

    def _next_suspect(self, now: float, link: Link, inquiry: _Inquiry) -> Household | None:
        if now >= inquiry.lined_up_at + LINE_S:
            inquiry.line, inquiry.lined_up_at = self._line_up(now, link, inquiry), now
        is_queued = _is_queued(link, inquiry.own)
        is_full = is_queued or inquiry.is_hidden or any(each.is_testing for each in link.capacities)
        is_full &= not inquiry.may_overflow(TRAIN_S) or now >= inquiry.tested_at + APART_S
        can_test = is_queued or FASTER * link.capacities[0].kbps < _nearer_kbps(link)
        for household in inquiry.line:
            case = inquiry.cases.get(household) or Case()
            if (
                household.link is link
                and not is_queued
                and can_test
                and _nearer_kbps(link) < link.capacities[0].kbps / CROSSES
            ):
                case.signs = -2 * SCREENS  # A link before it would delay any train enough to pass a screening.
            if case.needs_tests:
                is_due = can_test and now >= inquiry.tested_at + APART_S
            elif household.link is link:
                is_due = (is_queued or link in self._holding) and now >= case.tried_at + APART_S
                is_due &= not inquiry.may_overflow(TRAIN_S) or now >= inquiry.tested_at + APART_S
            else:
                is_due = is_queued if _needs_pings(now, case, household) else is_full and now >= case.tried_at + APART_S
            if is_due:
                inquiry.line.remove(household)
                inquiry.line.insert(0 if case.needs_tests else len(inquiry.line), household)
                return household
        return None

    def _line_up(self, now: float, link: Link, inquiry: _Inquiry) -> list[Household]:
        """The busiest, as far as they take enough of the link for their trains to be noticed there."""
        if self._suspects is None:
            troubled = {each for each in self._inquiries if _is_troubled(each)}
            suspects = (each for each in self._tree.busy if _is_a_suspect(now, each, troubled))
            self._suspects = sorted(suspects, key=lambda each: (-_use_kbps(each), each.number))
            self._suspects_kbps = HEADROOM * sum(each.shares[0].use_kbps for each in self._suspects)
        inquiry.cases = {each: case for each, case in inquiry.cases.items() if now < case.tried_at + KEPT_S}
        least_kbps = LEAST_TRAIN_S / SCREEN_USE_S * self._whole_kbps(link)
        noticeable = takewhile(lambda each: _use_kbps(each) >= least_kbps, self._suspects)
        tried = noticeable if inquiry.is_open(now) else (each for each in noticeable if each.link is link)
        possible = (each for each in tried if inquiry.is_awake(now, each) and _may_hold(now, link, each))
        likely = [each for each in inquiry.line if each in inquiry.cases and inquiry.cases[each].needs_tests]
        return list(islice(dict.fromkeys([*likely, *islice(possible, MOST_IN_LINE)]), MOST_IN_LINE))

    def _try(self, now: float, household: Household, link: Link, inquiry: _Inquiry) -> Iterator[Probe]:
        case, witness = inquiry.cases.setdefault(household, Case()), inquiry.witness
        case.tried_at = inquiry.tried_at = now
        case.is_found = household.link is link
        packets = self._train_packets(link, household, inquiry) * (not _needs_pings(now, case, household))
        train_s, nearer_s = (packets * PACKET_KBIT / kbps for kbps in (self._whole_kbps(link), _nearer_kbps(link)))
        case.spread = max(inquiry.jitter_s / train_s, LEAST_SPREAD) if packets else case.spread
        twin, first, covered, after, control = (Round(Totals(now, 0, 0), 1) for _ in range(5))
        yield from (Probe(witness, link, each) for each in ((twin, first) if packets else (first,)))
        if (
            case.needs_tests
            and down_s(inquiry.own) < COVER * train_s
            and not inquiry.may_overflow((COVER + 1) * train_s)
        ):
            yield from (_train(witness, link, covered, COVER * packets), Probe(witness, link, covered))
        else:
            covered = first
        if packets:
            yield from (_train(household.witness, household.link, after, packets), Probe(witness, link, after))
        else:
            household.witness.ask(now)
            yield Probe(household.witness, household.link, after)
        if packets and (case.needs_tests or inquiry.may_overflow(TRAIN_S)):
            inquiry.tested_at = now
        if packets and (
            inquiry.may_overflow(TRAIN_S) or (case.needs_tests and (_is_queued(link, inquiry.own) or not case.is_found))
        ):
            yield from (_train(witness, link, control, packets), Probe(witness, link, control))
        else:
            control = after
        due_at, nearer = now + inquiry.whole.round_trip_s + ANSWERED_S, inquiry.whole.beyond(inquiry.own)
        rounds = twin, first, covered, after, control
        self._trials.append(Trial(due_at, household, link, case, nearer, train_s, nearer_s, case.needs_tests, *rounds))

    def _whole_kbps(self, link: Link) -> float:
        """The most that it may be carrying, if all the suspects are behind it."""
        return min(link.capacities[0].most_kbps, link.capacities[0].kbps + self._suspects_kbps)

    def _train_packets(self, link: Link, household: Household, inquiry: _Inquiry) -> int:
        case = inquiry.cases[household]
        seconds, use_s = (
            TRAIN_S + inquiry.jitter_s,
            TEST_USE_S if case.needs_tests or case.is_found else SCREEN_USE_S,
        )
        filed = (each for each in household.link.way() if each.hop.is_stated or not each.parent)
        kbps = min(self._whole_kbps(link), *(each.capacities[0].kbps for each in filed))
        kbit = min(seconds * kbps, use_s * _use_kbps(household), MOST_PACKETS * PACKET_KBIT)
        return math.ceil(kbit / PACKET_KBIT)

    def _judge(self, now: float, trial: Trial) -> bool:
        """Returns whether the household must move."""
        case, household, link = trial.case, trial.household, trial.link
        found, key = self._tree.found, household.listed.prefixes
        if now < case.rests_until or key not in self._tree.households:
            return False
        if trial.twin.answers and trial.first.answers and link in self._inquiries:
            self._inquiries[link].twins_s.append(wait_s(trial.twin.delays, trial.first.delays))
        note_evidence(trial)
        if (verdict := case.verdict) is None:
            return False
        case.rest_s = RETRIAL_S if verdict is Verdict.BEHIND else min(case.rest_s * REST_GROWTH, KEPT_S / 2)
        case.rests_until = now + case.rest_s
        case.pings, case.signs, case.tests, case.scores = 0, 0, 0, []
        for witness in witnesses_behind(link) if verdict is Verdict.BEHIND else ():
            witness.recall_baseline()
        if link is household.link and key in found:
            if verdict is Verdict.ELSEWHERE:
                del found[key]
                case.rest_s, case.rests_until, case.is_found = REST_S, now, False
                return True
            found[key] = found[key]._replace(until=now + KEPT_S)
        elif verdict is Verdict.BEHIND and _may_hold(now, link, household):
            self._move(now, household, link)
            return True
        return False

    def _move(self, now: float, household: Household, link: Link) -> None:
        found, key = self._tree.found, household.listed.prefixes
        filed_at = found[key].filed_at if key in found else household.link.hop.name
        found[key] = Found(filed_at, link.hop.name, now + KEPT_S)
        for capacity in household.station.capacities if household.station else ():
            capacity.forget()
        for each in set(link.way()) - set(household.link.way()):
            for capacity, share in zip(each.capacities, household.shares, strict=True):
                capacity.widen(share.use_kbps)


def _train(witness: Witness, link: Link, asked: Round, packets: int) -> Probe:
    """The classifier does not count it, so the links that should carry it would seem slower."""
    for each in link.way():
        each.meters[0].charged_kbit += packets * PACKET_KBIT
    return Probe(witness, link, asked, packets)


def _nearer_kbps(link: Link) -> float:
    return min((each.capacities[0].kbps for each in link.way() if each is not link), default=math.inf)


def _is_queued(link: Link, own: Delays) -> bool:
    return own.round_trip_s > QUEUED_S + JITTER_TIMES * link.capacities[0].jitter_s


def _is_troubled(link: Link) -> bool:
    return any(each.is_queued or each.kbps < each.most_kbps for each in link.capacities)


def _use_kbps(household: Household) -> float:
    return max(each.use_kbps for each in household.shares)


def _is_probed(now: float, household: Household) -> bool:
    """Whether it answers for its own link. Only then is its round trip with no queue known."""
    hop = household.link.hop
    is_asked = hop.is_stated and not (hop.router or household.is_stray)
    return is_asked and household.witness.is_answering(now)


def _needs_pings(now: float, case: Case, household: Household) -> bool:
    return case.pings < SCREENS and not case.needs_tests and _is_probed(now, household)


def _is_a_suspect(now: float, household: Household, troubled: set[Link]) -> bool:
    has_a_queue = household.link in troubled or (household.station is not None and household.station.panel.is_heard)
    return _use_kbps(household) >= LEAST_KBPS and (has_a_queue or not _is_probed(now, household))


def _may_hold(now: float, link: Link, household: Household) -> bool:
    """Links that share a channel have one queue anyway."""
    own = household.link
    if link in own.way():
        return household.is_stray and link is own
    channels = {each.hop.channel for each in own.way()} - {None}
    if not link.may_carry({each.hop.name for each in own.way()}) or channels & {
        each.hop.channel for each in link.way()
    }:
        return False
    shares_its_queue = household.is_stray or (_is_probed(now, household) and household.station is None)
    return not shares_its_queue or own in link.way() or _standing(link) > _standing(own)


def _standing(link: Link) -> tuple[bool, bool, float]:
    """Of two links that seem to be one, the households of the lower move to the higher.

    One with very few households is the likelier mistake. Otherwise the busier households move, since their trains are
    longer, and the rest follow the first.
    """
    homes = [home for each in link.descendants() for home in each.households]
    filed = [home for home in homes if not home.is_stray]
    return len(filed) > FEW, len(filed) < len(homes), -max(map(_use_kbps, filed), default=0)
