"""The library against a home that does as each test tells it."""

import asyncio
import socket
import time
from contextlib import aclosing, asynccontextmanager

import msgspec
import pytest
from aiohttp import WSMsgType, web
from typer.testing import CliRunner

from airfare.cli.stream import app as commands
from airfare.client import Client, Refused, Rejected, Sender, Unreachable, send
from airfare.daemon.api import STATUS, json_response
from airfare.model.following import Bulletin, Order
from airfare.model.status import Problem
from airfare.model.stream import QUIET_S, Cause, Grant, Reply, Result, State, Stream, Why
from airfare.serving import serving

pytestmark = pytest.mark.realtime

NEWS = Stream("news", "b", ((500, 55), (1000, 70)), 0)
SILENCE, PAUSE = object(), object()


def grant(counter, kbps=500, state=State.ACTIVE):
    return Grant("news", (1, counter), state, kbps if state is State.ACTIVE else 0)


def ok(*arguments, **options):
    return Reply(Result.OK, grant(*arguments, **options))


@asynccontextmanager
async def scripted_home(replies, connections=(), patience_s=5):
    """Gives the replies in turn; and to each connection in turn, its one subscription's events.

    A number is a sign of life with a suspicion that old. A status in place of the events turns that connection away.
    """
    asked, replies, connections = [], iter(replies), iter(connections)

    async def answer(request):
        asked.append((request.method, request.match_info["name"]))
        if isinstance(reply := next(replies), Problem):
            return json_response(reply, 400)
        return json_response(reply, STATUS[reply.result])

    async def follow(request):
        if isinstance(events := next(connections, None), int):
            return web.Response(status=events)
        websocket = web.WebSocketResponse()
        await websocket.prepare(request)
        (id,) = msgspec.json.decode(await websocket.receive_str(), type=Order).follow
        for event in [Bulletin(failed={id: Result.UNKNOWN})] if events is None else events:
            if event is SILENCE:
                await websocket.receive()
                break
            if event is PAUSE:
                await asyncio.sleep(0.1)
                continue
            if isinstance(event, Grant):
                event = Bulletin({id: event}, alive=True)
            elif isinstance(event, float):
                event = Bulletin(alive=True, suspicions={id: event})
            await websocket.send_frame(
                event if isinstance(event, bytes) else msgspec.json.encode(event), WSMsgType.TEXT
            )
        return websocket

    app = web.Application()
    app.add_routes([web.get("/v1/grants", follow), web.route("*", "/v1/streams/{name}", answer)])
    async with (
        serving(app, "127.0.0.1", 0) as port,
        Client(f"http://127.0.0.1:{port}", patience_s=patience_s) as client,
    ):
        yield client, asked


def seen(replies, connections, **options):
    async def run():
        async with scripted_home(replies, connections) as (client, asked):
            return [(g.version[1], g.state, g.kbps) async for g in send(client, NEWS, **options)], asked

    return asyncio.run(run())


def test_old_versions_are_dropped():
    grants, _ = seen([ok(1)], [[grant(3, 1000), grant(2), grant(3, 1000), grant(4, state=State.STOPPED)]])
    assert grants == [(3, "active", 1000), (4, "stopped", 0)]


@pytest.mark.parametrize("ending", [[SILENCE], []], ids=["silence", "disconnection"])
def test_a_sender_stalls_itself_and_resumes_under_a_fresh_version(ending):
    grants, _ = seen([ok(1)], [[grant(2), *ending], [grant(3), grant(4, state=State.STOPPED)]])
    assert grants == [(2, "active", 500), (2, "stalled", 0), (3, "active", 500), (4, "stopped", 0)]


def test_a_sign_of_life_that_tells_of_a_suspicion_is_that_much_older(monkeypatch):
    monkeypatch.setattr("airfare.client.feed.QUIET_S", 3600)
    grants, _ = seen([ok(1)], [[grant(2), 3599.9, SILENCE], [grant(3, state=State.STOPPED)]])
    assert [state for _, state, _ in grants] == ["active", "stalled", "stopped"]


