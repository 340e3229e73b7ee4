import socket

import pytest

from airfare.model.stream import State
from airfare_video.manifests.title import PAYLOAD
from airfare_video.origin.delivery import Answer
from tests.video.home import Home, in_a_loop, origin, until_told

SO_MAX_PACING_RATE = 47


@pytest.fixture
def limit_kbps(monkeypatch):
    """Reads the kernel's limit on the connection that carried the first media, as the grant that it would fill."""
    sockets, pour = [], Answer.pour

    def spy(answer, body):
        sockets.append(answer._request.get_extra_info("socket"))
        return pour(answer, body)

    monkeypatch.setattr(Answer, "pour", spy)
    return lambda: sockets[0].getsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE) / 125 / PAYLOAD


@in_a_loop
async def test_the_kernel_sends_at_little_more_than_the_grant_as_that_changes(title, limit_kbps):
    async with origin(title, home := Home()) as player:
        download = await player.get("/large.m4s")
        await download.content.readexactly(10)
        assert limit_kbps() == pytest.approx(1.3 * 4000)
        home.grant(State.ACTIVE, 1000)
        await until_told(player, "CMSD-Dynamic", "mb=789")
        while limit_kbps() != pytest.approx(1.3 * 1000):
            assert await download.content.readany()


@in_a_loop
async def test_the_kernel_has_no_limit_behind_a_relay_that_shapes(title, limit_kbps):
    home = Home()
    home.shapes = True
    async with origin(title, home) as player:
        await (await player.get("/large.m4s")).read()
        assert limit_kbps() < 0
