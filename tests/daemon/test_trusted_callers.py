"""A caller with the token cannot hold a relay's memory, time or airtime without limit."""

import asyncio
import json
import select
import socket
from contextlib import ExitStack, suppress
from http.client import HTTPResponse

import aiohttp
import pytest

from airfare.daemon.open_files import raise_file_limit
from tests.daemon.rooftops import chain, wait_for

pytestmark = [pytest.mark.realtime, pytest.mark.slow]

STATUS = b"GET /v1/status HTTP/1.1\r\nHost: 127.0.0.1\r\n"


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    raise_file_limit()
    with chain(tmp_path_factory.mktemp("mesh")) as rooftops:
        yield rooftops[0]
        assert "Traceback" not in rooftops[0].log


def connect(stack, home):
    return stack.enter_context(socket.create_connection(("127.0.0.1", home.port), timeout=40))


def test_bodies_that_never_end_get_503(home):
    with ExitStack() as stack:
        callers = []
        for _ in range(1100):
            callers.append(tcp := connect(stack, home))
            tcp.sendall(b"PUT /v1/streams/half HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 900\r\n\r\n{")
        assert {tcp.recv(12) for tcp in callers} == {b"HTTP/1.1 503"}


def test_the_oldest_of_many_long_heads_that_never_end_is_cut_off(home):
    with ExitStack() as stack:
        callers, first = [connect(stack, home) for _ in range(40)], select.poll()
        for tcp in callers:
            tcp.sendall(STATUS + b"\r\n")
            tcp.recv(12)
            with suppress(OSError):
                tcp.sendall(STATUS + b"".join(b"h%d: %b\r\n" % (n, b"x" * 8000) for n in range(120)))
        first.register(callers[0], select.POLLRDHUP)
        assert first.poll(15_000)


@pytest.mark.parametrize(("count", "answer"), [(2, b"HTTP/1.1 200"), (3, b""), (100, b"")])
def test_the_limit_on_headers_holds_for_a_connections_later_requests_too(home, count, answer):
    with ExitStack() as stack, HTTPResponse(tcp := connect(stack, home)) as first:
        tcp.sendall(STATUS + b"\r\n")
        first.begin(), first.read()
        received = b""
        with suppress(ConnectionError):
            tcp.sendall(STATUS + b"".join(b"h%d: %b\r\n" % (n, b"x" * 8000) for n in range(count)) + b"\r\n")
            received = tcp.recv(12)
        assert received == answer


def test_long_heads_that_wait_behind_a_follower_count_as_unfinished(home):
    follow = b"GET /v1/streams/followed/grants HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
    home.start_stream("followed")
    with ExitStack() as stack:
        callers, first = [connect(stack, home) for _ in range(1000)], select.poll()
        for tcp in callers:
            tcp.sendall(STATUS + b"\r\n")
            tcp.recv(12)
            tcp.sendall(follow + STATUS + b"".join(b"h%d: %b\r\n" % (n, b"x" * 8000) for n in range(5)))
        first.register(callers[0], select.POLLRDHUP)
        assert first.poll(15_000)


def test_a_follower_that_answers_no_ping_stops_counting_although_a_proxy_acknowledges_for_it(home):
    def is_followed():
        return home.call("GET", "/v1/streams/dead")[1]["followed"]

    async def follow_and_fall_silent():
        async with aiohttp.ClientSession() as http, http.ws_connect(f"{home.url}/v1/grants") as websocket:
            await websocket.send_json({"follow": {"1": {"stream": "dead"}}})
            wait_for(is_followed)
            wait_for(lambda: not is_followed(), 40)

    home.start_stream("dead")
    asyncio.run(follow_and_fall_silent())


def test_a_new_follower_is_no_news_to_the_others_whose_events_are_stamped_if_they_ask(home):
    home.start_stream("popular", ladder=[[500, 55]])
    with home.open("GET", "/v1/streams/popular/grants?stamps=true") as events:
        for _ in range(20):
            with home.open("GET", "/v1/streams/popular/grants") as others:
                assert others.readline().startswith(b"data:")
        home.call("DELETE", "/v1/streams/popular")
        lines = events.read().split(b"\n")
    grants = [json.loads(line[5:]) for line in lines if line.startswith(b"data:")]
    stamps = [float(line[3:]) for line in lines if line.startswith(b"id:")]
    assert len(grants) < 10 and len(stamps) >= len(grants) and stamps == sorted(stamps)


@pytest.mark.xfail(strict=True, reason="Server-sent events have no way back for a ping.")
def test_a_reader_of_events_that_has_died_stops_counting_although_a_proxy_acknowledges_for_it(home):
    home.start_stream("unread")
    with home.open("GET", "/v1/streams/unread/grants"):
        wait_for(lambda: not home.call("GET", "/v1/streams/unread")[1]["followed"], 15)
