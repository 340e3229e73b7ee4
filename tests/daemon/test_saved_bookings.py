"""A confirmed booking, cancellation or seat lasts as a stream does, and a refused one never takes effect."""

import asyncio
import json
import shutil
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from airfare.daemon import api, bookings, keeping, mirror
from airfare.daemon.bookings import GATE_RESTART_S, MAX_SAVED
from airfare.daemon.old_bookings import FILE, damage_in
from airfare.daemon.parameters import BadRequest
from airfare.daemon.store import FILES, Store
from airfare.model.bookings import Attendance
from airfare.model.gate import GateAnswer, GateReport
from airfare.model.stream import Result, State, Stop
from tests.daemon.gateways import DAY_S, Gateway, gateway, meeting, simulate, until, valley

OLD_FILE = (Path(__file__).parents[1] / "releases/bookings-4.0.0.json").read_bytes()
OLD_BOOKINGS = json.loads(OLD_FILE)["bookings"]


@pytest.fixture
def folders(tmp_path, monkeypatch):
    monkeypatch.setattr(mirror, "shared_disk", lambda *_: None)
    return tmp_path / "first", tmp_path / "second"


@pytest.fixture
def failing(monkeypatch):
    """The folders in which every write fails."""
    folders, commit = set(), Store._commit
    monkeypatch.setattr(Store, "_commit", lambda store, changes: store.folder not in folders and commit(store, changes))
    return folders


@pytest.fixture
def clock(monkeypatch):
    """Puts the clocks of the bookings ahead."""
    ahead = SimpleNamespace(s=0, time=lambda: time.time() + ahead.s, monotonic=lambda: time.monotonic() + ahead.s)
    monkeypatch.setattr(bookings, "time", ahead)
    monkeypatch.setattr(keeping, "time", ahead)
    return ahead


def run(folders, story):
    async def play():
        async with gateway(*folders) as town:
            return await story(town)

    return simulate(play())


async def listing(town):
    return json.loads(msgspec.json.encode(town.bookings.listed()))


def flip(path, text):
    data = bytearray(path.read_bytes())
    data[data.index(text) + len(text) - 1] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("harm", [shutil.rmtree, lambda folder: flip(folder / FILES[0], b'"kbps":2')])
@pytest.mark.parametrize("order", [1, -1])
def test_a_booking_outlasts_the_loss_of_each_disk_in_turn(folders, harm, order):
    assert run(folders[:1], lambda town: town.book()) == 200
    booked = run(folders, listing)
    for folder in folders[::order]:
        harm(folder)
        assert run(folders, listing) == booked != {}


@pytest.mark.parametrize("place", [b"stamp-", b"SQLi", b"CREATE"])
def test_a_booking_outlasts_damage_elsewhere_in_its_only_store_even_if_the_next_start_ends_at_once(folders, place):
    async def begin():
        Gateway(folders[:1], valley()).store.close()

    assert run(folders[:1], lambda town: town.book()) == 200
    flip(folders[0] / FILES[0], place)
    simulate(begin())
    assert (folders[0] / "damaged-airfare.db").exists() and list(run(folders[:1], listing)) == ["council"]


def test_a_booking_that_is_lost_with_its_only_store_is_reported_until_the_operator_has_seen_that(folders):
    for name, days in ("council", 7), ("choir", 8):
        assert run(folders[:1], partial(Gateway.book, name=name, wanted=meeting(in_days=days, title=name))) == 200
    flip(folders[0] / FILES[0], b'"title":"choir')
    for _ in range(2):
        with pytest.raises(BadRequest, match=r"may be lost\. Those that are kept: council\."):
            run(folders[:1], listing)
    (folders[0] / "damaged-airfare.db").unlink()
    assert list(run(folders[:1], listing)) == ["council"]


def test_a_restored_disk_lists_no_booking_while_the_other_is_away(folders, monkeypatch, tmp_path):
    assert run(folders, lambda town: town.book()) == 200
    time.sleep(0.02)
    restored = shutil.copytree(folders[0], tmp_path / "restored")
    monkeypatch.setattr(mirror, "shared_disk", lambda *_: "it is not mounted")
    with pytest.raises(BadRequest, match="restored"):
        run([restored, tmp_path / "unmounted"], listing)


@pytest.mark.parametrize("order", [1, -1])
def test_a_disk_that_is_replaced_under_an_idle_relay_is_repaired_at_once(folders, order):
    async def story(town):
        assert await town.book() == 200
        await asyncio.sleep(40)
        shutil.rmtree(replaced)
        await asyncio.sleep(3)
        shutil.copytree(replaced, replaced.with_name("at that time"))

    replaced = folders[::order][0]
    run(folders, story)
    assert list(run([replaced.with_name("at that time")], listing)) == ["council"]


