"""Says where a relay cannot hold packets to their grants. No stream may run there, so that no grant is untrue."""

from ipaddress import ip_network

from msgspec import Struct

from airfare.protocol.ports import RouteQuery
from airfare.radio.linux.forwarding import parse_address
from airfare.radio.linux.kernel import Address


class Unshaped(Struct, frozen=True):
    interfaces: frozenset[str] = frozenset()  # whose rules or queues are missing, or that are in a flowtable
    addresses: frozenset[Address] = frozenset()  # to which the firewall's classes clash with ours (see `unclassed`)
    suspected: frozenset[str] = frozenset()  # the interfaces by which some packets seem to go round the rules

    def covers(self, query: RouteQuery, interface: str, *, passes_the_rules: bool = False) -> bool:
        """Takes whether the rules have just counted this stream's own packets, which clears it of a suspicion."""
        if interface in self.interfaces or (interface in self.suspected and not passes_the_rules):
            return True
        return bool(self.addresses) and self._covers_destination(query)

    def _covers_destination(self, query: RouteQuery) -> bool:
        try:
            prefix = ip_network((query.packets and query.packets.destination) or parse_address(query.to) or "")
        except ValueError:  # Only a faulty home sends such a prefix.
            return False
        return any(address in prefix for address in self.addresses)