def test_an_answer_to_a_start_that_tells_of_a_suspicion_is_that_much_older(monkeypatch):
    monkeypatch.setattr("airfare.client.sender.FIRST_GRANT_S", 3600)
    suspected = Reply(Result.OK, grant(1), suspected_s=3599.99)
    grants, _ = seen([suspected], [[PAUSE, grant(2, state=State.STOPPED)]])
    assert [state for _, state, _ in grants] == ["stalled", "stopped"]


def test_a_request_is_repeated_until_its_answer_is_definite():
    _, asked = seen([Reply(Result.UNAVAILABLE), ok(1)], [[grant(2, state=State.STOPPED)]])
    assert asked == [("PUT", "news")] * 2


def test_a_repeated_start_says_how_long_it_has_waited(monkeypatch):
    paths, bodies, clock = [], [], iter([100.0, 100.1, 107.9])

    async def attempt(self, method, path, shape, body):
        paths.append(path)
        bodies.append(body)
        if len(bodies) == 1:
            raise Unreachable("the relay is restarting")
        return ok(1)

    async def run():
        async with Client("relay") as client:
            await client.start(NEWS)

    monkeypatch.setattr(Client, "_try", attempt)
    monkeypatch.setattr("airfare.client.http.monotonic", lambda: next(clock))
    monkeypatch.setattr("airfare.client.http.time", lambda: 1800000000.5)
    asyncio.run(run())
    assert bodies[1].keys() <= {"to", "ladder", "priority", "weight", "asked_at", "port", "match", "new_name"}
    clocks = {0: "1800000000.60", 7: "1800000008.40"}
    assert paths == [f"/v1/streams/news?waited_s={waited_s}&number=new&clock={at}" for waited_s, at in clocks.items()]


@pytest.mark.parametrize("step_s", [-3600, 3600])
def test_a_step_of_the_clock_between_two_starts_of_a_stream_is_no_time_spent_waiting(monkeypatch, step_s):
    clocks, steps = [], iter([0, step_s])

    async def attempt(self, method, path, shape, body):
        clocks.append(float(path.rpartition("clock=")[2]))
        return Reply(Result.REFUSED)

    async def run():
        async with Client("relay") as client:
            await client.start(NEWS), await client.start(NEWS)

    monkeypatch.setattr(Client, "_try", attempt)
    monkeypatch.setattr("airfare.client.http.time", lambda: time.time() + next(steps))
    asyncio.run(run())
    assert clocks == pytest.approx([time.time()] * 2, abs=60)


def test_a_refusal_is_raised_with_its_cause():
    with pytest.raises(Refused, match="full"):
        seen([Reply(Result.REFUSED, cause=Cause(Why.FULL))], [])


def test_with_retry_a_refusal_leads_to_another_start_under_the_same_name(monkeypatch):
    monkeypatch.setattr("airfare.client.sending.FIRST_BACKOFF_S", 0.01)
    grants, asked = seen([Reply(Result.REFUSED), ok(1)], [[grant(2), grant(3, state=State.STOPPED)]], retry=True)
    assert [name for _, name in asked] == ["news", "news"]
    assert [state for _, state, _ in grants] == ["active", "stopped"]


def test_leaving_the_loop_stops_the_stream():
    async def run():
        async with scripted_home([ok(1), ok(3, state=State.STOPPED)], [[grant(2), SILENCE]]) as (client, asked):
            async with aclosing(send(client, NEWS)) as grants:
                await anext(grants)
            return asked

    assert asyncio.run(run()) == [("PUT", "news"), ("DELETE", "news")]


def test_a_stream_that_its_home_does_not_know_is_stalled_and_reported():
    async def run():
        async with scripted_home([ok(1)]) as (client, _), Sender(client, "news") as sender:
            await sender.start(NEWS)
            with pytest.raises(Rejected):
                [_ async for _ in sender]
            return sender.grant.state

    assert asyncio.run(run()) is State.STALLED


