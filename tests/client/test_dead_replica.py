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
from airfare.model.stream import QUIET_S, State, Stream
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
def mesh(tmp_path):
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

    async def until_in_doubt(self):
        await self.until(lambda grant: grant.in_doubt)
        await asyncio.sleep(1)
        assert (self.grants[-1].state, self.grants[-1].in_doubt) == (State.STALLED, True)

    @property
    def most_kbps(self):
        return max(grant.kbps for grant in self.grants)


@asynccontextmanager
async def watching(mesh):
    viewer = Viewer()
    async with asyncio.timeout(PATIENCE_S), Client(mesh.home.url, closing_s=0) as client:
        viewer.task = asyncio.create_task(viewer.read(client))
        try:
            await viewer.until(lambda grant: grant.kbps == 2000)
            yield viewer
        finally:
            viewer.task.cancel()
            await asyncio.wait([viewer.task])
    assert viewer.task.cancelled() or viewer.task.result() is None


def test_a_stream_waits_and_says_why_and_then_keeps_to_a_cap_that_only_the_dead_replica_had(mesh):
    async def run():
        async with watching(mesh) as viewer:
            mesh.far.stop()
            image = mesh.image_of_the_disk()
            mesh.operate("PUT", "film/cap", {"kbps": 1000})
            time.sleep(2 * QUIET_S)
            mesh.cut_the_power(image)
            viewer.grants.clear()
            await viewer.until_in_doubt()
            assert (viewer.most_kbps, mesh.running()) == (0, {})
            mesh.spare.start()
            await viewer.until(lambda grant: grant.kbps == 1000)
            await asyncio.sleep(1)
            assert (viewer.most_kbps, mesh.running()["film"]["cap"]) == (1000, 1000)
            assert {grant.stream for grant in viewer.grants} == {"film"} and not viewer.grants[-1].in_doubt

    asyncio.run(run())


@pytest.mark.parametrize("disk", ["kept", "old", "lost"])
def test_a_stream_that_was_stopped_while_its_sender_was_not_listening_never_runs_again(mesh, disk):
    async def run():
        async with watching(mesh) as viewer:
            if disk != "kept":
                mesh.far.stop()
            image = mesh.image_of_the_disk() if disk == "old" else None
            mesh.operate("DELETE", "film")
            time.sleep(2 * QUIET_S)
            if disk == "lost":
                mesh.home.stop()
                shutil.rmtree(mesh.home.folder / "disk")
            mesh.cut_the_power(image)
            viewer.grants.clear()
            await viewer.until_in_doubt()
            assert mesh.running() == {}
            mesh.spare.start()
            await viewer.task
            assert (viewer.grants[-1].state, viewer.most_kbps, mesh.running()) == (State.STOPPED, 0, {})

    asyncio.run(run())
