"""Every stream that `send` is told to close is stopped, however many there are."""

import asyncio
from contextlib import aclosing

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from airfare.client import Client, Unreachable, send
from airfare.model.stream import Grant, Reply, Result, State, Stream
from tests.video.home import Home, in_a_loop

pytestmark = pytest.mark.realtime


class SlowHome(Client):
    """Answers a hundred stops at a time, and none for the first `away_s`."""

    def __init__(self, away_s=0.0):
        super().__init__("127.0.0.1:9")
        self.stopped, self.asking, self.most_asking = set(), 0, 0
        self._turns, self._back_at = asyncio.Semaphore(100), asyncio.get_running_loop().time() + away_s

    async def start(self, stream, **_):
        return Reply(Result.OK, Grant(stream.name, (1, 1), State.ACTIVE, 500))

    async def _try_to_stop(self, name, *_):
        self.asking += 1
        self.most_asking = max(self.most_asking, self.asking)
        await asyncio.sleep(self._back_at - asyncio.get_running_loop().time())
        async with self._turns:
            await asyncio.sleep(0.1)
        self.asking -= 1
        self.stopped.add(name)
        return Reply(Result.OK)


async def start_and_close(client, name):
    async with aclosing(send(client, Stream(name, "b", ((500, 55),), 0))) as grants:
        await anext(grants)


def test_thousands_that_are_closed_at_once_are_stopped_before_their_client_closes(monkeypatch):
    monkeypatch.setattr("airfare.client.sending.PARTING_S", 0.2)

    async def run():
        async with SlowHome() as client:
            await asyncio.gather(*(start_and_close(client, str(n)) for n in range(3000)))
        return len(client.stopped), client.most_asking < 1000

    assert asyncio.run(run()) == (3000, True)


def test_a_stop_goes_on_after_its_sender_has_left(monkeypatch):
    monkeypatch.setattr("airfare.client.sending.PARTING_S", 0.01)

    async def run():
        async with SlowHome(away_s=0.5) as client:
            await start_and_close(client, "news")
        return client.stopped

    assert asyncio.run(run()) == {"news"}


def test_a_closing_client_waits_longer_for_a_silent_home_while_some_stops_have_yet_to_be_sent(monkeypatch):
    monkeypatch.setattr("airfare.client.sending.PARTING_S", 0.01)
    monkeypatch.setattr("airfare.client.partings.PARTING_S", 1.5)

    async def run():
        async with SlowHome(away_s=2.5) as client:
            await asyncio.gather(*(start_and_close(client, str(n)) for n in range(300)))
        return len(client.stopped)

    assert asyncio.run(run()) == 300


def test_a_closing_client_waits_for_a_home_that_is_too_busy_to_answer_any_of_its_hundreds_of_stops(monkeypatch):
    for name in "sending.PARTING_S", "partings.PARTING_S", "partings.QUEUED_S":
        monkeypatch.setattr(f"airfare.client.{name}", 0.05)

    async def run():
        async with SlowHome(away_s=1) as client:
            await asyncio.gather(*(start_and_close(client, str(n)) for n in range(300)))
        return len(client.stopped)

    assert asyncio.run(run()) == 300


def test_a_closing_client_does_not_wait_long_for_a_home_that_is_down(monkeypatch):
    for name in "PARTING_S", "QUEUED_S":
        monkeypatch.setattr(f"airfare.client.partings.{name}", 0.05)

    async def run():
        async with asyncio.timeout(60), Client("127.0.0.1:9") as client:
            return [client.stop_soon(str(n)) for n in range(300)]

    assert all(stop.cancelled() for stop in asyncio.run(run()))


@in_a_loop
async def test_a_closing_client_waits_for_a_single_stop_while_the_home_says_to_ask_again(monkeypatch):
    for name in "sending.PARTING_S", "partings.PARTING_S":
        monkeypatch.setattr(f"airfare.client.{name}", 0.05)
    home = Home()
    home.fails_stops = True
    async with TestServer(home.app) as relay, Client(str(relay.make_url(""))) as client:
        await start_and_close(client, "news")
        asyncio.get_running_loop().call_later(1, setattr, home, "fails_stops", False)
    assert not home.running()


