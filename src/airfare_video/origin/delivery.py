"""Sends an answer to a viewer at the pace of its grant.

In an outage the answer is held, with its headers sent. Most players give up for good on an error or a cut download,
and all of them wait for a server that has only gone quiet.
"""

import gzip
import logging
import math
import socket
from functools import partial
from http import HTTPStatus

import msgspec
from aiohttp import web

from airfare.model.ladder import Kbps
from airfare.model.stream import Cause, Why
from airfare_video.errors import TooMany, VideoError
from airfare_video.manifests import mp4
from airfare_video.manifests.title import suffix_of
from airfare_video.origin.asking import Ask
from airfare_video.sources.source import MANIFEST_TYPES, MEDIA_TYPES, Body
from airfare_video.tasks import in_thread
from airfare_video.viewers.booking import Status
from airfare_video.viewers.household import HOLD_S, Household, NoVideo
from airfare_video.viewers.reservation import RETRY_AFTER_S
from airfare_video.viewers.viewer import Viewer

log = logging.getLogger(__name__)

UNSENT_BYTES = 16_384
"""The most that waits for a slow reader, so that it cannot save up a burst."""
UNREAD_S = HOLD_S
"""A reader that takes nothing for this long loses its connection. A broken path looks the same, so it is long."""
EARLY_BYTES = 256_000
"""A manifest that is larger is paced as media is."""
BURST_GAIN = 1.3
"""How much faster than the grant packets may leave, while the pacer makes up for idle time."""
SO_MAX_PACING_RATE, UNLIMITED = 47, -1  # Linux's

SENTENCES = {
    Status.STARTING: "Asking the mesh for room for your video.",
    Status.STALLED: "The path to you is broken. The video goes on by itself when it is mended.",
    Status.PREEMPTED: "There is too little air for everyone just now. The video goes on by itself when there is room.",
    Status.UNMANAGED: "The mesh cannot manage the path to you, so no bandwidth is reserved for your video.",
    Status.REFUSED: "The mesh cannot take another video to you just now.",
    Status.STOPPED: "Your video was stopped.",
}
NO_PATH = "The mesh has no working path to you just now."
NO_RELAY = "The video's server cannot reach its own relay just now. If that lasts, tell the mesh's operator."
OTHER_SCREENS = "Other screens in your home use all the air that it has just now. The video goes on when there is room."
LOW_PICTURE = "The picture is lower than it could be, because the mesh gives you a lower bitrate just now."


class Report(msgspec.Struct, frozen=True):
    """How a viewer's stream is doing."""

    state: Status
    message: str  # for the viewer; empty when all is well
    kbps: Kbps = 0
    cause: Cause | None = None
    not_steered: str = ""  # why the origin could not choose the rendition, if it tried
    if_low: str = ""  # the message for a player that may borrow air, if it finds its picture under `best_height`
    best_height: int = 0  # in pixels; 0 if the manifest does not say

    @classmethod
    def of(cls, household: Household, viewer: Viewer) -> "Report":
        status, cause = household.status(viewer), household.reservation.cause
        if status is Status.REFUSED and (refusal := household.reservation.refusal):
            cause = refusal.cause
        message, if_low = SENTENCES.get(status, ""), ""
        if status is Status.ACTIVE and household.reservation.booking and not household.reservation.booking.cap:
            if_low = LOW_PICTURE if household.share(viewer) < viewer.top_kbps else ""
            message = "" if household.is_shaped else if_low
        if household.reservation.seating.is_seated or (status is Status.UNMANAGED and household.reservation.is_local):
            message = ""
        if status is Status.PREEMPTED and household.reservation.status is Status.ACTIVE:
            message = OTHER_SCREENS
        if status is Status.REFUSED and not (cause and cause.why in (Why.FULL, Why.BUSY, Why.TOO_MANY)):
            message = NO_PATH if cause else NO_RELAY
        if status in (Status.STARTING, Status.STALLED) and household.reservation.relay_is_in_trouble:
            message = NO_RELAY
        kbps = 0 if household.reservation.is_unlimited else round(household.share(viewer))
        best_height = max((each.size[1] for each in viewer.title.renditions if each.size), default=0)
        return cls(status, message, kbps, cause, viewer.obstacle, if_low, best_height)


def turn_away(ask: Ask, viewer: Viewer) -> web.Response:
    report, reservation = Report.of(ask.household, viewer), ask.household.reservation
    retry_after_s = RETRY_AFTER_S[Status.REFUSED] if reservation.refusal else reservation.retry_after_s
    return web.Response(
        status=HTTPStatus.GONE if report.state is Status.STOPPED else HTTPStatus.SERVICE_UNAVAILABLE,
        headers=_about(ask, viewer) | {"Retry-After": str(max(1, math.ceil(retry_after_s)))},
        body=msgspec.json.encode(report),
        content_type="application/json",
    )


async def send_page(ask: Ask, content: bytes, media_type: str) -> web.Response:
    """For what is no part of any stream. Raises TooMany once the household has had its allowance."""
    content, headers = await _compressed(ask, content)
    if not ask.household.allowance.spend(len(content)):
        raise TooMany("Your address has fetched too much in a short time.")
    return web.Response(body=content, content_type=media_type, headers=headers)


async def send_manifest(ask: Ask, viewer: Viewer, text: bytes) -> web.StreamResponse:
    text, headers = await _compressed(ask, text)
    return await _send_early(ask, viewer, Body.of(text), headers)


