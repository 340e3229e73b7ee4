"""What a stranger, a holder of the read-only token, or a web page can do to a real relay."""

import asyncio
import os
import re
import socket
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from airfare.client import Client, Sender
from airfare.daemon.open_files import raise_file_limit
from airfare.model.stream import State, Stream
from tests.daemon.rooftops import chain

pytestmark = pytest.mark.realtime

FULL, READ = "f" * 32, "r" * 32
READER = f"Host: relay\r\nAuthorization: Bearer {READ}\r\n\r\n".encode()
MEMORY_MAX_MB = 200  # as in packaging/airfare.service


@pytest.fixture
def home(tmp_path):
    """It has both tokens, so a caller on loopback is as much a stranger as one on the mesh."""
    (tmp_path / "full").write_text(FULL)
    (tmp_path / "read").write_text(READ)
    raise_file_limit()
    with chain(tmp_path, api='token_file = "../full"\nread_token_file = "../read"') as rooftops:
        yield rooftops[0]


def connect(stack, home):
    tcp = stack.enter_context(socket.create_connection(("127.0.0.1", home.port), timeout=20))
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return tcp


def connect_as_reader(stack, home):
    tcp = connect(stack, home)
    with suppress(OSError):
        tcp.sendall(b"GET /v1/status HTTP/1.1\r\n" + READER)
        tcp.recv(65_536)
    return tcp


def send_to_all(connections, data):
    for tcp in connections:
        with suppress(OSError):
            tcp.sendall(data)


async def states_during(home, attack):
    grants = []
    async with Client(home.url, FULL) as client, Sender(client, "news", grants.append) as sender:
        await sender.start(Stream("news", "c", ((500, 55),), time.time()))
        await asyncio.to_thread(attack)
    return {grant.state for grant in grants}


def peak_mb(home):
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{home.process.pid}/status").read_text())[0]) / 1024


def processor_s(home):
    return sum(map(int, Path(f"/proc/{home.process.pid}/stat").read_text().split()[13:15])) / 100


def test_the_read_only_token_cannot_take_a_relay_past_the_memory_that_its_service_allows(home):
    unfinished = b"GET / HTTP/1.1\r\n" + b"".join(b"h%d: %b\r\n" % (n, b"x" * 8000) for n in range(120))
    with ExitStack() as stack:
        send_to_all([connect_as_reader(stack, home) for _ in range(250)], unfinished)
        time.sleep(2)
    assert peak_mb(home) < MEMORY_MAX_MB


def test_the_read_only_token_cannot_stall_a_stream(home):
    def scrape():
        with ExitStack() as stack:
            readers = [connect_as_reader(stack, home) for _ in range(6000)]
            send_to_all(readers, 3 * (b"GET /metrics HTTP/1.1\r\n" + READER))
            time.sleep(6)

    assert asyncio.run(states_during(home, scrape)) == {State.ACTIVE}


def test_one_byte_from_a_stranger_costs_no_more_after_a_long_head_than_after_a_short_one(home):
    def cost_s(head):
        with ExitStack() as stack:
            strangers = [connect(stack, home) for _ in range(500)]
            send_to_all(strangers, head)
            time.sleep(1)
            before_s = processor_s(home)
            for _ in range(10):
                send_to_all(strangers, b"x")
                time.sleep(0.3)
            return processor_s(home) - before_s

    short_s, long_s = cost_s(b"x\n"), cost_s(b"x\n" * 7500)
    assert long_s < 3 * short_s + 0.1


def test_a_stranger_cannot_write_tracebacks_to_the_log(home):
    for _ in range(20):
        with ExitStack() as stack, suppress(OSError):
            tcp = connect(stack, home)
            tcp.sendall(b"GET / HTTP/1.1\r\nHost: relay\r\nExpect: \xff\r\n\r\n")
            tcp.recv(4096)
    time.sleep(0.5)
    assert home.log.count("Traceback") == 0


@pytest.mark.parametrize(
    "headers",
    [{"Origin": "http://evil.example", "Sec-Fetch-Site": "cross-site"}, {"Sec-Fetch-Site": "cross-site"}],
    ids=["event-source", "image"],
)
def test_a_web_page_cannot_follow_a_stream_on_loopback(tmp_path, headers):
    with chain(tmp_path) as (home, _, _):
        home.start_stream("news")
        with home.open("GET", "/v1/streams/news/grants?version=999,0", headers=headers) as response:
            assert response.status == 403


def test_junk_at_20000_datagrams_a_second_stalls_no_stream(home):
    def flood():
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
            for _ in range(400):
                for _ in range(200):
                    udp.sendto(os.urandom(100), ("127.0.0.1", home.port))
                time.sleep(0.009)

    assert asyncio.run(states_during(home, flood)) == {State.ACTIVE}
