"""Checks that stewards never give out the same air, whoever leaves a zone, restarts or picks another steward.

All links conflict, and the air has room for all flows but one. A steward hears from a member at any time, or never.
Whether a link is cleared and whether a flow fits are decided by the product's own code.

A flow's path is reduced to what `verify.books` shows of it: the flow rises only if each zone in its Route has permitted
that Route's stamps, and a new claim is counted if the flow may be running without a permit for it.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from enum import Enum, auto
from functools import cached_property
from typing import TypeAlias

from verify.explorer import put
from verify.zones import rules
from verify.zones.world import NEXT, PRESENT, RELAYS, Account, Record, Relay, World, Zone

Moves: TypeAlias = Iterator[tuple[object, World]]


class Flaw(Enum):
    """A rule that the model states for itself, and that can be left out to show that it is needed."""

    KNOWS_ONLY_WHOM_MEMBERS_HEAR = auto()
    STAMPS_OVERTAKE_THEIR_ERA = auto()
    ONE_END_IS_ENOUGH = auto()
    LEAVING_KEEPS_THE_ERA = auto()
    FORGETS_A_DEPARTED_MEMBER = auto()
    FORGETS_THAT_IT_OWNED_A_LINK = auto()


@dataclass(frozen=True)
class Rivals:
    pairs: str  # the pairs of relays, on different links, that hear each other
    owners: tuple[int, ...]  # each link's first steward
    stewards: int
    faults: int
    kinds: str = "leave move restart stop"
    covers: bool = False  # a relay's partner may answer in its place
    slow_permits: bool = False  # otherwise all of a flow's stewards permit it at once, and it rises at once
    slow_routes: bool = False  # otherwise a guard always has its receiver's latest stamps
    cold: bool = False  # no roll has been called at the start
    progress: bool = False
    flaw: Flaw | None = None

    @property
    def name(self) -> str:
        options = [name for name in ("covers", "slow_permits", "slow_routes", "cold", "progress") if vars(self)[name]]
        owners = f"owners {' '.join(map(str, self.owners))} of {self.stewards}"
        return "; ".join([f"hearing {self.pairs}", owners, f"any {self.faults} of {self.kinds}", *options])

    @cached_property
    def links(self) -> range:
        return range(len(self.owners))

    @cached_property
    def hearing(self) -> rules.Hearing:
        pairs = [set(map(RELAYS.index, pair)) for pair in self.pairs.split()]
        pairs += [{2 * link, 2 * link + 1} for link in self.links]
        relays = range(2 * len(self.links))
        return tuple(frozenset(other for other in relays if {index, other} in pairs) for index in relays)

    @cached_property
    def rolls(self) -> list[list[int]]:
        """For each link, the relays of other links that its ends hear."""
        heard = [self.hearing[2 * link] | self.hearing[2 * link + 1] for link in self.links]
        return [[index for index in heard[link] if index // 2 != link] for link in self.links]

    def initial(self) -> list[World]:
        relays = tuple(Relay(PRESENT, own, frozenset([owner])) for owner in self.owners for own in (owner, None))
        zone = Zone((Record(),) * len(relays), (Account(),) * len(self.links))
        world = World(relays, relays[1::2], (0,) * len(self.links), (zone,) * self.stewards, self.faults)
        return [world if self.cold else self._settled(world)]

    def check(self, world: World) -> None:
        assert not all(world.rates), "the group is overloaded"
        if self.progress:
            calm = self._settled(world._replace(rates=(0,) * len(self.links)))
            for link in self.links:
                assert self._reserve_everywhere(calm, link).may_rise(link), "a flow can never rise again"

    def moves(self, world: World) -> Moves:
        for link in self.links:
            if not world.rates[link]:
                ready = world if self.slow_permits else self._reserve_everywhere(world, link)
                if ready.may_rise(link):
                    yield ("flow", RELAYS[2 * link], "rises"), self._rise(ready, link)
            if world.routes[link] != world.relays[2 * link + 1]:
                yield (RELAYS[2 * link], "hears the Route"), world.with_latest_route(link)
        for number in range(self.stewards):
            yield from self._mail(world, number)
            for link in self.links:
                yield from self._steward_moves(world, number, link)
        if world.faults:
            yield from self._faults(world._replace(faults=world.faults - 1))

    def _rise(self, world: World, link: int) -> World:
        """The permits of a flow that cannot stop will never matter again."""
        for number, zone in enumerate(world.zones) if "stop" not in self.kinds or not world.faults else ():
            world = world.with_account(number, link, zone.accounts[link]._replace(permit=None))
        return world._replace(rates=put(world.rates, link, 1))

    # Faults

    def _faults(self, world: World) -> Moves:
        for index, relay in enumerate(world.relays):
            for label, after in self._changes(relay):
                yield (RELAYS[index], *label), self._put_relay(world, index, after)
        for link in self.links if "stop" in self.kinds else ():
            if world.rates[link]:
                yield ("flow", RELAYS[2 * link], "stops"), world._replace(rates=put(world.rates, link, 0))

    def _changes(self, relay: Relay) -> Iterator[tuple[tuple[object, ...], Relay]]:
        """A guard that leaves its own steward's zone joins it again. A steward's next term is another steward."""
        era, steward, zones = relay
        own = frozenset() if steward is None else frozenset([steward])
        if "leave" in self.kinds:
            yield ("begins a new era",), Relay(NEXT, steward, zones)
            for number in zones - own:
                next_era = era if self.flaw is Flaw.LEAVING_KEEPS_THE_ERA else NEXT
                yield ("leaves zone", number), Relay(next_era, steward, zones - {number})
        if "restart" in self.kinds:
            yield ("restarts",), Relay(NEXT, steward, own)
        if "move" in self.kinds and steward is not None:
            for number in set(range(self.stewards)) - own:
                yield ("picks steward", number), Relay(NEXT, number, zones | {number})
                yield ("leaves its steward for", number), Relay(NEXT, number, zones - own | {number})

    def _put_relay(self, world: World, index: int, relay: Relay) -> World:
        world = world.with_relay(index, relay)
        return world if self.slow_routes else world.with_latest_route(index // 2)

    # Mail

    def _mail(self, world: World, number: int) -> Moves:
        for index, relay in enumerate(world.relays):
            era = relay.era_in(number)
            if world.zones[number].records[index] != (era, relay.steward == number, era):
                yield ("steward", number, "has news of", RELAYS[index]), self._hear(world, number, index)
                if self.flaw is Flaw.STAMPS_OVERTAKE_THEIR_ERA:
                    yield ("steward", number, "has the stamp of", RELAYS[index]), _hear_claim(world, number, index)

    def _hear(self, world: World, number: int, index: int) -> World:
        """The steward gets a relay's claim, with its era and its choice of steward, or finds that it has left."""
        (records, accounts), relay, link = world.zones[number], world.relays[index], index // 2
        old, era = records[index], relay.era_in(number)
        record = Record() if era is None else Record(era, relay.steward == number, old.claim)
        if era is None:
            accounts = tuple([each._replace(answered=each.answered - {index}) for each in accounts])
        held, permit, was_owned, answered = accounts[link]
        if self.flaw is Flaw.FORGETS_THAT_IT_OWNED_A_LINK and old.is_mine:
            was_owned = False
        account = Account(held, permit, was_owned or record.is_mine, answered if era == old.era else frozenset())
        zone = Zone(put(records, index, record), put(accounts, link, account))
        return _hear_claim(world.with_zone(number, zone), number, index)

    def _join(self, world: World, number: int, index: int) -> World:
        if number not in (relay := world.relays[index]).zones:
            world = self._put_relay(world, index, relay._replace(zones=relay.zones | {number}))
        return self._hear(world, number, index)

    def _answer(self, world: World, number: int, link: int, index: int) -> World:
        world = self._join(world, number, index)
        account = world.zones[number].accounts[link]
        return world.with_account(number, link, account._replace(answered=account.answered | {index}))

    # A steward's decisions

    def _steward_moves(self, world: World, number: int, link: int) -> Moves:
        zone, name = world.zones[number], RELAYS[2 * link]
        account = zone.accounts[link]
        if zone.records[2 * link].is_mine:
            if number not in world.relays[2 * link + 1].zones:
                yield (name.upper(), "joins zone", number), self._join(world, number, 2 * link + 1)
            for rival in self.rolls[link]:
                if account.answered.isdisjoint((rival, rival ^ 1)):
                    for index in (rival, rival ^ 1) if self.covers else (rival,):
                        label = RELAYS[index], "answers steward", number, "for link", name
                        yield label, self._answer(world, number, link, index)
        if self.slow_permits and not world.rates[link]:
            yield ("steward", number, "permits flow", name), self._reserve(world, number, link)
        if account.held:
            yield ("steward", number, "takes back the air of", name), _take_back(world, number, link)
            is_claimed = any(record.claim is not None for record in zone.records[2 * link : 2 * link + 2])
            if self.flaw is Flaw.FORGETS_A_DEPARTED_MEMBER and not is_claimed:
                forgotten = world.with_account(number, link, account._replace(held=0))
                yield ("steward", number, "forgets flow", name), forgotten

    def _reserve_everywhere(self, world: World, link: int) -> World:
        for number in range(self.stewards):
            world = self._reserve(world, number, link)
        return world

    def _reserve(self, world: World, number: int, link: int) -> World:
        (records, accounts), stamps = world.zones[number], world.stamps(number, link)
        account, ends = accounts[link], records[2 * link : 2 * link + 2]
        if stamps in ((None, None), account.permit):
            return world
        if any(stamp not in (None, record.claim) for stamp, record in zip(stamps, ends, strict=True)):
            return world
        if ends[0].is_mine and None in stamps and self.flaw is not Flaw.ONE_END_IS_ENOUGH:
            return world
        is_clear = not ends[0].is_mine or rules.is_cleared(self.hearing, link, account.answered)
        held, _, owned, _ = zip(*accounts, strict=True)
        if not rules.may_reserve(self._known_hearing(records), link, held, owned, is_clear):
            return world
        return world.with_account(number, link, account._replace(held=1, permit=stamps))

    def _known_hearing(self, records: tuple[Record, ...]) -> rules.Hearing:
        """The other end of a member's link sends its card too, without becoming a member."""
        if self.flaw is not Flaw.KNOWS_ONLY_WHOM_MEMBERS_HEAR:
            return self.hearing
        return tuple(frozenset() if records[index].era is None else heard for index, heard in enumerate(self.hearing))

    def _settled(self, world: World) -> World:
        """Returns the state in which all mail has arrived, every roll is called and no idle flow holds air."""
        for number in range(self.stewards):
            for index in range(len(world.relays)):
                world = self._hear(world, number, index)
            for link in self.links:
                if world.zones[number].accounts[link].held:  # It seeks a relay that has left with air.
                    world = self._join(world, number, 2 * link)
                if world.relays[2 * link].steward == number:
                    world = self._join(world, number, 2 * link + 1)
                    for index in self.rolls[link]:
                        world = self._answer(world, number, link, index)
            for link in self.links:
                world = _take_back(world.with_latest_route(link), number, link)
        return world


