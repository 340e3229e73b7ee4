"""Checks that a rate cut reaches the sender, with the real `Flow` of each relay and the home's real `confirmed`.

`verify.path` explores reservations alone, and assumes that each cut gets back to the home. Here limits, preemptions and
link failures travel in the real `Ask` and `Offer`. A relay's view of its neighbour may be arbitrarily old, and then
skips to the latest.

Every state is checked for safety and for recovery. Once messages arrive, the sender must be within what every guard
allows, with nothing left thinned. Once the guards lift their limits, the stream must get all its layers back.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple, TypeAlias

from airfare.protocol.guarding.flow import Block, Flow, Guidance
from airfare.protocol.kernel.hop import UNCUT, PathSource, raise_reservation
from airfare.protocol.old_core.head_end import confirmed
from airfare.protocol.wire import Ask, Limit, Obstacle, Offer, Open, Standing, Terms, Wish

TERMS = Terms("a", "s", "z", None, 0, 0, (1, 2, 3), (0, 0))
RELENTED = Guidance(price=0)
ROUNDS_TO_SETTLE = 30


class Relay(NamedTuple):
    fields: tuple[tuple[str, object], ...]  # of its `Flow`
    offer: Offer | None = None  # the latest
    broken: bool = False  # whether the link on either side of it is down

    @property
    def flow(self) -> Flow:
        """A new copy of the relay's `Flow`."""
        flow = Flow.__new__(Flow)
        vars(flow).update(self.fields)
        return flow


class World(NamedTuple):
    source: PathSource
    offer: Offer | None  # the latest offer that the home has received
    want: int
    rate: int  # the most that the sender may still be sending
    relays: tuple[Relay, ...]  # the last has no link
    events: int  # how many more times a guard, a link or the sender may change its mind


Change: TypeAlias = Callable[[Flow], object]
Moves: TypeAlias = Iterator[tuple[object, World]]


@dataclass(frozen=True)
class Stream:
    hops: int
    layers: int
    events: int
    running: bool  # whether it begins with all its layers, or with none

    @property
    def name(self) -> str:
        state = "running" if self.running else "starting"
        return f"the flows of a {state} stream on {self.hops} hops, {self.layers} layers, {self.events} events"

    def initial(self) -> list[World]:
        path = tuple("abcdefgh"[: self.hops + 1])
        relays = []
        for n, name in enumerate(path):
            flow = Flow(name, path[min(n + 1, self.hops)], Open(0, 0, TERMS, path[:n]), _ask(None, PathSource(), 0))
            flow.downstream, flow.guidance = flow.downstream._replace(route=path[n + 1 :]), RELENTED
            relays.append(Relay(tuple(vars(flow).items())))
        world = World(PathSource(), None, self.layers, 0, tuple(relays), self.events)
        return [_settle(world, air=True) if self.running else world]

    def check(self, world: World) -> None:
        guards = [relay.flow for relay in world.relays[:-1]]
        assert all(world.rate <= flow.hop.reservation for flow in guards), "the sender has passed a reservation"
        _check_recovery(world._replace(events=0), self.layers)

    def moves(self, world: World) -> Moves:
        yield "the home hears", _home_hears(world)
        yield "the sender has had time to slow down", _slowed(world)
        for n in range(self.hops + 1):
            yield ("relay", n, "hears from upstream"), _hear_upstream(world, n)
        for n in range(self.hops):
            yield ("relay", n, "hears from downstream"), _read_downstream(world, n)
            flow = world.relays[n].flow
            for layers in range(flow.hop.reservation + 1, flow.requested + 1):
                yield ("relay", n, "gets air for", layers), _given_air(world, n, layers)
        if world.events:
            yield from self._events(world._replace(events=world.events - 1))

    def _events(self, world: World) -> Moves:
        for want in range(1, self.layers + 1):
            yield ("the sender wants", want), _confirm(world._replace(want=want))
        for n, relay in enumerate(world.relays[:-1]):
            yield ("a link of relay", n, "breaks or mends"), _with_link(world, n, broken=not relay.broken)
            yield ("relay", n, "relents"), _ruled(world, n, RELENTED)
            yield ("relay", n, "preempts"), _ruled(world, n, RELENTED._replace(block=Block(Obstacle.PREEMPTED)), 0)
            for layers in range(1, self.layers):
                yield ("relay", n, "limits it to", layers), _ruled(world, n, RELENTED._replace(limit=Limit(layers)))
                yield ("relay", n, "cuts it to", layers), _ruled(world, n, relay.flow.guidance, layers)


