"""Two real relays in this process, on real stores, of which a power cut would leave only what has been synced."""

import _sqlite3
import asyncio
import ctypes
import os
import shutil
from contextlib import asynccontextmanager, closing
from pathlib import Path

import pytest

from airfare.daemon.shell import Shell, Tally
from airfare.daemon.store import FILES, Store
from airfare.model.following import Order
from airfare.model.stream import Cap, Refresh, Result, Start, State, Stop, Stream
from airfare.protocol.ports import Link, Recheck, Survey
from airfare.radio.base import Enforcer
from tests.releases.golden import recovered

NEWS = Stream("news", "b", ((500, 55.0), (1000, 70.0)), asked_at=0)

Pointer, Int = ctypes.c_void_p, ctypes.c_int
Open = ctypes.CFUNCTYPE(Int, Pointer, Pointer, Pointer, Int, Pointer)
Sync = ctypes.CFUNCTYPE(Int, Pointer, Int)


class Vfs(ctypes.Structure):
    """The head of SQLite's `sqlite3_vfs`, through which it opens every file."""

    _fields_ = (("numbers", Int * 3), ("pointers", Pointer * 3), ("open", Pointer))


class Methods(ctypes.Structure):
    """SQLite's `sqlite3_io_methods`, a pointer to which heads every open file."""

    _fields_ = (("version", Int), ("before", Pointer * 4), ("sync", Sync), ("after", Pointer * 13))


@pytest.fixture
def synced():
    """The contents of each file as of when SQLite last synced it."""
    contents, alive = {}, []
    find = ctypes.CDLL(getattr(_sqlite3, "__file__", None)).sqlite3_vfs_find
    find.restype = ctypes.POINTER(Vfs)
    vfs = find(None).contents
    real_address, real_open = vfs.open, Open(vfs.open)

    @Open
    def open_and_watch(vfs, name, file, *flags):
        if (error := real_open(vfs, name, file, *flags)) or not name:
            return error
        path, head = Path(os.fsdecode(ctypes.string_at(name))), Pointer.from_address(file)
        real = Methods.from_address(head.value)

        def sync(*arguments):
            contents[path] = path.read_bytes()
            return real.sync(*arguments)

        watched = Methods.from_buffer_copy(real)
        watched.sync = Sync(sync)
        alive.append(watched)
        head.value = ctypes.addressof(watched)
        return 0

    vfs.open = ctypes.cast(open_and_watch, Pointer)
    yield contents
    vfs.open = real_address


class Wire:
    """The radio of a relay with one neighbour."""

    def __init__(self, shells, neighbour):
        self._shells, self._neighbour = shells, neighbour

    def send(self, send):
        asyncio.get_running_loop().call_soon(self._shells[self._neighbour].received, [send.datagram])

    def unread(self):
        return ()

    def next_hop(self, query):
        return query.to


@asynccontextmanager
async def home_with_a_replica(folder):
    """Gives the home, a, and the stores of both."""
    shells, stores = {}, {name: Store(folder / name) for name in "ab"}
    for name, other in ("ab", "ba"):
        parts = stores[name], Wire(shells, other), Enforcer(), Tally()
        shells[name] = Shell(name, [bytes(32)], *parts, trust_disk=True, abandon_after_s=300)
    for name, other in ("ab", "ba"):
        shells[name].surveyed(Survey({other: Link(1, 40_000)}, frozenset({(other, 1)})))
        shells[name].start()
    try:
        async with asyncio.timeout(120):
            yield shells["a"], stores
    finally:
        for name, shell in shells.items():
            shell.end()
            stores[name].close()


async def until_ok(home, request):
    while (await home.ask(request)).result is not Result.OK:
        await asyncio.sleep(0.1)


def after_a_power_cut(synced, folder):
    """The sessions of a that a relay would find in this store."""
    left = folder.with_name("left")
    shutil.rmtree(left, ignore_errors=True)
    left.mkdir()
    for name in FILES:
        (left / name).write_bytes(synced.get(folder / name, b""))
    with closing(Store(left)) as store:
        sessions = recovered(["ab"], folder.name, store.load())["a"]
    return [(each.stream, each.cap, State.STOPPED if each.grant.state.final else None) for each in sessions]


def test_a_start_a_cap_and_a_stop_are_synced_on_both_disks_before_their_ok(tmp_path, synced):
    changes = [(Start(NEWS), None, None), (Cap("news", 500), 500, None), (Stop("news"), 500, State.STOPPED)]

    async def story():
        async with home_with_a_replica(tmp_path) as (home, _):
            for request, cap, end in changes:
                await until_ok(home, request)
                at_the_ok = dict(synced)
                assert [after_a_power_cut(at_the_ok, tmp_path / name) for name in "ab"] == [[(NEWS, cap, end)]] * 2

    asyncio.run(story())


def test_a_change_that_the_homes_disk_refuses_gets_no_ok(tmp_path):
    async def story():
        async with home_with_a_replica(tmp_path) as (home, stores):
            await until_ok(home, Start(NEWS))
            stores["a"]._writer.submit(stores["a"]._db.execute, "PRAGMA query_only = ON").result()
            assert (await home.ask(Stop("news"))).result is Result.UNAVAILABLE

    asyncio.run(story())


def test_a_home_that_asks_for_it_is_told_of_the_senders_that_still_follow(tmp_path, monkeypatch):
    """It does so when a second box with its name may have given up their streams."""

    async def story():
        async with home_with_a_replica(tmp_path) as (home, _):
            await until_ok(home, Start(NEWS))
            with home.follower() as mailbox:
                home.order(mailbox, Order(follow={1: Refresh("news")}))
                while not (grants := (await mailbox.next()).grants):
                    pass
                shown = asyncio.Queue()
                monkeypatch.setattr(home.relay, "request", lambda now, ticket, request: shown.put_nowait(request))
                home._carry_out(Recheck("news"))
                refresh = await shown.get()
                assert refresh.version >= grants[1].version and refresh.receipt

    asyncio.run(story())


def test_the_log_that_a_killed_relay_left_is_synced_before_anything_in_it_is_believed(tmp_path, monkeypatch):
    async def write(store):
        return await store.write({"key": b"value"})

    with closing(Store(tmp_path / "running")) as store:
        store.load()
        assert asyncio.run(write(store))
        shutil.copytree(store.folder, tmp_path / "killed")
    inodes = []
    monkeypatch.setattr(
        os, "fsync", lambda file: inodes.append(os.fstat(getattr(file, "fileno", lambda: file)()).st_ino)
    )
    with closing(Store(tmp_path / "killed")) as store:
        assert store.load() == {"key": b"value"}
        assert (store.folder / FILES[1]).stat().st_ino in inodes


def test_a_restored_database_is_synced_before_anything_is_confirmed_on_it(tmp_path, monkeypatch):
    with closing(Store(tmp_path / "old")) as store:
        store.load()
    restored, inodes = shutil.copytree(store.folder, tmp_path / "restored"), set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.add(os.fstat(descriptor).st_ino))
    with closing(Store(restored)) as store:
        store.load()
        assert {each.stat().st_ino for each in (restored / FILES[0], restored, tmp_path)} <= inodes
