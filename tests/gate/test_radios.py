"""A gate follows what its radios say, and is not harmed by what they say wrongly."""

import asyncio
import math
import subprocess

import pytest

from airfare.gate.radios import Radios
from airfare.model.tree import StatedLink
from airfare.telemetry.readings import Peer, Reading
from airfare_lab.packets.rooftop import AIRFARE
from tests.gate.test_gate import Valley, rates
from tests.gate.towers import Towers, got_kbps
from tests.radio.linux.roofs import wait
from tests.telemetry.agent import COMMUNITY, SNMPD, Agent, airmax


class Sector(Towers):
    def __init__(self, answers):
        super().__init__(StatedLink("north", mbps=40))
        self.all = self.add("north", 4)
        for home in self.all:
            home.answers = answers
        self.radios = Radios(self.tree, lambda address: self.household(self.homes[address]))

    def poll(self, seconds, *stations_kbps, airtime=None):
        peers = tuple(Peer(home.address, kbps, None) for home, kbps in zip(self.all, stations_kbps, strict=True))
        for _ in range(seconds // 2):
            self.radios.hear(self.now, "north", Reading(peers, airtime, None, None), self.now + 8)
            self.run(2)

    @property
    def air(self):
        return self.airs["north"][0]


def test_a_fade_that_no_ping_shows_is_followed_and_the_figure_lapses_when_the_radio_falls_silent():
    sector = Sector(answers=False)
    sector.air.kbps = 10_000
    sector.poll(10, *[10_000] * 4)
    assert max(sector.air.delays_s) < 0.01 and got_kbps(sector.all) > 9000
    sector.air.kbps = 44_000
    sector.run(10), sector.run(2)
    assert got_kbps(sector.all) > 38_000


def test_learning_goes_on_beneath_a_figure_that_is_too_high():
    sector = Sector(answers=True)
    sector.poll(6, *[30_000] * 4)
    sector.air.kbps = 10_000
    sector.poll(10, *[30_000] * 4)
    assert max(sector.air.delays_s) < 0.1 and got_kbps(sector.all) > 8000


@pytest.mark.parametrize("stuck_kbps", [4000, 18_000])
def test_a_figure_that_sticks_too_low_is_raised_by_the_idle_airtime(stuck_kbps):
    sector = Sector(answers=False)
    sector.run(2)
    for _ in range(4):
        sector.poll(2, *[stuck_kbps] * 4, airtime=got_kbps(sector.all) / sector.air.kbps)
    assert got_kbps(sector.all) > 0.65 * sector.air.kbps


def test_a_true_figure_holds_while_the_airtime_is_full():
    sector = Sector(answers=False)
    sector.air.kbps = 10_000
    sector.poll(20, *[10_000] * 4, airtime=0.95)
    assert max(sector.air.delays_s) < 0.01


def test_a_late_figure_does_not_prolong_a_fade_that_pings_have_shown():
    sector = Sector(answers=True)
    sector.poll(6, *[44_000] * 4)
    sector.air.kbps = 10_000
    sector.poll(10, *[44_000] * 4), sector.poll(10, *[10_000] * 4)
    sector.air.kbps = 44_000
    sector.poll(8, *[10_000] * 4)
    assert got_kbps(sector.all) > 36_000


def test_a_weak_station_takes_only_its_share_of_the_airtime():
    sector = Sector(answers=False)
    sector.all[0].station_kbps = 5000
    sector.poll(20, 5000, *[42_000] * 3)
    assert got_kbps(sector.all[:1]) < 2000 and got_kbps(sector.all[1:]) > 24_000 and max(sector.air.delays_s) < 0.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a station with no figure may be the best")
def test_an_idle_station_with_no_figure_does_not_lift_its_sectors_limit():
    sector = Sector(answers=False)
    sector.all[-1].wanted_kbps[0], sector.air.kbps = 0, 10_000
    sector.poll(10, 10_000, 10_000, 10_000, None)
    assert max(sector.air.delays_s) < 0.01 and got_kbps(sector.all[:-1]) > 9000


def test_one_station_with_no_figure_leaves_its_sector_at_the_stated_rate():
    sector = Sector(answers=False)
    sector.poll(2, None, *[5000] * 3)
    assert 40_000 < sector.link("north").capacities[0].kbps < math.inf


@pytest.mark.realtime
@pytest.mark.skipif(not SNMPD.exists(), reason="`make snmpd` installs the agent")
def test_a_real_gate_holds_a_sector_to_what_a_real_agent_says_and_tells_nobody_its_community(roofs):
    valley = Valley(roofs)
    agent = Agent(valley.gateway.folder, "127.0.0.1", 161)
    agent.say(airmax(("10.64.7.2", 6000), airtime=950))
    valley.gateway.namespace.spawn(agent.command, valley.gateway.folder / "agent.log")
    wait(agent.is_up, "the agent")
    radio = f'link = "sector"\nkind = "airmax"\nurl = "{agent.url}"\ncredentials_file = "community"'
    valley.gateway.configure(f"[[gate.radios]]\n{radio}")
    valley.start()

    async def story(_):
        downloads = valley.transfer(7), valley.transfer(8)
        await asyncio.sleep(2)
        assert 4000 < sum(await rates(downloads)) < 6000
        shown = subprocess.run([AIRFARE, "radios", "--config", valley.gateway.config], capture_output=True, text=True)
        assert shown.stdout == "sector: 6 Mbps; 95% of the airtime in use; 5200 MHz.\n"
        agent.say({})
        await asyncio.sleep(10)
        assert sum(await rates(downloads)) > 9000

    valley.play(story)
    told = [roofs.get("a", path) for path in ("/v1/status", "/v1/summary", "/metrics")]
    assert (
        "it gives no capacity" in told[0] and 'airfare_gate_link_rate_kbps{direction="down",link="sector"}' in told[2]
    )
    assert not any(COMMUNITY in each for each in (*told, (valley.gateway.folder / "gate.log").read_text()))
