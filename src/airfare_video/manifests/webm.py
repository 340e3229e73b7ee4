"""Reads the time stamps of WebM (RFC 8794 and RFC 9559)."""

from collections.abc import Iterator

HEADER, CLUSTER = bytes.fromhex("1a45dfa3"), bytes.fromhex("1f43b675")

_PARENTS = CLUSTER, *map(bytes.fromhex, ("18538067", "1549a966", "a0"))  # with Segment, Info and BlockGroup
_SCALE, _CLUSTER_TIME, *_BLOCKS = map(bytes.fromhex, ("2ad7b1", "e7", "a1", "a3"))
_USUAL_TICK_NS = 1_000_000


def duration_s(beginning: bytes, clusters: bytes) -> float:
    """From their first frame to their last. `beginning` is that of their file."""
    scales = (int.from_bytes(content[:8]) for kind, content in _elements(beginning) if kind == _SCALE)
    ticks, cluster_ticks = [], 0
    for kind, content in _elements(clusters):
        if kind == _CLUSTER_TIME:
            cluster_ticks = int.from_bytes(content[:8])
        elif kind in _BLOCKS and content:
            at = _width(content[0])  # after its track's number
            ticks.append(cluster_ticks + int.from_bytes(content[at : at + 2], signed=True))
    return (max(ticks, default=0) - min(ticks, default=0)) * next(scales, _USUAL_TICK_NS) / 1e9


def _elements(data: bytes) -> Iterator[tuple[bytes, bytes]]:
    """The identifier and the content of each, with the children of `_PARENTS` in their place."""
    at = 0
    while at < len(data) and (size_at := at + _width(data[at])) < len(data):
        kind, width = data[at:size_at], _width(data[size_at])
        at = size_at + width
        if kind not in _PARENTS:
            size = int.from_bytes(data[size_at:at]) % (1 << 7 * width)
            yield kind, data[at : at + size]
            at += size


def _width(first_byte: int) -> int:
    return 9 - first_byte.bit_length()
