"""The senders that are following their grants."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from airfare.model.stream import Grant


class Mailbox:
    """Holds only the newest grant, so a slow reader costs no memory and never reads a stale one."""

    def __init__(self) -> None:
        self._newest: Grant | None = None
        self._told: Grant | None = None
        self._woken = asyncio.Event()

    def wake(self, grant: Grant | None = None) -> None:
        if grant is not None and (self._newest is None or grant.version > self._newest.version):
            self._newest = grant
        self._woken.set()

    async def next(self) -> Grant | None:
        """A new grant, or None for a sign of life."""
        await self._woken.wait()
        self._woken.clear()
        if self._told is self._newest:
            return None
        self._told = self._newest
        return self._told


class Followers:
    def __init__(self) -> None:
        self._by_stream: dict[str, set[Mailbox]] = {}
        self.count = 0

    def __contains__(self, stream: str) -> bool:
        return stream in self._by_stream

    @contextmanager
    def joined(self, stream: str) -> Iterator[Mailbox]:
        mailbox = Mailbox()
        self._by_stream.setdefault(stream, set()).add(mailbox)
        self.count += 1
        try:
            yield mailbox
        finally:
            self.count -= 1
            self._by_stream[stream].remove(mailbox)
            if not self._by_stream[stream]:
                del self._by_stream[stream]

    def tell(self, grant: Grant) -> None:
        for mailbox in self._by_stream.get(grant.stream, ()):
            mailbox.wake(grant)

    def keep_alive(self) -> None:
        for mailboxes in self._by_stream.values():
            for mailbox in mailboxes:
                mailbox.wake()
