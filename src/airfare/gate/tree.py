"""The gate's links and households, and the classes that they call for in each direction. Nothing here does any I/O.

HTB cannot move a class, and drops the packets of one that it deletes. So a household that moves gets new classes, and
the old ones stay until they have drained.
"""

import math
from collections import deque
from collections.abc import Iterator, Sequence
from copy import deepcopy
from heapq import heappop, heappush
from itertools import takewhile
from typing import NamedTuple, Protocol

from airfare.gate.airtime import Promised, apportion, fitting_rates, weigh
from airfare.gate.capacity import Capacity
from airfare.gate.classes import LINK_LEVELS, Terms, group_classes, household_classes, terms_of
from airfare.gate.classifier import HouseholdBytes, LinkBytes
from airfare.gate.delays import Totals, Witness
from airfare.gate.nodes import HEADERS as HEADERS
from airfare.gate.nodes import Hop as Hop
from airfare.gate.nodes import Household as Household
from airfare.gate.nodes import Link as Link
from airfare.gate.nodes import Meter, Node, Station
from airfare.gate.numbers import DIRECTIONS, HOUSEHOLDS, LINKS, Direction
from airfare.gate.prices import Curves
from airfare.gate.shares import (
    ACKNOWLEDGING,
    EASING_STEPS,
    Group,
    Share,
    add_up_calls,
    fit_calls,
    lengthen_modest_turns,
    reprice,
    scale_turns,
)
from airfare.model.households import ListedHousehold
from airfare.model.tree import MAX_LINKS
from airfare.radio.linux.datapath.htb import HtbClass
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.kernel import Address

DRAIN_S = 3.0
# The kernel takes longer to add a class the more it has, and holds its network lock meanwhile. So beyond the first few
# households, classes are added a few at a time: first those that have traffic, and then the busy households' others.
# Beyond the first few links, each has classes once a household or a stream behind it needs them.
CLASSED_AT_ONCE, CLASSED_IN_A_WRITE, COMPLETED_IN_A_STEP = 200, 25, 10
NOTICED_KBPS = 10
MOST_UNSTATED = len(LINKS) - MAX_LINKS  # links. Beyond that, a household shares only its interface and stated links.


class Counters(Protocol):
    def household_words(self, household: int) -> list[int]: ...

    def link_bytes(self, link: int, direction: Direction) -> LinkBytes: ...


class Figures(NamedTuple):
    """What a radio says that it carries, in kbps of frames. Each is infinite if it does not say."""

    down_kbps: float
    up_kbps: float
    until: float  # when they cease to count


class Found(NamedTuple):
    """Where a household's probes have shown it to be, by the names of links."""

    filed_at: str  # It counts only while the files still say this.
    link: str
    until: float


class _Unclassed(NamedTuple):
    household: Household
    share: Share
    bulk: bool  # whether that class is wanted
    calls: bool


class _Draining(NamedTuple):
    until: float
    number: int | None  # None if the household had no classes
    link: Link
    terms: list[Terms | None]


