"""Remembers whom the redirects of another history have named, since the home overwrites a redirect once it is read.

A redirect has no sessions to merge. But if it knows of writes that the ledger lacks, then the voters that it names may
have the stop of a stream which a stale copy brings back later. The manifest keeps a *referral* to each of them, until
that neighbour has been read, or those writes have been merged from another copy.
"""

from collections.abc import Iterable, Set

from msgspec.structs import replace

from airfare.protocol.constants import MAX_AWAITED
from airfare.protocol.ledger.doubt import NOBODY
from airfare.protocol.ledger.history import Comparison, is_ahead
from airfare.protocol.ledger.quorum import named_in
from airfare.protocol.wire import Manifest, Referral, name_hash


def after_reading(copy: Manifest, own: Manifest, read: Set[int] = frozenset()) -> tuple[Referral, ...]:
    """`own` already has whatever was merged from the copy. That may have referrals too, if a home has kept them."""
    we, found = Comparison(own, copy), [*own.referrals, *copy.referrals]
    if copy.redirect and is_ahead(copy, own):
        found += [Referral(name_hash(name), copy.version, copy.terms[-1].id) for name in sorted(named_in(copy))]
    left = (each for each in found if each.neighbour not in read and not we.has_listed((each.term, each.version[1])))
    latest = {each.neighbour: each for each in sorted(left, key=lambda each: each.version)}
    referrals = tuple(latest[neighbour] for neighbour in sorted(latest))
    return referrals if len(referrals) <= MAX_AWAITED else summed_up(referrals)


def summed_up(referrals: Iterable[Referral]) -> tuple[Referral]:
    """Stands in for too many, with a neighbour that is never read."""
    return (replace(max(referrals, key=lambda each: each.version), neighbour=NOBODY),)
