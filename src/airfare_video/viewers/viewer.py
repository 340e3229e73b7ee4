"""One screen that watches one title."""

import asyncio
import math
import time
import zlib
from collections.abc import Iterator
from contextlib import contextmanager

from airfare.model.ladder import Kbps
from airfare_video.manifests.series import Listed
from airfare_video.manifests.title import Title
from airfare_video.viewers.bid import Bid
from airfare_video.viewers.chooser import Chooser
from airfare_video.viewers.throughput import Throughput

USE_MEMORY_S = 10.0
"""The time constant of the average rate at which a viewer fetches."""
PLAYLISTS_AT_ONCE = 3
"""Those of picture, sound and subtitles can wait to be sent without using one of their household's turns."""
MAX_LISTS = 32
"""The manifests and playlists whose files a viewer remembers."""
BUSY_SHARE = 0.5
"""A viewer that uses this much of its grant may be limited by it, and so asks for all that it could use."""
ROOM_TO_CLIMB = 3.0
"""Any other keeps this many times its use. A player takes a rendition of twice the rate only with a third to spare."""


class Viewer:
    def __init__(self, screen: str, title: Title, bid: Bid) -> None:
        self.screen = screen  # its name; empty for all of an address's players that give none
        self.player = ""  # the name in its mark, if it is steered
        self.title = title
        self.files: dict[str, Listed] = {}  # by the path of the manifest or playlist that told its player of them
        self.bid = bid
        self.chooser = Chooser()
        self.throughput = Throughput()  # measured only while it has no grant and no fixed rate
        self.obstacle = ""  # why the origin could not choose its rendition
        self.live_playlists: dict[str, float] = {}  # when it last got each that lacked its newest segments
        self.turn = asyncio.Lock()  # held by the one of its downloads that waits at the pacer
        self.playlist_turns = asyncio.Semaphore(PLAYLISTS_AT_ONCE)
        self.seen_at = time.monotonic()
        """When it last asked for anything, or took bytes."""
        self.fetched_at = self.seen_at
        """Likewise, of media."""
        self.began_at = self.seen_at
        """When it last began to watch, or was last held or kept below its grant."""
        self.queued_at = self.seen_at
        """Its household's screens play in this order."""
        self.held_requests = 0
        self.sent_bytes = 0
        """Since its use was last measured."""
        self.use_kbps = 0.0
        self._measured_at = self.seen_at
        self._manifest_at = -math.inf

    @property
    def base_kbps(self) -> Kbps:
        return self.bid.ladder[0][0]

    @property
    def top_kbps(self) -> Kbps:
        return self.bid.ladder[-1][0]

    def checksum(self, folder: str) -> int:
        """Tells it from its household's other viewers after a restart, given the folder of its title."""
        return zlib.crc32(ascii((self.screen, self.player, folder)).encode())

    def note_files(self, path: str, listed: Listed) -> None:
        self.files.pop(path, None)
        self.files[path] = listed
        if len(self.files) > MAX_LISTS:
            del self.files[next(iter(self.files))]

    @contextmanager
    def holding(self) -> Iterator[None]:
        self.held_requests += 1
        try:
            yield
        finally:
            self.held_requests -= 1

    def opens_title(self, idle_s: float) -> bool:
        """Call it for each manifest. A player that only keeps a live manifest fresh may be paused."""
        last_at, self._manifest_at = self._manifest_at, time.monotonic()
        return self._manifest_at - last_at > idle_s

    def measure_use(self, now: float, is_served: bool) -> None:
        if is_served:
            self.use_kbps *= math.exp((self._measured_at - now) / USE_MEMORY_S)
            self.use_kbps += self.sent_bytes / 125 / USE_MEMORY_S
        if not is_served or self.chooser.holds_back:  # Then its use says nothing of what it could use.
            self.began_at = now
        self.sent_bytes, self._measured_at = 0, now

    def wanted_kbps(self, granted_kbps: Kbps) -> float:
        is_measured = self._measured_at > self.began_at + 2 * USE_MEMORY_S
        if not is_measured or self.use_kbps >= BUSY_SHARE * granted_kbps:
            return self.top_kbps
        # A still scene takes little. But with a lower grant, the origin would choose a lower rendition for it.
        chosen_kbps = (
            self.bid.needs[: self.chooser.rendition + 1][-1] if self.use_kbps and self.chooser.rendition else 0
        )
        return min(self.top_kbps, max(self.base_kbps, chosen_kbps, ROOM_TO_CLIMB * self.use_kbps))
