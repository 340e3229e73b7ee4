"""Tells which history a copy belongs to, and which run of a stream a record describes.

A recovery that may have overlooked a copy skips incarnations, so that its versions outrank that copy's. A home with an
old disk may have forgotten that it did so before, and then two histories use the same numbers. So each such recovery
also begins a *branch*, which every later manifest remembers.
"""

from msgspec.structs import replace

from airfare.model.stream import Version
from airfare.protocol.constants import INCARNATION_LEAP, MAX_BRANCHES
from airfare.protocol.wire import Manifest, Saved


def branched(recovered: Manifest, random: int) -> Manifest:
    return replace(recovered, branches=(*recovered.branches, (recovered.fence, random))[-MAX_BRANCHES:])


def branched_early(recovered: Manifest, random: int) -> Manifest:
    """Dates a branch as if it had skipped only one leap, or it would pass for a descendant of its rivals."""
    latest = max([recovered.version[0], *(since for since, _ in recovered.branches)])
    early = replace(recovered, fence=min(recovered.fence, latest + INCARNATION_LEAP))
    return replace(branched(early, random), fence=recovered.fence)


def may_follow(later: Manifest, earlier: Manifest) -> bool:
    """Whether one manifest may know of the other's branch.

    It may have forgotten it, since release 1.0.0 drops the branches. Its own then all began at least a leap later.
    """
    if not (later.branches and earlier.branches):
        return True
    is_forgotten = earlier.branches[-1][0] + INCARNATION_LEAP <= later.branches[0][0]
    return is_forgotten or earlier.branches[-1] in later.branches


def outranks_from_another_branch(copy: Manifest, own: Manifest) -> bool:
    return _has_written_in_its_branch(own) and copy.version > own.version and not may_follow(copy, own)


def has_gone_on_beside(own: Manifest, successor: Manifest) -> bool:
    """Whether a ledger has a branch that the one which claims to replace it never knew. Either may be the later."""
    if not (_has_written_in_its_branch(own) and successor.branches):
        return False
    would_remember_it = len(successor.branches) < MAX_BRANCHES or successor.branches[0][0] <= own.branches[-1][0]
    return would_remember_it and own.branches[-1] not in successor.branches


def _has_written_in_its_branch(own: Manifest) -> bool:
    return bool(own.branches) and own.version[0] >= own.branches[-1][0]


def cannot_know_of(copy: Manifest, change: Version | None, own: Manifest) -> bool:
    """Whether a change was made in a branch that the copy's history does not have."""
    until_then = tuple(branch for branch in own.branches if change and branch[0] <= change[0])
    return not may_follow(copy, Manifest(branches=until_then))


def had_the_same_past(copy: Manifest, change: Version | None, own: Manifest) -> bool:
    """Whether a copy surely has every branch that led to a change. Neither side may have forgotten any."""
    until_then = {branch for branch in own.branches if change and branch[0] <= change[0]}
    are_complete = max(len(copy.branches), len(own.branches)) < MAX_BRANCHES
    return copy.ledger_id == own.ledger_id and are_complete and until_then <= set(copy.branches)


def has_dropped_its_branches(copy: Manifest, change: Version | None, own: Manifest) -> bool:
    """Whether a change was made in a branch, and the copy has none. It is a rival, or release 1.0.0 has written it."""
    return not copy.branches and any(change and branch[0] <= change[0] for branch in own.branches)


def is_the_same_run(ours: Saved, theirs: Saved, copy: Manifest) -> bool:
    """Whether two records are surely of one run of a stream. The very same request may have been made again."""
    if ours.stream.without_sender() != theirs.stream.without_sender() or ours.notes.begun is None:
        return False
    return ours.notes.begun == theirs.notes.begun if theirs.notes.begun else copy.version > ours.notes.begun