def test_loss_allowance_runs_out():
    async def run():
        async with scripted_home([Reply(Result.UNAVAILABLE)], patience_s=0) as (client, _):
            await client.stop("news")

    with pytest.raises(Unreachable):
        asyncio.run(run())


@pytest.mark.parametrize("noise", [b"x" * 2**23, b'{"grants": "\xff"}'], ids=["endless", "not-utf-8"])
def test_a_garbled_connection_is_a_broken_one(noise):
    grants, _ = seen([ok(1)], [[grant(2), noise], [grant(3, state=State.STOPPED)]])
    assert [state for _, state, _ in grants] == ["active", "stalled", "stopped"]


def test_a_sender_whose_callback_fails_does_not_go_on_sending_unheard():
    def on_grant(grant):
        assert grant.kbps != 1000

    async def run():
        async with (
            scripted_home([ok(1)], [[grant(2, 1000), SILENCE]]) as (client, _),
            Sender(client, "news", on_grant) as sender,
        ):
            await sender.start(NEWS)
            with pytest.raises(AssertionError):
                [_ async for _ in sender]
            return sender.grant.state

    assert asyncio.run(run()) is State.STALLED


def test_a_start_that_is_rejected_does_not_stop_the_stream_that_has_its_name():
    async def run():
        async with scripted_home([Problem("too large", "priority"), ok(1)]) as (client, asked):
            with pytest.raises(Rejected):
                await anext(send(client, NEWS))
            return asked

    assert asyncio.run(run()) == [("PUT", "news")]


def test_an_attempt_that_is_given_up_is_reset_so_that_it_cannot_arrive_after_a_later_request(monkeypatch):
    async def run(port):
        async with Client(f"127.0.0.1:{port}", patience_s=0) as client:
            await client.cap("news", None)

    monkeypatch.setattr("airfare.client.http.ATTEMPT_S", 0.5)
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        with pytest.raises(Unreachable, match="timed out"):
            asyncio.run(run(deaf.getsockname()[1]))
        with deaf.accept()[0] as connection, pytest.raises(ConnectionResetError):
            while connection.recv(4096):
                pass


def test_a_grant_lapses_in_time_although_an_earlier_attempt_to_follow_still_hangs(monkeypatch):
    monkeypatch.setattr("airfare.client.sender.ATTEMPT_S", 3600)
    monkeypatch.setattr("airfare.client.feed.ATTEMPT_S", 3600)

    async def run():
        connections = [[], [SILENCE], [SILENCE]]
        async with scripted_home([ok(1)], connections) as (client, _), Sender(client, "news") as sender:
            sender.follow()
            await asyncio.sleep(1.5)
            await sender.start(NEWS)
            await asyncio.sleep(2)
            return sender.grant.state

    assert asyncio.run(run()) is State.STALLED


def test_a_cap_is_repeated_under_the_number_that_its_home_gave_it(monkeypatch):
    asked, replies = [], iter([Reply(Result.NUMBERED, number=(3, 41)), None, ok(1)])

    async def attempt(self, method, path, shape, body):
        asked.append((path.partition("?")[2], body))
        if (reply := next(replies)) is None:
            raise Unreachable("the connection broke")
        return reply

    async def run():
        async with Client("relay") as client:
            return await client.cap("news", 500)

    monkeypatch.setattr(Client, "_try", attempt)
    assert asyncio.run(run()) == ok(1)
    assert asked == [(f"number={number}", {"kbps": 500}) for number in ("new", "3,41", "3,41")]


def test_caps_of_one_stream_reach_a_restarting_home_in_the_order_of_their_calls(monkeypatch):
    saved, is_down = [], iter([True])

    async def attempt(self, method, path, shape, body):
        if next(is_down, False):
            raise Unreachable("the relay is restarting")
        saved.append(body["kbps"])
        return ok(1)

    async def run():
        async with Client("relay") as client:
            await asyncio.gather(client.cap("news", 4000), client.cap("other", 1000), client.cap("news", 500))

    monkeypatch.setattr(Client, "_try", attempt)
    asyncio.run(run())
    assert saved == [1000, 4000, 500]


