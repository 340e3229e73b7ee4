"""Gives the exchange of prices its routes and its interfaces' figures, and turns its notes into frames."""

import random
from collections.abc import Iterator, Mapping, Sequence
from ipaddress import ip_address

from msgspec import Struct

from airfare.radio.frames import Frame, FrameKind, seal, unseal
from airfare.radio.linux.interface import Interface
from airfare.radio.linux.kernel import Kernel
from airfare.radio.linux.shaping.carried import Carried
from airfare.radio.linux.shaping.pace import PACE_HEADERS
from airfare.radio.neighbourhood import PROBE_MARK
from airfare.radio.pricing.exchange import GATE, Exchange, Note, Port, Way

PURPOSE = b"airfare prices"
ROUTE_S = 2.0  # for which a route is remembered, at most


class _Envelope(Struct, frozen=True, array_like=True):
    """A replay has an old serial number, or comes from another run of the relay than its beacons do."""

    sender: str
    instance: bytes
    serial: int
    note: Note


class Pricing:
    def __init__(self, name: str, interfaces: Sequence[Interface], kernel: Kernel) -> None:
        self.exchange = Exchange(name, self._route)
        self.carried: Mapping[str, Carried] = {}  # by neighbour
        self._name, self._kernel = name, kernel
        self._interfaces = {each.settings.name: each for each in interfaces}
        self._routes: dict[bytes, tuple[float, Way | None]] = {}  # each with when it is looked up again
        self._serial, self._serials = 0, dict[Way, tuple[bytes, int]]()
        self._now, self._was_awake = 0.0, False

    def hear(self, now: float, interface: Interface, payload: bytes) -> None:
        """Raises BadFrame."""
        sent = unseal(interface.neighbourhood.discovery.keys, PURPOSE, payload, _Envelope)
        way, neighbour = Way(interface.settings.name, sent.sender), interface.neighbours.get(sent.sender)
        instance, serial = self._serials.get(way, (b"", 0))
        if neighbour and sent.instance == neighbour.instance and (sent.instance != instance or sent.serial > serial):
            self._serials[way] = sent.instance, sent.serial
            self.exchange.hear(now, way, sent.note)

    def step(self, now: float) -> Iterator[tuple[Interface, Frame]]:
        self._was_awake, was_awake = self.exchange.is_awake, self._was_awake
        if not (was_awake or self.exchange.is_awake):
            return
        self._now, self._routes = now, {address: each for address, each in self._routes.items() if now < each[0]}
        letters = self.exchange.step(now, {name: self._port(each) for name, each in self._interfaces.items()})
        for name, interface in self._interfaces.items():
            air, interface.is_priced = interface.neighbourhood, self.exchange.is_awake
            interface.rooms = self.exchange.rooms(name, self.carried)
            air.households_ways = {way.neighbour for way in self.exchange.partners if way.port == name}
            air.loaded = {way.neighbour for way in self.exchange.busy if way.port == name}
        for name, to, note in letters:
            interface, self._serial = self._interfaces[name], self._serial + 1
            discovery, neighbour = interface.neighbourhood.discovery, interface.neighbours.get(to or "")
            if neighbour or not to:
                envelope = _Envelope(self._name, discovery.namesakes.instance, self._serial, note)
                sealed = seal(discovery.keys, PURPOSE, envelope)
                yield interface, Frame(FrameKind.PRICES, neighbour.source if neighbour else None, sealed, PROBE_MARK)

    def _port(self, interface: Interface) -> Port:
        links, estimators = interface.known_links_kbps(), interface.neighbourhood.estimators
        return Port(
            interface.channel,
            links,
            interface.sent_kbps / PACE_HEADERS,
            {name: each.granted_kbps for name, each in self.carried.items() if name in links},
            {
                name: estimators[name].health.usual_delay_s
                for name in interface.neighbourhood.loaded & estimators.keys()
            },
            {name: each.borrowers + each.fragile for name, each in self.carried.items() if name in links},
        )

    def _route(self, address: bytes) -> Way | None:
        """They lapse at different times, so that no turn looks them all up."""
        if address not in self._routes:
            self._routes[address] = self._now + random.uniform(ROUTE_S / 2, ROUTE_S), self._look_up(address)
        return self._routes[address][1]

    def _look_up(self, packed: bytes) -> Way | None:
        if len(packed) not in (4, 16) or (route := self._kernel.route(address := ip_address(packed))) is None:
            return None
        for name, interface in self._interfaces.items():
            if interface.index == route.interface:
                neighbour = interface.neighbour_at(route.gateway or address)
                return Way(name, neighbour) if neighbour else None
        return GATE
