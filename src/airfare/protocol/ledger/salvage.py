"""Takes the stops and caps from a copy that a recovery has overlooked, before that copy is overwritten.

Two old disks can outvote the only right one while it is down, and nothing shows that they have. When it is back, its
stops take effect, and so do its caps, unless a later one has been saved. They are saved again under new versions.
`gaps` has the rules for the streams that only one of the two sides has.

The copy may also have a change that was never committed. That is harmless, since a request that has had no answer
may take effect at any time.
"""

from msgspec.structs import replace

from airfare.model.stream import NEVER_SAVED, Why
from airfare.protocol.constants import MAX_REPEATERS
from airfare.protocol.ledger.lineage import cannot_know_of, is_the_same_run, may_follow
from airfare.protocol.wire import Gap, Manifest, Saved, SenderNotes

_EVERY_INCARNATION = 1


def may_hold_more(copy: Manifest, recovered: Manifest) -> bool:
    """Whether a copy that this run has not written to is anything but a plain ancestor of the one that was recovered.

    It may even have this run's incarnation, if the old disks had missed a restart.
    """
    if copy.redirect or copy.version == NEVER_SAVED:
        return False
    is_ancestor = copy.version[0] == recovered.version[0] and copy.version <= recovered.version
    return copy.ledger_id != recovered.ledger_id or not (is_ancestor and may_follow(recovered, copy))


def mended(ours: Saved, theirs: Saved, copy: Manifest, recovered: Manifest, gap: Gap | None = None) -> Saved:
    """Returns our record of a session, with a stop, a later cap or a sender that only the copy has."""
    are_from_before = gap is not None and _are_from_before(gap, ours, theirs, copy, recovered)
    is_one_run = is_the_same_run(ours, theirs, copy) or are_from_before
    if ours.end or ours.doubt or theirs.doubt or not is_one_run:
        return ours
    if theirs.end:
        why = theirs.cause.why if theirs.cause else None
        cause = None if why is Why.CANCELLED else theirs.cause  # The stream may have had its `ok` since.
        return ours if why in (Why.ABANDONED, Why.LOST) else replace(ours, end=theirs.end, cause=cause)
    ours = replace(ours, notes=with_senders_of(theirs.notes, ours.notes))
    if are_from_before and ours.notes.cap_number is None and theirs.notes.cap_number is None:
        return replace(ours, cap=theirs.cap)  # Release 1.0.0 numbers no cap, but the copy is the later version.
    is_comparable = copy.ledger_id == recovered.ledger_id and not cannot_know_of(copy, ours.notes.cap_number, recovered)
    # A copy with something to salvage has left our history by its last branch, even if a rollback has hidden that.
    unknown_from = recovered.branches[-1][0] if recovered.branches and not copy.branches else recovered.fence
    if is_comparable and _has_later_cap(ours.notes, theirs.notes, unknown_from):
        return replace(ours, cap=theirs.cap, notes=replace(ours.notes, cap_number=theirs.notes.cap_number))
    return ours


def without_rank(missed: Saved) -> Saved:
    """Returns a stream that the home has served without. Its air may have been given away, so it evicts nobody."""
    shared = missed.notes.shared or missed.notes.in_use  # so that no retry can withdraw it
    return replace(missed, notes=replace(missed.notes, in_use=False, shared=shared, unproven_from=_EVERY_INCARNATION))


def _are_from_before(gap: Gap, ours: Saved, theirs: Saved, copy: Manifest, recovered: Manifest) -> bool:
    """Whether two records of a stream that began under release 1.0.0 are of the run that was live at the gap."""
    are_undated = ours.notes.begun is None and theirs.notes.begun is None
    is_later = copy.ledger_id == recovered.ledger_id and copy.version > gap.after
    return are_undated and is_later and ours.stream.without_sender() == theirs.stream.without_sender()


def with_senders_of(theirs: SenderNotes, ours: SenderNotes) -> SenderNotes:
    missed = (each for each in theirs.repeated_from if each not in ours.repeated_from)
    return replace(ours, repeated_from=(*missed, *ours.repeated_from)[-MAX_REPEATERS:])


def _has_later_cap(ours: SenderNotes, theirs: SenderNotes, incarnation: int) -> bool:
    """A cap of ours from this incarnation on is the later, even if old disks have given it too low a number."""
    number = ours.cap_number or NEVER_SAVED
    return number[0] < incarnation and (theirs.cap_number or NEVER_SAVED) > number
