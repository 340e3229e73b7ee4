"""Checks that a steward's books never count a flow for less than its sender sends, under any allocator.

One flow crosses a few relays, which run the real `Flow` and `Membership`, and a steward runs the real `Books`. Each
entry of each table is delivered at any time or never, and may be skipped for a later one. A case's faults happen in
their order, each at any moment. Zones share nothing but the least of their offers, so one is enough.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property, partial
from typing import NamedTuple, TypeAlias

from airfare.protocol.flows.promise import Source, steer
from verify.books.machines import Hop, HopView, Session, Steward, StewardView, home_asks
from verify.explorer import put
from verify.replay import Event, Node, event, first_node

ROUNDS_TO_SETTLE = 30
STEWARD = -1  # in place of a hop's index


class World(NamedTuple):
    hops: tuple[Node[HopView], ...]
    steward: Node[StewardView]
    rate: int
    faults: tuple[str, ...]  # those still to come, such as "1 leaves"
    rulings: int  # how many more the steward may make
    kept: tuple[tuple[Session, int], ...] = ()  # for each session that was left, the sender's lowest rate since
    delayed: tuple[int, Event] | None = None  # an entry that is still on its way although it may have been replaced


Moves: TypeAlias = Iterator[tuple[object, World]]


@dataclass(frozen=True)
class Path:
    relays: str  # one letter for each: "m" for a member, "." for another relay, "S" or "s" for the steward likewise
    stories: tuple[str, ...] | int  # each lists faults, with commas between them. A number means all of that length
    rulings: int = 1
    layers: int = 1
    running: bool = False  # at the start, the sender has all its layers
    delay: bool = False  # one entry may arrive after its writer has replaced it
    progress: bool = False

    @property
    def name(self) -> str:
        faults = f"any {self.stories} faults" if isinstance(self.stories, int) else " or ".join(self.stories)
        options = [name for name in ("running", "delay", "progress") if getattr(self, name)]
        return "; ".join(
            [f"relays {self.relays}", faults, f"{self.rulings} rulings", f"{self.layers} layers", *options]
        )

    def initial(self) -> list[World]:
        last, members = len(self.relays) - 1, {index for index, kind in enumerate(self.relays) if kind in "mS"}
        makers = [
            partial(Hop, index, index == last, kind in "sS", self.layers) for index, kind in enumerate(self.relays)
        ]
        world = World(tuple(map(first_node, makers)), first_node(Steward), 0, (), self.rulings)
        for index in members:
            world = _tell(world, index, event("joins"))
        world = _settle(world, self.layers * self.running)
        if isinstance(self.stories, int):
            stories = list(_all_stories(self.relays, members, self.stories))
        else:
            stories = [tuple(story.split(", ")) for story in self.stories]
        if self.delay:
            stories = [(*each[:at], "a delay", *each[at:]) for each in stories for at in range(len(each) + 1)]
        return [world._replace(faults=story) for story in stories]

    def check(self, world: World) -> None:
        rate, steward = world.rate, world.steward.view
        for hop in world.hops if rate else ():
            view = hop.view
            assert rate <= view.promise, "the sender has passed a hop's promise"
            if view.session and view.session not in steward.ended:
                assert rate <= steward.counted.get(view.session, view.claimed), "a member's flow is counted too low"
        for session, least in world.kept:
            assert least <= steward.counted.get(session, least), "a departed member's flow is counted too low"
        if self.progress and not world.faults and (key := (world.hops, world.steward)) not in self._recovered:
            self._recovered.add(key)
            calm = _settle(world, 0)
            assert not any(calm.steward.view.counted.get(hop.view.session or (-1, 0)) for hop in calm.hops), (
                "the air of a stopped sender is never released"
            )
            assert _settle(calm, self.layers).rate == self.layers, "the sender can never rise again"

    @cached_property
    def _recovered(self) -> set[object]:
        return set()

    def moves(self, world: World) -> Moves:
        for wanted in range(self.layers + 1):
            yield ("the home wants", wanted), _steer(world, wanted)
        news = [*_news_for_hops(world), *_news_for_the_steward(world)]
        for index, step in [*news, world.delayed] if world.delayed else news:
            if (heard := _deliver(world, index, step)) is not world:
                yield ("the steward" if index == STEWARD else index, step), heard
                if world.faults[:1] == ("a delay",):
                    yield ("delayed:", index, step), world._replace(faults=world.faults[1:], delayed=(index, step))
        for layers in range(self.layers + 1) if world.rulings else ():
            if (ruled := _rule(world, layers)) is not world:
                yield ("the steward reserves", layers), ruled._replace(rulings=world.rulings - 1)
        if world.faults and (struck := _strike(world._replace(faults=world.faults[1:]), world.faults[0])):
            yield world.faults[0], struck


def _all_stories(relays: str, members: set[int], length: int) -> Iterator[tuple[str, ...]]:
    if not length:
        yield ()
        return
    for index, kind in enumerate(relays):
        outcomes = {"breaks": members}
        if index:
            outcomes["restarts"] = {each for each in members if each < index}
        if index in members:
            outcomes |= dict.fromkeys(("restamps", "rejoins", "is missed", "is given up"), members)
            outcomes["leaves"] = members - {index}
        else:
            outcomes["joins"] = members | {index}
        for fault, after in outcomes.items():
            if kind not in "sS" or fault in ("joins", "restamps", "breaks"):  # Any other fault ends the term.
                yield from ((f"{index} {fault}", *rest) for rest in _all_stories(relays, after, length - 1))


def _strike(world: World, fault: str) -> World | None:
    """Returns None if the fault cannot happen yet."""
    if fault == "a delay":
        return None
    index, kind = int(fault[0]), fault[2:]
    if kind in ("is missed", "is given up"):
        sessions = [session for session in world.steward.view.enrolled if session[0] == index]
        method = "misses" if kind == "is missed" else "gives_up"
        return world._replace(steward=world.steward.after(event(method, sessions[0]))) if sessions else None
    if kind == "rejoins":
        return _tell(_tell(world, index, event("leaves")), index, event("joins"))
    if kind != "restarts":
        return _tell(world, index, event(kind))
    if world.delayed and world.delayed[0] >= index - 1:
        return None
    world = _tell(world, index - 1, event("loses_the_next_hop"))
    for later in range(index, len(world.hops)):
        opened, ask = (step.arguments[0] for step in world.hops[later - 1].view.down)
        world = _tell(world, later, event("reopens", opened, ask))
    return world


def _deliver(world: World, index: int, step: Event) -> World:
    """A mirror never goes back, so an entry that has been overtaken by a later one of the same key is dropped."""
    if index == STEWARD:
        if step.arguments[0] in world.steward.view.ended or (steward := world.steward.after(step)) is world.steward:
            return world
        world = World(world.hops, steward, *world[2:])
    else:
        if (hop := world.hops[index].after(step)) is world.hops[index]:
            return world
        world = World(put(world.hops, index, hop), *world[1:])
    if world.delayed and _key(*world.delayed) == _key(index, step):
        return world._replace(delayed=None)
    return world


def _key(index: int, step: Event) -> object:
    return index, step.method, step.arguments[:-1]


def _tell(world: World, index: int, step: Event) -> World:
    hop, kept = world.hops[index].after(step), world.kept
    if world.rate and (session := world.hops[index].view.session) and not hop.view.session:
        kept = (*kept, (session, world.rate))
    return World(
        put(world.hops, index, hop), world.steward, world.rate, world.faults, world.rulings, kept, world.delayed
    )


def _news_for_hops(world: World) -> Iterator[tuple[int, Event]]:
    last, permits = len(world.hops) - 1, world.steward.view.permits
    for index, hop in enumerate(world.hops):
        view = hop.view
        for step in view.down if index < last else ():
            yield index + 1, step
        for step in view.up if index else ():
            yield index - 1, step
        if view.session and view.session in permits:
            yield index, permits[view.session]


def _news_for_the_steward(world: World) -> list[tuple[int, Event]]:
    return [(STEWARD, step) for hop in world.hops for mail in hop.view.mail for step in mail[1:]]


def _steer(world: World, wanted: int) -> World:
    """The sender obeys at once. Until a real one has, the home only keeps its promise higher."""
    offer = world.hops[0].view
    source = steer(Source(world.rate, world.rate), offer.reserved, min(wanted, offer.limit), 0, 0)
    first, rate = world.hops[0].after(home_asks(offer.version, source.promise)), source.granted
    kept = tuple([(session, min(least, rate)) for session, least in world.kept if rate])
    return World((first, *world.hops[1:]), world.steward, rate, world.faults, world.rulings, kept, world.delayed)


def _rule(world: World, layers: int) -> World:
    """An allocator may always reserve less, and may reserve more only for a path whose stamps have all arrived."""
    view = world.steward.view
    if view.reserved is None or layers == view.reserved or (layers > max(view.reserved, 0) and not view.is_whole):
        return world
    return world._replace(steward=world.steward.after(event("reserves", layers)))


def _settle(world: World, layers: int) -> World:
    """Delivers everything until nothing changes, while the home wants this many layers and the steward agrees."""
    for _ in range(ROUNDS_TO_SETTLE):
        before = world
        for index, step in _news_for_hops(before):
            world = _tell(world, index, step)
        steward = world.steward
        for index, hop in enumerate(world.hops):
            if hop.view.session in steward.view.ended:
                world = _tell(_tell(world, index, event("leaves")), index, event("joins"))
            elif hop.view.session:
                session, claim, lead = hop.view.mail[-1]
                steward = steward.after(claim).after(lead).after(event("finds", session))
        for session in (*steward.view.enrolled, *steward.view.counted):
            if session != world.hops[session[0]].view.session:
                steward = steward.after(event("gives_up", session))
        world = _steer(_rule(world._replace(steward=steward), layers), layers)
        if world == before:
            return world
    raise AssertionError("the path never settles")


def cases(quick: bool) -> list[Path]:
    """Each small case with a story of its own has found a bug."""
    small = [
        Path("mm", ("1 breaks",), rulings=2, running=True, progress=True),
        Path(".m", ("0 joins, 0 is given up", "1 restarts, 0 joins"), progress=True),
        Path("ms", ("0 restamps, 0 leaves, 1 joins",), rulings=0),
        Path("mm", 1, progress=True),
        Path("mS", 1, running=True, progress=True),
        Path(".S", 1),
        Path("m.m", 1),
    ]
    large = [
        Path("ms", 2),
        Path("mm", 2, running=True),
        Path("ms.", ("1 joins, 2 restarts",)),
        Path(".m", 2),
        Path("sm", 2),
        Path("m.mm", 1),
        Path("mSm", 1),
        Path("ms", 1, delay=True),
        Path("mm", 1, running=True, delay=True),
        Path("mm", 1, rulings=2, layers=2),
    ]
    return small if quick else large + small
