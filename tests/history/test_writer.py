"""What is written is read back, through restarts, wrong clocks and bad disks."""

import asyncio
import shutil
import sqlite3
import threading
from contextlib import closing
from types import SimpleNamespace

import pytest

from airfare.history import recorder
from airfare.history.reader import Listed, NoHistory, Reader, finest_span_s
from airfare.history.recorder import Recorder
from airfare.history.settings import DAY, HOUR, MINUTE, HistorySettings
from airfare.history.sums import DOWN, Figure, Subject
from airfare.history.writer import Minute, Writer
from airfare.model.history import Kind
from tests.history.minutes import MIDNIGHT, MILL, NORTH, USUAL, household, link, minute, series


@pytest.fixture
def path(tmp_path):
    return tmp_path / "history.db"


def write(path, minutes, settings=USUAL):
    with closing(Writer()) as writer:
        for each in minutes:
            writer.write(each, path, settings)


def test_an_hour_and_a_day_are_the_means_of_their_minutes(path):
    write(path, [minute(number, 1 + number % 2, held_s=30 * (number < 10)) for number in range(90)])
    assert [each.down.kbps for each in series(path, MINUTE).periods] == [1000, 2000] * 45
    first, second = series(path, HOUR).periods
    assert (first.at, first.seconds, first.down.kbps, first.down.limited_by) == (MIDNIGHT, HOUR, 1500, "north")
    assert first.down.congested_s == pytest.approx(300, rel=0.001)
    assert (second.seconds, second.down.congested_s, second.down.limited_by) == (1800, 0, None)
    assert [(each.seconds, each.down.kbps) for each in series(path, DAY).periods] == [(5400, 1500)]


def test_a_restart_within_a_minute_adds_to_that_minute_and_its_hour(path):
    write(path, [minute(0, 4), minute(1, 3, held_s=20, seconds=20)])
    write(path, [minute(1, 1, seconds=20)])
    _, split = series(path, MINUTE).periods
    assert (split.seconds, split.down.kbps, split.down.limited_by) == (40, 2000, "north")
    assert [(each.seconds, each.down.kbps) for each in series(path, HOUR).periods] == [(100, 3200)]


def test_old_minutes_go_and_so_does_the_name_of_a_household_that_has_left(path):
    gone = Subject(Kind.HOUSEHOLD, "10.64.9.0/24")
    days = [minute(day * 1440) for day in range(1, 5)]
    settings = HistorySettings(days=2, minute_days=2 / 1440)
    write(path, [Minute(MIDNIGHT, MINUTE, {gone: household("the old forge", 1)}), *days], settings)
    assert [each.at for each in series(path, MINUTE).periods] == [each.at for each in days[1:]]
    assert b"the old forge" not in path.read_bytes()


def test_a_clock_that_jumps_ten_years_ahead_and_back_erases_nothing(path):
    write(path, [minute(0), minute(3650 * 1440), minute(1)])
    assert [each.at for each in series(path, MINUTE, until=MIDNIGHT + DAY).periods] == [MIDNIGHT, MIDNIGHT + MINUTE]


def test_the_worst_are_ranked_among_many_blocks(path):
    def evening(number):
        sums = {Subject(Kind.HOUSEHOLD, f"h{each}"): household(f"H{each}", 1, each / 5) for each in range(200)}
        full = {NORTH: link("north", 20, 60, 2), Subject(Kind.LINK, "south"): link("south", 9, 20 * number, 30)}
        return Minute(MIDNIGHT + HOUR * number, MINUTE, sums | full | {Subject(Kind.LINK, "free"): link("free", 9)})

    write(path, map(evening, (0, 2, 1)))
    for days in 1, 30:
        worst = asyncio.run(Reader().worst(path, MIDNIGHT, MIDNIGHT + days * DAY, 3))
        assert [each.name for each in worst.households] == ["H199", "H198", "H197"]
        assert [(each.name, each.total.down.households) for each in worst.links] == [("south", 30), ("north", 2)]
        assert worst.links[0].worst_at == MIDNIGHT + (2 * HOUR if days == 1 else 0)


def test_a_damaged_file_is_kept_and_the_history_begins_again(path):
    path.write_bytes(b"not a database" * 100)
    with pytest.raises(NoHistory, match="cannot be read"):
        series(path, MINUTE)
    with pytest.raises(sqlite3.DatabaseError):
        write(path, [minute(0)])
    write(path, [minute(0)])
    assert len(series(path, MINUTE).periods) == 1
    assert [each.read_bytes() for each in path.parent.glob("damaged-*")] == [b"not a database" * 100]


@pytest.mark.parametrize(("span_s", "start"), [(MINUTE, 0), (MINUTE, MINUTE), (HOUR, 0), (DAY, 0)])
def test_a_damaged_block_costs_only_its_own_period_and_never_reads_as_less_traffic(path, caplog, span_s, start):
    write(path, [minute(0), minute(1)])
    with closing(sqlite3.connect(path)) as db, db:
        period = "SELECT id FROM periods WHERE span = ? AND start = ?"
        db.execute(f"UPDATE blocks SET data = x'00' WHERE period = ({period})", (span_s, MIDNIGHT + start))
    write(path, [minute(2), minute(60), minute(1440)])
    for span, count in (MINUTE, 5), (HOUR, 3), (DAY, 2):
        assert [each.down.kbps for each in series(path, span).periods] == [2000] * (count - (span == span_s))
    assert "damaged" in caplog.text and not list(path.parent.glob("damaged-*"))