async def send_file(ask: Ask, viewer: Viewer, body: Body) -> web.StreamResponse:
    small = body.size is not None and body.size <= mp4.MAX_INIT_BYTES
    if small and mp4.is_initialization(await body.peek(mp4.MAX_INIT_BYTES)):
        return await _send_early(ask, viewer, body, {})
    return await send_media(ask, viewer, body, {})


async def send_media(ask: Ask, viewer: Viewer, body: Body, headers: dict[str, str]) -> web.StreamResponse:
    await ask.household.admitted(viewer)
    async with Answer(ask, viewer, body.size, headers | _range_of(body)) as answer:
        await answer.pour(body)
    return answer.response


async def _send_early(ask: Ask, viewer: Viewer, body: Body, headers: dict[str, str]) -> web.StreamResponse:
    """For what holds no media. A little of it needs no grant, so a player gets ready while its start is decided."""
    size = body.size or 0
    if ask.household.reservation.retry_after_s > 0:
        raise NoVideo(viewer)
    if size > EARLY_BYTES or not ask.household.allowance.spend(size):
        return await send_media(ask, viewer, body, headers)
    ask.household.pacer.charge(size)
    async with Answer(ask, viewer, size, headers | _range_of(body)) as answer:
        if ask.request.method != "HEAD":
            await answer.response.write(await body.whole(size))
    return answer.response


async def _compressed(ask: Ask, content: bytes) -> tuple[bytes, dict[str, str]]:
    if "gzip" not in ask.request.headers.get("Accept-Encoding", ""):
        return content, {}
    return await in_thread(partial(gzip.compress, content, 3)), {"Content-Encoding": "gzip"}


class Answer:
    """Entering it sends the headers. After that, trouble can be told only by cutting the connection."""

    def __init__(self, ask: Ask, viewer: Viewer, size: int | None, headers: dict[str, str]) -> None:
        _check_preconditions(ask.request)
        media_type = (MEDIA_TYPES | MANIFEST_TYPES).get(suffix_of(ask.ref), "application/octet-stream")
        self.response = web.StreamResponse(
            status=HTTPStatus.PARTIAL_CONTENT if "Content-Range" in headers else HTTPStatus.OK,
            headers={"Content-Type": media_type, "Accept-Ranges": "bytes", **_about(ask, viewer), **headers},
        )
        self.response.content_length = size
        self._request, self._begun = ask.request, False
        self._household, self._viewer = ask.household, viewer
        self._limited_for_kbps: float | None = None

    async def __aenter__(self) -> "Answer":
        if transport := self._request.transport:
            tcp = transport.get_extra_info("socket")
            tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, UNSENT_BYTES)
            tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * UNREAD_S))
            transport.set_write_buffer_limits(UNSENT_BYTES)
        await self.response.prepare(self._request)
        return self

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> bool:
        if error and self._request.transport:
            log.debug("%s was cut: %r", self._request.path, error)
            self._request.transport.abort()
        return isinstance(error, OSError | VideoError | NoVideo)

    async def pour(self, body: Body) -> int:
        """Gives the number of bytes that it has sent."""
        sent, size = 0, math.inf if body.size is None else body.size
        while self._request.method != "HEAD" and sent < size:
            with self._viewer.holding():  # It has not left while it waits for the source.
                ready = int(min(await body.ready(), size - sent))
            if not ready:
                if body.size is None:
                    break
                raise VideoError("the file has ended early")
            # The first byte needs no grant. Until it comes a browser hides the headers, and hls.js soon gives up.
            chunk = body.take(await self._household.take(self._viewer, ready) if self._begun else 1)
            self._limit_bursts()
            await self.response.write(chunk)
            sent, self._begun = sent + len(chunk), True
        return sent

    def _limit_bursts(self) -> None:
        """Otherwise TCP sends the pacer's credit at several times the grant, which overflows the path's queue."""
        kbps = 0 if self._household.is_shaped else self._household.pacer.kbps
        if kbps != self._limited_for_kbps and (tcp := self._request.get_extra_info("socket")):
            tcp.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, round(BURST_GAIN * 125 * kbps) or UNLIMITED)
            self._limited_for_kbps = kbps


def _check_preconditions(request: web.Request) -> None:
    """The file exists, and the origin gives out no validators, so only `*` matches (RFC 9110, section 13.1)."""
    if request.headers.get("If-Match", "*") != "*":
        raise web.HTTPPreconditionFailed
    if request.headers.get("If-None-Match") == "*":
        raise web.HTTPNotModified


def _about(ask: Ask, viewer: Viewer) -> dict[str, str]:
    """A viewer who can borrow air is given no advice on its bitrate (CMSD, CTA-5006): its grant is only a floor."""
    household = ask.household
    headers = {"Airfare-State": household.status(viewer).value}
    if not (household.is_shaped or household.reservation.is_unlimited):  # dash.js ignores an entry that has no name.
        headers["CMSD-Dynamic"] = f'"airfare";mb={viewer.bid.media_kbps[household.rendition(viewer)]}'
    if booking := household.reservation.booking:
        headers["Airfare-Stream"] = booking.name
    return headers


def _range_of(body: Body) -> dict[str, str]:
    return {name: body.headers[name] for name in ["Content-Range"] if name in body.headers}
