"""Checks that stewards never give out the same air, whoever leaves a zone, restarts or picks another steward.

Link i goes from its guard, relay 2i, to its receiver, relay 2i + 1, and carries one flow of one layer. All links
conflict, and the air has room for all flows but one. A steward hears each of a member's entries at any time, or never.

A flow's path is reduced to what `verify.books` proves about it: the flow rises only if each zone in its Route has
permitted that Route's stamps, and a new claim counts if the flow may be running without a permit for it.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto
from functools import cache, cached_property
from itertools import combinations
from typing import NamedTuple, TypeAlias

from verify.explorer import put

RELAYS = "aAbBcC"  # guards are small letters, and their receivers capitals
# Eras are only ever compared, so the model renames them by their age. All that no Route names any more are alike.
NEXT, PRESENT, IN_ROUTE, PAST = 1, 0, -1, -2
OPTIONS = ("covers", "slow_permits", "slow_routes", "slow_claims", "cold", "progress")


class Flaw(Enum):
    """A rule that is left out, to show that it is needed."""

    KNOWS_ONLY_WHOM_MEMBERS_HEAR = auto()
    STAMPS_HAVE_NO_ERA = auto()
    ONE_END_IS_ENOUGH = auto()
    LEAVING_KEEPS_THE_ERA = auto()
    NEW_STEWARD_KEEPS_THE_ERA = auto()
    NO_CALL_FOR_A_GUARDS_ERA = auto()
    NO_CALL_FOR_A_RECEIVERS_ERA = auto()
    CALLS_ONLY_THE_GUARDS_NEIGHBOURS = auto()
    ANSWER_OVERTAKES_CLAIMS = auto()
    ANSWER_OUTLIVES_MEMBERSHIP = auto()
    FORGETS_A_DEPARTED_MEMBER = auto()
    GIVES_UP_A_BUSY_LINK_FREELY = auto()
    HELD_AIR_NEEDS_NO_TEST = auto()


class Relay(NamedTuple):
    era: int
    steward: int | None  # a receiver's own steward owns no link here, so it has none
    zones: frozenset[int]


Stamps: TypeAlias = tuple[int | None, ...]
"""The eras in which a link's guard and receiver have claimed its flow in one zone, or None for no claim."""


class Record(NamedTuple):
    """What a steward has heard from a member."""

    era: int | None = None
    is_mine: bool = False  # the member has picked this steward
    claim: int | None = None  # the era of its claim
    is_barred: bool = False  # its stamps are not honoured until it begins a new era


class Account(NamedTuple):
    """What a steward keeps about a link."""

    held: int = 0
    permit: Stamps | None = None
    is_checked: bool = False  # the steward owns it, or did, and so tests the groups that it is in
    answered: frozenset[int] = frozenset()


class Zone(NamedTuple):
    records: tuple[Record, ...]
    accounts: tuple[Account, ...]


class World(NamedTuple):
    relays: tuple[Relay, ...]
    routes: tuple[Relay, ...]  # each link's receiver, as the latest Route to reach its guard shows it
    rates: tuple[int, ...]
    zones: tuple[Zone, ...]
    faults: int  # how many more there may be


Moves: TypeAlias = Iterator[tuple[object, World]]


