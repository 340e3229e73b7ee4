"""A relay that was restored from a backup does not trust its disk, however often it restarts."""

import asyncio
import errno
import shutil
import time
from contextlib import closing

import pytest

from airfare.daemon import mirror
from airfare.daemon.shell import Shell, Tally
from airfare.daemon.store import NEW_RELAY_FILE, Store
from airfare.model.stream import Cap, Result, Show, Start, Stop, Stream
from airfare.protocol.ports import Link, Survey
from airfare.radio.base import Enforcer
from tests.daemon.gateways import Tails, gateway, simulate


async def becomes_ready(folder):
    with closing(Store(folder)) as store:
        claims = {"trust_disk": False, "is_new": (folder / NEW_RELAY_FILE).exists(), "saves_alone": True}
        shell = Shell("town", [bytes(32)], store, Tails(None), Enforcer(), Tally(), abandon_after_s=300, **claims)
        shell.surveyed(Survey({"north": Link(1000, 900_000, is_tail=True)}, frozenset()))
        shell.start()
        await asyncio.sleep(30)
        shell.end()
        return shell.relay.lists_all


@pytest.mark.parametrize("is_restored", [False, True])
def test_the_mark_of_a_new_relay_counts_only_in_the_folder_in_which_it_was_made(tmp_path, is_restored):
    with closing(Store(folder := tmp_path / "bench")) as store:
        store.load()
    (folder / NEW_RELAY_FILE).touch()
    if is_restored:
        time.sleep(0.02)  # Birth times have the grain of the kernel's tick.
        folder = shutil.copytree(folder, tmp_path / "roof")
    assert [simulate(becomes_ready(folder)) for _ in range(2)] == [not is_restored] * 2


def test_a_lone_gateways_backup_undoes_no_stop_and_denies_no_stream_at_any_restart(tmp_path):
    async def story():
        async with gateway(tmp_path / "live") as town:
            assert await town.start("old", 1000) is Result.OK
        time.sleep(0.02)
        backup = shutil.copytree(tmp_path / "live", tmp_path / "backup")
        async with gateway(tmp_path / "live") as town:
            assert await town.start("new", 1000) is (await town.shell.ask(Stop("old"))).result is Result.OK
        for _ in range(3):
            async with gateway(backup) as town:
                await asyncio.sleep(10)
                assert [(await town.shell.ask(Show(name))).result for name in ("old", "new")] == [
                    Result.UNAVAILABLE
                ] * 2

    simulate(story())


@pytest.mark.parametrize(
    "change", [Stop("film"), Cap("film", 1000), Start(Stream("new", "10.64.1.2", ((50, 1.0),), 0))]
)
def test_a_change_that_only_one_of_two_disks_has_is_not_confirmed_after_a_restart(tmp_path, monkeypatch, change):
    def save(store, db, changes, usual=Store._save):
        if store.folder in failing:
            raise OSError(errno.EROFS, "read-only")
        usual(store, db, changes)

    async def story():
        async with gateway(*folders) as town:
            assert await town.start("film", 1000) is await town.start("other", 1000) is Result.OK
        async with gateway(*folders) as town:
            await asyncio.sleep(8)
            failing.add(folders[0])
            assert (await town.shell.ask(change)).result is Result.UNAVAILABLE
        async with gateway(*folders) as town:
            for wait_s in 0, 4, 4:
                await asyncio.sleep(wait_s)
                assert (await town.shell.ask(change)).result is Result.UNAVAILABLE
            failing.clear()
            await asyncio.sleep(5)
            assert (await town.shell.ask(change)).result is Result.OK

    folders, failing = (tmp_path / "first", tmp_path / "second"), set()
    monkeypatch.setattr(mirror, "shared_disk", lambda *_: None)
    monkeypatch.setattr(Store, "_save", save)
    simulate(story())
