"""Saves which machine had each sender's address, so that a restart gives no grant to the next holder of an old one."""

import asyncio
import contextlib
from collections.abc import Mapping
from pathlib import Path

from airfare.radio.linux.files import save_lines


class SavedMacs:
    def __init__(self, path: Path | None) -> None:
        self._path = path
        self.macs: Mapping[str, bytes] = {}  # by address and stream
        with contextlib.suppress(OSError, ValueError):
            lines = path.read_text().splitlines() if path else []
            self.macs = {address: bytes.fromhex(mac) for address, mac in map(str.split, lines)}

    async def save(self, macs: Mapping[str, bytes]) -> None:
        """A relay that is catching up knows none yet. After a failure, the next call tries again."""
        if self._path and macs and macs != self.macs:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(save_lines, self._path, [f"{each} {mac.hex()}" for each, mac in macs.items()])
                self.macs = macs
