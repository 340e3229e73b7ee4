"""The pings that find the next relay on a route, and that measure the queues on the way there.

A ping goes to a stream's destination, so it takes the stream's route. At the first relay that it meets, nftables
readdresses it to that relay and flags it, and the kernel there echoes it. If it meets none, the destination echoes it.
So finding a relay wakes no program there, and yields one packet of the same size, as any ping does.

The rule reads the relay's address from a map whose elements time out. So a router whose relay has died lets the pings
pass, as a plain router does.
"""

import asyncio
import contextlib
import socket
import struct
import time
import weakref
from collections.abc import Iterator, Mapping
from enum import IntEnum
from ipaddress import ip_address

from msgspec import Struct

from airfare.radio.linux.datapath.ruleset import Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.kernel import Address
from airfare.radio.linux.shaping.classes import RESOLUTION, class_id
from airfare.radio.linux.shaping.rules import FROM_HERE, HEADERS, HOOK_PRIORITY
from airfare.radio.linux.wire import BATCH, leaving_by

TABLE = "inet airfare_pings"
LEASE_S, RENEW_S = 8, 3.0
HOP_LIMIT = 32
NONCE_BYTES = 8
MAGIC = b"airf"
MOST_URGENT_PER_S = 2000  # Anyone can provoke an echo, so only this many go ahead of the relay's own queues.
UNSTOPPED = 3  # the sequence number of a ping that no relay is to intercept
BEFORE_CONNTRACK = -350
TRACEROUTE_PORT = 33434

_PING = struct.Struct(f"!B5xH4s{NONCE_BYTES}s")  # type, sequence number, `MAGIC`, nonce
_SOCKETS = {4: (socket.AF_INET, socket.IPPROTO_ICMP), 6: (socket.AF_INET6, socket.IPPROTO_ICMPV6)}
_HOP_OPTIONS = {4: (socket.IPPROTO_IP, socket.IP_TTL), 6: (socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS)}
_SO_TIMESTAMP, _STAMP = 63, struct.Struct("=qq")  # SO_TIMESTAMP_NEW, which has 64 bits on any machine
_STAMP_SPACE = socket.CMSG_SPACE(_STAMP.size)
_ERROR_OPTIONS = {4: (socket.IPPROTO_IP, 11), 6: (socket.IPPROTO_IPV6, 25)}  # IP_RECVERR and IPV6_RECVERR
_NO_ROUTE, _NO_HOST = {4: (3, 0), 6: (1, 0)}, {4: (3, 1), 6: (1, 3)}  # ICMP's types and codes. A firewall has others
_ECHO_REQUESTS = {4: 8, 6: 128}


class Echoer(IntEnum):
    """Who has echoed a ping, as its sequence number says."""

    DESTINATION = 0
    FAR_RELAY = 1
    NEXT_ROUTER = 2  # It runs a relay, which beacons should have found.


class Echo(Struct, frozen=True):
    nonce: bytes
    echoer: Echoer
    source: Address
    unread_s: float  # since the kernel received it, so that a busy relay does not take its own lag for a queue


class Pinger:
    """Unprivileged ICMP sockets, which `net.ipv4.ping_group_range` must allow. See icmp(7)."""

    def __init__(self) -> None:
        self.sockets: dict[int, socket.socket] = {}  # by version of IP. It is empty if they are not allowed.
        for version, (family, protocol) in _SOCKETS.items():
            with contextlib.suppress(OSError):
                self.sockets[version] = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK, protocol)
                self.sockets[version].setsockopt(*_HOP_OPTIONS[version], HOP_LIMIT)
                self.sockets[version].setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)

    def send(self, interface: int, to: Address, nonce: bytes, *, passes_relays: bool = False) -> float | None:
        """Returns the monotonic time at which it left, if it did."""
        ping = _PING.pack(_ECHO_REQUESTS[to.version], UNSTOPPED if passes_relays else Echoer.DESTINATION, MAGIC, nonce)
        if out := self.sockets.get(to.version):
            options, address, sent_at = [leaving_by(interface, type(to)(0))], (str(to), 0), time.monotonic()
            with contextlib.suppress(OSError):
                out.sendmsg([ping], options, 0, address)
                return sent_at
        return None

    def echoes(self, version: int) -> Iterator[Echo]:
        with contextlib.suppress(OSError):
            for _ in range(BATCH):
                data, [(_, _, stamp)], _, (host, *_) = self.sockets[version].recvmsg(_PING.size, _STAMP_SPACE)
                seconds, microseconds = _STAMP.unpack(stamp)
                with contextlib.suppress(struct.error, ValueError):
                    _, sequence, _, nonce = _PING.unpack(data)
                    echoer = Echoer.DESTINATION if sequence == UNSTOPPED else Echoer(sequence)
                    yield Echo(nonce, echoer, ip_address(host), max(time.time() - seconds - microseconds / 1e6, 0))


