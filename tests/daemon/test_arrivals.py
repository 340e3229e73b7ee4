"""Requests without a number whose sender has given them up, although the relay never hears its reset."""

import asyncio
import ctypes
import json
import re
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

import pytest
from aiohttp import web

from airfare.client import Client
from airfare.daemon.api import json_response
from airfare.daemon.arrivals import send_with_receipt
from airfare.daemon.shell import ANSWERED_S
from airfare.model.stream import Reply, Result
from airfare.serving import serving
from tests.daemon.rooftops import LADDER, airfare, chain, wait_for

pytestmark = pytest.mark.realtime

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # the BPF program `ret #0`


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    with chain(tmp_path_factory.mktemp("mesh")) as rooftops:
        yield rooftops[0]
        assert "Traceback" not in rooftops[0].log


def connect(home):
    return closing(socket.create_connection(("127.0.0.1", home.port), timeout=15))


def arrive_unheard(attempt, path, body):
    """The request arrives, and from then on nothing at all comes back from its sender's end."""
    attempt.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))
    arrive(attempt, path, body)


def arrive(attempt, path, body):
    content = json.dumps(body)
    head = f"PUT /v1/streams/{path} HTTP/1.0\r\nHost: 127.0.0.1\r\nContent-Length: {len(content)}\r\n\r\n"
    attempt.sendall((head + content).encode())


def hear_the_answer(attempt):
    attempt.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    with attempt.makefile("rb") as answer:
        return answer.readline().split()[:2]


def test_a_late_cap_does_not_undo_a_later_one(home):
    home.start_stream("capped")
    with connect(home) as attempt:
        for kbps in (2000, 500):
            assert home.call("PUT", "/v1/streams/capped/cap", {"kbps": kbps})[0] == 200
        arrive_unheard(attempt, "capped/cap", {"kbps": 2000})
        time.sleep(1)
        assert home.live_streams()["capped"] == 500


def test_a_late_start_does_not_run(home):
    with connect(home) as attempt:
        arrive_unheard(attempt, "late", {"to": "c", "ladder": LADDER})
        time.sleep(1)
        assert "late" not in home.live_streams()


@pytest.mark.parametrize("is_overtaken", [True, False])
def test_a_cap_whose_sender_is_heard_only_later_takes_effect_unless_another_has_come_since(home, is_overtaken):
    name = f"slow-{is_overtaken}"
    home.start_stream(name)
    with connect(home) as attempt:
        arrive_unheard(attempt, f"{name}/cap", {"kbps": 2000})
        home.call("GET", "/v1/status")
        if is_overtaken:
            assert home.call("PUT", f"/v1/streams/{name}/cap", {"kbps": 500})[0] == 200
        assert hear_the_answer(attempt) == [b"HTTP/1.0", b"200"]
    assert home.live_streams()[name] == (500 if is_overtaken else 2000)


def test_a_start_whose_sender_is_heard_only_after_its_retry_was_refused_does_not_run(home):
    with connect(home) as attempt:
        arrive_unheard(attempt, "overtaken", {"to": "c", "ladder": LADDER})
        home.call("GET", "/v1/status")
        assert home.start_stream("overtaken", ladder=[[900_000, 50]])[0] == 409
        assert hear_the_answer(attempt) == [b"HTTP/1.0", b"503"]
    assert "overtaken" not in home.live_streams()


def test_clients_that_cap_at_once_are_all_answered(home):
    """On a connection that is kept alive, acknowledgements are delayed, so that the others overtake its requests."""
    home.start_stream("shared")

    def slide(keeps_alive):
        with closing(HTTPConnection("127.0.0.1", home.port, timeout=15)) as connection:
            for kbps in range(500, 520):
                connection.request("PUT", "/v1/streams/shared/cap", json.dumps({"kbps": kbps}))
                with connection.getresponse() as response:
                    assert json.load(response)["result"] == "ok"
                if not keeps_alive:
                    connection.close()

    with ThreadPoolExecutor() as pool:
        list(pool.map(slide, [False, False, True]))
    assert home.live_streams()["shared"] == 519


