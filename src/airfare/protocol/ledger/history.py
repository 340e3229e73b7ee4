"""Tells which changes a copy of a ledger has, by a version vector.

Versions order the copies of one history. But two old disks, a backup or a second box can split a ledger's history, and
then each side has changes that the other lacks, whatever their versions are. So a manifest lists the latest *terms*,
which are the incarnations that led to it, each with a random id and its number of writes. A session has two *stamps*,
which name the write that began it and the write that last capped or stopped it.

A stopped stream is forgotten after `REMEMBER_S`. Its term then notes the name in a Bloom filter, so that a history
which never knew of a stream can be told from one that may have stopped it.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from airfare.model.stream import Version, Why
from airfare.protocol.constants import MAX_TERMS
from airfare.protocol.wire import Manifest, Saved, Stamp, Term, name_hash

_IDS = 2**32
_FILTER_BITS = 53


def inherited(recovered: Manifest, copy: Manifest, is_exact: bool) -> Manifest:
    """Gives a recovered manifest the history of its copy. Release 1.0.0 stores none, so all before it is unlisted."""
    if not copy.terms:
        return replace(recovered, terms=(), unlisted=copy.version[0])
    terms = list(_terms(copy).values())
    if is_exact:
        terms = [replace(term, is_over=True) if term.incarnation == copy.version[0] else term for term in terms]
    return replace(recovered, terms=tuple(terms), unlisted=copy.unlisted)


def with_a_new_term(own: Manifest, random: int, is_trusted: bool = False) -> Manifest:
    written = (term for term in _terms(own).values() if term.writes)
    return shortened(replace(own, terms=(*written, Term(random % _IDS, own.fence, is_trusted=is_trusted))), MAX_TERMS)


def after_a_skip(own: Manifest) -> Manifest:
    """Follows a running home to a higher incarnation. A term with no write moves there, with the stamps made for it."""
    present = _terms(own)[own.terms[-1].id]
    if present.writes:
        return with_a_new_term(own, present.id + 1)
    return replace(own, terms=(*own.terms[:-1], replace(present, incarnation=own.fence)))


def joined(own: Manifest, copy: Manifest) -> Manifest:
    """Notes that the ledger has all the changes of a copy."""
    *earlier, present = own.terms
    terms = {term.id: term for term in earlier}
    for theirs in _terms(copy).values():
        if ours := terms.get(theirs.id):
            terms[ours.id] = _with_stops_of(theirs, replace(ours, writes=max(ours.writes, theirs.writes)))
        elif theirs.id != present.id and theirs.incarnation > own.unlisted:
            terms[theirs.id] = replace(theirs, is_trusted=False)
    return shortened(replace(own, terms=(*terms.values(), present)), MAX_TERMS)


def shortened(own: Manifest, most: int) -> Manifest:
    """Drops the lowest terms. The lowest that is left takes over their forgotten stops."""
    *earlier, present = own.terms
    terms, unlisted = [*sorted(earlier, key=lambda term: term.incarnation), present], own.unlisted
    while len(terms) > most:
        dropped = terms.pop(0)
        terms[0] = _with_stops_of(replace(dropped, last_stop=min(dropped.last_stop, 1)), terms[0])
        unlisted = max(unlisted, dropped.incarnation)
    return replace(own, terms=tuple(terms), unlisted=unlisted)


def stamp_of(version: Version, own: Manifest) -> Stamp:
    """Names a version of the present term."""
    return own.terms[-1].id, version[1]


def stamped(saved: Saved, before: Saved | None, stamp: Stamp) -> Saved:
    """`before` is the record that this one overwrites."""
    if before is None or (before.stream.name, before.notes.begun) != (saved.stream.name, saved.notes.begun):
        return replace(saved, born=saved.born or stamp, changed=saved.changed or stamp)
    return replace(saved, born=before.born, changed=before.changed if _orders(saved) == _orders(before) else stamp)


def is_a_requested_stop(saved: Saved) -> bool:
    """A home that stops a stream because nobody follows it there does not speak for the stream's sender."""
    return saved.end is not None and not (saved.cause and saved.cause.why in (Why.ABANDONED, Why.LOST))


