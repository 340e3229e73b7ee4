"""Many senders on one connection, against a home whose every bulletin the test writes."""

import asyncio
import math
import time
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, suppress
from unittest.mock import Mock

import aiohttp
import msgspec
import pytest
from aiohttp import web

from airfare.client import Client, Rejected, Sender, Unreachable
from airfare.client.feed import BURST, CROWDS_ATTEMPTS, STANDING_S, Connection, Pace, Pauses, Subscription
from airfare.model.following import MAX_ORDER_BYTES, Bulletin, Order
from airfare.model.stream import MAX_NAME_BYTES, Grant, Refresh, Reply, Result, State
from airfare.serving import serving

HOUR_S = 3600


class Home:
    def __init__(self):
        self.connections, self.orders = [], asyncio.Queue()

    async def serve(self, request):
        self.connections.append(websocket := web.WebSocketResponse())
        await websocket.prepare(request)
        async for message in websocket:
            self.orders.put_nowait(msgspec.json.decode(message.data, type=Order))
        return websocket

    async def subscribed(self):
        while not (order := await self.orders.get()).follow:
            pass
        return next(iter(order.follow.items()))

    async def tell(self, *arguments, **options):
        await self.connections[-1].send_str(msgspec.json.encode(Bulletin(*arguments, **options)).decode())


@asynccontextmanager
async def following(home, client, name):
    changes = asyncio.Queue()
    async with Sender(client, name, changes.put_nowait) as sender:
        sender.follow()
        id, _ = await home.subscribed()
        await home.tell({id: active(name, 1)}, alive=True)
        assert await changes.get() == active(name, 1)
        yield id, changes


def active(name, counter):
    return Grant(name, (1, counter), State.ACTIVE, 500)


def layered(counter, kbps):
    return Grant("news", (1, counter), State.ACTIVE, kbps, base_kbps=500)


@pytest.fixture
def play(monkeypatch):
    async def run(story):
        home, app = Home(), web.Application()
        app.add_routes([web.get("/v1/grants", home.serve)])
        async with asyncio.timeout(60), serving(app, "127.0.0.1", 0) as port, Client(f"127.0.0.1:{port}") as client:
            await story(home, client)

    monkeypatch.setattr("airfare.client.feed.QUIET_S", HOUR_S)
    monkeypatch.setattr("airfare.client.feed.STANDING_S", HOUR_S)
    return lambda story: asyncio.run(run(story))


def test_streams_join_and_leave_without_a_new_connection(play):
    async def story(home, client):
        async with following(home, client, "first"):
            async with following(home, client, "second") as (id, _):
                pass
            assert await home.orders.get() == Order(leave=[id])
            async with following(home, client, "third"):
                assert len(home.connections) == 1

    play(story)


@pytest.mark.parametrize("name", ["café", "news ", "n" * 65])
def test_an_invalid_name_is_rejected_and_never_sent_on_the_shared_connection(play, name):
    async def story(home, client):
        async with following(home, client, "first"), Sender(client, name) as sender:
            sender.follow()
            async with following(home, client, "second"):
                with pytest.raises(Rejected, match="name"):
                    await anext(aiter(sender))

    play(story)


def test_a_suspicion_stalls_only_its_own_stream_which_resumes_only_on_a_new_subscription(play):
    async def story(home, client):
        async with (
            following(home, client, "suspected") as (old, changes),
            following(home, client, "other") as (_, other),
        ):
            await home.tell(alive=True, suspicions={old: HOUR_S})
            assert (await changes.get()).state is State.STALLED
            await home.tell({old: active("suspected", 2)}, alive=True)
            new, refresh = await home.subscribed()
            assert refresh == Refresh("suspected", (1, 1))
            await home.tell({old: active("suspected", 3)})
            await home.tell({new: active("suspected", 4)})
            assert await changes.get() == active("suspected", 4)
            assert other.empty() and len(home.connections) == 1

    play(story)


def test_a_broken_connection_stalls_every_stream(play):
    async def story(home, client):
        async with following(home, client, "first") as (_, first), following(home, client, "second") as (_, second):
            await home.connections[0].close()
            assert [(await changes.get()).state for changes in (first, second)] == [State.STALLED] * 2

    play(story)


def test_the_longest_orders_are_ones_that_a_home_takes(play):
    async def story(home, client):
        refresh, followed = Refresh('"' * MAX_NAME_BYTES, (2**63 - 1, 2**63 - 1), "r" * 2000), []
        with ExitStack() as stack:
            for _ in range(100):
                stack.enter_context(client.feed.subscribe(refresh, math.inf))
            while len(followed) < 100:
                followed += (order := await home.orders.get()).follow
                assert len(msgspec.json.encode(order)) < MAX_ORDER_BYTES

    play(story)


