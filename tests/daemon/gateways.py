"""A lone gateway in simulated time: a real relay, store and bookings, with a radio that has only stated tails."""

import asyncio
import time
from contextlib import asynccontextmanager
from functools import partial
from ipaddress import ip_address
from types import SimpleNamespace
from unittest.mock import patch

from airfare.daemon.bookings import Bookings
from airfare.daemon.config import Config, HouseholdsSettings
from airfare.daemon.mirror import Mirror
from airfare.daemon.parameters import BadRequest
from airfare.daemon.shell import Shell, Tally
from airfare.daemon.store import Store
from airfare.gate.settings import GateSettings
from airfare.model.bookings import Meeting
from airfare.model.gate import GateReport
from airfare.model.households import Households, ListedHousehold
from airfare.model.stream import DeadEnd, Result, Start, Stream
from airfare.model.tree import StatedLink, StatedTree
from airfare.protocol.ports import Link, Survey
from airfare.radio.base import Enforcer
from airfare.radio.linux.plain.stated import StatedTails
from airfare.radio.settings import InterfaceSettings, LinuxSettings
from airfare.tasks import running_tasks

DAY_S, JOB_S = 86_400, 0.001


class SimulatedLoop(asyncio.SelectorEventLoop):
    """Its time jumps to the next timer. A thread's job is done all at once, and takes `JOB_S` of that time."""

    def __init__(self):
        super().__init__()
        self.now, self.threads_s = 0.0, 0.0
        self._selector.select = self._pass_time

    def time(self):
        return self.now

    def run_in_executor(self, _, job, *arguments):
        done, began_s = self.create_future(), time.thread_time()
        try:
            finish = partial(done.set_result, job(*arguments))
        except Exception as error:
            finish = partial(done.set_exception, error)
        self.threads_s += time.thread_time() - began_s
        self.call_later(JOB_S, lambda: done.cancelled() or finish())
        return done

    def _pass_time(self, timeout):
        self.now += timeout
        return []


def simulate(story):
    with (
        asyncio.Runner(loop_factory=SimulatedLoop) as runner,
        patch("airfare.daemon.shell.clock", runner.get_loop().time),
        patch("airfare.daemon.loading.clock", runner.get_loop().time),
    ):
        return runner.run(story)


def valley(mbps=20):
    listed = [ListedHousehold("", (f"10.64.{n}.0/24", f"fd00:{n}::/48"), link="north") for n in range(1, 9)]
    return Households(listed, StatedTree([StatedLink("north", mbps=mbps)]))


def meeting(kbps=2000, viewers=8, in_days=7.0, title="council"):
    since = int(time.time() + in_days * DAY_S)
    return Meeting((), kbps, viewers, since, since + 7200, title=title)


class Tails:
    """The radio."""

    def __init__(self, settings):
        self.rooms_kbps, self.shell, self.is_cut_off = {}, None, False
        self._settings, self._routing = settings, 0

    def next_hop(self, query):
        return DeadEnd.NO_ROUTE if self.is_cut_off else self._settings.households.way_to(ip_address(query.to))[-1].tail

    def keep_room(self, rooms_kbps):
        self.rooms_kbps = rooms_kbps
        self.survey()

    def survey(self):
        tails, self._routing = StatedTails(self._settings.households), self._routing + 1
        links = {tail: Link(1000, 900_000, is_tail=True) for tail in list(tails.links)[:1]}
        self.shell.surveyed(
            Survey(tails.with_shared_limits(links, {}, {}, self.rooms_kbps), frozenset(), self._routing)
        )

    def unread(self):
        return ()


class Gateway:
    def __init__(self, folders, households):
        radio = LinuxSettings(interfaces=(InterfaceSettings("mesh0"),))
        shaping = {"gate": GateSettings(), "households": HouseholdsSettings(folders[0] / "none")}
        config = Config("town", folders[0] / "none", radio, *folders, one_disk=True, **shaping)
        self.settings = SimpleNamespace(config=config, households=households)
        self.store, self.radio = Mirror(*folders) if folders[1:] else Store(*folders), Tails(self.settings)
        parts = self.store, self.radio, Enforcer(), Tally()
        claims = {"trust_disk": False, "is_new": not any(each.exists() for each in folders), "saves_alone": True}
        self.shell = self.radio.shell = Shell("town", [bytes(32)], *parts, abandon_after_s=300, **claims)
        self.bookings = Bookings(self.settings, self.radio, self.shell)

    async def book(self, name="council", wanted=None):
        """Returns the HTTP status."""
        return await _status_of(self.bookings.book(name, wanted or meeting(), one_disk=False))

    async def cancel(self, name="council"):
        return await _status_of(self.bookings.cancel(name))

    async def start(self, name, kbps):
        request = Start(Stream(name, "10.64.1.2", ((kbps, 80.0),), asked_at=0))
        while (result := (await self.shell.ask(request)).result) is Result.UNAVAILABLE:
            await asyncio.sleep(0.05)
        return result

    def hear_gate(self):
        self.shell.gate.hear(GateReport())


async def _status_of(change):
    try:
        await change
    except BadRequest as bad:
        return bad.status
    return 200


@asynccontextmanager
async def gateway(*folders, households=None):
    town = Gateway(folders, households or valley())
    town.shell.start()
    try:
        async with asyncio.timeout(60), running_tasks(town.bookings.run(), town.shell.await_disk()):
            yield town
    finally:
        town.shell.end()
        town.store.close()
    town.shell.ended.result()


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)
