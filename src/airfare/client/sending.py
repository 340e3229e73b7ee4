"""`send`, which runs a stream from its start to its stop."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from contextlib import aclosing, asynccontextmanager
from random import uniform

from airfare.client.errors import Rejected
from airfare.client.http import Client
from airfare.client.partings import PARTING_S
from airfare.client.sender import Refused, Sender
from airfare.model.stream import Grant, Reply, Result, Stream, Why

FIRST_BACKOFF_S, LONGEST_BACKOFF_S = 2.5, 60.0  # a home repeats a refusal for 1 s


# `retry` gains a stream that begins by itself once there is room; that gain was not measured, and has no journal entry.
# Off because a caller with a viewer must hear of a refusal. Turn it on for a sender that nobody attends.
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

    While its home waits for a replica that may know of a cap or a stop, the stream is stalled, and `in_doubt` is set.
    Raises Refused. With `retry`, a refusal is instead followed by a pause that doubles, and another start.
    `new_name` says that the caller has just made the stream's name up, as for `Client.start`. `asker` is `Sender`'s.
    `successors` has no effect.
    """
    async with _stopping_at_the_end(client, stream.name, asker) as sender:
        reply = await _start(sender, stream, retry, new_name)
        if reply.result is not Result.OK:
            raise Refused(reply)
        explaining = asyncio.create_task(sender._explain_stalls())
        try:
            async with aclosing(sender.changes()) as grants:
                async for grant in grants:
                    yield grant
        finally:
            explaining.cancel()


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
