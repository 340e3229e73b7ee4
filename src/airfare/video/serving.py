"""Runs a web application until it is told to stop."""

import asyncio
import signal
from collections.abc import Callable

from aiohttp import web
from yarl import URL

from airfare.video.errors import VideoError

IDLE_S = 60  # then a connection is closed; left to itself, aiohttp would wait an hour


async def serve(app: web.Application, host: str, port: int, on_listening: Callable[[str], None]) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.5, keepalive_timeout=IDLE_S)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, host, port).start()
        except OSError as error:
            raise VideoError(f"cannot listen: {error.strerror}") from None
        on_listening(str(URL.build(scheme="http", host=host, port=runner.addresses[0][1])))
        await stop.wait()
    finally:
        await runner.cleanup()
