"""A real origin beside real relays, after a power cut that leaves one of its home's replicas dead.

spare - home - far
"""

import asyncio
import time
from urllib.request import urlopen

import pytest

from tests.daemon.rooftops import chain, wait_for
from tests.players.servers import free_port, origin

pytestmark = pytest.mark.realtime


def test_a_viewer_plays_again_at_the_base_layer_and_rises_to_its_cap_once_the_replica_is_back(title, tmp_path):
    def play():
        with urlopen(f"http://127.0.0.1:{port}/to/c/low-01.m4s", timeout=120) as response:
            assert response.read() == (title / "low-01.m4s").read_bytes()
            return response.headers["Airfare-Stream"]

    def fetch():
        name = play()
        return name, home.call("GET", f"/v1/streams/{name}")[1]["grant"]["kbps"]

    async def run():
        async with origin(title, home.url, port, tmp_path / "origin.log", "--any-relay", "--host=127.0.0.1"):
            cut_and_repair()

    def cut_and_repair():
        wait_for(lambda: len(home.call("GET", "/v1/status")[1]["replicas"]) == 2)
        name, _ = wait_for(lambda: (found := fetch())[1] == 3950 and found)
        assert home.call("PUT", f"/v1/streams/{name}/cap", {"kbps": 1000})[0] == 200
        for each in spare, home, far:
            each.stop()
        cut_at = time.monotonic()
        home.start(), far.start()
        time.sleep(2)  # By then the origin has noticed.

        play()  # It is held until any stop has run out.
        other, kbps = fetch()
        assert other != name and time.monotonic() > cut_at + 30
        assert (kbps, home.call("GET", f"/v1/streams/{other}")[1]["cap"]) == (500, 500)
        assert home.call("GET", "/v1/status")[1]["missing_voters"] == ["a"]

        spare.start()
        wait_for(lambda: fetch() == (other, 1000), 60)
        wait_for(lambda: home.call("GET", f"/v1/streams/{name}")[1]["grant"]["state"] == "stopped")
        assert home.call("GET", f"/v1/streams/{other}")[1]["cap"] == 1000

    port = free_port()
    with chain(tmp_path) as (spare, home, far):
        asyncio.run(run())