def _hear_claim(world: World, number: int, index: int) -> World:
    (records, accounts), era, link = world.zones[number], world.relays[index].era_in(number), index // 2
    if era in (None, records[index].claim):
        return world
    if world.may_be_running(link):
        accounts = put(accounts, link, accounts[link]._replace(held=1))
    return world.with_zone(number, Zone(put(records, index, records[index]._replace(claim=era)), accounts))


def _take_back(world: World, number: int, link: int) -> World:
    """The contact of an idle flow answers a permit that reserves nothing."""
    if world.may_be_running(link) or world.stamps(number, link) == (None, None):
        return world
    return world.with_account(number, link, world.zones[number].accounts[link]._replace(held=0, permit=None))


HEXAGON = "Ab Bc Ca"  # no link's ends hear the two relays through which the other two links conflict
RECEIVERS = "AB BC CA"


def cases(quick: bool, flaw: Flaw | None = None) -> list[Rivals]:
    small = [
        Rivals("AB", (0, 1), 2, 0, cold=True, slow_permits=True, slow_routes=True, covers=True),
        Rivals(HEXAGON, (0, 1, 2), 3, 1),
        Rivals("AB", (0, 1), 2, 1, covers=True, progress=flaw is None),
        Rivals("AB", (0, 1), 2, 2),
        Rivals("ab", (0, 1), 2, 2, "leave move"),
        Rivals(RECEIVERS, (0, 1, 1), 2, 2, "leave"),
    ]
    large = [
        Rivals("aB", (0, 1), 3, 3, "leave move"),
        Rivals(HEXAGON, (0, 1, 2), 3, 2, "leave restart"),
        Rivals(RECEIVERS, (0, 1, 1), 2, 3, "leave"),
        Rivals(RECEIVERS, (0, 1, 1), 2, 2),
        Rivals("AB", (0, 1), 2, 4, "leave"),
        Rivals("AB", (0, 1), 2, 3),
        Rivals("AB", (0, 0), 2, 3),
        Rivals("AB", (0, 1), 2, 2, slow_permits=True),
        Rivals("AB", (0, 1), 2, 2, slow_routes=True, covers=True),
    ]
    return [replace(case, flaw=flaw) for case in (small if quick else large + small)]
