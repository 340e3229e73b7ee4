"""Requests to a relay's HTTP API. All are idempotent, so each is repeated until it has a definite answer."""

import asyncio
import math
import socket
import struct
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, nullcontext, suppress
from functools import partial
from time import monotonic, time
from typing import Self, TypeVar
from urllib.parse import quote, urlencode
from weakref import WeakValueDictionary

import aiohttp
import msgspec
from yarl import URL

from airfare.client.addresses import own_addresses
from airfare.client.caps import CapOrder
from airfare.client.decoding import decode
from airfare.client.doubts import Doubts
from airfare.client.errors import (
    ATTEMPT_S,
    BadGateway,
    Busy,
    ClientError,
    Closed,
    Rejected,
    UnknownStream,
    Unreachable,
    check_name,
    pause,
)
from airfare.client.feed import GrantFeed
from airfare.client.follower import Follower
from airfare.client.partings import PUT_OFF_S, Partings
from airfare.model.bookings import Attendance, Booking, Meeting, Seat
from airfare.model.gate import GateAnswer, GateReport
from airfare.model.history import BusiestHour, Series, Worst
from airfare.model.households import HouseholdAnswer, ListedHousehold
from airfare.model.ladder import Kbps, Ladder
from airfare.model.quotes import Demand, Demands, Quote
from airfare.model.status import Problem, RelayStatus, SessionStatus, SettingsStatus
from airfare.model.stream import BUSY, MAX_STREAMS, Reply, Result, Stream
from airfare.model.tree import StatedLink

CLOSING_S = 0.1  # for a WebSocket's closing handshake, which a silent home never finishes
IDLE_S = 2  # Idle connections are used in rotation, so all those of a backlog would stay, at 14 kB of the relay's each.
REPLY_STATUSES = (200, 404, 409, 410, 422, 428)
PASSING_STATUSES = (408, 425, 429)  # with which a proxy asks for another attempt
MAX_BUSY_RETRIES = 128  # starts that are repeated at once after `busy`. Thousands would take all of a small board

Answer = TypeVar("Answer")