def test_a_sender_stalls_itself_when_its_machine_wakes_from_a_suspend(monkeypatch):
    """The loop's clock has stood still, so its deadline is as far off as before."""
    monkeypatch.setattr("airfare.client.feed.QUIET_S", 3600)

    async def run():
        async with scripted_home([ok(1)], [[grant(2), SILENCE]]) as (client, _), aclosing(send(client, NEWS)) as grants:
            await anext(grants)
            await asyncio.sleep(0.05)
            monkeypatch.setattr("time.clock_gettime", lambda _: time.monotonic() + 1e9)
            monkeypatch.setattr(client, "stop_soon", lambda *_: asyncio.create_task(asyncio.sleep(0)))
            return (await asyncio.wait_for(anext(grants), 20)).state

    assert asyncio.run(run()) is State.STALLED


def test_a_new_stream_does_not_stall_while_its_home_is_slow_to_answer_its_subscription():
    """The home accepts the connection, and takes over 1.05 s to answer the first subscription."""
    heartbeat, stopped = b'{"alive": true}', grant(3, state=State.STOPPED)
    grants, _ = seen([ok(1)], [[heartbeat, SILENCE], [grant(2), stopped]])
    assert State.STALLED not in [state for _, state, _ in grants]


SLOW_OK = msgspec.structs.replace(ok(1), slow=True)


def test_a_new_stream_begins_with_its_subscription_if_its_home_says_that_it_is_slow(monkeypatch):
    monkeypatch.setattr("airfare.client.sender.FIRST_GRANT_S", 60)
    monkeypatch.setattr("airfare.client.feed.QUIET_S", 60)

    async def run():
        told = []
        async with (
            scripted_home([SLOW_OK], [[*[PAUSE] * 10, grant(2), SILENCE]]) as (client, _),
            Sender(client, "news", told.append) as sender,
        ):
            await sender.start(NEWS)
            return told.copy(), sender.grant

    assert asyncio.run(run()) == ([grant(2)], grant(2))


def test_a_start_that_returns_before_its_first_grant_has_no_rate_until_it_has_begun(monkeypatch):
    monkeypatch.setattr("airfare.client.sender.START_S", 1)

    async def run():
        async with (
            scripted_home([ok(1)], [[*[PAUSE] * 15, grant(2), SILENCE]]) as (client, _),
            Sender(client, "news") as sender,
        ):
            await sender.start(NEWS)
            at_first = sender.grant.kbps
            await sender.begun()
            return at_first, await anext(aiter(sender))

    assert asyncio.run(run()) == (0, grant(2))


def test_a_new_stream_stalls_if_its_slow_home_never_answers_its_subscription():
    grants, _ = seen([SLOW_OK], [[SILENCE], [grant(2), grant(3, state=State.STOPPED)]])
    assert grants == [(1, "stalled", 0), (2, "active", 500), (3, "stopped", 0)]


def test_a_send_that_is_given_up_after_a_refusal_stops_nothing(monkeypatch):
    def cancelled(*_):
        raise asyncio.CancelledError

    async def run():
        async with scripted_home([Reply(Result.REFUSED), ok(1)]) as (client, asked):
            with pytest.raises(asyncio.CancelledError):
                await anext(send(client, NEWS, retry=True))
            return asked

    monkeypatch.setattr("airfare.client.sending.uniform", cancelled)  # as its backoff begins
    assert asyncio.run(run()) == [("PUT", "news")]


def test_a_stream_whose_subscription_a_proxy_turns_away_is_stopped():
    async def run():
        async with scripted_home([ok(1), ok(2, state=State.STOPPED)], [400]) as (client, asked):
            with pytest.raises(Rejected, match="400"):
                [_ async for _ in send(client, NEWS)]
            return asked

    assert asyncio.run(run()) == [("PUT", "news"), ("DELETE", "news")]


