"""What a path does to the video's own bytes, which an emulated mesh does not carry.

It passes no more than the path's capacity, and nothing at all while the path is broken. It adds no delay.
"""

import asyncio
import re
import socket
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress

from airfare_video.manifests.title import PAYLOAD

CHUNK_BYTES = 16_384
MEDIA_BYTES = 2000
"""A chunk of more than this, after the headers, is taken for the middle of a segment."""
LONGEST_WAIT_S = 3.0
"""For a download to cut."""
CREDIT_S = 0.03


class Wire:
    def __init__(self, kbps: float, address: str = "127.0.0.1") -> None:
        """`address` is where the server sees the players come from."""
        self.address = address
        self.kbps = kbps
        self._whole = asyncio.Event()
        self._whole.set()
        self.carried = 0
        """Bytes, towards the players."""
        self.requests: list[tuple[float, str]] = []
        """When each was made, and for what."""
        self._free_at = 0.0
        self._cut_is_due = False

    def cut(self) -> None:
        self._whole.clear()

    def cut_in_a_download(self) -> None:
        """That is the worst moment for a player, so it is not left to chance."""
        self._cut_is_due = True
        asyncio.get_running_loop().call_later(LONGEST_WAIT_S, self._cut_if_due)

    def mend(self) -> None:
        self._whole.set()

    def _cut_if_due(self) -> None:
        if self._cut_is_due:
            self._cut_is_due = False
            self.cut()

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
                await self._whole.wait()
                writer.write(chunk)

    async def _down(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                await self._whole.wait()
                now = time.monotonic()
                self._free_at = max(self._free_at, now - CREDIT_S) + len(chunk) / (self.kbps * PAYLOAD * 125)
                await asyncio.sleep(self._free_at - now)
                writer.write(chunk)
                self.carried += len(chunk)
                if len(chunk) > MEDIA_BYTES and not chunk.startswith(b"HTTP/"):
                    self._cut_if_due()
                await writer.drain()
