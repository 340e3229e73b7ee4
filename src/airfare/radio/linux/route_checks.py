"""What `airfare doctor` says of the routes. It reads them as the relay does, so that the two agree."""

import contextlib
import socket
from collections.abc import Iterator, Mapping, Sequence
from ipaddress import ip_network
from pathlib import Path

from msgspec.structs import replace

from airfare.model.stream import Packets
from airfare.radio.linux.findings import Finding, Level
from airfare.radio.linux.forwarding import Entrance, Forwarding, Outlook
from airfare.radio.linux.kernel import INTERNET, LONGEST_DEFAULT, Device, Kernel, KernelRoute, Network, TableEntry
from airfare.radio.linux.machine import Machine, entries_by_interface, is_public, is_uplink
from airfare.radio.linux.selectors import middle

ROUTING_DAEMONS = 11, 12, 42, 188  # the protocols of routes from Quagga, BIRD, babeld and FRR's OSPF
MOST_TRIED = 500  # routes, in the search for one that depends on a firewall mark
IPV4_FORWARDING = Path("/proc/sys/net/ipv4/ip_forward")


def check_routes(machine: Machine, configured_prefixes: Sequence[str], pools: Sequence[str]) -> Iterator[Finding]:
    """`pools` are the prefixes whose downloads a gate here is to manage."""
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
        yield from _marked(routed, machine, mesh)
        yield from _bypassed(pools, entries, machine, mesh)
        if any(map(is_uplink, others.values())):
            aggregates = [entry.prefix for index in machine.sinks for entry in entries.get(index) or ()]
            yield from _undeclared(inward, [*aggregates, *(ip_network(each) for each in configured_prefixes)])
    if off := _not_forwarded(machine, entries, mesh):
        mend = "Unless this relay is a leaf: sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1"
        yield Finding(Level.WARN, "routes", f"forwarding is off for {off}", mend)


def _not_forwarded(
    machine: Machine, entries: Mapping[int, Sequence[TableEntry] | None], mesh: Mapping[int, Device]
) -> str:
    """If only one version of IP is off, that matters only where it is routed through neighbours."""
    forwards = {4: IPV4_FORWARDING.read_text().strip() != "0", 6: machine.forwards_ipv6}
    inward = (entry for index in mesh for entry in entries.get(index) or ())
    routed = {each.prefix.version for each in inward for way in each.all_ways(machine.nexthops) if _crosses(way, mesh)}
    off = [version for version, is_on in forwards.items() if not is_on]
    return " and ".join(f"IPv{version}" for version in off if version in routed or len(off) == len(forwards))


def _crosses(way: KernelRoute, mesh: Mapping[int, Device]) -> bool:
    return way.interface in mesh and (way.gateway is not None or mesh[way.interface].is_tunnel)


def _unlisted(index: int, entries: Sequence[TableEntry], machine: Machine) -> Iterator[Finding]:
    """BIRD and FRR also install a gateway's static default route, which leads to no relay."""
    learned = (entry for entry in entries if entry.protocol in ROUTING_DAEMONS and not entry.is_default)
    ways = (way for entry in learned for way in entry.all_ways(machine.nexthops))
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
        forwarding = Forwarding(kernel, machine)
        outlooks = (outlook for entry in routed for outlook in _outlooks(entry, forwarding, mesh))
        if any(_crosses(way, mesh) for outlook in outlooks for fate in outlook.fates for way in fate.ways):
            return Finding(Level.OK, "routes", fact)
    mend = "Unless a rule selects their table by source or port, look at `ip rule`."
    return Finding(Level.WARN, "routes", f"{fact}, but an ordinary packet would take none of them", mend)


def _outlooks(
    entry: TableEntry, forwarding: Forwarding, mesh: Mapping[int, Device], *, is_own: bool = True
) -> Iterator[Outlook]:
    """For a packet from the internet, from each neighbour, and if `is_own` from this machine."""
    to, packets = INTERNET[entry.prefix.version] if entry.is_default else middle(entry.prefix), Packets()
    if is_own:
        yield forwarding.at_home(to, packets)
    yield from forwarding.from_the_internet(to, packets, mesh)
    yield from (forwarding.passing(to, packets, Entrance(index, ())) for index in mesh)


def _marked(routed: Sequence[TableEntry], machine: Machine, mesh: Mapping[int, Device]) -> Iterator[Finding]:
    """Finds a route into the mesh that a packet takes or misses by its firewall mark."""
    if not (marking := frozenset(each for each in machine.rules.selectors if each.mark)):
        return
    with contextlib.closing(Kernel()) as kernel:
        forwarding = Forwarding(kernel, replace(machine, rules=replace(machine.rules, selectors=marking)))
        for entry in routed[:MOST_TRIED]:
            for outlook in _outlooks(entry, forwarding, mesh, is_own=False):
                usual = outlook.likeliest.ways if outlook.likeliest else ()
                if any(_crosses(way, mesh) and way not in usual for fate in outlook.others for way in fate.ways):
                    fact = f"the way to {entry.prefix} depends on a firewall mark, which a relay cannot foresee, so"
                    fact += " streams that way may be refused"
                    mend = (
                        "Select that table without the mark too: `ip rule add iif INTERFACE lookup TABLE`, or by `to`."
                    )
                    yield Finding(Level.WARN, "routes", fact, mend)
                    return


def _bypassed(
    pools: Sequence[str],
    entries: Mapping[int, Sequence[TableEntry] | None],
    machine: Machine,
    mesh: Mapping[int, Device],
) -> Iterator[Finding]:
    """Finds a pool whose downloads leave by an interface that is not listed, where the gate does not count them."""
    for pool in map(ip_network, pools):
        exits = {
            index
            for index, each in entries.items()
            if any(not entry.is_default and pool.overlaps(entry.prefix) for entry in each or ())
        }
        if (exits := exits - machine.sinks) and exits.isdisjoint(mesh):
            fact = f"{pool} is routed by {socket.if_indextoname(min(exits))} and by no mesh interface, so the gate"
            fact += " manages none of its households"
            mend = "A gate cannot see into a tunnel or a layer 2 mesh. Route the households over the mesh links."
            yield Finding(Level.WARN, "gate", fact, mend)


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
        fact = f"the mesh has public addresses, such as {prefix}, which this gateway cannot tell from the"
        fact += " internet's until it has had a route to them"
        yield Finding(Level.WARN, "routes", fact, "List the mesh's public prefixes in radio.mesh_prefixes.")