def _ask(offer: Offer | None, source: PathSource, want: int) -> Ask:
    return Ask(0, 0, offer.version if offer else 0, source.ceiling, Wish(Standing.SETTLED, want, sending=True))


def _confirm(world: World) -> World:
    """Runs the home's step. The time is always 0, so the wait for the sender is either pending or over."""
    path = tuple(relay.flow.relay for relay in world.relays)
    source = confirmed(world.source, world.offer, path, world.want, now=0)
    return world._replace(source=source, rate=max(world.rate, source.confirmed))


def _home_hears(world: World) -> World:
    return _confirm(world._replace(offer=world.relays[0].offer))


def _slowed(world: World) -> World:
    return _confirm(world._replace(source=world.source._replace(slowed_by=0), rate=world.source.confirmed))


def _update(world: World, n: int, change: Change) -> World:
    """Changes a flow and steps it, as `Transit.update` does."""
    relay, flow = world.relays[n], world.relays[n].flow
    change(flow)
    cut, thinned = flow.hop.cut, flow.thinned
    flow.step(relay.broken)
    if not flow.is_last_relay:
        assert flow.hop.cut <= cut or world.rate <= cut, "a cut ends before the sender is down to it"
        assert flow.thinned is not None or thinned is None or world.rate <= thinned, "thinning ends too soon"
    after = Relay(tuple(vars(flow).items()), flow.offer(relay.offer) or relay.offer, relay.broken)
    return world._replace(relays=(*world.relays[:n], after, *world.relays[n + 1 :]))


def _hear_upstream(world: World, n: int) -> World:
    ask = world.relays[n - 1].flow.onward_ask(0, 0) if n else _ask(world.offer, world.source, world.want)
    return _update(world, n, lambda flow: setattr(flow, "ask", ask))


def _read_downstream(world: World, n: int) -> World:
    downstream = world.relays[n].flow.downstream._replace(offer=world.relays[n + 1].offer)
    return _update(world, n, lambda flow: setattr(flow, "downstream", downstream))


def _given_air(world: World, n: int, layers: int) -> World:
    return _update(world, n, lambda flow: setattr(flow, "hop", raise_reservation(flow.hop, layers)))


def _ruled(world: World, n: int, guidance: Guidance, cut_to: int = UNCUT) -> World:
    return _update(world, n, lambda flow: flow.apply_ruling(guidance, cut_to))


def _with_link(world: World, n: int, broken: bool) -> World:
    relays = (*world.relays[:n], world.relays[n]._replace(broken=broken), *world.relays[n + 1 :])
    return _update(world._replace(relays=relays), n, lambda flow: None)


@cache
def _check_recovery(world: World, layers: int) -> None:
    settled = _settle(world, air=False)
    for before, after in zip(world.relays[:-1], settled.relays, strict=False):
        guidance = before.flow.guidance
        allowed = 0 if before.broken or guidance.block.obstacle else guidance.limit.layers
        assert settled.rate <= min(allowed, before.flow.hop.cut), "a cut never reaches the sender"
        assert after.flow.forwarded is None, "a stream is left thinned"
    for n in range(len(world.relays) - 1):
        settled = _ruled(_with_link(settled, n, broken=False), n, RELENTED)
    assert _settle(settled._replace(want=layers), air=True).rate == layers, "the stream never gets its layers back"


@cache
def _settle(world: World, air: bool) -> World:
    """Runs with no delay or loss until nothing changes. With `air`, every hop reserves what its flow asks for."""
    last = len(world.relays) - 1
    for _ in range(ROUNDS_TO_SETTLE):
        before = world
        for n in range(last + 1):
            world = _hear_upstream(world, n)
            flow = world.relays[n].flow
            if air and n < last and flow.hop.reservation < flow.requested:
                world = _given_air(world, n, flow.requested)
        for n in reversed(range(last)):
            world = _read_downstream(world, n)
        world = _slowed(_home_hears(world))
        if world == before:
            return world
    raise AssertionError("the path never settles")


def cases(quick: bool) -> list[Stream]:
    if quick:
        return [Stream(hops=2, layers=2, events=1, running=True), Stream(hops=1, layers=2, events=1, running=False)]
    return [
        Stream(hops=2, layers=2, events=2, running=True),
        Stream(hops=2, layers=2, events=1, running=False),
        Stream(hops=3, layers=2, events=1, running=True),
        Stream(hops=1, layers=2, events=3, running=True),
        Stream(hops=1, layers=3, events=2, running=False),
    ]
