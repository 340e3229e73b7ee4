"""What `airfare doctor` says of the routes. It reads them as the relay does, so that the two agree."""

import contextlib
import socket
from collections.abc import Iterator, Mapping, Sequence
from ipaddress import ip_network
from pathlib import Path

from airfare.model.stream import Packets
from airfare.radio.linux.findings import Finding, Level
from airfare.radio.linux.forwarding import Entrance, Forwarding
from airfare.radio.linux.kernel import INTERNET, LONGEST_DEFAULT, Device, Kernel, KernelRoute, Network, TableEntry
from airfare.radio.linux.machine import Machine, entries_by_interface, is_public, is_uplink

ROUTING_DAEMONS = 11, 12, 42, 188  # the protocols of routes from Quagga, BIRD, babeld and FRR's OSPF
FORWARDING = Path("/proc/sys/net/ipv4/ip_forward"), Path("/proc/sys/net/ipv6/conf/all/forwarding")


def check_routes(machine: Machine, configured_prefixes: Sequence[str]) -> Iterator[Finding]:
    mesh = {device.index: device for device in machine.devices if device}
    entries = entries_by_interface(mesh)
    others = {index: each for index, each in entries.items() if index not in mesh}
    for index, each in others.items():
        yield from _unlisted(index, each or (), machine)
    if any(entries.get(index, ()) is None for index in mesh):
        yield Finding(Level.OK, "routes", "many thousands of the routes in the kernel lead through neighbours")
    else:
        inward = list(dict.fromkeys(entry for index in mesh for entry in entries.get(index) or ()))
        routed = [entry for entry in inward if any(_crosses(way, mesh) for way in entry.all_ways(machine.nexthops))]
        yield _through_neighbours(routed, machine, mesh)
        yield from _multipath(routed, machine)
        if any(map(is_uplink, others.values())):
            aggregates = [entry.prefix for index in machine.sinks for entry in entries.get(index) or ()]
            yield from _undeclared(inward, [*aggregates, *(ip_network(each) for each in configured_prefixes)])
    if not _forwards():
        mend = "Unless this relay is a leaf: sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1"
        yield Finding(Level.WARN, "routes", "forwarding is off", mend)


def _forwards() -> bool:
    return any(path.exists() and path.read_text().strip() != "0" for path in FORWARDING)


def _crosses(way: KernelRoute, mesh: Mapping[int, Device]) -> bool:
    return way.interface in mesh and (way.gateway is not None or mesh[way.interface].is_tunnel)


def _unlisted(index: int, entries: Sequence[TableEntry], machine: Machine) -> Iterator[Finding]:
    ways = (way for entry in entries if entry.protocol in ROUTING_DAEMONS for way in entry.all_ways(machine.nexthops))
    if any(way.interface == index and way.gateway for way in ways):
        fact = "the routing daemon uses it, but it is not listed, so no airtime is reserved for streams beyond it"
        mend = "If a relay runs at its other end, add it to [[radio.interfaces]]."
        yield Finding(Level.WARN, socket.if_indextoname(index), fact, mend)


def _through_neighbours(routed: Sequence[TableEntry], machine: Machine, mesh: Mapping[int, Device]) -> Finding:
    routed = [entry for entry in routed if not entry.prefix.is_link_local]
    if not routed:
        mend = (
            "Look at `ip route`, and check that the routing daemon (babeld, OLSR or OSPF) is working on the same "
            "interfaces, both here and on the neighbours."
        )
        return Finding(Level.FAIL, "routes", "none leads through a neighbour on a mesh interface", mend)
    fact = f"{len(routed)} of the routes in the kernel lead through neighbours"
    with contextlib.closing(Kernel()) as kernel:
        forwarding = Forwarding(kernel)
        forwarding.nexthops = machine.nexthops
        if any(_is_taken(entry, forwarding, mesh) for entry in routed):
            return Finding(Level.OK, "routes", fact)
    mend = "Unless a rule selects their table by source or port, look at `ip rule`."
    return Finding(Level.WARN, "routes", f"{fact}, but an ordinary packet would take none of them", mend)


def _is_taken(entry: TableEntry, forwarding: Forwarding, mesh: Mapping[int, Device]) -> bool:
    """By a packet from this machine, from the internet or from a neighbour."""
    prefix, packets = entry.prefix, Packets()
    to = INTERNET[prefix.version] if entry.is_default else prefix[prefix.num_addresses // 2]
    fates = [forwarding.at_home(to, packets), forwarding.from_the_internet(to, packets)]
    fates += [forwarding.passing(to, packets, Entrance(index, ())) for index in mesh]
    return any(_crosses(way, mesh) for fate in fates if fate for way in fate.ways)


def _multipath(routed: Sequence[TableEntry], machine: Machine) -> Iterator[Finding]:
    if split := [entry.prefix for entry in routed if len(entry.all_ways(machine.nexthops)) > 1]:
        fact = f"{len(split)} have several next hops, such as {split[0]}. If those are different relays, a stream is"
        fact += " refused unless it is IPv4 from one named source"
        mend = "Turn off ECMP in the routing daemon (`ecmp no` in BIRD, `maximum-paths 1` in FRR)."
        yield Finding(Level.WARN, "routes", fact, mend)


def _undeclared(inward: Sequence[TableEntry], covered: Sequence[Network]) -> Iterator[Finding]:
    """On a gateway, the mesh's public prefixes that neither the configuration nor an `unreachable` route covers."""
    with contextlib.closing(Kernel()) as kernel:
        known = [*covered, *(each for each in kernel.discarded_prefixes() if each.prefixlen > LONGEST_DEFAULT)]
    public = (entry.prefix for entry in inward if is_public(entry))
    if prefix := next((each for each in public if not any(each[0] in wider for wider in known)), None):
        fact = f"the mesh has public addresses, such as {prefix}. One that this gateway has never had a route to"
        fact += " is taken to be on the internet"
        yield Finding(Level.WARN, "routes", fact, "List the mesh's public prefixes in radio.mesh_prefixes.")