@in_a_loop
async def test_a_closing_client_waits_for_its_stops_through_a_restart_of_their_home(monkeypatch):
    class RestartingHome(Client):
        async def _try_to_stop(self, name, *_):
            await asyncio.sleep(next(waits_s))
            if error := next(errors):
                raise error from error.__cause__

    monkeypatch.setattr("airfare.client.partings.PARTING_S", 2)
    reset = Unreachable("no answer")
    reset.__cause__ = ConnectionResetError()
    waits_s, errors = iter([2, 0, 0.5]), iter([Unreachable("busy"), reset, None])
    async with RestartingHome("127.0.0.1:9") as client:
        stop = client.stop_soon("news")
    assert not stop.cancelled()


@in_a_loop
async def test_a_closing_client_gives_up_a_single_stop_soon_if_the_home_is_down(monkeypatch):
    monkeypatch.setattr("airfare.client.partings.PARTING_S", 0.05)
    async with asyncio.timeout(60), Client("127.0.0.1:9") as client:
        stop = client.stop_soon("news")
    assert stop.cancelled()


def test_a_stream_is_stopped_while_a_full_home_puts_off_the_stops_of_hundreds_that_never_ran():
    class FullHome(Client):
        async def _try(self, method, path, shape, body):
            if not path.endswith("/running"):
                raise Unreachable("busy")
            return Reply(Result.OK)

    async def run():
        async with FullHome("127.0.0.1:9") as client:
            put_off = [client.stop_soon(str(n)) for n in range(600)]
            done, _ = await asyncio.wait([client.stop_soon("running")], timeout=20)
            for task in put_off:
                task.cancel()
        return bool(done)

    assert asyncio.run(run())


def test_a_new_stop_does_not_wait_for_a_retry_of_every_stop_that_a_full_home_has_put_off(monkeypatch):
    monkeypatch.setattr("airfare.client.partings.pause", lambda: asyncio.sleep(0))
    attempts = []

    class FullHome(Client):
        async def _try_to_stop(self, name, *_):
            attempts.append(name)
            if name != "running":
                raise Unreachable("busy")

    async def run():
        async with FullHome("127.0.0.1:9") as client:
            put_off = [client.stop_soon(str(n)) for n in range(3000)]
            while len(attempts) < 6000:
                await asyncio.sleep(0)
            attempts.clear()
            await client.stop_soon("running")
            for task in put_off:
                task.cancel()

    asyncio.run(run())
    assert attempts.index("running") < 1000


class HomeWithNews(Home):
    """Runs another program's stream, `news`, and leaves a start unanswered until a stop has come."""

    def __init__(self):
        super().__init__()
        self._set("news", State.ACTIVE, 500)
        self.is_asked, self._is_stopped = asyncio.Event(), asyncio.Event()

    async def _start(self, request):
        self.is_asked.set()
        await self._is_stopped.wait()
        return web.Response(status=503)

    async def _stop(self, request):
        self._is_stopped.set()
        if "asker" in request.query:
            return web.json_response({"result": "unknown"}, status=404)
        return await super()._stop(request)


@in_a_loop
async def test_a_send_that_is_given_up_leaves_another_programs_stream():
    home = HomeWithNews()
    async with TestServer(home.app) as relay, Client(str(relay.make_url(""))) as client:
        sending = asyncio.create_task(start_and_close(client, "news"))
        await home.is_asked.wait()
        sending.cancel()
        await asyncio.wait([sending])
    assert home.grants["news"].state is State.ACTIVE


@in_a_loop
async def test_a_closing_client_does_not_take_a_proxys_error_for_its_homes_request_to_ask_again(monkeypatch):
    class Proxy(Home):
        async def _stop(self, request):
            return web.Response(status=502, text="<html>Bad Gateway</html>")

    monkeypatch.setattr("airfare.client.partings.PARTING_S", 0.05)
    async with TestServer(Proxy().app) as proxy, Client(str(proxy.make_url("")), closing_s=3600) as client:
        stop = client.stop_soon("news")
    assert stop.cancelled()
