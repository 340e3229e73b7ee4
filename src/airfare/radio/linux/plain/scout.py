"""Pings the destinations behind plain routers, and so keeps track of which relay, if any, is next on each route.

Only an echo changes what is believed of a route. Silence does not, so a stream whose next relay has died stays stalled
until a ping has come back from beyond that relay, or from its router.
"""

import contextlib
import math
import os
import random
from collections import deque
from collections.abc import Callable, Iterator, Set
from ipaddress import ip_network
from itertools import chain, takewhile

from msgspec import Struct

from airfare.radio.linux.kernel import INTERNET, Address, Kernel, KernelRoute, Packet, TableEntry
from airfare.radio.linux.machine import Machine
from airfare.radio.linux.plain.greetings import Greetings
from airfare.radio.linux.plain.pings import NONCE_BYTES, Asker, Echo, Echoer, Pinger
from airfare.radio.linux.plain.stamps import Stamper
from airfare.radio.linux.plain.targets import SILENT_S, Target
from airfare.radio.linux.prefixes import MeshPrefixes

MAX_TARGETS = 16_384
FORGET_S = 90.0  # It is longer than `Routing` keeps a verdict that no stream needs.
LOST_S = 3.0  # after which a ping counts as lost
LATEST_ECHO_S = 20.0  # Its echo still counts until then, since a deep fade can leave a queue of many seconds.
RESTART_S = 10.0  # A silent relay keeps its routes for this long, so that its restart moves no stream.
RECHECK_S, URGENT_RECHECK_S = 1.0, 0.2  # between pings to one target, and to one that is new or has missed one
RECHECKS, URGENT_RECHECKS = 4, 16  # in one tick
UNSURE_S = 1.0  # for which a target is new
PAUSE_S = 2.5  # Linux reports a missing route only to a sender that has spared it for 2 s.
SEARCH_S = 5.0  # between looks for a relay that a target's pings pass
TRIALS = 2  # in a row that bring no error, after which a mute target is taken to have a route again
TRY_S = 4.0  # for which streams to unreachable viewers may send, between two pauses. They use up errors too.
MOST_ASKED = 64  # targets behind one router, after a pause
LEAST_ECHOES = 2  # from a relay, to show that a route has left it. One may just be the first that a firewall lets by
ABSENT_S = 7.0  # for which a router's word stands that it cannot find a host
MOST_QUESTIONS = 1024  # that may yet be answered so
HELD_S = 0.1  # by which that word must follow the echo of a later ping. A firewall's rejection comes before it.
HOUSEHOLD_BITS = {4: 24, 6: 64}


class _Ping(Struct, frozen=True):
    target: Target
    to: Address
    sent_at: float


class Doubts(Struct, frozen=True):
    """What speaks against the viewers in tails."""

    silent: Set[Address] = frozenset()  # They have stopped answering pings.
    absent: Set[Address] = frozenset()  # Their routers cannot find them.
    unreachable: Set[Address] = frozenset()  # A router has no route to them, or a firewall says so.
    is_time_to_try: bool = False