@pytest.mark.parametrize("back_to", [0, 30, 59])
@pytest.mark.parametrize("settings", [USUAL, HistorySettings(minute_days=0.001)], ids=["minutes kept", "only hours"])
def test_a_clock_that_is_set_back_changes_nothing_that_was_recorded(path, settings, back_to):
    write(path, [minute(number, 10) for number in range(62)], settings)
    before = [series(path, span_s) for span_s in (MINUTE, HOUR, DAY)]
    write(path, [minute(back_to, 0)], settings)
    assert [series(path, span_s) for span_s in (MINUTE, HOUR, DAY)] == before


def of_listed(path, name, prefixes, others=()):
    subject, listed = Subject(Kind.HOUSEHOLD, prefixes[0]), Listed(name, prefixes, {*prefixes, *others})
    return asyncio.run(Reader().series(path, subject, MINUTE, 0, 2 * MIDNIGHT, listed))


@pytest.mark.parametrize(("kept", "kbps"), [([MILL.key], [2000, 3000]), ([], [3000])], ids=["one more", "another"])
def test_a_household_whose_first_prefix_has_changed_is_not_said_to_have_been_idle(path, kept, kbps):
    prefixes = ["10.64.6.0/24", *kept]
    moved = {Subject(Kind.HOUSEHOLD, prefixes[0]): household("the mill", 3)}
    write(path, [minute(0, 2), Minute(MIDNIGHT + MINUTE, MINUTE, moved)])
    assert [each.down.kbps for each in of_listed(path, "the mill", prefixes).periods] == kbps


def test_a_prefix_that_passes_to_another_household_takes_its_history_and_the_new_name(path):
    write(path, [minute(0, 2)])
    bakery, mill = of_listed(path, "the bakery", [MILL.key]), of_listed(path, "the mill", ["10.9.0.0/24"], [MILL.key])
    assert (bakery.name, bakery.periods[0].down.kbps, mill.periods[0].down.kbps) == ("the bakery", 2000, 0)


def test_a_crowded_link_that_was_full_for_a_moment_does_not_hide_one_that_counts(path):
    links = {NORTH: link("north", 20, 60, 1), Subject(Kind.LINK, "south"): link("south", 9, 5, 100)}
    write(path, [Minute(MIDNIGHT, MINUTE, links)])
    assert [each.name for each in asyncio.run(Reader().worst(path, MIDNIGHT, MIDNIGHT + DAY, 1)).links] == ["north"]


def test_a_later_format_is_left_as_it_is(path):
    write(path, [minute(0)])
    with closing(sqlite3.connect(path)) as db:
        db.execute("PRAGMA user_version = 2")
    before = path.read_bytes()
    with pytest.raises(sqlite3.Error, match="later version"):
        write(path, [minute(1)])
    assert path.read_bytes() == before


@pytest.mark.parametrize(
    ("ago_s", "length_s", "span_s"),
    [(DAY, DAY, MINUTE), (7 * DAY, 7 * DAY, HOUR), (8 * DAY, 1, HOUR), (300 * DAY, 300 * DAY, DAY)],
)
def test_a_series_has_the_finest_periods_that_are_kept_and_not_too_many(ago_s, length_s, span_s):
    assert finest_span_s(USUAL, MIDNIGHT, MIDNIGHT - ago_s, MIDNIGHT - ago_s + length_s) == span_s


def record(recording, minutes):
    for number in minutes:
        recording.advance(MIDNIGHT + MINUTE * (number + 1), MINUTE)
        recording.sums(MILL, "the mill").figures[DOWN + Figure.MBIT] += MINUTE


def test_a_nearly_full_disk_is_left_to_the_ledger_and_the_minutes_wait_for_room(path, monkeypatch):
    asked, real = threading.Event(), shutil.disk_usage
    monkeypatch.setattr(shutil, "disk_usage", lambda _: asked.set() or SimpleNamespace(free=10**6))
    with closing(Recorder(path, USUAL)) as recording:
        record(recording, range(3))
        assert asked.wait(30) and not path.exists()
        monkeypatch.setattr(shutil, "disk_usage", real)
    assert [each.down.kbps for each in series(path, MINUTE).periods] == [1000] * 3


def test_a_disk_that_hangs_blocks_no_recording_and_keeps_only_the_latest_minutes(path, monkeypatch):
    hung, freed, real = threading.Event(), threading.Event(), shutil.disk_usage
    monkeypatch.setattr(shutil, "disk_usage", lambda folder: hung.set() or (freed.wait() and real(folder)))
    with closing(Recorder(path, USUAL)) as recording:
        record(recording, range(2))
        assert hung.wait(30)
        record(recording, range(2, 100))
        freed.set()
    numbers = [(each.at - MIDNIGHT) // MINUTE for each in series(path, MINUTE).periods]
    assert numbers[-1] == 99 and len(numbers) <= recorder.MOST_WAITING + 2


def test_nothing_is_written_if_no_days_are_kept(path):
    with closing(Recorder(path, HistorySettings(days=0))) as recording:
        record(recording, range(3))
    assert not list(path.parent.iterdir())


def test_a_listed_household_with_no_record_was_idle(path):
    write(path, [minute(0)])
    idle = of_listed(path, "barn", ["10.9.0.0/24"])
    assert (idle.name, [each.down.kbps for each in idle.periods]) == ("barn", [0])
