"""What the models give the product's classes in place of the transport."""

from types import SimpleNamespace
from typing import Any

from airfare.protocol.encoding import Key
from airfare.protocol.transport.feed import Urgency


def stand_in(**attributes: object) -> Any:
    return SimpleNamespace(**attributes)


def ignore(*arguments: object, **options: object) -> None:
    """Stands in for a call that has no part in safety."""


class Table:
    """A mailbox that only keeps its latest entries. The model delivers them."""

    read: Any = None

    def __init__(self, is_complete: bool = True) -> None:
        self.is_complete = is_complete
        self.entries: dict[int, Any] = {}  # by kind, since there is only one slot

    def put(self, entry: Any, urgency: Urgency) -> None:
        self.entries[entry.key[0]] = entry

    def drop(self, key: Key, urgency: Urgency) -> None:
        self.entries.pop(key[0], None)

    def send_again(self) -> None:
        """The model may always deliver an entry again."""

    def close(self) -> None:
        """Its last entries may still be on their way."""
