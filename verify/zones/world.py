"""The state of the model of zones, and the steps that only pass news on.

Link i goes from its guard, relay 2i, to its receiver, relay 2i + 1, and carries one flow of one layer.
"""

from functools import cache
from typing import NamedTuple, TypeAlias

from verify.explorer import put

RELAYS = "aAbBcC"  # guards are small letters, and their receivers capitals

# Eras are only ever compared, so the model names them by their age. All those that no Route has any more are alike.
NEXT, PRESENT, IN_ROUTE, PAST = 1, 0, -1, -2

Stamps: TypeAlias = tuple[int | None, ...]
"""The eras in which a link's guard and receiver have claimed its flow in one zone, or None for no claim."""


class Relay(NamedTuple):
    era: int
    steward: int | None  # a receiver's own steward owns no link here, so it has none
    zones: frozenset[int]

    def era_in(self, zone: int) -> int | None:
        return self.era if zone in self.zones else None


class Record(NamedTuple):
    """What a steward has heard from a member."""

    era: int | None = None
    is_mine: bool = False  # the member has picked this steward
    claim: int | None = None  # the era in which it made its stamp


class Account(NamedTuple):
    """What a steward keeps about a link."""

    held: int = 0
    permit: Stamps | None = None
    was_owned: bool = False  # at any time in this term, so that the steward tests the link's groups
    answered: frozenset[int] = frozenset()  # since the steward last heard of a new era at either end


class Zone(NamedTuple):
    records: tuple[Record, ...]
    accounts: tuple[Account, ...]


class World(NamedTuple):
    relays: tuple[Relay, ...]
    routes: tuple[Relay, ...]  # each link's receiver, as the latest Route to reach its guard shows it
    rates: tuple[int, ...]
    zones: tuple[Zone, ...]
    faults: int  # how many more there may be

    def with_zone(self, number: int, zone: Zone) -> "World":
        return World(self.relays, self.routes, self.rates, put(self.zones, number, zone), self.faults)

    def with_account(self, number: int, link: int, account: Account) -> "World":
        records, accounts = self.zones[number]
        return self.with_zone(number, Zone(records, put(accounts, link, account)))

    def with_relay(self, index: int, relay: Relay) -> "World":
        world, link = self, index // 2
        if relay.era == NEXT:
            is_in_route = index % 2 and self.routes[link].era == PRESENT
            world = _renamed(world, index, PRESENT, IN_ROUTE if is_in_route else PAST)
            if is_in_route:
                world = world._replace(routes=put(self.routes, link, self.routes[link]._replace(era=IN_ROUTE)))
        return world._replace(relays=put(self.relays, index, relay._replace(era=PRESENT)))

    def with_latest_route(self, link: int) -> "World":
        world = _renamed(self, 2 * link + 1, IN_ROUTE, PAST) if self.routes[link].era == IN_ROUTE else self
        return world._replace(routes=put(self.routes, link, self.relays[2 * link + 1]))

    def stamps(self, number: int, link: int) -> Stamps:
        return self.relays[2 * link].era_in(number), self.routes[link].era_in(number)

    def may_rise(self, link: int) -> bool:
        numbers = self.relays[2 * link].zones | self.routes[link].zones
        return all(self.zones[number].accounts[link].permit == self.stamps(number, link) for number in numbers)

    def may_be_running(self, link: int) -> bool:
        """An older Route's Offer may still be on its way to the sender."""
        return bool(self.rates[link]) or self.routes[link] != self.relays[2 * link + 1]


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
    return Zone(put(zone.records, index, Record(era, record.is_mine, claim)), put(zone.accounts, link, account))
