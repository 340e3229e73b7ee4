"""Reads the parts of a request to the API. Bad input raises `BadRequest`, which names the field."""

import asyncio
import re
import socket
from contextlib import suppress
from ipaddress import ip_address
from typing import Annotated, Any, TypeVar

import msgspec
from aiohttp import web
from msgspec import Meta

from airfare.model.status import Problem
from airfare.model.stream import NEW_NUMBER, Count, Name, Receipt, Version

MAX_BODY_BYTES = 16_384
BODY_S = 10.0  # for the rest of a body to arrive
MAX_UNFINISHED = 1024  # bodies, which take up to 36 kB each
UNFINISHED = web.AppKey("unfinished", asyncio.Semaphore)

Body = TypeVar("Body")
Waited = Annotated[float, Meta(ge=0, le=1e9)]
UnixTime = Annotated[float, Meta(ge=-1e12, le=1e12)]


class _Parameters(msgspec.Struct):
    """msgspec keeps what it has worked out about a struct. It would analyse a bare type again for each request."""

    name: Name = "?"
    version: Version | None = None
    asker: Count | None = None
    waited_s: Waited = 0
    clock: UnixTime | None = None
    receipt: Receipt | None = None
    since: UnixTime | None = None
    until: UnixTime | None = None
    count: Annotated[int, Meta(ge=1, le=100)] | None = None


def _convert(value: object, parameter: str) -> Any:
    is_text = parameter in ("name", "receipt")
    return getattr(msgspec.convert({parameter: value}, _Parameters, strict=is_text), parameter)


class BadRequest(Exception):
    def __init__(self, error: str, field: str, status: int = 400) -> None:
        super().__init__(error)
        self.problem, self.status = Problem(error, field), status

    @classmethod
    def naming_the_field(cls, error: Exception) -> "BadRequest":
        field = re.search(r"`\$\.(\w+)|field `([^`]*)`", str(error))
        return cls(str(error).replace("`$.", "`"), field[1] or field[2] if field else "body")


class Unfinished(Exception):
    """A body is too slow, or too many others are. Its sender should ask again."""


async def read_body(request: web.Request, shape: type[Body], most_bytes: int = MAX_BODY_BYTES) -> Body:
    if most_bytes != MAX_BODY_BYTES:
        request = request.clone(client_max_size=most_bytes)
    try:
        return msgspec.json.decode(await _whole_body(request), type=shape)
    except web.HTTPRequestEntityTooLarge as error:
        raise BadRequest(f"a body is at most {most_bytes} bytes", "body", 413) from error
    except web.RequestPayloadError as error:
        raise BadRequest("the body is cut short or badly encoded", "body") from error
    except (ValueError, RecursionError) as error:
        raise BadRequest.naming_the_field(error) from error


async def _whole_body(request: web.Request) -> bytes:
    if request.content.is_eof() or UNFINISHED not in request.app:
        return await request.read()
    if request.app[UNFINISHED].locked():
        raise Unfinished
    try:
        async with request.app[UNFINISHED], asyncio.timeout(BODY_S):
            return await request.read()
    except TimeoutError as error:
        raise Unfinished from error


def name_of(request: web.Request) -> str:
    try:
        name: str = _convert(request.match_info["name"], "name")
    except ValueError as error:
        raise BadRequest("a name is 1 to 64 printable ASCII characters, with no space at either end", "name") from error
    return name


def version_of(request: web.Request, field: str) -> Version | None:
    if field not in request.query:
        return None
    try:
        version: Version = _convert(request.query[field].split(","), "version")
    except ValueError as error:
        raise BadRequest(f"a {field} is two whole numbers, as in ?{field}=3,41", field) from error
    return version


def number_of(request: web.Request) -> Version | None:
    return NEW_NUMBER if request.query.get("number") == "new" else version_of(request, "number")


def asker_of(request: web.Request) -> int | None:
    try:
        asker: int | None = _convert(request.query.get("asker"), "asker")
    except ValueError as error:
        raise BadRequest("an asker is a whole number, as in ?asker=8120553", "asker") from error
    return asker


def query_of(request: web.Request, field: str) -> Any:
    """Returns None if the query does not have it."""
    try:
        return _convert(request.query.get(field), field)
    except ValueError as error:
        raise BadRequest.naming_the_field(error) from error


def source_of(request: web.Request) -> dict[str, str]:
    if "source" not in request.query:
        return {}
    try:
        address = ip_address(request.query["source"])
    except ValueError as error:
        raise BadRequest("a source is an IP address, as in ?source=10.64.1.2", "source") from error
    return {"source": str((address.ipv4_mapped or address) if address.version == 6 else address)}


def caller_of(request: web.Request) -> str:
    """The address that a request came from, with its interface if it is link-local."""
    host, *rest = request.get_extra_info("peername", ("::1",))
    address = host.partition("%")[0].removeprefix("::ffff:")
    with suppress(OSError, IndexError):
        return f"{address}%{socket.if_indextoname(rest[2])}"
    return str(address)


def waited_s_of(request: web.Request) -> float:
    try:
        waited_s: float = _convert(request.query.get("waited_s", 0), "waited_s")
    except ValueError as error:
        raise BadRequest("a wait is a number of seconds, as in ?waited_s=7", "waited_s") from error
    return waited_s


def clock_of(request: web.Request) -> float | None:
    try:
        clock: float | None = _convert(request.query.get("clock"), "clock")
    except ValueError as error:
        raise BadRequest("a clock is the sender's Unix time, as in ?clock=1800000000.5", "clock") from error
    return clock


def receipt_of(request: web.Request) -> str | None:
    try:
        receipt: str | None = _convert(request.query.get("receipt"), "receipt")
    except ValueError as error:
        raise BadRequest("a receipt is the text that a grant had, unchanged", "receipt") from error
    return receipt
