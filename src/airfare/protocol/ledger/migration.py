"""Reads the ledgers that releases 1.0.0 and 1.1.0 left on a disk.

Each relay turns each of its old copies into rows of the panel `IMPORTED`, whose replicas are that copy's voters, and
into a census. The copies then join like any others, so an upgrade is as safe as any other restart.
"""

from collections import defaultdict
from hashlib import blake2b

from msgspec import msgpack
from msgspec.structs import replace

from airfare.model.ladder import Kbps
from airfare.model.stream import Count, Host, Name, Stream, Why
from airfare.protocol.disk import Disk
from airfare.protocol.encoding import Value
from airfare.protocol.ledger.census import FILTER_BITS, IMPORTED, Census, Entry, Term, Write, name_hash, unnamed
from airfare.protocol.ledger.facts import (
    MAX_UPTIME_S,
    STRANGER,
    Claim,
    End,
    Fact,
    Lineup,
    Member,
    Panel,
    Replica,
    Row,
    Stamp,
    Use,
)

LEDGERS = "ledger"
INTERIM = "interim"  # a home's copy of a neighbour's copy, from a recovery that had not finished
MISSED = "missed"  # starts that a home had found on a returning disk, and kept for their followers
PLACEHOLDERS = "unknown"  # sessions of which only the name was known
FOLLOWER = 1  # among the hashes of the neighbours that a doubt awaits, it stands for none
LAST_NUMBER = 2**52  # above the number of any cap in one incarnation
ENDS = {Why.ABANDONED: End.ABANDONED, Why.LOST: End.LOST, Why.CANCELLED: End.CANCELLED}


class OldNotes(Value, frozen=True):
    asker: Count | None = None
    cap_number: Stamp | None = None
    in_use: bool = False
    unproven_from: object = None
    begun: Stamp | None = None  # None if release 1.0.0 saved the session
    shared: bool = False
    stopped_in: Count | None = None  # the incarnation of a stop that must also end a missed start of its name
    repeated_from: tuple[Host, ...] = ()


class OldDoubt(Value, frozen=True):
    ledger_id: object
    since: object
    as_of: object
    base: object
    owed: object
    awaited: tuple[Count, ...]  # the hashes of neighbours
    is_known: bool = True  # or else only the stream's name is


class OldGap(Value, frozen=True):
    """A recovery that may have missed commits. For ten minutes it is open, and a start may repeat a missed one."""

    since: object
    random: object
    after: Stamp
    in_use_before: object
    absent: object
    is_open: bool = True
    closed_in: Stamp = (0, 0)


class OldSession(Value, frozen=True, tag=12):
    slot: int
    stream: Stream
    cap: Kbps | None = None
    end: str | None = None
    cause: dict[str, object] | None = None
    doubt: OldDoubt | None = None
    notes: OldNotes = OldNotes()
    born: Stamp | None = None  # the id of a term, and a write in it


class OldManifest(Value, frozen=True, tag=13):
    fence: int = 0
    version: Stamp = (0, 0)
    replicas: tuple[Name, ...] = ()
    former: tuple[Name, ...] = ()
    is_redirect: bool = False  # this neighbour was no replica, and has no sessions
    ledger_id: int = 0
    voters: tuple[Name, ...] = ()
    former_voters: tuple[Name, ...] = ()
    parent_id: object = None
    branches: object = ()
    unread: tuple[Count, ...] = ()  # the hashes of the neighbours that it went on without
    gaps: tuple[OldGap, ...] = ()
    terms: tuple[Term, ...] = ()
    unlisted: Count = 0  # terms up to this incarnation may have been dropped
    spans: tuple[Stamp, ...] = ()  # if there are any, those terms lie in these


_decode = msgpack.Decoder(OldManifest | OldSession).decode


def first_copy(name: str) -> int:
    """Returns the id that a relay's old copies get. It is one that their home can work out."""
    return int.from_bytes(blake2b(name.encode(), digest_size=6).digest())


def take_old_copies(disk: Disk, name: str) -> dict[str, list[Fact]]:
    """Deletes the old keys, and returns their facts by home. The caller saves those in the same transaction."""
    manifests: dict[tuple[str, str], OldManifest] = {}
    sessions: defaultdict[tuple[str, str], list[OldSession]] = defaultdict(list)
    keys = sorted(key for key in disk.image if key.partition("/")[0] in (LEDGERS, INTERIM, MISSED, PLACEHOLDERS))
    for key in keys:
        folder, _, rest = key.removeprefix(f"{PLACEHOLDERS}/").partition("/")
        home, entry = rest.rpartition("/")[0], _decode(disk.image[key])
        if isinstance(entry, OldSession):
            sessions[INTERIM if folder == INTERIM else LEDGERS, home].append(entry)
        elif folder in (LEDGERS, INTERIM):
            manifests[folder, home] = entry
    facts: defaultdict[str, list[Fact]] = defaultdict(list)
    for (folder, home), manifest in manifests.items():
        facts[home] += _wrapped(home, manifest, sessions[folder, home], home == name)
    for key in keys:
        disk.put(key, None)
    return facts


