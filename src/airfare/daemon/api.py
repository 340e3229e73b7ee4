"""The HTTP API. docs/api.md describes it."""

import hmac
import re
import socket
import time
from typing import Annotated, TypeVar

import msgspec
from aiohttp import web
from msgspec import Meta, Struct
from prometheus_client import CONTENT_TYPE_LATEST

from airfare.daemon.config import is_loopback
from airfare.daemon.metrics import render_metrics
from airfare.daemon.openapi import Route, document
from airfare.daemon.server import Handler
from airfare.daemon.shell import BUSY, MAX_FOLLOWERS, Shell
from airfare.model.ladder import MAX_KBPS, Ladder, check_ladder
from airfare.model.status import Problem, RelayStatus, Session
from airfare.model.stream import Cap, Explain, Grant, Name, Refresh, Reply, Result, Start, Stop, Stream

MAX_BODY_BYTES = 16_384
VANISHED_MS = 10_000  # a follower that acknowledges nothing for this long; by itself, TCP would wait 15 minutes
STATUS = {
    Result.OK: 200,
    Result.UNKNOWN: 404,
    Result.REFUSED: 409,
    Result.CONFLICT: 409,
    Result.GONE: 410,
    Result.INVALID: 422,
    Result.UNAVAILABLE: 503,
}
SHELL = web.AppKey("shell", Shell)

Body = TypeVar("Body")


class StartBody(Struct, forbid_unknown_fields=True):
    to: Name
    ladder: Annotated[Ladder, Meta(description="[total kbps, quality] for each layer, base first, both rising")]
    priority: Annotated[int, Meta(description="higher is kept longer")] = 0
    weight: Annotated[float, Meta(description="scales the stream's utility")] = 1.0
    asked_at: Annotated[float | None, Meta(description="Unix time of the first ask; by default, now")] = None
    port: Annotated[int | None, Meta(description="at the destination; lets relays pick out its packets")] = None


class CapBody(Struct, forbid_unknown_fields=True):
    kbps: Annotated[float, Meta(gt=0, le=MAX_KBPS)] | Annotated[int, Meta(gt=0, le=MAX_KBPS)] | None


class BadRequest(Exception):
    def __init__(self, error: str, field: str, status: int = 400) -> None:
        self.problem, self.status = Problem(error, field), status

    @classmethod
    def naming_the_field(cls, error: Exception) -> "BadRequest":
        field = re.search(r"`\$\.(\w+)|field `([^`]*)`", str(error))
        return cls(str(error).replace("`$.", "`"), field[1] or field[2] if field else "body")


async def start(request: web.Request) -> web.Response:
    """Start a stream. Repeating the request is harmless."""
    name, body = _name(request), await read_body(request, StartBody)
    try:
        check_ladder(body.ladder)
    except ValueError as error:
        raise BadRequest(str(error), "ladder") from error
    asked_at = time.time() if body.asked_at is None else body.asked_at
    try:
        stream = msgspec.convert(msgspec.structs.asdict(body) | {"name": name, "asked_at": asked_at}, Stream)
    except msgspec.ValidationError as error:
        raise BadRequest.naming_the_field(error) from error
    shell = request.app[SHELL]
    reply = await shell.ask(Start(stream))
    return _reply(msgspec.structs.replace(reply, doubted_s=shell.doubted_s(name)))


async def cap(request: web.Request) -> web.Response:
    """Cap a stream's rate, or lift its cap with null."""
    name, body = _name(request), await read_body(request, CapBody)
    reply = await request.app[SHELL].ask(Cap(name, body.kbps))
    if reply.result is Result.INVALID:
        problem = Problem("a cap is at least the base layer's rate", "kbps")
        return json_response(msgspec.to_builtins(reply) | msgspec.to_builtins(problem), STATUS[reply.result])
    return _reply(reply)


async def stop(request: web.Request) -> web.Response:
    """Stop a stream."""
    return _reply(await request.app[SHELL].ask(Stop(_name(request))))


async def why(request: web.Request) -> web.Response:
    """Ask a stream's path what limits it."""
    return _reply(await request.app[SHELL].ask(Explain(_name(request))))


async def follow(request: web.Request) -> web.StreamResponse:
    """Follow a stream's grants, as server-sent events: the present one under a fresh version, then each change."""
    shell, name = request.app[SHELL], _name(request)
    if shell.followers.count >= MAX_FOLLOWERS:
        return _reply(BUSY)
    with shell.follow(name) as mailbox:
        reply = await shell.ask(Refresh(name))
        if reply.grant is None or reply.result is Result.UNAVAILABLE:
            return _reply(reply)
        mailbox.wake(reply.grant)
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream", "Cache-Control": "no-store"})
        try:
            await response.prepare(request)
            if tcp := request.get_extra_info("socket"):
                tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, VANISHED_MS)
            while True:
                grant = await mailbox.next()
                await response.write(_events(grant, shell.doubted_s(name)))
                if grant and grant.state.final:
                    return response
        except OSError:
            return response


