"""The API's listening socket, and the bounds on what a stranger can make it hold.

Every connection is a stranger's until its first request is trusted. Until then aiohttp sees that request's head
and not a byte more, so the bounds hold however aiohttp answers that head, and whether or not our code gets to see it.
"""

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
MAX_UNTRUSTED_BYTES = 3 * MAX_HEAD_BYTES  # with a body, which may be too long and still deserve an answer
IDLE_S = 30
LINGER_S = 1  # for the rest of a body that was turned down

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class _Caller(asyncio.Protocol):
    """A connection that is not trusted yet. aiohttp would keep 2 MB of headers for anyone."""

    def __init__(self, server: web.Server, callers: "dict[_Caller, None]") -> None:
        self._server, self._callers = server, callers
        self._handler: asyncio.Protocol | None = None
        self._held = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timeout = asyncio.get_running_loop().call_later(IDLE_S, self.hang_up)
        if len(self._callers) >= MAX_CALLERS:
            next(iter(self._callers)).hang_up()
        self._callers[self] = None

    def data_received(self, data: bytes) -> None:
        self._held += data
        if len(self._held) > MAX_UNTRUSTED_BYTES:
            self.hang_up()
        elif self._handler is None:
            self._look_for_head()

    def connection_lost(self, exc: Exception | None) -> None:
        self._leave()
        if self._handler is not None:
            self._handler.connection_lost(exc)

    def hang_up(self) -> None:
        self._leave()
        self._transport.abort()

    def hand_over(self) -> None:
        assert self._handler is not None
        self._leave()
        self._transport.set_protocol(self._handler)
        self._pass_on(self._handler, len(self._held))

    def _look_for_head(self) -> None:
        if blank_line := re.search(rb"[^\r\n]\r?\n\r?\n", self._held[:MAX_HEAD_BYTES]):
            self._handler = self._server()
            self._handler.connection_made(self._transport)
            self._pass_on(self._handler, blank_line.end())
        elif len(self._held) >= MAX_HEAD_BYTES:
            self.hang_up()

    def _pass_on(self, handler: asyncio.Protocol, size: int) -> None:
        data, self._held = self._held[:size], self._held[size:]
        try:
            if data:
                handler.data_received(data)
        except Exception:  # odd targets trip the parser, which must not pass for a bug of ours
            self._transport.abort()

    def _leave(self) -> None:
        self._callers.pop(self, None)
        self._timeout.cancel()


@asynccontextmanager
async def serving(
    app: web.Application, host: str, port: int, trusts: Callable[[web.Request], bool] = lambda _: True
) -> AsyncIterator[int]:
    """Gives the port that it listens on."""

    @web.middleware
    async def vet(request: web.Request, handler: Handler) -> web.StreamResponse:
        caller = request.transport.get_protocol() if request.transport else None
        if isinstance(caller, _Caller) and trusts(request):
            caller.hand_over()
        return await handler(request)

    app.middlewares.insert(0, vet)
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