class Scout:
    def __init__(self, kernel: Kernel, pinger: Pinger, greetings: Greetings, prefixes: MeshPrefixes) -> None:
        self.machine = Machine()
        self.routers: dict[KernelRoute, Target] = {}  # the next routers, at which no relay is heard
        self.destinations: dict[tuple[KernelRoute, Address], Target] = {}
        self.passes_relays: Callable[[Address], bool] = lambda _: False  # whether streams to an address do
        self.on_passed_relay: Callable[[float, Address], object] = lambda *_: None
        self._searches: deque[bytes] = deque(maxlen=MOST_ASKED)  # the nonces of the pings that look for such relays
        self.moves = 0  # counts the routes that have come to lead elsewhere
        self.has_streams_to_try = False
        self._kernel, self._pinger, self._greetings = kernel, pinger, greetings
        self._prefixes, self.stamper = prefixes, Stamper()
        self._asker = Asker()  # It asks about a target that is new, or has stopped answering.
        self._questions: dict[bytes, _Ping] = {}  # by nonce, oldest first
        self._echoed: deque[tuple[float, _Ping]] = deque()  # the latest echoed pings, and when `HELD_S` ends for each
        self._absent_at: dict[Address, float] = {}  # when a router last could not find each
        self._cut_off: set[Target] = set()
        self._paused: dict[KernelRoute, list[Target]] = {}  # Its silent targets get no pings, and then these are first.
        self._asked: list[list[Target]] = []  # the same, once the pause has ended
        self._pause_turned_at = self._pause_turns_at = self._tries_end_at = -math.inf
        self._out: dict[bytes, _Ping] = {}  # by nonce, oldest first
        self._unjudged: deque[tuple[float, bytes]] = deque()  # when each of the latest counts as lost
        self._new: deque[Target] = deque()
        self._unchecked: list[Target] = []

    def router(self, now: float, way: KernelRoute) -> Target | None:
        """None for a way that has no gateway."""
        if way.gateway is None:
            return None
        if way not in self.routers:
            self.routers[way] = self._add(now, way, way.gateway, way.gateway)
        self.routers[way].needed_at = now
        return self.routers[way]

    def destination(self, now: float, way: KernelRoute, entry: TableEntry, to: Address) -> Target | None:
        """None if it may not be pinged."""
        if (way, to) not in self.destinations:
            if len(self.destinations) >= MAX_TARGETS or not self._stays_in_mesh(way, to):
                return None
            subnet = ip_network((to, max(HOUSEHOLD_BITS[to.version], entry.prefix.prefixlen)), strict=False)
            its_router = subnet[1] if way.gateway and subnet.num_addresses > 2 else to
            self.destinations[way, to] = target = self._add(now, way, to, its_router)
            siblings = (each for each in self._cut_off if (each.way, each.its_router) == (way, its_router))
            target.trials_left = max((each.trials_left for each in siblings), default=0)
        self.destinations[way, to].needed_at = now
        return self.destinations[way, to]

    def forget_unneeded(self, now: float) -> None:
        self.routers = {key: each for key, each in self.routers.items() if now - each.needed_at < FORGET_S}
        for key in [key for key, each in self.destinations.items() if now - each.needed_at >= FORGET_S]:
            self._cut_off.discard(self.destinations.pop(key))

    def ping(self, now: float, target: Target) -> None:
        is_first = target.pinged_at == -math.inf and target.address != target.way.gateway
        asks_why = is_first or (target.is_overdue and target.unreachable_at < target.heard_at)
        if target.relay and target.relays_echoes >= LEAST_ECHOES and target.is_silent(now):
            target.unreachable_at, target.stand_in = now, target.its_router
        if target.is_cut_off(now) != (target in self._cut_off):
            self._cut_off ^= {target}
            self.moves += 1
        is_paused = target.way in self._paused and target.answers_no_ping(now) and target.address != target.way.gateway
        if not is_paused:
            self._send(now, target, target.ping(now), asks_why=asks_why)

    def search(self, way: KernelRoute, to: Address) -> None:
        """Sends one ping, which the first relay on the way answers."""
        if self._stays_in_mesh(way, to):
            self._search(way, to)

    def _search(self, way: KernelRoute, to: Address) -> None:
        self._searches.append(os.urandom(NONCE_BYTES))
        self._pinger.send(way.interface, to, self._searches[-1])

    def _send(self, now: float, target: Target, to: Address, *, asks_why: bool) -> None:
        nonce = os.urandom(NONCE_BYTES)
        if to == target.way.gateway or self._stays_in_mesh(target.way, to):
            self._unjudged.append((now + LOST_S, nonce))
            passes = self.passes_relays(target.address) and target.address != target.way.gateway
            # First, as routers send few errors. It asks about the address itself, since a stand-in may just be off.
            if asks_why and (to == target.address or self._stays_in_mesh(target.way, target.address)):
                sent_at = self._asker.send(target.way.interface, target.address, nonce)
                self._questions[nonce] = _Ping(target, target.address, sent_at or now)
                if len(self._questions) > MOST_QUESTIONS:
                    del self._questions[next(iter(self._questions))]
            if passes and now >= target.searched_at + SEARCH_S:
                target.searched_at = now
                self._search(target.way, to)
            if target.link and to == target.usual_address and target.answers(now):
                self._ask_the_time(target, target.relay or to)
            sent_at = self._pinger.send(target.way.interface, to, nonce, passes_relays=passes)
            self._out[nonce] = _Ping(target, to, sent_at or now)  # A busy relay may have waited since `now`.
        elif to == target.address and (target.way, to) in self.destinations:  # Its route has changed.
            self._cut_off.discard(self.destinations.pop((target.way, to)))
            self.moves += 1
        elif relay := self._greetings.relay_at(to):  # It cannot be pinged by this way, so its greetings must do.
            target.relays_echoes += relay.proven_at > target.heard_at + SILENT_S

    def _ask_the_time(self, target: Target, echoer: Address) -> None:
        """It goes just before a ping, so that its answer is there when the echo is read."""
        if echoer == target.usual_address or self._stays_in_mesh(target.way, echoer):
            self.stamper.ask(target.way.interface, echoer, target.way_back)

    def due(self, now: float) -> list[Target]:
        """The targets to ping in this tick, besides those that measure a queue. Their number is bounded."""
        due = [each for each in self.routers.values() if now - each.pinged_at >= _gap_s(now, each)]
        while self._new and now - self._new[0].unsure_since >= UNSURE_S:
            self._new.popleft()
        unanswered = [each for each in self._new if each.is_overdue and now - each.pinged_at >= URGENT_RECHECK_S]
        self._unchecked = self._unchecked or list(self.destinations.values())
        in_turn = [self._unchecked.pop() for _ in self._unchecked[:RECHECKS]]
        due += [each for each in in_turn if now - each.pinged_at >= RECHECK_S]
        return list({*due, *unanswered[:URGENT_RECHECKS]})

    def read_errors(self, now: float) -> None:
        for nonce, has_no_route in self._asker.unreachable():
            question = self._questions.pop(nonce, None)
            if question and not has_no_route and question.sent_at <= question.target.passed_at:
                self._absent_at[question.to] = now
            if (ping := self._out.get(nonce)) and (has_no_route or not ping.target.is_mute):
                ping.target.unreachable_at, ping.target.trials_left = now, TRIALS * has_no_route
        while self._echoed and now >= self._echoed[0][0]:  # After the errors, which may have lain unread.
            _, echoed = self._echoed.popleft()
            echoed.target.passed_at = max(echoed.target.passed_at, echoed.sent_at)
        if now >= self._pause_turns_at:
            self._judge_trials(asked_at=self._pause_turned_at)
            self._pause_turned_at, self._pause_turns_at = now, now + PAUSE_S
            self._settle_doubts(now)
            if self.has_streams_to_try and not self._paused and now >= self._tries_end_at + PAUSE_S:
                self._tries_end_at, self._pause_turns_at = now + TRY_S, now + 2 * PAUSE_S

    def doubts(self, now: float) -> Doubts:
        targets = self.destinations.values()
        silent = {each.address for each in targets if each.is_in_doubt(now)}
        unreachable = {each.address for each in targets if each.relay is None and each.is_cut_off(now)}
        return Doubts(silent, self.absent(now), unreachable, now < self._tries_end_at)

    def absent(self, now: float) -> set[Address]:
        """The hosts that do not answer their routers' ARP or neighbour discovery, although a stand-in answers us.

        A router holds a packet while it looks for the host, whereas a firewall rejects one at once.
        """
        self._absent_at = {address: at for address, at in self._absent_at.items() if now - at < ABSENT_S}
        return set(self._absent_at)

    def take_losses(self, now: float) -> Iterator[Target]:
        """Yields a target for each ping that it has missed, although it answers others."""
        while self._unjudged and now >= self._unjudged[0][0]:
            ping = self._out.get(self._unjudged.popleft()[1])
            if ping and ping.to == ping.target.usual_address and ping.target.heard_at > ping.sent_at:
                yield ping.target
        with contextlib.suppress(StopIteration):
            while now - self._out[nonce := next(iter(self._out))].sent_at >= LATEST_ECHO_S:
                del self._out[nonce]

    def hear(self, now: float, echo: Echo) -> tuple[Target, float] | None:
        """Returns the echo's target and when its ping was sent, if it counts."""
        if echo.echoer is Echoer.FAR_RELAY and echo.nonce in self._searches:
            self.on_passed_relay(now, echo.source)
        if (ping := self._out.pop(echo.nonce, None)) is None:
            return None
        target, relay = ping.target, None if echo.echoer is Echoer.DESTINATION else echo.source
        self._absent_at.pop(ping.to, None)
        if router := self.routers.get(target.way):
            router.hear(now, router.address)
        if relay and ping.to != target.address:
            target.relays_echoes += 1
            return None
        self._echoed.append((now + HELD_S, ping))
        if not target.hear(now, ping.to):
            return None
        if (echo.echoer, relay) == (target.echoer, target.relay):
            target.contested_since = math.inf
        elif self._may_move(now, target):
            self.moves += relay != target.relay
            target.echoer, target.relay, target.stand_in = echo.echoer, relay, relay or target.stand_in
            target.unsure_since, target.contested_since = now, math.inf
            target.forget_baseline()
        else:
            return None
        return target, ping.sent_at

    def note_presence(self, now: float, router: Target, found_at: float) -> None:
        """While a router was gone, our own kernel called all behind it unreachable. No echo may come to undo that."""
        was_silent, router.present_at = router.is_silent(now), max(router.present_at, found_at)
        if was_silent and not router.is_silent(now):
            for each in self.destinations.values():
                if each.way == router.way:
                    each.unreachable_at = -math.inf

    def _settle_doubts(self, now: float) -> None:
        """Ends the pauses, or begins new ones. Errors are scarce, so one counts for all that fell silent together."""
        paused, self._paused = self._paused, {}
        self._asked = list(paused.values())
        for target in chain(*self._asked):
            self._send(now, target, target.usual_address, asks_why=True)
        latest = {each.way: each for each in sorted(self._cut_off, key=lambda each: each.unreachable_at)}
        doubted = [] if paused else [each for each in self.destinations.values() if each.is_in_doubt(now)]
        for target in random.sample(doubted, len(doubted)):
            if (other := latest.get(target.way)) and other.is_cut_off(now) and target.fell_silent_with(other):
                target.unreachable_at = other.unreachable_at
            elif not self.routers.get(target.way, target).answers_no_ping(now):
                self._paused[target.way] = [target]
        mute = (
            []
            if paused
            else [each for each in self.destinations.values() if each.is_mute and each.answers_no_ping(now)]
        )
        for target in random.sample(mute, len(mute)):
            is_open = not self.routers.get(target.way, target).answers_no_ping(now)
            if is_open and len(waiting := self._paused.setdefault(target.way, [])) < MOST_ASKED:
                waiting.append(target)
        for waiting in self._paused.values():  # The first few use up a router's errors, so they take turns.
            waiting.sort(key=lambda each: (each.is_mute, each.unreachable_at))

    def _judge_trials(self, asked_at: float) -> None:
        """No echo will show that a mute target has a route again. A router that had an error to spare does."""
        for targets in self._asked:
            for target in takewhile(lambda each: each.unreachable_at < asked_at, targets):
                target.trials_left = max(target.trials_left - 1, 0)

    def _may_move(self, now: float, target: Target) -> bool:
        """Whether the relay that used to echo is gone, or has shown since that it runs and so is off the route."""
        target.contested_since = min(target.contested_since, now)
        old = self._greetings.relay_at(target.relay) if target.relay else None
        return old is None or old.proven_at >= target.contested_since or now - old.proven_at >= RESTART_S

    def _add(self, now: float, way: KernelRoute, address: Address, its_router: Address) -> Target:
        self._new.append(target := Target(way, address, its_router, its_router, now, now))
        self.ping(now, target)
        return target

    def _stays_in_mesh(self, way: KernelRoute, to: Address) -> bool:
        """A default route may lead to the internet, and so may a public prefix that is routed the same way.

        Under some rules, our own packets would not take the stream's way at all.
        """
        entry, nexthops = self._kernel.entry(Packet(to)), self.machine.nexthops
        if entry is None or entry.is_default or way not in entry.all_ways(nexthops):
            return False
        if not to.is_global or self._prefixes.is_configured(to):
            return True
        outward = self._kernel.entry(Packet(INTERNET[to.version]))
        return outward is None or way not in outward.all_ways(nexthops)


def _gap_s(now: float, router: Target) -> float:
    return URGENT_RECHECK_S if router.is_overdue and not router.answers_no_ping(now) else RECHECK_S / 2
