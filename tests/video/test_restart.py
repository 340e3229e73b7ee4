"""An origin is killed, as by a crash or a power cut, and comes back. Its relays are real processes."""

import asyncio
import json
import sys
from contextlib import suppress

import pytest
from aiohttp import ClientSession
from aiohttp.test_utils import TestServer

from airfare import serving
from airfare_lab.harness.processes import running
from airfare_video.origin.app import Settings
from airfare_video.origin.main import serve
from airfare_video.tasks import beside
from airfare_video.viewers.booking import Terms
from tests.daemon.rooftops import AIRFARE
from tests.players.servers import free_port, origin
from tests.video.home import Home, fetch, in_a_loop, until

MESH = {
    "format": "airfare-scenario/1",
    "name": "room for one viewer",
    "seed": 1,
    "duration_s": 600,
    "relays": [{"id": "town", "x_m": 0, "y_m": 0}, {"id": "mill", "x_m": 100, "y_m": 0}],
    "links": [{"a": "town", "b": "mill", "channel": 1, "cost": 10, "mbps": [[0, 0.9]]}],
    "control": {"hop_delay_ms": 20, "jitter_ms": 0, "loss": 0},
}


async def is_served(port: int, within_s: float) -> bool:
    with suppress(TimeoutError):
        async with asyncio.timeout(within_s), ClientSession() as player:
            while True:
                async with player.get(f"http://127.0.0.1:{port}/to/mill/low-01.m4s") as response:
                    if response.ok and await response.read():
                        return True
                await asyncio.sleep(0.5)
    return False


@pytest.mark.realtime
def test_a_restarted_origins_viewers_are_not_refused_for_the_streams_that_it_left_behind(title, tmp_path):
    async def play():
        async with ClientSession() as http, http.get(f"http://127.0.0.1:{control}/mesh") as response:
            relay = next(each["url"] for each in (await response.json())["relays"] if each["id"] == "town")
        async with origin(title, relay, port, tmp_path / "origin.log", "--any-relay") as first:
            assert await is_served(port, 20)
            first.kill()
        async with origin(title, relay, port, tmp_path / "origin.log", "--any-relay"):
            assert await is_served(port, 40)  # The relay would keep an abandoned stream for five minutes.

    async def until_up(mesh):
        while "mesh is up" not in log.read_text():  # On a new machine, it first encodes its clip.
            assert mesh.poll() is None, log.read_text()
            await asyncio.sleep(0.2)

    (scenario := tmp_path / "mesh.json").write_text(json.dumps(MESH))
    control, port, log = free_port(), free_port(), tmp_path / "mesh.log"
    options = "--control-port", control, "--map-port", free_port(), "--data-dir", tmp_path / "disks"
    with running([AIRFARE, "up", scenario, *options], log) as mesh:
        asyncio.run(asyncio.wait_for(until_up(mesh), 600))
        asyncio.run(play())


@in_a_loop
async def test_an_origin_that_is_started_twice_by_mistake_stops_none_of_the_first_ones_streams(title, monkeypatch):
    async def slow_to_fail(*arguments):
        await asyncio.sleep(1)
        return await listen(*arguments)

    def run():
        return serve(str(title), str(relay.make_url("")), None, settings, ("127.0.0.1", port), said.append)

    home, said, listen, port = Home(), [], serving._listen, free_port()
    settings = Settings(terms=Terms(idle_s=600, origin="the same for both"))
    monkeypatch.setattr(sys, "setswitchinterval", lambda _: None)
    async with TestServer(home.app) as relay, beside(run()), ClientSession() as player:
        await until(lambda: said)
        await fetch(player, f"http://127.0.0.1:{port}/low-01.m4s")
        monkeypatch.setattr(serving, "_listen", slow_to_fail)
        with pytest.raises(serving.CannotListen):
            await run()
        assert home.running()
