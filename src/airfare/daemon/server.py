"""The API's listening socket, and the bounds on what a stranger can make it hold."""

import asyncio
import re
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing
from typing import cast

from aiohttp import web

from airfare.daemon.config import ConfigError

BACKLOG = 4096  # every follower may come back at once
MAX_CALLERS = 1024  # the one that has waited longest makes room
MAX_HEAD_BYTES = 16_384
IDLE_S = 30
LINGER_S = 1  # for the rest of a body that was turned down

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class _Caller(asyncio.Protocol):
    """A connection, until its first request's headers are all here. aiohttp would keep 2 MB of them for anyone."""

    def __init__(self, server: web.Server, callers: "dict[_Caller, None]") -> None:
        self._server, self._callers, self._head = server, callers, b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timeout = asyncio.get_running_loop().call_later(IDLE_S, self.hang_up)
        if len(self._callers) >= MAX_CALLERS:
            next(iter(self._callers)).hang_up()
        self._callers[self] = None

    def data_received(self, data: bytes) -> None:
        self._head += data
        if re.search(rb"[^\r\n]\r?\n\r?\n", self._head[:MAX_HEAD_BYTES]):
            self._hand_over()
        elif len(self._head) >= MAX_HEAD_BYTES:
            self.hang_up()

    def connection_lost(self, exc: Exception | None) -> None:
        self._leave()

    def hang_up(self) -> None:
        self._leave()
        self._transport.abort()

    def _hand_over(self) -> None:
        self._leave()
        handler = self._server()
        self._transport.set_protocol(handler)
        handler.connection_made(self._transport)
        try:
            handler.data_received(self._head)
        except Exception:  # odd targets trip the parser, which must not pass for a bug of ours
            self._transport.abort()

    def _leave(self) -> None:
        self._callers.pop(self, None)
        self._timeout.cancel()


@asynccontextmanager
async def serving(app: web.Application, host: str, port: int) -> AsyncIterator[int]:
    """Gives the port that it listens on."""
    runner = web.AppRunner(
        app,
        access_log=None,
        handler_cancellation=True,
        shutdown_timeout=0.05,
        keepalive_timeout=IDLE_S,
        lingering_time=LINGER_S,
        auto_decompress=False,
    )
    await runner.setup()
    server, loop = cast(web.Server, runner.server), asyncio.get_running_loop()
    callers: dict[_Caller, None] = {}
    try:
        try:
            listener = await loop.create_server(lambda: _Caller(server, callers), host, port, backlog=BACKLOG)
        except OSError as error:
            raise ConfigError(f"api: cannot listen on {host} port {port}: {error.strerror}") from error
        with closing(listener):
            yield listener.sockets[0].getsockname()[1]
    finally:
        for caller in list(callers):
            caller.hang_up()
        await runner.cleanup()
