"""Says which files a manifest lists, in a form that is small enough to remember.

A segment's URL does not name its title. But a track's files are a series: their paths differ only in a number.
A series is written as such a path, with `#` in place of the number. A file with no number is a series by itself.
A server may tell titles apart only by their queries, so a series also has the parameters that its URLs share.
"""

import posixpath
import re
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import lru_cache
from typing import TypeAlias
from urllib.parse import unquote

from msgspec import Struct, structs

from airfare_video.manifests.title import path_of

NUMBER = "#"
ANY_NUMBER = -(10**18), 10**19
"""ffmpeg's sound can begin before time 0."""
LEAST_LEEWAY = 8
MAX_NUMBERS_IN_A_PATH = 8

_NUMBER = re.compile(r"(?<![0-9])[0-9]{1,19}(?![0-9])")


class Members(Struct, frozen=True, array_like=True):
    """Which URLs of a series a manifest lists. It has only hashes of their queries, since it is saved."""

    numbers: tuple[int, int]  # the lowest and the highest
    shared: frozenset[int]  # the parameters, with their values, that all of them have
    names: frozenset[int]  # of the parameters that any of them has

    @classmethod
    def of(cls, refs: Sequence[str], numbers: tuple[int, int]) -> "Members":
        queries = {ref.partition("?")[2]: ref for ref in refs}.values()
        return cls(
            numbers, frozenset.intersection(*map(_parameters, queries)), frozenset().union(*map(_names, queries))
        )

    def include(self, ref: str, number: int) -> bool:
        low, high = self.numbers
        return low <= number <= high and self.agree_with(ref) and _names(ref) <= self.names

    def agree_with(self, ref: str) -> bool:
        return self.shared <= _parameters(ref)

    def with_leeway(self) -> "Members":
        """For a channel, whose player may have read its playlist a little earlier or later."""
        low, high = self.numbers
        leeway = max(high - low, LEAST_LEEWAY)
        return structs.replace(self, numbers=(max(0, low - leeway), min(high + leeway, ANY_NUMBER[1])))

    def as_read_at(self, manifest: str, earlier: "Members | None") -> "Members":
        """A player may repeat its manifest's query. A signature that changes between readings names no title."""
        shared = self.shared & earlier.shared if earlier else self.shared
        return Members(self.numbers, shared, self.names | _names(manifest))


Listed: TypeAlias = Mapping[str, Members]
"""By series."""


def of_path(path: str, stem: str = "") -> tuple[str, int]:
    """Its series, and its number. `stem` is its playlist's name, to which ffmpeg adds the number with no separator."""
    name_at = path.rfind("/") + 1
    begin = name_at + len(stem) * path.startswith(stem, name_at)
    rest, suffix = posixpath.splitext(path[begin:])
    if not (numbers := list(_NUMBER.finditer(rest))):
        return path, 0
    last = numbers[-1]
    return path[:begin] + rest[: last.start()] + NUMBER + rest[last.end() :] + suffix, int(last[0])


def group(urls: Iterable[str], stem: str) -> Iterator[tuple[str, Members]]:
    """One URL of each series, with the members that the series has."""
    found: dict[str, dict[str, int]] = {}
    for url in urls:
        series, number = of_path(path_of(url), stem)
        found.setdefault(series, {})[url] = number
    for its in found.values():
        yield next(iter(its)), Members.of(list(its), (min(its.values()), max(its.values())))


def lists(listed: Listed, ref: str) -> bool:
    return any(name in listed and listed[name].include(ref, number) for name, number in readings(ref))


@lru_cache(maxsize=16)
def readings(ref: str) -> Sequence[tuple[str, int]]:
    """Each series that a file could be of, with its number there. The most specific comes first."""
    path = path_of(ref)
    found = [(path, 0)]
    for digits in reversed(list(_NUMBER.finditer(path))[-MAX_NUMBERS_IN_A_PATH:]):
        first, end = digits.span()
        starts = range(first - path.endswith("-", 0, first), end)
        found += [(path[:start] + NUMBER + path[end:], int(path[start:end])) for start in reversed(starts)]
    return found


def likeness(ref: str, other: str) -> int:
    return len(_parameters(ref) & _parameters(other))


def _parameters(ref: str) -> frozenset[int]:
    return frozenset(map(_hash, filter(None, ref.partition("?")[2].split("&"))))


def _names(ref: str) -> frozenset[int]:
    return frozenset(_hash(each.partition("=")[0]) for each in ref.partition("?")[2].split("&") if each)


def _hash(text: str) -> int:
    return zlib.crc32(ascii(unquote(text)).encode())