async def sessions(request: web.Request) -> web.Response:
    """List the streams whose home this is, with those that ended lately."""
    found = request.app[SHELL].relay.sessions()
    return _reply(Reply(Result.UNAVAILABLE)) if found is None else json_response(found)


async def session(request: web.Request) -> web.Response:
    """Show one stream."""
    relay = request.app[SHELL].relay
    if found := relay.session(_name(request)):
        return json_response(found)
    return _reply(Reply(Result.UNKNOWN if relay.ready else Result.UNAVAILABLE))


async def status(request: web.Request) -> web.Response:
    """Show the relay's neighbours, witnesses, busy links and their groups."""
    return json_response(request.app[SHELL].relay.status())


async def health(request: web.Request) -> web.Response:
    """200 once the relay has caught up, while its disk works; otherwise 503."""
    trouble = request.app[SHELL].trouble
    return _last(web.Response(text=f"{trouble or 'ok'}\n", status=503 if trouble else 200))


async def metrics(request: web.Request) -> web.Response:
    """Prometheus metrics."""
    return web.Response(body=render_metrics(request.app[SHELL]), headers={"Content-Type": CONTENT_TYPE_LATEST})


async def openapi(_: web.Request) -> web.Response:
    """This document."""
    return json_response(document(ROUTES))


STREAM = "/v1/streams/{name}"
ROUTES = (
    Route("PUT", STREAM, start, Reply, (400, 409, 410, 503), StartBody),
    Route("PUT", f"{STREAM}/cap", cap, Reply, (400, 404, 410, 422, 503), CapBody),
    Route("DELETE", STREAM, stop, Reply, (400, 404, 410, 503)),
    Route("GET", f"{STREAM}/why", why, Reply, (400, 404, 410, 503)),
    Route("GET", f"{STREAM}/grants", follow, Grant, (400, 404, 503), media_type="text/event-stream"),
    Route("GET", STREAM, session, Session, (400, 404, 503)),
    Route("GET", "/v1/streams", sessions, list[Session], (503,)),
    Route("GET", "/v1/status", status, RelayStatus),
    Route("GET", "/healthz", health, str, media_type="text/plain"),
    Route("GET", "/metrics", metrics, str, media_type="text/plain"),
    Route("GET", "/openapi.json", openapi, dict),
)


def api_app(shell: Shell, token: str | None) -> web.Application:
    @web.middleware
    async def admit(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path != "/healthz" or request.method != "GET":
            check_access(request, token)
        return await handler(request)

    app = web.Application(middlewares=[report_problems, admit], client_max_size=MAX_BODY_BYTES)
    app[SHELL] = shell
    for route in ROUTES:
        app.router.add_route(route.method, route.path.replace("{name}", "{name:[^/]+}"), route.handler)
    return app


@web.middleware
async def report_problems(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except BadRequest as bad:
        return _last(json_response(bad.problem, bad.status))


def check_access(request: web.Request, token: str | None) -> None:
    if token is not None:
        offered = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(offered, f"Bearer {token}".encode()):
            raise BadRequest("this relay needs its token, as `Authorization: Bearer TOKEN`", "Authorization", 401)
    # A web page can point a name of its own at loopback.
    elif not is_loopback(re.sub(r":\d+$", "", request.host).strip("[]")):
        raise BadRequest("without a token, this relay answers only to a loopback address", "Host", 403)


async def read_body(request: web.Request, shape: type[Body]) -> Body:
    try:
        return msgspec.json.decode(await request.read(), type=shape)
    except web.HTTPRequestEntityTooLarge as error:
        raise BadRequest(f"a body is at most {MAX_BODY_BYTES} bytes", "body", 413) from error
    except web.RequestPayloadError as error:
        raise BadRequest("the body is cut short or badly encoded", "body") from error
    except (ValueError, RecursionError) as error:
        raise BadRequest.naming_the_field(error) from error


def json_response(value: object, status: int = 200) -> web.Response:
    headers = {503: {"Retry-After": "1"}, 401: {"WWW-Authenticate": "Bearer"}}.get(status)
    body = msgspec.json.encode(value) + b"\n"
    return web.Response(body=body, status=status, headers=headers, content_type="application/json")


def _events(grant: Grant | None, doubted_s: float) -> bytes:
    """A grant is a sign of life too, so it needs another only to say that its path is in doubt."""
    event = b"data: %b\n\n" % msgspec.json.encode(grant) if grant else b""
    return event + b": %.3f\n\n" % doubted_s if doubted_s else event or b":\n\n"


def _last(response: web.Response) -> web.Response:
    """Whoever gets this answer may be a stranger, and so does not keep the connection."""
    response.force_close()
    return response


def _reply(reply: Reply) -> web.Response:
    return json_response(reply, STATUS[reply.result])


def _name(request: web.Request) -> str:
    try:
        name: str = msgspec.convert(request.match_info["name"], Name)
    except ValueError as error:
        raise BadRequest("a name is 1 to 64 printable ASCII characters, with no space at either end", "name") from error
    return name
