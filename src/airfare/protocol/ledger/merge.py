"""Merges a copy from another history into the ledger, so that it does not matter which of the two was recovered.

    the copy has                                        the ledger
    --------------------------------------------------  -------------------------------------------------------------
    a stop that the ledger lacks, or has forgotten one  stops that stream, or remembers the stop
    a cap that the ledger lacks                         takes it, unless it has a cap that the copy lacks
    a start that the ledger lacks                       takes it, unless it has used that name since, or may have

Such a start is in doubt until the copy's voters have been read, since one of them may have its stop. Until then
the home has not run it, so it also ends if a later copy has it as abandoned, or no longer has it.
"""

from collections.abc import Iterable, Mapping, Set
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from airfare.model.stream import NEVER_SAVED, State, Version, Why
from airfare.protocol.ledger import doubt, salvage
from airfare.protocol.ledger.history import Comparison, is_a_requested_stop, may_have_forgotten
from airfare.protocol.ledger.lineage import had_the_same_past
from airfare.protocol.wire import Manifest, Saved, Stamp


class Merged(NamedTuple):
    amended: list[Saved]  # streams of the ledger's own
    added: list[Saved]  # each needs a slot, or takes that of an earlier stream of its name


Unaware: TypeAlias = Mapping[str, Set[int]]
"""For each stream that began under release 1.0.0, the ids of the terms merged from histories that did not have it."""


def merged(
    sessions: Iterable[Saved],
    own: Manifest,
    copied: Mapping[str, Saved],
    copy: Manifest,
    unaware: Unaware | None = None,
) -> Merged:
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
        elif _has_known(copy, ours, own, unaware or {}) and not ours.end and may_have_forgotten(name, they, we):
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


def unaware_after(
    sessions: Iterable[Saved], own: Manifest, copied: Mapping[str, Saved], copy: Manifest, before: Unaware
) -> Unaware:
    """Notes the terms that this merge adds, for each stream with no stamp that the copy neither has nor has stopped.

    Such a stream counts as known to any history with a term in common. These terms must not count.
    """
    we, they = Comparison(own, copy), Comparison(copy, own)
    listed, result = {term.id for term in own.terms}, {}
    for name in (saved.stream.name for saved in sessions if saved.born is None and not saved.end):
        result[name] = listed & before.get(name, set())
        is_of_such_a_history = any(term.id in result[name] for term in copy.terms)
        if name not in copied and (is_of_such_a_history or not may_have_forgotten(name, they, we)):
            result[name] |= {term.id for term in copy.terms} - listed
    return result


def updated(in_doubt: Iterable[Saved], own: Manifest, copied: Mapping[str, Saved], copy: Manifest) -> list[Saved]:
    """Applies a copy that is too old to be merged to the starts that were merged earlier, and are still in doubt."""
    starts = [saved for saved in in_doubt if saved.doubt and doubt.is_of_a_merge(saved.doubt)]
    pairs = [(saved, copied[saved.stream.name]) for saved in starts if saved.stream.name in copied]
    same = {theirs.stream.name: theirs for ours, theirs in pairs if _is_one_stream(ours, theirs)}
    return merged(starts, own, same, copy).amended


def revived(sessions: Iterable[Saved], own: Manifest, served: Iterable[Saved], disk: Manifest) -> list[Saved]:
    """Returns the streams that the home's own box was serving, while the recovered history abandoned them."""
    we, they = Comparison(own, disk), Comparison(disk, own)
    by_name, result = {saved.stream.name: saved for saved in sessions}, []
    for theirs in (saved for saved in served if saved.notes.in_use and not (saved.end or saved.doubt)):
        ours = by_name.get(theirs.stream.name)
        if ours is None:
            if we.has(theirs.born, theirs.notes.begun) and not may_have_forgotten(theirs.stream.name, we, they):
                result.append(theirs)
        elif ours.end and not (ours.doubt or is_a_requested_stop(ours)) and _is_one_stream(ours, theirs):
            result.append(theirs if we.lacks(theirs.changed) else replace(ours, end=None, cause=None))
    return [doubt.of_a_revival(saved, disk, own) for saved in result]


