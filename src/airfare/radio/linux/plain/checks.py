"""What `airfare doctor` says of a running relay's gaps and tails, and of its means to see where packets go."""

from collections.abc import Iterator

from airfare.model.figures import plain_capacity_kbps
from airfare.model.status import PlainLinkStatus, RadioStatus
from airfare.radio.linux.findings import Finding, Level


def check_plain_links(status: RadioStatus, port: int) -> Iterator[Finding]:
    if not status.may_count:
        fact = "it cannot count packets, so it refuses the streams that begin or end here"
        yield Finding(Level.FAIL, "relay", fact, "Install `nft`, give the relay CAP_NET_ADMIN, and restart it.")
    if not status.may_ping:
        fact = "it may not send pings, so no stream can cross a router that runs no relay"
        mend = 'Run `sysctl -w net.ipv4.ping_group_range="0 2147483647"`, as the package does, and restart airfare.'
        yield Finding(Level.WARN, "relay", fact, mend)
    for address in status.unheard_relays:
        fact = f"a relay at {address} answers no greeting, so streams that would cross it are refused"
        mend = f"Check that it has the same key, and that UDP port {port} passes between the two with no NAT."
        yield Finding(Level.WARN, "relay", fact, mend)
    for address in status.silent_routers:
        fact = f"the next router, {address}, has no relay that is heard and answers no ping, so no stream crosses it"
        yield Finding(Level.WARN, "relay", fact, "If it is up, let it answer ICMP echo requests, ten a second or more.")
    for link in status.plain_links:
        yield Finding(Level.OK, "tail" if link.is_tail else "gap", f"{link.name}: {_capacity(link)}")


def _capacity(link: PlainLinkStatus) -> str:
    if link.limit_kbps is None:
        return "no limit is known beyond the first router"
    limit = f"{link.limit_kbps / 1000:.1f} Mbps, as {'learned' if link.is_learned else 'configured'}"
    if (capacity_kbps := plain_capacity_kbps(link)) < link.limit_kbps:
        return f"its first hop carries only {capacity_kbps / 1000:.1f} Mbps, and the routers after it {limit}"
    return f"it carries {limit}"
