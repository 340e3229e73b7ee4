"""Knows who the households are, and keeps the tree and the classifier's prefixes true to that.

Every listed prefix is in the classifier with its plan, whatever is known of its route. The tree only adds the shares.
Listed households whose routes lead into the mesh are in the tree from the start, since idle ones answer probes too. Any
other joins it once the classifier has noted its traffic, and leaves it when it has long been idle.
"""

import math
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from contextlib import contextmanager
from dataclasses import dataclass
from heapq import nsmallest
from ipaddress import ip_network
from itertools import islice
from typing import Protocol

from airfare.gate.classifier import NO_PLAN, STRANGER
from airfare.gate.nodes import HEADERS, Household
from airfare.gate.numbers import DIRECTIONS, HOUSEHOLDS, Direction
from airfare.gate.settings import OTHERS, PUBLIC, GateSettings
from airfare.gate.tree import Tree
from airfare.gate.ways import Entrances, Key, Route, address_in, is_a_link, own_addresses_in
from airfare.model.households import Households, ListedHousehold
from airfare.radio.linux.kernel import Address

# In one step, so many households' routes are looked up: of all in turn, of the busy ones, and of those after a change.
ROUTED_AT_ONCE, BUSY_ROUTED_AT_ONCE, REROUTED_AT_ONCE = 96, 32, 512
NEW_AT_ONCE = STRANGERS_AT_ONCE = 100  # households that are placed, and strangers that are taken in, in one tick
PREFIXES_AT_ONCE = 1000  # that are written in one tick
PREFIXES_TRIED = 4  # of a household's first, besides the one that it uses
MOST_KNOWN = 15_000  # The other numbers are for households that have gone, until their classes have drained.
FORGET_S = 600.0  # after which an idle household that is not listed loses its classes
UNROUTED_S = 10.0  # for which an idle household stays in the tree with no known route
RETRY_S = 0.5  # between attempts to place a household that has traffic
SWITCH_S = 2.0  # for which a household must have used only its other prefixes, before it is placed by one of those


class Prefixes(Protocol):
    def put(self, prefix: str, household: int, plan: int) -> None: ...

    def remove(self, prefix: str) -> None: ...

    def set_plan(self, plan: int, kbps: Sequence[float]) -> None: ...

    def clear(self, household: int) -> None: ...

    def move(self, household: int, link: int) -> None: ...

    def note_classes(self, household: int, direction: Direction, *, has_bulk: bool, has_calls: bool) -> None: ...

    def take_address_in_use(self, household: int) -> Address | None: ...


@dataclass(slots=True)
class _Known:
    household: ListedHousehold
    since: float
    in_use: Address | None = None  # an address in the prefix that carries its traffic
    strayed_at: float = math.inf  # since when its traffic has been seen only in other prefixes
    seen_at: float = -math.inf  # when the classifier last noted it as a stranger
    routed_at: float = -math.inf
    interface: str | None = None  # by which it is reached, if the settings name it


