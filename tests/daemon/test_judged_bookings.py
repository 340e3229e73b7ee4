"""A booking evicts no stream, and judging it delays none."""

import asyncio
import time
import tracemalloc
from datetime import datetime
from ipaddress import ip_network
from itertools import product
from random import Random

import pytest

from airfare.cli.times import meeting_times
from airfare.daemon.rooms import most_booked_kbps, rooms_for, streams_kbps
from airfare.model.bookings import Booking, Meeting
from airfare.model.households import Households, ListedHousehold
from airfare.model.stream import Result, State, Stop
from airfare.model.tree import MAX_DEPTH, MAX_LINKS, StatedLink, StatedTree
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.daemon.gateways import gateway, meeting, simulate, until, valley
from tests.protocol.meshes import mesh, start


def state_of(town, name):
    return town.shell.session(name).grant.state


@pytest.mark.parametrize("situation", ["running", "cut off", "restarted"])
def test_a_booking_is_judged_against_a_stream_whether_or_not_it_runs(tmp_path, situation):
    async def story():
        async with gateway(tmp_path / "data") as town:
            assert await town.start("film", 12_000) is Result.OK
            if situation == "cut off":
                town.radio.is_cut_off = True
                town.radio.survey()
                await until(lambda: state_of(town, "film") is State.STALLED)
            if situation != "restarted":
                assert (await town.book(), await town.book(wanted=meeting(viewers=2))) == (400, 200)
        if situation == "restarted":
            async with gateway(tmp_path / "data") as town:
                assert (await town.book(), await town.book(wanted=meeting(viewers=2))) == (400, 200)

    simulate(story())


def test_of_a_start_and_a_booking_that_do_not_fit_together_exactly_one_is_confirmed_however_they_meet(tmp_path):
    async def after(delay_s, work):
        await asyncio.sleep(max(delay_s, 0))
        return await work

    async def story():
        async with gateway(tmp_path / "data") as town:
            await until(lambda: town.shell.relay.knows_all_streams)
            for n, lead_s in enumerate((-0.05, -0.004, -0.001, 0, 0.001, 0.002, 0.004, 0.05)):
                starting = after(lead_s, town.start(f"film {n}", 12_000))
                outcome = await asyncio.gather(starting, after(-lead_s, town.book()))
                assert outcome in ([Result.OK, 400], [Result.REFUSED, 200])
                await town.cancel()
                await town.shell.ask(Stop(f"film {n}"))
                await until(lambda: not town.shell.relay.admitted_bases())

    simulate(story())


def test_another_homes_stream_counts_at_a_relay_on_its_path_as_soon_as_that_knows_all_its_streams():
    simulation = Simulation(mesh(["ab", "bc"], start(0, "ac"), Crash(5, "b"), Restart(6, "b")))
    seen = set()
    for tick in range(601, 2000):
        simulation.run_until(tick / 100)
        if (relay := simulation.relay("b")).knows_all_streams:
            seen.add(tuple(each.next_hop for each in relay.admitted_bases()))
    assert seen == {("c",)}


def test_a_stream_with_no_path_and_no_stated_link_may_come_back_on_any(tmp_path):
    async def story():
        async with gateway(tmp_path / "data") as town:
            assert await town.start("film", 12_000) is Result.OK
        async with gateway(tmp_path / "data", households=Households(valley().listed[1:], valley().tree)) as town:
            town.radio.is_cut_off = True
            await until(lambda: town.shell.relay.knows_all_streams)
            assert (await town.book(), await town.book(wanted=meeting(viewers=2))) == (503, 200)

    simulate(story())


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_only_a_relay_that_has_lost_its_disk_keeps_bookings_waiting_for_a_dead_neighbour(disk):
    restart = Restart(11, "a") if disk == "kept" else Restart(11, "a", disk)
    simulation = Simulation(mesh(["ab", "ac", "ad"], start(0, "ab"), Crash(10, "a"), Crash(10, "d"), restart))
    simulation.run_until(29)
    relay = simulation.relay("a")
    assert (relay.knows_all_streams, relay.lists_all) == (disk == "kept", False)


def test_a_repeat_is_judged_against_the_present_tree_but_not_against_streams_that_came_later(tmp_path):
    async def story():
        async with gateway(tmp_path / "data") as town:
            assert await town.book(wanted=wanted) == 200
            assert await town.start("film", 3500) is Result.OK
            assert await town.book(wanted=wanted) == 200
            town.settings.households = valley(mbps=10)
            assert await town.book(wanted=wanted) == 400

    wanted = meeting()
    simulate(story())


@pytest.mark.parametrize(("prefix", "seats"), [("10.64.0.0/20", 6), ("10.64.2.0/23", 2), ("203.0.113.0/24", 2)])
def test_a_link_has_room_for_every_seat_if_an_unlisted_household_may_be_behind_it(prefix, seats):
    listed = [ListedHousehold("", (f"10.64.{n}.0/24",), link="north") for n in (2, 3)]
    households = Households(listed, StatedTree([StatedLink("north", (prefix,), mbps=10)]))
    assert rooms_for(meeting(1000, 6), households, ["10.0.0.0/8"]) == {"link north": 1000 * seats}


