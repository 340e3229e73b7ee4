"""Knows who the households are, and keeps the tree and the classifier's prefixes true to that.

Listed households are in the tree from the start, since idle ones answer probes too. Any other joins it once the
classifier has noted its traffic, and leaves it when it has long been idle.
"""

import math
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import islice
from typing import NamedTuple, Protocol

from airfare.gate.classifier import STRANGER
from airfare.gate.nodes import Hop, Household
from airfare.gate.settings import OTHERS, GateSettings
from airfare.gate.tree import Tree
from airfare.gate.ways import address_in
from airfare.model.households import Households, ListedHousehold
from airfare.radio.linux.kernel import Address

ROUTED_AT_ONCE, NEW_AT_ONCE = 128, 100  # households whose routes are looked up in one step, and added in one tick
STRANGERS_AT_ONCE = 100  # in one tick
MOST_KNOWN = 15_000  # The other numbers are for households that have gone, until their classes have drained.
FORGET_S = 600.0  # after which an idle household that is not listed loses its classes

Key = tuple[str, ...]
"""A household's prefixes."""


class Prefixes(Protocol):
    def put(self, prefix: str, household: int) -> None: ...

    def remove(self, prefix: str) -> None: ...

    def move(self, household: int, link: int) -> None: ...


class Route(NamedTuple):
    address: Address  # of the household, which is probed
    way: Sequence[Hop]


class _Known(NamedTuple):
    household: ListedHousehold
    since: float


class Roster:
    def __init__(
        self,
        settings: GateSettings,
        tree: Tree,
        prefixes: Prefixes,
        route_to: Callable[[ListedHousehold], Route | None],
        *,
        is_lazy: bool = False,
    ) -> None:
        """If it `is_lazy`, listed households too join the tree only once they have traffic."""
        self._settings, self._tree, self._prefixes, self._route_to = settings, tree, prefixes, route_to
        self._is_lazy, self._listed = is_lazy, Households()
        self._known: dict[Key, _Known] = {}  # with those whose routes do not lead into the mesh
        self._unlisted: OrderedDict[Key, None] = OrderedDict()  # of those, in line to give way to newcomers
        self._unplaced: deque[Key] = deque()
        self._unchecked: list[Key] = []
        self._awaited: set[str] = set()  # the prefixes in which the classifier notes strangers
        self._unwritten: list[str] = []  # prefixes that have joined or left those
        self._moved: list[Household] = []  # whose packets still go to their old classes
        self._await_strangers()

    @property
    def is_busy(self) -> bool:
        return bool(self._unplaced or self._unwritten)

    def list_households(self, now: float, households: Households) -> None:
        """A household whose prefixes stay the same keeps its queues, and loses no packet."""
        before, self._listed = self._listed, households
        if households.tree.links != before.tree.links:
            self.place_again()
        listed = {each.prefixes: each for each in households.listed}
        for key in self._known.keys() - listed.keys():
            if key not in self._unlisted or address_in(key[0]) in households:
                self._forget(key)
        for key, household in listed.items():
            if self._known[key].household != household if key in self._known else not self._is_lazy:
                self._know(now, household)
        self._await_strangers()

    def place_again(self, keys: Iterable[Key] | None = None) -> None:
        """For these households, or all, whose ways may have changed."""
        self._unplaced.extend(self._known if keys is None else keys)

    def welcome(self, now: float, strangers: Iterable[Address]) -> None:
        """A flood of forged addresses is taken in slowly, and takes only the places of idle households."""
        newcomers = (each for each in map(self._household_at, strangers) if each and each.prefixes not in self._known)
        for household in islice(newcomers, STRANGERS_AT_ONCE):
            if len(self._known) < MOST_KNOWN or self._forget_an_idle_one():
                self._know(now, household)
        for _ in range(min(len(self._unplaced), NEW_AT_ONCE)):
            self._place(self._unplaced.popleft())
        for prefix in [self._unwritten.pop() for _ in self._unwritten[:NEW_AT_ONCE]]:
            if not self._has_classes(prefix):
                self._release(prefix)

    @contextmanager
    def writing(self) -> Iterator[None]:
        """Around each writing of the classes. A household that has moved would be unshaped until its new ones exist."""
        moved, self._moved = self._moved, []
        yield
        for household in moved:
            if self._tree.households.get(household.listed.prefixes) is household:
                self._direct(household)

    def check_routes(self, now: float) -> None:
        """Of some of the households, in turn."""
        self._unchecked = self._unchecked or list(self._known)
        for key in [self._unchecked.pop() for _ in self._unchecked[:ROUTED_AT_ONCE]]:
            placed = self._tree.households.get(key)
            busy_at = placed.busy_at if placed else -math.inf
            if key in self._unlisted and now > max(self._known[key].since, busy_at) + FORGET_S:
                self._forget(key)
            else:
                self._place(key)

    def placed_at(self, address: Address) -> Household | None:
        listed = self._household_at(address)
        return self._tree.households.get(listed.prefixes) if listed else None

    def _household_at(self, address: Address) -> ListedHousehold | None:
        return self._listed.at(address) or self._settings.household_at(address) or OTHERS.household_at(address)

    def _know(self, now: float, household: ListedHousehold) -> None:
        key = household.prefixes
        self._known[key] = _Known(household, now)
        self._unplaced.append(key)
        if key[0] in self._listed.by_prefix:
            self._unlisted.pop(key, None)
        else:
            self._unlisted[key] = None

    def _place(self, key: Key) -> None:
        """A household whose route does not lead into the mesh is left alone until it does."""
        if (known := self._known.get(key)) is None:
            return
        if (route := self._route_to(known.household)) is None or self._is_out_of_place(key, route):
            self._remove(key)
            return
        number = self._tree.households[key].number if key in self._tree.households else None
        if placed := self._tree.place(known.household, *route):
            self._prefixes.move(placed.number, placed.link.number)
            if number is None:
                self._direct(placed)
            elif placed.number != number:
                self._moved.append(placed)

    def _direct(self, household: Household) -> None:
        for prefix in household.listed.prefixes:
            self._prefixes.put(prefix, household.number)

    def _is_out_of_place(self, key: Key, route: Route) -> bool:
        """An address that the settings do not name is shaped only where it competes with households that they do."""
        is_named = key not in self._unlisted or self._settings.household_at(route.address)
        return not is_named and route.way[0].name not in self._tree.tops

    def _remove(self, key: Key) -> None:
        if household := self._tree.households.get(key):
            for prefix in key:
                self._release(prefix)
            self._tree.remove(household)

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

    def _await_strangers(self) -> None:
        pools = *self._settings.households, *OTHERS.households
        awaited = {half.prefix for pool in pools if not pool.uploads_to for half in pool.halves}
        awaited.update(self._listed.by_prefix if self._is_lazy else ())
        self._unwritten += awaited ^ self._awaited
        self._awaited = awaited

    def _has_classes(self, prefix: str) -> bool:
        household = self._listed.by_prefix.get(prefix) or self._settings.household_at(address_in(prefix))
        return household is not None and prefix in household.prefixes and household.prefixes in self._tree.households

    def _release(self, prefix: str) -> None:
        if prefix in self._awaited:
            self._prefixes.put(prefix, STRANGER)
        else:
            self._prefixes.remove(prefix)