class Roster:
    def __init__(
        self,
        settings: GateSettings,
        tree: Tree,
        prefixes: Prefixes,
        route_to: Callable[[ListedHousehold, Address], Route],
        *,
        is_lazy: bool = False,
    ) -> None:
        """If it `is_lazy`, listed households too join the tree only once they have traffic."""
        self._settings, self._tree, self._prefixes, self._route_to = settings, tree, prefixes, route_to
        self._is_lazy, self._listed = is_lazy, Households()
        self._known: dict[Key, _Known] = {}  # with those whose routes do not lead into the mesh
        self._unlisted: OrderedDict[Key, None] = OrderedDict()  # of those, in line to give way to newcomers
        self._unplaced: OrderedDict[Key, None] = OrderedDict()
        self._unchecked: list[Key] = []
        self._plans: dict[Key, int] = {}  # the numbers of the listed households' plans
        self._free_plans = list(HOUSEHOLDS)
        self._entrances = Entrances()
        self._named_on: Counter[str | None] = Counter()  # by interface, the households that the settings name
        pools = *settings.households, *OTHERS.households
        self._pools = {half.prefix for pool in pools if not pool.uploads_to for half in pool.halves}
        self._public = GateSettings()
        self._unwritten = list(self._pools)  # prefixes whose entries in the classifier may be out of date
        self._moved: list[Household] = []  # whose packets still go to their old classes
        self._rerouted_at = -math.inf

    @property
    def is_busy(self) -> bool:
        return bool(self._unplaced or self._unwritten)

    def list_households(self, now: float, households: Households) -> None:
        """A household whose prefixes stay the same keeps its queues, and loses no packet."""
        before, self._listed = self._listed, households
        listed = {each.prefixes: each for each in households.listed}
        self._number_plans(listed)
        for key in listed.keys() ^ {each.prefixes for each in before.listed}:
            self._unwritten += key
        if households.tree.links != before.tree.links:
            self.place_again()
        for key in self._known.keys() - listed.keys():
            if key not in self._unlisted or address_in(key[0]) in households:
                self._forget(key)
        for key, household in listed.items():
            if self._known[key].household != household if key in self._known else not self._is_lazy:
                self._know(now, household)

    def place_again(self, keys: Iterable[Key] | None = None) -> None:
        """For these households, or all, whose ways may have changed."""
        for key in self._known if keys is None else keys:
            self._unplaced[key] = None
            if self._tree.households.get(key) in self._tree.busy:
                self._unplaced.move_to_end(key, last=False)

    def await_public(self, versions: Set[int]) -> None:
        """Takes the versions of IP in which the way to the internet is not through the mesh."""
        before, self._public = self._public, GateSettings(tuple(PUBLIC[each] for each in sorted(versions)))
        self._unwritten += [each.prefix for each in set(before.households) ^ set(self._public.households)]
        for key in list(self._unlisted) if set(before.households) - set(self._public.households) else ():
            if self._household_at(address_in(key[0])) is None:
                self._forget(key)

    def write_prefixes(self) -> bool:
        """Some of those that are out of date. Returns whether all are written, which comes before any placing."""
        for prefix in [self._unwritten.pop() for _ in self._unwritten[:PREFIXES_AT_ONCE]]:
            self._write(prefix)
        return not self._unwritten

    def welcome(self, now: float, strangers: Iterable[Address]) -> None:
        """A flood of forged addresses is taken in slowly, and takes only the places of idle households."""
        seen = ((address, each) for address in strangers if (each := self._household_at(address)))
        newcomers = ((address, each) for address, each in seen if self._is_a_newcomer(now, each.prefixes))
        for address, household in islice(newcomers, STRANGERS_AT_ONCE):
            if (key := household.prefixes) not in self._known:
                if len(self._known) >= MOST_KNOWN and not self._forget_an_idle_one():
                    continue
                self._know(now, household)
            self._known[key].in_use, self._known[key].seen_at = address, now
            self._unplaced[key] = None
            self._unplaced.move_to_end(key, last=False)
        for _ in range(min(len(self._unplaced), NEW_AT_ONCE)):
            self._place(now, self._unplaced.popitem(last=False)[0])

    @contextmanager
    def writing(self) -> Iterator[None]:
        """Around each writing of the classes. The classifier sends no packet to a class before the kernel has it."""
        moved, self._moved = self._moved, []
        classed = [(each, each.number, each.has_bulk_class, each.has_calls_class) for each in self._tree.newly_classed]
        self._tree.newly_classed.clear()
        yield
        for share, number, has_bulk, has_calls in classed:
            self._prefixes.note_classes(
                number, Direction(share.group.is_upward), has_bulk=has_bulk, has_calls=has_calls
            )
        for household in moved:
            if self._tree.households.get(household.listed.prefixes) is household:
                self._direct(household)

    def check_routes(self, now: float, *, have_changed: bool = False) -> None:
        """Of some of the households, in turn. The kernel does not announce every change."""
        self._rerouted_at = now if have_changed else self._rerouted_at
        busy = (self._known[each.listed.prefixes] for each in self._tree.busy)
        for place, known in enumerate(nsmallest(REROUTED_AT_ONCE, busy, key=lambda each: each.routed_at)):
            if place < BUSY_ROUTED_AT_ONCE or known.routed_at < self._rerouted_at:
                self._follow_traffic(now, known)
                self._place(now, known.household.prefixes)
        self._unchecked = self._unchecked or list(self._known)
        for key in [self._unchecked.pop() for _ in self._unchecked[:ROUTED_AT_ONCE]]:
            if key in self._unlisted and now > max(self._known[key].since, self._busy_at(key)) + FORGET_S:
                self._forget(key)
            elif key in self._known and self._known[key].routed_at < now:
                self._place(now, key)

    def placed_at(self, address: Address) -> Household | None:
        listed = self._household_at(address)
        return self._tree.households.get(listed.prefixes) if listed else None

    def _household_at(self, address: Address) -> ListedHousehold | None:
        pooled = (each.household_at(address) for each in (self._settings, OTHERS, self._public))
        return self._listed.at(address) or next(filter(None, pooled), None)

    def _number_plans(self, listed: dict[Key, ListedHousehold]) -> None:
        for key in self._plans.keys() - listed.keys():
            self._free_plans.insert(0, self._plans.pop(key))  # Its prefixes have it until they are written again.
        for key, household in listed.items():
            if key not in self._plans:
                self._plans[key] = self._free_plans.pop()
            ceilings_kbps = (household.ceiling(uploads=bool(direction)) for direction in DIRECTIONS)
            self._prefixes.set_plan(self._plans[key], [HEADERS * (kbps or math.inf) for kbps in ceilings_kbps])

    def _is_a_newcomer(self, now: float, key: Key) -> bool:
        """One that could not be placed is tried again for as long as it has traffic."""
        return key not in self._tree.households and (key not in self._known or now > self._known[key].seen_at + RETRY_S)

    def _know(self, now: float, household: ListedHousehold) -> None:
        key = household.prefixes
        self._known.setdefault(key, _Known(household, now)).household = household
        self.place_again([key])
        if key in self._plans:
            self._unlisted.pop(key, None)
        else:
            self._unlisted[key] = None

    def _busy_at(self, key: Key) -> float:
        placed = self._tree.households.get(key)
        return max(self._known[key].seen_at, placed.busy_at if placed else -math.inf)

    def _follow_traffic(self, now: float, known: _Known) -> None:
        """Its prefixes share one plan, and so one class. That class is on the route of the prefix that is in use."""
        key = known.household.prefixes
        address = self._prefixes.take_address_in_use(self._tree.households[key].number)
        if address is None or (prefix := self._prefix_of(key, address)) is None:
            return
        before = known.in_use or address
        is_elsewhere = address != before if is_a_link(prefix) else prefix != self._prefix_of(key, before)
        known.strayed_at = min(known.strayed_at, now) if is_elsewhere else math.inf
        if not is_elsewhere or now >= known.strayed_at + SWITCH_S or self._is_held_back(known, before, address):
            known.in_use, known.strayed_at = address, math.inf

    def _is_held_back(self, known: _Known, present: Address, other: Address) -> bool:
        """While it uses two routes it belongs on the faster, since the slower would limit what does not cross it."""

        def rank(address: Address) -> tuple[float, int]:
            key, way = known.household.prefixes, self._route_to(known.household, address).way
            prefix = self._prefix_of(key, address)
            return min(hop.stated_kbps[Direction.DOWN] for hop in way), -key.index(prefix) if prefix else -len(key)

        link = self._tree.households[known.household.prefixes].link
        return any(group.full_steps for each in link.way() for group in each.groups) and rank(other) > rank(present)

    def _prefix_of(self, key: Key, address: Address) -> str | None:
        if key in self._plans:
            prefix = self._listed.prefix_at(address)
            return prefix if prefix in key else None
        return next((each for each in key if address in ip_network(each)), None)

    def _route(self, known: _Known) -> Route:
        """An IPv6 route names its router by another address, so a household's IPv4 route stands for it where it can."""
        household, key = known.household, known.household.prefixes

        def route_to(prefix: str, *others: Address) -> Route:
            own = own_addresses_in(prefix, self._listed)
            routes = (
                self._route_to(household, each) for each in ((*others, *own) if is_a_link(prefix) else (*own, *others))
            )
            first = next(routes)
            return first if first.is_known else next((each for each in routes if each.is_known), first)

        usual = (each for each in map(route_to, key[:PREFIXES_TRIED]) if each.is_known)
        if known.in_use is None or (prefix := self._prefix_of(key, known.in_use)) is None:
            return next(usual, None) or route_to(key[0])
        used = route_to(prefix, known.in_use)
        if prefix == key[0] or (used.is_known and used.address.version == 4) or (other := next(usual, None)) is None:
            return used
        is_alike = used.way[0].name == other.way[0].name and (
            not used.way[-1].is_stated or used.way[-1] == other.way[-1]
        )
        return other if used.is_known and other.address.version == 4 and is_alike else used

    def _place(self, now: float, key: Key) -> None:
        """Traffic on a mesh interface shows that a household is behind it, even if no route does."""
        if (known := self._known.get(key)) is None:
            return
        known.routed_at, route = now, self._route(known)
        is_named = key not in self._unlisted or self._settings.household_at(route.address) is not None
        if is_named:
            belongs = route.is_known or now < self._busy_at(key) + UNROUTED_S
        else:  # It is shaped only where it competes with households that the settings name.
            belongs = route.is_known and self._named_on[route.way[0].name] > 0
        if not belongs:
            self._remove(key)
            return
        self._note_interface(known, route.way[0].name if is_named else None)
        way, moved = self._entrances.join(now, key, route)
        self.place_again(each for each in moved if each != key)
        number = self._tree.households[key].number if key in self._tree.households else None
        if placed := self._tree.place(known.household, route.address, way):
            if not route.carries_probes or placed.witness.mute_until == math.inf:
                placed.witness.mute_until = -math.inf if route.carries_probes else math.inf
            if placed.number != number:
                self._prefixes.clear(placed.number)
            self._prefixes.move(placed.number, placed.link.number)
            if number is None:
                self._direct(placed)
            elif placed.number != number:
                self._moved.append(placed)

    def _note_interface(self, known: _Known, interface: str | None) -> None:
        self._named_on[known.interface] -= 1
        self._named_on[interface] += 1
        known.interface = interface

    def _direct(self, household: Household) -> None:
        for prefix in household.listed.prefixes:
            self._prefixes.put(prefix, household.number, self._plans.get(household.listed.prefixes, NO_PLAN))

    def _remove(self, key: Key) -> None:
        self._note_interface(self._known[key], None)
        self._entrances.leave(key)
        if household := self._tree.households.get(key):
            self._tree.remove(household)
            for prefix in key:
                self._write(prefix)

    def _forget(self, key: Key) -> None:
        self._remove(key)
        self._unlisted.pop(key, None)
        del self._known[key]

    def _forget_an_idle_one(self) -> bool:
        for key in list(islice(self._unlisted, NEW_AT_ONCE)):
            if self._tree.households.get(key) not in self._tree.busy:
                self._forget(key)
                return True
            self._unlisted.move_to_end(key)
        return False

    def _write(self, prefix: str) -> None:
        """Gives the classifier all that is now known of a prefix."""
        household = self._listed.by_prefix.get(prefix) or self._settings.household_at(address_in(prefix))
        key = household.prefixes if household and prefix in household.prefixes else (prefix,)
        placed = self._tree.households.get(key)
        is_awaited = prefix in self._pools or any(prefix == each.prefix for each in self._public.households)
        if placed or key in self._plans or is_awaited:
            self._prefixes.put(prefix, placed.number if placed else STRANGER, self._plans.get(key, NO_PLAN))
        else:
            self._prefixes.remove(prefix)
