"""Where a layered stream's packets may come from, so that a household cannot pass for its sender.

Anyone can forge an address, but not the interface by which a packet arrives. So a stream is tied to the interface
that leads to its sender, and to the sender's address as well where that is known. Where it is not, as for IPv6,
the sender's MAC address stands for it.
"""

import contextlib
import socket
from collections.abc import Container, Iterable
from ipaddress import ip_address, ip_network

from msgspec import UNSET

from airfare.model.stream import Stream
from airfare.radio.linux.datapath.receivers import MAC_BYTES
from airfare.radio.linux.forwarding import parse_address
from airfare.radio.linux.kernel import Kernel, KernelRoute, Network

THIS_MACHINE = ""


def senders_of(stream: Stream) -> tuple[str, ...]:
    """Their addresses, with the latest last. A stream that 1.0.0 saved has none, and may be sent from anywhere."""
    if stream.source is not UNSET:
        return (stream.source,)
    if stream.asked_from is UNSET:
        return ()
    repeated = stream.repeated_from or ()
    return repeated if stream.asked_from in repeated else (stream.asked_from, *repeated)


def source_of(stream: Stream, address: str) -> Network | None:
    """The source of its packets. A machine has many IPv6 addresses, so the one that it asked from is no guide."""
    sender, to = parse_address(address), parse_address(stream.to)
    if sender and to and sender.version == to.version and (sender.version == 4 or stream.source is not UNSET):
        return ip_network(sender)
    return None


def is_loopback(sender: str) -> bool:
    return bool((address := parse_address(sender)) and address.is_loopback)


def find_entrances(senders: Iterable[str], mesh: Container[str]) -> dict[str, str | None]:
    """The interface that leads to each, if any. What comes over the mesh does not enter it here, so that is none."""
    with contextlib.closing(Kernel()) as kernel:
        found = {sender: sender.partition("%")[2] or way_to(kernel, sender) for sender in senders}
    return {sender: None if interface in mesh else interface for sender, interface in found.items()}


def find_macs(senders: Iterable[str]) -> dict[str, bytes]:
    """It is empty for a sender behind a router, since a router may send from another address than it receives at."""
    with contextlib.closing(Kernel()) as kernel:
        return {sender: mac for sender in senders if (mac := _mac_of(kernel, sender)) is not None}


def _mac_of(kernel: Kernel, sender: str) -> bytes | None:
    with contextlib.suppress(OSError, ValueError):
        host, _, interface = sender.partition("%")
        address = ip_address(host)
        way = KernelRoute(socket.if_nametoindex(interface), None) if interface else kernel.route(address)
        if way and way.gateway:
            return b""
        if way and len(mac := kernel.mac_of(KernelRoute(way.interface, address))) == MAC_BYTES:
            return mac
    return None


def way_to(kernel: Kernel, sender: str) -> str | None:
    with contextlib.suppress(OSError, ValueError):
        if route := kernel.route(ip_address(sender)):
            return socket.if_indextoname(route.interface) if route.interface else THIS_MACHINE
    return None
