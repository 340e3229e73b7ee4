"""A request whose body is broken must cost a server no more than any other."""

import asyncio
import tracemalloc
from contextlib import closing, suppress

import pytest
import uvloop
from aiohttp import web

from airfare.serving import Public, serving

HEAD = b"GET / HTTP/1.1\r\nHost: a\r\n"
BROKEN = HEAD + b"Transfer-Encoding: chunked\r\n\r\n" + b"1\r\na\r\n" * 2000 + b"zz\r\n\r\n"
SERVERS = {"public": {"public": Public()}, "guest": {"trusts": lambda _: False, "is_guest": lambda _: True}}


@pytest.mark.parametrize("server", SERVERS)
@pytest.mark.parametrize("before", [b"", HEAD + b"\r\n"], ids=["first", "second"])
def test_12_kb_of_chunks_and_a_bad_one_do_not_take_megabytes(server, before):
    async def answer(_):
        return web.Response()

    async def peak_bytes():
        app = web.Application()
        app.router.add_get("/", answer)
        async with serving(app, "127.0.0.1", 0, **SERVERS[server]) as port, asyncio.timeout(60):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            with closing(writer), suppress(ConnectionError):
                tracemalloc.start()
                writer.write(before + BROKEN)
                await reader.read()
            return tracemalloc.get_traced_memory()[1]

    try:
        assert uvloop.run(peak_bytes()) < 1_500_000
    finally:
        tracemalloc.stop()
