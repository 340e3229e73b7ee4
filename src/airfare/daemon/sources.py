"""Refuses a layered start whose sender is not known, since its grant would then hold the wrong packets, or none.

A start with no `?source=` stands for packets from the machine that asks. A proxy's request looks like that machine's
own, and so does a tunnel's, so the caller must always confirm its address with `?from=`.
"""

import asyncio
import socket
from contextlib import suppress
from ipaddress import ip_address

from aiohttp import web
from msgspec import UNSET

from airfare.daemon.config import is_loopback
from airfare.daemon.parameters import BadRequest, caller_of
from airfare.model.stream import Stream

REMEDY = "Give the address that its packets will come from, as in ?source=10.64.1.2"


async def check_sender(request: web.Request, stream: Stream) -> None:
    """Raises BadRequest."""
    if not stream.port or stream.source is not UNSET:
        return
    caller, claimed = caller_of(request), request.query.get("from")
    is_local = is_loopback(caller) or caller == request.get_extra_info("sockname", (None,))[0]
    if _names_another_client(request, caller):
        fault = "it came through a proxy"
    elif claimed is None:
        fault = "it may have come through a proxy or a tunnel"
    elif not any(_is_the_caller(each, caller, is_local) for each in claimed.split(",")):
        fault = f"it came through a proxy, a tunnel or NAT, at {caller}"
    elif not (is_local or await _can_be_picked_out(stream, caller)):
        fault = f"{caller} is behind a router, and may send from any of its addresses"
    else:
        return
    raise BadRequest(f"this layered stream's sender is not known, since {fault}. {REMEDY}", "source")


def _names_another_client(request: web.Request, caller: str) -> bool:
    named = request.headers.get("X-Forwarded-For") or request.headers.get("X-Real-IP", "")
    with suppress(ValueError):
        address = ip_address(named.partition(",")[0].strip().removeprefix("::ffff:"))
        return not address.is_loopback and str(address) != caller
    return False


def _is_the_caller(claimed: str, caller: str, is_local: bool) -> bool:
    return claimed == caller.partition("%")[0] or (is_local and _is_ours(claimed))


def _is_ours(address: str) -> bool:
    """Only an address of this machine can be bound."""
    with suppress(OSError, ValueError):
        family, kind, _, _, end = socket.getaddrinfo(address, 0, type=socket.SOCK_DGRAM, flags=socket.AI_NUMERICHOST)[0]
        with socket.socket(family, kind) as trial:
            trial.bind(end)
        return True
    return False


async def _can_be_picked_out(stream: Stream, caller: str) -> bool:
    """By the caller's IPv4 address, or else by its MAC address. An emulated viewer has no address, and no packets."""
    with suppress(ValueError):
        if 6 in (ip_address(stream.to).version, ip_address(caller).version):
            from airfare.radio.linux.shaping.entrances import find_macs  # An emulated relay never loads it.

            return bool((await asyncio.to_thread(find_macs, [caller])).get(caller))
    return True
