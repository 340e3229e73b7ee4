"""Reading a request's body."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from airfare.daemon.parameters import read_body


def test_a_server_with_no_bound_on_unfinished_bodies_reads_one_that_comes_after_its_headers():
    async def double(request):
        is_read.set()
        return web.json_response(2 * await read_body(request, int))

    async def late_body():
        yield b"2"
        await is_read.wait()
        yield b"1"

    async def story():
        (app := web.Application()).router.add_post("/", double)
        async with TestClient(TestServer(app)) as client, client.post("/", data=late_body()) as answer:
            return await answer.text()

    is_read = asyncio.Event()
    assert asyncio.run(story()) == "42"