class Client:
    """Talks to one relay, the home of its streams. It retries for `patience_s`, or for ever if that is None."""

    # `busy_s` gains the answer to a start that waits beside a dead relay. Off because `patience_s` promises an end.
    # Set it where a person waits, who should hear sooner that the relay is down. See
    # journal/bugs/the-origin-blamed-its-own-relay.md.
    def __init__(
        self,
        url: str,
        token: str | None = None,
        patience_s: float | None = 30,
        *,
        busy_s: float = 0,
        closing_s: float = PUT_OFF_S,
    ) -> None:
        """It retries for `busy_s` while the relay answers `busy`. Closing waits `closing_s` for a few put-off stops."""
        self.url = (url if "://" in url else f"http://{url}").rstrip("/")
        self._patience_s = math.inf if patience_s is None else patience_s
        self._busy_s = max(busy_s, self._patience_s)
        self._http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=IDLE_S, socket_factory=_abrupt_socket),
            headers={"Authorization": f"Bearer {token.strip()}"} if token else None,
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
        )
        self._busy_retries = asyncio.Semaphore(MAX_BUSY_RETRIES)
        self._cap_orders: WeakValueDictionary[str, CapOrder] = WeakValueDictionary()
        self._clock_offsets: dict[float, float] = {}  # by `asked_at`, the latest last
        self._partings = Partings(closing_s)
        self.feed = GrantFeed(self._open_websocket)
        """The one connection on which all of this client's senders follow their streams."""
        self.followers: dict[str, Follower] = {}
        """Those of the senders that are following now. A cap or a stop of such a stream shows its receipt."""
        self.doubts = Doubts(partial(self._try, "GET", "/v1/status", RelayStatus, None))
        self.on_close: set[Callable[[], object]] = set()
        """Each is called as the client begins to close, when it can still `stop_soon`."""
        self._is_closing = False

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Ends its senders with `Closed`, and stops the streams of `send`."""
        self._is_closing = True
        try:
            while self.on_close:
                self.on_close.pop()()
            await self.feed.close()
            await self._partings.finish()
        finally:
            await self._http.close()

    # `new_name` gains a start within seconds after a power cut that leaves neighbours dead, in place of a wait
    # for them. Off because an absent neighbour may know a name that has been used before. Turn it on for a random name.
    # See journal/a-simpler-api.md.
    async def start(self, stream: Stream, *, new_name: bool = False, asker: int | None = None) -> Reply:
        """Starts a stream. `new_name` says that the caller has just made its name up. For `asker`, see `stop_soon`."""
        body = msgspec.to_builtins(stream.without_sender())
        body["new_name"] = new_name
        path, sent_at = _stream_path(body.pop("name")), monotonic()
        offset_s = self._clock_offset_s(stream.asked_at, sent_at)

        async def attempt(number: str) -> Reply:
            sender, now = await self._sender_of(stream), monotonic()
            query = _query(
                waited_s=int(now - sent_at), asker=asker, **sender, number=number, clock=f"{now + offset_s:.2f}"
            )
            return await self._try("PUT", path + query, Reply, body)

        return await self._retry(self._taking_turns_once_busy(self._numbered(attempt)))

    def _clock_offset_s(self, asked_at: float, now: float) -> float:
        """From the monotonic clock to the one that gave `asked_at`. A later step of that is no time spent waiting."""
        offset_s = self._clock_offsets[asked_at] = self._clock_offsets.pop(asked_at, time() - now)
        if len(self._clock_offsets) > MAX_STREAMS:
            del self._clock_offsets[next(iter(self._clock_offsets))]
        return offset_s

    async def cap(
        self, name: str, kbps: Kbps | None, *, own_number: int | None = None, receipt: str | None = None
    ) -> Reply:
        """Caps of one stream take effect in the order of the calls. With a `receipt`, it caps only that one's stream.

        A cap with an `own_number`, from 1 up, loses to one with a higher, and to any cap that has none.
        """
        if kbps is not None and not math.isfinite(kbps):  # JSON would make it null, which lifts the cap
            raise Rejected("kbps: expected a finite number")
        path, body, receipt = f"{_stream_path(name)}/cap", {"kbps": kbps}, receipt or self.receipt_of(name)

        def attempt(number: str) -> Awaitable[Reply]:
            return self._try("PUT", path + _query(number=number, receipt=receipt), Reply, body)

        if not own_number:
            order = self._cap_orders.setdefault(name, CapOrder())
            if reply := await order.send(partial(self._retry, self._numbered(attempt))):
                return reply
        # An overtaken cap changes nothing under an own number, but its caller learns whether it was valid.
        return await self._retry(partial(attempt, f"0,{own_number or 1}"))

    async def revise(self, name: str, ladder: Ladder, weight: float, *, receipt: str | None = None) -> Reply:
        """Changes a stream's ladder and weight. After `ok` its grants are on the new ladder, and otherwise on the old.

        Wait for the answer before the stream's next revision.
        """
        path, body = f"{_stream_path(name)}/terms", {"ladder": ladder, "weight": weight}
        receipt = receipt or self.receipt_of(name)

        def attempt(number: str) -> Awaitable[Reply]:
            return self._try("PUT", path + _query(number=number, receipt=receipt), Reply, body)

        return await self._retry(self._numbered(attempt))

    async def stop(self, name: str, *, asker: int | None = None, receipt: str | None = None) -> Reply:
        """With a `receipt`, it stops only that one's stream. For `asker`, see `stop_soon`."""
        return await self._retry(partial(self._try_to_stop, name, asker, receipt or self.receipt_of(name)))

    def stop_soon(self, name: str, asker: int | None = None, receipt: str | None = None) -> "asyncio.Task[None]":
        """Stops a stream in the background, however long that takes while the client is open.

        With an `asker`, it stops only a stream that was begun by a start with the same one.
        """
        return self._partings.add(partial(self._try_to_stop, name, asker, receipt or self.receipt_of(name)))

    async def why(self, name: str) -> Reply:
        return await self._ask("GET", f"{_stream_path(name)}/why", Reply)

    # `partial` gains a list while replicas are off, in place of an error. Off because the list may be incomplete. Turn
    # it on if the caller draws no conclusion from a stream's absence. See journal/finishing-the-ledger.md.
    async def sessions(self, *, partial: bool = False) -> list[SessionStatus]:
        """A `partial` listing does not wait for absent neighbours, and lacks the streams that only they may know."""
        return await self._ask("GET", "/v1/streams" + _query(partial="true" if partial else None), list[SessionStatus])

    async def session(self, name: str) -> SessionStatus:
        """Raises UnknownStream if the home does not know the stream."""
        return await self._ask("GET", _stream_path(name), SessionStatus)

    async def status(self) -> RelayStatus:
        return await self._ask("GET", "/v1/status", RelayStatus)

    async def settings(self) -> SettingsStatus:
        return await self._ask("GET", "/v1/settings", SettingsStatus)

    async def households(self) -> list[ListedHousehold]:
        return await self._ask("GET", "/v1/households", list[ListedHousehold])

    async def stated_links(self) -> list[StatedLink]:
        return await self._ask("GET", "/v1/stated-links", list[StatedLink])

    async def why_household(self, address_or_name: str) -> HouseholdAnswer:
        return await self._ask("GET", "/v1/households/why" + _query(search=address_or_name), HouseholdAnswer)

    async def household_history(self, address_or_name: str, since: float, until: float) -> Series:
        query = _query(search=address_or_name, since=since, until=until)
        return await self._ask("GET", "/v1/history/household" + query, Series)

    async def link_history(self, name: str, since: float, until: float) -> Series:
        return await self._ask("GET", "/v1/history/link" + _query(link=name, since=since, until=until), Series)

    async def worst(self, since: float, count: int = 10) -> Worst:
        return await self._ask("GET", "/v1/history/worst" + _query(since=since, count=count), Worst)

    async def busiest_hour(self) -> BusiestHour:
        """Of the last week."""
        return await self._ask("GET", "/v1/history/busiest", BusiestHour)

    async def bookings(self) -> dict[str, Booking]:
        return await self._ask("GET", "/v1/bookings", dict[str, Booking])

    async def book(self, name: str, meeting: Meeting, *, one_disk: bool = False) -> dict[str, Booking]:
        path = _named("bookings", name) + _query(one_disk="true" if one_disk else None)
        return await self._try("PUT", path, dict[str, Booking], meeting)

    async def cancel_booking(self, name: str) -> dict[str, Booking]:
        """Like `book`, it is not retried, since a late attempt could undo a later change."""
        return await self._try("DELETE", _named("bookings", name), dict[str, Booking], None)

    async def take_seat(self, attendance: Attendance) -> Seat:
        """A seated household needs no stream. The seat lapses unless this is repeated, so it is not retried."""
        return await self._try("PUT", "/v1/seats", Seat, attendance)

    async def _sender_of(self, stream: Stream) -> dict[str, str]:
        """The parameter by which the home knows a layered stream's packets."""
        if stream.source or not stream.port:
            return {"source": stream.source} if stream.source else {}
        if (own := await own_addresses(self._at("").host or "", stream.to)) is None:
            raise Unreachable(f"no answer from {self.url}: its name or its route is unknown")
        return {"from": own}

    def receipt_of(self, name: str) -> str | None:
        """The latest receipt of a stream that is followed. It changes with each cap and revision that is saved."""
        return self.followers[name].receipt if name in self.followers else None

    async def report_gate(self, report: GateReport) -> GateAnswer:
        """For `airfare gate`. It is not retried, since the next report replaces it."""
        return await self._try("PUT", "/v1/gate", GateAnswer, report)

    async def quote_paths(self, demands: Sequence[Demand]) -> list[Quote]:
        """For `airfare gate`. It is not retried either."""
        return await self._try("PUT", "/v1/gate/quotes", list[Quote], Demands(tuple(demands)))

    async def _open_websocket(self) -> aiohttp.ClientWebSocketResponse:
        timeout = aiohttp.ClientWSTimeout(ws_close=CLOSING_S)
        try:
            with _rejecting_bad_settings():
                return await self._http.ws_connect(self._at("/v1/grants"), timeout=timeout)
        except aiohttp.WSServerHandshakeError as error:
            raise self._failure(error.status, b"") from error

    async def _try_to_stop(self, name: str, asker: int | None, receipt: str | None) -> Reply:
        return await self._try("DELETE", _stream_path(name) + _query(asker=asker, receipt=receipt), Reply, None)

    async def _ask(self, method: str, path: str, shape: type[Answer], body: object = None) -> Answer:
        return await self._retry(lambda: self._try(method, path, shape, body))

    def _numbered(self, attempt: Callable[[str], Awaitable[Reply]]) -> Callable[[], Awaitable[Reply]]:
        """Makes a request under a number from its home, so that an attempt which arrives late undoes nothing."""
        number = "new"

        async def numbered_attempt() -> Reply:
            nonlocal number
            for _ in range(2):
                if (reply := await attempt(number)).number is None:
                    return reply
                number = f"{reply.number[0]},{reply.number[1]}"
            raise Unreachable(f"{self.url} has forgotten the request's number")

        return numbered_attempt

    def _taking_turns_once_busy(self, attempt: Callable[[], Awaitable[Reply]]) -> Callable[[], Awaitable[Reply]]:
        was_busy = False

        async def attempt_in_turn() -> Reply:
            nonlocal was_busy
            try:
                async with self._turn() if was_busy else nullcontext():
                    return await attempt()
            except Busy:
                was_busy = True
                raise

        return attempt_in_turn

    @asynccontextmanager
    async def _turn(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(ATTEMPT_S):
                await self._busy_retries.acquire()
        except TimeoutError as error:
            raise Busy(f"{self.url} is busy with other starts") from error
        try:
            yield
        finally:
            self._busy_retries.release()

    async def _retry(self, attempt: Callable[[], Awaitable[Answer]]) -> Answer:
        loop = asyncio.get_running_loop()
        began_at = loop.time()
        while True:
            if self._is_closing:
                raise Closed
            try:
                return await attempt()
            except Unreachable as error:
                if loop.time() >= began_at + (self._busy_s if isinstance(error, Busy) else self._patience_s):
                    raise
            await pause()

    async def _try(self, method: str, path: str, shape: type[Answer], body: object) -> Answer:
        data = None if body is None else msgspec.json.encode(body)
        if self._http.closed:
            raise Closed
        url = self._at(path)
        try:
            with _rejecting_bad_settings():
                async with asyncio.timeout(ATTEMPT_S), self._http.request(method, url, data=data) as response:
                    answer = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise Unreachable(f"no answer from {self.url}: {str(error) or 'it timed out'}") from error
        if response.status not in REPLY_STATUSES:
            raise self._failure(response.status, answer)
        try:
            decoded = decode(answer, shape)
        except msgspec.DecodeError as error:
            if (reply := _as_reply(answer)) and reply.result is Result.UNKNOWN:
                raise UnknownStream("the relay has no such stream") from error
            raise Rejected(f"{self.url} does not answer as a relay would") from error
        if isinstance(decoded, Reply) and decoded.result is Result.UNAVAILABLE:
            raise Unreachable(f"{self.url} has given a result that this library does not know")
        return decoded

    def _at(self, path: str) -> URL:
        try:
            return URL(self.url + path, encoded=True)
        except ValueError as error:
            raise Rejected(f"{self.url} is not a URL") from error

    def _failure(self, status: int, answer: bytes) -> ClientError:
        if status >= 500 or status in PASSING_STATUSES:
            with suppress(msgspec.DecodeError):
                return Unreachable(msgspec.json.decode(answer, type=Problem).error)
            if (reply := _as_reply(answer)) is None and status in (502, 503, 504):
                return BadGateway(f"{self.url} answered HTTP {status}, so its relay may be down")
            kind = Busy if reply and reply.cause == BUSY.cause else Unreachable
            return kind(f"{self.url} cannot answer yet: it may be busy, catching up, or unable to save")
        try:
            problem = msgspec.json.decode(answer, type=Problem)
        except msgspec.DecodeError:
            return Rejected(f"{self.url} answered HTTP {status}")
        return Rejected(f"{problem.field}: {problem.error}")


@contextmanager
def _rejecting_bad_settings() -> Iterator[None]:
    """aiohttp finds a bad port, token or password only as it makes a request."""
    try:
        yield
    except ValueError as error:
        if isinstance(error, OSError):  # A certificate that cannot be verified is both, and a wrong clock can cause it.
            raise
        raise Rejected(f"the relay's URL or the token cannot be used: {error}") from error


def _as_reply(answer: bytes) -> Reply | None:
    try:
        return decode(answer, Reply)
    except msgspec.DecodeError:
        return None


def _abrupt_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """Returns a socket that discards unsent data on close, so an abandoned attempt cannot arrive after a later one."""
    tcp = socket.socket(*address[:3])
    tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    return tcp


def _stream_path(name: str) -> str:
    return _named("streams", name)


def _named(kind: str, name: str) -> str:
    return f"/v1/{kind}/{quote(check_name(name), safe='')}"


def _query(**parameters: object) -> str:
    given = {name: value for name, value in parameters.items() if value is not None}
    return f"?{urlencode(given, safe=',', errors='replace')}" if given else ""
