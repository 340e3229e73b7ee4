"""What the library raises, and the pause before it tries again."""

import asyncio
from random import uniform

ATTEMPT_S = 12.0  # a relay answers within 10 s
RETRY_S = 0.25


class ClientError(Exception):
    pass


class Unreachable(ClientError):
    """There was no definite answer. The request may or may not have taken effect."""


class Rejected(ClientError):
    """The relay found fault with the request, which changed nothing."""


async def pause() -> None:
    """Between two tries; jittered, so that the senders of a restarted relay do not come back as one."""
    await asyncio.sleep(RETRY_S * uniform(0.5, 1.5))
