"""Quorums of replicas. Every write quorum meets every read quorum. The home's own disk comes on top of both."""

from collections.abc import Container, Iterable, Sequence
from typing import TypeVar

from airfare.model.stream import Version
from airfare.protocol.wire import Manifest

Progress = TypeVar("Progress", int, Version)


def write_quorum(replicas: int) -> int:
    """A majority. With two replicas that is both, so that either is enough after a power cut."""
    return replicas // 2 + 1


def read_quorum(replicas: int) -> int:
    return replicas + 1 - write_quorum(replicas)


def configurations(manifest: Manifest) -> tuple[tuple[str, ...], ...]:
    """The sets of replicas that each need a quorum: two during a change (joint consensus), and otherwise one."""
    return (manifest.replicas, manifest.former) if manifest.former else (manifest.replicas,)


def members(manifest: Manifest) -> tuple[str, ...]:
    return tuple(dict.fromkeys(manifest.replicas + manifest.former))


def has_read_quorum(replicas: Sequence[str], voters: Container[str]) -> bool:
    """A home that has no replicas yet has no quorum."""
    votes = sum(name in voters for name in replicas)
    return votes > 0 and votes >= read_quorum(len(replicas))


def reached_by_write_quorum(progress: Iterable[Progress]) -> Progress:
    """Given how far each replica has got, how far a write quorum of them has."""
    furthest_first = sorted(progress, reverse=True)
    return furthest_first[write_quorum(len(furthest_first)) - 1]
