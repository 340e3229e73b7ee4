"""`send` beside real relays, after a power cut that leaves one of its home's two replicas dead.

spare - home - far
"""

import asyncio
import shutil
import signal
import time
from contextlib import aclosing, asynccontextmanager

import pytest

from airfare.client import Client, send
from airfare.model.stream import QUIET_S, Result, State, Stream
from tests.daemon.rooftops import chain, wait_for
from tests.outside.mesh import pass_for_an_image

pytestmark = pytest.mark.realtime

FILM = Stream("film", "c", ((500, 55), (1000, 70), (2000, 82)), 1234.5, priority=3)
PATIENCE_S = 90


class Mesh:
    def __init__(self, rooftops):
        self.spare, self.home, self.far = self.all = rooftops
        wait_for(lambda: len(self.home.call("GET", "/v1/status")[1]["replicas"]) == 2)

    def cut_the_power(self, image=None):
        for each in self.all:
            each.stop()
        for file, content in (image or {}).items():
            file.write_bytes(content)
        if image:
            pass_for_an_image(self.home.folder / "disk")
        self.home.start(), self.far.start()

    def image_of_the_disk(self):
        self.home.process.send_signal(signal.SIGSTOP)
        image = {file: file.read_bytes() for file in (self.home.folder / "disk").iterdir()}
        self.home.process.send_signal(signal.SIGCONT)
        return image

    def operate(self, method, path, body=None):
        """It keeps the sender from running, so that the sender hears nothing of it meanwhile."""
        wait_for(lambda: self.home.call(method, f"/v1/streams/{path}", body)[0] == 200)

    def running(self):
        sessions = self.home.call("GET", "/v1/streams?partial=true")[1]
        return {each["stream"]["name"]: each for each in sessions if each["grant"]["state"] != "stopped"}


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    monkeypatch.setattr("airfare.client.sending.SUCCESSOR_AFTER_S", 3)
    with chain(tmp_path) as rooftops:
        yield Mesh(rooftops)


class Viewer:
    def __init__(self):
        self.grants = []

    async def read(self, client):
        async with aclosing(send(client, FILM, retry=True)) as grants:
            async for grant in grants:
                self.grants.append(grant)

    async def until(self, condition):
        while not (self.grants and condition(self.grants[-1])):
            await asyncio.sleep(0.02)
        return self.grants[-1]

    async def until_a_successor_runs(self):
        grant = await self.until(lambda grant: grant.kbps and grant.stream != "film")
        self.grants.clear()
        return grant.stream

    @property
    def most_kbps(self):
        return max(grant.kbps for grant in self.grants)


@asynccontextmanager
async def watching(mesh):
    viewer = Viewer()
    async with asyncio.timeout(PATIENCE_S), Client(mesh.home.url, closing_s=0) as client:
        viewer.client = client
        viewer.task = asyncio.create_task(viewer.read(client))
        try:
            await viewer.until(lambda grant: grant.kbps == 2000)
            yield viewer
        finally:
            viewer.task.cancel()
            await asyncio.wait([viewer.task])
    assert viewer.task.cancelled() or viewer.task.result() is None


def test_a_successor_runs_at_the_base_layer_with_the_same_rank_and_the_stream_rises_once_its_replica_is_back(mesh):
    async def run():
        async with watching(mesh) as viewer:
            mesh.cut_the_power()
            name = await viewer.until_a_successor_runs()
            terms = mesh.running()[name]["stream"]
            assert (terms["ladder"], terms["asked_at"], terms["priority"]) == ([[500, 55]], 1234.5, 3)
            mesh.spare.start()
            await viewer.until(lambda grant: (grant.stream, grant.kbps) == ("film", 2000))
            assert mesh.running().keys() == {"film"}
            assert State.STOPPED not in {grant.state for grant in viewer.grants}
        assert mesh.running() == {}

    asyncio.run(run())


@pytest.mark.parametrize(("before", "meanwhile"), [(1000, None), (None, 1000), (1000, 2000), (2000, 1000)])
def test_the_lower_of_the_streams_cap_and_its_successors_holds_afterwards(mesh, before, meanwhile):
    async def run():
        async with watching(mesh) as viewer:
            image = mesh.image_of_the_disk()
            mesh.operate("PUT", "film/cap", {"kbps": before})
            time.sleep(2 * QUIET_S)
            mesh.cut_the_power(image)
            mesh.operate("PUT", f"{await viewer.until_a_successor_runs()}/cap", {"kbps": meanwhile})
            mesh.spare.start()
            await viewer.until(lambda grant: (grant.stream, grant.kbps) == ("film", 1000))
            await asyncio.sleep(1)
            assert (viewer.most_kbps, mesh.running()["film"]["cap"]) == (1000, 1000)

    asyncio.run(run())


