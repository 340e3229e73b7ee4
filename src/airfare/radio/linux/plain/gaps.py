"""Keeps in touch with the relays across gaps: it greets them each second, and carries the relay's datagrams to them.

Their addresses are saved, because they keep copies of this relay's streams. After a power cut the relay needs those
copies before it has any stream whose route could lead it to them.

A rival that the settings name is reached in the same way, by whatever route leads to it.
"""

import math
from collections.abc import Container, Sequence
from ipaddress import ip_address, ip_network
from pathlib import Path

from msgspec.structs import replace

from airfare.protocol.ports import Send
from airfare.radio.discovery import BEACON_S, HURRIED_BEACON_S
from airfare.radio.frames import Frame, FrameKind
from airfare.radio.linux.interface import Interface
from airfare.radio.linux.kernel import Address, Kernel, Packet
from airfare.radio.linux.machine import Machine, routable_address
from airfare.radio.linux.plain.greetings import MAX_GAPS, FarRelay, Greetings
from airfare.radio.linux.prefixes import MeshPrefixes
from airfare.radio.linux.wire import Wire

CALL_S = 600.0  # for which a silent relay is still greeted each second, so that it hears us before its first survey
RARE_CALL_S = 10.0  # between greetings after that
MAX_OWN_ADDRESSES = 32


class Gaps:
    def __init__(
        self, greetings: Greetings, interfaces: Sequence[Interface], kernel: Kernel, wire: Wire, path: Path | None
    ) -> None:
        self.greetings = greetings
        self.saved = MeshPrefixes(path)  # the far relays' addresses
        # Of those, the ones that answered by a default route. Toward any other, that may lead to the internet.
        self.by_default_route = MeshPrefixes(path and path.with_name(f"{path.name}-by-default-route"))
        self.own_addresses: dict[tuple[Interface, int], Address] = {}  # by version of IP
        self._interfaces, self._kernel, self._wire = interfaces, kernel, wire
        self._machine = Machine()
        self._exits: dict[Address, Interface] = {}  # as of the last greeting to each address
        self._greeted_at: dict[tuple[Address, bool], float] = {}  # by address, and whether it was an answer
        self._heard_at = {each[0]: math.inf for each in self.saved.learned[-MAX_GAPS:]}

    def neighbours(self) -> dict[str, tuple[FarRelay, Interface]]:
        relays = self.greetings.relays.items()
        return {name: (each, self._exits[each.address]) for name, each in relays if each.address in self._exits}

    def neighbour_at(self, address: Address) -> str | None:
        relay = self.greetings.relay_at(address)
        return relay.says.name if relay and relay.address in self._exits else None

    def rivals(self) -> set[tuple[str, int]]:
        """The relays in touch that share a channel with a radio here, by the settings of either, and that channel."""
        ours = {each.stated_channel: each.channel for each in self._interfaces}
        return {
            (name, channel)
            for name, (relay, _) in self.neighbours().items()
            for stated in (*relay.rivalry, *self._rivalry(relay.address))
            if (channel := ours.get(stated)) is not None
        }

    @property
    def is_idle(self) -> bool:
        return not (self._heard_at or self._named_rivals())

    def note_machine(self, machine: Machine) -> None:
        self._machine = machine
        found = {
            (interface, version): routable_address(version, device, machine)
            for interface, device in zip(self._interfaces, machine.devices, strict=True)
            for version in (4, 6)
            if device
        }
        self.own_addresses = {key: address for key, address in found.items() if address}

    def greet_all(self, now: float, in_use: Container[Address] = ()) -> None:
        """A gap stays even if no stream takes it, since the relay at its far end may keep a copy of the ledger.

        One to a relay that beacons reach too is kept only while it is `in_use`.
        """
        self.greetings.forget_silent(now)
        self._greeted_at = {key: at for key, at in self._greeted_at.items() if now - at < RARE_CALL_S}
        latest = list(self._heard_at.items())[-2 * MAX_GAPS :]
        self._heard_at = {address: min(at, now) for address, at in latest} | dict.fromkeys(self._named_rivals(), now)
        self._exits = {address: each for address, each in self._exits.items() if address in self._heard_at}
        for address, heard_at in self._heard_at.items():
            gap_s = BEACON_S / 2 if now - heard_at < CALL_S else RARE_CALL_S
            if address in in_use or not any(address.packed in each.holders for each in self._interfaces):
                self.greet(now, address, gap_s=gap_s)

    def greet(self, now: float, to: Address, echo: bytes | None = None, *, gap_s: float = HURRIED_BEACON_S) -> None:
        """A default route is taken only toward a relay that has just been heard, or has been heard by it before."""
        key = to, echo is not None
        if now - self._greeted_at.get(key, -math.inf) < gap_s:
            return
        self._greeted_at[key] = now
        entry = self._kernel.entry(Packet(to))
        is_known = echo is not None or self.greetings.relay_at(to) or to in self.by_default_route or self._rivalry(to)
        if entry is None or (entry.is_default and not is_known):
            return
        exits = {way.interface: way.gateway or to for way in entry.all_ways(self._machine.nexthops)}
        for interface in self._interfaces:
            if interface.index in exits and (says := interface.says()):
                self._exits[to] = interface
                says = replace(says, addresses=self._packed_addresses())
                self.transmit(to, FrameKind.GREETING, self.greetings.greeting(now, says, to, echo, self._rivalry(to)))
                return

    def hear(self, now: float, source: Address, payload: bytes) -> bool:
        """Returns whether the greeting has made a new neighbour. Raises BadFrame."""
        before = self.greetings.relay_at(source)
        if token := self.greetings.hear(now, source, payload, self._packed_addresses()):
            self.greet(now, source, token)
        if (relay := self.greetings.relay_at(source)) and relay.address == source:
            if self._heard_at.pop(source, None) is None or before is None:
                self.saved.learn([ip_network(source)])
            if (entry := self._kernel.entry(Packet(source))) and entry.is_default:
                self.by_default_route.learn([ip_network(source)])
            self._heard_at[source] = now
        return before is None and relay is not None

    def send(self, send: Send) -> None:
        for name in send.to:
            if relay := self.greetings.relays.get(name):
                self.transmit(relay.address, FrameKind.CONTROL, send.datagram)

    def transmit(self, to: Address, kind: FrameKind, payload: bytes) -> None:
        interface = self._exits.get(to)
        if interface and interface.index and (source := self.own_addresses.get((interface, to.version))):
            self._wire.send_across(interface.index, source, to, Frame(kind, None, payload))

    def _named_rivals(self) -> list[Address]:
        return [ip_address(address) for each in self._interfaces for address in each.settings.rivals]

    def _rivalry(self, address: Address) -> tuple[int, ...]:
        """The channels on which our settings name the relay that has this address."""
        known = relay.says.addresses if (relay := self.greetings.relay_at(address)) else (address.packed,)
        naming = (
            each for each in self._interfaces if any(ip_address(it).packed in known for it in each.settings.rivals)
        )
        return tuple(each.stated_channel for each in naming if each.stated_channel is not None)

    def _packed_addresses(self) -> tuple[bytes, ...]:
        return tuple(dict.fromkeys(each.packed for each in self.own_addresses.values()))[:MAX_OWN_ADDRESSES]
