"""A real relay and gate, given LibreQoS's files, before a plain core router and a tower with two sectors.

a - b ~ c ~ d - households 7 and 8, on the sector "Nörd"
          ~ e - households 9 and 10, on "South"

The tower's backhaul carries 30 Mbps, and each sector 20.
"""

import asyncio
import json
import signal
import time

import pytest

from airfare.model.stream import Result, State
from tests.gate.test_gate import CALL, expect_no_loss, rates
from tests.gate.test_libreqos import row, site
from tests.gate.test_listing import LIBREQOS
from tests.radio.linux.plain.chains import chain, download, household, set_mbps, start_relays, takes
from tests.radio.linux.roofs import PATIENCE_S, at_the_top, stream, wait
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime

SECTORS = {7: "Nörd", 8: "Nörd", 9: "South", 10: "South"}
PREROUTING = "type filter hook prerouting priority 0"


class Hill:
    def __init__(self, roofs, tower="Hill", filed=SECTORS):
        self.roofs, self._tower, self._filed = roofs, tower, filed
        chain(roofs, "abcd")
        roofs.wire("c", "e")
        roofs.route("dcba", "default"), roofs.route("ecba", "default")
        self.homes = {n: household(roofs, "abcd" if node == "Nörd" else "abce", n) for n, node in SECTORS.items()}
        set_mbps(roofs, "b", "c", 30), set_mbps(roofs, "c", "d", 20), set_mbps(roofs, "c", "e", 20)
        self.write("a", {tower: site(28, children={"Nörd": site(19), "South": site(19)})})
        roofs["a"].configure('[households]\nfile = "ShapedDevices.csv"\n[gate]')

    def write(self, relay, network):
        rows = [row(n, f"10.64.{n}.0/24", node, 50) for n, node in self._filed.items()]
        (self.roofs[relay].folder / "ShapedDevices.csv").write_text(LIBREQOS + "".join(rows))
        (self.roofs[relay].folder / "network.json").write_text(json.dumps(network))

    def start(self, relays="A"):
        start_relays(self.roofs, relays)
        self.roofs["a"].start_gate()
        wait(lambda: "South" in self.links(), "the gate")
        time.sleep(3)
        return self

    def links(self):
        """Each is a name, a parent, and then the figures for each direction."""
        return {
            each[0]: each
            for each in (self.roofs.status("a").get("gate") or {"report": {"links": ()}})["report"]["links"]
        }

    def download(self, *numbers):
        return [download(self.roofs, *self.homes[number]) for number in numbers]


