"""Tells whether a request's sender is still waiting for the answer, and whether the answer has reached it.

A request can be held up in the network for minutes after its sender has given it up, and its connection's reset can be
lost. So the relay sends the first byte of the answer, which is always the same, and waits until the sender's machine
has acknowledged that. A closed connection is reset instead.
"""

import asyncio
import socket
import struct
import sys
import termios
from collections.abc import Callable
from contextlib import suppress
from fcntl import ioctl
from typing import Any

from aiohttp import web

FIRST_BYTE = b"H"  # of `HTTP/1.1 200 OK`. Many clients and proxies would take an interim response for the answer
ACKNOWLEDGED_S = 5.0  # a sender across eight slow hops needs half of this
FIRST_LOOK_S, LATEST_LOOK_S = 0.005, 0.1  # the pause between looks for the acknowledgement doubles
RECEIPT_LOOK_S = 0.25  # longer than an acknowledgement is delayed, so one look is usually enough
TCP_ESTABLISHED = 1


async def is_still_there(request: web.Request) -> bool:
    _send_first_byte(request)
    loop, pause_s = asyncio.get_running_loop(), FIRST_LOOK_S
    give_up_at = loop.time() + ACKNOWLEDGED_S
    while is_open(request) and not _has_acknowledged_all(request):
        if loop.time() >= give_up_at:
            return False
        await asyncio.sleep(pause_s)
        pause_s = min(2 * pause_s, LATEST_LOOK_S)
    return is_open(request)


async def send_with_receipt(request: web.Request, response: web.Response, on_received: Callable[[], None]) -> None:
    """Sends a response, and later calls `on_received` if the sender's machine has acknowledged all of it.

    It looks through a copy of the socket, because the connection is often closed by then.
    """

    def look(looks_left: int) -> None:
        if _unacknowledged_bytes(tcp) <= fin_bytes:
            on_received()
        elif looks_left:
            loop.call_later(RECEIPT_LOOK_S, look, looks_left - 1)
            return
        tcp.close()

    loop, fin_bytes = asyncio.get_running_loop(), 0
    with suppress(OSError):
        await response.prepare(request)
        await response.write_eof()
        if request.transport and not request.transport.get_write_buffer_size():
            tcp = request.get_extra_info("socket").dup()
            loop.call_later(RECEIPT_LOOK_S, look, int(ACKNOWLEDGED_S / RECEIPT_LOOK_S))
            if not response.keep_alive:
                tcp.shutdown(socket.SHUT_WR)  # which closing the connection does not do while the copy is open
                fin_bytes = 1


def _send_first_byte(request: web.Request) -> None:
    """Sends it ahead, and leaves it out of whichever response follows.

    If none follows, the connection is reset. A client would take an orderly close for the end of a malformed answer.
    """
    writer: Any = request.writer
    write_headers, tcp = writer.write_headers, request.get_extra_info("socket")

    def resets_on_close(resets: bool) -> None:
        with suppress(OSError):
            tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", resets, 0))

    async def write_the_rest(status_line: str, headers: object) -> None:
        if request.transport:
            resets_on_close(False)
        await write_headers(status_line[len(FIRST_BYTE) :], headers)

    resets_on_close(True)
    writer.write_headers = write_the_rest
    writer.transport.write(FIRST_BYTE)


def is_open(request: web.Request) -> bool:
    """Linux hands over what a connection had sent even after a reset, when its sender may have sent newer requests."""
    tcp = request.transport.get_extra_info("socket") if request.transport else None
    return tcp is not None and tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_ESTABLISHED


def _has_acknowledged_all(request: web.Request) -> bool:
    assert request.transport
    return not (request.transport.get_write_buffer_size() or _unacknowledged_bytes(request.get_extra_info("socket")))


def _unacknowledged_bytes(tcp: socket.socket) -> int:
    return int.from_bytes(ioctl(tcp.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)
