"""Tells which changes a copy of a ledger has, by a version vector.

Versions order the copies of one history. But two old disks, a backup or a second box can split a ledger's history, and
then each side has changes that the other lacks, whatever their versions are. So a manifest lists the latest *terms*,
which are the incarnations that led to it, each with a random id and its number of writes. A session has two *stamps*,
which name the write that began it and the write that last capped or stopped it.

Of earlier terms a manifest keeps only *spans*, which are ranges of incarnations. A recovery that may split the history
skips many incarnations, so the terms of another history mostly lie outside them, however often the home has restarted.

A stopped stream is forgotten after `REMEMBER_S`. Its term then notes the name in a Bloom filter, so that a history
which never knew of a stream can be told from one that may have stopped it.
"""

from collections.abc import Container, Iterable
from itertools import pairwise, product

from msgspec.structs import replace

from airfare.model.stream import NEVER_SAVED, Version, Why
from airfare.protocol.constants import KEPT_ENDS, MAX_SPANS, MAX_TERMS, STRANGERS_SKIP
from airfare.protocol.wire import Manifest, Saved, Span, Stamp, Term, name_hash

_IDS = 2**32
_FILTER_BITS = 53
_FAILED_RESTARTS = 3  # so many in a row may each take an incarnation and write nothing, without passing for a skip


def inherited(recovered: Manifest, copy: Manifest, is_exact: bool) -> Manifest:
    """Gives a recovered manifest the history of its copy. Release 1.0.0 stores none, so all before it is unlisted."""
    if not copy.terms:
        return replace(recovered, terms=(), unlisted=copy.version[0], spans=())
    terms = list(_terms(copy).values())
    if is_exact:
        terms = [replace(term, is_over=True) if term.incarnation == copy.version[0] else term for term in terms]
    return replace(recovered, terms=tuple(terms), unlisted=copy.unlisted, spans=copy.spans)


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
        elif theirs.id != present.id and not _overlap(_spans(own), [_span_of(theirs)]):
            terms[theirs.id] = replace(theirs, is_trusted=False)
    own = replace(own, terms=(*terms.values(), present))
    for span in _spans(copy):
        own = _past(own, span, but=_terms(copy))
    return shortened(own, MAX_TERMS)


def shortened(own: Manifest, most: int) -> Manifest:
    """Drops the lowest terms, but keeps the latest that a skip follows. Another copy may have more writes of those."""
    while len(own.terms) > most:
        ends = [term for term in own.terms[:-1] if not _is_continued(term, own)][-KEPT_ENDS:]
        own = _without(min(own.terms[:-1], key=lambda term: (term in ends, term.incarnation)).id, own)
    return own


def _is_continued(term: Term, own: Manifest) -> bool:
    return any(0 < other.incarnation - term.incarnation <= _FAILED_RESTARTS + 1 for other in own.terms)


def _without(term_id: int, own: Manifest) -> Manifest:
    """Drops an earlier term. The next higher one takes over its forgotten stops."""
    dropped = _terms(own)[term_id]
    *earlier, present = terms = [term for term in own.terms if term.id != term_id]
    higher = (term for term in earlier if term.incarnation >= dropped.incarnation)
    heir = min(higher, key=lambda term: term.incarnation, default=present)
    terms[terms.index(heir)] = _with_stops_of(replace(dropped, last_stop=min(dropped.last_stop, 1)), heir)
    own = _with_spans(replace(own, terms=tuple(terms)), [_span_of(dropped)])
    return _past(own, (0, dropped.incarnation)) if dropped.is_trusted else own  # All before it was given up.


def _past(own: Manifest, span: Span, but: Container[int] = ()) -> Manifest:
    """Notes that the ledger may have any write of these incarnations, and so drops its counts of their terms."""
    for term in own.terms[:-1]:
        if _overlap([span], [_span_of(term)]) and term.id not in but and term.id in _terms(own):
            own = _without(term.id, own)
    return _with_spans(own, [span])


def _with_spans(own: Manifest, more: Iterable[Span]) -> Manifest:
    """If there are too many, it joins first those that no skip lies between, and then the lowest."""
    spans: list[Span] = []
    for first, last in sorted([*_spans(own), *more]):
        if spans and first <= spans[-1][1] + 1:
            spans[-1] = spans[-1][0], max(spans[-1][1], last)
        else:
            spans.append((first, last))
    while len(spans) > MAX_SPANS:
        distances = [min(later[0] - earlier[1], STRANGERS_SKIP) for earlier, later in pairwise(spans)]
        n = distances.index(min(distances))
        spans[n : n + 2] = [(spans[n][0], spans[n + 1][1])]
    unlisted = spans[-1][1] if spans else 0
    return replace(own, unlisted=unlisted, spans=() if spans == [(0, unlisted)] else tuple(spans))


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


