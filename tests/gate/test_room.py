"""Streams' upper layers leave households that cannot wait their fair share of a link between relays."""

import asyncio
import contextlib
import time

import pytest

from airfare.client import Sender
from airfare.model.stream import Stream
from airfare_lab.packets.script import Habit, Plan, Script, Trunk
from tests.gate.fluid_air import Home, Row
from tests.gate.test_evening import eventually, play
from tests.radio.linux.roofs import start
from tests.radio.linux.traffic import Traffic, until

LADDER = ((500, 50.0), (3000, 70.0), (8000, 96.0))
CALL_KBPS = 1200


@pytest.mark.parametrize(("calls", "rooms"), [(False, {}), (True, {"2": 0.8})])
def test_calls_earn_room_on_a_streams_link_and_downloads_earn_none(calls, rooms):
    row = Row(3, 20_000, [Home(n, 0, 2, is_download=not calls, calls=calls) for n in range(4)])
    row.streams_kbps[1, 2] = 4000
    row.run(30)
    assert row.exchanges[1].rooms("air", ["2"]) == rooms


@pytest.mark.realtime
def test_a_stream_gives_up_its_top_layer_for_four_calls_and_has_it_back_after_them(tmp_path):
    async def story(mesh, stack, client):
        async def the_calls_are_whole():
            since = time.time()
            await asyncio.sleep(3)
            return all(each.kbps(since, time.time()) > 0.9 * CALL_KBPS for each in calls)

        async def it_has_its_top_layer():
            return sender.grant.kbps == LADDER[-1][0]

        town, dale = mesh.gateways[0], mesh.rooftops["dale"]
        async with Sender(client, "news") as sender:
            await start(sender, Stream("news", dale.v4, LADDER, time.time(), port=5004))
            await eventually(it_has_its_top_layer, "the top layer")
            news = stack.enter_context(contextlib.closing(Traffic(town.namespace, dale.namespace, dale.v4, 5004)))
            tasks = [asyncio.create_task(news.play(LADDER, lambda: sender.grant.kbps))]
            ends = ((mesh.internet, each.namespace, each.address, 5004) for each in mesh.households)
            calls = [stack.enter_context(contextlib.closing(Traffic(*each))) for each in ends]
            tasks += [asyncio.create_task(each.play(((CALL_KBPS, 50.0),), lambda: CALL_KBPS)) for each in calls]
            await until(lambda: sender.grant.kbps == LADDER[1][0], "the middle layer", 30)
            await eventually(the_calls_are_whole, "the calls to be whole")
            for task in tasks:
                task.cancel()
            await eventually(it_has_its_top_layer, "the top layer again")

    trunks = Trunk(("town", "ridge"), 50), Trunk(("ridge", "dale"), 10)
    households = (Plan("dale", Habit.WATCH),) * 4
    play(tmp_path, Script(duration_s=60, gateways=("town",), trunks=trunks, households=households), story)
