"""Presents the routes through plain routers as links: a gap as a neighbour's, and a tail as one that has no far end."""

import asyncio
import logging
import math
import random
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from airfare.model.gate import Fade, GateReport
from airfare.model.households import Households
from airfare.model.status import PlainLinkStatus, RadioStatus
from airfare.model.stream import DeadEnd
from airfare.model.tree import StatedLink
from airfare.protocol.ports import Crossing, Link, LinkUse
from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.forwarding import parse_address
from airfare.radio.linux.interface import Inlet, Interface, PlainRouter
from airfare.radio.linux.kernel import Address, Kernel, KernelRoute, Packet, TableEntry
from airfare.radio.linux.machine import Machine
from airfare.radio.linux.netlink import ROUTE
from airfare.radio.linux.plain.fades import FarFades
from airfare.radio.linux.plain.gaps import Gaps
from airfare.radio.linux.plain.link import FenceOrder, PlainLink, SentBytes
from airfare.radio.linux.plain.pings import Echoer, Interceptor, Pinger
from airfare.radio.linux.plain.rooms import Rooms
from airfare.radio.linux.plain.scout import FORGET_S, UNSURE_S, Doubts, Scout
from airfare.radio.linux.plain.stated import StatedTails
from airfare.radio.linux.plain.targets import Target
from airfare.radio.linux.prefixes import MeshPrefixes
from airfare.radio.linux.presence import probe
from airfare.radio.linux.selectors import middle
from airfare.radio.neighbourhood import TICK_S

log = logging.getLogger(__name__)

SILENCE_S = 0.5  # without an echo, after which a new destination is taken to be behind a tail
BUSY_S = 20.0  # for which a destination counts as busy after its stream or its traffic has ended, since players pause
CHORES_S = 1.0
NEWCOMER_S = 3.0  # within which a start is among the crossings, if it is admitted
TAKEN_OVER_S = 2 * CHORES_S
PROBE_S = 0.25  # between ARP requests to a router that has stopped answering pings
NEW_BUSY = 128  # the most destinations that are looked up each second because of their traffic
MEASURED_AT_ONCE = 24  # links in one tick
MAX_IDLE_TAILS = 16


class PlainFences(Protocol):
    def order(self, orders: Mapping[str, FenceOrder]) -> None:
        """By link."""

    async def sent_bytes(self) -> Mapping[str, SentBytes]:
        """What has been sent toward each link that has an order, since the last call."""

    async def busy_addresses(self) -> Sequence[Address]:
        """The destinations that have drawn much in the last few seconds, while there are any orders."""


