"""Finds households that are behind another stated link than the files say. Nothing here does any I/O.

Such a stray's traffic is not counted on its real link, so it fills that link's queue, and looks like a fade. But its
own probes then wait in that queue too. So while a stated link has a queue, the suspects are probed at the same moments.
One whose delay rises and falls with that link's, time after time, is moved there. It moves back if that ceases.
Several strays can keep a queue full, whichever of them is slowed. So the suspects that wait as long as a link's own
households do are slowed together, for a moment at a time, to make that queue move.
"""

import math
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from airfare.gate.capacity import JITTER_TIMES, LEAST_KBPS
from airfare.gate.delays import Round, Totals
from airfare.gate.nodes import Household, Link
from airfare.gate.tree import Found, Tree

ASKED_IN_TURN, ASKED_AGAIN = 4, 4  # suspects in each round. The second are those with some evidence against them
ANSWERED_S = 1.0  # after which a round is judged
MOVE_S, NOISE_S, ALIKE = 0.005, 0.002, 0.3  # Two moves are alike if they differ by the noise and this part of one.
SURE_TURNS, MISS = 6, 0.5  # Two fades can begin together, so only turns count. A move that is not followed counts off.
OUT_OF_STEP_S = 0.8  # Two learners can keep time with each other, so a likely suspect's is delayed by this much.
STANDING_S = 0.05  # of delay, through a whole step
PULSE_S, PULSE_PART = 1.0, 0.3  # for which a suspect is slowed and then left alone, and to this part of its use
FEW = 2  # households. A link that has no more may have been given only strays
KEPT_S = 1800.0  # after the last evidence, since a link that is held to its rate shows no more


class _Probed(NamedTuple):
    at: float
    links: list[tuple[Link, Round]]
    suspects: list[tuple[Household, Round]]


@dataclass(slots=True)
class _Likeness:
    """Of one household's delay and one link's. The first three are as of the link's last move."""

    own_s: float  # in the link's own queue
    whole_s: float  # from the gate to the link's far end
    its_s: float  # to the household
    is_rising: bool = False
    turns: float = 0  # from rising to falling or back, that the two have made together

    def note(self, own_s: float, whole_s: float, its_s: float, jitter_s: float) -> None:
        if abs(move_s := own_s - self.own_s) < MOVE_S + JITTER_TIMES * jitter_s:
            return
        if abs(its_s - self.its_s - (whole_s - self.whole_s)) > NOISE_S + ALIKE * abs(move_s):
            self.turns = max(self.turns - MISS, 0)
        elif self.is_rising != (move_s > 0):
            self.turns, self.is_rising = min(self.turns + 1, 2 * SURE_TURNS), move_s > 0
        self.own_s, self.whole_s, self.its_s = own_s, whole_s, its_s


