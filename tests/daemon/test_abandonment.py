"""The daemon ends the streams that nobody follows."""

import asyncio
from unittest.mock import Mock

import pytest

from airfare.daemon.shell import Shell
from airfare.protocol.ports import Recheck


@pytest.mark.parametrize("has_another_box_served", [False, True])
def test_a_stream_that_another_box_has_served_gets_its_whole_time_again(has_another_box_served, monkeypatch):
    now, stopped_at, sleep = [0.0], [], asyncio.sleep

    async def pass_time(seconds):
        now[0] += seconds
        if now[0] == 40 and has_another_box_served:
            shell._carry_out(Recheck("s"))
        await sleep(0)

    async def note_stop(_):
        stopped_at.append(now[0])

    async def run():
        ending = asyncio.create_task(shell.end_abandoned(40))
        while not stopped_at:
            assert not ending.done()
            await sleep(0)
        ending.cancel()

    async def each(function, sessions):
        return list(map(function, sessions))

    session, shell = Mock(), Shell.__new__(Shell)
    session.stream.name = "s"
    shell.relay = Mock(awake_time=lambda _: now[0], listing=lambda *_, **__: [session])
    shell.followers = Mock(of=lambda _: (), __contains__=lambda *_: False)
    shell.slices, shell.ask, shell._followed_at = Mock(map=each), note_stop, {}
    monkeypatch.setattr(asyncio, "sleep", pass_time)
    asyncio.run(run())
    assert stopped_at[0] == (80 if has_another_box_served else 50)
