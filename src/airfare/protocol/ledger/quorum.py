"""The quorums of a ledger. Every write quorum overlaps every read quorum, and neither counts the home's own disk.

There are two kinds, and a commit or a recovery needs both.

    among           a commit needs  a recovery needs  protects against
    --------------  --------------  ----------------  ---------------------------------------------------------
    3 to 5 voters   any two         all but one       an old disk of any age
    1 or 2 voters   any one         all               the same
    the replicas    a majority      the rest and one  a disk up to `ROLLBACK_S` old, in release 1.0.0 as well

A home may replace dead replicas without their consent, but never its voters. So whichever manifest a recovery finds,
however old, one of the voters that it must hear has a later one, if anything has been committed since.
"""

from collections.abc import Callable, Container, Iterable, Sequence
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


def electorates(manifest: Manifest) -> tuple[tuple[str, ...], ...]:
    """Returns the sets of voters that each need a quorum: two during a change, and none if release 1.0.0 stored it."""
    return tuple(voters for voters in (manifest.voters, manifest.former_voters) if voters)


def named_in(manifest: Manifest) -> set[str]:
    return {*members(manifest), *manifest.voters, *manifest.former_voters}


def copies_needed(voters: Sequence[str]) -> int:
    return 2 if len(voters) > 2 else 1


def can_commit(voters: Sequence[str], holders: Container[str]) -> bool:
    return sum(name in holders for name in voters) >= copies_needed(voters)


def has_heard_enough(voters: Sequence[str], heard: Container[str]) -> bool:
    """Whether the voters that have not been heard are too few to have made a commit."""
    return sum(name not in heard for name in voters) < copies_needed(voters)


def reached_by_enough_voters(voters: Sequence[str], progress: Callable[[str], Progress]) -> Progress:
    return sorted(map(progress, voters), reverse=True)[copies_needed(voters) - 1]


def has_read_quorum(replicas: Sequence[str], heard: Container[str]) -> bool:
    """Whether those heard include a read quorum. A home that has no replicas yet has no quorum."""
    votes = sum(name in heard for name in replicas)
    return votes > 0 and votes >= read_quorum(len(replicas))


def reached_by_write_quorum(progress: Iterable[Progress]) -> Progress:
    """Given the progress of each replica, returns the progress that a write quorum of them has reached."""
    furthest_first = sorted(progress, reverse=True)
    return furthest_first[write_quorum(len(furthest_first)) - 1]
