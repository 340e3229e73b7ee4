"""Runs a web application that anyone may connect to, with bounds on what they can make it hold."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing
from typing import cast

from aiohttp import web

from airfare_video.errors import VideoError

IDLE_S = 60  # then a connection is closed; left to itself, aiohttp would wait an hour
MAX_CONNECTIONS = 8192  # four for each viewer
MAX_CONNECTIONS_AN_ADDRESS = 128  # a browser opens six
MAX_HEADERS, MAX_LINE_BYTES = 40, 4096  # by default, one request could hold 1 MB


class _Connections:
    """At a bound, the address with the most gives up the one on which it has been silent longest."""

    def __init__(self, is_proxy: Callable[[str], bool]) -> None:
        self._is_proxy = is_proxy
        self._by_address: dict[str, dict[asyncio.Transport, None]] = {}
        self._count = 0

    def add(self, address: str, transport: asyncio.Transport) -> None:
        self._by_address.setdefault(address, {})[transport] = None
        self._count += 1
        if len(self._by_address[address]) > MAX_CONNECTIONS_AN_ADDRESS and not self._is_proxy(address):
            self._hang_up_on(address)
        elif self._count > MAX_CONNECTIONS:
            self._hang_up_on(max(self._by_address, key=lambda each: len(self._by_address[each])))

    def heard(self, address: str, transport: asyncio.Transport) -> None:
        if transport in (its := self._by_address.get(address, {})):
            its[transport] = its.pop(transport)

    def discard(self, address: str, transport: asyncio.Transport) -> None:
        if transport in (its := self._by_address.get(address, {})):
            del its[transport]
            self._count -= 1
            if not its:
                del self._by_address[address]

    def _hang_up_on(self, address: str) -> None:
        transport = next(iter(self._by_address[address]))
        self.discard(address, transport)
        transport.abort()


class _Counted(web.RequestHandler):
    def __init__(self, server: web.Server, connections: _Connections) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            keepalive_timeout=IDLE_S,
            max_headers=MAX_HEADERS,
            max_line_size=MAX_LINE_BYTES,
            max_field_size=MAX_LINE_BYTES,
            auto_decompress=False,
        )
        self._all = connections

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._entry = (transport.get_extra_info("peername") or ("",))[0], cast(asyncio.Transport, transport)
        self._all.add(*self._entry)

    def data_received(self, data: bytes) -> None:
        self._all.heard(*self._entry)
        super().data_received(data)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._all.discard(*self._entry)
        super().connection_lost(exc)


@asynccontextmanager
async def listening(
    app: web.Application, host: str, port: int, is_proxy: Callable[[str], bool] = lambda address: False
) -> AsyncIterator[int]:
    """Gives the port that it listens on. A proxy speaks for many, so the bound on one address does not apply to it."""
    # A request may be held for minutes, so its handler must end when its player hangs up.
    runner = web.AppRunner(app, shutdown_timeout=0.5, handler_cancellation=True)
    connections = _Connections(is_proxy)
    await runner.setup()
    server, loop = cast(web.Server, runner.server), asyncio.get_running_loop()
    try:
        try:
            listener = await loop.create_server(lambda: _Counted(server, connections), host, port)
        except OSError as error:
            raise VideoError(f"cannot listen: {error.strerror}") from None
        with closing(listener):
            yield listener.sockets[0].getsockname()[1]
    finally:
        await runner.cleanup()