def stopped_again(saved: Saved, why: Why | None) -> Saved:
    """Turns an abandonment into a requested stop, which holds in every history."""
    return replace(saved, cause=None) if saved.end and why is None and not is_a_requested_stop(saved) else saved


def with_a_forgotten_stop(own: Manifest, stopped: Saved, stamp: Stamp) -> Manifest:
    """`stamp` names the present write, which stands in if the stop's own term is not listed."""
    if not (is_a_requested_stop(stopped) or stopped.notes.stopped_in):
        return own
    if stopped.changed and stopped.changed[0] in _terms(own):
        stamp = stopped.changed
    stop = Term(0, 0, last_stop=stamp[1], stopped=_bit_of(stopped.stream.name))
    return replace(own, terms=tuple(_with_stops_of(stop, term) if term.id == stamp[0] else term for term in own.terms))


def is_ahead(copy: Manifest, own: Manifest) -> bool:
    """Whether a copy has a write that the ledger lacks."""
    if not (copy.terms and own.terms) or copy.terms[-1].id == own.terms[-1].id:
        return False
    comparison = Comparison(own, copy)
    return any(term.writes and comparison.lacks((term.id, term.writes)) for term in _terms(copy).values())


def must_merge(copy: Manifest, own: Manifest) -> bool:
    """Whether a copy may not be overwritten yet. An operator who has trusted a disk has given up the earlier copies."""
    if copy.redirect or not is_ahead(copy, own):
        return False
    return not any(term.is_trusted and Comparison(copy, own).lacks((term.id, 1)) for term in own.terms)


class Comparison:
    """What one history knows of the writes of another. Of a term that is no longer listed, it may be unsure."""

    def __init__(self, one: Manifest, other: Manifest) -> None:
        self._terms, self._others, self._unlisted = _terms(one), _terms(other), one.unlisted

    def has(self, stamp: Stamp | None) -> bool:
        if stamp and (term := self._terms.get(stamp[0])):
            return stamp[1] <= term.writes
        is_old = stamp is None or stamp[0] not in self._others
        return is_old and not self._terms.keys().isdisjoint(self._others)

    def lacks(self, stamp: Stamp | None) -> bool:
        if not self._terms:
            return False
        if stamp and (term := self._terms.get(stamp[0])):
            return stamp[1] > term.writes
        if stamp and stamp[0] in self._others:
            return self._others[stamp[0]].incarnation > self._unlisted
        return not self._unlisted and self._terms.keys().isdisjoint(self._others)  # It lists all that it has known.

    def is_far_past(self, stamp: Stamp | None) -> bool:
        """Whether a write's term, which only the other lists, is below all that this one still lists."""
        term = self._others.get(stamp[0]) if stamp else None
        return term is not None and term.id not in self._terms and term.incarnation <= self._unlisted

    def has_ruled_out(self, stamp: Stamp | None) -> bool:
        """Whether a write that it lacks was never committed, unless an exact proof was misled by two bad disks."""
        return stamp is not None and stamp[0] in self._terms and self._terms[stamp[0]].is_over

    def forgotten_stops(self) -> Iterable[tuple[Stamp, int]]:
        return [((term.id, term.last_stop), term.stopped) for term in self._terms.values() if term.stopped]


def may_have_forgotten(name: str, one: Comparison, other: Comparison) -> bool:
    """Whether one history may have forgotten a stop of this name, of which the other knows nothing."""
    return any(names & _bit_of(name) and not other.has(last) for last, names in one.forgotten_stops())


def _orders(saved: Saved) -> tuple[object, ...]:
    return saved.cap, saved.notes.cap_number, saved.end, is_a_requested_stop(saved), saved.notes.stopped_in


def _terms(manifest: Manifest) -> dict[int, Term]:
    """The last term is the present one, whose writes only the manifest's version counts."""
    terms = {term.id: term for term in manifest.terms}
    if manifest.terms and (present := manifest.terms[-1]).incarnation == manifest.version[0]:
        terms[present.id] = replace(present, writes=max(present.writes, manifest.version[1]))
    return terms


def _with_stops_of(other: Term, term: Term) -> Term:
    return replace(term, last_stop=max(term.last_stop, other.last_stop), stopped=term.stopped | other.stopped)


def _bit_of(name: str) -> int:
    return 1 << name_hash(name) % _FILTER_BITS
