"""A home that is slow, but never silent for 1.05 s, must not make its senders stall themselves.

A busy home's event loop turns about ten times a second, so these tests count turns and steps, and time nothing.
"""

import asyncio
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import WSMessage, WSMsgType
from aiohttp.test_utils import TestClient, TestServer

from airfare.daemon import api
from airfare.daemon.config import Tokens
from airfare.daemon.followers import Followers
from airfare.model.following import Order
from airfare.model.stream import QUIET_S, Refresh, Start, Stream
from airfare.protocol.ports import Answer
from airfare.protocol.relay import Relay
from airfare_lab.simulator import Simulation
from tests.daemon.test_followers import Ages
from tests.daemon.test_power_cut import home_with_a_replica
from tests.protocol.meshes import LADDERS, mesh, start


def test_the_orders_of_100_new_streams_are_taken_in_one_turn_of_the_loop():
    async def websocket():
        for n in range(100):
            yield WSMessage(WSMsgType.TEXT, msgspec.json.encode(Order({n: Refresh(f"s{n}")})), None)

    async def run():
        orders = []
        shell, mailbox = (
            SimpleNamespace(order=lambda _, order: orders.append(order)),
            SimpleNamespace(overflowing=False),
        )
        taking = asyncio.create_task(api._take_orders(shell, mailbox, api.Stamps(), websocket()))
        await asyncio.sleep(0)
        taking.cancel()
        return len(orders)

    assert asyncio.run(run()) == 100


@pytest.mark.parametrize("shows_a_version", [True, False])
def test_a_subscription_does_not_wait_behind_hundreds_of_starts(shows_a_version):
    simulation = Simulation(mesh(["ab"], start(0, "ab")))
    simulation.run_until(5)
    relay, now = simulation.relay("a"), simulation.hosts["a"].clock
    for n in range(600):
        relay.request(now, 1000 + n, Start(Stream(f"s{n}", "b", LADDERS["flat"], 0)))
    relay.request(now, 2000, Refresh("s", simulation.grant("s").version if shows_a_version else None))
    assert 2000 in [output.ticket for output in relay.poll(now) if isinstance(output, Answer)]


def test_a_home_tells_its_senders_when_it_is_in_arrears_and_when_it_has_caught_up(tmp_path, monkeypatch):
    async def run():
        settings = SimpleNamespace(tokens=Tokens("token"))
        async with (
            home_with_a_replica(tmp_path) as (shell, _),
            TestClient(TestServer(api.api_app(shell, settings, None))) as client,
        ):
            websocket, told = await client.ws_connect("/v1/grants", headers={"Authorization": "Bearer token"}), []
            for is_in_arrears in False, True, False:
                monkeypatch.setattr(Relay, "is_in_arrears", is_in_arrears)
                while (bulletin := await websocket.receive_json()).get("in_arrears", False) != is_in_arrears:
                    pass
                told.append(bulletin["alive"])
            return told

    assert asyncio.run(run()) == [True] * 3


def test_a_home_that_is_behind_beats_so_often_that_a_step_of_800_ms_stalls_no_sender():
    async def run():
        followers, rng, now, beat_at, gaps = Followers(Ages(), lambda _: None), Random(1), 0, 0, []
        with followers.connected() as mailbox:
            for _ in range(100):
                wait_s = followers.keep_alive(now, is_behind=True)
                assert (await mailbox.next()).alive
                gaps.append(now - beat_at)
                beat_at, now = now, now + wait_s + rng.choice([0, 0.8])
        return max(gaps)

    assert asyncio.run(asyncio.wait_for(run(), 60)) < QUIET_S


def test_a_relay_with_work_left_is_polled_once_in_a_turn_of_the_loop_however_many_inputs_come(tmp_path, monkeypatch):
    """Senders get their heartbeats between turns, so three long steps in one turn would stall them."""

    async def run():
        async with home_with_a_replica(tmp_path) as (shell, _):
            polls = []

            def poll(now):
                polls.append(now)
                shell.relay.deadline = now
                return []

            monkeypatch.setattr(shell.relay, "poll", poll)
            monkeypatch.setattr(Relay, "is_behind", True)
            for _ in range(3):
                shell.surveyed(shell.survey)
            in_one_turn = len(polls)
            while len(polls) == in_one_turn:
                await asyncio.sleep(0.01)
            return in_one_turn

    assert asyncio.run(run()) <= 1
