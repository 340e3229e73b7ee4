import asyncio
from contextlib import suppress

import uvloop

from airfare_lab.emulator import nursery


def test_an_order_with_a_large_disk_arrives_whole(monkeypatch):
    def serve(pipe, *_):
        with suppress(EOFError, OSError):
            pipe.send(len(pipe.recv().disk))

    async def launch():
        return await asyncio.wait_for(it.launch(nursery.Order("a", disk=bytes(20_000_000))), 20)

    monkeypatch.setattr(nursery, "_serve", serve)
    monkeypatch.setattr(nursery.gc, "freeze", lambda: None)
    it = nursery.Nursery(None, {}, [])
    try:
        assert uvloop.run(launch()) == 20_000_000
    finally:
        it.dismiss()
        it.wait()
