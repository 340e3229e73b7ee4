"""HTTP/1.0 and WebSockets on a bare socket, so that no library retries, pools or buffers on our behalf."""

import asyncio
import base64
import itertools
import json
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

BROKEN = (OSError, EOFError, TimeoutError)


@asynccontextmanager
async def opened(
    port: int, method: str, path: str, body: Any = None
) -> AsyncIterator[tuple[int, asyncio.StreamReader]]:
    content = b"" if body is None else json.dumps(body).encode()
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    try:
        head = f"{method} {path} HTTP/1.0\r\nHost: 127.0.0.1:{port}\r\nContent-Length: {len(content)}\r\n\r\n"
        writer.write(head.encode() + content)
        response = await reader.readuntil(b"\r\n\r\n")
        if not response.startswith(b"HTTP/"):
            raise ConnectionError("the kernel joined the socket to itself, since nobody listens on its port")
        yield int(response.split()[1]), reader
    finally:
        writer.close()


async def fetch(port: int, method: str, path: str, body: Any = None) -> tuple[int, Any]:
    async with opened(port, method, path, body) as (status, reader):
        content = await reader.read()
    if not content.endswith(b"\n") and not content.endswith((b"}", b"]")):
        raise EOFError(f"a {status} was cut short: {content!r}")
    return status, json.loads(content)


class WebSocket:
    """A client's end, as in RFC 6455, for messages in JSON."""

    TEXT, CLOSE, PING, PONG = 1, 8, 9, 10

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    def send(self, message: Any) -> None:
        self._send_frame(self.TEXT, json.dumps(message).encode())

    async def receive(self) -> Any:
        message = b""
        while True:
            first, length = await self._reader.readexactly(2)
            if length >= 126:
                length = int.from_bytes(await self._reader.readexactly(2 if length == 126 else 8))
            payload = await self._reader.readexactly(length)
            is_last, opcode = first & 0x80, first & 0x0F
            if opcode == self.CLOSE:
                raise EOFError(f"the home closed the WebSocket: {payload!r}")
            if opcode == self.PING:
                self._send_frame(self.PONG, payload)
            elif opcode != self.PONG:
                message += payload
                if is_last:
                    return json.loads(message)

    def _send_frame(self, opcode: int, payload: bytes) -> None:
        length = bytes([0x80 | len(payload)]) if len(payload) < 126 else b"\xfe" + len(payload).to_bytes(2)
        mask = os.urandom(4)
        masked = bytes(byte ^ key for byte, key in zip(payload, itertools.cycle(mask)))
        self._writer.write(bytes([0x80 | opcode]) + length + mask + masked)


@asynccontextmanager
async def websocket(port: int, path: str) -> AsyncIterator[WebSocket]:
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    try:
        key = base64.b64encode(os.urandom(16)).decode()
        head = f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
        writer.write(f"{head}Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n".encode())
        response = await reader.readuntil(b"\r\n\r\n")
        if not response.startswith(b"HTTP/1.1 101"):
            raise ConnectionError(response)
        yield WebSocket(reader, writer)
    finally:
        writer.close()