class Strays:
    def __init__(self, tree: Tree) -> None:
        self._tree = tree
        self._suspects: deque[Household] = deque()
        self._likeness: dict[Household, dict[Link, _Likeness]] = {}
        self._likely: list[Household] = []
        self._delayed: set[Household] = set()
        self._pulsed: set[Household] = set()
        self._pulsed_at = -math.inf
        self._probed: deque[_Probed] = deque()

    @property
    def has_suspects(self) -> bool:
        return bool(self._suspects)

    def step(self, now: float) -> list[tuple[str, ...]]:
        """Returns the households that must be placed again."""
        found = self._tree.found
        moved = [key for key, each in found.items() if now > each.until or key not in self._tree.households]
        for key in moved:
            del found[key]
        answered = []
        while self._probed and now > self._probed[0].at + ANSWERED_S:
            self._compare(probed := self._probed.popleft())
            answered.append(probed)
        self._pulse(now, answered)
        suspects = {each for each in self._tree.busy if self._is_a_suspect(now, each)}
        self._suspects = deque([*(each for each in self._suspects if each in suspects), *suspects - {*self._suspects}])
        self._likeness = {
            each: known
            for each, known in self._likeness.items()
            if each in self._tree.busy and each.listed.prefixes not in moved
        }
        self._delayed &= self._likeness.keys()
        moved += [each.listed.prefixes for each in self._likeness if self._judge(now, each)]
        likely = (each for each in self._suspects if not each.is_stray)
        self._likely = [each for each in likely if any(it.turns for it in self._likeness.get(each, {}).values())]
        return moved

    def ask(self, now: float, links: Iterable[Link]) -> Iterator[tuple[Household, Round]]:
        """Takes the links that may have queues, and have just been probed."""
        rounds = [(link, link.panel.latest) for link in links if link.hop.is_stated and link.panel.latest]
        if not (rounds and self._suspects):
            return
        self._suspects.rotate(ASKED_IN_TURN)
        chosen = dict.fromkeys([*self._likely[:ASKED_AGAIN], *islice(self._suspects, ASKED_IN_TURN)])
        self._probed.append(probed := _Probed(now, rounds, [(each, Round(Totals(now, 0, 0), 1)) for each in chosen]))
        for household, begun in probed.suspects:
            household.witness.ask(now)
            yield household, begun

    def _is_a_suspect(self, now: float, household: Household) -> bool:
        link, station = household.link, household.station
        if max(each.use_kbps for each in household.shares) < LEAST_KBPS or household.witness.mute_until > now:
            return False
        if household.is_stray or not link.hop.is_stated or (station and station.panel.is_heard):
            return True
        return _size(link) <= FEW and any(each.is_queued or each.kbps < each.most_kbps for each in link.capacities)

    def _compare(self, probed: _Probed) -> None:
        links = [(link, each.own.round_trip_s, each.delays.round_trip_s) for link, each in probed.links if each.own]
        for household, asked in (each for each in probed.suspects if each[1].answers):
            known, its_s = self._likeness.setdefault(household, {}), asked.delays.round_trip_s
            for link, own_s, whole_s in links:
                if likeness := known.get(link):
                    likeness.note(own_s, whole_s, its_s, sum(each.jitter_s for each in link.capacities))
                else:
                    is_known = household.is_stray and link is household.link
                    known[link] = _Likeness(own_s, whole_s, its_s, turns=SURE_TURNS * is_known)

    def _pulse(self, now: float, answered: list[_Probed]) -> None:
        for household in self._pulsed if now >= self._pulsed_at + PULSE_S else ():
            household.pulse_kbps = math.inf, math.inf
        if now < self._pulsed_at + 2 * PULSE_S:
            return
        self._pulsed = {each for each in _in_standing_queues(answered) if each in self._tree.busy}
        for household in self._pulsed:
            self._pulsed_at = now
            down, up = (max(PULSE_PART * each.use_kbps, each.calls_kbps, LEAST_KBPS) for each in household.shares)
            household.pulse_kbps = down, up

    def _judge(self, now: float, household: Household) -> bool:
        """Returns whether it must move."""
        found, key, known = self._tree.found, household.listed.prefixes, self._likeness[household]
        if household.is_stray and key in found and (likeness := known.get(household.link)):
            if not likeness.turns:
                del found[key]
                return True
            if likeness.turns > SURE_TURNS:
                found[key], likeness.turns = found[key]._replace(until=now + KEPT_S), SURE_TURNS
        likely = [link for link, each in known.items() if each.turns >= SURE_TURNS / 2 and _may_hold(link, household)]
        if likely and household not in self._delayed:
            self._delayed.add(household)
            for capacity in (household.station or household.link).capacities:
                capacity.put_off_rising(OUT_OF_STEP_S)
        elif not likely:
            self._delayed.discard(household)
        link = max(likely, key=lambda each: len(list(each.way())), default=None)
        if link is None or known[link].turns < SURE_TURNS or not set(likely) <= set(link.way()):
            return False
        found[key] = Found(
            found[key].filed_at if key in found else household.link.hop.name, link.hop.name, now + KEPT_S
        )
        for capacity in household.station.capacities if household.station else ():
            capacity.forget()
        for capacity, share in zip(link.capacities, household.shares, strict=True):
            capacity.widen(share.use_kbps)
        known.clear()
        return True


def _in_standing_queues(answered: list[_Probed]) -> Iterator[Household]:
    rounds = [each for probed in answered for each in probed.links if each[1].own]
    drained = {link for link, each in rounds if each.own and each.own.round_trip_s < STANDING_S}
    for probed in answered:
        standing = [(link, each.delays.round_trip_s) for link, each in probed.links if each.own and link not in drained]
        for household, asked in (each for each in probed.suspects if each[1].answers):
            alike = (link for link, whole_s in standing if abs(asked.delays.round_trip_s - whole_s) < ALIKE * whole_s)
            if any(_may_hold(link, household) for link in alike):
                yield household


def _may_hold(link: Link, household: Household) -> bool:
    """Links that share a channel have one queue anyway. Of two that seem to be one, the smaller is the mistake."""
    own = household.link
    channels = {each.hop.channel for each in own.way()} - {None}
    if link in own.way() or link.entrance is not own.entrance or channels & {each.hop.channel for each in link.way()}:
        return False
    return household.is_stray or not own.hop.is_stated or household.station is not None or _size(link) > _size(own)


def _size(link: Link) -> int:
    return sum(len(each.households) for each in link.descendants())
