"""Puts the model's two questions to the product's own roll and commit rule. Relay i has the tag i + 1."""

import math
from functools import cache
from typing import TypeAlias

from airfare.protocol.allocation import commit
from airfare.protocol.allocation.facts import Clearance, LinkFacts, PathFacts
from airfare.protocol.allocation.zone import Zone
from airfare.protocol.clock import Clock
from airfare.protocol.encoding import link_of
from airfare.protocol.wire import Standing, Terms
from airfare.protocol.zones.messages import Absence, Answer, Card, SignOfLife
from airfare.protocol.zones.roll import Member, Roll
from verify.stand_ins import Table, ignore, stand_in
from verify.zones.world import RELAYS

KBPS = 1000  # of each flow

Hearing: TypeAlias = tuple[frozenset[int], ...]
"""For each relay, the relays that it hears."""


@cache
def is_cleared(hearing: Hearing, link: int, answered: frozenset[int]) -> bool:
    """Whether the roll clears a link once these relays have answered, whatever the others have said instead."""
    excuses = ("an earlier answer", "the answer of a non-member", "an answer after a gap", "silence")
    rolls = (_called_roll(hearing, link, answered, end, excuse) for end in (0, 1) for excuse in excuses)
    return any(roll.clearance((2 * link + 1, 2 * link + 2), Clearance.LAYERS) for roll in rolls)


def _called_roll(hearing: Hearing, link: int, answered: frozenset[int], renewed_end: int, excuse: str) -> Roll:
    """Everyone answers a first call. Then one end of the link begins a new era, and the roll is called again."""
    clock = Clock(0)
    roll = Roll(
        stand_in(
            clock=clock, pace=stand_in(gap_s=0, lacks_processor=False, is_in_crowded_air=False), loss_allowance_s=0
        ),
        ignore,
        ignore,
    )
    members = [Member(0, Table(), clock.now) for _ in hearing]
    for index, member in enumerate(members):
        member.tag = index + 1
        roll.add(member)
        roll.on_card(member, _card(hearing, index))
        roll.call(member)
        member.answer = Answer(member.call, is_member=True)
        roll.on_letter(member)
    clock.now = 0.01
    roll.on_era(members[2 * link + renewed_end], 1)
    for index, member in enumerate(members):
        roll.call(member)
        reply = None if index in answered or index // 2 == link else excuse
        if reply == "silence":
            member.silent_since = clock.now
            continue
        if reply == "the answer of a non-member":
            roll.remove(member)
            member = Member(1, Table(), clock.now)
            member.tag = index + 1
            roll.add(member)
            roll.on_card(member, _card(hearing, index))
            roll.call(member)
            member.answer = Answer(member.call, is_member=False)
        elif reply != "an earlier answer":
            member.answer, member.mailbox = Answer(member.call, is_member=True), Table(is_complete=reply is None)
        roll.on_letter(member)
    return roll


def _card(hearing: Hearing, index: int) -> Card:
    heard = sorted(hearing[index])
    absences = [Absence(other + 1, (other ^ 1) + 1, other == index ^ 1, 0, SignOfLife.RECENT) for other in heard]
    return Card(RELAYS[index], 0, tuple(other + 1 for other in heard), 0, absences=tuple(absences))


@cache
def may_reserve(hearing: Hearing, link: int, held: tuple[int, ...], owned: tuple[bool, ...], is_clear: bool) -> bool:
    """Whether the commit rule gives a flow its layer, in air that has room for all flows but one."""
    zone, paths = Zone(Clock(0), is_cable=False), []
    for index, heard in enumerate(hearing):
        zone.set_hearing(index + 1, frozenset(other + 1 for other in heard), -math.inf)
    for number, layers in enumerate(held):
        guard, receiver = RELAYS[2 * number], RELAYS[2 * number + 1]
        facts = LinkFacts(link_of(2 * number + 1, 2 * number + 2), guard, receiver, KBPS * len(held))
        facts.is_owned = owned[number]
        terms = Terms(guard, "stream", receiver, None, 0, 0, (KBPS,), ())
        paths.append(zone.set_path(PathFacts(terms, (facts,), Standing.ADMITTED, is_whole=True, held=layers)))
        zone.recount(paths[-1])
    zone.regroup()
    clearance = Clearance.LAYERS if is_clear else Clearance.NOTHING
    return commit.may_reserve(paths[link], 1, clearance, {group: group.load.held for group in zone.groups})
