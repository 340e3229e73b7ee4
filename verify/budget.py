"""Checks that racing guards never reserve the same airtime, with the real `kernel.budget` and `kernel.copies`.

The guards may follow any policy. Link i has a guard, relay 2i, and a receiver, relay 2i + 1, and both advertise the
link's budget. A mirror of an advertisement may be arbitrarily old, except that a read brings it up to the moment at
which the read began (`verify.read` checks that). Seeing a higher budget for a rival only makes a guard more careful, so
the model keeps the lowest budget that each mirror could show. docs/verification.md lists what is left out.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import combinations, permutations, product
from typing import NamedTuple, TypeAlias

from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.kernel import budget as kernel
from airfare.protocol.kernel.copies import cautious_budget, is_hidden

Hearing: TypeAlias = frozenset[frozenset[int]]
"""The pairs of relays, on different links, that hear each other."""

Seen: TypeAlias = tuple[float, ...]
"""For each relay, the least budget that a mirror of its advertisement could show."""

RELAYS = "aAbBcC"  # guards are small letters, and their receivers capitals


class Shown(NamedTuple):
    kbps: float = 0
    round: int = 0


class Read(NamedTuple):
    round: int  # the round that the receiver showed when the read began
    seen: Seen


class Link(NamedTuple):
    seen: Seen  # what the guard has seen, in advertisements that it has read and in its receiver's echoes
    budget: kernel.BudgetState = kernel.BudgetState()
    reserved: float = 0
    in_flight: tuple[Shown, ...] = ()  # announcements on their way to the receiver
    copy: Shown = Shown()  # in the receiver's advertisement
    reads: tuple[Read, ...] = ()  # the guard's reads that are under way
    echoes: tuple[Read, ...] = ()  # the receiver's reads, under way or on their way to the guard
    echoed: int = 0  # the latest round whose echo the guard has


class World(NamedTuple):
    links: tuple[Link, ...]
    announcements: int  # how many more there may be
    crashes: int


Moves: TypeAlias = Iterator[tuple[object, World]]


@dataclass(frozen=True)
class Race:
    links: int
    hearing: Hearing
    most: int  # the largest budget that a link may announce, in whole units
    announcements: int
    crashes: int

    @property
    def name(self) -> str:
        pairs = sorted("".join(RELAYS[relay] for relay in sorted(pair)) for pair in self.hearing)
        bounds = f"{self.announcements} announcements of up to {self.most}, {self.crashes} crashes"
        return f"budgets of {self.links} links, {bounds}, hearing {' '.join(pairs)}"

    # The air

    @cached_property
    def groups(self) -> list[tuple[int, ...]]:
        conflicts = _conflicts(self.hearing)
        if len(conflicts) == 3:
            return [(0, 1, 2)]
        return [tuple(sorted(pair)) for pair in conflicts]

    @cached_property
    def room(self) -> int:
        """The airtime of a group. It is one unit too little for every link to have the largest budget."""
        return self.most * max(map(len, self.groups)) - 1

    @cached_property
    def sources(self) -> list[set[int]]:
        """For each relay, the advertisements that its read brings to its link's guard."""
        relays = range(2 * self.links)
        heard = [{other for other in relays if frozenset((relay, other)) in self.hearing} for relay in relays]
        for guard in relays[::2]:
            heard[guard + 1] = {end for end in heard[guard + 1] if is_hidden((end, end ^ 1), heard[guard])}
        return heard

    # The model

    def initial(self) -> list[World]:
        link = Link(seen=(0,) * 2 * self.links)
        return [World((link,) * self.links, self.announcements, self.crashes)]

    def check(self, world: World) -> None:
        for group in self.groups:
            assert sum(world.links[index].reserved for index in group) <= self.room, (
                "two guards have taken the same air"
            )

    def moves(self, world: World) -> Moves:
        for index in range(self.links):
            yield from self._announcements(world, index)
            yield from self._copies(world, index)
            yield from self._reads(world, index)
            yield from self._echoes(world, index)
            yield from self._reservations(world, index)
            yield from self._crashes(world, index)

    def _announcements(self, world: World, index: int) -> Moves:
        """A guard may announce anything that covers its reservations."""
        link = world.links[index]
        for kbps in range(int(link.reserved), self.most + 1) if world.announcements else ():
            budget = kernel.announce(link.budget, kbps)
            if kernel.needs_round(budget, kbps):
                budget = kernel.begin_round(budget, budget.number + 1)
            if budget != link.budget:
                after = link._replace(budget=budget, in_flight=(*link.in_flight, Shown(kbps, budget.number)))
                spent = world._replace(announcements=world.announcements - 1)
                yield (RELAYS[2 * index], "announces", kbps), _write(spent, index, after)

    def _copies(self, world: World, index: int) -> Moves:
        """The receiver gets any announcement in flight, which supersedes older ones. A new round starts a read."""
        link = world.links[index]
        for position, shown in enumerate(link.in_flight):
            after = link._replace(in_flight=link.in_flight[position + 1 :], copy=shown)
            if shown.round > link.copy.round:
                after = after._replace(echoes=(*link.echoes, self._begin_read(world, 2 * index + 1, shown.round)))
            yield (RELAYS[2 * index + 1], "stores", shown), _write(world, index, after)

    def _reads(self, world: World, index: int) -> Moves:
        link, guard = world.links[index], RELAYS[2 * index]
        for stored in range(link.copy.round + 1):
            if kernel.awaits_read(link.budget, stored):
                reads = (*link.reads, self._begin_read(world, 2 * index, stored))
                after = link._replace(budget=kernel.begin_read(link.budget, stored), reads=reads)
                yield (guard, "begins to read for round", stored), _put(world, index, after)
        if link.reads:
            read = link.reads[0]
            budget = kernel.take_echo(kernel.end_read(link.budget, read.round), link.echoed)
            after = link._replace(budget=budget, reads=link.reads[1:], seen=_latest(link.seen, read.seen))
            yield (guard, "has read for round", read.round), _put(world, index, after)

    def _echoes(self, world: World, index: int) -> Moves:
        link = world.links[index]
        for position, echo in enumerate(link.echoes):
            after = link._replace(
                budget=kernel.take_echo(link.budget, echo.round),
                echoes=link.echoes[position + 1 :],
                echoed=echo.round,
                seen=_latest(link.seen, echo.seen),
            )
            yield (RELAYS[2 * index], "gets the echo of round", echo.round), _put(world, index, after)

    def _reservations(self, world: World, index: int) -> Moves:
        """A guard may give up any reservation, and take any for which the kernel finds room."""
        link = world.links[index]
        capacity = (self.room + 0.5) / MAX_LOAD

        def airtime(rival: int) -> float:
            stale = 0  # what a lost neighbour's lingering advertisement may still show
            return cautious_budget([stale, link.seen[2 * rival], link.seen[2 * rival + 1]]) / capacity

        others = [sum(airtime(rival) for rival in group if rival != index) for group in self.groups if index in group]
        most = link.reserved + kernel.headroom(link.budget.echoed, link.reserved, capacity, others)
        for kbps in range(int(most) + 1):
            if kbps != link.reserved:
                yield (RELAYS[2 * index], "reservations", kbps), _put(world, index, link._replace(reserved=kbps))

    def _crashes(self, world: World, index: int) -> Moves:
        """A crash of the guard or the receiver breaks the link, which carries nothing until its guard notices."""
        if not world.crashes:
            return
        link, spent = world.links[index], world._replace(crashes=world.crashes - 1)
        blank = self.initial()[0].links[index]
        yield (RELAYS[2 * index], "crashes"), _write(spent, index, blank)
        after = link._replace(
            budget=kernel.start_over(link.budget),
            reserved=0,
            in_flight=(Shown(link.budget.announced, link.budget.number),),
            copy=Shown(),
            echoes=(),
            echoed=0,
        )
        yield (RELAYS[2 * index + 1], "crashes"), _write(spent, index, after)

    def _begin_read(self, world: World, reader: int, number: int) -> Read:
        advertisements = enumerate(_advertisements(world))
        return Read(number, tuple([kbps if relay in self.sources[reader] else 0 for relay, kbps in advertisements]))


