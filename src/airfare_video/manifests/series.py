"""Says which files a manifest lists, in a form that is small enough to remember.

A segment's URL does not name its title. But a track's files are a series: their paths differ only in a number.
A series is written as such a path, with `#` in place of the number. A file with no number is a series by itself.
"""

import posixpath
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import TypeAlias

from airfare_video.manifests.title import path_of

Numbers: TypeAlias = tuple[int, int]
"""The lowest and the highest."""
Listed: TypeAlias = Mapping[str, Numbers]
"""By series."""

NUMBER = "#"
ANY_NUMBER: Numbers = 0, 10**19
ANY_TIME: Numbers = -(10**18), 10**19
"""ffmpeg's sound can begin before time 0."""
MAX_NUMBERS_IN_A_PATH = 8

_NUMBER = re.compile(r"(?<![0-9])[0-9]{1,19}(?![0-9])")


def of_path(path: str, stem: str = "") -> tuple[str, int]:
    """Its series, and its number. `stem` is its playlist's name, to which ffmpeg adds the number with no separator."""
    name_at = path.rfind("/") + 1
    begin = name_at + len(stem) * path.startswith(stem, name_at)
    rest, suffix = posixpath.splitext(path[begin:])
    if not (numbers := list(_NUMBER.finditer(rest))):
        return path, 0
    last = numbers[-1]
    return path[:begin] + rest[: last.start()] + NUMBER + rest[last.end() :] + suffix, int(last[0])


def group(urls: Iterable[str], stem: str) -> Iterator[tuple[str, Numbers]]:
    """One URL of each series, with the numbers that the series has."""
    found: dict[str, tuple[str, list[int]]] = {}
    for url in urls:
        series, number = of_path(path_of(url), stem)
        found.setdefault(series, (url, []))[1].append(number)
    return ((url, (min(numbers), max(numbers))) for url, numbers in found.values())


def readings(ref: str) -> list[tuple[str, int]]:
    """Each series that a file could be of, with its number there. The most specific comes first."""
    path = path_of(ref)
    found = [(path, 0)]
    for digits in reversed(list(_NUMBER.finditer(path))[-MAX_NUMBERS_IN_A_PATH:]):
        first, end = digits.span()
        starts = range(first - path.endswith("-", 0, first), end)
        found += [(path[:start] + NUMBER + path[end:], int(path[start:end])) for start in reversed(starts)]
    return found


def includes(numbers: Numbers | None, number: int) -> bool:
    return numbers is not None and numbers[0] <= number <= numbers[1]
