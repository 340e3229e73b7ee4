"""The senders' library, against real relays."""

import asyncio
import signal
import socket
import time
from contextlib import aclosing, asynccontextmanager, suppress

import pytest

from airfare.client import Client, Rejected, Sender, Unreachable, send
from airfare.model.stream import Result, State, Stream
from tests.daemon.rooftops import chain

pytestmark = pytest.mark.realtime

NEWS = Stream("news", "c", ((500, 55), (1000, 70), (2000, 82)), time.time())
STALL_S = 3


@pytest.fixture
def rooftops(tmp_path):
    with chain(tmp_path) as rooftops:
        yield rooftops


def test_no_sender_keeps_or_is_handed_a_rate_through_a_stall(rooftops):
    home, middle, _ = rooftops
    found, capped, busy, left = (Stream(name, "c", NEWS.ladder, NEWS.asked_at) for name in "1234")

    async def run():
        async with (
            Client(home.url) as client,
            Sender(client, found.name) as started_after_looking,
            Sender(client, capped.name) as only_capping,
            aclosing(send(client, busy)) as read_slowly,
        ):
            started_after_looking.follow()
            with suppress(Rejected):
                await anext(aiter(started_after_looking))
            assert (await started_after_looking.start(found)).result is Result.OK
            await client.start(capped)
            assert (await only_capping.cap(500)).result is Result.OK
            async with Sender(client, left.name) as no_longer_following:
                await no_longer_following.start(left)
            await anext(read_slowly)
            await asyncio.sleep(1)
            middle.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(STALL_S + 2)
            middle_was_away = [started_after_looking.grant, no_longer_following.grant, await anext(read_slowly)]
            middle.process.send_signal(signal.SIGCONT)
            return [grant.state for grant in middle_was_away], only_capping.grant

    assert asyncio.run(run()) == ([State.STALLED] * 3, None)


def test_a_sender_that_a_power_cut_has_restarted_too_gets_its_ok_again_once_the_route_is_back(rooftops):
    home, _, far = rooftops

    async def boot(meanwhile):
        async with Client(home.url) as client, Sender(client, "news") as sender:
            asyncio.get_running_loop().call_later(5, meanwhile)
            return (await sender.start(NEWS)).result

    assert asyncio.run(boot(lambda: None)) is Result.OK
    far.stop()
    home.stop()
    home.start()
    assert (asyncio.run(boot(far.start)), home.live_streams()) == (Result.OK, {"news": None})
    assert home.call("GET", "/v1/streams/news")[1]["stream"]["asked_at"] == NEWS.asked_at


def test_an_acknowledged_start_survives_a_power_cut_that_restarts_the_sender_too(rooftops):
    """The program asks for the same `Stream` at every boot. The far relay is the last to come back."""
    home, _, far = rooftops

    async def boot():
        async with Client(home.url) as client, Sender(client, "news") as sender:
            return (await sender.start(NEWS)).result

    assert asyncio.run(boot()) is Result.OK
    far.stop()
    home.stop()
    home.start()
    assert (asyncio.run(boot()), home.live_streams()) == (Result.OK, {"news": None})
    assert home.call("GET", "/v1/streams/news")[1]["stream"]["asked_at"] == NEWS.asked_at


@asynccontextmanager
async def recording_proxy(port):
    """Gives its port, and what has been sent through it, which can be played again as if its reset had been lost."""
    sent = bytearray()

    async def copy(reader, writer, record):
        with suppress(OSError):
            while data := await reader.read(65536):
                record += data
                writer.write(data)
        writer.close()

    async def serve(reader, writer):
        relay_reader, relay_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy(reader, relay_writer, sent), copy(relay_reader, writer, bytearray()))

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        yield server.sockets[0].getsockname()[1], sent
        await asyncio.sleep(0.1)  # for its connections to close


def test_the_attempts_of_a_cap_undo_nothing_when_they_arrive_again_after_a_later_cap_and_a_restart(rooftops):
    home = rooftops[0]

    async def cap_through_a_proxy():
        async with recording_proxy(home.port) as (port, sent), Client(f"127.0.0.1:{port}") as client:
            assert (await client.cap("news", 2000)).result is Result.OK
        return [b"PUT " + attempt for attempt in bytes(sent).split(b"PUT ")[1:]]

    home.start_stream("news")
    attempts = asyncio.run(cap_through_a_proxy())
    assert home.call("PUT", "/v1/streams/news/cap", {"kbps": 500})[0] == 200
    home.stop()
    home.start()
    home.wait_until_ready()
    for attempt in attempts:
        with socket.create_connection(("127.0.0.1", home.port)) as tcp:
            tcp.sendall(attempt)
            assert tcp.recv(12) in (b"HTTP/1.1 200", b"HTTP/1.1 428")
    assert home.live_streams() == {"news": 500}


@pytest.mark.parametrize("new_name", [True, False])
def test_the_attempts_of_a_refused_start_are_not_judged_again(rooftops, new_name):
    home, too_large = rooftops[0], Stream("news", "c", ((1_000_000, 55),), 0)

    async def start_through_a_proxy():
        async with recording_proxy(home.port) as (port, sent), Client(f"127.0.0.1:{port}") as client:
            assert (await client.start(too_large, new_name=new_name)).result is Result.REFUSED
        return [b"PUT " + attempt for attempt in bytes(sent).split(b"PUT ")[1:]]

    attempts = asyncio.run(start_through_a_proxy())
    home.stop()
    home.start()
    home.wait_until_ready()
    for attempt in attempts:
        with socket.create_connection(("127.0.0.1", home.port)) as tcp:
            tcp.sendall(attempt)
            assert tcp.recv(12) == b"HTTP/1.1 428"


def test_a_cap_without_a_number_is_dropped_if_its_connection_was_reset_before_it_was_read(tmp_path):
    (tmp_path / "token").write_text(token := "t" * 32)

    async def give_up_a_cap():
        async with Client(home.url, token) as client:
            await client.start(NEWS)
            home.process.send_signal(signal.SIGSTOP)
            with suppress(TimeoutError, Unreachable):
                await asyncio.wait_for(client._ask("PUT", "/v1/streams/news/cap", dict, {"kbps": 500}), 0.3)
            await asyncio.sleep(0.1)
            home.process.send_signal(signal.SIGCONT)
            await asyncio.sleep(2)
            return (await client.sessions())[0].cap

    with chain(tmp_path, api='token_file = "../token"') as (home, *_):
        assert asyncio.run(give_up_a_cap()) is None


def test_a_send_that_is_given_up_leaves_another_programs_stream_of_that_name(rooftops):
    home = rooftops[0]
    home.start_stream("news", to="b")

    async def run():
        async with Client(home.url) as client:
            home.process.send_signal(signal.SIGSTOP)
            asyncio.get_running_loop().call_later(1, home.process.send_signal, signal.SIGCONT)
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(send(client, NEWS)), 0.5)
            await client.sessions()

    asyncio.run(run())
    assert home.live_streams() == {"news": None}


def test_a_send_whose_start_was_admitted_unheard_stops_its_stream(rooftops, monkeypatch):
    home, start = rooftops[0], Client.start

    async def lose_the_answer(*arguments, **options):
        assert (await start(*arguments, **options)).result is Result.OK
        raise Unreachable("the connection broke")

    async def run():
        async with Client(home.url) as client:
            with pytest.raises(Unreachable):
                await anext(send(client, NEWS))

    monkeypatch.setattr(Client, "start", lose_the_answer)
    asyncio.run(run())
    assert home.live_streams() == {}
