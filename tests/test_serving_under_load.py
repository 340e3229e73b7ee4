"""A server shares its event loop with a relay. No test here needs anything to be quick."""

import asyncio
import select
import socket
import time
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from itertools import pairwise

import uvloop
from aiohttp import web
from aiohttp.web_protocol import RequestHandler

from airfare.serving import HEADS_PER_TURN, MAX_GUESTS, serving

REQUEST = b"GET / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"


@asynccontextmanager
async def connected(answer, count, **access):
    app = web.Application()
    app.router.add_get("/", answer)
    async with asyncio.timeout(60), serving(app, "127.0.0.1", 0, **access) as port, AsyncExitStack() as stack:
        yield [stack.enter_context(socket.create_connection(("127.0.0.1", port))) for _ in range(count)]


async def nothing(_):
    return web.Response(status=204)


def unanswered(callers):
    poll = select.poll()
    for caller in callers:
        poll.register(caller, select.POLLIN)
    return len(callers) - len(poll.poll(0))


def test_200_new_connections_are_answered_within_100_turns_of_the_loop():
    """Each pending start has a connection of its own, and a busy home's loop makes 100 turns in 10 s."""

    async def play():
        async with connected(nothing, 200) as callers:
            for caller in callers:
                caller.sendall(REQUEST)
            for _ in range(100):
                await asyncio.sleep(0)
            return unanswered(callers)

    assert uvloop.run(play()) == 0


def test_strangers_who_all_finish_their_requests_at_once_are_taken_up_over_many_turns():
    turn, vetted = 0, Counter()

    def trusts(_):
        vetted[turn] += 1
        return False

    async def play():
        nonlocal turn
        async with connected(nothing, 400, trusts=trusts) as callers:
            await asyncio.sleep(0.2)
            for caller in callers:
                caller.sendall(REQUEST)
            while vetted.total() < len(callers):
                turn += 1
                await asyncio.sleep(0)

    uvloop.run(play())
    assert max(vetted.values()) <= 2 * HEADS_PER_TURN


def test_guests_who_ask_for_costly_answers_leave_the_loop_most_of_its_time():
    began = []

    async def costly(_):
        began.append(time.monotonic())
        time.sleep(0.01)
        return web.Response(status=204)

    async def play():
        async with connected(costly, 10, trusts=lambda _: False, is_guest=lambda _: True) as callers:
            for caller in callers:
                caller.sendall(2 * REQUEST)
            while len(began) < 2 * len(callers):
                await asyncio.sleep(0.01)

    uvloop.run(play())
    assert min(later - earlier for earlier, later in pairwise(began)) > 0.03


def test_a_guests_requests_are_parsed_one_at_a_time(monkeypatch):
    sizes, data_received = [], RequestHandler.data_received
    monkeypatch.setattr(
        RequestHandler, "data_received", lambda self, data: (sizes.append(len(data)), data_received(self, data))
    )

    async def play():
        async with connected(nothing, 1, trusts=lambda _: False, is_guest=lambda _: True) as (caller,):
            caller.sendall(100 * REQUEST)
            while sum(sizes) < 100 * len(REQUEST):
                await asyncio.sleep(0.01)

    uvloop.run(play())
    assert max(sizes) == len(REQUEST)


def test_guests_who_do_not_read_their_answers_cannot_fill_the_memory():
    body, transports = bytes(10_000_000), []

    async def large(request):
        transports.append(request.transport)
        return web.Response(body=body)

    async def play():
        async with connected(large, MAX_GUESTS // 2, trusts=lambda _: False, is_guest=lambda _: True) as callers:
            for caller in callers:
                with suppress(OSError):
                    caller.sendall(REQUEST)
            while len(transports) < len(callers):
                await asyncio.sleep(0.01)
            return sum(each.get_write_buffer_size() for each in transports if not each.is_closing())

    assert uvloop.run(play()) < 2 * len(body)
