"""`send`, which runs a stream from its start to its stop, and does not wait for a dead replica.

After a power cut, a home may be unable to resume a stream until one of its replicas is back, since only that one may
know of a cap or a stop. The stream is then *in doubt*. Meanwhile its sender can run a *successor*: a stream with a new
name, the same rank, and only the base layer, which no cap can be below. Once the home answers for the original again,
the successor is stopped, and whatever an operator has done to it is done to the original.
"""

import asyncio
import math
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from functools import partial
from random import uniform
from secrets import randbits, token_hex
from typing import TypeVar

from msgspec.structs import replace

from airfare.client.errors import Rejected, UnknownStream, Unreachable, pause
from airfare.client.http import Client
from airfare.client.partings import PARTING_S
from airfare.client.sender import Refused, Sender
from airfare.model.ladder import Kbps, Ladder, layers_under
from airfare.model.stream import (
    MAX_NAME_BYTES,
    NEVER_SAVED,
    Grant,
    Reply,
    Result,
    Stream,
    Why,
    is_operators_stop,
    is_own_number,
)

FIRST_BACKOFF_S, LONGEST_BACKOFF_S = 2.5, 60.0  # a home repeats a refusal for 1 s
SUCCESSOR_AFTER_S = 30.0  # since the home last answered for a stream. Most replicas are only slower to boot
LOOK_EVERY_S = 0.25  # at a stream that is stalled, or has a successor
SUCCESSOR_MARK = "~"  # It sorts after every other character, so a successor ranks just below its original.

Answer = TypeVar("Answer")


# `retry` gains a stream that begins by itself once there is room; that gain was not measured, and has no journal entry.
# Off because a caller with a viewer must hear of a refusal. Turn it on for a sender that nobody attends.
# `successors` gains video 30 s after a power cut that leaves a replica dead, in place of a wait for its repair. Without
# `retry` it is off, because the grants then name another stream. See journal/successors.md.
async def send(
    client: Client,
    stream: Stream,
    *,
    retry: bool = False,
    successors: bool | None = None,
    new_name: bool = False,
    asker: int | None = None,
) -> AsyncGenerator[Grant, None]:
    """Starts a stream and yields its grants, through stalls and preemptions. Closing the generator stops the stream.

    Raises Refused. With `retry`, a refusal is instead followed by a pause that doubles, and another start.
    With `successors`, which `retry` implies, it yields a successor's grants while the stream waits for a dead replica.
    `new_name` says that the caller has just made the stream's name up, as for `Client.start`. `asker` is `Sender`'s.
    """
    async with _stopping_at_the_end(client, stream.name, asker) as sender:
        reply = await _start(sender, stream, retry, new_name)
        if reply.result is not Result.OK:
            raise Refused(reply)
        has_successors = retry if successors is None else successors
        grants = _Succession(client, sender, stream, asker).grants() if has_successors else sender.changes()
        async with aclosing(grants):
            async for grant in grants:
                yield grant


@asynccontextmanager
async def _stopping_at_the_end(client: Client, name: str, asker: int | None) -> AsyncIterator[Sender]:
    async with Sender(client, name, asker=asker) as sender:
        is_sure = True
        client.on_close.add(sender._part)
        try:
            yield sender
        except Rejected:
            is_sure = False  # Its home may have forgotten the stream, or a proxy may have turned the subscription away.
            raise
        finally:
            client.on_close.discard(sender._part)
            if stopping := sender._part(is_sure=is_sure):
                await asyncio.wait([stopping], timeout=PARTING_S)


async def _start(sender: Sender, stream: Stream, retry: bool, new_name: bool) -> Reply:
    pauses = _backoff()
    while (reply := await sender.start(stream, new_name=new_name)).result is Result.REFUSED and retry:
        if reply.cause and reply.cause.why in (Why.CANCELLED, Why.RESTARTED):
            break  # Someone has stopped it, or its home cannot rule that out.
        await asyncio.sleep(next(pauses))
    return reply


def _backoff() -> Iterator[float]:
    backoff_s = FIRST_BACKOFF_S
    while True:
        yield backoff_s * uniform(0.5, 1)
        backoff_s = min(2 * backoff_s, LONGEST_BACKOFF_S)


