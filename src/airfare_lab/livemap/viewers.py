"""Viewers that are started by hand. The launcher is their sender, so they outlive the page and its server."""

import asyncio
import itertools
import random
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress

from aiohttp import web
from msgspec import Struct
from msgspec.structs import replace

from airfare.client import Client, ClientError, Sender
from airfare.daemon.api import json_response
from airfare.daemon.parameters import BadRequest, read_body
from airfare.model.ladder import Ladder
from airfare.model.stream import Result, Stream
from airfare.model.words import reply_words
from airfare.radio.routes import address_behind
from airfare_lab import record
from airfare_lab.emulator import Mesh
from airfare_lab.livemap.places import Places
from airfare_lab.scenario import Scenario, Start

PLAIN_LADDER: Ladder = ((500, 55), (1000, 70), (2000, 82), (4000, 91), (8000, 96))
PATIENCE_S = 3


class NewViewer(Struct, forbid_unknown_fields=True):
    to: str | None = None


class StreamName(Struct, forbid_unknown_fields=True):
    home: str
    name: str


class Viewers:
    def __init__(self, mesh: Mesh, places: Places) -> None:
        self._mesh, self._places = mesh, places
        self._numbers = itertools.count(1)
        self._following: set[asyncio.Task[None]] = set()

    async def start(self, request: web.Request) -> web.Response:
        to = (await read_body(request, NewViewer)).to or self._places.anywhere()
        if to not in self._mesh.relays:
            raise BadRequest(f"there is no relay {to!r}", "to")
        home, ladder = (
            self._places.home_for(to),
            random.choice([*self._mesh.scenario.ladders.values()] or [PLAIN_LADDER]),
        )
        stream = Stream(f"viewer-{next(self._numbers)}", address_behind(to), ladder, time.time())
        async with self._client(home) as client:
            try:
                reply = await client.start(stream)
            except ClientError as error:
                raise BadRequest(f"its sender's relay, {home}, does not answer", "to", 502) from error
        if admitted := reply.result is Result.OK:
            task = asyncio.create_task(self._follow(home, stream.name))
            self._following.add(task)
            task.add_done_callback(self._following.discard)
        words = reply_words(stream.name, reply)
        return json_response({"home": home, "name": stream.name, "admitted": admitted, "words": words})

    async def stop(self, request: web.Request) -> web.Response:
        """Stops any stream, whoever started it."""
        stream = await read_body(request, StreamName)
        if stream.home not in self._mesh.relays:
            raise BadRequest(f"there is no relay {stream.home!r}", "home")
        async with self._client(stream.home) as client:
            try:
                return json_response(await client.stop(stream.name))
            except ClientError as error:
                raise BadRequest(str(error), "home", 502) from error

    async def close(self, _: web.Application) -> None:
        for task in self._following:
            task.cancel()
        await asyncio.gather(*self._following, return_exceptions=True)

    async def _follow(self, home: str, name: str) -> None:
        async with self._client(home) as client, Sender(client, name) as sender:
            sender.follow()
            with suppress(ClientError):
                async for _ in sender:
                    pass

    def _client(self, home: str) -> Client:
        return Client(self._mesh.url(home), self._mesh.token, PATIENCE_S)


def without_viewers(lines: Iterable[record.Line], scenario: Scenario) -> Iterator[record.Line]:
    """A home lists the map's viewers too, and an audit would take them for streams that nobody started."""
    own = {event.stream for event in scenario.events if isinstance(event, Start)}
    for line in lines:
        if isinstance(line, record.Listing):
            line = replace(line, streams={name: cap for name, cap in line.streams.items() if name in own})
        yield line
