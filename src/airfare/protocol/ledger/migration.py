"""Reads the ledgers that releases 1.0.0 and 1.1.0 left on a disk.

Each relay wraps each of its old copies as the panel `IMPORTED`, whose replicas are that copy's voters. The home unpacks
the newest copy once it has read that panel, so an upgrade is as safe as any other restart.
"""

from collections import defaultdict
from hashlib import blake2b

from msgspec import msgpack

from airfare.model.ladder import Kbps
from airfare.model.stream import Count, Host, Name, Stream, Why
from airfare.protocol.disk import Disk
from airfare.protocol.encoding import Value
from airfare.protocol.ledger.facts import (
    IMPORTED,
    STRANGER,
    Claim,
    End,
    Fact,
    Lineup,
    Member,
    Old,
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
NOBODY = "an unread neighbour"
ENDS = {Why.ABANDONED: End.ABANDONED, Why.LOST: End.LOST, Why.CANCELLED: End.CANCELLED}


class OldNotes(Value, frozen=True):
    asker: Count | None = None
    cap_number: object = None
    in_use: bool = False
    unproven_from: object = None
    begun: object = None  # None if release 1.0.0 saved the session
    shared: bool = False
    stopped_in: object = None
    repeated_from: tuple[Host, ...] = ()


class OldSession(Value, frozen=True, tag=12):
    slot: int
    stream: Stream
    cap: Kbps | None = None
    end: str | None = None
    cause: dict[str, object] | None = None
    doubt: object = None
    notes: OldNotes = OldNotes()


class OldManifest(Value, frozen=True, tag=13):
    fence: int = 0
    version: Stamp = (0, 0)
    replicas: tuple[Name, ...] = ()
    former: tuple[Name, ...] = ()
    is_redirect: bool = False  # this neighbour was no replica, and has no sessions
    ledger_id: int = 0
    voters: tuple[Name, ...] = ()
    former_voters: tuple[Name, ...] = ()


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
        folder, _, rest = key.partition("/")
        home, entry = rest.rpartition("/")[0], _decode(disk.image[key])
        if isinstance(entry, OldSession):
            sessions[LEDGERS if folder == MISSED else folder, home].append(entry)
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
    roster: list[Fact] = [Member(STRANGER, 2), *(Member(name, 1) for name in sorted(voters))]
    if any(each.doubt for each in sessions):
        voters, need = {*voters, NOBODY}, 1  # Nobody fills that replica, so a later copy or the operator decides.
    replicas = tuple(Replica(name, first_copy(name)) for name in sorted(voters))
    lineup = Lineup(manifest.version[0], IMPORTED, manifest.version[1], first_copy(home), replicas, need)
    rows = {each.stream.name: _row(each, manifest) for each in reversed(sessions)}  # A missed start comes second.
    old = [] if manifest.is_redirect else [Old(manifest.version, rows=tuple(rows[name] for name in sorted(rows)))]
    return [Panel(IMPORTED, lineup), *roster, *old]


def _row(session: OldSession, manifest: OldManifest) -> Row:
    stream, version = session.stream, manifest.version
    notes = session.notes if manifest.voters else OldNotes()  # Release 1.0.0 did not keep them true.
    end = ENDS.get((session.cause or {}).get("why"), End.STOPPED) if session.end else End.NONE  # type: ignore[call-overload]
    return Row(
        (IMPORTED, first_copy(f"{stream.name} {float(stream.asked_at)}")),
        stream.name,
        stream,
        notes.asker,
        IMPORTED,
        born=(version[0] + 1, 0),  # above every version and number of the old release
        claim=Claim(version, IMPORTED, is_admitted=True),
        cap=(version, session.cap or 0),
        senders=(version, notes.repeated_from),
        end=end,
        use=Use.RAN if notes.in_use or notes.begun is None else Use.TOLD,
    )
