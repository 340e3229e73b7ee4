"""The names of what an origin makes from a manifest, which are in no folder.

For `film/manifest.mpd`, and likewise for `film/master.m3u8`:

    film/manifest.m3u8                  HLS, with every rendition
    film/manifest.auto.m3u8             HLS, with one track, whose rendition the origin chooses
    film/manifest.mpd.track-2.m3u8      the segments of one track
    film/manifest.mpd.track-auto.m3u8   the segments of the track that the origin chooses for
    film/manifest.mpd.auto-17.m4s       one of those segments
    film/manifest.mpd.auto-from-17.m4s  that segment of a live channel and all that follow, as one endless file
    film/manifest.mpd.2-from-17.m4s     likewise, of one track
"""

import re
from typing import NamedTuple

from airfare_video.manifests.title import path_of, suffix_of

_TRACK = re.compile(r"(.+\.(?:mpd|m3u8))\.track-(\d{1,3}|auto)\.m3u8")
_SEGMENT = re.compile(r"(.+\.(?:mpd|m3u8))\.(auto|\d{1,3}(?=-from))(-from)?-(\d{1,18})\.(?:m4s|ts)")


class TrackName(NamedTuple):
    manifest: str
    track: int | None  # None for the one that the origin chooses for

    @property
    def ref(self) -> str:
        return _extend(self.manifest, f".track-{'auto' if self.track is None else self.track}.m3u8")

    @classmethod
    def parse(cls, ref: str) -> "TrackName | None":
        found = _TRACK.fullmatch(path_of(ref))
        return found and cls(found[1] + _query(ref), None if found[2] == "auto" else int(found[2]))


class SegmentName(NamedTuple):
    manifest: str
    number: int
    suffix: str = ".m4s"
    track: int | None = None
    endless: bool = False

    @property
    def ref(self) -> str:
        track = "auto" if self.track is None else self.track
        return _extend(self.manifest, f".{track}{'-from' * self.endless}-{self.number}{self.suffix}")

    @classmethod
    def parse(cls, ref: str) -> "SegmentName | None":
        if not (found := _SEGMENT.fullmatch(path_of(ref))):
            return None
        track = None if found[2] == "auto" else int(found[2])
        return cls(found[1] + _query(ref), int(found[4]), suffix_of(ref), track, bool(found[3]))


def with_suffix(ref: str, suffix: str) -> str:
    return path_of(ref).rpartition(".")[0] + suffix + _query(ref)


def auto_of(manifest: str) -> str:
    return with_suffix(manifest, ".auto.m3u8")


def without_auto(ref: str) -> str:
    """The same ref, unless it names a title's server-chosen form."""
    return path_of(ref).removesuffix(".auto.m3u8") + ".m3u8" + _query(ref) if is_auto(ref) else ref


def is_auto(ref: str) -> bool:
    return path_of(ref).endswith(".auto.m3u8")


def _extend(ref: str, ending: str) -> str:
    return path_of(ref) + ending + _query(ref)


def _query(ref: str) -> str:
    return ref.removeprefix(path_of(ref))
