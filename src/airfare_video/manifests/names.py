"""The URLs that the origin makes up. Every other URL names a file of its source, and always gives that file's bytes.

For `film/manifest.mpd`:

    film/manifest.m3u8, film/manifest.mpd.m3u8   the title as HLS
    film/manifest.auto.m3u8                      HLS with one track, whose rendition the origin chooses
    film/manifest.mpd.track-2.m3u8               the playlist of one track
    film/manifest.mpd.track-auto.m3u8            the playlist of the steered track
    film/low-17.m4s?airfare-auto=...             a segment of the lowest rendition, or a better one in its place
    film/high.m3u8?airfare-of=...                a variant, for a player that has read the playlist of them all

A title in HLS has its own playlists. Its steered track is the lowest rendition's playlist, with `airfare-auto` too.
"""

import re
import string
from collections.abc import Mapping
from enum import StrEnum
from typing import NamedTuple
from urllib.parse import quote, unquote, unquote_to_bytes

from msgspec.structs import replace

from airfare_video.errors import Missing
from airfare_video.manifests.title import Part, folder_of, path_of, suffix_of

_TRACK = re.compile(r"(.+\.(?:mpd|m3u8))\.track-(auto|\d{1,3})\.m3u8")
_MARK = re.compile(r"(\w{0,16}),([^,]+)(?:,(\d{1,18}-\d{1,18})?,([^,]*)(?:,(\d{1,18}-\d{1,18}))?)?")
_ESCAPE = re.compile(r"%([\da-fA-F]{2})")
_UNRESERVED = string.ascii_letters + string.digits + "-._~"
_DELIMITERS = "!$&'()*+,;=:@"
"""A server may read these differently if they are percent-encoded."""

OUR_PARAMETERS = ("CMCD=", "airfare-")
"""Those in a query that are for the origin, and not for its source."""
LONG_QUERY, LONGEST_REF = 200, 8192
_SAME_PARAMETERS = re.compile(r"airfare-(\d{1,4})-(\d{1,4})")

VARIANT_OF = "airfare-of"
"""In a variant's URL, the ref of its title. Without it, the player knows no lower rendition to fall back on."""


class Role(StrEnum):
    """The name of a mark's query parameter."""

    PLAY = "airfare-play"  # The file, or the mark's range of it, is sent as it is.
    AUTO = "airfare-auto"  # Another rendition's segment may be sent in its place.
    ENDLESS = "airfare-endless"  # Every later segment of its live track follows it, in the same answer.


class Mark(NamedTuple):
    """What a steered player's URLs say about it. It is all that a restarted origin needs in order to answer."""

    role: Role
    player: str  # a random name, given each time that a title is opened
    title: str  # the ref of its manifest
    byte_range: str | None = None  # of the segment, if that is a part of its file
    header: Part | None = None  # the initialization segment that the player has read

    def on(self, ref: str) -> str:
        """The ref with this mark. Refs in the same folder are written without it, to keep playlists short."""
        header = self.header and replace(self.header, ref=_abridged(self.header.ref, ref))
        return with_query(ref, self._replace(title=_abridged(self.title, ref), header=header)._written(folder_of(ref)))

    @property
    def query(self) -> str:
        """The mark as a parameter that suits any URL."""
        return self._written("")

    def _written(self, folder: str) -> str:
        fields = [self.player, self.title.removeprefix(folder), self.byte_range or ""]
        if self.header:
            fields += [self.header.ref.removeprefix(folder), self.header.byte_range or ""]
        value = ",".join(quote(field.removeprefix("bytes=")) for field in fields).rstrip(",")
        return f"{self.role}={value.replace('%', '%25')}"

    @classmethod
    def parse(cls, query: Mapping[str, str], ref: str) -> "Mark | None":
        """Raises Missing if the request for that ref has a mark that the origin cannot have written."""

        def whole(field: str) -> str:
            named = unquote(field) if field.startswith("/") else folder_of(ref) + unquote(field)
            if "/." in unquote(path_of(named)):
                raise Missing
            return _unabridged(named, ref)

        if (role := next((role for role in Role if role in query), None)) is None:
            return None
        value = query[role]
        if not (found := _MARK.fullmatch(value) or _MARK.fullmatch(value + ",")):
            raise Missing
        player, title, span, header, header_span = found.groups()
        header_part = Part(whole(header), header_span and f"bytes={header_span}") if header else None
        return cls(role, player, whole(title), span and f"bytes={span}", header_part)