class PlainLinks:
    def __init__(
        self,
        interfaces: Sequence[Interface],
        kernel: Kernel,
        gaps: Gaps,
        prefixes: MeshPrefixes,
        on_news: Callable[[], None],
        *,
        shapes: bool,
    ) -> None:
        """`on_news` is called when a route may have come to lead elsewhere."""
        self.crossings: Sequence[Crossing] = ()  # The radio keeps these two up to date.
        self.uses: Mapping[str, LinkUse] = {}
        self.gated_kbps: Mapping[str, int | None] = {}  # A gate learns and shapes these links, so they need no fence.
        self.rooms_kbps: Mapping[str, float] = {}  # that are booked
        self.gates_report, self._rooms, self._far_fades = GateReport(), Rooms(), FarFades()
        self.has_gate = False
        self._gaps, self._pinger, self._interceptor = gaps, Pinger(), Interceptor()
        self.exits: dict[str, Interface] = {}  # of the links in the last survey
        self._measured: set[str] = set()  # those of them whose first hops had their figures, if they have any
        self._interfaces, self._kernel, self._on_news = interfaces, kernel, on_news
        self._scout = Scout(kernel, self._pinger, gaps.greetings, prefixes)
        self._scout.passes_relays, self._scout.on_passed_relay = self._has_a_stated_figure, self._greet_if_new
        self._shapes = shapes
        self._links: dict[str, PlainLink] = {}  # those that are stated, or have been asked for lately
        self._open_ways: set[KernelRoute] = set()  # those whose routers answer, and run no relay
        self._tailed_ways: set[KernelRoute] = set()  # those behind which pings have met destinations, and no relay
        self._moves = 0
        self._drawing: set[Address] = set()  # the destinations that have just drawn much
        self._needed, self._ticked, self._doubted = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._stated = StatedTails(Households())

    def configure(self, households: Households) -> None:
        if any(each.settings.rivals for each in self._interfaces) and not self._gaps.greetings.relays:
            self._needed.set()  # A reload may have named the first.
        if households is self._stated.households:
            return
        before, self._stated = self._stated, StatedTails(households)
        if not (before.links or self._stated.links):
            return
        for name in (before.links.keys() - self._stated.links.keys()) & self._links.keys():
            self._links[name].asked_at = -math.inf
        for name in {*self._links, *self._stated.fenced}:
            self._link(name).configure(self._stated.settings(name))
        self._needed.set()
        self._on_news()

    def note_machine(self, machine: Machine) -> None:
        self._scout.machine = machine
        self._gaps.note_machine(machine)
        names = {each: device.name for each, device in zip(self._interfaces, machine.devices, strict=True) if device}
        self._interceptor.addresses = {
            (names[each], v): address for (each, v), address in self._gaps.own_addresses.items()
        }

    def readers(self) -> dict[socket.socket, Callable[[], None]]:
        return {each: partial(self._hear_echoes, version) for version, each in self._pinger.sockets.items()}

    def next_hop(self, way: KernelRoute, entry: TableEntry, to: Address, heeds_routers: bool = True) -> str | DeadEnd:
        """The link for packets whose next router is no neighbour. A stream may have better evidence than routers'."""
        if not self._pinger.sockets:
            return DeadEnd.NO_RELAY
        now = time.monotonic()
        self._needed.set()
        router = self._scout.router(now, way)
        if (target := self._scout.destination(now, way, entry, to) or router) is None:
            return DeadEnd.NO_RELAY
        if target.is_cut_off(now) and (heeds_routers or target.relay or target is router):
            return DeadEnd.NO_ROUTE
        before, target.link = target.link, self._link_to(now, target, to)
        if target.link:
            link = self._link(target.link)
            if self._leaves_elsewhere(now, target.link, way):
                return DeadEnd.MULTIPATH
            link.way = way if target.link in self._stated.links else self._first_way(way, to)
            link.asked_at, link.is_tail = now, target.link != self._far_relay(target)
            if target.link != before:
                link.welcome(str(to))
                link.newcomer = to, now
            if target.link in self._measured and not link.is_stale:
                return target.link
        return DeadEnd.LOOKING if target.link or now < target.unsure_since + UNSURE_S else DeadEnd.NO_RELAY

    def _leaves_elsewhere(self, now: float, name: str, way: KernelRoute) -> bool:
        """Whether a gap's streams still leave by another interface. A link has only one first hop."""
        old = self._links[name]
        if old.is_tail or old.way is None or old.way.interface == way.interface:
            return False
        viewers = {parse_address(each.to) for each in self.crossings if each.next_hop == name}
        if old.newcomer and now < old.newcomer[1] + NEWCOMER_S:
            viewers.add(old.newcomer[0])
        routes = map(self._kernel.route, filter(None, viewers))
        return any(route and route.interface == old.way.interface for route in routes)

    def lacks_figure(self, link: str, interface: Interface | None) -> bool:
        """A learned limit is no figure, since it comes only after an overload, and is lifted when that ends."""
        if interface is None or link in interface.neighbours or any(each.mbps for each in self._stated.way(link)):
            return False
        return interface.first_hop_kbps(link) is None

    def survey(self, now: float, idle_ways: Collection[KernelRoute]) -> dict[str, Link]:
        """Returns the gaps that are up, the tails that have been asked for lately, and any along `idle_ways`."""
        far = self._gaps.neighbours()
        if not self.gates_report.links:  # A gate has this done at each of its reports.
            self.exchange_fades(now)
        idle = self._idle_tails(now, idle_ways) if idle_ways and not far else {}
        asked = {name: each.way for name, each in self._links.items() if each.way and self._is_wanted(now, name)}
        ways = idle | {name: way for name, way in asked.items() if name in far or self._links[name].is_tail}
        exits = {name: interface for name, way in ways.items() if (interface := self._interface(way))}
        self._note_exits({name: interface for name, (_, interface) in far.items()} | exits)
        for interface in self._interfaces:
            own = {name: way for name, way in ways.items() if way.interface == interface.index}
            interface.note_plain_routers({name: PlainRouter(self._router_name(way), way) for name, way in own.items()})
            interface.far_relays = {
                name: relay.says for name, (relay, _) in far.items() if self.exits[name] is interface
            }
        links, self._measured = {}, {name for name, each in self.exits.items() if not each.awaits_figure(name)}
        for name, interface in self.exits.items():
            link = interface.first_hop(name, is_shaped=self._shapes)
            if name not in far and (router := self._scout.routers.get(ways[name])) and router.is_silent(now):
                link = replace(link, kbps=0)
            if plain := self._links.get(name):
                link, plain.is_stale = replace(link, limit_kbps=plain.limit_kbps, brake_kbps=plain.brake_kbps), False
            if self._is_gated(name):
                link = replace(link, limit_kbps=self.gated_kbps[self._stated.name_of(name)], brake_kbps=None)
            links[name] = replace(link, is_gap=name in far, is_tail=name not in far)
        links = self._stated.with_shared_limits(links, self.gated_kbps, self.uses, self.rooms_kbps)
        exits_of = {tail: each.settings.name for tail, each in self.exits.items()}
        crossed = [each.next_hop for each in self.crossings]
        return self._rooms.leave(now, self._stated, self.gates_report, links, exits_of, crossed)

    def exchange_fades(self, now: float) -> dict[str, Fade]:
        """Tells the neighbours of the stated links that have faded. Returns those that relays beyond have told of."""
        relays = (each.says for each in self._gaps.greetings.relays.values())
        self._far_fades.hear(now, self._stated, [*relays, *(says for each in self._interfaces for says in each.heard)])
        fences = {self._stated.name_of(tail): each.status(is_tail=True) for tail, each in self._links.items()}
        fenced = {name: Fade(round(each.limit_kbps or 1)) for name, each in fences.items() if each.is_learned}
        page = self._far_fades.page(now, fenced | self.gates_report.own_fades())
        for interface in self._interfaces:
            interface.fades = page
        return self._far_fades.known

    def look_for_a_towers_relay(self) -> None:
        """At one tower, in turn. Only streams would otherwise lead to it."""
        (towers := self._stated.towers).rotate()
        if towers and not self._passes_a_relay(self._stated.way(towers[0][0].tail)):
            way = self._kernel.route(towers[0][1])
            if way and self._interface(way):
                self._scout.search(way, towers[0][1])

    def doubts(self, now: float) -> Doubts:
        return self._scout.doubts(now)

    def ask_for_tries(self, are_wanted: bool) -> None:
        self._scout.has_streams_to_try = are_wanted

    def inlets(self) -> list[Inlet]:
        """Plain routers pass on whatever their households have marked, so none of these is trusted."""
        return [
            Inlet(name, each.settings.name, b"", is_trusted=False, is_plain=True) for name, each in self.exits.items()
        ]

    def status(self, now: float) -> RadioStatus:
        fenced = {name for name, each in self._links.items() if each.limit_kbps and self._needs_a_fence(each)}
        names, relays = sorted({*self.exits, *(fenced if self._shapes else ())}), self._gaps.greetings.relays
        links = [replace(self._status_of(n, n not in relays), is_only_fenced=n not in self.exits) for n in names]
        for gated in (each for each in self.gates_report.links if each.is_stated and each.down.is_learned):
            if (tail := StatedLink(gated.name).tail) not in (*names, *relays) and not self.gates_report.observes:
                links.append(PlainLinkStatus(tail, True, gated.down.capacity_kbps, True, is_only_fenced=True))
        targets = (each for each in self._scout.destinations.values() if now >= each.unsure_since + UNSURE_S)
        far = (each for each in targets if each.echoer is Echoer.FAR_RELAY and each.answers(now))
        unheard = sorted({str(each.relay) for each in far if not self._far_relay(each)})
        routers = (each for each in self._scout.routers.values() if not self._is_a_neighbour(each))
        silent = sorted(str(each.address) for each in routers if each.is_silent(now))
        return RadioStatus(
            plain_links=tuple(links),
            silent_routers=tuple(silent),
            unheard_relays=tuple(unheard),
            may_ping=bool(self._pinger.sockets),
        )

    def _status_of(self, name: str, is_tail: bool) -> PlainLinkStatus:
        link = self._link(name)
        if not self._is_gated(name):
            return link.status(is_tail)
        kbps = self.gated_kbps[self._stated.name_of(name)]
        return PlainLinkStatus(name, is_tail, kbps, kbps is not None and kbps + 1 < link.autorate.stated_kbps)

    def hear_greeting(self, source: Address, payload: bytes) -> None:
        """Raises BadFrame."""
        if self._gaps.hear(time.monotonic(), source, payload):
            self._needed.set()
            self._on_news()

    async def run(self, fences: PlainFences | None) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._gaps.saved.keep_saved())
            tasks.create_task(self._gaps.by_default_route.keep_saved())
            if self._shapes:
                tasks.create_task(self._interceptor.run())
                tasks.create_task(self._keep_probing())
            if fences:
                self._scout.stamper.open()
                learning = tasks.create_task(self._keep_learning(fences))
                learning.add_done_callback(lambda _: self._scout.stamper.close())
            await self._keep_looking()

    def _hear_echoes(self, version: int) -> None:
        self._scout.stamper.read()
        for echo in self._pinger.echoes(version):
            now = time.monotonic()
            if heard := self._scout.hear(now, echo):
                target, sent_at = heard
                if target.relay and target.echoer is Echoer.FAR_RELAY and not self._far_relay(target):
                    self._gaps.greet(now, target.relay)
                panel = self._links[target.link].panel if target.link in self._links else None
                delay_s = panel.delay_s(now) if panel and panel.is_fresh(now) else None
                wait_s = target.wait_s(now, max(now - echo.unread_s - sent_at, 0), delay_s)
                if panel and now - target.busy_at < BUSY_S:
                    panel.note_echo(now, target, sent_at, wait_s)

    async def _keep_looking(self) -> None:
        chores_at = -math.inf
        while True:
            if (now := time.monotonic()) >= chores_at:
                chores_at = now + CHORES_S - TICK_S
                self._do_chores(now)
            self._ping()
            self._ticked.set()
            await self._rest()

    async def _keep_learning(self, fences: PlainFences) -> None:
        """It has a task to itself, since a reading can wait for the kernel's lock, and greetings and pings must not."""
        listed_at = -math.inf
        while await self._ticked.wait():
            self._ticked.clear()
            sent, now = await fences.sent_bytes(), time.monotonic()
            for name, link in self._links.items():
                if self._is_gated(name):
                    link.autorate.forget()
                else:
                    link.learn(now, sent.get(name, SentBytes()), self.uses.get(name))
            wanted = (name for name, each in self._links.items() if self._needs_a_fence(each))
            mtu = max((each.mtu for each in self._scout.machine.devices if each), default=0)
            orders = {name: replace(self._links[name].order, mtu=mtu) for name in wanted}
            if self.has_gate:  # Households are free while their gate is down, so these links are only counted.
                orders = {name: replace(order, kbps=math.inf) for name, order in orders.items()}
            fences.order(orders)
            if now >= listed_at + CHORES_S / 2:
                listed_at, self._drawing = now, set(await fences.busy_addresses())

    def _is_wanted(self, now: float, link: str) -> bool:
        """A tail that a relay has taken over would go on holding a part of the limits before that relay."""
        is_taken_over = self._passes_a_relay(self._stated.way(link)[:-1])
        return now - self._links[link].asked_at < (TAKEN_OVER_S if is_taken_over else FORGET_S)

    def _passes_a_relay(self, way: Sequence[StatedLink]) -> bool:
        return any(self._is_a_relays(each.tail) for each in way)

    def _is_gated(self, link: str) -> bool:
        return self._stated.name_of(link) in self.gated_kbps

    def _needs_a_fence(self, link: PlainLink) -> bool:
        """Once its first router runs a relay again, what was learned of it must hold nobody back."""
        router = self._scout.routers.get(link.way) if link.way else None
        is_replaced = router and self._is_a_neighbour(router)
        if self._is_gated(link.settings.name):
            return False
        return bool(link.settings.prefixes or (link.panel.members and not is_replaced))

    async def _keep_probing(self) -> None:
        """A router that drops only pings still carries its tail. The neighbour table too can wait for the lock."""
        channel = Channel(ROUTE)
        while await self._doubted.wait():
            while routers := [each for each in self._scout.routers.values() if each.may_drop_pings]:
                for each in routers:
                    found_at = await channel.read(partial(probe, each.way.interface, each.address))
                    self._scout.note_presence(time.monotonic(), each, found_at)
                await asyncio.sleep(PROBE_S)
            self._doubted.clear()

    async def _rest(self) -> None:
        """A relay whose routes meet no plain router sleeps here for good."""
        await asyncio.sleep(TICK_S)
        now, routers = time.monotonic(), self._scout.routers.values()
        if not (self._scout.destinations or any(each.is_overdue and not each.answers_no_ping(now) for each in routers)):
            self._needed.clear()
            timer = asyncio.get_running_loop().call_later(CHORES_S - TICK_S, self._needed.set)
            if self._gaps.is_idle and not self._scout.routers:
                timer.cancel()
            await self._needed.wait()
            timer.cancel()

    def _idle_tails(self, now: float, ways: Collection[KernelRoute]) -> dict[str, KernelRoute]:
        """Those through the routers that answer. Where a route has no router, as in a tunnel, a tail must be stated."""
        routed = sorted((each for each in ways if each.gateway and self._interface(each)), key=str)[:MAX_IDLE_TAILS]
        if not self._scout.routers.keys() >= set(routed):
            self._needed.set()
        tails = {
            self._router_name(way): way for way in routed if self._scout.router(now, way) and way in self._open_ways
        }
        for name in self._stated.fenced:
            way = None if tails else self._kernel.route(middle(self._stated.links[name].networks[0]))
            if way and not way.gateway:
                tails[name] = way
        return tails

    def _note_exits(self, exits: dict[str, Interface]) -> None:
        for name in exits.keys() ^ self.exits.keys():
            log.info("the link '%s' through plain routers is %s", name, "ready" if name in exits else "gone")
        if exits != self.exits:
            self.exits = exits
            self._on_news()

    def _far_relay(self, target: Target) -> str | None:
        return self._gaps.neighbour_at(target.relay) if target.relay and target.echoer is Echoer.FAR_RELAY else None

    def _link_to(self, now: float, target: Target, to: Address) -> str | None:
        """A gateway alone need not wait for each new viewer's echo. Should that show a relay, the stream moves.

        A relay behind a tail with a stated figure is passed over, since a gap to it would be outside that figure.
        """
        way = self._stated.way_to(to)
        stated = way[-1].tail if way and not self._is_a_relays(way[-1].tail) else None
        if target.relay and not self._has_a_stated_figure(to):
            return self._far_relay(target)
        has_waited = target.echoer is not None or now >= target.unsure_since + SILENCE_S
        is_open = _is_open(now, self._scout.routers.get(target.way, target))
        if not (is_open and (has_waited or (target.way in self._tailed_ways and not self._passes_a_relay(way)))):
            return None
        return stated or self._router_name(self._first_way(target.way, to))

    def _first_way(self, way: KernelRoute, to: Address) -> KernelRoute:
        interface = self._interface(way)
        return interface.first_way(way, to) if interface else way

    def _has_a_stated_figure(self, to: Address) -> bool:
        """A relay that has the name of a link on the way takes over all that lies beyond that link."""
        way = self._stated.way_to(to)
        return any(each.mbps for each in way) and not self._passes_a_relay(way)

    def _greet_if_new(self, now: float, relay: Address) -> None:
        """The stated link may bear that relay's name, and is then a gap."""
        if not self._gaps.neighbour_at(relay):
            self._gaps.greet(now, relay)

    def _is_a_relays(self, name: str) -> bool:
        return name in self._gaps.greetings.relays or any(name in each.neighbours for each in self._interfaces)

    def _is_a_neighbour(self, router: Target) -> bool:
        """A relay pings all its next routers until it hears a neighbour, and goes on for `FORGET_S`."""
        interface = self._interface(router.way)
        return bool(interface and interface.neighbour_at(router.address))

    def _router_name(self, way: KernelRoute) -> str:
        interface = self._interface(way)
        device = interface.settings.name if interface else way.interface
        return f"via {way.gateway} on {device}" if way.gateway else f"via {device}"

    def _interface(self, way: KernelRoute) -> Interface | None:
        return next((each for each in self._interfaces if each.index == way.interface), None)

    def _link(self, name: str) -> PlainLink:
        if name not in self._links:
            self._links[name] = PlainLink(name)
            self._links[name].configure(self._stated.settings(name))
        return self._links[name]

    def _ping(self) -> None:
        now, scout = time.monotonic(), self._scout
        scout.read_errors(now)
        for target in scout.take_losses(now):
            if target.link in self._links:
                self._links[target.link].panel.note_loss()
        panels = [each.panel for each in self._links.values() if each.panel.members]
        panels = random.sample(panels, min(len(panels), MEASURED_AT_ONCE))
        for target in {*scout.due(now), *(target for panel in panels for target in panel.next_to_ping())}:
            scout.ping(time.monotonic(), target)
        if any(each.may_drop_pings for each in scout.routers.values()):
            self._doubted.set()
        open_ways = {way for way, router in scout.routers.items() if _is_open(now, router)}
        if (open_ways, scout.moves) != (self._open_ways, self._moves):
            self._open_ways, self._moves = open_ways, scout.moves
            self._on_news()

    def _do_chores(self, now: float) -> None:
        scout = self._scout
        self._gaps.greet_all(now, {each.relay for each in scout.destinations.values() if each.relay})
        self._note_busy(now, self._drawing)
        scout.forget_unneeded(now)
        busy: defaultdict[str | None, list[Target]] = defaultdict(list)
        echoers = set()
        for target in scout.destinations.values():
            echoers.add((target.way, target.echoer))
            if now - target.busy_at < BUSY_S:
                busy[target.link].append(target)
        self._tailed_ways = {way for way, echoer in echoers if echoer is Echoer.DESTINATION}
        self._tailed_ways -= {way for way, echoer in echoers if echoer}
        for name, link in list(self._links.items()):
            link.seat(now, busy[name])
            if now - link.asked_at >= FORGET_S and name not in self._stated.fenced:
                del self._links[name]

    def _note_busy(self, now: float, drawing: set[Address]) -> None:
        """A destination that draws much joins the link that its packets take, but only a stream brings a link about."""
        scout = self._scout
        crossings = [each for each in self.crossings if each.next_hop in self._links]
        for link in {self._links[each.next_hop] for each in crossings}:
            link.asked_at = now
            if link.way:
                scout.router(now, link.way)
        unknown = list(drawing - {address for _, address in scout.destinations})
        for address in random.sample(unknown, min(len(unknown), NEW_BUSY)):
            entry = self._kernel.entry(Packet(address))
            if entry and len(ways := entry.all_ways(scout.machine.nexthops)) == 1 and ways[0] in self._open_ways:
                scout.destination(now, ways[0], entry, address)
        streamed = {parse_address(each.to) for each in crossings}
        for target in scout.destinations.values():
            if target.address in streamed:
                target.busy_at = target.needed_at = now
            elif target.address in drawing:
                target.busy_at = target.needed_at = now
                target.link = self._link_to(now, target, target.address)


def _is_open(now: float, router: Target) -> bool:
    """A router that runs a relay is no way into a tail, even while that relay is not heard."""
    return router.relay is None and router.answers(now)
