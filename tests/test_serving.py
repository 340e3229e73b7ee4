import asyncio
import subprocess
import sys
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress

import pytest
from aiohttp import web

from airfare.serving import Public, serving


@asynccontextmanager
async def callers():
    """Gives a way to connect from an address. A caller asks once, and gives the status or None if it was cut off."""

    async def answer(_):
        return web.Response(status=204)

    async def connect(address):
        reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=(address, 0))
        stack.enter_context(closing(writer))

        async def ask(headers=b""):
            with suppress(ConnectionError, asyncio.IncompleteReadError):
                writer.write(b"GET / HTTP/1.1\r\nHost: origin\r\n%b\r\n" % headers)
                return int((await reader.readuntil(b"\r\n\r\n")).split()[1])

        assert await ask() == 204
        return ask

    app = web.Application()
    app.router.add_get("/", answer)
    async with (
        asyncio.timeout(60),
        serving(app, "127.0.0.1", 0, public=Public(5, 3)) as port,
        AsyncExitStack() as stack,
    ):
        yield connect


def test_an_address_with_too_many_connections_loses_the_one_that_it_has_used_least_lately():
    async def run():
        async with callers() as connect:
            asks = [await connect("127.0.0.2") for _ in range(3)]
            await asks[0]()
            asks.append(await connect("127.0.0.2"))
            return [await ask() for ask in asks]

    assert asyncio.run(run()) == [204, None, 204, 204]


def test_a_full_origin_makes_room_at_the_cost_of_the_address_with_the_most():
    async def run():
        async with callers() as connect:
            asks = [await connect(f"127.0.0.{host}") for host in (2, 3, 4, 4, 4, 5)]
            return [await ask() for ask in asks]

    assert asyncio.run(run()) == [204, 204, None, 204, 204, 204]


@pytest.mark.parametrize("headers", [b"X: y\r\n" * 50, b"X: %b\r\n" % (b"y" * 5000)], ids=["many", "long"])
def test_a_request_with_outsize_headers_is_turned_down_and_its_connection_no_longer_counts(headers):
    async def run():
        async with callers() as connect:
            kept = await connect("127.0.0.2")
            return {await (await connect("127.0.0.2"))(headers) for _ in range(6)}, await kept()

    assert asyncio.run(run()) == ({400}, 204)


def test_listening_on_an_ipv4_address_starts_no_threads():
    script = """
import os, uvloop
from aiohttp import web
from airfare.serving import serving

async def run():
    before = os.listdir("/proc/self/task")
    async with serving(web.Application(), "127.0.0.1", 0):
        assert os.listdir("/proc/self/task") == before

uvloop.run(run())
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_connection_that_is_being_answered_outlasts_the_idle_ones_of_its_address():
    async def answer(request):
        if "slow" in request.query:
            has_begun.set()
            await may_end.wait()
        return web.Response(status=204)

    async def run():
        async with (
            asyncio.timeout(60),
            serving(app, "127.0.0.1", 0, public=Public(5, 3)) as port,
            AsyncExitStack() as stack,
        ):
            answers = []
            for query in b"slow", *[b""] * 6:
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
                stack.enter_context(closing(writer)).write(b"GET /?%b HTTP/1.1\r\nHost: origin\r\n\r\n" % query)
                answers.append(asyncio.create_task(reader.readline()))
                await (has_begun.wait() if query else answers[-1])
            may_end.set()
            return await asyncio.gather(*answers)

    app, has_begun, may_end = web.Application(), asyncio.Event(), asyncio.Event()
    app.router.add_get("/", answer)
    assert [line.split()[1] for line in asyncio.run(run())] == [b"204"] * 7
