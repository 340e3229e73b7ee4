"""The rows of the store that belong to the bookings, and not to the protocol."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeAlias, TypeVar

import msgspec

from airfare.daemon.store import Rows

PREFIX = "bookings/"
INCOMPLETE = "incomplete"  # the key which says that some rows may have been lost with a damaged store

Value = TypeVar("Value")
Writer: TypeAlias = Callable[[Mapping[str, bytes | None]], Awaitable[bool]]


class Records:
    """A write that fails may have reached a disk all the same. So its changes stay, and go with the next write."""

    def __init__(self, found: Rows, write: Writer, *, may_be_old: bool) -> None:
        self.may_be_old = may_be_old  # whether the store was restored or damaged
        self._found, self._write = found, write
        self._unsaved: dict[str, bytes | None] = {}
        self._turn = asyncio.Lock()

    def take(self, folder: str, shape: type[Value]) -> dict[str, Value]:
        """Returns what the start has found under a folder, by the rest of each key."""
        keys = [key for key in self._found if key.startswith(PREFIX + folder)]
        return {
            key.removeprefix(PREFIX + folder): msgspec.json.decode(self._found.pop(key), type=shape) for key in keys
        }

    def put(self, key: str, value: object) -> None:
        """None deletes the key."""
        self._unsaved[PREFIX + key] = None if value is None else msgspec.json.encode(value)

    async def save(self) -> bool:
        """Returns whether all that was put before this call is saved. All that is waiting goes in one transaction."""
        async with self._turn:
            changes, self._unsaved, is_saved = self._unsaved, {}, False
            try:
                is_saved = not changes or await self._write(changes)
            finally:
                if not is_saved:
                    self._unsaved = changes | self._unsaved
            return is_saved
