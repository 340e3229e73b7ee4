"""Requests to a relay's HTTP API. All are idempotent, so each is repeated until it has a definite answer."""

import asyncio
import math
import re
import socket
import struct
from collections.abc import AsyncGenerator
from random import uniform
from typing import Self, TypeVar
from urllib.parse import quote

import aiohttp
import msgspec
from aiohttp.http import HttpProcessingError
from yarl import URL

from airfare.model.ladder import Kbps
from airfare.model.status import Problem, RelayStatus, Session
from airfare.model.stream import Grant, Reply, Stream

ATTEMPT_S = 12.0  # a relay answers within 10 s
RETRY_S = 0.25
REPLY_STATUSES = (200, 404, 409, 410, 422)

Answer = TypeVar("Answer")


class ClientError(Exception):
    pass


class Unreachable(ClientError):
    """There was no definite answer. The request may or may not have taken effect."""


class Rejected(ClientError):
    """The relay found fault with the request, which changed nothing."""


class Client:
    """Talks to one relay, the home of its streams. It retries for `patience_s`, or for ever if that is None."""

    def __init__(self, url: str, token: str | None = None, patience_s: float | None = 30) -> None:
        self.url = (url if "://" in url else f"http://{url}").rstrip("/")
        self._patience_s = math.inf if patience_s is None else patience_s
        self._http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, socket_factory=_abrupt_socket),
            headers={"Authorization": f"Bearer {token.strip()}"} if token else None,
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._http.close()

    async def start(self, stream: Stream) -> Reply:
        body = msgspec.structs.asdict(stream)
        return await self._ask("PUT", _stream_path(body.pop("name")), Reply, body)

    async def cap(self, name: str, kbps: Kbps | None) -> Reply:
        if kbps is not None and not math.isfinite(kbps):  # JSON would make it null, which lifts the cap
            raise Rejected("kbps: expected a finite number")
        return await self._ask("PUT", f"{_stream_path(name)}/cap", Reply, {"kbps": kbps})

    async def stop(self, name: str) -> Reply:
        return await self._ask("DELETE", _stream_path(name), Reply)

    async def why(self, name: str) -> Reply:
        return await self._ask("GET", f"{_stream_path(name)}/why", Reply)

    async def sessions(self) -> list[Session]:
        return await self._ask("GET", "/v1/streams", list[Session])

    async def status(self) -> RelayStatus:
        return await self._ask("GET", "/v1/status", RelayStatus)

    async def events(self, name: str) -> AsyncGenerator[Grant | float, None]:
        """One connection's grants, the first under a fresh version. Prefer a `Sender`.

        A number is a sign of life, as of that many seconds ago.
        """
        try:
            async with self._http.get(self._at(f"{_stream_path(name)}/grants")) as response:
                if response.status == 404:
                    raise Rejected(f"{self.url} has no stream {name!r}")
                if response.status != 200:
                    raise self._failure(response.status, await response.read())
                async for line in response.content:
                    if line.startswith(b"data:"):
                        yield msgspec.json.decode(line.removeprefix(b"data:"), type=Grant)
                    elif line.startswith(b":"):
                        yield float(age[1]) if (age := re.fullmatch(rb": (\d+\.\d+)\s*", line)) else 0.0
        except (aiohttp.ClientError, HttpProcessingError, OSError, ValueError) as error:
            raise Unreachable(f"no answer from {self.url}: {error}") from error

    async def _ask(self, method: str, path: str, shape: type[Answer], body: object = None) -> Answer:
        loop = asyncio.get_running_loop()
        give_up_at = loop.time() + self._patience_s
        while True:
            try:
                return await self._try(method, path, shape, body)
            except Unreachable:
                if loop.time() >= give_up_at:
                    raise
            await pause()

    async def _try(self, method: str, path: str, shape: type[Answer], body: object) -> Answer:
        data = None if body is None else msgspec.json.encode(body)
        try:
            async with asyncio.timeout(ATTEMPT_S), self._http.request(method, self._at(path), data=data) as response:
                answer = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise Unreachable(f"no answer from {self.url}: {str(error) or 'it timed out'}") from error
        if response.status not in REPLY_STATUSES:
            raise self._failure(response.status, answer)
        try:
            return msgspec.json.decode(answer, type=shape)
        except msgspec.DecodeError as error:
            raise Rejected(f"{self.url} does not answer as a relay would") from error

    def _at(self, path: str) -> URL:
        try:
            return URL(self.url + path, encoded=True)
        except ValueError as error:
            raise Rejected(f"{self.url} is not a URL") from error

    def _failure(self, status: int, answer: bytes) -> ClientError:
        if status >= 500:
            return Unreachable(f"{self.url} cannot answer yet: it may be catching up, or unable to save")
        try:
            problem = msgspec.json.decode(answer, type=Problem)
        except msgspec.DecodeError:
            return Rejected(f"{self.url} answered HTTP {status}")
        return Rejected(f"{problem.field}: {problem.error}")


async def pause() -> None:
    """Between two tries; jittered, so that the senders of a restarted relay do not come back as one."""
    await asyncio.sleep(RETRY_S * uniform(0.5, 1.5))


def _abrupt_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """Closing it drops what is unsent, or TCP could deliver an attempt that was given up after a later request."""
    tcp = socket.socket(*address[:3])
    tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    return tcp


def _stream_path(name: str) -> str:
    return f"/v1/streams/{quote(name, safe='')}"