def test_a_sender_shows_its_latest_receipt_when_it_subscribes_again_and_with_a_cap_or_a_stop(play, monkeypatch):
    async def attempt(self, method, path, shape, body):
        paths.append(path)
        return Reply(Result.OK)

    async def story(home, client):
        async with following(home, client, "news") as (id, changes):
            for counter, receipt in (2, "first"), (3, "second"), (4, msgspec.UNSET):
                await home.tell({id: msgspec.structs.replace(active("news", counter), receipt=receipt)})
                await changes.get()
            await client.cap("news", 500), await client.stop("news")
            await home.connections[0].close()
            assert (await home.subscribed())[1] == Refresh("news", (1, 4), "second")
        await client.stop("news")  # Another stream may have the name by now.

    paths = []
    monkeypatch.setattr(Client, "_try", attempt)
    play(story)
    assert [path.partition("?")[2] for path in paths] == ["number=new&receipt=second", "receipt=second", ""]


def test_a_sender_whose_stream_is_forgotten_still_shows_its_receipt_so_it_spares_a_namesake(play, monkeypatch):
    async def attempt(self, method, path, shape, body):
        paths.append(path)
        return Reply(Result.UNKNOWN)

    async def story(home, client):
        async with Sender(client, "news") as sender:
            sender.follow()
            id, _ = await home.subscribed()
            await home.tell(
                {id: msgspec.structs.replace(active("news", 1), receipt="mine")}, {id: Result.UNKNOWN}, alive=True
            )
            with pytest.raises(Rejected):
                [_ async for _ in sender]
            await asyncio.sleep(0)
            await sender.cap(500), await sender.stop()

    paths = []
    monkeypatch.setattr(Client, "_try", attempt)
    play(story)
    assert [path.partition("?")[2] for path in paths] == ["number=new&receipt=mine", "receipt=mine"]


def test_a_stream_stalls_when_its_heartbeats_arrive_old_although_they_keep_coming(play):
    async def story(home, client):
        async with following(home, client, "news") as (_, changes):
            await home.tell(alive=True, open_s=-2 * HOUR_S)
            assert (await changes.get()).state is State.STALLED

    play(story)


@pytest.mark.parametrize("is_old", [True, False], ids=["an old heartbeat", "none"])
def test_a_sender_keeps_to_its_base_layer_while_a_cut_may_be_held_up_in_a_queue(play, monkeypatch, is_old):
    async def story(home, client):
        async with following(home, client, "news") as (id, changes):
            await home.tell({id: layered(2, 4000)}, alive=True, open_s=100)
            assert await changes.get() == layered(2, 4000)
            monkeypatch.setattr("airfare.client.feed.UNSURE_S", HOUR_S if is_old else 0.1)
            await home.tell(alive=True, open_s=-100 if is_old else 200)
            assert await changes.get() == layered(6, 500)
            await home.tell({id: layered(34, 2000)}, open_s=-100)
            assert await changes.get() == layered(38, 500)
            await home.tell(alive=True, open_s=300)
            assert await changes.get() == layered(42, 2000)

    monkeypatch.setattr("airfare.client.feed.UNSURE_S", HOUR_S)
    monkeypatch.setattr("airfare.client.ages.TRANSIT_S", 50)
    play(story)


def test_a_sender_keeps_to_its_base_layer_while_its_home_is_in_arrears_with_cuts(play, monkeypatch):
    async def story(home, client):
        async with following(home, client, "news") as (id, changes):
            await home.tell({id: layered(2, 4000)}, alive=True)
            assert await changes.get() == layered(2, 4000)
            await home.tell(alive=True, in_arrears=True)
            assert await changes.get() == layered(6, 500)
            await home.tell({id: layered(34, 2000)}, in_arrears=True)
            assert await changes.get() == layered(38, 500)
            await home.tell(alive=True)
            assert await changes.get() == layered(42, 2000)

    monkeypatch.setattr("airfare.client.feed.UNSURE_S", HOUR_S)
    play(story)


def test_a_sender_that_has_used_up_its_spare_versions_subscribes_again_without_a_stall(play, monkeypatch):
    async def story(home, client):
        async with following(home, client, "news") as (id, changes), following(home, client, "other"):
            await home.tell({id: layered(2, 4000)}, alive=True, open_s=100)
            for open_s in [-100, 100] * 4:
                await home.tell(alive=True, open_s=open_s)
            new, refresh = await home.subscribed()
            await home.tell({new: layered(34, 4000)}, open_s=100)
            assert [await changes.get() for _ in range(9)] == [layered(2 + 4 * n, (4000, 500)[n % 2]) for n in range(9)]
            assert refresh.version == (1, 30)

    monkeypatch.setattr("airfare.client.sender.QUIET_S", HOUR_S)
    monkeypatch.setattr("airfare.client.feed.UNSURE_S", HOUR_S)
    monkeypatch.setattr("airfare.client.ages.TRANSIT_S", 50)
    play(story)