@dataclass(frozen=True)
class Rivals:
    hearing: tuple[str, ...]  # the pairs of relays, on different links, that hear each other
    owners: tuple[int, ...]  # each link's first steward
    stewards: int
    faults: int
    kinds: tuple[str, ...] = ("leave", "move", "restart", "stop")
    covers: bool = False  # a relay's partner may answer in its place
    slow_permits: bool = False  # otherwise all of a flow's stewards permit it at once, and it rises at once
    slow_routes: bool = False
    slow_claims: bool = False  # a member's claim and its era travel apart
    cold: bool = False  # no roll has been called at the start
    progress: bool = False
    flaw: Flaw | None = None

    @property
    def name(self) -> str:
        options = [name for name in OPTIONS if getattr(self, name)]
        owners = " ".join(map(str, self.owners))
        faults = f"{self.faults} of {'/'.join(self.kinds)}"
        return ", ".join([f"hearing {' '.join(self.hearing)}", f"owners {owners} of {self.stewards}", faults, *options])

    @cached_property
    def links(self) -> range:
        return range(len(self.owners))

    @cached_property
    def pairs(self) -> list[set[int]]:
        return [set(map(RELAYS.index, pair)) for pair in self.hearing]

    @cached_property
    def rolls(self) -> list[set[int]]:
        """For each link, the relays of other links that its ends hear."""
        sides = (0,) if self.flaw is Flaw.CALLS_ONLY_THE_GUARDS_NEIGHBOURS else (0, 1)
        ends = [{2 * link + side for side in sides} for link in self.links]
        return [{relay for pair in self.pairs if pair & each for relay in pair - each} for each in ends]

    def initial(self) -> list[World]:
        relays = tuple(Relay(PRESENT, own, frozenset([owner])) for owner in self.owners for own in (owner, None))
        zone = Zone((Record(),) * len(relays), (Account(),) * len(self.links))
        world = World(relays, relays[1::2], (0,) * len(self.links), (zone,) * self.stewards, self.faults)
        return [world if self.cold else self._settled(world)]

    def check(self, world: World) -> None:
        assert not all(world.rates), "the group is overloaded"
        if self.progress:
            calm = self._settled(self._renewed(world._replace(rates=(0,) * len(self.links))))
            for link in self.links:
                assert _may_rise(self._reserve_everywhere(calm, link), link), "a flow can never rise again"

    def moves(self, world: World) -> Moves:
        for link in self.links:
            if not world.rates[link]:
                ready = world if self.slow_permits else self._reserve_everywhere(world, link)
                if _may_rise(ready, link):
                    yield ("flow", RELAYS[2 * link], "rises"), self._rise(ready, link)
            if world.routes[link] != world.relays[2 * link + 1]:
                yield (RELAYS[2 * link], "hears the Route"), _hear_route(world, link)
        for number in range(self.stewards):
            yield from self._steward_moves(world, number)
        if world.faults:
            yield from self._faults(world._replace(faults=world.faults - 1))

    def _rise(self, world: World, link: int) -> World:
        """The permits of a flow that cannot stop will never matter again."""
        for number, zone in enumerate(world.zones) if "stop" not in self.kinds else ():
            world = _put_account(world, number, link, zone.accounts[link]._replace(permit=None))
        return world._replace(rates=put(world.rates, link, 1))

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
                next_era = era if self.flaw is Flaw.NEW_STEWARD_KEEPS_THE_ERA else NEXT
                yield ("picks steward", number), Relay(next_era, number, zones | {number})
                yield ("leaves its steward for", number), Relay(NEXT, number, zones - own | {number})

    def _steward_moves(self, world: World, number: int) -> Moves:
        zone = world.zones[number]
        for index, relay in enumerate(world.relays):
            record, era = zone.records[index], _era_in(relay, number)
            if (record.era, record.is_mine, record.claim) == (era, relay.steward == number, era):
                continue
            yield ("steward", number, "hears all from", RELAYS[index]), self._hear_all(world, number, index)
            if self.slow_claims:
                yield ("steward", number, "hears the era of", RELAYS[index]), self._hear_era(world, number, index)
                yield ("steward", number, "hears the claim of", RELAYS[index]), _hear_claim(world, number, index)
        for link, account in enumerate(zone.accounts):
            name = RELAYS[2 * link]
            if zone.records[2 * link].is_mine:
                if number not in world.relays[2 * link + 1].zones:
                    yield (name.upper(), "joins zone", number), self._join(world, number, 2 * link + 1)
                for index in self._awaited(account, link):
                    for speaker in (index, index ^ 1) if self.covers else (index,):
                        label = RELAYS[speaker], "answers steward", number, "for link", name
                        yield label, self._answer(world, number, link, speaker)
            elif account.is_checked:
                yield ("steward", number, "gives up link", name), self._give_up(world, number, link)
            if self.slow_permits and not world.rates[link]:
                yield ("steward", number, "permits flow", name), self._reserve(world, number, link)
            if account.held:
                yield ("steward", number, "takes back the air of", name), _take_back(world, number, link)
                yield ("steward", number, "forgets flow", name), self._forget(world, number, link)

    def _awaited(self, account: Account, link: int) -> list[int]:
        return [index for index in self.rolls[link] if account.answered.isdisjoint((index, index ^ 1))]

    def _hear_all(self, world: World, number: int, index: int) -> World:
        return _hear_claim(self._hear_era(world, number, index), number, index)

    def _hear_era(self, world: World, number: int, index: int) -> World:
        (records, accounts), relay, link = world.zones[number], world.relays[index], index // 2
        old, era = records[index], _era_in(relay, number)
        if era is None:
            record = Record()
            if self.flaw is not Flaw.ANSWER_OUTLIVES_MEMBERSHIP:
                accounts = tuple([each._replace(answered=each.answered - {index}) for each in accounts])
        else:
            record = Record(era, relay.steward == number, old.claim, old.is_barred and era == old.era)
        account = accounts[link]._replace(is_checked=accounts[link].is_checked or record.is_mine)
        no_call = Flaw.NO_CALL_FOR_A_RECEIVERS_ERA if index % 2 else Flaw.NO_CALL_FOR_A_GUARDS_ERA
        if era != old.era and self.flaw is not no_call:
            account = account._replace(answered=frozenset())
        return _put_zone(world, number, Zone(put(records, index, record), put(accounts, link, account)))

    def _join(self, world: World, number: int, index: int) -> World:
        relay = world.relays[index]
        world = self._put_relay(world, index, relay._replace(zones=relay.zones | {number}))
        hear = self._hear_era if self.flaw is Flaw.ANSWER_OVERTAKES_CLAIMS else self._hear_all
        return hear(world, number, index)

    def _answer(self, world: World, number: int, link: int, index: int) -> World:
        world = self._join(world, number, index)
        account = world.zones[number].accounts[link]
        return _put_account(world, number, link, account._replace(answered=account.answered | {index}))

    def _reserve_everywhere(self, world: World, link: int) -> World:
        for number in range(self.stewards):
            world = self._reserve(world, number, link)
        return world

    def _reserve(self, world: World, number: int, link: int) -> World:
        zone, stamps = world.zones[number], _stamps(world, number, link)
        account = zone.accounts[link]
        if stamps in ((None, None), account.permit):
            return world
        for stamp, record in zip(stamps, zone.records[2 * link :], strict=False):
            is_of_era = record.era == stamp or self.flaw is Flaw.STAMPS_HAVE_NO_ERA
            if stamp is not None and (record.claim != stamp or not is_of_era or record.is_barred):
                return world
        if zone.records[2 * link].is_mine:
            has_both_ends = None not in stamps or self.flaw is Flaw.ONE_END_IS_ENOUGH
            if not has_both_ends or self._awaited(account, link):
                return world
        is_excused = account.held and self.flaw is Flaw.HELD_AIR_NEEDS_NO_TEST
        if not is_excused and not self._fits(zone, link):
            return world
        return _put_account(world, number, link, account._replace(held=1, permit=stamps))

    def _fits(self, zone: Zone, link: int) -> bool:
        if self.flaw is Flaw.KNOWS_ONLY_WHOM_MEMBERS_HEAR:
            told = [pair for pair in self.pairs if any(zone.records[index].era is not None for index in pair)]
            conflicts = [{index // 2 for index in pair} for pair in told]
            if any(set(pair) not in conflicts for pair in combinations(self.links, 2)):
                return True
        is_full = all(account.held for rival, account in enumerate(zone.accounts) if rival != link)
        return not (is_full and any(account.is_checked for account in zone.accounts))

    def _give_up(self, world: World, number: int, link: int) -> World:
        records, accounts = world.zones[number]
        if accounts[link].held and self.flaw is not Flaw.GIVES_UP_A_BUSY_LINK_FREELY:
            records = tuple([each._replace(is_barred=each.era is not None) for each in records])
        return _put_zone(world, number, Zone(records, put(accounts, link, accounts[link]._replace(is_checked=False))))

    def _forget(self, world: World, number: int, link: int) -> World:
        """Forgets a flow that no member claims, unless one of the steward's own links still holds air."""
        records, accounts = world.zones[number]
        is_claimed = any(record.claim is not None for record in records[2 * link : 2 * link + 2])
        watched = [accounts[link]] if self.flaw is Flaw.FORGETS_A_DEPARTED_MEMBER else accounts
        if is_claimed or any(account.is_checked and account.held for account in watched):
            return world
        return _put_account(world, number, link, accounts[link]._replace(held=0))

    def _put_relay(self, world: World, index: int, relay: Relay) -> World:
        link = index // 2
        if relay.era != PRESENT:
            is_in_route = index % 2 and world.routes[link].era == PRESENT
            world = _renamed(world, index, PRESENT, IN_ROUTE if is_in_route else PAST)
            if is_in_route:
                world = world._replace(routes=put(world.routes, link, world.routes[link]._replace(era=IN_ROUTE)))
        world = world._replace(relays=put(world.relays, index, relay._replace(era=PRESENT)))
        return world if self.slow_routes else _hear_route(world, link)

    def _renewed(self, world: World) -> World:
        for index, relay in enumerate(world.relays):
            if any(zone.records[index].is_barred for zone in world.zones):
                world = self._put_relay(world, index, relay._replace(era=NEXT))
        return world

    def _settled(self, world: World) -> World:
        """Returns the state in which all mail has arrived, every roll is called and no idle flow holds air."""
        for number in range(self.stewards):
            for index in range(len(world.relays)):
                world = self._hear_all(world, number, index)
            for link in self.links:
                if world.relays[2 * link].steward == number:
                    world = self._join(world, number, 2 * link + 1)
                    for index in self.rolls[link]:
                        world = self._answer(world, number, link, index)
            world = world._replace(routes=world.relays[1::2])
            for link in self.links:
                world = _take_back(world, number, link)
        return world


def _hear_route(world: World, link: int) -> World:
    if world.routes[link].era == IN_ROUTE:
        world = _renamed(world, 2 * link + 1, IN_ROUTE, PAST)
    return world._replace(routes=put(world.routes, link, world.relays[2 * link + 1]))


def _renamed(world: World, index: int, old: int, new: int) -> World:
    return world._replace(zones=tuple([_renamed_in(zone, index, old, new) for zone in world.zones]))


@cache
def _renamed_in(zone: Zone, index: int, old: int, new: int) -> Zone:
    """Renames one era of a relay."""
    link, end = divmod(index, 2)
    record, account = zone.records[index], zone.accounts[link]
    era, claim = (new if each == old else each for each in (record.era, record.claim))
    if account.permit and account.permit[end] == old:
        account = account._replace(permit=None if new == PAST else put(account.permit, end, new))
    record = Record(era, record.is_mine, claim, record.is_barred and era != PAST)
    return Zone(put(zone.records, index, record), put(zone.accounts, link, account))


def _era_in(relay: Relay, number: int) -> int | None:
    return relay.era if number in relay.zones else None


def _stamps(world: World, number: int, link: int) -> Stamps:
    return _era_in(world.relays[2 * link], number), _era_in(world.routes[link], number)


def _may_rise(world: World, link: int) -> bool:
    numbers = world.relays[2 * link].zones | world.routes[link].zones
    return all(world.zones[number].accounts[link].permit == _stamps(world, number, link) for number in numbers)


def _may_be_running(world: World, link: int) -> bool:
    """An older Route's Offer may still be on its way to the sender."""
    return bool(world.rates[link]) or world.routes[link] != world.relays[2 * link + 1]


def _hear_claim(world: World, number: int, index: int) -> World:
    (records, accounts), era, link = world.zones[number], _era_in(world.relays[index], number), index // 2
    if era in (None, records[index].claim):
        return world
    if _may_be_running(world, link):
        accounts = put(accounts, link, accounts[link]._replace(held=1))
    return _put_zone(world, number, Zone(put(records, index, records[index]._replace(claim=era)), accounts))


def _take_back(world: World, number: int, link: int) -> World:
    """The contact of an idle flow answers a permit that reserves nothing."""
    if _may_be_running(world, link) or _stamps(world, number, link) == (None, None):
        return world
    return _put_account(world, number, link, world.zones[number].accounts[link]._replace(held=0, permit=None))


def _put_zone(world: World, number: int, zone: Zone) -> World:
    return World(world.relays, world.routes, world.rates, put(world.zones, number, zone), world.faults)


def _put_account(world: World, number: int, link: int, account: Account) -> World:
    records, accounts = world.zones[number]
    return _put_zone(world, number, Zone(records, put(accounts, link, account)))


HEXAGON = ("Ab", "Bc", "Ca")  # no link's ends hear the two relays through which the other two links conflict
RECEIVERS = ("AB", "BC", "CA")


def cases(quick: bool, flaw: Flaw | None = None) -> list[Rivals]:
    return [
        Rivals(HEXAGON, (0, 1, 2), 3, 1, flaw=flaw),
        Rivals(("AB",), (0, 1), 2, 1, slow_claims=True, progress=True, flaw=flaw),
        Rivals(("AB",), (0, 1), 2, 2, slow_claims=True, flaw=flaw),
        Rivals(("ab",), (0, 1), 2, 2, slow_claims=True, flaw=flaw),
        Rivals(("AB",), (0, 1), 2, 2, slow_routes=True, covers=True, flaw=flaw),
        Rivals(("AB",), (0, 1), 2, 0, cold=True, slow_claims=True, flaw=flaw),
        Rivals(RECEIVERS, (0, 1, 1), 2, 2, ("leave",), flaw=flaw),
    ]
