"""Checks the rule for silent neighbours: a link's flag is written at both its ends, and may be read at either.

Link aA excludes a rival link, which is bB, or bN if N is a new partner of b. One pair of their ends hears each other.
A link writes its flag at its guard and then at its receiver, reads the neighbour that it hears, and goes on only if it
saw no rival's flag. A read takes either that neighbour's own flags or those of all its partners, one at a time, and
each partner also gives its list of the partners. Any read may take either way, which covers every pattern of loss and
delay. A relay may die at any moment: it then answers nothing, and its links stop.

This is a model of the rule, and runs none of `linkstate`. `tests/protocol/silence` checks the code.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto
from itertools import product
from typing import NamedTuple

PARTNERS = {"a": "AC", "A": "a", "b": "BD", "B": "b", "N": "b"}  # before N joins. C and D are idle
NEW_LINK = "bN"


class Flaw(Enum):
    """A way to get the rule wrong. The tests show that the model notices each."""

    WRITTEN_AT_THE_GUARD_ALONE = auto()
    ANY_ONE_PARTNER_WILL_DO = auto()
    A_SILENT_NEIGHBOUR_IS_SKIPPED = auto()
    A_NEW_PARTNER_IS_USED_BEFORE_THE_LIST_IS_STORED = auto()
    A_READER_TRUSTS_ITS_OLD_LIST = auto()


class Phase(Enum):
    IDLE = auto()
    AT_THE_GUARD = auto()
    WRITTEN = auto()
    READING_PARTNERS = auto()
    WAITS = auto()
    GOES = auto()


class Round(NamedTuple):
    phase: Phase = Phase.IDLE
    to_read: frozenset[str] = frozenset()
    has_read: frozenset[str] = frozenset()


class World(NamedTuple):
    rounds: tuple[Round, ...] = (Round(), Round())
    flags: frozenset[tuple[str, str]] = frozenset()  # each is a relay, and a link whose flag it has
    told: frozenset[str] = frozenset()  # the old partners of b that have its new list
    dead: frozenset[str] = frozenset()


@dataclass(frozen=True)
class Rivals:
    rival: str
    pair: tuple[str, str]  # the ends of aA and of the rival that hear each other
    flaw: Flaw | None = None

    @property
    def name(self) -> str:
        return f"aA and {self.rival}, of which {self.pair[0]} and {self.pair[1]} hear each other"

    def initial(self) -> list[World]:
        return [World()]

    def check(self, world: World) -> None:
        both_live = world.dead.isdisjoint("aA" + self.rival)
        assert not (both_live and all(each.phase is Phase.GOES for each in world.rounds)), "both links go on"

    def moves(self, world: World) -> Iterator[tuple[object, World]]:
        for index, link in enumerate(("aA", self.rival)):
            if world.dead.isdisjoint(link):
                for label, after, its_round in self._steps(world, link, world.rounds[index], self.pair[1 - index]):
                    rounds = (*world.rounds[:index], its_round, *world.rounds[index + 1 :])
                    yield (link, label), after._replace(rounds=rounds)
        for relay in sorted(set("aAbBCDN") - world.dead):
            yield (relay, "dies"), world._replace(dead=world.dead | {relay})

    def _steps(self, world: World, link: str, its: Round, heard: str) -> Iterator[tuple[str, World, Round]]:
        may_skip_the_list = self.flaw is Flaw.A_NEW_PARTNER_IS_USED_BEFORE_THE_LIST_IS_STORED
        if its.phase is Phase.IDLE and link == NEW_LINK and not world.told and not may_skip_the_list:
            for old in sorted(set(PARTNERS["b"]) - world.dead):
                yield f"stores its list at {old}", world._replace(told=frozenset(old)), its
        elif its.phase is Phase.IDLE:
            yield "writes at its guard", _with_flag(world, link[0], link), Round(Phase.AT_THE_GUARD)
        elif its.phase is Phase.AT_THE_GUARD:
            after = world if self.flaw is Flaw.WRITTEN_AT_THE_GUARD_ALONE else _with_flag(world, link[1], link)
            yield "writes at its receiver", after, Round(Phase.WRITTEN)
        elif its.phase is Phase.WRITTEN:
            if heard not in world.dead:
                yield f"reads {heard}", world, Round(Phase.WAITS if _shows(world, heard, heard, link) else Phase.GOES)
            if self.flaw is Flaw.A_SILENT_NEIGHBOUR_IS_SKIPPED:
                yield f"skips {heard}", world, Round(Phase.GOES)
            yield "turns to the partners", world, Round(Phase.READING_PARTNERS, frozenset(PARTNERS[heard]))
        elif its.phase is Phase.READING_PARTNERS:
            for partner in sorted(its.to_read - world.dead):
                yield f"reads {partner}", world, self._after_reading(world, link, its, heard, partner)

    def _after_reading(self, world: World, link: str, its: Round, heard: str, partner: str) -> Round:
        if _shows(world, partner, heard, link):
            return Round(Phase.WAITS)
        has_new_list = heard == "b" and partner in world.told and self.flaw is not Flaw.A_READER_TRUSTS_ITS_OLD_LIST
        has_read = its.has_read | {partner}
        to_read = (its.to_read | ({"N"} if has_new_list else set())) - has_read
        if not to_read or self.flaw is Flaw.ANY_ONE_PARTNER_WILL_DO:
            return Round(Phase.GOES)
        return Round(Phase.READING_PARTNERS, to_read, has_read)


def _with_flag(world: World, relay: str, link: str) -> World:
    return world._replace(flags=world.flags | {(relay, link)})


def _shows(world: World, relay: str, heard: str, link: str) -> bool:
    """Whether a relay has the flag of a link of the heard neighbour, other than the reader's own."""
    return any(at == relay and heard in flag and flag != link for at, flag in world.flags)


def cases(quick: bool, flaw: Flaw | None = None) -> list[Rivals]:
    layouts = [Rivals(rival, (a, b), flaw) for rival in (NEW_LINK, "bB") for a, b in product("aA", rival)]
    return [layouts[0], layouts[-1]] if quick else layouts
