"""A test's server that closes just as a connection arrives leaves no socket for a later test to be blamed for."""

import asyncio
import gc
import socket

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer


@pytest.mark.parametrize("turns", range(6))
def test_a_connection_that_arrives_as_its_server_closes_is_closed(turns, recwarn):
    async def story():
        with socket.socket() as caller:
            await (server := TestServer(web.Application())).start_server(shutdown_timeout=0.1)
            async with server:
                caller.connect((server.host, server.port))
                for _ in range(turns):
                    await asyncio.sleep(0)
            await asyncio.sleep(0.01)

    asyncio.run(story())
    gc.collect()
    assert not [str(each.message) for each in recwarn]