class Tree:
    def __init__(self, curves: Curves, counters: Counters, learner: type[Capacity] = Capacity) -> None:
        self.curves, self._counters, self._learner = curves, counters, learner
        self.tops: dict[str, Link] = {}
        self.links: list[Link] = []  # each after its parent
        self.households: dict[tuple[str, ...], Household] = {}  # by prefixes
        self.found: dict[tuple[str, ...], Found] = {}  # likewise
        self.witnessed: dict[Witness, Household] = {}
        self.stations: dict[Station, None] = {}
        self.busy: set[Household] = set()
        self.newly_classed: set[Share] = set()  # The classifier has yet to be told of their classes.
        self.classes = tuple(Tracked[int, HtbClass]() for _ in Direction)
        self._free_links, self._free_households = list(LINKS), list(HOUSEHOLDS)
        self._named: dict[str, list[Link]] = {}  # A link is in the tree once for each interface that leads to it.
        self._unstated = 0  # links
        self._told: dict[str | Household, Figures] = {}
        self._draining: deque[_Draining] = deque()
        self._unclassed: list[_Unclassed] = []  # The last is the most urgent.
        self._now = 0.0  # of the last step

    def place(self, listed: ListedHousehold, address: Address, way: Sequence[Hop]) -> Household | None:
        """Adds a household, or gives it its present plan and way. Returns None if there is no room for it.

        Its number changes if it moves with its classes. It stays where it is while there is no room for that.
        """
        known = self.households.get(listed.prefixes)
        found = self._found_link(listed.prefixes, way)
        if known and not (self._free_households and self._has_room_for(way)):
            link: Link | None = known.link
        else:
            link = found or (self._link_at(way) if self._free_households else None)
        if link is None:
            return None
        household = known or self._add(listed, address, link)
        if household.witness.address != address:
            self._probe_at(household, address)
        household.is_stray = found is not None
        if known and (known.listed, known.link) == (listed, link):
            return known
        if household.link is not link:
            self._move(household, link)
        household.listed = listed
        for direction in Direction:
            weigh(household, direction, Promised())
        self.write_household(household)
        return household

    def remove(self, household: Household) -> None:
        del self.households[household.listed.prefixes], self.witnessed[household.witness]
        self.busy.discard(household)
        self._told.pop(household, None)
        if household.station:
            del self.stations[household.station]
        self._leave(household)
        if not _has_classes(household):
            heappush(self._free_households, household.number)
        self.newly_classed.difference_update(household.shares)

    def tell(self, subject: str | Household, figures: Figures | None) -> None:
        """Takes a radio's own figures for the link with that name, or for a household's station.

        They can only lower a stated rate, and learning goes on beneath them. A station's figure also sets what its
        bytes cost of its sector's airtime.
        """
        if figures:
            self._told[subject] = figures
        elif self._told.pop(subject, None) is None:
            return
        nodes: Sequence[Node] = self._named.get(subject, []) if isinstance(subject, str) else [self.station(subject)]
        for node in nodes:
            for direction, capacity in enumerate(node.capacities):
                capacity.tell(figures[direction] if figures else math.inf)
            self.write(node)

    def links_named(self, name: str) -> Sequence[Link]:
        return self._named.get(name, [])

    def station(self, household: Household) -> Station:
        if household.station is None:
            capacities = tuple(self._learner(jitter_s=each.jitter_s) for each in household.link.capacities)
            household.station = Station(household, capacities)
            household.station.panel.seat([household.witness])
            self.stations[household.station] = None
        return household.station

    def step(self, now: float, seconds: float) -> None:
        """Reads what each household has used in the last so many seconds, and moves the prices."""
        self._now = now
        self._tidy(now)
        changed = [each for each in self.households.values() if self._note_use(now, seconds, each)]
        self.busy = {each for each in changed if each.shares[0].is_busy or each.shares[1].is_busy}
        self._read_meters(seconds)
        apportion(self.links, self.busy)
        for direction in Direction:
            shares = [share for each in self.busy if (share := each.shares[direction]).is_busy]
            reprice(groups := [link.groups[direction] for link in self.links], shares, self.curves, seconds)
            self._weigh(changed, direction)
            lengthen_modest_turns(groups, shares)
            scale_turns(groups, shares)
            add_up_calls(groups, shares)
        for link in self.links:
            self._fit_calls(link)
        self._await_classes(changed)
        for household in changed:
            self.write_household(household)
        for link in self.links:
            self._write_link(link)
            if link.groups[0].streams_kbps or link.groups[1].streams_kbps:
                self._class_links(link)
        self.add_classes()

    def note_lapse(self) -> None:
        """While the gate has failed open, households' packets queue at the relay."""
        for link in self.tops.values():
            link.groups[Direction.DOWN].easing_steps = EASING_STEPS
            self._write_link(link)

    def add_classes(self) -> bool:
        """For a few of the shares that wait for theirs. Returns whether any still wait."""
        for household, share, bulk, calls in [self._unclassed.pop() for _ in self._unclassed[:CLASSED_IN_A_WRITE]]:
            if self.households.get(household.listed.prefixes) is household:
                share.has_bulk_class |= bulk
                share.has_calls_class |= calls
                self.newly_classed.add(share)
                self.write_household(household)
        return bool(self._unclassed)

    def write(self, node: Node) -> None:
        """Call it after a change of its capacities."""
        if isinstance(node, Link):
            for link in node.descendants() if node.groups[0].is_divided else [node]:
                self._write_link(link)
                for household in self._busy_behind(link) if self._fit_calls(link) else ():
                    self.write_household(household)
        elif node in self.stations:
            self.write_household(node.household)

    def totals(self, now: float, node: Node, direction: Direction) -> Totals:
        """What has taken its capacity so far."""
        if isinstance(node, Station):
            words = self._counters.household_words(node.household.number)
            kbit = HouseholdBytes(*words[_TOTALS * direction : _TOTALS * (direction + 1)]).crossed / 125
            return Totals(now, kbit, kbit)
        meter = node.meters[direction]
        kbit, elastic_kbit = meter.charged_kbit, meter.charged_elastic_kbit
        for link, its_direction, cost in meter.charges:
            new, old = self._counters.link_bytes(link.number, its_direction), link.meters[its_direction].counted
            elastic = new.bulk + new.streams - old.bulk - old.streams
            kbit += cost * (elastic + new.calls - old.calls) / 125
            elastic_kbit += cost * elastic / 125 if its_direction is direction else 0
        return Totals(now, kbit, elastic_kbit)

    def _await_classes(self, households: list[Household]) -> None:
        needed, spare = [], []
        for household, share in ((each, share) for each in households for share in each.shares):
            if not (share.has_bulk_class and share.has_calls_class):
                bulk = share.latest_bulk_kbps >= NOTICED_KBPS
                calls = share.latest_calls_kbps >= NOTICED_KBPS
                if bulk > share.has_bulk_class or calls > share.has_calls_class:
                    needed.append(_Unclassed(household, share, bulk, calls))
                elif household in self.busy:
                    spare.append(_Unclassed(household, share, True, True))
        needed.sort(key=lambda each: each.share.use_kbps)
        spare.sort(key=lambda each: not each.share.is_tunnelling)
        self._unclassed = spare[:COMPLETED_IN_A_STEP] + needed

    def _fit_calls(self, link: Link) -> bool:
        """Returns whether any rate has changed."""
        is_changed = False
        for direction, group in enumerate(link.groups):
            if group.all_calls_kbps or group.calls_level_kbps < math.inf:
                is_changed |= fit_calls(group, (each.shares[direction] for each in self._busy_behind(link)))
        return is_changed

    def _busy_behind(self, link: Link) -> Iterator[Household]:
        yield from (home for each in link.descendants() for home in each.households if home in self.busy)

    def _read_meters(self, seconds: float) -> None:
        for link in self.links:
            for direction, meter in zip(DIRECTIONS, link.meters, strict=True):
                old, new = meter.counted, self._counters.link_bytes(link.number, direction)
                link.groups[direction].streams_kbps = streams_kbps = (new.streams - old.streams) / 125 / seconds
                meter.counted, meter.own_elastic_kbps = new, streams_kbps + (new.bulk - old.bulk) / 125 / seconds
                meter.own_kbps = meter.own_elastic_kbps + (new.calls - old.calls) / 125 / seconds
        for link in self.links:
            for direction, meter in zip(DIRECTIONS, link.meters, strict=True):
                for source, its_direction, cost in meter.charges:
                    own = source.meters[its_direction]
                    meter.charged_kbit += cost * own.own_kbps * seconds
                    meter.charged_elastic_kbit += cost * own.own_elastic_kbps * seconds * (its_direction is direction)

    def _note_use(self, now: float, seconds: float, household: Household) -> bool:
        """Returns whether there is any to note."""
        words = self._counters.household_words(household.number)
        if words == household.words and household not in self.busy:
            return False
        kbps = [(count - before) / 125 / seconds for count, before in zip(words, household.words, strict=True)]
        (down_bulk, down_calls, down), (up_bulk, up_calls, up) = kbps[:_TOTALS], kbps[_TOTALS:]
        # If its acknowledgements take another way, so do its requests, and it may be a player.
        household.shares[0].note(seconds, down, down_calls, is_steady=bool(up_calls or not down_bulk) and not up_bulk)
        household.shares[1].note(seconds, up, up_calls, is_steady=not down_bulk)
        household.shares[0].note_tunnel(down_bulk)
        household.shares[1].note_tunnel(up_bulk)
        for share, other in household.shares, household.shares[::-1]:
            share.is_acknowledging = share.use_kbps < ACKNOWLEDGING * other.use_kbps and not share.moves_bulk
        household.words = words
        if down_bulk or up_bulk or household in self.busy:
            household.busy_at = now
        return True

    def _weigh(self, households: list[Household], direction: Direction) -> None:
        fitting, nothing = fitting_rates(self.links, self.busy, direction), Promised()
        for household in households:
            weigh(household, direction, fitting.get(household, nothing))

    def write_household(self, household: Household) -> None:
        for direction, share in enumerate(household.shares):
            plan_kbps = HEADERS * (household.listed.ceiling(uploads=bool(direction)) or math.inf)
            station_kbps = household.station.capacities[direction].limit_kbps if household.station else math.inf
            share.ceiling_kbps = min(plan_kbps, station_kbps)
            if (terms := terms_of(share)) != household.terms[direction]:
                household.terms[direction] = terms
                if wanted := household_classes(terms):
                    self._class_links(household.link)
                    self.classes[direction].update(wanted)

    def _class_links(self, link: Link) -> None:
        """And all those before it."""
        for each in takewhile(lambda each: not each.has_classes, link.way()):
            each.has_classes = True
            self._write_link(each)

    def _write_link(self, link: Link) -> None:
        for classes, group in zip(self.classes, link.groups, strict=True) if link.has_classes else ():
            classes.update(group_classes(group))

    def _add(self, listed: ListedHousehold, address: Address, link: Link) -> Household:
        number = heappop(self._free_households)
        shares, words = tuple(Share(number, each) for each in link.groups), self._counters.household_words(number)
        household = Household(listed, number, link, shares, Witness(address), words, -math.inf)
        self.households[listed.prefixes] = self.witnessed[household.witness] = household
        link.households[household] = None
        for share in shares:
            share.has_bulk_class = share.has_calls_class = len(self.households) <= CLASSED_AT_ONCE
        self.newly_classed.update(shares if _has_classes(household) else ())
        return household

    def _probe_at(self, household: Household, address: Address) -> None:
        del self.witnessed[household.witness]
        household.witness = Witness(address)
        self.witnessed[household.witness] = household
        if household.station:
            household.station.panel.seat([household.witness])

    def _move(self, household: Household, link: Link) -> None:
        if household.link.hop.name != link.hop.name:
            household.witness.forget_baseline()
        self._leave(household)
        household.link, household.terms = link, [None, None]
        if _has_classes(household):
            household.number = heappop(self._free_households)
            household.words = self._counters.household_words(household.number)
            self.newly_classed.update(household.shares)
        link.households[household] = None
        for share, group in zip(household.shares, link.groups, strict=True):
            share.number, share.group = household.number, group
        for capacity in household.station.capacities if household.station else ():
            capacity.start_counting_again()

    def _leave(self, household: Household) -> None:
        """One that has no classes has nothing to drain, so its link may go at the next step."""
        del household.link.households[household]
        household.link.draining += 1
        if _has_classes(household):
            self._draining.append(_Draining(self._now + DRAIN_S, household.number, household.link, household.terms))
        else:
            self._draining.appendleft(_Draining(-math.inf, None, household.link, [None, None]))

    def _tidy(self, now: float) -> None:
        for subject in [subject for subject, figures in self._told.items() if now > figures.until]:
            self.tell(subject, None)
        for station in list(self.stations):
            if now > station.needed_until and all(each.kbps == math.inf for each in station.capacities):
                del self.stations[station]
                station.household.station = None
        while self._draining and now > self._draining[0].until:
            _, number, link, all_terms = self._draining.popleft()
            for classes, terms in zip(self.classes, all_terms, strict=True):
                for each in household_classes(terms) if terms else ():
                    del classes[each]
            if number is not None:
                heappush(self._free_households, number)
            link.draining -= 1
            self._prune(link)

    def _found_link(self, key: tuple[str, ...], way: Sequence[Hop]) -> Link | None:
        """It must be on the same route, and the files must still put some other household behind it."""
        if (found := self.found.get(key)) and found.filed_at == way[-1].name:
            for link in self.links_named(found.link):
                is_filed = any(not home.is_stray for each in link.descendants() for home in each.households)
                if is_filed and link.may_carry([hop.name for hop in way]):
                    return link
        self.found.pop(key, None)
        return None

    def _has_room_for(self, way: Sequence[Hop]) -> bool:
        siblings, missing = self.tops, len(way)
        while missing and (link := siblings.get(way[-missing].name)):
            siblings, missing = link.children, missing - 1
        return missing <= len(self._free_links)

    def _link_at(self, way: Sequence[Hop]) -> Link | None:
        """It leaves out any hop for which there is no room."""
        parent = None
        for hop in way:
            siblings: dict[str, Link] = parent.children if parent else self.tops
            link = siblings.get(hop.name)
            if link is None and not (
                self._free_links and (hop.is_stated or not parent or self._unstated < MOST_UNSTATED)
            ):
                continue
            if link is None or link.hop != hop:
                link = siblings[hop.name] = link or self._new_link(hop, parent)
                if link.router is None or link.router.address != hop.router:
                    link.router = Witness(hop.router) if hop.router else None
                self._unstated += link.hop.is_stated - hop.is_stated
                link.hop = hop
                for capacity, kbps in zip(link.capacities, hop.stated_kbps, strict=True):
                    capacity.restate(kbps, learns=hop.learns)
                self.write(link)
            parent = link
        return parent

    def _new_link(self, hop: Hop, parent: Link | None) -> Link:
        """One that has moved in the tree keeps what was learned of it."""
        number, namesakes = heappop(self._free_links), self._named.setdefault(hop.name, [])
        capacities = deepcopy(namesakes[-1].capacities) if namesakes else (self._learner(), self._learner())
        parents = parent.groups if parent else (None, None)
        groups = tuple(Group(number, parents[d], capacities[d], is_upward=d is Direction.UP) for d in Direction)
        meters = tuple(Meter(self._counters.link_bytes(number, direction)) for direction in Direction)
        for direction, group in enumerate(groups):
            group.capacity.start_counting_again()
            group.capacity.tell(self._told[hop.name][direction] if hop.name in self._told else math.inf)
            if group.parent and len(group.path) > LINK_LEVELS:
                group.parent.is_divided = True
        namesakes.append(link := Link(hop, number, parent, groups, meters, None))
        self.links.append(link)
        self._unstated += not hop.is_stated
        if len(self.links) <= CLASSED_AT_ONCE:
            self._class_links(link)
        link.groups[Direction.DOWN].easing_steps = 0 if parent else EASING_STEPS
        return link

    def _prune(self, link: Link | None) -> None:
        while link and not (link.households or link.children or link.draining):
            del (link.parent.children if link.parent else self.tops)[link.hop.name]
            self.links.remove(link)
            self._unstated -= not link.hop.is_stated
            self._named[link.hop.name].remove(link)
            if not self._named[link.hop.name]:
                del self._named[link.hop.name]
            for classes, group in zip(self.classes, link.groups, strict=True):
                for number in group_classes(group) if link.has_classes else ():
                    del classes[number]
            heappush(self._free_links, link.number)
            link = link.parent


def _has_classes(household: Household) -> bool:
    return any(share.has_bulk_class or share.has_calls_class for share in household.shares)


_TOTALS = len(HouseholdBytes._fields)
