"""A real gate records a fade behind plain routers, and its relay tells of it after both have restarted."""

import asyncio
import time

import pytest

from airfare.client import Client
from tests.gate.test_gate import Valley
from tests.radio.linux.plain.chains import set_mbps
from tests.radio.linux.roofs import wait

pytestmark = pytest.mark.realtime


def test_a_fade_is_blamed_on_its_sector_after_a_restart(roofs):
    valley, began_at = Valley(roofs, ["the mill,10.64.7.0/24,,,"]).start(), time.time()
    set_mbps(roofs, "b", "c", 6)

    async def evening(_):
        valley.transfer(7), valley.transfer(8)
        await asyncio.sleep(25)

    valley.play(evening)
    valley.gateway.gate.terminate()
    valley.gateway.gate.wait()
    roofs.crash("a")
    valley.gateway.start_relay()
    wait(lambda: roofs.status("a"), "the relay")

    async def morning(client: Client):
        return await client.worst(began_at - 60), await client.household_history("mill", began_at, time.time())

    worst, mill = roofs.play("a", morning)
    sector = worst.links[0]
    assert sector.name == "sector" and sector.total.down.congested_s > 10 and sector.total.round_trip_ms
    assert 4000 < sector.total.down.congested_kbps < 8000 and sector.total.down.gain_kbps > 1000
    assert {each.name for each in worst.households} == {"the mill", "10.64.8.0/24"}
    received_kbit = sum(each.down.kbps * each.seconds for each in mill.periods)
    assert 1500 * 25 < received_kbit < 4000 * 25
    assert {each.down.limited_by for each in mill.periods} - {None} == {"sector"}