@pytest.mark.parametrize("has_company", [False, True])
def test_a_sender_that_subscribes_again_for_new_versions_stalls_if_that_gets_no_answer(play, monkeypatch, has_company):
    async def story(home, client):
        async with following(home, client, "news") as (id, changes), AsyncExitStack() as company:
            if has_company:
                await company.enter_async_context(following(home, client, "other"))
            await home.tell({id: layered(2, 4000)}, alive=True, open_s=100)
            for open_s in [-100, 100] * 4:
                await home.tell(alive=True, open_s=open_s)
            assert [(await changes.get()).kbps for _ in range(9)] == [4000, 500] * 4 + [0]

    monkeypatch.setattr("airfare.client.feed.UNSURE_S", HOUR_S)
    monkeypatch.setattr("airfare.client.ages.TRANSIT_S", 50)
    for module in "feed", "sender":
        monkeypatch.setattr(f"airfare.client.{module}.ATTEMPT_S", HOUR_S)
    play(story)


def test_a_cause_that_a_later_relay_has_added_stalls_no_other_stream(play):
    async def story(home, client):
        async with following(home, client, "good") as (good, goods), following(home, client, "odd") as (odd, odds):
            grant = {"stream": "odd", "version": [1, 2], "state": "stalled", "cause": {"why": "new", "dead_end": "new"}}
            await home.tell({odd: grant, good: active("good", 2)}, alive=True)
            assert ((await odds.get()).version, await goods.get()) == ((1, 2), active("good", 2))

    play(story)


def test_a_heartbeats_patience_puts_off_a_stall_until_a_grant_takes_it_back(play, monkeypatch):
    async def story(home, client):
        async with following(home, client, "news") as (id, changes):
            monkeypatch.setattr("airfare.client.feed.QUIET_S", 0)
            await home.tell(alive=True, patience_s=HOUR_S)
            await home.tell({id: active("news", 2)}, patience_s=HOUR_S)
            assert await changes.get() == active("news", 2)
            await home.tell({id: active("news", 3)})
            assert [(await changes.get()).state for _ in range(2)] == [State.ACTIVE, State.STALLED]

    monkeypatch.setattr("airfare.client.feed.Pauses.look", lambda _: 0)
    play(story)


def test_a_stream_with_less_patience_stalls_alone(play, monkeypatch):
    async def story(home, client):
        async with following(home, client, "near") as (near, nears), following(home, client, "far") as (far, fars):
            monkeypatch.setattr("airfare.client.feed.QUIET_S", 0)
            await home.tell(alive=True, patience_s=HOUR_S, less_patience={far: 0.01})
            assert (await fars.get()).state is State.STALLED
            await home.tell({near: active("near", 2)}, patience_s=HOUR_S)
            assert await nears.get() == active("near", 2)

    monkeypatch.setattr("airfare.client.feed.Pauses.look", lambda _: 0)
    play(story)


def test_a_first_grant_that_may_be_old_waits_for_an_echo_that_shows_the_connection_to_be_quick(play):
    async def story(home, client):
        changes = asyncio.Queue()
        async with Sender(client, "news", changes.put_nowait) as sender:
            sender.follow()
            id, _ = await home.subscribed()
            await home.tell({id: active("news", 1)}, alive=True, open_s=-100)
            await home.tell({id: active("news", 2)}, open_s=-100)
            while changes.empty():  # One echo is enough, unless this machine is slow.
                if stamp := (await home.orders.get()).stamp:
                    await home.tell(alive=True, open_s=-100, echo=(stamp, -100))
                    await home.tell(alive=True, open_s=-200)  # which asks for another stamp
            assert changes.get_nowait() == active("news", 2)

    play(story)


def test_subscriptions_come_more_slowly_after_a_burst_of_them_has_held_up_the_heartbeats(play, monkeypatch):
    monkeypatch.setattr("airfare.client.feed.BURST_S", HOUR_S)
    monkeypatch.setattr("airfare.client.sender.pause", lambda: asyncio.sleep(0))  # so all come back together

    async def story(home, client):
        async with AsyncExitStack() as stack:
            for n in range(100):
                (await stack.enter_async_context(Sender(client, str(n)))).follow()
            assert len((await home.orders.get()).follow) == 100
            await home.tell(alive=True)
            await home.tell(alive=True, open_s=-2 * HOUR_S)
            while not (order := await home.orders.get()).follow:
                pass
            assert len(order.follow) == 6  # a tenth of a second's, at half of the burst a second
            back = len(order.follow)
            while back < 100:
                back += len((await home.orders.get()).follow)
            for n in range(100, 200):
                (await stack.enter_async_context(Sender(client, str(n)))).follow()
            assert len((await home.orders.get()).follow) == 100  # New streams are not paced.

    play(story)