def plain_costs(way):
    for link, beyond in zip(way, (*way[1:], None), strict=True):
        cost = max(link.mbps / beyond.mbps, 1) if beyond and beyond.station else 1
        yield from ((air, cost) for air in (f"link {link.name}", f"channel {link.channel}") if air != "channel None")


@pytest.mark.parametrize("seed", range(30))
def test_rooms_and_loads_agree_with_a_plain_count_on_a_random_tree(seed):
    rng, links = Random(seed), []
    for n in range(12):
        more = {"parent": rng.choice([None, *(each.name for each in links)]), "channel": rng.choice([None, "1", "6"])}
        links.append(StatedLink(f"l{n}", mbps=rng.choice([5, 20, 100]), station=rng.random() < 0.5, **more))
    tree, viewers = StatedTree(links), rng.randint(1, 20)
    listed = [ListedHousehold("", (f"10.64.{n}.0/24",), link=rng.choice(links).name) for n in range(20)]
    costs = {}
    for n, household in enumerate(listed):
        for air, cost in plain_costs(tree.way(household.link)):
            costs.setdefault(air, [0] * len(listed))[n] += cost
    rooms_kbps = {air: 100 * sum(sorted(each)[-viewers:]) for air, each in costs.items()}
    assert rooms_for(meeting(100, viewers), Households(listed, tree), []) == pytest.approx(rooms_kbps)
    bases_kbps = {each.link: sum(other.link == each.link for other in listed) for each in listed}
    assert dict(streams_kbps(tree, bases_kbps)) == pytest.approx({air: sum(each) for air, each in costs.items()})


@pytest.mark.parametrize("seed", range(30))
def test_clashes_and_sums_of_bookings_agree_with_a_plain_count(seed):
    def draw():
        nets = (ip_network((rng.randrange(1 << 12), bits), strict=False) for bits in rng.choices(range(24, 33), k=3))
        since = rng.randrange(8)
        return Booking(
            Meeting(tuple(map(str, nets)), 50, 1, since, since + rng.randint(1, 4)), {"a": rng.randint(1, 9)}
        )

    rng = Random(seed)
    drawn = [draw() for _ in range(8)]
    on = [[each for each in drawn if each.meeting.since <= now < each.meeting.until] for now in range(12)]
    most = max(sum(each.rooms_kbps["a"] for each in together) for together in on[3:7])
    assert most_booked_kbps(drawn, 3, 7).get("a", 0) == most
    for one, other in product(drawn, repeat=2):
        pairs = product(map(ip_network, one.meeting.sources), map(ip_network, other.meeting.sources))
        is_clash = any(one in each and other in each for each in on) and any(a.overlaps(b) for a, b in pairs)
        assert one.meeting.overlaps(other.meeting) == is_clash


def deepest_tree(links):
    trunk = [StatedLink(f"t{n}", mbps=1e5, parent=f"t{n - 1}" if n else None) for n in range(MAX_DEPTH - 1)]
    prefixes = (f"10.{n // 256}.{n % 256}.0/24" for n in range(links - len(trunk)))
    return StatedTree([*trunk, *(StatedLink(each, (each,), 1e5, parent=trunk[-1].name) for each in prefixes)])


def test_the_memory_for_a_booking_does_not_grow_with_its_seats():
    households = Households((), deepest_tree(200))
    tracemalloc.start()
    rooms_for(meeting(50, 16_384), households, ["10.0.0.0/8"])
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 1e6


@pytest.mark.slow
def test_the_largest_bookings_take_little_of_the_event_loop(tmp_path):
    def loops_own_s():
        return time.thread_time() - asyncio.get_running_loop().threads_s

    async def story():
        async with gateway(tmp_path / "data", households=Households((), deepest_tree(MAX_LINKS))) as town:
            town.radio.survey = lambda: None
            for n in range(6):
                sources = tuple(f"2001:db8:{n:x}:{2 * each:x}::/64" for each in range(256))
                began_s = loops_own_s()
                assert await town.book(f"m{n}", Meeting(sources, 50, 16_384, 4e9, 5e9)) == 200
        return loops_own_s() - began_s

    assert simulate(story()) < 0.25


@pytest.mark.parametrize(
    ("now", "at", "hours", "began"),
    [
        ("2027-01-10 19:35", "06:00", 16, "2027-01-10 06:00"),
        ("2027-01-10 19:35", "06:00", 13, "2027-01-11 06:00"),
        ("2027-01-10 19:35", "20:00", 48, "2027-01-10 20:00"),
        ("2027-01-10 01:00", "23:00", 4, "2027-01-09 23:00"),
        ("2027-03-20 12:00", "2027-03-27 23:00", 4, "2027-03-27 23:00"),
        ("2027-03-20 12:00", "2027-10-30 23:00", 4, "2027-10-30 23:00"),
    ],
)
def test_a_meeting_begins_when_it_is_meant_to_and_lasts_its_hours_across_summer_time(
    monkeypatch, now, at, hours, began
):
    try:
        monkeypatch.setenv("TZ", "GMT0BST,M3.5.0/1,M10.5.0")
        time.tzset()
        since, end = meeting_times(at, hours, datetime.fromisoformat(now))
        assert (datetime.fromtimestamp(since), end - since) == (datetime.fromisoformat(began), 3600 * hours)
    finally:
        monkeypatch.undo()
        time.tzset()
