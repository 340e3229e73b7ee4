"""The gate's links and households, and the classes that they call for in each direction. Nothing here does any I/O."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from heapq import heappop, heappush
from typing import NamedTuple, Protocol

from airfare.gate.capacity import Capacity
from airfare.gate.classes import Terms, group_classes, household_classes, terms_of
from airfare.gate.classifier import HouseholdBytes, LinkBytes
from airfare.gate.delays import Panel, Witness
from airfare.gate.numbers import HOUSEHOLDS, LINKS, Direction
from airfare.gate.prices import Curves
from airfare.gate.shares import Group, Share, reprice
from airfare.model.households import ListedHousehold
from airfare.radio.linux.datapath.htb import HtbClass
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.kernel import Address

HEADERS = 1.045  # A plan counts payload, and HTB counts frames.
WITNESS_S = 20.0  # for which a household is probed after it was last busy, since players rest


class Counters(Protocol):
    def household_words(self, household: int) -> list[int]: ...

    def link_bytes(self, link: int, direction: Direction) -> LinkBytes: ...


class Hop(NamedTuple):
    """What is known of one link on a household's way, without measuring it."""

    name: str
    stated_kbps: tuple[float, float] = math.inf, math.inf  # of frames, by direction
    learns: bool = True
    router: Address | None = None  # at its far end. If there is none, the households behind it are probed


@dataclass(eq=False, slots=True)
class Link:
    hop: Hop
    number: int
    parent: "Link | None"
    groups: tuple[Group, ...]  # by direction
    streams_bytes: list[int]  # likewise, as of the last step
    router: Witness | None
    children: dict[str, "Link"] = field(default_factory=dict)
    households: set["Household"] = field(default_factory=set)
    panel: Panel = field(default_factory=Panel)

    def descendants(self) -> Iterator["Link"]:
        """Each comes after its parent, and this one is first."""
        yield self
        for child in self.children.values():
            yield from child.descendants()


@dataclass(eq=False, slots=True)
class Household:
    listed: ListedHousehold
    number: int
    link: Link
    shares: tuple[Share, ...]  # by direction
    witness: Witness
    words: list[int]  # its counters, as of the last step
    busy_at: float
    terms: list[Terms | None] = field(default_factory=lambda: [None, None])  # for which its classes were made


