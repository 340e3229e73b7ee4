"""What a path does to the video's own bytes, which an emulated mesh does not carry.

It passes no more than the path's capacity, and nothing at all while the path is broken. It adds no delay.
"""

import asyncio
import re
import socket
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress

from airfare.video.manifests.title import PAYLOAD

CHUNK_BYTES = 16_384
CREDIT_S = 0.03


class Wire:
    def __init__(self, kbps: float, address: str = "127.0.0.1") -> None:
        """`address` is where the server sees the players come from."""
        self.address = address
        self.kbps = kbps
        self.whole = asyncio.Event()
        self.whole.set()
        self.carried = 0
        """Bytes, towards the players."""
        self.requests: list[tuple[float, str]] = []
        """When each was made, and for what."""
        self._free_at = 0.0

    @asynccontextmanager
    async def to(self, port: int) -> AsyncIterator[int]:
        """Gives a port that leads to that one."""
        connections: set[asyncio.Task] = set()

        def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            connections.add(task := asyncio.create_task(self._join(reader, writer, port)))
            task.add_done_callback(connections.discard)

        with closing(await asyncio.start_server(accept, "127.0.0.1", 0)) as server:
            try:
                yield server.sockets[0].getsockname()[1]
            finally:
                for task in connections:
                    task.cancel()

    async def _join(self, asks: asyncio.StreamReader, player: asyncio.StreamWriter, port: int) -> None:
        with closing(player), suppress(OSError):
            answers, server = await asyncio.open_connection(
                "127.0.0.1", port, limit=CHUNK_BYTES, local_addr=(self.address, 0)
            )
            server.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)
            player.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65_536)
            ways = [asyncio.create_task(way) for way in (self._up(asks, server), self._down(answers, player))]
            try:
                await asyncio.wait(ways, return_when=asyncio.FIRST_COMPLETED)
            finally:
                server.close()
                for way in ways:
                    way.cancel()

    async def _up(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                asked = re.findall(r"^(?:GET|Range:) \S+", chunk.decode(errors="replace"), re.MULTILINE)
                self.requests.append((time.monotonic(), " ".join(asked)))
                await self.whole.wait()
                writer.write(chunk)

    async def _down(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                await self.whole.wait()
                now = time.monotonic()
                self._free_at = max(self._free_at, now - CREDIT_S) + len(chunk) / (self.kbps * PAYLOAD * 125)
                await asyncio.sleep(self._free_at - now)
                writer.write(chunk)
                self.carried += len(chunk)
                await writer.drain()
