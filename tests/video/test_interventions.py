"""The origin never undoes an operator's cap or stop."""

import asyncio
import time
from ipaddress import ip_network
from types import SimpleNamespace

import pytest
from aiohttp import web

from airfare.model.stream import Cause, Reply, Result, State, Why
from airfare_video.origin.asking import Places
from airfare_video.viewers.booking import Terms
from tests.video.home import Home, _reply, fetch, in_a_loop, origin, until, until_told
from tests.video.test_streams import write_one_rendition
from tests.video.titles import write_title

TERMS = Terms(idle_s=600, origin="town")
BEHIND_A_PROXY = Places(proxies=[ip_network("127.0.0.1")])
ANOTHER_PORT = {"X-Forwarded-Port": "80"}
"""No revision can change which packets are a stream's. So a household that uses a second port gets a new stream."""


@pytest.fixture(autouse=True)
def quick_caps(monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.booking.CAP_EVERY_S", 0.02)
    monkeypatch.setattr("airfare_video.viewers.unread.TURNED_AWAY_S", 0.2)  # the wait for a stop that cannot be read


@pytest.fixture
def thrifty(monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.viewer.USE_MEMORY_S", 0.2)
    monkeypatch.setattr("airfare_video.viewers.household.LOWER_CAP_EVERY_S", 0)


async def stream_of(player, url="/small.m4s"):
    return (await player.head(url, raise_for_status=True)).headers["Airfare-Stream"]


def after_a_restart(old):
    """The same relay, since one web application cannot be served twice."""
    new = Home()
    vars(new).update({name: value for name, value in vars(old).items() if name != "app"})
    return new


@pytest.mark.parametrize("cap", [1200, 500])
@pytest.mark.parametrize("own_caps_before", [0, 1])
@in_a_loop
async def test_a_cap_that_is_saved_just_before_one_of_the_origins_own_stays(title, thrifty, cap, own_caps_before):
    class Raced(Home):
        async def _cap(self, request):
            if len(self.caps) == own_caps_before:
                self.cap_of[request.match_info["name"]] = cap
            return await super()._cap(request)

    async with origin(title, home := Raced(), terms=TERMS) as player:
        name = await stream_of(player)
        await until(lambda: home.caps)
        download = asyncio.create_task(fetch(player, "/large.m4s"))
        await until(lambda: len(home.caps) > 1)
        download.cancel()
        assert home.cap_in_force(name) == cap


@in_a_loop
async def test_a_cap_is_on_a_new_stream_before_the_one_that_it_replaces_stops(title):
    async with origin(title, home := Home(), BEHIND_A_PROXY, TERMS) as player:
        home.cap_of[first := await stream_of(player, "/screen/one/small.m4s")] = 1000
        await player.head("/screen/one/small.m4s", headers=ANOTHER_PORT)
        await until(lambda: home.grants[first].state is State.STOPPED)
        assert [home.cap_in_force(name) for name in home.starts] == [1000, 1000]


@pytest.mark.parametrize(("before", "last"), [(None, 1000), (1000, None), (1000, 2000)])
@in_a_loop
async def test_a_cap_that_comes_just_as_its_stream_is_replaced_is_handed_on(title, before, last):
    class Raced(Home):
        async def _stop(self, request):
            self.cap_of[request.match_info["name"]] = last
            return await super()._stop(request)

    async with origin(title, home := Raced(), BEHIND_A_PROXY, TERMS) as player:
        home.cap_of[first := await stream_of(player, "/screen/one/small.m4s")] = before
        await player.head("/screen/one/small.m4s", headers=ANOTHER_PORT)
        await until(lambda: home.grants[first].state.final and home.cap_in_force(list(home.starts)[1]) == last)


@pytest.mark.parametrize("is_lifted", [False, True])
@in_a_loop
async def test_a_cap_outlasts_restarts_of_the_origin_until_it_is_lifted(title, is_lifted):
    async with origin(title, home := Home(), terms=TERMS) as player:
        home.cap_of[first := await stream_of(player)] = 1000
    async with origin(title, home := after_a_restart(home), terms=TERMS) as player:
        second = await stream_of(player)
        assert home.cap_in_force(second) == 1000
        if is_lifted:
            home.cap_of[second] = None
        else:
            del home.grants[first]  # The relay has forgotten it.
    async with origin(title, home := after_a_restart(home), terms=TERMS) as player:
        assert home.cap_in_force(await stream_of(player)) == (None if is_lifted else 1000)


@pytest.mark.parametrize("is_back_before_the_restart", [False, True])
@in_a_loop
async def test_a_cap_ends_for_good_when_its_household_stops_watching(title, monkeypatch, is_back_before_the_restart):
    monkeypatch.setattr("airfare_video.viewers.household.LINGER_S", 0)
    async with origin(title, home := Home(), terms=TERMS) as player:
        home.cap_of[await stream_of(player)] = 1000
        await player.post("/manifest.mpd")
        await until(lambda: not home.running())
        if is_back_before_the_restart:
            assert home.cap_in_force(await stream_of(player)) is None
    async with origin(title, home := after_a_restart(home), terms=TERMS) as player:
        assert home.cap_in_force(await stream_of(player)) is None


@pytest.mark.parametrize(("ago_s", "status"), [(0, 410), (31, 200)])
@in_a_loop
async def test_a_stop_turns_its_household_away_for_30_s_although_the_origin_restarts(title, ago_s, status):
    async with origin(title, home := Home(), terms=TERMS) as player:
        await stream_of(player)
        home.grant(State.STOPPED)
    home.ended_s = ago_s
    async with origin(title, after_a_restart(home), terms=TERMS) as player:
        assert (await player.head("/small.m4s")).status == status


@in_a_loop
async def test_a_stop_that_came_while_the_origin_was_cut_off_turns_its_household_away(title):
    class CutOff(Home):
        async def _follow(self, request):
            await is_reachable.wait()
            connections.append(request.transport)
            return await super()._follow(request)

    is_reachable, connections = asyncio.Event(), []
    is_reachable.set()
    async with origin(title, home := CutOff(), terms=TERMS) as player:
        await fetch(player, "/low-01.m4s")
        is_reachable.clear()
        connections[0].abort()
        await until_told(player, "Airfare-State", "stalled")
        home.grant(State.STOPPED)
        is_reachable.set()
        while (await player.head("/small.m4s")).status != 410:
            assert len(home.starts) == 1
            await asyncio.sleep(0.05)


@in_a_loop
async def test_a_stray_that_is_listed_only_later_is_stopped_and_hands_on_its_cap(title, monkeypatch):
    """After a power cut, the relay serves new streams while the old ones wait for its replicas."""

    class Waiting(Home):
        async def _status(self, request):
            status = {"name": "a", "ready": True, "neighbours": {}, "replicas": [], "links": [], "price_total": 0}
            return web.json_response(status | {"dropped": {}, "in_doubt": list(in_doubt)})

    for name, value in ("SWEEP_AFTER_S", (0,)), ("SECOND_LOOK_S", 0.05), ("CHECK_RELAY_EVERY_S", 0.05):
        monkeypatch.setattr(f"airfare_video.viewers.bookings.{name}", value)
    async with origin(title, old := Home(), terms=TERMS) as player:
        stray = await stream_of(player)
        in_doubt = {stray: old.grants[stray]}
    async with origin(title, home := Waiting(), terms=TERMS) as player:
        name = await stream_of(player)
        home.starts[stray], home.grants[stray], home.cap_of[stray] = old.starts[stray], in_doubt.pop(stray), 1000
        await until(lambda: home.grants[stray].state.final and home.cap_in_force(name) == 1000)


@in_a_loop
async def test_a_stop_that_has_had_its_time_does_not_count_again_when_the_relays_clock_is_set_back(title, monkeypatch):
    async def searches(count):
        before = home.listings
        await until(lambda: home.listings >= before + count)

    monkeypatch.setattr("airfare_video.viewers.bookings.SWEEP_AFTER_S", (0,))
    monkeypatch.setattr("airfare_video.viewers.bookings.SWEEP_EVERY_S", 0.05)
    async with origin(title, home := Home(), terms=TERMS) as player:
        await stream_of(player)
        home.grant(State.STOPPED)
    home.ended_s = 31
    for _ in range(2):
        async with origin(title, home := after_a_restart(home), terms=TERMS) as player:
            name = await stream_of(player)
            home.ended_s = 0
            await searches(3)
            assert await stream_of(player) == name


@in_a_loop
async def test_a_stop_counts_after_a_restart_although_the_household_had_a_later_stream_by_then(title):
    async with origin(title, home := Home(), terms=TERMS) as player:
        first = await stream_of(player)
    async with origin(title, home := after_a_restart(home), terms=TERMS) as player:
        await stream_of(player)
    home.by_asker.remove(first)
    home.grant(State.STOPPED)
    async with origin(title, after_a_restart(home), terms=TERMS) as player:
        assert (await player.head("/small.m4s")).status == 410


@in_a_loop
async def test_a_pause_of_the_origin_is_not_taken_for_its_viewers_leaving(title, monkeypatch):
    async with origin(title, home := Home(), terms=TERMS) as player:
        home.cap_of[await stream_of(player)] = 1000
        later = SimpleNamespace(monotonic=lambda: time.monotonic() + 2 * TERMS.idle_s)
        for module in "audience", "household":
            monkeypatch.setattr(f"airfare_video.viewers.{module}.time", later)
        await asyncio.sleep(1)
        assert home.cap_in_force(await stream_of(player)) == 1000


@pytest.mark.parametrize(("cap", "streams"), [(3000, 1), (1000, 2)], ids=["above its base layer", "below it"])
@in_a_loop
async def test_a_cap_holds_through_a_heavier_title_as_far_as_its_base_layer_allows_and_after_it(
    tmp_path, monkeypatch, cap, streams
):
    def caps():
        return [home.cap_in_force(name) for name, grant in home.grants.items() if not grant.state.final]

    monkeypatch.setattr("airfare_video.viewers.household.URGENT_REVISE_EVERY_S", 0.3)
    write_one_rendition(tmp_path / "light", 340_000), write_one_rendition(tmp_path / "heavy", 1_540_000)
    async with origin(tmp_path, home := Home(), terms=TERMS) as player:
        home.cap_of[await stream_of(player, "/light/low-01.m4s")] = cap
        await player.post("/light/manifest.mpd"), await fetch(player, "/heavy/manifest.mpd")
        await until(lambda: [each["ladder"][0][0] for each in home.running()] == [2000])
        assert (caps(), len(home.starts)) == ([max(cap, 2000)], streams)
        await player.post("/heavy/manifest.mpd"), await fetch(player, "/light/manifest.mpd")
        await until(lambda: [each["ladder"][0][0] for each in home.running()] == [500])
        assert caps() == [cap]


@in_a_loop
async def test_the_origin_lifts_its_own_cap_for_a_heavier_title(tmp_path, thrifty):
    write_title(tmp_path / "light"), write_one_rendition(tmp_path / "heavy", 1_540_000)
    async with origin(tmp_path, home := Home(), terms=TERMS) as player:
        await fetch(player, "/light/low-01.m4s")
        await until(lambda: home.caps)
        await fetch(player, "/heavy/manifest.mpd")
        await until(lambda: home.running()[0]["ladder"][0][0] == 2000)
        assert len(home.starts) == 1


@in_a_loop
async def test_a_stream_that_takes_no_cap_since_its_home_trusted_its_disk_is_replaced(title, thrifty):
    class Overridden(Home):
        async def _cap(self, request):
            if request.match_info["name"] == next(iter(self.starts)):
                return _reply(Reply(Result.REFUSED, cause=Cause(Why.OVERRIDDEN)), 409)
            return await super()._cap(request)

    async with origin(title, home := Overridden(), terms=TERMS) as player:
        first = await stream_of(player)
        await until(lambda: home.grants[first].state.final)
        assert len(home.running()) == 1


class Doubting(Home):
    """After a power cut, it lists none of its earlier streams until a replica is back."""

    def __init__(self, old, has_its_disk=True):
        super().__init__()
        self.has_its_disk = has_its_disk
        self.old, self.in_doubt = old, [name for name, grant in old.grants.items() if not grant.state.final]

    async def _status(self, request):
        status = {"name": "a", "ready": not self.in_doubt, "neighbours": {}, "replicas": ["b"], "links": []}
        doubts = {"in_doubt": self.in_doubt} if self.has_its_disk or not self.in_doubt else {"disks_read": 0}
        return web.json_response(status | {"price_total": 0, "dropped": {}} | doubts)

    def hear_the_replica(self):
        for table in "starts", "grants", "cap_of":
            getattr(self, table).update(getattr(self.old, table))
        self.in_doubt = []


@pytest.fixture
def quick_searches(monkeypatch):
    for name, value in ("SWEEP_AFTER_S", (0,)), ("SECOND_LOOK_S", 0.05), ("CHECK_RELAY_EVERY_S", 0.05):
        monkeypatch.setattr(f"airfare_video.viewers.bookings.{name}", value)


async def before_a_power_cut(title, cap):
    async with origin(title, old := Home(), terms=TERMS) as player:
        old.cap_of[await stream_of(player)] = cap
        running = dict(old.grants)
    old.grants = running
    return old


@pytest.mark.parametrize("cap", [None, 1000])
@in_a_loop
async def test_a_household_whose_cap_cannot_be_read_gets_its_base_layer_until_it_can(title, quick_searches, cap):
    async with origin(title, home := Doubting(await before_a_power_cut(title, cap)), terms=TERMS) as player:
        name, neighbours = await stream_of(player), await stream_of(player, "/to/other/small.m4s")
        assert (home.cap_in_force(name), home.cap_in_force(neighbours)) == (500, None)
        home.hear_the_replica()
        await until(lambda: home.cap_in_force(name) != 500)
        assert home.caps == [500, cap]


@pytest.mark.parametrize("cap", [None, 1000])
@in_a_loop
async def test_every_household_gets_its_base_layer_while_a_relay_with_a_new_disk_cannot_name_its_streams(
    title, quick_searches, cap
):
    home = Doubting(await before_a_power_cut(title, cap), has_its_disk=False)
    async with origin(title, home, terms=TERMS) as player:
        names = await stream_of(player), await stream_of(player, "/to/other/small.m4s")
        assert list(map(home.cap_in_force, names)) == [500, 500]
        home.hear_the_replica()
        await until(lambda: list(map(home.cap_in_force, names)) == [cap, None])


@in_a_loop
async def test_a_cap_that_cannot_be_read_ends_for_good_when_its_household_stops_watching(title, monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.household.LINGER_S", 0)
    old = await before_a_power_cut(title, 1000)
    async with origin(title, home := Doubting(old), terms=TERMS) as player:
        await stream_of(player), await player.post("/manifest.mpd")
        await until(lambda: not home.running())
        assert home.cap_in_force(await stream_of(player)) is None
    async with origin(title, home := Doubting(old), terms=TERMS) as player:
        assert home.cap_in_force(await stream_of(player)) is None


@in_a_loop
async def test_a_stop_turns_its_household_away_after_a_restart_although_the_relay_cannot_list_it(title):
    async with origin(title, old := Home(), terms=TERMS) as player:
        await stream_of(player)
        old.grant(State.STOPPED)
        await until_told(player, "Airfare-State", "stopped")
    async with origin(title, Doubting(old), terms=TERMS) as player:
        assert (await player.head("/small.m4s")).status == 410


@in_a_loop
async def test_a_cap_that_cannot_be_read_still_counts_when_its_stream_has_a_stop_that_cannot_be_saved(title):
    class Stopping(Doubting):
        async def _status(self, request):
            status = {"name": "a", "ready": True, "neighbours": {}, "replicas": ["b"], "links": [], "price_total": 0}
            return web.json_response(status | {"dropped": {}, "missing_voters": ["c"]})

    old = await before_a_power_cut(title, 1000)
    for home in Doubting(old), Stopping(old):
        async with origin(title, home, terms=TERMS) as player:
            assert home.cap_in_force(await stream_of(player)) == 500