def test_an_operators_stop_of_the_successor_ends_the_sending(mesh):
    async def run():
        async with watching(mesh) as viewer:
            mesh.cut_the_power()
            mesh.operate("DELETE", await viewer.until_a_successor_runs())
            await viewer.task
            assert viewer.grants[-1].state is State.STOPPED
            mesh.spare.start()
            await asyncio.to_thread(mesh.home.wait_until_ready)
            while mesh.running():
                await asyncio.sleep(0.1)

    asyncio.run(run())


def test_an_operators_stop_of_the_successor_counts_although_it_comes_just_as_the_stream_is_back(mesh, monkeypatch):
    async def stop_after_the_operator(client, name, **options):
        mesh.operate("DELETE", name)
        return await stop(client, name, **options)

    async def run():
        async with watching(mesh) as viewer:
            mesh.cut_the_power()
            await viewer.until_a_successor_runs()
            mesh.spare.start()
            await viewer.task
            assert (viewer.grants[-1].state, mesh.running()) == (State.STOPPED, {})
            assert "film" not in {grant.stream for grant in viewer.grants}

    stop = Client.stop
    monkeypatch.setattr(Client, "stop", stop_after_the_operator)
    asyncio.run(run())


def test_a_stream_that_was_stopped_while_its_sender_was_not_listening_gets_no_successor(mesh):
    async def run():
        async with watching(mesh) as viewer:
            mesh.operate("DELETE", "film")
            time.sleep(2 * QUIET_S)
            mesh.cut_the_power()
            viewer.grants.clear()
            await asyncio.sleep(12)
            mesh.spare.start()
            await viewer.task
            assert (viewer.grants[-1].state, viewer.most_kbps) == (State.STOPPED, 0)

    asyncio.run(run())


def test_a_stop_that_only_the_dead_replica_has_ends_the_successor_once_that_is_back(mesh):
    async def run():
        async with watching(mesh) as viewer:
            mesh.far.stop()
            image = mesh.image_of_the_disk()
            mesh.operate("DELETE", "film")
            time.sleep(2 * QUIET_S)
            mesh.cut_the_power(image)
            await viewer.until_a_successor_runs()
            mesh.spare.start()
            await viewer.task
            assert (viewer.grants[-1].state, mesh.running()) == (State.STOPPED, {})

    asyncio.run(run())


def test_a_stream_gets_no_successor_while_its_home_has_read_no_disk_that_a_stop_can_be_on(mesh):
    async def run():
        async with watching(mesh) as viewer:
            mesh.far.stop()
            mesh.operate("DELETE", "film")
            time.sleep(2 * QUIET_S)
            mesh.home.stop()
            shutil.rmtree(mesh.home.folder / "disk")
            mesh.cut_the_power()
            viewer.grants.clear()
            await asyncio.sleep(12)
            status = mesh.home.call("GET", "/v1/status")[1]
            assert (status["in_doubt"], status["disks_read"], mesh.running()) == (["film"], 0, {})
            mesh.spare.start()
            await viewer.task
            assert (viewer.grants[-1].state, viewer.most_kbps) == (State.STOPPED, 0)

    asyncio.run(run())


def test_a_stream_that_waits_for_its_route_gets_no_successor(mesh):
    async def run():
        async with watching(mesh) as viewer:
            mesh.far.stop()
            await asyncio.sleep(8)
            assert (mesh.running().keys(), viewer.grants[-1].state) == ({"film"}, State.STALLED)

    asyncio.run(run())


def test_a_successor_has_the_base_layer_of_its_streams_last_revision(mesh):
    async def run():
        async with watching(mesh) as viewer:
            assert (await viewer.client.revise("film", ((700, 60), (1400, 80)), 2.0)).result is Result.OK
            await viewer.until(lambda grant: grant.kbps == 1400)
            mesh.cut_the_power()
            name = await viewer.until_a_successor_runs()
            terms = mesh.running()[name]["stream"]
            assert (terms["ladder"], terms["weight"]) == ([[700, 60]], 2.0)

    asyncio.run(run())


def test_a_successors_cap_holds_although_the_stream_takes_no_cap_after_its_home_has_trusted_its_disk(mesh):
    async def run():
        async with watching(mesh) as viewer:
            mesh.cut_the_power()
            mesh.operate("PUT", f"{await viewer.until_a_successor_runs()}/cap", {"kbps": 1500})
            mesh.home.stop()
            mesh.home.start("--trust-disk")
            await viewer.until(lambda grant: grant.stream == "film" and grant.kbps > 500)
            await asyncio.sleep(1)
            assert viewer.most_kbps == 1000

    asyncio.run(run())
