"""Remembers the recoveries that may have missed commits, so that those can be made good when their copy is back.

A quorum is proof against one old disk, and a census only among the neighbours that the home knows of. After a second
fault, either may miss commits, and nothing shows that it has. So the manifest records a *gap*, with the version that
was recovered. A copy that is *past* the gap has a later version, and was not written after that recovery.

A gap is *open* for `REMEMBER_S`. Meanwhile the ledger has forgotten no stream that it knew of at or after that
recovery. So a stream that it does not have was begun in the missed commits, and has not been stopped since.
It may also have an earlier stream of the same name, as stopped. So a stop that comes while a gap is open is noted.

    evidence                                           while the gap is open      afterwards
    -------------------------------------------------  -------------------------  ----------------------------
    a follower of an unknown stream has seen past it   the stream is in doubt     it is void, as nobody followed
    a copy past it has a stream that the ledger lacks  it returns if asked for    the same
    that copy has the stop of such a stream            the stop is remembered     it would be forgotten
    a retry of its start came while the gap was open   its stop or cap applies    the same
    that copy no longer has a stream that was in use   the stream is stopped      the same
"""

from collections.abc import Iterable, Set

from msgspec.structs import replace

from airfare.model.stream import NEVER_SAVED, Request, Start, State, Stream, Version, Why
from airfare.protocol.constants import INCARNATION_LEAP, MAX_GAPS
from airfare.protocol.ledger.lineage import cannot_know_of, has_dropped_its_branches
from airfare.protocol.wire import Gap, Manifest, Saved, name_hash


def opened(recovered: Manifest, random: int, absent: Iterable[str], sessions: Iterable[Saved]) -> Manifest:
    unused = [saved.notes.begun or NEVER_SAVED for saved in sessions if not (saved.end or saved.notes.in_use)]
    tags = tuple(sorted(map(name_hash, absent)))[:2]
    gap = Gap(recovered.fence, random, recovered.version, min([recovered.version, *unused]), tags)
    return replace(recovered, gaps=(*_worth_keeping(recovered.gaps), gap))


def _worth_keeping(earlier: tuple[Gap, ...]) -> list[Gap]:
    """Makes room for a gap. The first that is open stays, or else the last, and then those that await a neighbour."""
    first = [gap for gap in earlier if gap.is_open][:1] or list(earlier[-1:])
    awaited = {tag for gap in first for tag in gap.absent}

    def worth(gap: Gap) -> tuple[bool, ...]:
        return gap in first, not awaited.issuperset(gap.absent), bool(gap.absent), gap.is_open

    best = sorted(earlier, key=worth, reverse=True)[: MAX_GAPS - 1]  # Of equals, the earlier.
    return [gap for gap in earlier if gap in best]


def closed(own: Manifest) -> tuple[Gap, ...]:
    """A closed gap is kept only until the neighbours that it missed have been read."""
    next_version = own.version[0], own.version[1] + 1
    kept = (gap for gap in own.gaps if gap.absent)
    return tuple(replace(gap, is_open=False, closed_in=next_version) if gap.is_open else gap for gap in kept)


def after_reading(gaps: Iterable[Gap], read: Set[int]) -> tuple[Gap, ...]:
    left = (replace(gap, absent=tuple(tag for tag in gap.absent if tag not in read)) for gap in gaps)
    return tuple(gap for gap in left if gap.is_open or gap.absent)


def is_among(gap: Gap, gaps: Iterable[Gap]) -> bool:
    return any((each.since, each.random) == (gap.since, gap.random) for each in gaps)


def passed_by(copy: Manifest, own: Manifest) -> Gap | None:
    """Returns the first gap whose missed commits a copy has, if there is one."""
    return next((gap for gap in own.gaps if _is_past(copy, gap, own)), None)


