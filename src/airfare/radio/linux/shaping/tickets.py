"""A ticket says whose a packet with no class of its own is, so that `lanes` can give each household its own queue.

It is a hash of the household's address, and stands in the packet's priority until a lane takes its place. A ticket
that is never exchanged is no class that HTB knows, and its packet goes in the class that has no limit.
"""

from airfare.radio.linux.datapath.programs import braced

TICKETS = range(0x4000_0000, 0x8000_0000)

PRIVATE = {"ip": ("10.0.0.0/8", "100.64.0.0/10", "172.16.0.0/12", "192.168.0.0/16"), "ip6": ("fc00::/7",)}
_HOUSEHOLD_MASKS = {"ip": "", "ip6": "& ffff:ffff:ffff:ffff::"}


def ticket_id(ticket: int) -> str:
    return f"{ticket >> 16:x}:{ticket & 0xFFFF:x}"


def ticket_span(tickets: range) -> str:
    return f"{ticket_id(tickets[0])}-{ticket_id(tickets[-1])}"


def _give_ticket(key: str) -> str:
    """The statement that gives one ticket to all packets for which this expression is equal."""
    return f"meta priority set jhash {key} mod {len(TICKETS)} offset {TICKETS.start}"


def ticketing_rules() -> list[str]:
    """The private end of a packet is taken for a household.

    If both ends are private, or neither is, each pair of addresses counts as a household.
    """
    rules = []
    for header, prefixes in PRIVATE.items():
        private = braced(prefixes)
        for near, far in ("daddr", "saddr"), ("saddr", "daddr"):
            ticket = _give_ticket(f"{header} {near} {_HOUSEHOLD_MASKS[header]}")
            rules.append(f"{header} {near} {private} {header} {far} != {private} {ticket} accept")
        rules.append(f"{_give_ticket(f'{header} saddr . {header} daddr')} accept")
    return rules
