"""HTTP's byte ranges."""

import re

from airfare_video.errors import SourceError

_RANGE = re.compile(r"bytes=(\d{0,18})-(\d{0,18})")


def select(byte_range: str | None, size: int) -> tuple[range, dict[str, str]]:
    """The bytes of a file that a Range header asks for, and the headers that describe them."""
    if byte_range is None:
        return range(size), {}
    found = _RANGE.fullmatch(byte_range)
    first, last = found.groups() if found else ("", "")
    if first:
        span = range(int(first), min(size, int(last) + 1) if last else size)
    else:
        span = range(max(0, size - int(last or 0)), size)
    if not span:
        raise SourceError("The file has no such bytes.", 416, {"Content-Range": f"bytes */{size}"})
    return span, {"Content-Range": f"bytes {span[0]}-{span[-1]}/{size}"}
