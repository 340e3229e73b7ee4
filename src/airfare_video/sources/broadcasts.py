"""Tells one broadcast on a channel from the next, since a packager that restarts may use every name again.

When it cannot tell, it says that the broadcast is a new one. That only costs a village some downloads.
"""

import itertools
import time
from collections.abc import Hashable
from dataclasses import dataclass

from airfare_video.manifests.title import Playlist

UNSEEN_S = 2.0
"""No broadcast begins, and has listed anything, within this time."""


@dataclass(frozen=True)
class _Sighting:
    playlist: Playlist
    number: int
    earliest: int  # of the segments that the broadcast was seen to list; it need not have counted from 0
    at: float


class Broadcasts:
    def __init__(self, kept_s: float, stale_s: float) -> None:
        """A track is remembered for `kept_s`. A playlist that it is shown may be `stale_s` old."""
        self._kept_s, self._stale_s = kept_s, stale_s
        self._latest: dict[Hashable, _Sighting] = {}
        self._numbers = itertools.count()

    def number(self, track: Hashable, playlist: Playlist) -> int:
        """It stays the same only while each of the track's playlists carries on from the one before."""
        now = time.monotonic()
        self._latest = {its: each for its, each in self._latest.items() if now < each.at + self._kept_s}
        last = self._latest.get(track)
        if last and self._carries_on(last, playlist, now - last.at):
            self._latest[track] = _Sighting(playlist, last.number, last.earliest, now)
        else:
            self._latest[track] = _Sighting(playlist, next(self._numbers), playlist.first_number, now)
        return self._latest[track].number

    def _carries_on(self, last: _Sighting, new: Playlist, unseen_s: float) -> bool:
        old = last.playlist
        shared = min(old.end_number, new.end_number) - 1
        segment = old.segment(shared)
        if (old.broadcast, old.init, segment) != (new.broadcast, new.init, new.segment(shared)) or not segment:
            return old is new
        if new.broadcast is not None:  # Of two lists that follow the clock, the later may be finished first.
            return new.end_number >= old.end_number - 1
        # HLS does not say when a broadcast began. A new one takes as long as the old one did to count as far.
        old_length_s = (old.end_number - 1 - last.earliest) * segment.duration_s
        return new.end_number >= old.end_number and unseen_s < max(UNSEEN_S, old_length_s - self._stale_s)
