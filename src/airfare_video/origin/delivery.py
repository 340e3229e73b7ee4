"""Sends an answer to a viewer at the pace of its grant.

In an outage the answer is held, with its headers sent. Most players give up for good on an error or a cut download,
and all of them wait for a server that has only gone quiet.
"""

import asyncio
import gzip
import logging
import math
import socket
import struct
from http import HTTPStatus

import msgspec
from aiohttp import web

from airfare.model.ladder import Kbps
from airfare.model.stream import Cause, Why
from airfare_video.errors import VideoError
from airfare_video.manifests import mp4
from airfare_video.manifests.title import suffix_of
from airfare_video.origin import cmcd
from airfare_video.origin.asking import Ask
from airfare_video.sources.source import MANIFEST_TYPES, MEDIA_TYPES, Body
from airfare_video.viewers.audience import TooMany
from airfare_video.viewers.booking import Status
from airfare_video.viewers.viewer import HOLD_S, NoVideo, Viewer

log = logging.getLogger(__name__)

UNSENT_BYTES = 16_384
"""The most that waits for a slow reader, so that it cannot save up a burst."""
UNREAD_S = HOLD_S
"""A reader that takes nothing for this long loses its connection. A broken path looks the same, so it is long."""
TCP_INFO_RTT = struct.Struct("68xI")
"""Where Linux's `tcp_info` has the smoothed round trip, in microseconds."""

SENTENCES = {
    Status.STARTING: "Asking the mesh for room for your video.",
    Status.STALLED: "The path to you is broken. The video goes on by itself when it is mended.",
    Status.PREEMPTED: "There is too little air for everyone just now. The video goes on by itself when there is room.",
    Status.UNMANAGED: "The mesh does not manage the path to you yet, so your video comes at a fixed rate.",
    Status.REFUSED: "The mesh cannot take another video to you just now.",
    Status.STOPPED: "Your video was stopped.",
}
NO_PATH = "The mesh has no working path to you just now."
LOW_PICTURE = "The picture is lower than it could be, because the air on the way to you is shared or weak just now."


class Report(msgspec.Struct, frozen=True):
    """How a viewer's stream is doing."""

    state: Status
    message: str  # for the viewer; empty when all is well
    kbps: Kbps = 0
    cause: Cause | None = None

    @classmethod
    def of(cls, viewer: Viewer) -> "Report":
        message = SENTENCES.get(viewer.status, "")
        if viewer.status is Status.ACTIVE and viewer.kbps < viewer.title.ladder[-1][0]:
            message = LOW_PICTURE
        if viewer.status is Status.REFUSED and viewer.cause and viewer.cause.why is Why.UNREACHABLE:
            message = NO_PATH
        return cls(viewer.status, message, viewer.kbps, viewer.cause)


def turn_away(viewer: Viewer) -> web.Response:
    return web.Response(
        status=HTTPStatus.GONE if viewer.status is Status.STOPPED else HTTPStatus.SERVICE_UNAVAILABLE,
        headers=_about(viewer) | {"Retry-After": str(max(1, math.ceil(viewer.retry_after_s)))},
        body=msgspec.json.encode(Report.of(viewer)),
        content_type="application/json",
    )


async def send_manifest(ask: Ask, viewer: Viewer, text: bytes) -> web.StreamResponse:
    if "gzip" in ask.request.headers.get("Accept-Encoding", ""):
        packed = await asyncio.to_thread(gzip.compress, text, 3)
        return await _send_early(ask, viewer, Body.of(packed), {"Content-Encoding": "gzip"})
    return await _send_early(ask, viewer, Body.of(text), {})


async def send_file(ask: Ask, viewer: Viewer, body: Body) -> web.StreamResponse:
    small = body.size is not None and body.size <= mp4.MAX_INIT_BYTES
    if small and mp4.is_initialization(await body.peek(mp4.MAX_INIT_BYTES)):
        return await _send_early(ask, viewer, body, {})
    return await send_media(ask, viewer, body, {})


async def send_media(ask: Ask, viewer: Viewer, body: Body, headers: dict[str, str]) -> web.StreamResponse:
    await viewer.admitted()
    async with Answer(ask, viewer, body.size, headers | _range_of(body)) as answer:
        await answer.pour(body)
    return answer.response


async def _send_early(ask: Ask, viewer: Viewer, body: Body, headers: dict[str, str]) -> web.StreamResponse:
    """For what holds no media. A little of it needs no grant, so a player gets ready while its start is decided."""
    size = body.size or 0
    if viewer.retry_after_s > 0:
        raise NoVideo(viewer)
    if not viewer.allowance.spend(size):
        return await send_media(ask, viewer, body, headers)
    viewer.pacer.charge(size)
    async with Answer(ask, viewer, size, headers | _range_of(body)) as answer:
        if ask.request.method != "HEAD":
            await answer.response.write(await body.whole(size))
    return answer.response


class Answer:
    """Entering it sends the headers. After that, trouble can be told only by cutting the connection."""

    def __init__(self, ask: Ask, viewer: Viewer, size: int | None, headers: dict[str, str]) -> None:
        media_type = (MEDIA_TYPES | MANIFEST_TYPES).get(suffix_of(ask.ref), "application/octet-stream")
        self.response = web.StreamResponse(
            status=HTTPStatus.PARTIAL_CONTENT if "Content-Range" in headers else HTTPStatus.OK,
            headers={"Content-Type": media_type, "Accept-Ranges": "bytes", **_about(viewer), **headers},
        )
        self.response.content_length = size
        self._request = ask.request
        self._viewer = viewer

    async def __aenter__(self) -> "Answer":
        if transport := self._request.transport:
            tcp = transport.get_extra_info("socket")
            tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, UNSENT_BYTES)
            tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * UNREAD_S))
            self._viewer.pacer.round_trip_s = _round_trip_s(tcp)
            transport.set_write_buffer_limits(UNSENT_BYTES)
        await self.response.prepare(self._request)
        return self

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> bool:
        if error and self._request.transport:
            log.debug("%s was cut: %r", self._request.path, error)
            self._request.transport.abort()
        return isinstance(error, OSError | VideoError | NoVideo | TooMany)

    async def pour(self, body: Body) -> None:
        if self._request.method == "HEAD":
            return
        left = math.inf if body.size is None else body.size
        while left and (ready := await body.ready()):
            chunk = body.take(await self._viewer.take(int(min(ready, left))))
            await self.response.write(chunk)
            left -= len(chunk)
        if 0 < left < math.inf:
            raise VideoError("the file has ended early")


def _round_trip_s(tcp: socket.socket) -> float:
    """As the kernel has measured it on this connection."""
    info = tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_RTT.size)
    return float(TCP_INFO_RTT.unpack(info)[0]) / 1e6


def _about(viewer: Viewer) -> dict[str, str]:
    headers = cmcd.advice(viewer.title.media_kbps[viewer.rendition]) | {"Airfare-State": viewer.status.value}
    return headers | ({"Airfare-Stream": viewer.stream_name} if viewer.stream_name else {})


def _range_of(body: Body) -> dict[str, str]:
    return {name: body.headers[name] for name in ["Content-Range"] if name in body.headers}