@pytest.mark.parametrize("status", [408, 429])
def test_a_stream_whose_subscription_a_proxy_only_puts_off_subscribes_again(status):
    grants, _ = seen([ok(1)], [status, [grant(2), grant(3, state=State.STOPPED)]])
    assert [state for _, state, _ in grants] == ["active", "stopped"]


def test_a_client_that_waits_long_for_a_busy_relay_does_not_for_one_that_is_down():
    async def run():
        async with asyncio.timeout(30), Client("127.0.0.1:9", patience_s=0, busy_s=70) as client:
            await client.start(NEWS)

    with pytest.raises(Unreachable):
        asyncio.run(run())


def pause_this_process():
    time.sleep(QUIET_S + 0.1)


def test_a_grant_that_came_with_its_start_while_the_sender_was_paused_is_not_applied():
    def replies():
        pause_this_process()
        yield ok(1)

    grants, _ = seen(replies(), [[grant(2, state=State.STALLED), grant(3, state=State.STOPPED)]])
    assert [state for _, state, _ in grants] == ["stalled", "stopped"]


def test_a_rate_that_was_unread_when_its_reader_was_paused_is_not_handed_over():
    async def run():
        script = [[grant(2, 1000), SILENCE], [grant(3, state=State.STOPPED)]]
        async with scripted_home([ok(1)], script) as (client, _), Sender(client, "news") as sender:
            await sender.start(NEWS)
            while sender.grant.version != grant(2).version:
                await asyncio.sleep(0.01)
            pause_this_process()
            return [each.state async for each in sender]

    assert asyncio.run(run()) == [State.STALLED, State.STOPPED]


def test_a_rate_from_before_a_pause_is_not_the_grant_in_force_after_it():
    async def run():
        script = [[grant(2, 1000), SILENCE], [grant(3, 2000), SILENCE]]
        async with scripted_home([ok(1)], script) as (client, _), Sender(client, "news") as sender:
            await sender.start(NEWS)
            while sender.grant.version != grant(2).version:
                await asyncio.sleep(0.01)
            pause_this_process()
            at_once = sender.grant
            async for _ in sender:
                if sender.grant.version == grant(3).version:
                    return at_once.state, at_once.kbps, sender.grant.kbps

    assert asyncio.run(run()) == (State.STALLED, 0, 2000)


def test_a_rate_from_before_a_pause_is_not_handed_to_a_program_that_has_blocked_its_loop():
    async def run():
        async with scripted_home([ok(1)], [[grant(2, 1000), SILENCE]]) as (client, _), Sender(client, "news") as sender:
            await sender.start(NEWS)
            while sender.grant.version != grant(2).version:
                await asyncio.sleep(0.01)
            for _ in range(20):
                time.sleep(QUIET_S / 10)
                in_force = sender.grant
            return in_force.kbps, (await anext(aiter(sender))).kbps

    assert asyncio.run(run()) == (0, 0)


def test_a_grant_that_came_with_a_cap_during_a_pause_is_not_applied():
    async def cap(name, kbps, **_):
        pause_this_process()
        return ok(3)

    async def run():
        async with scripted_home([ok(1)], [[grant(2, 1000), SILENCE]]) as (client, _), Sender(client, "news") as sender:
            await sender.start(NEWS)
            while sender.grant.version != grant(2).version:
                await asyncio.sleep(0.01)
            client.cap = cap
            await sender.cap(500)
            return sender.grant.state

    assert asyncio.run(run()) is State.STALLED


def test_a_first_grant_that_came_on_a_new_connection_during_a_pause_is_not_applied():
    def while_paused():
        pause_this_process()
        yield from (grant(3, 1000), SILENCE)

    grants, _ = seen([ok(1)], [[grant(2)], while_paused(), [grant(4, state=State.STOPPED)]])
    assert [state for _, state, _ in grants] == ["active", "stalled", "stopped"]


