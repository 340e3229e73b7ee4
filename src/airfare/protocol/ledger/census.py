"""Tells which of the streams that were imported from releases before 2.0 had ended and been forgotten.

Those releases left no trace of a forgotten stream. So a stream that one copy has and another lacks has either ended,
or was never seen there. Release 1.1.0 kept a version vector, which tells the two apart. Without one, the newer copy
is right.
"""

from collections.abc import Iterable
from hashlib import blake2b
from typing import Annotated, NamedTuple

from msgspec import Meta

from airfare.protocol.encoding import Serial, Value, encode

IMPORTED = 0
"""The panel, and the run, of all that releases before 2.0 saved."""
FILTER_BITS = 53


class Term(Value, frozen=True):
    """One run of a home under release 1.1.0, as that stored it."""

    id: Serial
    incarnation: Serial
    writes: Serial = 0  # how many of them the copy has
    is_over: bool = False  # a full quorum has shown that no later write was committed
    is_trusted: bool = False
    last_stop: Serial = 0  # the last write that saved a stop which has been forgotten since
    stopped: Serial = 0  # a Bloom filter of the names of those streams


class Write(Value, frozen=True):
    term: Serial
    number: Serial
    incarnation: Serial


class Entry(Value, frozen=True):
    place: Serial  # the second half of its row's id
    born: Write | None  # None if release 1.0.0 saved it
    bit: Annotated[int, Meta(ge=0, lt=FILTER_BITS)]  # of its name in a Bloom filter
    was_used: bool  # so its start was committed
    is_in_doubt: bool


class Census(Value, frozen=True, tag=4):
    """The streams that one copy had at the upgrade, and the writes that it had seen."""

    version: tuple[Serial, Serial]
    terms: tuple[Term, ...]
    spans: tuple[tuple[Serial, Serial], ...]  # ranges of incarnations, whose terms it no longer lists
    entries: tuple[Entry, ...]

    @property
    def key(self) -> str:
        return f"census/{blake2b(encode(self), digest_size=8).hexdigest()}"

    def lacks(self, write: Write | None, was_committed: bool = True) -> bool:
        """Whether it is sure to have missed a write that may have been committed."""
        if write is None or not self.terms:
            return False
        for term in self.terms:
            if term.id == write.term:
                return write.number > term.writes and (was_committed or not term.is_over)
        return not any(first <= write.incarnation <= last for first, last in self.spans)

    def may_have_stopped(self, entry: Entry, other: "Census") -> bool:
        """Whether it may have forgotten a stop of this name that the other copy has missed."""
        stops = (
            Write(each.id, each.last_stop, each.incarnation) for each in self.terms if each.stopped >> entry.bit & 1
        )
        return any(map(other.lacks, stops))


class Fates(NamedTuple):
    forgotten: set[int]
    in_doubt: set[int]  # a neighbour that has yet to be read may have their stops


def fates_of(censuses: Iterable[Census]) -> Fates:
    """Judges each stream by the newest copy that has it, and by all that lack it."""
    newest_first = sorted(censuses, key=lambda each: (each.version, len(each.terms), each.key), reverse=True)
    places = [{entry.place for entry in census.entries} for census in newest_first]
    fates = Fates(set(), set())
    for rank, holder in enumerate(newest_first):
        for entry in holder.entries:
            if any(entry.place in each for each in places[:rank]):
                continue
            others = [each for each, has in zip(newest_first, places, strict=True) if entry.place not in has]
            newer, older = others[:rank], others[rank:]
            if _is_forgotten(entry, holder, newer, older):
                fates.forgotten.add(entry.place)
            elif entry.is_in_doubt or newer:
                fates.in_doubt.add(entry.place)
    return fates


def _is_forgotten(entry: Entry, holder: Census, newer: list[Census], older: list[Census]) -> bool:
    """An older copy counts only with a stop, since it may be that of a spare box which abandoned the stream."""
    if not all(each.lacks(entry.born, entry.was_used) for each in newer):
        return True
    witnesses = newer + [each for each in older if not each.lacks(entry.born)]
    return any(each.may_have_stopped(entry, holder) for each in witnesses)


def name_hash(name: str) -> int:
    """Returns the number by which release 1.1.0 knew a neighbour, or a forgotten stream."""
    return int.from_bytes(blake2b(name.encode(), digest_size=7).digest()) >> 3 or 1


def unnamed(hashed: int) -> str:
    """Returns what stands on the roster for a neighbour of which only that number is known."""
    return f"unnamed {hashed}"