def may_be_ahead(copy: Manifest, own: Manifest) -> bool:
    """Whether a copy's last write is of a term that the ledger has dropped, so that it cannot tell if it has that."""
    last = copy.terms[-1:]
    return any(term.id not in _terms(own) and _overlap(_spans(own), [_span_of(term)]) for term in last)


class Comparison:
    """What one history knows of the writes of another. Of a term that is no longer listed, it may be unsure.

    A stream's `begun` dates the stamp of its start, when neither history lists that term any more.
    """

    def __init__(self, one: Manifest, other: Manifest) -> None:
        self._terms, self._others = _terms(one), _terms(other)
        self._spans, self._other_spans, self._other_unlisted = _spans(one), _spans(other), other.unlisted

    def has_listed(self, stamp: Stamp | None) -> bool:
        return stamp is not None and stamp[0] in self._terms and self.has(stamp)

    def has(self, stamp: Stamp | None, begun: Version | None = None) -> bool:
        if stamp and (term := self._terms.get(stamp[0])):
            return stamp[1] <= term.writes
        theirs = self._others.get(stamp[0]) if stamp else None
        is_recent = theirs and theirs.incarnation > self._other_unlisted  # or else it is listed only as a kept end
        if is_recent or self.lacks(stamp, begun):
            return False
        if stamp is None and not _overlap(self._spans, [(0, 0)]):
            return False  # Only a history that has passed through release 1.0.0 has writes with no stamp.
        shared = [term.incarnation for term in self._others.values() if term.id in self._terms]
        made_by = self._incarnation_of(stamp, begun) or (self._other_unlisted if stamp else 0)
        return any(incarnation >= made_by for incarnation in shared)

    def lacks(self, stamp: Stamp | None, begun: Version | None = None) -> bool:
        if not self._terms:
            return False
        if stamp and (term := self._terms.get(stamp[0])):
            return stamp[1] > term.writes
        if incarnation := self._incarnation_of(stamp, begun):
            return not _overlap(self._spans, [(incarnation, incarnation)])
        theirs = [*self._other_spans, *map(_span_of, self._others.values())]
        return self._terms.keys().isdisjoint(self._others) and not _overlap(self._spans, theirs)

    def is_far_past(self, stamp: Stamp | None, begun: Version | None, otherwise: int) -> bool:
        """Whether it has dropped a term of a write's incarnation. `otherwise` stands in if that is not known."""
        incarnation = self._incarnation_of(stamp, begun) or otherwise
        is_listed = stamp is not None and stamp[0] in self._terms
        return incarnation > 0 and not is_listed and _overlap(self._spans, [(incarnation, incarnation)])

    def went_through(self, stamp: Stamp | None, begun: Version | None) -> bool:
        """Whether it has dropped a write's incarnation and has had the next, so that it did not split off there.

        A span from 0 stands for a past that is not known. Two histories that have the same one may have parted in it.
        """
        if stamp is None or stamp[0] in self._terms:
            return False
        incarnation = self._incarnation_of(stamp, begun)
        known = [span for span in self._spans if span[0] > 0]
        had = [*known, *map(_span_of, self._terms.values())]
        return _overlap(known, [(incarnation, incarnation)]) and _overlap(had, [(incarnation + 1, incarnation + 1)])

    def _incarnation_of(self, stamp: Stamp | None, begun: Version | None) -> int:
        """Returns 0 if it is not known."""
        if stamp and stamp[0] in self._others:
            return self._others[stamp[0]].incarnation
        incarnation = (begun or NEVER_SAVED)[0]
        return incarnation if stamp and _overlap(self._other_spans, [(incarnation, incarnation)]) else 0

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


def _spans(manifest: Manifest) -> tuple[Span, ...]:
    return manifest.spans or (((0, manifest.unlisted),) if manifest.unlisted else ())


def _span_of(term: Term) -> Span:
    return term.incarnation, term.incarnation


def _overlap(some: Iterable[Span], others: Iterable[Span]) -> bool:
    return any(one[0] <= other[1] and other[0] <= one[1] for one, other in product(some, others))


def _with_stops_of(other: Term, term: Term) -> Term:
    return replace(term, last_stop=max(term.last_stop, other.last_stop), stopped=term.stopped | other.stopped)


def _bit_of(name: str) -> int:
    return 1 << name_hash(name) % _FILTER_BITS
