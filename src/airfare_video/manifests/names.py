"""The names of what an origin makes from a manifest, which are in no folder.

For `film/manifest.mpd`, and likewise for `film/master.m3u8`:

    film/manifest.m3u8                      HLS, with every rendition
    film/manifest.auto.m3u8                 HLS, with one track, whose rendition the origin chooses
    film/manifest.mpd.track-2.m3u8          the segments of one track
    film/manifest.mpd.track-auto.m3u8       the segments of the track that the origin chooses for
    film/manifest.mpd.track-auto-17.m4s     one of those segments
    film/manifest.mpd.track-2-from-17.m4s   a segment of a live track and all that follow it, as one endless file
"""

import re
import string
from typing import NamedTuple
from urllib.parse import quote, unquote_to_bytes

from airfare_video.manifests.title import path_of

_NAME = re.compile(r"(.+\.(?:mpd|m3u8))\.track-(auto|\d{1,3})(?:\.m3u8|(-from)?-(\d{1,18})\.(?:m4s|ts))")
PREFIX = r"(?:/to/(?P<relay>[^/]+))?(?:/screen/(?P<screen>[\w-]{1,64}))?"
"""What may come before a ref in a URL, to say who is asking."""
_ESCAPE = re.compile(r"%([\da-fA-F]{2})")
_UNRESERVED = string.ascii_letters + string.digits + "-._~"
_DELIMITERS = "!$&'()*+,;=:@"
"""A server may read these otherwise if they are percent-encoded."""


class Name(NamedTuple):
    """Of a track's playlist, or with a number, of one of its segments."""

    manifest: str
    track: int | None = None  # None for the one that the origin chooses for
    number: int | None = None
    endless: bool = False

    def ref(self, suffix: str) -> str:
        track = "auto" if self.track is None else self.track
        number = "" if self.number is None else f"{'-from' * self.endless}-{self.number}"
        return f"{path_of(self.manifest)}.track-{track}{number}{suffix}{_query(self.manifest)}"

    @classmethod
    def parse(cls, ref: str) -> "Name | None":
        if not (found := _NAME.fullmatch(path_of(ref))):
            return None
        track, number = (int(digits) if digits and digits != "auto" else None for digits in (found[2], found[4]))
        return cls(found[1] + _query(ref), track, number, bool(found[3]))


def normalized(ref: str) -> str:
    """The one spelling of all those that every server must take for the same (RFC 3986, section 6.2.2)."""

    def unescaped(found: re.Match[str]) -> str:
        character = chr(int(found[1], 16))
        return character if character in _UNRESERVED else found[0].upper()

    path = quote(path_of(ref), safe=_DELIMITERS + "/%", errors="surrogateescape")
    return _ESCAPE.sub(unescaped, path) + _query(ref)


def plain(ref: str, delimiters: str = "") -> str:
    """The one spelling of all those that name the same file on a disk."""
    path = unquote_to_bytes(path_of(ref).encode(errors="surrogateescape"))
    return quote(re.sub(rb"//+", b"/", path), safe="/" + delimiters) + _query(ref)


def is_plain(ref: str) -> bool:
    """Whether it has no query, and escapes all of its delimiters or none. So a file has two such names at most.

    Nor may it begin as a prefix does. The origin upstream would take that off, and so know one file by any number.
    """
    has_prefix = (found := re.match(f"({PREFIX})/", ref)) and found[1]
    return not _query(ref) and not has_prefix and ref in (plain(ref), plain(ref, _DELIMITERS))


def with_suffix(ref: str, suffix: str) -> str:
    return path_of(ref).rpartition(".")[0] + suffix + _query(ref)


def auto_of(manifest: str) -> str:
    return with_suffix(manifest, ".auto.m3u8")


def without_auto(ref: str) -> str:
    """The same ref, unless it names a title's server-chosen form."""
    return path_of(ref).removesuffix(".auto.m3u8") + ".m3u8" + _query(ref) if is_auto(ref) else ref


def is_auto(ref: str) -> bool:
    return path_of(ref).endswith(".auto.m3u8")


def _query(ref: str) -> str:
    return ref.removeprefix(path_of(ref))