@pytest.mark.parametrize("bad", [0, 1])
@pytest.mark.parametrize(("change", "after"), [("cancel", []), ("book", ["choir", "council"])])
def test_a_change_that_one_disk_refuses_gets_503_and_is_finished_later(folders, failing, bad, change, after):
    async def story(town):
        assert await town.book() == 200
        failing.add(folders[bad])
        assert await (town.cancel() if change == "cancel" else town.book("choir", meeting(in_days=8))) == 503
        assert await town.book("later", meeting(in_days=9)) == 503
        assert list(town.bookings.listed()) == ["council"] and town.radio.rooms_kbps
        failing.clear()
        await until(lambda: sorted(town.bookings.listed()) == after)

    run(folders, story)
    shutil.rmtree(folders[1 - bad])
    assert sorted(run(folders, listing)) == after


def test_a_change_that_is_refused_for_a_full_disk_never_takes_effect(folders, monkeypatch):
    async def story(town):
        assert await town.book() == 200
        with monkeypatch.context() as full:
            full.setattr(Store, "has_no_room", True)
            assert (await town.cancel(), await town.book("choir", meeting(in_days=8))) == (400, 400)
        await asyncio.sleep(5)

    run(folders, story)
    assert list(run(folders, listing)) == ["council"]


@pytest.mark.parametrize("change", ["book", "cancel"])
def test_a_repeat_after_a_restart_is_not_confirmed_while_a_disk_fails(folders, failing, change):
    async def story(town):
        await until(lambda: town.shell.relay.knows_all_streams)
        failing.add(folders[1])
        return await (town.book("council", wanted) if change == "book" else town.cancel())

    wanted = meeting()
    assert run(folders, story) == 503
    failing.clear()
    assert run(folders, story) != 200


def test_a_clock_that_is_ahead_deletes_no_booking(folders, clock):
    assert run(folders, lambda town: town.book()) == 200
    clock.s = 30 * DAY_S
    assert run(folders, lambda town: town.book("choir", meeting(in_days=31))) == 200
    clock.s = 0
    assert sorted(run(folders, listing)) == ["choir", "council"]


def test_the_bookings_that_ended_first_give_way_once_there_are_many(folders, clock):
    async def story(town):
        for day in range(MAX_SAVED + 2):
            clock.s = day * DAY_S
            assert await town.book(f"day {day}", meeting(in_days=day + 0.5)) == 200

    run(folders[:1], story)
    clock.s = 0
    assert set(run(folders[:1], listing)) == {f"day {day}" for day in range(2, MAX_SAVED + 2)}


@pytest.mark.parametrize("restarts", [False, True])
def test_a_booking_that_is_coming_again_by_the_clock_waits_for_the_room_that_a_stream_has(folders, clock, restarts):
    async def before(town):
        assert await town.book() == 200
        clock.s = 30 * DAY_S
        await until(lambda: not town.radio.rooms_kbps)
        assert await town.start("film", 12_000) is Result.OK
        await asyncio.sleep(2)
        if not restarts:
            await after(town)

    async def after(town):
        clock.s = 0
        await asyncio.sleep(20)
        assert list(town.bookings.listed()) == ["council"] and town.shell.session("film").grant.state is State.ACTIVE
        await town.shell.ask(Stop("film"))
        clock.s = keeping.RECLAIM_S
        await until(lambda: town.radio.rooms_kbps == {"link north": 16_000})

    run(folders, before)
    if restarts:
        clock.s = 0
        run(folders, after)


def test_the_bookings_of_a_restored_store_take_no_room_before_the_streams_are_known(folders, tmp_path):
    async def story(town):
        await asyncio.sleep(5)
        return list(town.bookings.listed()), town.radio.rooms_kbps, town.shell.relay.knows_all_streams

    assert run(folders[:1], lambda town: town.book()) == 200
    time.sleep(0.02)  # Birth times have the grain of the kernel's tick.
    restored = [shutil.copytree(folders[0], tmp_path / "restored")]
    assert run(restored, story) == run(restored, story) == (["council"], {}, False)


def put_old_files(folders, *contents):
    run(folders, lambda town: until(lambda: town.shell.relay.ready))
    for folder, content in zip(folders, contents, strict=True):
        if content:
            (folder / FILE).write_bytes(content)