def _conflicts(hearing: Hearing) -> set[frozenset[int]]:
    return {frozenset(relay // 2 for relay in pair) for pair in hearing}


def _advertisements(world: World) -> Seen:
    return tuple([kbps for link in world.links for kbps in (link.budget.announced, link.copy.kbps)])


def _latest(seen: Seen, read: Seen) -> Seen:
    """Combines two sets of lower bounds for the same mirrors."""
    return tuple(map(max, seen, read))


def _put(world: World, index: int, link: Link) -> World:
    return World((*world.links[:index], link, *world.links[index + 1 :]), world.announcements, world.crashes)


def _write(world: World, index: int, link: Link) -> World:
    """Changes what a link's advertisements show. A lower budget may reach any mirror at once."""
    before, world = world.links[index], _put(world, index, link)
    if link.budget.announced >= before.budget.announced and link.copy.kbps >= before.copy.kbps:
        return world
    advertisements = _advertisements(world)

    def lowered(seen: Seen) -> Seen:
        return tuple(map(min, seen, advertisements))

    def lowered_reads(reads: tuple[Read, ...]) -> tuple[Read, ...]:
        return tuple(Read(read.round, lowered(read.seen)) for read in reads)

    links = [
        each._replace(seen=lowered(each.seen), reads=lowered_reads(each.reads), echoes=lowered_reads(each.echoes))
        for each in world.links
    ]
    return world._replace(links=tuple(links))


def patterns(links: int) -> list[Hearing]:
    """Every way in which the ends of different links can hear each other, up to renaming the links.

    Each link has a conflict, since one that has none is a smaller case.
    """
    pairs = [pair for pair in combinations(range(2 * links), 2) if pair[0] // 2 != pair[1] // 2]
    found = set()
    for chosen in product((False, True), repeat=len(pairs)):
        hearing = [pair for pair, heard in zip(pairs, chosen, strict=True) if heard]
        if len({relay // 2 for pair in hearing for relay in pair}) == links:
            found.add(min(_renamed(hearing, order) for order in permutations(range(links))))
    return [frozenset(map(frozenset, hearing)) for hearing in sorted(found, key=lambda each: (-len(each), each))]


def _renamed(hearing: list[tuple[int, int]], order: tuple[int, ...]) -> tuple[tuple[int, ...], ...]:
    pairs = (sorted(2 * order[relay // 2] + relay % 2 for relay in pair) for pair in hearing)
    return tuple(sorted(map(tuple, pairs)))


def hearing_of(*pairs: str) -> Hearing:
    return frozenset(frozenset(map(RELAYS.index, pair)) for pair in pairs)


def cases(quick: bool) -> list[Race]:
    if quick:
        return [
            Race(3, hearing_of("aB", "bC", "cA"), most=1, announcements=3, crashes=0),
            Race(2, hearing_of("aB"), most=1, announcements=4, crashes=0),
            Race(2, hearing_of("AB"), most=1, announcements=3, crashes=1),
        ]
    triples = patterns(3)
    sparse = [hearing for hearing in triples if len(hearing) == 3 and len(_conflicts(hearing)) == 3]
    return [
        *(Race(2, hearing, most=2, announcements=4, crashes=0) for hearing in patterns(2)),
        *(Race(2, hearing, most=1, announcements=4, crashes=1) for hearing in patterns(2)),
        *(Race(3, hearing, most=1, announcements=4, crashes=0) for hearing in sparse),
        *(Race(3, hearing, most=1, announcements=3, crashes=1) for hearing in sparse),
        *(Race(3, hearing, most=1, announcements=3, crashes=0) for hearing in triples),
    ]
