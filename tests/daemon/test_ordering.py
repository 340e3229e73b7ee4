"""Requests without a number whose sender has given them up, although the relay never hears its reset."""

import ctypes
import json
import re
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urljoin

import pytest

from tests.daemon.rooftops import LADDER, chain, location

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
        text = answer.read().decode()
    return int(text.split()[1]), re.findall(r"Location: \./(\S+)", text)[0]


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
    redirected = location(home, f"/v1/streams/{name}/cap", {"kbps": 2000})
    if is_overtaken:
        assert home.call("PUT", f"/v1/streams/{name}/cap", {"kbps": 500})[0] == 200
    assert home.call("PUT", redirected, {"kbps": 2000}, redirects=0)[0] == 200
    assert home.live_streams()[name] == (500 if is_overtaken else 2000)


def test_a_start_whose_sender_is_heard_only_after_its_retry_was_refused_does_not_run(home):
    with connect(home) as attempt:
        arrive_unheard(attempt, "overtaken", {"to": "c", "ladder": LADDER})
        home.call("GET", "/v1/status")
        assert home.start_stream("overtaken", ladder=[[900_000, 50]])[0] == 409
        status, onward = hear_the_answer(attempt)
    assert status == 307
    assert home.call("PUT", f"/v1/streams/{onward}", {"to": "c", "ladder": LADDER}, redirects=0)[0] == 307
    assert "overtaken" not in home.live_streams()


def test_clients_that_cap_at_once_are_all_answered(home):
    home.start_stream("shared")

    def slide(keeps_alive):
        with closing(HTTPConnection("127.0.0.1", home.port, timeout=15)) as connection:
            for kbps in range(500, 520):
                connection.request("PUT", path := "/v1/streams/shared/cap", json.dumps({"kbps": kbps}))
                with connection.getresponse() as redirect:
                    assert json.load(redirect)["result"] == "numbered"
                    path = urljoin(path, redirect.getheader("Location"))
                connection.request("PUT", path, json.dumps({"kbps": kbps}))
                with connection.getresponse() as response:
                    assert json.load(response)["result"] == "ok"
                if not keeps_alive:
                    connection.close()

    with ThreadPoolExecutor() as pool:
        list(pool.map(slide, [False, False, True]))
    assert home.live_streams()["shared"] == 519


def test_requests_that_are_sent_together_get_whole_answers_in_turn(home):
    start = b"PUT %b HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 30\r\n%b\r\n"
    start += (body := b'{"to":"c","ladder":[[500,55]]}')
    first, second = (location(home, f"/v1/streams/piped{n}", body).encode() for n in (1, 2))
    with connect(home) as connection, connection.makefile("rb") as answers:
        connection.sendall(start % (first, b"") + start % (second, b"Expect: 100-continue\r\nConnection: close\r\n"))
        assert re.findall(rb"(?m)^H*T+P/1.1 \d+", answers.read()) == [b"HTTP/1.1 %d" % n for n in (200, 100, 200)]
    assert home.live_streams().keys() >= {"piped1", "piped2"}


def test_caps_that_are_sent_together_take_effect_in_their_order(home):
    home.start_stream("piped")
    cap = b'PUT /v1/streams/piped/cap HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 12\r\n%b\r\n{"kbps":%d}'
    with connect(home) as connection, connection.makefile("rb") as answers:
        connection.sendall(cap % (b"", 600) + cap % (b"Connection: close\r\n", 700))
        first, second = re.findall(r"Location: \./(\S+)", answers.read().decode())
    for onward, kbps in (second, 700), (first, 600):
        assert home.call("PUT", f"/v1/streams/piped/{onward}", {"kbps": kbps}, redirects=0)[0] == 200
    assert home.live_streams()["piped"] == 700