async def capacities_kbps(client, seconds=3):
    """The median of each link's reports."""
    seen = {}
    for _ in range(2 * seconds):
        await asyncio.sleep(0.5)
        for link in (await client.status()).gate.report.links:
            seen.setdefault(link.name, []).append(link.down.capacity_kbps or 0)
    return {name: sorted(each)[len(each) // 2] for name, each in seen.items()}


def test_a_sectors_fade_is_told_from_its_towers_and_each_is_followed(roofs):
    hill = Hill(roofs).start()

    async def story(client):
        transfers = hill.download(7, 8, 9, 10)
        assert await rates(transfers) == pytest.approx([6700] * 4, rel=0.15)
        set_mbps(roofs, "c", "d", 6)
        found_kbps = await rates(transfers)
        learned = await capacities_kbps(client)
        assert 4000 < learned["Nörd"] < 7000 and learned["Hill"] > 24_000 and sum(found_kbps[2:]) > 15_000
        set_mbps(roofs, "c", "d", 20), set_mbps(roofs, "b", "c", 10)
        await asyncio.sleep(5)
        await expect_no_loss(roofs.traffic(roofs["a"].namespace, *hill.homes[9], 3478), CALL, 900, 0.06)
        learned = await capacities_kbps(client)
        assert 7000 < learned["Hill"] < 11_500 and min(learned["Nörd"], learned["South"]) > 12_000

    roofs.play("a", story)


@pytest.mark.parametrize(("filed", "queue_bytes"), [("South", 600_000), ("", 600_000), ("South", 50_000)])
def test_a_misfiled_household_that_answers_no_ping_is_found_and_an_innocent_one_is_left_alone(
    roofs, filed, queue_bytes
):
    hill = Hill(roofs, filed=SECTORS | {8: filed, 10: filed})
    deaf = "ip daddr { 10.64.8.0/24, 10.64.10.0/24 } ip protocol icmp drop"
    for name in "de":
        roofs[name].namespace.feed("nft -f -", [f"table ip deaf {{ chain c {{ {PREROUTING}; {deaf}; }}; }}"])
    hill.start()

    async def story(client):
        set_mbps(roofs, "c", "d", 8, queue_bytes)
        transfers, began = hill.download(7, 8, 10), time.monotonic()
        await until(lambda: "10.64.8.0/24" in roofs.status("a")["gate"]["report"].get("strays", ()), "the finding", 25)
        print(f"found after {time.monotonic() - began:.1f} s")
        listed, stray, innocent = await rates(transfers)
        found = (await client.status()).gate.report.strays
        true_links = ("South",) if filed else ("South", "Hill")
        assert found.pop("10.64.10.0/24", "South") in true_links and found == {"10.64.8.0/24": "Nörd"}
        assert listed > 2800 and listed + stray > 6000 and innocent > 14_000

    roofs.play("a", story)


def test_a_relay_and_gate_that_start_behind_a_full_queue_in_a_fade_drain_it(roofs):
    hill = Hill(roofs)
    set_mbps(roofs, "c", "d", 9)
    transfers = hill.download(7, 8)
    time.sleep(5)
    roofs["a"].start_relay(), roofs["a"].start_gate()
    wait(lambda: "South" in hill.links(), "the gate")

    async def story(_):
        await asyncio.sleep(6)
        await expect_no_loss(roofs.traffic(roofs["a"].namespace, *hill.homes[7], 3478), CALL, 900, 0.06)
        assert sum(await rates(transfers)) > 7000

    roofs.play("a", story)


def test_a_reload_that_moves_a_sector_loses_no_packet_of_a_call_and_keeps_what_was_learned(roofs):
    hill = Hill(roofs).start()

    async def story(client):
        set_mbps(roofs, "c", "d", 6)
        hill.download(7, 8)
        await asyncio.sleep(3)
        call = roofs.traffic(roofs["a"].namespace, *hill.homes[7], 3478)
        listening = asyncio.create_task(expect_no_loss(call, CALL, 900, 0.06))
        await asyncio.sleep(5)
        hill.write("a", {"Ridge": site(28, children={"Nörd": site(18)}), "South": site(19)})
        roofs["a"].relay.send_signal(signal.SIGHUP)
        await until(lambda: hill.links()["Nörd"][1] == "Ridge", "the move", PATIENCE_S)
        assert hill.links()["Nörd"][2][0] < 8000
        await listening

    roofs.play("a", story)


def test_streams_to_two_sectors_are_admitted_against_their_tower(roofs):
    hill = Hill(roofs).start()

    async def story(client):
        async def result(number):
            return (await client.start(stream(f"to {number}", hill.homes[number][1], ((15_000, 90.0),)))).result

        assert [await result(7), await result(9)] == [Result.OK, Result.REFUSED]
        await client.stop("to 7")
        async with at_the_top(client, "news", hill.homes[10][1]) as sender:
            assert (sender.grant.state, sender.grant.tail) == (State.ACTIVE, "South")

    roofs.play("a", story)


def test_a_relay_at_the_tower_takes_over_its_sectors_from_the_same_files(roofs):
    hill = Hill(roofs, tower="c")
    hill.write("c", {"c": site(28, children={"Nörd": site(19), "South": site(19)})})
    roofs["c"].configure('[households]\nfile = "ShapedDevices.csv"')
    hill.start("AC")

    async def story(client):
        async with at_the_top(client, "news", hill.homes[9][1]) as sender:
            await until(lambda: takes(sender, "ac", tail=True), "the way through the tower", PATIENCE_S)
            assert sender.grant.tail == "South"
            await asyncio.sleep(4)
            wide = await client.start(stream("wide", hill.homes[7][1], ((22_000, 90.0),)))
            assert (wide.result, wide.cause.relay) == (Result.REFUSED, "c")

    roofs.play("a", story)


def test_a_gateway_that_only_observes_installs_no_queue_and_says_what_shaping_would_do(roofs):
    hill, gateway = Hill(roofs), roofs["a"].namespace
    roofs.observe("a")
    hill.start()
    set_mbps(roofs, "c", "d", 6)

    async def story(client):
        assert sum(await rates(hill.download(7, 7, 7, 8, 8, 8))) > 5000
        assert 4500 < (await capacities_kbps(client))["Nörd"] < 7000

    roofs.play("a", story)
    assert {line.split()[1] for line in gateway.run("tc qdisc show").splitlines()} == {"noqueue", "clsact"}
    shown = gateway.run(f"{roofs['a'].program} links")
    assert "Shaping would now hold the downloads of Nörd to" in shown and "of Hill" not in shown


def test_the_relay_holds_no_household_back_while_its_gate_is_dead(roofs):
    hill = Hill(roofs).start()

    async def story(client):
        async with at_the_top(client, "news", hill.homes[7][1]):
            transfers = hill.download(7, 7, 8, 8)
            roofs["a"].gate.kill()
            await asyncio.sleep(5)
            assert sum(await rates(transfers, 10)) > 18_000
            assert "afp_" not in roofs["a"].namespace.run("ip link")

    roofs.play("a", story)


@pytest.mark.parametrize("filed", [None, "South"], ids=["unlisted", "misfiled"])
def test_a_household_is_found_on_its_real_sector_and_held_to_its_share_there(roofs, filed):
    hill = Hill(roofs)
    hill.homes[11] = household(roofs, "abcd", 11)
    with (roofs["a"].folder / "ShapedDevices.csv").open("a") as listing:
        listing.write(row(11, "10.64.11.0/24", filed, 50) if filed else "")
    set_mbps(roofs, "c", "d", 9)
    hill.start()

    async def story(_):
        transfers = hill.download(7, 8, 11, 11, 11, 9)
        await until(lambda: roofs.status("a")["gate"]["report"]["strays"], "the stray", 60)
        first, second, *strays, _ = await rates(transfers, 8)
        assert 1000 < sum(strays) < 1.2 * (first + second) / 2 and first + second > 4500
        assert "shares the queue of the link Nörd" in roofs["a"].namespace.run(f"{roofs['a'].program} links")

    roofs.play("a", story)


@pytest.mark.parametrize("relays", ["AC", "ABC"], ids=["across a gap", "through another relay"])
def test_the_gateway_shows_a_fade_that_a_towers_relay_follows_and_its_end(roofs, relays):
    hill, sectors = Hill(roofs), {"c": site(28, children={"Nörd": site(19), "South": site(19)})}
    for name in relays.lower():
        hill.write(name, {"b": site(100, children=sectors)} if "B" in relays else sectors)
        roofs[name].configure('[households]\nfile = "ShapedDevices.csv"' * (name != "a"))
    deaf = "table ip deaf { chain c { type filter hook forward priority 0; ip protocol icmp drop; }; }"
    roofs["c"].namespace.feed("nft -f -", [deaf])  # Otherwise the gateway may see the queue before the tower drains it.
    hill.start(relays)

    def ask(words):
        return roofs["a"].namespace.run(f"{roofs['a'].program} {words}")

    async def story(client):
        hill.download(7, 8)
        await asyncio.sleep(5)
        set_mbps(roofs, "c", "d", 6)
        await asyncio.sleep(8)
        assert 4000 < (await capacities_kbps(client))["Nörd"] < 7500
        assert "its bottleneck is the link Nörd, which has been found to carry" in ask("why 10.64.7.2")
        [(*_, fades, worst)] = (each.split() for each in ask("links").splitlines() if "Nörd" in each)
        assert 'airfare_link_capacity_kbps{to="Nord ' in roofs.get("a", "/metrics")
        assert int(fades) == 1 and float(worst) < 7
        set_mbps(roofs, "c", "d", 20)
        await until(lambda: not hill.links()["Nörd"][2][1], "the end of the fade", 20)

    roofs.play("a", story)
