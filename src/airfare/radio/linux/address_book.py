"""Remembers which relay had which addresses, since a capacity file knows a router by its relay's name.

It is saved, because a neighbour's relay may stay stopped while this one restarts.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from airfare.radio.discovery import Self
from airfare.radio.linux.saving import SavedFile

MAC_BYTES = 6
MAX_ENTRIES = 16_384  # Beyond this, those that have not been heard for longest are forgotten.


class AddressBook(SavedFile):
    """Of one interface."""

    def __init__(self, path: Path | None = None) -> None:
        super().__init__(path)
        self.relays: dict[bytes, str] = {}  # by packed IP address and by MAC address, the most lately heard last
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            self.relays = msgspec.json.decode(path.read_text(), type=dict[bytes, str]) if path else {}
        self.macs = self._latest_macs()

    def note(self, heard: Iterable[Self], holders: dict[bytes, str]) -> None:
        for address, relay in ({each.mac: each.name for each in heard if each.mac} | holders).items():
            if self.relays.pop(address, None) != relay:
                self._unsaved.set()
            self.relays[address] = relay
        for address in list(self.relays)[:-MAX_ENTRIES]:
            del self.relays[address]
        self.macs = self._latest_macs()

    def _latest_macs(self) -> dict[str, bytes]:
        return {relay: address for address, relay in self.relays.items() if len(address) == MAC_BYTES}

    def _lines(self) -> Iterable[object]:
        return [msgspec.json.encode(self.relays).decode()]
