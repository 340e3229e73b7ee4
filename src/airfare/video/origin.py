"""Serves DASH as a sender: each viewer gets a stream, a suggested bitrate, and no more bytes than its grant."""

import asyncio
import logging
import math
import os
import socket
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime
from http import HTTPStatus
from ipaddress import IPv4Network, IPv6Network, ip_address
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
from aiohttp import web

from airfare.client import Client
from airfare.model.stream import Name
from airfare.video import cmcd
from airfare.video.errors import VideoError
from airfare.video.library import MEDIA_TYPES, Library
from airfare.video.title import read_title
from airfare.video.viewer import Outage, Terms, Viewer

log = logging.getLogger(__name__)

MAX_VIEWERS = 2000
MAX_VIEWERS_AN_ADDRESS = 16
"""A household has a few screens. One that invents session ids must not collect streams without end."""
UNSENT_BYTES = 16_384
"""The most that waits for a slow reader, so that it cannot save up a burst."""
UNREAD_MS = 30_000
"""A reader that takes nothing for this long loses its connection, or it would hold a file open for ever."""
GOODBYE_S = 5.0
"""How long an origin that is closing waits for its streams to stop."""

ANSWERS = {
    Outage.REFUSED: (HTTPStatus.SERVICE_UNAVAILABLE, "The mesh cannot take another stream to you just now."),
    Outage.PREEMPTED: (HTTPStatus.CONFLICT, "Your stream was preempted: the air that it needs is gone."),
    Outage.STALLED: (HTTPStatus.GATEWAY_TIMEOUT, "Your stream is stalled: its path is broken. It resumes by itself."),
    Outage.STOPPED: (HTTPStatus.GONE, "Your stream was stopped."),
}
OPEN_TO_PAGES = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Allow-Headers": "*",
    "Access-Control-Expose-Headers": "*",
    "Access-Control-Max-Age": "3600",
    "Timing-Allow-Origin": "*",
    "Cache-Control": "no-store",
}


@dataclass(frozen=True)
class Audience:
    """How to tell where a viewer is."""

    subnets: Mapping[IPv4Network | IPv6Network, str] = field(default_factory=dict)
    any_relay: bool = False  # viewers may name their relay, in the address `/to/RELAY/...`

    def destination(self, address: str) -> str:
        """The relay of the narrowest subnet; or else the address itself, which is how a real mesh names places."""
        subnets = [subnet for subnet in self.subnets if ip_address(address) in subnet]
        return self.subnets[max(subnets, key=lambda subnet: subnet.prefixlen)] if subnets else address


class Seat(NamedTuple):
    address: str
    sid: str
    to: str
    manifest: Path


