"""Keeps a start or a cap that arrives late from undoing a later one.

The home orders requests by the numbers that it gives out, and the library asks for one itself. A request with no number
may be an attempt that its sender gave up long ago, and nothing shows whether a proxy has kept it. So if it could undo
an answer, it is redirected to a URL with a number, which only a sender that still waits will follow. That holds for
every cap, and for the start of a name that may have been refused lately. A start that is known to come through a proxy
is redirected too, since a home can forget a refusal.

The API takes the number of any other start itself. It uses it once the first byte of the answer, which is always the
same, has been acknowledged. So no airtime is reserved for a connection whose other end has gone.
"""

import asyncio
import logging
import socket
import struct
import sys
import termios
from contextlib import suppress
from fcntl import ioctl
from typing import Any
from urllib.parse import urlencode

from aiohttp import HttpVersion11, web
from msgspec.structs import replace

from airfare.daemon.parameters import number_of
from airfare.daemon.shell import Shell
from airfare.model.stream import NEW_NUMBER, Cap, Reply, Result, Start, Version
from airfare.radio.base import clock

PROXY_HEADERS = "Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP"
FOLLOWED_S = 5.0  # a redirect that nobody has followed by then is logged
PREFIX = "HTTP"  # of every answer. Many clients would take an interim response for the answer
ACKNOWLEDGED_S = 5.0  # a sender across eight slow hops needs half of this
FIRST_LOOK_S, LATEST_LOOK_S = 0.005, 0.1  # the pause between looks for the acknowledgement doubles
LAST_ANSWER_S = 9.7  # for a request that has first waited for that
TCP_ESTABLISHED = 1

log = logging.getLogger(__name__)


class Ordering:
    def __init__(self, shell: Shell) -> None:
        self._shell = shell
        self._unfollowed: dict[str, asyncio.TimerHandle] = {}  # by path, the warnings for redirects that nobody follows

    async def cap(self, request: web.Request, cap: Cap) -> Reply:
        if not _is_open(request):
            return Reply(Result.UNAVAILABLE)
        return await self._shell.ask(replace(cap, number=self._number(request) or NEW_NUMBER))

    async def start(self, request: web.Request, start: Start) -> Reply:
        if not _is_open(request):
            return Reply(Result.UNAVAILABLE)
        name, number = start.stream.name, self._number(request)
        if number or "redirect" in request.query or _shows_a_proxy(request) or name in self._shell.relay.refusals:
            reply = await self._shell.ask(replace(start, number=number or NEW_NUMBER))
        else:
            reply = await _start_at_once(self._shell, request, start)
        if reply.result is Result.REFUSED and _is_numbered_by_redirects(request):
            await self._shell.remember_refusal(name)
        return reply

    def redirect(self, request: web.Request, reply: Reply) -> str | None:
        """Returns where to send the request again, if anywhere.

        That is relative, since a proxy may have changed the rest. Java would drop the last segment before a bare query.
        """
        if reply.number is None or not _is_numbered_by_redirects(request):
            return None
        if request.path not in self._unfollowed:
            warning = asyncio.get_running_loop().call_later(FOLLOWED_S, self._warn, request.path, request.remote)
            self._unfollowed[request.path] = warning
        query = urlencode({**request.query, "number": "{},{}".format(*reply.number), "redirect": "true"})
        return f"./{request.rel_url.raw_name}?{query}"

    def _number(self, request: web.Request) -> Version | None:
        if (number := number_of(request)) and (warning := self._unfollowed.pop(request.path, None)):
            warning.cancel()
        return number

    def _warn(self, path: str, caller: str | None) -> None:
        del self._unfollowed[path]
        log.warning("PUT %s from %s has changed nothing, as its redirect was not followed (curl -L)", path, caller)


def _is_numbered_by_redirects(request: web.Request) -> bool:
    return "redirect" in request.query or "number" not in request.query


def _shows_a_proxy(request: web.Request) -> bool:
    """Before 1.29.7 nginx says `close` in HTTP/1.0. It says `upgrade` if it passes WebSockets."""
    connection = request.headers.get("Connection", "").lower()
    is_like_nginx = connection == "upgrade" or (connection == "close" and request.version < HttpVersion11)
    return is_like_nginx or any(header in request.headers for header in PROXY_HEADERS)


async def _start_at_once(shell: Shell, request: web.Request, start: Start) -> Reply:
    with suppress(TimeoutError):
        async with asyncio.timeout(LAST_ANSWER_S):
            if (reply := await _number_and_ask(shell, request, start)).result is not Result.NUMBERED:
                return reply
    return Reply(Result.UNAVAILABLE)


async def _number_and_ask(shell: Shell, request: web.Request, start: Start) -> Reply:
    """A number lapses if its first half changes, as when the home gets other replicas. The next needs a new sign."""
    came_at, number = clock(), NEW_NUMBER
    reply = await shell.ask(replace(start, number=number))
    for letter in PREFIX:
        has_been_used = number != NEW_NUMBER and reply.number is not None and reply.number[0] == number[0]
        if reply.number is None or has_been_used or not await _is_still_there(request, letter):
            break
        if start.stream.name in shell.relay.refusals:  # Another attempt was refused while this one got its number.
            break
        number = reply.number
        reply = await shell.ask(replace(start, number=number, waited_s=start.waited_s + clock() - came_at))
    return reply


async def _is_still_there(request: web.Request, letter: str) -> bool:
    if not _is_open(request):
        return False
    _send_ahead(request, letter)
    loop, pause_s = asyncio.get_running_loop(), FIRST_LOOK_S
    give_up_at = loop.time() + ACKNOWLEDGED_S
    while _is_open(request) and not _has_acknowledged_all(request):
        if loop.time() >= give_up_at:
            return False
        await asyncio.sleep(pause_s)
        pause_s = min(2 * pause_s, LATEST_LOOK_S)
    return _is_open(request)


def _send_ahead(request: web.Request, letter: str) -> None:
    """Sends the answer's next letter, and leaves it out of whichever response follows.

    If none follows, the connection is reset. A client would take an orderly close for the end of a malformed answer.
    """
    writer: Any = request.writer
    write_headers = writer.write_headers

    async def write_the_rest(status_line: str, headers: object) -> None:
        _reset_on_close(request, False)
        await write_headers(status_line[1:], headers)

    _reset_on_close(request, True)
    writer.write_headers = write_the_rest
    writer.transport.write(letter.encode())


def _reset_on_close(request: web.Request, resets: bool) -> None:
    if tcp := request.get_extra_info("socket"):
        with suppress(OSError):
            tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", resets, 0))


def _is_open(request: web.Request) -> bool:
    """Linux hands over what a connection had sent even after a reset, when its sender may have sent newer requests."""
    tcp = request.transport.get_extra_info("socket") if request.transport else None
    return tcp is not None and tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_ESTABLISHED


def _has_acknowledged_all(request: web.Request) -> bool:
    assert request.transport
    return not (request.transport.get_write_buffer_size() or _unacknowledged_bytes(request.get_extra_info("socket")))


def _unacknowledged_bytes(tcp: socket.socket) -> int:
    return int.from_bytes(ioctl(tcp.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)