def _abridged(named: str, ref: str) -> str:
    """Writes `airfare-2-9` in place of parameters that are the same as the ref's own, from number 2 up to 9.

    Jellyfin repeats a query of over 1 kB in every URL. With three copies, a URL is too long for ffmpeg and the origin.
    """
    if len(_query(named)) < LONG_QUERY:
        return named
    places = {parameter: at for at, parameter in enumerate(_sources_parameters(ref))}
    parts: list[str | range] = []
    for parameter in _query(named)[1:].split("&"):
        if (at := places.get(parameter)) is None:
            parts.append(parameter)
        elif parts and isinstance(run := parts[-1], range) and run.stop == at:
            parts[-1] = range(run.start, at + 1)
        else:
            parts.append(range(at, at + 1))
    written = (each if isinstance(each, str) else f"airfare-{each.start}-{each.stop}" for each in parts)
    return f"{path_of(named)}?{'&'.join(written)}"


def _unabridged(named: str, ref: str) -> str:
    """Raises Missing if `_abridged` cannot have written it."""
    if "airfare-" not in _query(named):
        return named
    own, parameters, length = _sources_parameters(ref), [], 0
    for parameter in _query(named)[1:].split("&"):
        run = _SAME_PARAMETERS.fullmatch(parameter)
        parameters.append("&".join(own[int(run[1]) : int(run[2])]) if run else parameter)
        if (length := length + len(parameters[-1])) > LONGEST_REF:
            raise Missing
    return f"{path_of(named)}?{'&'.join(parameters)}"


def _sources_parameters(ref: str) -> list[str]:
    return [each for each in _query(ref)[1:].split("&") if not each.startswith(OUR_PARAMETERS)]


class TrackName(NamedTuple):
    """The name of a playlist that the origin writes."""

    manifest: str
    track: int | None = None  # None for the steered track

    @property
    def ref(self) -> str:
        track = "auto" if self.track is None else self.track
        return f"{path_of(self.manifest)}.track-{track}.m3u8{_query(self.manifest)}"

    @classmethod
    def parse(cls, ref: str) -> "TrackName | None":
        found = _TRACK.fullmatch(path_of(ref))
        return cls(found[1] + _query(ref), None if found[2] == "auto" else int(found[2])) if found else None


def as_variant(url: str, title: str) -> str:
    return with_query(url, f"{VARIANT_OF}={quote(title, errors='surrogateescape')}")


def title_of_variant(query: Mapping[str, str]) -> str | None:
    """Raises Missing if the origin cannot have written it."""
    if (title := query.get(VARIANT_OF)) is not None and (title[:1] != "/" or "/." in unquote(path_of(title))):
        raise Missing
    return title


def sources_of(ref: str) -> list[str]:
    """The files from which the answer for a ref can be made, in the order in which to look for them."""
    path = path_of(ref)
    if name := TrackName.parse(ref):
        return [name.manifest]
    if path.endswith(".mpd.m3u8"):
        return [with_suffix(ref, "")]
    if is_auto(ref):
        ref = path.removesuffix(".auto.m3u8") + ".m3u8" + _query(ref)
    return [ref, with_suffix(ref, ".mpd")] if suffix_of(ref) == ".m3u8" else [ref]


def normalized(ref: str) -> str:
    """One spelling for all those that every server must treat as the same (RFC 3986, section 6.2.2)."""

    def unescaped(found: re.Match[str]) -> str:
        character = chr(int(found[1], 16))
        return character if character in _UNRESERVED else found[0].upper()

    path = quote(path_of(ref), safe=_DELIMITERS + "/%", errors="surrogateescape")
    return _ESCAPE.sub(unescaped, path) + _query(ref)


def plain(ref: str, delimiters: str = "") -> str:
    """One spelling for all those that name the same file on a disk."""
    path = unquote_to_bytes(path_of(ref).encode(errors="surrogateescape"))
    return quote(re.sub(rb"//+", b"/", path), safe="/" + delimiters) + _query(ref)


def is_plain(ref: str) -> bool:
    """Whether a village may cache it: it has no query, and is one of at most two spellings of its file.

    The town would take a leading `/screen/NAME` off, and so would know one file by any number of names.
    """
    is_one_spelling = ref in (plain(ref), plain(ref, _DELIMITERS))
    return is_one_spelling and not _query(ref) and not ref.startswith(("/screen/", "/to/"))


def relative(ref: str, to: str) -> str:
    """A URL for a ref, relative to another. It works behind any proxy, and keeps the viewer's prefix."""
    folder = folder_of(to)
    if ref.startswith(folder) and ":" not in path_of(ref):
        return ref.removeprefix(folder)
    return "./" + "../" * (folder.count("/") - 1) + ref[1:]


def with_query(ref: str, parameters: str) -> str:
    return f"{ref}{'&' if '?' in ref else '?'}{parameters}"


def with_suffix(ref: str, suffix: str) -> str:
    return path_of(ref).rpartition(".")[0] + suffix + _query(ref)


def is_auto(ref: str) -> bool:
    return path_of(ref).endswith(".auto.m3u8")


def _query(ref: str) -> str:
    return ref.removeprefix(path_of(ref))
