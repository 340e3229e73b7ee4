"""Quorums of replicas. Every write quorum overlaps every read quorum, and neither counts the home's own disk."""

from collections.abc import Container, Iterable, Sequence
from typing import TypeVar

from airfare.model.stream import Version
from airfare.protocol.wire import Manifest

Progress = TypeVar("Progress", int, Version)


def write_quorum(replicas: int) -> int:
    """Returns a majority. With two replicas that is both, so either is enough for a recovery after a power cut."""
    return replicas // 2 + 1


def read_quorum(replicas: int) -> int:
    return replicas + 1 - write_quorum(replicas)


def configurations(manifest: Manifest) -> tuple[tuple[str, ...], ...]:
    """Returns the sets of replicas that each need a quorum: two during a change (joint consensus), or else one."""
    return (manifest.replicas, manifest.former) if manifest.former else (manifest.replicas,)


def members(manifest: Manifest) -> tuple[str, ...]:
    return tuple(dict.fromkeys(manifest.replicas + manifest.former))


def has_read_quorum(replicas: Sequence[str], voters: Container[str]) -> bool:
    """Whether the voters include a read quorum. A home that has no replicas yet has no quorum."""
    votes = sum(name in voters for name in replicas)
    return votes > 0 and votes >= read_quorum(len(replicas))


def reached_by_write_quorum(progress: Iterable[Progress]) -> Progress:
    """Given the progress of each replica, returns the progress that a write quorum of them has reached."""
    furthest_first = sorted(progress, reverse=True)
    return furthest_first[write_quorum(len(furthest_first)) - 1]