class Origin:
    def __init__(self, library: Library, client: Client, audience: Audience, terms: Terms) -> None:
        self._library = library
        self._client = client
        self._audience = audience
        self._terms = terms
        self._viewers: dict[Seat, Viewer] = {}
        self._running: dict[asyncio.Task[None], Viewer] = {}

    def app(self) -> web.Application:
        app = web.Application()
        app.router.add_get("/time", _time)
        for path in ["/to/{relay}/{file:.+}"] * self._audience.any_relay + ["/{file:.+}"]:
            app.add_routes([web.get(path, self._serve), web.post(path, self._leave), web.options(path, _allow)])
        app.on_response_prepare.append(_open_to_pages)
        app.on_shutdown.append(self._dismiss)
        app.cleanup_ctx.append(self._stops)
        return app

    async def _serve(self, request: web.Request) -> web.StreamResponse:
        path, seat = self._locate(request)
        viewer = self._viewer(seat)
        if not await viewer.admitted():
            return _explain(viewer)
        try:
            file = path.open("rb")
        except OSError:
            raise web.HTTPNotFound from None
        with file:
            response = _response(request, file, MEDIA_TYPES[path.suffix])
            response.headers.update(cmcd.advice(viewer.title.max_bitrate(viewer.kbps)))
            response.headers["Airfare-Stream"] = viewer.stream.name
            await _deliver(request, response, file, viewer)
        return response

    async def _leave(self, request: web.Request) -> web.Response:
        """A page may say goodbye, with `sendBeacon` to the manifest's address, and so free the air at once."""
        if viewer := self._viewers.get(self._locate(request)[1]):
            viewer.leave()
        return web.Response(status=HTTPStatus.NO_CONTENT)

    def _locate(self, request: web.Request) -> tuple[Path, Seat]:
        path = self._library.find(request.match_info["file"])
        manifest = path and self._library.manifest_of(path)
        if not path or not manifest:
            raise web.HTTPNotFound
        address = request.remote or ""
        try:
            to = msgspec.convert(request.match_info.get("relay") or self._audience.destination(address), Name)
        except (ValueError, msgspec.ValidationError):
            raise web.HTTPBadRequest(text="That is not the name of a relay.") from None
        return path, Seat(address, cmcd.session_id(request.query, request.headers), to, manifest)

    def _viewer(self, seat: Seat) -> Viewer:
        if (viewer := self._viewers.get(seat)) and not viewer.over:
            return viewer
        self._viewers = {seat: viewer for seat, viewer in self._viewers.items() if not viewer.over}
        neighbours = sum(other.address == seat.address for other in self._viewers)
        if neighbours >= MAX_VIEWERS_AN_ADDRESS or max(len(self._viewers), len(self._running)) >= MAX_VIEWERS:
            raise web.HTTPTooManyRequests(headers={"Retry-After": "15"}, text="Too many viewers.")
        try:
            viewer = self._viewers[seat] = Viewer(read_title(seat.manifest), seat.to, self._terms)
        except VideoError as error:
            log.error("%s", error)
            raise web.HTTPInternalServerError(text="This video's manifest or ladder is damaged.") from None
        log.info("%s to %s: %s asks for %s", viewer.stream.name, seat.to, seat.address, seat.manifest)
        task = asyncio.create_task(viewer.run(self._client))
        self._running[task] = viewer
        task.add_done_callback(self._running.pop)
        return viewer

    async def _dismiss(self, app: web.Application) -> None:
        for viewer in self._running.values():
            viewer.leave()

    async def _stops(self, app: web.Application) -> AsyncIterator[None]:
        yield
        if self._running:
            _, late = await asyncio.wait(self._running, timeout=GOODBYE_S)
            for task in late:
                task.cancel()
            await asyncio.gather(*late, return_exceptions=True)


def _explain(viewer: Viewer) -> web.Response:
    status, message = ANSWERS[viewer.outage]
    return web.Response(
        status=status,
        headers={"Retry-After": str(max(1, math.ceil(viewer.retry_after_s))), "Airfare-Stream": viewer.stream.name},
        body=msgspec.json.encode({"state": viewer.outage, "message": message, "cause": viewer.cause}),
        content_type="application/json",
    )


def _response(request: web.Request, file: BinaryIO, media_type: str) -> web.StreamResponse:
    """Leaves the file at the first byte that was asked for."""
    size = os.fstat(file.fileno()).st_size
    response = web.StreamResponse(headers={"Content-Type": media_type, "Accept-Ranges": "bytes"})
    response.content_length = size
    if "Range" in request.headers:
        try:
            span = range(size)[request.http_range]
        except ValueError:
            span = range(0)
        if not span:
            raise web.HTTPRequestRangeNotSatisfiable(headers={"Content-Range": f"bytes */{size}"})
        response.set_status(HTTPStatus.PARTIAL_CONTENT)
        response.headers["Content-Range"] = f"bytes {span[0]}-{span[-1]}/{size}"
        response.content_length = len(span)
        file.seek(span[0])
    return response


async def _deliver(request: web.Request, response: web.StreamResponse, file: BinaryIO, viewer: Viewer) -> None:
    """If the stream ends half way, so does the connection, and the player's next request is told why."""
    left = 0 if request.method == "HEAD" else response.content_length or 0
    if not (transport := request.transport):
        return
    try:
        tcp = transport.get_extra_info("socket")
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, UNSENT_BYTES)
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNREAD_MS)
        transport.set_write_buffer_limits(UNSENT_BYTES)
        await response.prepare(request)
        while left and await viewer.admitted():
            if allowed := await viewer.pacer.take(left):
                if not (chunk := file.read(allowed)):
                    break
                await response.write(chunk)
                left -= len(chunk)
    except OSError as error:
        log.debug("%s: %s", viewer.stream.name, error)
    if left:
        transport.abort()


async def _time(request: web.Request) -> web.Response:
    """For the `UTCTiming` of live manifests: the players' default clock is on the internet."""
    return web.Response(text=datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z"))


async def _allow(request: web.Request) -> web.Response:
    return web.Response(status=HTTPStatus.NO_CONTENT)


async def _open_to_pages(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(OPEN_TO_PAGES)