class _Succession:
    """Chooses whose grants count: a stream's own, or those of its latest successor."""

    def __init__(self, client: Client, original: Sender, stream: Stream, asker: int | None) -> None:
        self._client, self._original, self._stream = client, original, stream
        self._asker = randbits(53) if asker is None else asker  # which tells our stop of a successor from an operator's
        self._successors: list[Sender] = []  # There are several if another power cut has put a successor in doubt.
        self._exits = AsyncExitStack()
        self._capped_since = NEVER_SAVED  # the original's first version under a cap that it took from a successor
        self._most_kbps: Kbps = math.inf  # that cap, if the original is from before a `--trust-disk` and takes none
        self._stop: Grant | None = None  # an operator's, of a successor whose grants no longer counted

    @property
    def _current(self) -> Sender:
        return self._successors[-1] if self._successors else self._original

    @property
    def _terms(self) -> tuple[Ladder, float]:
        """The latest ladder and weight that this client has given any of its streams."""
        followers = (self._client.followers.get(each.name) for each in (self._original, *self._successors))
        revisions = [each.revision for each in followers if each and each.revision]
        return revisions[-1] if revisions else (self._stream.ladder, self._stream.weight)

    async def grants(self) -> AsyncGenerator[Grant, None]:
        async with self._exits:
            while self._stop is None:
                sender, switching = self._current, asyncio.create_task(self._switch())
                try:
                    async for grant in sender.changes(until=switching):
                        if sender is not self._original or grant.version >= self._capped_since:
                            yield self._within_cap(grant)
                        if grant.state.final:
                            return
                    await switching
                finally:
                    switching.cancel()
                    await asyncio.gather(switching, return_exceptions=True)
            yield self._stop

    def _within_cap(self, grant: Grant) -> Grant:
        if grant.kbps <= self._most_kbps:
            return grant
        ladder, _ = self._terms
        return replace(grant, kbps=ladder[max(layers_under(ladder, self._most_kbps), 1) - 1][0])

    async def _switch(self) -> None:
        """Returns once another stream's grants count."""
        pauses = _backoff()
        while True:
            if not self._successors:
                await self._original.stalled()
            senders = self._original, *self._successors
            if self._successors and (self._original.has_ended or not any(each.unanswered_s for each in senders)):
                return await self._return_to_original()
            if self._current.unanswered_s >= SUCCESSOR_AFTER_S and await self._client.doubts.include(
                self._current.name
            ):
                if await self._start_successor():
                    return None
                await asyncio.sleep(next(pauses))
            await asyncio.sleep(LOOK_EVERY_S)

    async def _start_successor(self) -> bool:
        """Returns whether it has been admitted, and is still needed."""
        suffix = SUCCESSOR_MARK + token_hex(4)
        name = self._stream.name[: MAX_NAME_BYTES - len(suffix)] + suffix
        ladder, weight = self._terms
        stream = replace(self._stream, name=name, ladder=ladder[:1], weight=weight)
        async with AsyncExitStack() as stack:
            successor = await stack.enter_async_context(_stopping_at_the_end(self._client, name, self._asker))
            reply = await _until_answered(partial(successor.start, stream, new_name=True))
            if reply.result is not Result.OK or not self._current.unanswered_s:
                return False
            self._successors.append(successor)
            self._exits.push_async_exit(stack.pop_all())
        return True

    async def _return_to_original(self) -> None:
        """Each successor is read after its stop, so that even an operator's last-moment cap or stop is seen."""
        for successor in self._successors:
            await successor.close()
        for successor in () if self._original.has_ended else self._successors:
            with suppress(UnknownStream):
                await _until_answered(partial(self._client.stop, successor.name, asker=self._asker))
                ended = await _until_answered(partial(self._client.session, successor.name))
                if is_operators_stop(ended.grant):
                    self._stop = ended.grant
                elif ended.cap and ended.cap_number and not is_own_number(ended.cap_number):
                    reply = await _until_answered(partial(self._client.lower_cap, self._original.name, ended.cap))
                    self._capped_since = reply.grant.version if reply.grant else self._capped_since
                    if reply.result is not Result.OK:
                        self._most_kbps = min(self._most_kbps, ended.cap)
        if not self._original.has_ended:
            await self._exits.aclose()
        self._successors.clear()


async def _until_answered(ask: Callable[[], Awaitable[Answer]]) -> Answer:
    while True:
        with suppress(Unreachable):
            return await ask()
        await pause()