class Tree:
    def __init__(self, curves: Curves, counters: Counters) -> None:
        self.curves, self._counters = curves, counters
        self.tops: dict[str, Link] = {}
        self.links: list[Link] = []  # each after its parent
        self.households: dict[tuple[str, ...], Household] = {}  # by prefixes
        self.busy: set[Household] = set()
        self.classes = tuple(Tracked[int, HtbClass]() for _ in Direction)
        self._free_links, self._free_households = list(LINKS), list(HOUSEHOLDS)

    def place(self, listed: ListedHousehold, address: Address, way: Sequence[Hop]) -> Household | None:
        """Adds a household, or gives it its present plan and way. Returns None if there is no room for it."""
        known = self.households.get(listed.prefixes)
        if len(self._free_links) < len(way) or not (known or self._free_households):
            return known
        link = self._link_at(way)
        household = known or self._add(listed, address, link)
        if known and (known.listed, known.link) == (listed, link):
            return known
        old_link, household.listed, household.link = household.link, listed, link
        old_link.households.discard(household)
        link.households.add(household)
        household.witness.forget_baseline()
        for direction, share in zip(Direction, household.shares, strict=True):
            share.group, share.weight = link.groups[direction], listed.weight
            share.ceiling_kbps = HEADERS * (listed.ceiling(uploads=direction is Direction.UP) or math.inf)
        self._write(household)
        self._prune(old_link)
        return household

    def remove(self, household: Household) -> None:
        del self.households[household.listed.prefixes]
        self.busy.discard(household)
        household.link.households.remove(household)
        for classes, terms in zip(self.classes, household.terms, strict=True):
            for number in household_classes(terms) if terms else ():
                del classes[number]
        heappush(self._free_households, household.number)
        self._prune(household.link)

    def step(self, now: float, seconds: float) -> None:
        """Reads what each household has used in the last so many seconds, and moves the prices."""
        changed = [each for each in self.households.values() if self._note_use(now, seconds, each)]
        self.busy = {each for each in changed if each.shares[0].is_busy or each.shares[1].is_busy}
        for direction in Direction:
            for link in self.links:
                count = self._counters.link_bytes(link.number, direction).streams
                link.groups[direction].streams_kbps = (count - link.streams_bytes[direction]) / 125 / seconds
                link.streams_bytes[direction] = count
            shares = (share for each in self.busy if (share := each.shares[direction]).is_busy)
            reprice([link.groups[direction] for link in self.links], shares, self.curves, seconds)
        for household in changed:
            self._write(household)
        for link in self.links:
            self.write_link(link)
            recent = [each.witness for each in link.households if now < each.busy_at + WITNESS_S]
            link.panel.seat([link.router] if link.router else recent)

    def write_link(self, link: Link) -> None:
        """Call it after a change of the link's capacities."""
        for classes, group in zip(self.classes, link.groups, strict=True):
            classes.update(group_classes(group))

    def _note_use(self, now: float, seconds: float, household: Household) -> bool:
        """Returns whether there is any to note."""
        words = self._counters.household_words(household.number)
        if words == household.words and household not in self.busy:
            return False
        kbps = [(count - before) / 125 / seconds for count, before in zip(words, household.words, strict=True)]
        (down_bulk, down_calls, down), (up_bulk, up_calls, up) = kbps[:_TOTALS], kbps[_TOTALS:]
        # If its acknowledgements take another way, so do its requests, and it may be a player.
        household.shares[0].note(seconds, down, down_calls, is_steady=bool(down_bulk and up_calls and not up_bulk))
        household.shares[1].note(seconds, up, up_calls, is_steady=False)
        household.words = words
        if down_bulk or up_bulk or household in self.busy:
            household.busy_at = now
        return True

    def _write(self, household: Household) -> None:
        for direction, share in enumerate(household.shares):
            if (terms := terms_of(share)) != household.terms[direction]:
                household.terms[direction] = terms
                self.classes[direction].update(household_classes(terms))

    def _add(self, listed: ListedHousehold, address: Address, link: Link) -> Household:
        number = heappop(self._free_households)
        shares, words = tuple(Share(number, each) for each in link.groups), self._counters.household_words(number)
        self.households[listed.prefixes] = Household(listed, number, link, shares, Witness(address), words, -math.inf)
        return self.households[listed.prefixes]

    def _link_at(self, way: Sequence[Hop], parent: Link | None = None) -> Link:
        hop, siblings = way[0], parent.children if parent else self.tops
        if (link := siblings.get(hop.name)) is None:
            link = siblings[hop.name] = self._new_link(hop, parent)
            self.links.append(link)
            self.write_link(link)
        elif link.hop != hop:
            link.hop = hop
            for group, kbps in zip(link.groups, hop.stated_kbps, strict=True):
                group.capacity.restate(kbps, learns=hop.learns)
            self.write_link(link)
        return self._link_at(way[1:], link) if way[1:] else link

    def _new_link(self, hop: Hop, parent: Link | None) -> Link:
        number = heappop(self._free_links)
        groups = tuple(
            Group(number, parent.groups[direction] if parent else None, Capacity(kbps, learns=hop.learns))
            for direction, kbps in enumerate(hop.stated_kbps)
        )
        streams_bytes = [self._counters.link_bytes(number, direction).streams for direction in Direction]
        return Link(hop, number, parent, groups, streams_bytes, Witness(hop.router) if hop.router else None)

    def _prune(self, link: Link | None) -> None:
        while link and not (link.households or link.children):
            del (link.parent.children if link.parent else self.tops)[link.hop.name]
            self.links.remove(link)
            for classes, group in zip(self.classes, link.groups, strict=True):
                for number in group_classes(group):
                    del classes[number]
            heappush(self._free_links, link.number)
            link = link.parent


_TOTALS = len(HouseholdBytes._fields)
