"""Following a stream's grants, through reconnections and silences."""

import asyncio
import itertools
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import aclosing, suppress
from random import uniform
from typing import Self

import msgspec

from airfare.client.follower import Follower
from airfare.client.http import ATTEMPT_S, Client, ClientError, Rejected, Unreachable, pause
from airfare.model.ladder import Kbps
from airfare.model.stream import MAX_NAME_BYTES, Grant, Reply, Result, State, Stream

MAX_UNREAD = 64  # changes kept for a slow reader; the oldest go first
FIRST_BACKOFF_S, LONGEST_BACKOFF_S = 2.0, 60.0
PARTING_S = 5.0  # a stop that takes longer is left to the relay, which ends streams that nobody follows


class Refused(ClientError):
    def __init__(self, reply: Reply) -> None:
        super().__init__(f"{reply.result}: {reply.cause.why}" if reply.cause else str(reply.result))
        self.result, self.cause = reply.result, reply.cause


class Sender:
    """One stream, followed in the background. Leaving the context ends the following, and not the stream."""

    def __init__(self, client: Client, name: str, on_grant: Callable[[Grant], None] | None = None) -> None:
        """`on_grant` is called with each change at the moment it is applied."""
        self.name = name
        self._client, self._on_grant = client, on_grant
        self._follower = Follower(name)
        self._unread: deque[Grant] = deque(maxlen=MAX_UNREAD)
        self._changed = asyncio.Event()
        self._following: asyncio.Task[None] | None = None

    @property
    def grant(self) -> Grant | None:
        return self._follower.grant

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._following is not None:
            self._following.cancel()
            await asyncio.gather(self._following, return_exceptions=True)

    async def __aiter__(self) -> AsyncIterator[Grant]:
        """Each change, down to the final one. Raises Rejected if the relay does not know the stream."""
        while True:
            while self._unread:
                yield self._unread.popleft()
            if self._following is None or self._follower.ended:
                return
            if self._following.done():
                self._following.result()
                return
            self._changed.clear()
            await self._changed.wait()

    async def start(self, stream: Stream) -> Reply:
        reply = self._take(await self._client.start(stream))
        if self.grant is not None:
            self.follow(reply.doubted_s)
        return reply

    async def cap(self, kbps: Kbps | None) -> Reply:
        return self._take(await self._client.cap(self.name, kbps))

    async def stop(self) -> Reply:
        return self._take(await self._client.stop(self.name))

    def follow(self, doubted_s: float = 0.0) -> None:
        """Begins to follow a stream that has been started already."""
        if self._following is None:
            self._follower.heard(asyncio.get_running_loop().time() - doubted_s)
            self._following = asyncio.create_task(self._follow())
            self._following.add_done_callback(lambda _: self._changed.set())

    async def _follow(self) -> None:
        while not self._follower.ended:
            try:
                await self._listen()
            except (Unreachable, TimeoutError):
                pass
            except Exception:
                self._report(self._follower.lose())
                raise
            # No cut can reach a sender that has no connection, so it does not wait to stall.
            self._report(self._follower.lose())
            if not self._follower.ended:
                await pause()

    async def _listen(self) -> None:
        follower, loop = self._follower, asyncio.get_running_loop()
        async with (
            asyncio.timeout_at(min(follower.deadline, loop.time() + ATTEMPT_S)) as quiet,
            aclosing(self._client.events(self.name)) as events,
        ):
            async for event in events:
                if loop.time() > follower.deadline:
                    return  # This process was paused, and what it reads now is old.
                follower.heard(loop.time() - (0 if isinstance(event, Grant) else event))
                quiet.reschedule(follower.deadline)
                if isinstance(event, Grant):
                    self._report(
                        follower.refreshed(Reply(Result.OK, event)) if follower.refresh() else follower.apply(event)
                    )

    def _take(self, reply: Reply) -> Reply:
        if reply.grant is not None and reply.result not in (Result.REFUSED, Result.CONFLICT):
            self._report(self._follower.apply(reply.grant))
        return reply

    def _report(self, grant: Grant | None) -> None:
        if grant is not None:
            self._unread.append(grant)
            self._changed.set()
            if self._on_grant is not None:
                self._on_grant(grant)


async def send(client: Client, stream: Stream, *, retry: bool = False) -> AsyncGenerator[Grant, None]:
    """Starts a stream and yields its grants. Closing the generator stops the stream.

    Raises Refused. With `retry`, a refusal or a preemption is followed by a pause that doubles, and a new start: as
    `name~2`, `name~3` and so on, since a stream that has ended never runs again.
    """
    backoff_s, attempt = FIRST_BACKOFF_S, stream
    for number in itertools.count(2):
        async with Sender(client, attempt.name) as sender:
            in_doubt = True  # of a start that has had no answer
            try:
                reply, in_doubt = await sender.start(attempt), False
                if reply.result is not Result.OK and not (retry and reply.result in (Result.REFUSED, Result.GONE)):
                    raise Refused(reply)
                async for grant in sender:
                    backoff_s = FIRST_BACKOFF_S
                    yield grant
            except Rejected:
                in_doubt = False
                raise
            finally:
                if in_doubt or (sender.grant and not sender.grant.state.final):
                    await _part(sender)
        if not retry or (sender.grant and sender.grant.state is State.STOPPED):
            return
        await asyncio.sleep(backoff_s * uniform(0.5, 1))
        backoff_s, suffix = min(2 * backoff_s, LONGEST_BACKOFF_S), f"~{number}"
        attempt = msgspec.structs.replace(stream, name=stream.name[: MAX_NAME_BYTES - len(suffix)] + suffix)


async def _part(sender: Sender) -> None:
    with suppress(ClientError, TimeoutError):
        await asyncio.wait_for(sender.stop(), PARTING_S)