@pytest.mark.parametrize("other", [OLD_FILE, None, b"{", b'{"changes":1,"bookings":{}}'])
@pytest.mark.parametrize("order", [1, -1])
def test_the_file_of_release_4_0_moves_into_the_store_once(folders, other, order):
    async def move(town):
        assert await listing(town) == OLD_BOOKINGS and town.radio.rooms_kbps["link Mühle"] == 1500
        await until(lambda: not any((each / FILE).exists() for each in folders))

    put_old_files(folders, *(OLD_FILE, other)[::order])
    run(folders, move)
    shutil.rmtree(folders[0])
    assert run(folders, listing) == OLD_BOOKINGS
    assert run(folders, lambda town: town.cancel()) == 200
    put_old_files(folders, OLD_FILE, OLD_FILE)
    assert sorted(run(folders, listing)) == ["alarm", "choir night"]


def test_changes_that_were_made_after_a_return_to_release_4_0_are_taken_in_or_named(folders):
    put_old_files(folders, OLD_FILE, None)
    assert run(folders, lambda town: town.book("new")) == 200
    later = {"fair": OLD_BOOKINGS["council"], "alarm": OLD_BOOKINGS["alarm"]}
    put_old_files(folders, json.dumps({"changes": 1, "bookings": later}).encode(), None)
    with pytest.raises(BadRequest, match="has fair"):
        run(folders, listing)
    (folders[0] / FILE).write_text(json.dumps({"changes": 8, "bookings": later}))
    assert sorted(run(folders, listing)) == ["alarm", "fair", "new"]


def test_the_old_file_stays_until_both_disks_have_its_bookings(folders, failing):
    put_old_files(folders, OLD_FILE, OLD_FILE)
    failing.add(folders[1])
    run(folders, lambda _: asyncio.sleep(5))
    shutil.rmtree(folders[0])
    assert run(folders, listing) == OLD_BOOKINGS


@pytest.mark.parametrize("contents", [(b"{", None), (OLD_FILE, OLD_FILE.replace(b"1500", b"1400", 1))])
def test_old_files_that_cannot_be_believed_are_named_and_left_as_they_are(folders, contents):
    put_old_files(folders, *contents)
    assert run(folders, lambda town: town.book("new")) == 400
    with pytest.raises(BadRequest):
        run(folders, listing)
    assert str(folders[0] / FILE) in damage_in(folders) and (folders[0] / FILE).read_bytes() == contents[0]


async def seats_of(town, *addresses):
    return [bool((await town.bookings.seat(Attendance(each, ("council",)))).booking) for each in addresses]


def test_a_seat_belongs_to_a_household_which_keeps_it_through_a_restart(folders):
    async def before(town):
        town.hear_gate()
        assert await town.book("council", meeting(viewers=2, in_days=0)) == 200
        return await seats_of(town, "10.64.1.2", "10.64.1.3", "fd00:1::9", "10.64.2.2", "10.64.3.2")

    async def after(town):
        town.hear_gate()
        assert town.bookings.seated(town.bookings.meeting_now()) == {"council": ["10.64.1.2", "10.64.2.2"]}
        return await seats_of(town, "10.64.3.2", "10.64.2.2", "10.64.1.7")

    assert run(folders, before) == [True, True, True, True, False]
    assert run(folders, after) == [False, True, True]


def test_a_seat_lasts_through_a_gates_restart_but_not_its_death(folders, clock):
    async def story(town):
        town.hear_gate()
        assert await town.book("council", meeting(in_days=0)) == 200
        assert await seats_of(town, "10.64.1.2") == [True]
        town.shell.gate.hear(GateReport(trouble="it has no queues"))
        assert await seats_of(town, "10.64.1.2", "10.64.2.2") == [True, False]
        clock.s = GATE_RESTART_S
        assert await seats_of(town, "10.64.1.2") == [False]

    run(folders, story)


def test_the_gate_is_told_of_seats_only_at_meetings_that_it_is_told_of(folders, clock, monkeypatch):
    async def story(town):
        town.hear_gate()
        wanted = meeting(in_days=0)
        assert await town.book("council", wanted) == 200
        assert await seats_of(town, "10.64.1.2") == [True]
        clock.time = partial(next, iter([wanted.until - 0.001]), wanted.until)
        town.radio.arriving_prefixes = frozenset
        monkeypatch.setattr(api, "read_body", lambda *_: asyncio.sleep(0, GateReport()))
        answer = await api.report_gate(SimpleNamespace(app={api.SHELL: town.shell, api.BOOKINGS: town.bookings}))
        return msgspec.json.decode(answer.body, type=GateAnswer)

    answer = run(folders, story)
    assert list(answer.seated) == list(answer.meetings) == ["council"]
