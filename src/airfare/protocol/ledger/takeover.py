"""Tells a running home that another box with its name has continued its ledger, so that it must recover again.

A copy that lacks a commit of this run is of another history, whatever its version: it is merged, and then overwritten.
A copy that has them all, and more, was written by a box that came after the home. That box may have confirmed still
more on other disks, so nothing may overwrite it before an ordinary recovery.

Release 1.0.0 stores no terms. With such a copy, only its versions and the marks of recoveries tell the two apart.
"""

from airfare.protocol.constants import FORGOTTEN_LEAPS, INCARNATION_LEAP
from airfare.protocol.ledger import history
from airfare.protocol.ledger.quorum import has_read_quorum, named_in
from airfare.protocol.wire import Manifest, Stamp


def is_shown_by(
    copy: Manifest, as_read: Manifest | None, own: Manifest, began_in: int, committed: Stamp | None = None
) -> bool:
    """`as_read` is the same neighbour's copy when this run last read it, and `began_in` its first incarnation."""
    if copy.fence <= own.version[0] and not history.is_ahead(copy, own):
        return False
    they = history.Comparison(copy, own)
    if they.lacks(committed):
        return False
    is_successor = committed is not None and they.has(committed) and history.is_ahead(copy, own)
    return (is_successor or _came_after(copy, as_read, own, began_in)) and _continues(copy, own, is_successor)


def _came_after(copy: Manifest, as_read: Manifest | None, own: Manifest, began_in: int) -> bool:
    """The home may already have fenced above the other box, so a version is not compared with its present fence."""
    is_above = copy.version[0] > max(own.version[0], began_in)
    if as_read is None:
        knows_our_recovery = any(since >= began_in for since, _ in _recoveries(own) & _recoveries(copy))
        return is_above and knows_our_recovery
    return (is_above and copy.version[0] > as_read.version[0]) or copy.fence > max(as_read.fence, own.fence)


def _continues(copy: Manifest, own: Manifest, is_successor: bool) -> bool:
    """Whether the other box has the home's commits, and has kept it from making more.

    One that has skipped far had no proof. Unless it has taken the home's replicas, the home may have gone on beside it.
    """
    is_ours = copy.ledger_id == own.ledger_id
    if is_ours and max(copy.fence, copy.version[0]) < own.fence + FORGOTTEN_LEAPS * INCARNATION_LEAP:
        # A branch that leaves no gap was begun by an abandonment, which is no proof either.
        branches = {since for since, _ in set(copy.branches) - set(own.branches)}
        return is_successor or branches <= {gap.since for gap in copy.gaps}
    return (is_ours or copy.parent_id == own.ledger_id) and has_read_quorum(own.replicas, named_in(copy))


def _recoveries(manifest: Manifest) -> set[tuple[int, int]]:
    """Those that have left a mark, which only a history that descends from them can have."""
    return {*manifest.branches, *((gap.since, gap.random) for gap in manifest.gaps)}
