"""Merges a copy from another history into the ledger, so that it does not matter which of the two was recovered.

    the copy has                                        the ledger
    --------------------------------------------------  -------------------------------------------------------------
    a stop that the ledger lacks, or has forgotten one  stops that stream, or remembers the stop
    a cap that the ledger lacks                         takes it, unless it has a cap that the copy lacks
    a start that the ledger lacks                       takes it, unless it has used that name since, or may have

Such a start is in doubt until the copy's voters have been read, since one of them may have its stop. Until then
the home has not run it, so it also ends if a later copy has it as abandoned, or no longer has it.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from airfare.model.stream import State, Why
from airfare.protocol.ledger import doubt, salvage
from airfare.protocol.ledger.history import Comparison, is_a_requested_stop, may_have_forgotten
from airfare.protocol.wire import Manifest, Saved


class Merged(NamedTuple):
    amended: list[Saved]  # streams of the ledger's own
    added: list[Saved]  # each needs a slot, or takes that of an earlier stream of its name


def merged(sessions: Iterable[Saved], own: Manifest, copied: Mapping[str, Saved], copy: Manifest) -> Merged:
    we, they = Comparison(own, copy), Comparison(copy, own)
    by_name, result = {saved.stream.name: saved for saved in sessions}, Merged([], [])
    for name, before in by_name.items():
        theirs = copied.get(name)
        ours = _as_the_copy_left_it(before, theirs, copy, they)
        if theirs and _is_one_stream(ours, theirs):
            after = _amended(ours, theirs, we, they)
        elif ours.doubt and not (doubt.is_of_a_merge(ours.doubt) and ours.doubt.known):
            if not (ours.doubt.known or doubt.needs_sessions(ours, copy)) and theirs and _is_missed(theirs, we, they):
                result.added.append(doubt.of_a_merge(theirs, copy, own, ours.doubt))
            elif ours != before:
                result.amended.append(ours)
            continue
        elif they.has(ours.born) and not ours.end and may_have_forgotten(name, they, we):
            after = replace(ours, end=State.STOPPED)
        else:
            after = ours
        if theirs and _is_missed(theirs, we, they) and _gives_way(after, ours, they) and not theirs.end:
            result.added.append(doubt.of_a_merge(theirs, copy, own))
        elif after != before:
            result.amended.append(after)
    for name, theirs in copied.items():
        if name not in by_name and _is_missed(theirs, we, they):
            result.added.append(theirs if theirs.end else doubt.of_a_merge(theirs, copy, own))
    return result


def _as_the_copy_left_it(ours: Saved, theirs: Saved | None, copy: Manifest, they: Comparison) -> Saved:
    """Brings a merged start that is still in doubt up to date, as if the later of two copies had come back first."""
    is_in_the_copy = theirs is not None and _is_one_stream(ours, theirs)
    has_known_it = is_in_the_copy or they.has(ours.born) or they.is_far_past(ours.born)
    if not (ours.doubt and doubt.is_of_a_merge(ours.doubt) and has_known_it):
        return ours
    if not (ours.end or is_in_the_copy):  # It was refused, or has ended long ago. A later stream may have its name.
        ours = replace(ours, doubt=replace(ours.doubt, known=False))
    elif theirs and theirs.end and not (ours.end or is_a_requested_stop(theirs)) and they.has(ours.changed):
        ours = replace(ours, end=theirs.end, cause=theirs.cause, changed=theirs.changed)
    return doubt.with_voters_of(copy, ours)


def _is_one_stream(ours: Saved, theirs: Saved) -> bool:
    return ours.born == theirs.born and ours.stream.without_sender() == theirs.stream.without_sender()


def _amended(ours: Saved, theirs: Saved, we: Comparison, they: Comparison) -> Saved:
    if ours.end or not we.lacks(theirs.changed):
        return ours
    if is_a_requested_stop(theirs):
        cause = None if theirs.cause and theirs.cause.why is Why.CANCELLED else theirs.cause
        return replace(ours, end=theirs.end, cause=cause, changed=theirs.changed)
    is_later = ours.changed == ours.born or they.has(ours.changed)
    if theirs.end or not is_later:
        return ours
    notes = replace(salvage.with_senders_of(theirs.notes, ours.notes), cap_number=theirs.notes.cap_number)
    return replace(ours, cap=theirs.cap, notes=notes, changed=theirs.changed)


def _is_missed(theirs: Saved, we: Comparison, they: Comparison) -> bool:
    """Whether the ledger has never known this record. A start that was never committed may have been refused since."""
    if theirs.end:
        is_new = we.lacks(theirs.born) and not we.has_ruled_out(theirs.changed)
        return is_new and is_a_requested_stop(theirs) and not theirs.doubt
    may_be_confirmed = theirs.notes.in_use or not we.has_ruled_out(theirs.born)
    is_known = theirs.doubt is None or theirs.doubt.known
    return (
        we.lacks(theirs.born) and may_be_confirmed and is_known and not may_have_forgotten(theirs.stream.name, we, they)
    )


def _gives_way(after: Saved, before: Saved, they: Comparison) -> bool:
    """Whether a stream of the ledger's had ended before the copy's stream of that name began."""
    return after.end is not None and they.has(before.changed if before.end else before.born)