def _as_the_copy_left_it(ours: Saved, theirs: Saved | None, copy: Manifest, they: Comparison) -> Saved:
    """Brings a merged start that is still in doubt up to date, as if the later of two copies had come back first."""
    if not (ours.doubt and doubt.is_of_a_merge(ours.doubt)):
        return ours
    ledger_id, incarnation = ours.doubt.found_in

    def has_known(stamp: Stamp | None, made_in: Version | None) -> bool:
        """Another ledger may have used the same incarnations, so they date a write only within its own."""
        dates = (made_in, incarnation) if ledger_id in (copy.ledger_id, copy.parent_id) else (None, 0)
        return they.has(stamp, made_in) or they.is_far_past(stamp, *dates)

    is_in_the_copy = theirs is not None and _is_one_stream(ours, theirs)
    if not (is_in_the_copy or has_known(ours.born, ours.notes.begun)):
        return ours
    if doubt.is_of_a_revival(ours):
        return doubt.with_voters_of(copy, ours)
    has_our_change = has_known(ours.changed, ours.notes.cap_number)
    if not (ours.end or is_in_the_copy):  # It was refused, or has ended long ago. A later stream may have its name.
        ours = replace(ours, doubt=replace(ours.doubt, known=False))
    elif theirs and theirs.end and not (ours.end or is_a_requested_stop(theirs)) and has_our_change:
        ours = replace(ours, end=theirs.end, cause=theirs.cause, changed=theirs.changed)
    return doubt.with_voters_of(copy, ours)


def _has_known(copy: Manifest, ours: Saved, own: Manifest, unaware: Unaware) -> bool:
    """Whether the copy's history had a stream's start, even if the two no longer list any term in common."""
    if ours.born is None:
        own = replace(own, terms=tuple(term for term in own.terms if term.id not in unaware.get(ours.stream.name, ())))
    they, begun = Comparison(copy, own), ours.notes.begun
    return they.has(ours.born, begun) or (had_the_same_past(copy, begun, own) and they.went_through(ours.born, begun))


def _is_one_stream(ours: Saved, theirs: Saved) -> bool:
    return ours.born == theirs.born and ours.stream.without_sender() == theirs.stream.without_sender()


def _amended(ours: Saved, theirs: Saved, we: Comparison, they: Comparison) -> Saved:
    """A requested stop also replaces an abandonment, which would not hold in a third history."""
    is_the_same_run = ours.born or we.lacks(theirs.changed) or (theirs.changed and not we.has(theirs.changed))
    if is_the_same_run and is_a_requested_stop(theirs) and not is_a_requested_stop(ours):
        cause = None if theirs.cause and theirs.cause.why is Why.CANCELLED else theirs.cause
        return replace(ours, end=theirs.end, cause=cause, changed=theirs.changed)
    is_later = ours.changed == ours.born or they.has(ours.changed)
    is_merged = ours.doubt is not None and doubt.is_of_a_merge(ours.doubt)  # so that we have given it no cap
    has_a_higher_number = (theirs.notes.cap_number or NEVER_SAVED) > (ours.notes.cap_number or NEVER_SAVED)
    may_be_later = is_merged or (ours.changed is not None and not they.lacks(ours.changed, ours.notes.cap_number))
    is_due = (is_later and we.lacks(theirs.changed)) or (
        may_be_later and has_a_higher_number and not we.has(theirs.changed)
    )
    if ours.end or theirs.end or not is_due:
        return ours
    notes = replace(salvage.with_senders_of(theirs.notes, ours.notes), cap_number=theirs.notes.cap_number)
    return replace(ours, cap=theirs.cap, notes=notes, changed=theirs.changed)


def _is_missed(theirs: Saved, we: Comparison, they: Comparison) -> bool:
    """Whether the ledger has never known this record. A start that was never committed may have been refused since."""
    lacks_its_start = we.lacks(theirs.born, theirs.notes.begun)
    if theirs.end:
        is_new = lacks_its_start and not we.has_ruled_out(theirs.changed)
        return is_new and is_a_requested_stop(theirs) and not theirs.doubt
    may_be_confirmed = theirs.notes.in_use or not we.has_ruled_out(theirs.born)
    is_known = theirs.doubt is None or theirs.doubt.known
    return lacks_its_start and may_be_confirmed and is_known and not may_have_forgotten(theirs.stream.name, we, they)


def _gives_way(after: Saved, before: Saved, they: Comparison) -> bool:
    """Whether a stream of the ledger's had ended before the copy's stream of that name began."""
    knows_of_it = they.has(before.changed) if before.end else they.has(before.born, before.notes.begun)
    return after.end is not None and knows_of_it