def _wrapped(home: str, manifest: OldManifest, sessions: list[OldSession], is_ours: bool) -> list[Fact]:
    if manifest.version == (0, 0):
        return [Member(STRANGER, 2)] if is_ours else []  # The home had never saved anything.
    voters = {*manifest.voters, *manifest.former_voters} or {*manifest.replicas, *manifest.former}
    need = 2 if len(manifest.voters) > 2 and not manifest.former_voters else 1  # With 1, every voter must be read.
    awaited = {*manifest.unread, *(hashed for each in sessions if each.doubt for hashed in each.doubt.awaited)}
    strangers = map(unnamed, awaited - {FOLLOWER, *map(name_hash, voters)})
    roster = [Member(STRANGER, 2), *(Member(name, 1) for name in sorted([*voters, *strangers]))]
    replicas = tuple(Replica(name, first_copy(name)) for name in sorted(voters))
    lineup = Lineup(manifest.version[0], IMPORTED, manifest.version[1], first_copy(home), replicas, need)
    sessions = [each for each in sessions if each.doubt is None or each.doubt.is_known]
    streams: list[Fact] = [_census(sessions, manifest), *(_row(each, manifest) for each in sessions)]
    return [Panel(IMPORTED, lineup), *roster, *([] if manifest.is_redirect else streams)]


def _census(sessions: list[OldSession], manifest: OldManifest) -> Census:
    terms = list(manifest.terms)
    if terms and terms[-1].incarnation == manifest.version[0]:  # Only the version counts the present term's writes.
        terms[-1] = replace(terms[-1], writes=max(terms[-1].writes, manifest.version[1]))
    entries = sorted((_entry(each, manifest) for each in sessions), key=lambda entry: entry.place)
    return Census(manifest.version, tuple(terms), manifest.spans or ((0, manifest.unlisted),), tuple(entries))


def _entry(session: OldSession, manifest: OldManifest) -> Entry:
    notes, bit = _notes(session, manifest), name_hash(session.stream.name) % FILTER_BITS
    born = Write(*session.born, notes.begun[0]) if session.born and notes.begun else None
    return Entry(_place(session, notes), born, bit, notes.in_use, session.doubt is not None)


def _row(session: OldSession, manifest: OldManifest) -> Row:
    stream, version, notes = session.stream, manifest.version, _notes(session, manifest)
    begun = notes.begun or (0, 0)
    may_be_a_retry = any(gap.after <= begun and (gap.is_open or begun < gap.closed_in) for gap in manifest.gaps)
    return Row(
        (IMPORTED, _place(session, notes)),
        stream.name,
        stream,
        notes.asker,
        IMPORTED,
        born=(version[0] + 1, 0),  # above every version and number of the old release
        claim=Claim(max(notes.begun or version, (notes.stopped_in or 0, 0)), IMPORTED, is_admitted=True),
        cap=(_cap_number(notes, manifest), session.cap or 0),
        senders=(version, notes.repeated_from),
        end=_end(session),
        use=Use.TOLD,
        begun_at=0.0 if may_be_a_retry else MAX_UPTIME_S,
    )


def _notes(session: OldSession, manifest: OldManifest) -> OldNotes:
    return session.notes if manifest.voters else OldNotes()  # Release 1.0.0 did not keep them true.


def _end(session: OldSession) -> End:
    return ENDS.get((session.cause or {}).get("why"), End.STOPPED) if session.end else End.NONE  # type: ignore[call-overload]


def _place(session: OldSession, notes: OldNotes) -> int:
    """A stream has one place in all copies, so that its stop joins. An end that nobody asked for must not."""
    was_given_up = _end(session) in (End.ABANDONED, End.LOST)
    return first_copy(f"{session.stream.name} {float(session.stream.asked_at)} {notes.begun} {was_given_up}")


def _cap_number(notes: OldNotes, manifest: OldManifest) -> Stamp:
    """Release 1.0.0 numbered no cap, so its caps count as made in the last version that it can have written."""
    if notes.cap_number or notes.begun:
        return notes.cap_number or (0, 0)
    return (manifest.unlisted, LAST_NUMBER) if manifest.terms else manifest.version
