"""A listing, a summary or a scrape of a large gateway takes many short turns of its event loop."""

import asyncio
import json
import sys

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request
from prometheus_client.parser import text_string_to_metric_families

from airfare.daemon import api
from airfare.daemon.config import load_config
from airfare.daemon.main import build_radio
from airfare.daemon.settings import Settings
from airfare.daemon.shell import Shell, Tally
from airfare.daemon.store import Store
from airfare.model.stream import Stop
from airfare_lab.simulator import Simulation
from tests.protocol.gateways import CALL_S, ROOFS, remember_stops, valley
from tests.protocol.meshes import ask, start

pytestmark = pytest.mark.slow

STREAMS, STOPS = 1200, 20_000
LONGEST_TURN_S = 0.025


def large_gateway(streams, stops):
    simulation = Simulation(valley(*(start(20 + n / 300, "g" + ROOFS[n % 8], f"s{n}") for n in range(streams))))
    remember_stops(simulation, stops - 1)
    simulation.run_until(30)
    return simulation


def calls_of_the_longest_turn(tmp_path, simulation, story):
    """Runs `story(request)` against a daemon around the simulated gateway."""
    (tmp_path / "key").touch(0o600)
    (tmp_path / "key").write_text("ab" * 32)
    (tmp_path / "toml").write_text('name = "g"\nkey_file = "key"\ndata_dir = "g"\n[radio]\nkind = "emulated"\nport = 1')
    settings, calls = Settings(load_config(tmp_path / "toml"), None), [0]

    def count(_frame, event, _argument):
        calls[-1] += event in ("call", "c_call")

    async def run(store):
        radio, enforcer = build_radio(settings.config)
        shell = Shell("g", settings.keys, store, radio, enforcer, Tally(), trust_disk=False, abandon_after_s=300)
        shell.relay, enforcer.delivered_kbps = simulation.relay("g"), lambda _: 400
        app = web.Application()
        app[api.SHELL], app[api.SETTINGS] = shell, settings
        app.freeze()
        request = make_mocked_request("GET", "/", app=app)
        task = asyncio.create_task(story(request))
        sys.setprofile(count)
        try:
            while not task.done():
                calls.append(0)
                await asyncio.sleep(0)
        finally:
            sys.setprofile(None)
            store.close()
        task.result()

    asyncio.run(run(Store(tmp_path / "g")))
    return max(calls)


async def listed(request):
    parts = []

    async def write(part):
        parts.append(part)

    request.writer.write = write
    await api.sessions(request)
    return b"".join(parts)


def test_a_listing_a_summary_and_a_scrape_at_once_are_complete_and_take_only_short_turns(tmp_path):
    async def story(request):
        responses.extend(await asyncio.gather(listed(request), api.summary(request), api.metrics(request)))

    responses = []
    assert calls_of_the_longest_turn(tmp_path, large_gateway(STREAMS, STOPS), story) * CALL_S < LONGEST_TURN_S
    listing, summary, scrape = responses[0], responses[1].body, responses[2].body
    assert len(json.loads(listing)) == len(json.loads(summary)["streams"]) == STREAMS + STOPS
    families = {family.name: family for family in text_string_to_metric_families(scrape.decode())}
    states = {sample.labels["state"]: sample.value for sample in families["airfare_streams"].samples}
    assert (states["active"], states["stopped"]) == (STREAMS, STOPS)
    assert sum(sample.value for sample in families["airfare_destination_delivered_kbps"].samples) == 400 * STREAMS


def test_a_listing_shows_the_instant_at_which_it_began(tmp_path):
    async def story(request):
        listing = asyncio.create_task(listed(request))
        await asyncio.sleep(0)
        assert not listing.done()
        ask(simulation, "g", Stop("s599"))
        states.extend(each["grant"]["state"] for each in json.loads(await listing))

    simulation, states = large_gateway(600, 424), []
    calls_of_the_longest_turn(tmp_path, simulation, story)
    assert states == ["active"] * 600 + ["stopped"] * 424


def test_a_family_that_is_written_in_pages_is_one_family_with_every_sample(tmp_path, monkeypatch):
    async def story(request):
        texts.append((await api.metrics(request)).body.decode())

    monkeypatch.setattr("airfare.daemon.metrics.PAGE_SAMPLES", 3)
    texts = []
    calls_of_the_longest_turn(tmp_path, large_gateway(8, 1), story)
    families = text_string_to_metric_families(texts[0])
    (family,) = (each for each in families if each.name == "airfare_destination_granted_kbps")
    assert [sample.value for sample in family.samples] == [500] * 8
