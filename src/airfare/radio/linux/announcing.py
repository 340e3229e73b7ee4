"""The address at which a relay tells its neighbours that its API can be reached, so that a map can find it."""

from airfare.radio.linux.kernel import Device, Kernel

LOOPBACK_INDEX = 1
WILDCARDS = {"0.0.0.0": 4, "::": 6}  # and the IP version that each listens on


def announced_api(host: str, port: int, device: Device | None, kernel: Kernel) -> str | None:
    """As HOST:PORT. None if the API listens everywhere, but the machine has no address that can be routed.

    The mesh interface's own address comes first, and then one on `lo`, where routers keep theirs. Any other is a last
    resort, since it may belong to a household's private network, which the mesh does not route.
    """
    if host in WILDCARDS:
        addresses = (*(device.addresses if device else ()), *kernel.addresses(LOOPBACK_INDEX), *kernel.addresses())
        usable = [a for a in addresses if a.version == WILDCARDS[host] and not (a.is_link_local or a.is_loopback)]
        if not usable:
            return None
        host = str(usable[0])
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
