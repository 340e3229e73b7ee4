"""This machine's own addresses, by which a home tells a sender's request from a proxy's."""

import asyncio
import socket
from contextlib import suppress
from ipaddress import ip_address

ANY_PORT = 9  # Nothing is sent to it.


async def own_addresses(home: str, viewer: str) -> str | None:
    """Those that lead to the home, between commas. None if the home's name cannot be resolved.

    A home at a loopback address may be a tunnel's end, so then it is the address that leads to the viewer.
    """
    try:
        ends = await asyncio.get_running_loop().getaddrinfo(home, ANY_PORT, type=socket.SOCK_DGRAM)
    except (OSError, UnicodeError):
        return None
    found = [own for family, *_, end in ends if (own := _leading_to(family, end))]
    if all(ip_address(each).is_loopback for each in found):
        with suppress(ValueError):
            family = socket.AF_INET if ip_address(viewer).version == 4 else socket.AF_INET6
            found = [own] if (own := _leading_to(family, (viewer, ANY_PORT))) else found
    return ",".join(found) or None


def _leading_to(family: socket.AddressFamily, end: tuple[object, ...]) -> str | None:
    with suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as trial:
        trial.connect(end)
        return str(trial.getsockname()[0]).partition("%")[0].removeprefix("::ffff:")
    return None