def test_a_start_that_has_taken_long_still_returns_only_with_its_slow_homes_first_grant(monkeypatch):
    """After 9.5 s it used to return `ok` at once, before the sender had been told of any grant."""
    monkeypatch.setattr("airfare.client.sender.FIRST_GRANT_S", 60)
    monkeypatch.setattr("airfare.client.feed.QUIET_S", 60)
    ask_to_start = Client.start

    async def after_an_outage(*arguments, **options):
        await asyncio.sleep(10)
        return await ask_to_start(*arguments, **options)

    async def run():
        told = []
        async with (
            scripted_home([SLOW_OK], [[*[PAUSE] * 10, grant(2), SILENCE]]) as (client, _),
            Sender(client, "news", told.append) as sender,
        ):
            await sender.start(NEWS)
            return told.copy()

    monkeypatch.setattr(Client, "start", after_an_outage)
    assert asyncio.run(run()) == [grant(2)]


def test_a_start_that_a_starved_home_answers_after_9_s_returns_within_10_s(monkeypatch):
    """The first grant comes 2 s after the answer. A busy machine can only make that later."""
    monkeypatch.setattr("airfare.client.feed.QUIET_S", 60)
    ask_to_start = Client.start

    async def slowly(*arguments, **options):
        await asyncio.sleep(9)
        return await ask_to_start(*arguments, **options)

    async def run():
        async with (
            scripted_home([SLOW_OK], [[*[PAUSE] * 20, grant(2), SILENCE]]) as (client, _),
            Sender(client, "news", lambda _: None) as sender,
        ):
            began_at = time.monotonic()
            await sender.start(NEWS)
            return time.monotonic() - began_at

    monkeypatch.setattr(Client, "start", slowly)
    assert asyncio.run(run()) <= 10


@pytest.mark.parametrize(
    ("url", "token", "name"),
    [
        ("127.0.0.1:74000", None, "news"),
        ("127.0.0.1:74OO", None, "news"),
        ("user:secret@127.0.0.1:9", "token", "news"),
        ("127.0.0.1:9", None, "caf\udce9"),
        ("127.0.0.1:9", None, ""),
    ],
    ids=["high port", "mistyped port", "password and token", "not utf-8", "no name"],
)
def test_bad_input_is_rejected(url, token, name):
    async def run():
        async with Client(url, token, patience_s=0) as client, Sender(client, name) as sender:
            with pytest.raises(Rejected):
                await client.stop(name)
            sender.follow()
            with pytest.raises(Rejected):
                await anext(aiter(sender))

    asyncio.run(run())


def test_watch_ends_with_an_error_while_its_home_gives_no_grant(monkeypatch):
    async def run():
        async with scripted_home([], [[SILENCE]] * 9) as (client, _):
            return await asyncio.to_thread(CliRunner().invoke, commands, ["watch", "news", "--relay", client.url])

    monkeypatch.setattr("airfare.cli.stream.FIRST_GRANT_S", 0.2)
    monkeypatch.setattr(Client, "status", lambda _: asyncio.sleep(0))
    result = asyncio.run(run())
    assert result.exit_code == 2 and "no fresh grant" in result.output


@pytest.mark.parametrize(("last_kbps", "kept_kbps"), [(500, 500), (1, 4099)], ids=["valid", "invalid"])
def test_of_many_caps_that_wait_only_the_newest_valid_one_is_saved(monkeypatch, last_kbps, kept_kbps):
    saved, rates = [], [*range(4000, 4100), last_kbps]

    async def attempt(self, method, path, shape, body):
        await asyncio.sleep(0)
        if body["kbps"] < 500:
            return Reply(Result.INVALID)
        if path.endswith("number=new"):
            saved.append(body["kbps"])
        return ok(1)

    async def run():
        async with Client("relay") as client:
            return await asyncio.gather(*(client.cap("news", kbps) for kbps in rates))

    monkeypatch.setattr(Client, "_try", attempt)
    assert [reply.result is Result.OK for reply in asyncio.run(run())] == [kbps >= 500 for kbps in rates]
    assert saved == [4000, kept_kbps]
