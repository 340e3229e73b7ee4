"""The simulated senders, which make a scenario's requests. Each is a client of its home."""

from collections import deque
from collections.abc import Callable
from typing import Protocol

from msgspec.structs import replace

from airfare.client.follower import Follower
from airfare.model.ladder import Ladder
from airfare.model.stream import Cap, Grant, Reply, Request, Result, Start, Stop, Stream
from airfare.radio.routes import address_behind
from airfare_lab import record, scenario
from airfare_lab.simulator.agenda import Action

RETRY_S = 0.1


class Home(Protocol):
    """What a sender needs of its host."""

    lines: list[record.Line]

    @property
    def t(self) -> float: ...

    @property
    def wall_time(self) -> float: ...

    def at(self, t: float, action: Action) -> None: ...

    def ask(self, request: Request, answered: Callable[[Reply], None]) -> None:
        """Sends a request. It gets no answer if the relay has crashed, or crashes before answering."""


class Sender:
    """Makes one stream's requests in turn, each until it has a definite answer, and logs what it is told."""

    def __init__(self, home: Home, stream: str, ladder: Ladder) -> None:
        self.follower = Follower(stream)
        self._home = home
        self._ladder = ladder
        self._waiting: deque[tuple[int, scenario.StreamEvent]] = deque()
        self._asking: tuple[int, Request] | None = None
        self._asked_at = 0.0  # when that request was first sent
        self._refused = False
        self._logged: Grant | None = None
        self._connection = 0  # counts connections, so that an answer on an earlier one is ignored

    @property
    def starting(self) -> bool:
        """Whether the sender's start is still unanswered."""
        return self._asking is not None and isinstance(self._asking[1], Start)

    def play(self, index: int, event: scenario.StreamEvent) -> None:
        self._waiting.append((index, event))
        self._ask_next()

    def granted(self, grant: Grant) -> None:
        """Applies a pushed grant, but only once the start has been answered."""
        if self.follower.grant:
            self._log(self.follower.apply(grant))

    def lose(self) -> None:
        self._connection += 1
        self._log(self.follower.lose())

    def reconnect(self) -> None:
        self._ask(self._connection)
        self._refresh(self._connection)

    def _ask_next(self) -> None:
        if self._waiting and self._asking is None and not self._refused:
            index, event = self._waiting.popleft()
            self._asking, self._asked_at = (index, self._request(event)), self._home.t
            self._home.lines.append(record.Request(self._home.t, index))
            self._ask(self._connection)

    def _request(self, event: scenario.StreamEvent) -> Request:
        if isinstance(event, scenario.Start):
            to, asked_at = address_behind(event.to), self._home.wall_time
            stream = Stream(event.stream, to, self._ladder, asked_at, event.priority, event.weight)
            return Start(stream, unanswered=True)
        return Cap(event.stream, event.kbps) if isinstance(event, scenario.Cap) else Stop(event.stream)

    def _ask(self, connection: int) -> None:
        if (asking := self._asking) and connection == self._connection:
            index, request = asking
            if isinstance(request, Start):
                request = replace(request, waited_s=self._home.t - self._asked_at)
            self._home.ask(request, lambda reply: self._answered(connection, index, reply))

    def _answered(self, connection: int, index: int, reply: Reply) -> None:
        if connection != self._connection or self._asking is None or self._asking[0] != index:
            return
        if reply.result is Result.UNAVAILABLE:
            self._home.at(self._home.t + RETRY_S, lambda: self._ask(connection))
            return
        if reply.grant:
            self._log(self.follower.apply(reply.grant))
        self._home.lines.append(record.Reply(self._home.t, index, reply.result))
        self._asking, self._refused = None, reply.result is Result.REFUSED
        self._ask_next()

    def _refresh(self, connection: int) -> None:
        if connection == self._connection and (request := self.follower.refresh()):
            self._home.ask(request, lambda reply: self._refreshed(connection, reply))

    def _refreshed(self, connection: int, reply: Reply) -> None:
        if connection == self._connection:
            self._log(self.follower.refreshed(reply))
            if reply.result is Result.UNAVAILABLE:
                self._home.at(self._home.t + RETRY_S, lambda: self._refresh(connection))

    def _log(self, grant: Grant | None) -> None:
        if grant and record.is_change(self._logged, grant):
            self._logged = grant
            self._home.lines.append(record.Rate.of(self._home.t, grant))