@pytest.mark.parametrize(("failures", "queue_s", "is_quicker"), [(1, 0, True), (1, 0.2, False), (2, 0, False)])
def test_paced_subscriptions_quicken_for_as_long_as_heartbeats_meet_no_queue(failures, queue_s, is_quicker):
    async def story():
        pace = Pace()
        for _ in range(failures + 1):
            connection = after_a_burst(pace, 700)
            connection._choose_next_pace(went_quiet=True)
            pace = connection.next_pace
        for beat in range(10):
            connection._fit_pace(Bulletin(alive=True, open_s=0.3 * beat), 0.3 * beat + queue_s * (beat > 5))
        return len(connection._next_changes())

    assert (asyncio.run(story()) > 20) == is_quicker


def after_a_burst(pace, count):
    connection = Connection(asyncio.Event().wait, Pauses(), after_failure=False, pace=pace)
    for n in range(count):
        connection.join(Subscription(str(n)), Refresh(str(n)))
    connection._follows.extend([math.inf] * 50)
    return connection


@pytest.mark.parametrize(("has_queue", "per_s"), [(False, 20), (True, 10)])
def test_subscriptions_take_over_half_a_minute_only_if_a_quicker_pace_has_built_a_queue(has_queue, per_s):
    async def story():
        connection = after_a_burst(Pace(20, 600), 600)
        connection._has_queue = has_queue
        connection._choose_next_pace(went_quiet=True)
        return connection.next_pace

    assert asyncio.run(story()).per_s == per_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-second-pause-and-a-very-slow-link.md")
def test_the_slowest_pace_quickens_once_its_link_has_recovered():
    async def story():
        swamped = after_a_burst(Pace(10, 600), 600)
        swamped._has_queue = True
        swamped._choose_next_pace(went_quiet=True)
        connection = after_a_burst(swamped.next_pace, 600)
        for beat in range(100):
            connection._fit_pace(Bulletin(alive=True, open_s=0.3 * beat), 0.3 * beat)
        return len(connection._next_changes())

    assert asyncio.run(story()) > 1


def test_a_pace_may_quicken_again_once_the_connection_before_has_settled():
    async def story():
        connection = after_a_burst(Pace(20, 600), 600)
        connection._pace = Pace()
        connection._take(Bulletin({id: active(str(id), 1) for id in connection.subscriptions}), 0)
        connection._fit_pace(Bulletin(alive=True, open_s=1), 1)
        connection._choose_next_pace(went_quiet=True)
        return connection.next_pace

    assert asyncio.run(story()).may_quicken


def test_heartbeats_that_keep_arriving_a_second_old_renew_no_rate(play, monkeypatch):
    async def story(home, client):
        async with following(home, client, "news") as (_, changes):
            monkeypatch.setattr("airfare.client.feed.QUIET_S", 1.5)
            monkeypatch.setattr("airfare.client.feed.STANDING_S", STANDING_S)
            await home.tell(alive=True, open_s=100)
            began = time.monotonic()
            while changes.empty():
                with suppress(ConnectionError):
                    await home.tell(alive=True, open_s=99 + time.monotonic() - began)
                await asyncio.sleep(0.05)
            assert changes.get_nowait().state is State.STALLED

    play(story)


@pytest.mark.parametrize(("subscriptions", "expected"), [(1, 1), (BURST, CROWDS_ATTEMPTS)])
def test_a_crowd_of_senders_is_woken_only_after_several_failed_connections(subscriptions, expected, monkeypatch):
    attempts = []

    async def refuse():
        attempts.append(None)
        raise aiohttp.ClientConnectorError(Mock(), ConnectionRefusedError())

    async def story():
        connection = Connection(refuse, Pauses(), after_failure=True, pace=Pace())
        crowd = [Subscription(f"s{n}") for n in range(subscriptions)]
        for each in crowd:
            connection.join(each, Refresh(each.stream))
            await each.next()
        for each in crowd:
            with pytest.raises(Unreachable):
                await each.next()

    monkeypatch.setattr("airfare.client.errors.RETRY_S", 0)
    asyncio.run(story())
    assert len(attempts) == expected


def test_a_pause_of_the_senders_own_process_does_not_slow_their_return(play, monkeypatch):
    async def story(home, client):
        with ExitStack() as stack:
            crowd = [stack.enter_context(client.feed.subscribe(Refresh(f"s{n}"), math.inf)) for n in range(BURST)]
            await home.subscribed()
            monkeypatch.setattr("airfare.client.feed.QUIET_S", 0.3)
            await home.tell({1: active("s0", 1)}, alive=True)
            with suppress(Unreachable):
                while not isinstance(await crowd[0].next(), Grant):
                    pass
                time.sleep(0.4)
                while await crowd[0].next():
                    pass
            assert client.feed._connection.next_pace == Pace()

    play(story)