def test_requests_that_are_sent_together_get_whole_answers_in_turn(home):
    home.start_stream("piped")
    cap = b'PUT /v1/streams/piped/cap HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 12\r\n%b\r\n{"kbps":%d}'
    with connect(home) as connection, connection.makefile("rb") as answers:
        connection.sendall(cap % (b"", 600) + cap % (b"Expect: 100-continue\r\nConnection: close\r\n", 700))
        assert re.findall(rb"(?m)^H*T+P/1.1 \d+", answers.read()) == [b"HTTP/1.1 %d" % n for n in (200, 100, 200)]
    assert home.live_streams()["piped"] == 700


@pytest.mark.parametrize("sender", ["HTTP/1.0", "the shell", "unheard"])
def test_a_stream_that_nobody_follows_has_its_rank_after_a_crash_only_if_its_ok_has_arrived(tmp_path, sender):
    terms = {"to": "c", "ladder": [[15_000, 55]], "priority": 1}
    with chain(tmp_path) as (home, middle, _), connect(home) as attempt:
        if sender == "the shell":
            command = "stream start first --to c --ladder 15000:55 --priority 1 --relay"
            assert airfare(*command.split(), home.url).returncode == 0
        else:
            number = home.call("PUT", "/v1/streams/first?number=new", terms)[1]["number"]
            send = arrive_unheard if sender == "unheard" else arrive
            send(attempt, "first?number={},{}".format(*number), terms)
        if sender == "HTTP/1.0":
            with attempt.makefile("rb") as answer:
                assert answer.read().startswith(b"HTTP/1.0 200")
        wait_for(lambda: "first" in home.live_streams())
        time.sleep(ANSWERED_S + 4)
        home.stop()
        wait_for(lambda: middle.start_stream("other", ladder=terms["ladder"])[0] == 200, seconds=90)
        home.start()
        home.wait_until_ready()

        def states():
            streams = (home, "first"), (middle, "other")
            return [relay.call("GET", f"/v1/streams/{name}")[1]["grant"]["state"] for relay, name in streams]

        if sender == "unheard":
            time.sleep(5)
            assert states() == ["stalled", "active"]
        else:
            wait_for(lambda: states() == ["active", "preempted"])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/a-stream-that-nobody-followed-lost-its-rank.md"
)
def test_a_start_whose_ok_a_proxy_has_lost_evicts_nobody_after_a_crash(tmp_path):
    """The test is the proxy: it takes the `ok`, and the sender that it stands for asks again only much later."""
    terms = {"ladder": [[15_000, 55]], "priority": 1, "asked_at": 1, "unanswered": True}
    with chain(tmp_path) as (home, middle, _):
        try:
            assert home.start_stream("first", **terms)[0] == 200
            time.sleep(ANSWERED_S + 4)
            home.stop()
            wait_for(lambda: middle.start_stream("other", ladder=terms["ladder"])[0] == 200, seconds=90)
            home.start()
            home.wait_until_ready()
        except AssertionError as error:
            pytest.fail(f"the case was not reached: {error}")
        assert home.start_stream("first", **terms)[0] == 409
        time.sleep(5)
        assert middle.call("GET", "/v1/streams/other")[1]["grant"]["state"] == "active"


@pytest.mark.parametrize("sender", ["plain", "the library"])
def test_an_answer_counts_as_received_although_its_sender_closes_at_once(sender):
    async def run():
        async def answer(request):
            response = json_response(Reply(Result.OK))
            if sender == "plain":
                await response.prepare(request)
                await response.write_eof()
                plain.recv(4096)  # before the relay runs again
                plain.close()
            await send_with_receipt(request, response, lambda: receipts.put_nowait(request.path))
            return response

        receipts, app = asyncio.Queue(), web.Application()
        app.add_routes([web.delete("/{path:.*}", answer)])
        async with serving(app, "127.0.0.1", 0) as port, asyncio.timeout(20):
            if sender == "plain":
                plain = socket.create_connection(("127.0.0.1", port), timeout=15)
                plain.sendall(b"DELETE /last HTTP/1.1\r\nHost: relay\r\n\r\n")
            else:
                async with Client(f"127.0.0.1:{port}") as client:
                    for name in "first", "second", "last":  # Later ones are acknowledged with a delay.
                        await client.stop(name)
            while not (await receipts.get()).endswith("/last"):
                pass

    asyncio.run(run())
