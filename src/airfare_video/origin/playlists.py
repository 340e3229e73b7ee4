"""Writes the playlist of one track, with a steered player's mark on each segment."""

import time
from bisect import bisect_right
from dataclasses import replace
from functools import partial
from itertools import accumulate

from airfare_video.manifests import hls, names
from airfare_video.manifests.names import Mark, Role
from airfare_video.manifests.title import LIVE_DELAY_S, Part, Playlist, Segment
from airfare_video.origin import players
from airfare_video.origin.asking import Ask
from airfare_video.tasks import in_thread
from airfare_video.viewers.viewer import Viewer

UNLISTED_IN_TOWN, UNLISTED_IN_VILLAGE = 1, 4
"""The newest live segments that a steered player is not told of. A segment can be replaced only once the next one
exists, and a village then needs time to fetch it."""
START = "airfare-from"
"""In the URL of an endless track's playlist: the Unix time at which it begins, so that sound and picture agree."""
OPENING_ROUND_TRIPS = 10
"""ffmpeg takes this many to reach the picture, and the channel goes on meanwhile."""
START_KEPT_S = 20.0
"""A player that asks any later than this has lost its connection, and begins anew."""
REFRESHED_S = 15.0
"""A player has left a live playlist that it has not asked for in this time."""


def with_start(ask: Ask, ref: str, lowest: Playlist) -> str:
    opening_s = min(LIVE_DELAY_S / 2, OPENING_ROUND_TRIPS * ask.round_trip_s)
    return names.with_query(ref, f"{START}={round(_usual_start(lowest) + opening_s)}")


async def write(ask: Ask, viewer: Viewer, playlist: Playlist, is_steered: bool, is_village: bool) -> bytes:
    mark = ask.mark or (Mark(Role.PLAY, "", viewer.title.ref) if is_steered else None)
    if mark and mark.role is Role.ENDLESS:
        playlist = _endless(playlist, ask.request.query.get(START, ""))
    elif mark:
        playlist = _without_newest(ask, viewer, playlist, UNLISTED_IN_VILLAGE if is_village else UNLISTED_IN_TOWN)
    # GStreamer can then leave a segment unfinished. In a track with sound, each discontinuity would be a click.
    discontinuous = players.is_playbin(ask) and is_steered and bool(viewer.title.sounds)

    def work() -> bytes:
        listed = _marked(playlist, mark, is_steered) if mark else playlist
        return hls.write_playlist(listed, partial(names.relative, to=ask.ref), discontinuous)

    return await in_thread(work)


def _without_newest(ask: Ask, viewer: Viewer, playlist: Playlist, unlisted: int) -> Playlist:
    """VLC refreshes no playlist once one has ended. So none ends until it has seen the last segments of them all."""
    now, count = time.monotonic(), len(playlist.segments)
    others = {ref: at for ref, at in viewer.live_playlists.items() if ref != ask.ref and now < at + REFRESHED_S}
    viewer.live_playlists = others | ({ask.ref: now} if playlist.live else {})
    if playlist.live:
        return replace(playlist, segments=playlist.segments[: count - min(unlisted, count // 2)])
    return replace(playlist, live=True) if others else playlist


def _endless(playlist: Playlist, start: str) -> Playlist:
    """It lists one segment, which all later ones follow. Once the event has ended, the player has had all of it."""
    skipped = len(playlist.segments)
    if playlist.live:
        usual = _usual_start(playlist)
        at = int(start) if start.isdecimal() and len(start) < 20 and abs(usual - int(start)) < START_KEPT_S else usual
        ends = list(accumulate(segment.duration_s for segment in playlist.segments[:-1]))
        skipped = bisect_right(ends, at - (playlist.began_at or 0))
    first_number, segments = playlist.first_number + skipped, playlist.segments[skipped:][:1]
    return replace(playlist, first_number=first_number, segments=segments, began_at=None)


def _usual_start(playlist: Playlist) -> float:
    return (playlist.began_at or 0) + sum(segment.duration_s for segment in playlist.segments) - LIVE_DELAY_S - 1


def _marked(playlist: Playlist, mark: Mark, is_steered: bool) -> Playlist:
    """A segment's range goes into its mark. ffmpeg 9 stops after the first range that a playlist lists itself."""
    role = Role.AUTO if is_steered and mark.role is not Role.ENDLESS else mark.role
    header = None if role is Role.PLAY else playlist.init

    def marked(segment: Segment) -> Segment:
        url = Mark(role, mark.player, mark.title, segment.part.byte_range, header).on(segment.part.ref)
        return Segment(Part(url), segment.duration_s, segment.is_discontinuous)

    init = playlist.init and Part(mark._replace(role=Role.PLAY).on(playlist.init.ref), playlist.init.byte_range)
    return replace(playlist, init=init, segments=tuple(map(marked, playlist.segments)))
