"""Tells whether a request's sender is still waiting for the answer, and whether the answer has reached it.

A request can be held up in the network for minutes after its sender has given it up, and its connection's reset can be
lost. So the relay sends the first byte of the answer, which is always the same, and waits until the sender's machine
has acknowledged that. A closed connection is reset instead.
"""

import asyncio
import socket
import sys
import termios
from collections.abc import Callable
from contextlib import suppress
from fcntl import ioctl

from aiohttp import web

ACKNOWLEDGED_S = 5.0  # a sender across eight slow hops needs half of this
RECEIPT_LOOK_S = 0.25  # longer than an acknowledgement is delayed, so one look is usually enough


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


def _unacknowledged_bytes(tcp: socket.socket) -> int:
    return int.from_bytes(ioctl(tcp.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)