class Asker:
    """Asks the routers whether they can deliver to an address, with a UDP datagram like traceroute's.

    A ping would not do, since a firewall may reject only pings, and with the same error as a missing route gives.
    The sockets must be polled, since the event loop would take an error for a broken socket.
    """

    def __init__(self) -> None:
        self._sockets: dict[int, socket.socket] = {}
        for version, (family, _) in _SOCKETS.items():
            with contextlib.suppress(OSError):
                self._sockets[version] = each = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
                weakref.finalize(self, each.close)
                each.setsockopt(*_ERROR_OPTIONS[version], 1)

    def send(self, interface: int, to: Address, nonce: bytes) -> float | None:
        """Returns the monotonic time at which it left, if it did."""
        if out := self._sockets.get(to.version):
            with contextlib.suppress(OSError):
                out.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)  # An earlier datagram's error would fail this one.
                sent_at = time.monotonic()
                out.sendmsg([nonce], [leaving_by(interface, type(to)(0))], 0, (str(to), TRACEROUTE_PORT))
                return sent_at
        return None

    def unreachable(self) -> Iterator[tuple[bytes, bool]]:
        """Yields the nonce of each datagram that a router could not deliver, and whether it had no route at all."""
        for version, each in self._sockets.items():
            with contextlib.suppress(OSError):
                for _ in range(BATCH):
                    nonce, notes, _, _ = each.recvmsg(NONCE_BYTES, 256, socket.MSG_ERRQUEUE)
                    errors = {tuple(note[5:7]) for *kind, note in notes if tuple(kind) == _ERROR_OPTIONS[version]}
                    if errors & {_NO_ROUTE[version], _NO_HOST[version]}:
                        yield nonce, _NO_ROUTE[version] in errors
            with contextlib.suppress(OSError):
                for _ in range(BATCH):
                    each.recv(1)  # Strangers' datagrams would take the errors' room.


class Interceptor:
    """Has the kernel echo other relays' pings in place of their destinations, for as long as this relay runs."""

    def __init__(self) -> None:
        self.addresses: Mapping[tuple[str, int], Address] = {}  # ours, by mesh interface and version of IP
        self._table = Table(TABLE)

    async def run(self) -> None:
        try:
            while True:
                await self._table.apply(_intercepting(self.addresses))
                for version in HEADERS:
                    await self._table.renew(f"here{version}")
                await asyncio.sleep(RENEW_S)
                await self._table.check()
        finally:
            await self._table.remove()


def _intercepting(addresses: Mapping[tuple[str, int], Address]) -> Ruleset:
    """A stateful firewall would drop an echo from another address than was pinged, unless it is untracked."""
    arriving, leaving, sets = [], [], {}
    for version, icmp, hops in (4, "icmp", "ip ttl"), (6, "icmpv6", "ip6 hoplimit"):
        is_ours, sequence = f"@th,64,32 0x{MAGIC.hex()}", f"{icmp} sequence"
        ping, echo = (f"{icmp} type {kind} {is_ours}" for kind in ("echo-request", "echo-reply"))
        readdress = f"{HEADERS[version]} daddr set iifname map @here{version}"
        arriving += [
            f"{sequence} {UNSTOPPED} accept",
            f"{ping} {hops} {HOP_LIMIT} {readdress} {sequence} set {Echoer.NEXT_ROUTER:d} accept",
            f"{ping} {readdress} {sequence} set {Echoer.FAR_RELAY:d} accept",
            f"{echo} {sequence} != {Echoer.DESTINATION:d} notrack",
        ]
        stamps = ["icmp type timestamp-request", "icmp type timestamp-reply"] if version == 4 else []
        hurry = f"meta length < 100 limit rate {MOST_URGENT_PER_S}/second burst {BATCH} packets"
        leaving += [f"{each} {hurry} meta priority set {class_id(RESOLUTION)}" for each in (ping, echo, *stamps)]
        ours = {f'"{name}"': str(address) for (name, its), address in addresses.items() if its == version}
        sets[f"here{version}"] = NamedSet(f"type ifname : ipv{version}_addr; flags timeout; timeout {LEASE_S}s;", ours)
    protocols = [f"meta l4proto {protocol:d}" for _, protocol in _SOCKETS.values()]
    chains = {
        "pinged": Chain(arriving),
        "pinging": Chain(leaving),
        "arriving": Chain([f"{each} goto pinged" for each in protocols], f"prerouting priority {BEFORE_CONNTRACK}"),
        "leaving": Chain(
            [f"{each} {FROM_HERE} goto pinging" for each in protocols], f"postrouting priority {HOOK_PRIORITY + 10}"
        ),
    }
    return Ruleset(chains, sets)
