"""The simulated senders, which make a scenario's requests. Each is a client of its home."""

from collections import deque
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Protocol

from msgspec.structs import replace

from airfare.client.follower import Follower
from airfare.model.ladder import Ladder
from airfare.model.stream import (
    NEW_NUMBER,
    Cap,
    Explain,
    Grant,
    Refresh,
    Reply,
    Request,
    Result,
    Revise,
    Show,
    Start,
    Stop,
    Stream,
)
from airfare.radio.routes import address_behind
from airfare_lab import record, scenario
from airfare_lab.simulator.agenda import Action
from airfare_lab.simulator.hazards import Habits

RETRY_S = 0.1
LATEST_S = 30.0  # for a copy of a request, and for a second client
PATIENCE_S = 3.0  # the longest that an attempt waits before it is given up early
LOOK_S = 2.0  # the longest between two questions of an onlooker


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

    def hang_up(self, stream: str, answered: Callable[[Reply], None]) -> None:
        """Gives up the start that was sent with this callback. A relay that is busy or paused does not notice."""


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
        self._revision: Revise | None = None  # which it has yet to make
        self._next: Request | None = None  # the cap that follows that revision
        self._logged: Grant | None = None
        self._connection = 0  # counts connections, so that an answer on an earlier one is ignored
        self._is_subscribed = True  # after a lost connection, the daemon passes on no grant until it has answered

    @property
    def starting(self) -> bool:
        """Whether the sender's start is still unanswered."""
        return self._asking is not None and isinstance(self._asking[1], Start)

    def play(self, index: int, event: scenario.StreamEvent) -> None:
        self._waiting.append((index, event))
        self._ask_next()

    def granted(self, grant: Grant) -> None:
        """Applies a pushed grant, but only once the start has been answered, and not while it has no subscription."""
        if self.follower.grant and self._is_subscribed:
            self._log(self.follower.apply(grant))

    def set_unsure(self, is_unsure: bool) -> None:
        self._log(self.follower.set_unsure(is_unsure))
        if self.follower.is_stuck_at_base:
            self.recheck()

    def lose(self) -> None:
        self._connection += 1
        self._is_subscribed = self.follower.grant is None
        self._log(self.follower.lose())

    def reconnect(self) -> None:
        connection = self._connection
        self._ask(connection)
        if within_s := self._habits.follow_within_s:
            self._home.at(self._home.t + self._rng.uniform(0, within_s), lambda: self._refresh(connection))
        else:
            self._refresh(connection)

    def recheck(self) -> None:
        """Asks for the grant again, as the daemon does for each subscription when its relay tells it to."""
        connection = self._connection

        def ask() -> None:
            if connection == self._connection and self.follower.grant and not self.follower.ended:
                self._home.ask(self.follower.request, answered)

        def answered(reply: Reply) -> None:
            if reply.result is Result.UNAVAILABLE:
                self._home.at(self._home.t + RETRY_S, ask)
            elif connection == self._connection:
                self._log(self.follower.apply(reply.grant) if reply.grant else self.follower.lose())

        ask()

    def _ask_next(self) -> None:
        if self._waiting and self._asking is None and not self._refused:
            index, event = self._waiting.popleft()
            self._asking, self._asked_at = (index, self._request(event)), self._home.t
            if self._revision and isinstance(cap := self._asking[1], Cap):
                self._asking, self._next = (index, replace(self._revision, number=cap.number)), cap
            self._home.lines.append(record.Request(self._home.t, index))
            self._ask(self._connection)
            if self.starting and self._chance(self._habits.onlookers):
                self._look_on()

    def _chance(self, share: float) -> bool:
        return share > 0 and self._rng.random() < share

    def _look_on(self) -> None:
        if self.starting:
            name = self.follower.stream
            self._look(Show(name) if self._rng.random() < 0.7 else Explain(name))
            self._home.at(self._home.t + self._rng.uniform(0, LOOK_S), self._look_on)

    def _look(self, request: Request) -> None:
        """Sends a second client's request."""
        name, was_admitted = self.follower.stream, self._admitted is not None

        def answered(reply: Reply) -> None:
            if reply.result is Result.OK or (was_admitted and reply.result is not Result.UNAVAILABLE):
                self._home.lines.append(record.Look(self._home.t, name, reply.result))

        self._home.lines.append(record.Look(self._home.t, name))
        self._home.ask(request, answered)

    def _request(self, event: scenario.StreamEvent) -> Request:
        number = NEW_NUMBER if self._habits.like_the_library else None
        if isinstance(event, scenario.Start):
            to, asked_at = address_behind(event.to), self._home.wall_time
            weight = self._habits.first_weights.get(event.stream, event.weight)
            stream = Stream(event.stream, to, self._ladder, asked_at, event.priority, weight)
            self._revision = Revise(event.stream, self._ladder, event.weight) if weight != event.weight else None
            return Start(
                stream, asker=number and self._rng.getrandbits(53), number=number, new_name=self._habits.new_names
            )
        receipt = self.follower.receipt if self._habits.like_the_library else None
        if isinstance(event, scenario.Cap):
            return Cap(event.stream, event.kbps, number, receipt)
        return Stop(event.stream, receipt=receipt)

    def _ask(self, connection: int) -> None:
        if (asking := self._asking) and connection == self._connection:
            index, request = asking
            if isinstance(request, Start):
                request = replace(request, waited_s=self._home.t - self._asked_at, sender_time=self._home.wall_time)
            if isinstance(request, Start) and request.number != NEW_NUMBER and self._chance(self._habits.hang_ups):
                self._ask_impatiently(connection, index, request)
            else:
                self._home.ask(request, lambda reply: self._answered(connection, index, reply))
            if self._rng.random() < self._habits.late_copies:
                self._later(lambda: self._home.ask(request, lambda _: None))

    def _ask_impatiently(self, connection: int, index: int, start: Start) -> None:
        is_waiting = True

        def answered(reply: Reply) -> None:
            nonlocal is_waiting
            if is_waiting:
                is_waiting = False
                self._answered(connection, index, reply)

        def give_up() -> None:
            if is_waiting:
                self._home.hang_up(start.stream.name, answered)
                answered(Reply(Result.UNAVAILABLE))

        self._home.ask(start, answered)
        self._home.at(self._home.t + self._rng.uniform(0, PATIENCE_S), give_up)

    def _later(self, action: Action) -> None:
        self._home.at(self._home.t + LATEST_S * self._rng.random() ** 2, action)

    def _answered(self, connection: int, index: int, reply: Reply) -> None:
        if connection != self._connection or self._asking is None or self._asking[0] != index:
            return
        if reply.result is Result.UNAVAILABLE:
            self._home.at(self._home.t + RETRY_S, lambda: self._ask(connection))
            return
        request = self._asking[1]
        if reply.result is Result.NUMBERED and isinstance(request, Start | Cap | Revise):
            self._asking = index, replace(request, number=reply.number)
            self._ask(connection)
            return
        if reply.grant:
            self._log(self.follower.apply(reply.grant))
        if self._next and reply.result is Result.OK:
            self._asking, self._next, self._revision = (index, self._next), None, None
            self._ask(connection)
            return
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
            self._later(partial(self._look, self._rng.choice([Refresh(name), Explain(name), self._admitted, repeated])))

    def _as_shown(self, refresh: Refresh) -> Refresh:
        return refresh if self._habits.show_versions else Refresh(refresh.stream)

    def _refresh(self, connection: int) -> None:
        if connection == self._connection and (request := self.follower.refresh()):
            self._home.ask(self._as_shown(request), lambda reply: self._refreshed(connection, reply))

    def _refreshed(self, connection: int, reply: Reply) -> None:
        if connection == self._connection:
            self._is_subscribed = reply.result is not Result.UNAVAILABLE
            self._log(self.follower.refreshed(reply))
            if reply.result is Result.UNAVAILABLE:
                self._home.at(self._home.t + RETRY_S, lambda: self._refresh(connection))

    def _log(self, grant: Grant | None) -> None:
        if grant and record.is_change(self._logged, grant):
            self._logged = grant
            self._home.lines.append(record.Rate.of(self._home.t, grant))
