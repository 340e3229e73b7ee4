"""The map reads answers that others have written, and anyone may connect to it."""

import asyncio
import socket
import tracemalloc
from contextlib import asynccontextmanager, closing, suppress

import pytest
from aiohttp import web

from airfare.serving import serving
from airfare_map.crawler import Crawler
from airfare_map.directory import Directory
from airfare_map.positions import Positions
from airfare_map.server import MapServer, Settings

pytestmark = pytest.mark.realtime


@asynccontextmanager
async def a_map(*urls):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        running = asyncio.create_task(MapServer(Settings(urls, None, 200, "", Positions())).run(listener))
        yield running, listener.getsockname()
        running.cancel()
        await asyncio.wait([running])


@pytest.mark.parametrize(
    "summary",
    [
        b'{"name": "a", "version": "1", "links": [["b", null, 1, 1, 1, 1%b]]}' % (b"0" * 400),
        b'{"name": "a", "version": "\xff"}',
    ],
    ids=["a huge number", "not UTF-8"],
)
def test_a_bad_summary_from_one_address_does_not_end_the_map(summary):
    async def answer(_):
        return web.Response(body=summary)

    async def run():
        app = web.Application()
        app.router.add_get("/v1/summary", answer)
        async with serving(app, "127.0.0.1", 0) as port, a_map(f"http://127.0.0.1:{port}") as (running, _):
            await asyncio.wait([running], timeout=3)
            return running.exception() if running.done() else None

    assert asyncio.run(run()) is None


def test_a_visitor_cannot_park_a_megabyte_of_headers_on_a_connection():
    async def run():
        async with a_map() as (_, address), asyncio.timeout(20):
            reader, writer = await asyncio.open_connection(*address)
            with closing(writer), suppress(ConnectionError):
                writer.write(b"GET / HTTP/1.1\r\n" + b"".join(b"h%d: %b\r\n" % (n, b"x" * 8000) for n in range(120)))
                await reader.read()

    asyncio.run(run())


def test_many_large_answers_that_never_end_do_not_fill_the_maps_memory():
    head, body = b"HTTP/1.1 200 OK\r\nContent-Length: 4000000\r\n\r\n", bytes(3_900_000)
    accepting = asyncio.Lock()

    async def answer(listener):
        loop = asyncio.get_running_loop()
        async with accepting:
            tcp, _ = await loop.sock_accept(listener)
        with tcp:
            await loop.sock_sendall(tcp, head)
            await loop.sock_sendall(tcp, body)
            await asyncio.Future()

    async def run(listener):
        directory = Directory([f"http://127.0.0.1:{listener.getsockname()[1]}/{n}" for n in range(50)])
        async with Crawler(directory, None, 10_000) as crawler:
            tasks = [asyncio.create_task(work) for work in (crawler.run(), *(answer(listener) for _ in range(50)))]
            await asyncio.sleep(2)
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    tracemalloc.start()
    try:
        with socket.create_server(("127.0.0.1", 0), backlog=50) as listener:
            listener.setblocking(False)
            asyncio.run(run(listener))
        assert tracemalloc.get_traced_memory()[1] < 100_000_000
    finally:
        tracemalloc.stop()