def _is_past(copy: Manifest, gap: Gap, own: Manifest) -> bool:
    knows_of_it = is_among(gap, copy.gaps) or (gap.since, gap.random) in copy.branches
    may_be_ours = knows_of_it or (not copy.voters and copy.version[0] >= gap.since)  # Release 1.0.0 drops all three.
    if copy.redirect or copy.version <= gap.after or may_be_ours:
        return False
    if copy.ledger_id != own.ledger_id:  # Only the first of all ledgers has never skipped incarnations.
        return gap.after[0] < INCARNATION_LEAP <= copy.version[0]
    return not cannot_know_of(copy, gap.after, own)


def seen_past(seen: Version, own: Manifest) -> list[Gap]:
    """Returns the open gaps in which a sender may have seen this version of the ledger."""
    is_of_this_run = (own.fence, 0) <= seen <= own.version
    return [gap for gap in own.gaps if gap.is_open and gap.after < seen and not is_of_this_run]


def is_missed(theirs: Saved, ours: Saved | None, gap: Gap) -> bool:
    """Whether a copy past this gap runs a stream that we lack. We may have an earlier stream of that name."""
    is_later = ours is None or (theirs.notes.begun or NEVER_SAVED) > (ours.notes.begun or NEVER_SAVED)
    return not (theirs.end or theirs.doubt) and is_later and may_replace(ours, gap)


def is_asked_for(missed: Saved, request: Request, seen: Version) -> bool:
    """Whether a request brings a missed start back. Only a retry may, unless it is sure that the start had its `ok`."""
    if isinstance(request, Start):
        return is_a_retry(request.stream, request.asker, missed)
    return missed.notes.in_use or seen > (missed.notes.begun or NEVER_SAVED)  # Release 1.0.0 notes neither.


def may_replace(ours: Saved | None, gap: Gap) -> bool:
    """Whether a missed start may take this record's name. A stop since the gap may have been meant for that start."""
    return ours is None or (ours.end is not None and (ours.notes.stopped_in or 0) < gap.since)


def with_its_stop_noted(stopped: Saved, own: Manifest, may_be_a_repeat: bool = False) -> Saved:
    """A repeated stop may be meant for a later stream of that name, which only another branch has."""
    matters = any(gap.is_open for gap in own.gaps) or (may_be_a_repeat and bool(own.branches))
    return replace(stopped, notes=replace(stopped.notes, stopped_in=own.fence)) if matters else stopped


def counterpart(ours: Saved, theirs: Saved | None, copy: Manifest, gap: Gap, own: Manifest) -> Saved | None:
    """Returns what a copy past this gap says of our run of a stream, in the form that `salvage.mended` compares."""
    begun = ours.notes.begun
    if begun is None:
        return theirs
    continues_ours = copy.ledger_id == own.ledger_id and not has_dropped_its_branches(copy, gap.after, own)
    is_forgotten = theirs is None or (theirs.notes.begun or begun) > begun
    has_ended = continues_ours and is_forgotten and begun < gap.in_use_before  # One not in use may have been refused.
    may_be_a_retry = begun[0] >= gap.since and (gap.is_open or begun < gap.closed_in)
    if theirs and (has_ended or may_be_a_retry) and is_a_retry(ours.stream, ours.notes.asker, theirs):
        # Our run has stood in for theirs. A start sets the cap too, to none.
        notes = replace(theirs.notes, begun=begun, cap_number=theirs.notes.cap_number or theirs.notes.begun)
        return replace(theirs, stream=ours.stream, notes=notes)
    return replace(ours, end=State.STOPPED) if has_ended else theirs


def is_a_retry(start: Stream, asker: int | None, theirs: Saved) -> bool:
    """Whether a start repeats the one in this record. A stop that cancelled one asker's start is not for another's."""
    is_cancelled = theirs.cause is not None and theirs.cause.why is Why.CANCELLED
    is_for_it = is_cancelled and theirs.notes.asker in (None, asker)
    return is_for_it or replace(start, asked_at=theirs.stream.asked_at) == theirs.stream
