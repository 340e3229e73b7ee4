"""HTTP/1.0 on a bare socket, so that no library retries, pools or buffers on our behalf."""

import asyncio
import json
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
