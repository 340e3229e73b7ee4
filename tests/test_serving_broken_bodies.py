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


def peak_bytes(server, *packets):
    async def answer(_):
        return web.Response()

    async def run():
        app = web.Application()
        app.router.add_get("/", answer)
        async with serving(app, "127.0.0.1", 0, **SERVERS[server]) as port, asyncio.timeout(60):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            with closing(writer), suppress(ConnectionError):
                tracemalloc.start()
                for packet in packets:
                    if not writer.is_closing():
                        writer.write(packet)
                    await asyncio.sleep(0.05)
                await reader.read()
            return tracemalloc.get_traced_memory()[1]

    try:
        return uvloop.run(run())
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("server", SERVERS)
@pytest.mark.parametrize("before", [b"", HEAD + b"\r\n"], ids=["first", "second"])
def test_12_kb_of_chunks_and_a_bad_one_do_not_take_megabytes(server, before):
    assert peak_bytes(server, before + BROKEN) < 1_500_000


@pytest.mark.parametrize("header", [[b"Transfer-Encoding"], [b"tRANSFER-", b"encoding"]], ids=["whole", "in pieces"])
def test_broken_chunks_take_no_megabytes_in_a_request_that_aiohttp_refuses_before_any_handler_sees_it(header):
    rest, chunks = b": chunked\r\nExpect: nothing\r\n\r\n", BROKEN.partition(b"\r\n\r\n")[2]
    assert peak_bytes("public", HEAD + b"\r\n", HEAD, *header, rest, chunks) < 1_500_000
