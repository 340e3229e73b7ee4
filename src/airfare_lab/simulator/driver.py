"""The simulated senders, which make a scenario's requests. Each is a client of its home."""

from collections import deque
from collections.abc import Callable
from random import Random
from typing import Protocol

from msgspec.structs import replace

from airfare.client.follower import Follower
from airfare.model.ladder import Ladder
from airfare.model.stream import NEW_NUMBER, Cap, Explain, Grant, Refresh, Reply, Request, Result, Start, Stop, Stream
from airfare.radio.routes import address_behind
from airfare_lab import record, scenario
from airfare_lab.simulator.agenda import Action
from airfare_lab.simulator.hazards import Habits

RETRY_S = 0.1
LATEST_S = 30.0  # for a copy of a request, and for a second client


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

    def __init__(self, home: Home, stream: str, ladder: Ladder, habits: Habits, seed: int) -> None:
        self.follower = Follower(stream)
        self._home = home
        self._ladder, self._habits = ladder, habits
        self._rng = Random(f"{seed}/{stream}/sender")
        self._admitted: Start | None = None  # its start, once that has had an `ok`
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
        connection = self._connection
        self._ask(connection)
        if within_s := self._habits.follow_within_s:
            self._home.at(self._home.t + self._rng.uniform(0, within_s), lambda: self._refresh(connection))
        else:
            self._refresh(connection)

    def _ask_next(self) -> None:
        if self._waiting and self._asking is None and not self._refused:
            index, event = self._waiting.popleft()
            self._asking, self._asked_at = (index, self._request(event)), self._home.t
            self._home.lines.append(record.Request(self._home.t, index))
            self._ask(self._connection)

    def _request(self, event: scenario.StreamEvent) -> Request:
        number = NEW_NUMBER if self._habits.like_the_library else None
        if isinstance(event, scenario.Start):
            to, asked_at = address_behind(event.to), self._home.wall_time
            stream = Stream(event.stream, to, self._ladder, asked_at, event.priority, event.weight)
            return Start(stream, unanswered=True, asker=number and self._rng.getrandbits(53), number=number)
        return Cap(event.stream, event.kbps, number) if isinstance(event, scenario.Cap) else Stop(event.stream)

    def _ask(self, connection: int) -> None:
        if (asking := self._asking) and connection == self._connection:
            index, request = asking
            if isinstance(request, Start):
                request = replace(request, waited_s=self._home.t - self._asked_at)
            self._home.ask(request, lambda reply: self._answered(connection, index, reply))
            if self._rng.random() < self._habits.late_copies:
                self._send_later(request)

    def _send_later(self, request: Request) -> None:
        at = self._home.t + LATEST_S * self._rng.random() ** 2
        self._home.at(at, lambda: self._home.ask(request, lambda _: None))

    def _answered(self, connection: int, index: int, reply: Reply) -> None:
        if connection != self._connection or self._asking is None or self._asking[0] != index:
            return
        if reply.result is Result.UNAVAILABLE:
            self._home.at(self._home.t + RETRY_S, lambda: self._ask(connection))
            return
        request = self._asking[1]
        if reply.result is Result.NUMBERED and isinstance(request, Start | Cap):
            self._asking = index, replace(request, number=reply.number)
            self._ask(connection)
            return
        if reply.grant:
            self._log(self.follower.apply(reply.grant))
        self._home.lines.append(record.Reply(self._home.t, index, reply.result))
        if reply.result is Result.OK:
            self._after_an_ok(request)
        self._asking, self._refused = None, reply.result is Result.REFUSED
        self._ask_next()

    def _after_an_ok(self, request: Request) -> None:
        name = self.follower.stream
        if isinstance(request, Start):
            self._admitted = Start(request.stream)
            if self._habits.like_the_library:
                self._home.ask(self._as_shown(self.follower.request), lambda _: None)
        if self._admitted and self._rng.random() < self._habits.second_client:
            repeated = request if isinstance(request, Stop) else self._admitted
            self._send_later(self._rng.choice([Refresh(name), Explain(name), self._admitted, repeated]))

    def _as_shown(self, refresh: Refresh) -> Refresh:
        return refresh if self._habits.show_versions else Refresh(refresh.stream)

    def _refresh(self, connection: int) -> None:
        if connection == self._connection and (request := self.follower.refresh()):
            self._home.ask(self._as_shown(request), lambda reply: self._refreshed(connection, reply))

    def _refreshed(self, connection: int, reply: Reply) -> None:
        if connection == self._connection:
            self._log(self.follower.refreshed(reply))
            if reply.result is Result.UNAVAILABLE:
                self._home.at(self._home.t + RETRY_S, lambda: self._refresh(connection))

    def _log(self, grant: Grant | None) -> None:
        if grant and record.is_change(self._logged, grant):
            self._logged = grant
            self._home.lines.append(record.Rate.of(self._home.t, grant))
