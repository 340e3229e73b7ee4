"""Quorums of witnesses. Every write quorum meets every read quorum. The home's own disk comes on top of both."""

from collections.abc import Container, Iterable, Sequence
from typing import TypeVar

from airfare.model.stream import Version
from airfare.protocol.wire import Manifest

Progress = TypeVar("Progress", int, Version)


def write_quorum(witnesses: int) -> int:
    """A majority. With two witnesses that is both, so that either is enough after a power cut."""
    return witnesses // 2 + 1


def read_quorum(witnesses: int) -> int:
    return witnesses + 1 - write_quorum(witnesses)


def configurations(manifest: Manifest) -> tuple[tuple[str, ...], ...]:
    """The sets of witnesses that each need a quorum: two during a change (joint consensus), and otherwise one."""
    return (manifest.witnesses, manifest.former) if manifest.former else (manifest.witnesses,)


def members(manifest: Manifest) -> tuple[str, ...]:
    return tuple(dict.fromkeys(manifest.witnesses + manifest.former))


def has_read_quorum(witnesses: Sequence[str], voters: Container[str]) -> bool:
    """A home that has no witnesses yet has no quorum."""
    votes = sum(name in voters for name in witnesses)
    return votes > 0 and votes >= read_quorum(len(witnesses))


def reached_by_write_quorum(progress: Iterable[Progress]) -> Progress:
    """Given how far each witness has got, how far a write quorum of them has."""
    furthest_first = sorted(progress, reverse=True)
    return furthest_first[write_quorum(len(furthest_first)) - 1]
