"""Checks what a home learns from the copies that a recovery went on without, with the real rules for it.

`verify/ledger.py` explores single writes, within the bound of one old disk. This model goes past that bound, in larger
steps. A home and its four voters keep one stream name, and every change is stored at once by all that are up. A
power cut may leave neighbours off, and the home's disk, alone or with a neighbour's, may come back from one earlier
moment. The sender repeats the same request, so any start may be a retry, and it does not say how old it is.

Whenever every copy has been read, the stream must be as its confirmed changes say. With one old disk, no start may
be admitted while its stop is remembered, even before that. With two, a start may be missing only if nobody
followed it for `REMEMBER_S`.

Left out: changes of replicas, streams in doubt, and writes that are not committed, which the other model has.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from airfare.model.stream import State, Stream, Why
from airfare.protocol.constants import ABANDON_AFTER_S
from airfare.protocol.ledger import doubt, gaps, lineage, recovery, salvage
from airfare.protocol.ledger.recovery import Disks, Proof, Senders
from airfare.protocol.wire import Manifest, Saved, SenderNotes, name_hash

HOME, NEIGHBOURS = "h", "vxyz"
STREAM = Stream("s", "x", ((1, 1.0),), 0.0)
FOUNDED = Manifest(1, (1, 1), tuple("xyz"), voters=tuple(NEIGHBOURS))


class Copy(NamedTuple):
    manifest: Manifest = FOUNDED
    saved: Saved | None = None

    @property
    def runs(self) -> bool:
        return self.saved is not None and self.saved.end is None


class Confirmed(NamedTuple):
    """What the sender has been told."""

    runs: bool = False
    cap: int | None = None
    stop_is_remembered: bool = False


class World(NamedTuple):
    changes: int  # how many more may happen
    power_cuts: int
    disks: tuple[Copy, ...] = (Copy(),) * 5  # the home's comes first
    up: str = NEIGHBOURS
    recovered: Manifest = FOUNDED
    missed: Copy | None = None  # the newest copy past a gap
    backup: tuple[Copy, ...] | None = None
    is_restored: bool = False
    has_lost_two: bool = False
    confirmed: Confirmed = Confirmed()


Moves: TypeAlias = Iterator[tuple[object, World]]


@dataclass(frozen=True)
class SalvageModel:
    old: str  # the disks that may come back old, together and once
    changes: int
    power_cuts: int
    running: bool = False  # the stream has been started already

    @property
    def name(self) -> str:
        running = ", running" * self.running
        return f"salvage: old disks at {self.old}, {self.changes} changes, {self.power_cuts} power cuts{running}"

    def initial(self) -> list[World]:
        world = World(self.changes, self.power_cuts)
        return [dict(_requests(world))["a start"] if self.running else world]

    def check(self, world: World) -> None:
        own, confirmed = world.disks[0], world.confirmed
        if len(self.old) > 1 and world.up != NEIGHBOURS:
            return
        own = _followed(world).disks[0]
        assert own.runs or not confirmed.runs, "a confirmed start is lost"
        assert confirmed.runs or not own.runs, "a stopped stream runs"
        assert not (own.runs and own.saved and own.saved.cap != confirmed.cap), "a confirmed cap is lost"
        may_admit_it = own.saved is None and not own.manifest.unread
        assert not (may_admit_it and confirmed.stop_is_remembered), "a retry would undo its stop"

    def moves(self, world: World) -> Moves:
        if world.changes:
            yield from _requests(world._replace(changes=world.changes - 1))
        yield "REMEMBER_S passes", _ten_minutes_later(world)
        yield "its sender follows it, or repeats its start", _followed(world)
        for name in sorted(set(NEIGHBOURS) - set(world.up)):
            yield (name, "is back"), _commit(_read(world, name))
        if world.up == NEIGHBOURS and world.power_cuts and world.changes and not world.has_lost_two:
            yield "v and z die", world._replace(up="xy", has_lost_two=True)
        if world.power_cuts:
            yield from self._power_cuts(world._replace(power_cuts=world.power_cuts - 1))
            if not (world.backup or world.is_restored):
                yield "the disks are backed up", world._replace(backup=world.disks)

    def _power_cuts(self, world: World) -> Moves:
        fates = {"kept": world}
        if world.backup:
            pairs = zip(HOME + NEIGHBOURS, world.disks, world.backup, strict=True)
            disks = tuple(old if name in self.old else kept for name, kept, old in pairs)
            fates["old"] = world._replace(disks=disks, backup=None, is_restored=True, missed=None)
        for fate, after in fates.items():
            for up in "vxyz", "vxz", "vyz", "vxy", "vz":
                yield ("a power cut leaves", up, "up, with disks", fate), _recover(after._replace(up=""), up)


def _requests(world: World) -> Moves:
    own, confirmed = world.disks[0], world.confirmed
    if own.saved is None and not own.manifest.unread and _followed(world) == world:
        started = Saved(0, STREAM, notes=SenderNotes(in_use=True, begun=own.manifest.version))
        is_a_retry = confirmed.runs or confirmed.stop_is_remembered
        yield "a start", _commit(_put(world, started))._replace(confirmed=confirmed if is_a_retry else Confirmed(True))
    if own.saved and own.runs:
        cap, notes = 1 + world.changes, replace(own.saved.notes, cap_number=own.manifest.version)
        capped = _commit(_put(world, replace(own.saved, cap=cap, notes=notes)))
        yield ("a cap of", cap), capped._replace(confirmed=confirmed._replace(cap=cap))
    stopped = doubt.stopped(own.saved, None) if own.saved else doubt.stopped(Saved(0, STREAM), Why.CANCELLED)
    noted = gaps.with_its_stop_noted(stopped, own.manifest)
    after = world if noted == own.saved else _commit(_put(world, noted))
    yield "a stop", after._replace(confirmed=Confirmed(stop_is_remembered=True))


def _ten_minutes_later(world: World) -> World:
    own, confirmed = world.disks[0], world.confirmed
    manifest = replace(own.manifest, unread=(), gaps=gaps.closed(own.manifest))
    after = Copy(manifest, own.saved if own.runs else None)
    is_unfollowed = confirmed.runs and not own.runs
    confirmed = Confirmed() if is_unfollowed else confirmed._replace(stop_is_remembered=False)
    world = world._replace(confirmed=confirmed)
    return world if after == own else _commit(_with_own(world, after))


def _followed(world: World) -> World:
    own, missed = world.disks[0], world.missed
    for gap in own.manifest.gaps:
        is_kept = missed and gap.is_open and gaps.is_among(gap, missed.manifest.gaps)
        if is_kept and missed and missed.saved and gaps.is_missed(missed.saved, own.saved, gap):
            return _commit(_put(world, missed.saved))
    return world


def _recover(world: World, up: str) -> World:
    """As `Recall.attempt`. Nobody follows the stream meanwhile, so an abandonment ends it."""
    reported = {name: _disk_of(world, name).manifest for name in up}
    disks = Disks(world.disks[0].manifest, reported, set(NEIGHBOURS), set(up)).without_other_ledgers()
    proof = recovery.prove(disks, Senders({}, 0, ABANDON_AFTER_S), trust_disk=False) or Proof.ABANDONMENT
    saved = next(copy.saved for copy in world.disks if copy.manifest is disks.newest_copy)
    outvoted, random = proof is Proof.QUORUM and recovery.may_have_missed_commits(disks, proof), world.power_cuts
    manifest = recovery.recovered(disks, proof, random, outvoted=outvoted)
    if outvoted or proof is Proof.ABANDONMENT:
        manifest = lineage.branched(manifest, random)
    if may_have_missed_a_stranger := recovery.may_have_missed_a_stranger(disks, proof):
        manifest = recovery.past_strangers(manifest)
    if may_have_missed_a_stranger or recovery.may_have_missed_commits(disks, proof):
        manifest = gaps.opened(manifest, random, recovery.absent(disks), [saved] if saved else [])
    if proof is Proof.ABANDONMENT:
        manifest = doubt.with_unread(replace(manifest, gaps=gaps.closed(manifest)), disks)
        saved = saved and doubt.given_up(saved, Why.ABANDONED)
        world = world._replace(confirmed=world.confirmed._replace(runs=False))
    world = _with_own(world, Copy(manifest, saved))._replace(recovered=manifest)
    for name in up:
        world = _read(world, name)
    return _commit(world)


def _read(world: World, name: str) -> World:
    """As `Ledger._read_copy`."""
    (own, ours), (copy, theirs), tag = world.disks[0], _disk_of(world, name), name_hash(name)
    gap, missed = gaps.passed_by(copy, own), world.missed
    if gap and missed and gaps.is_among(gap, missed.manifest.gaps) and copy.version < missed.manifest.version:
        gap = None
    if ours and salvage.may_hold_more(copy, world.recovered):
        theirs_of_ours = gaps.counterpart(ours, theirs, copy, gap, own) if gap else theirs
        ours = salvage.mended(ours, theirs_of_ours or ours, copy, world.recovered)
    if gap:
        is_missed = theirs and gaps.is_missed(theirs, ours, gap)
        missed = Copy(Manifest(version=copy.version, gaps=(gap,)), theirs if is_missed else None)
    if theirs and theirs.end is State.STOPPED and (doubt.may_have_later_stops(copy, own, tag) or (gap and gap.is_open)):
        ours = ours or theirs
    up = "".join(sorted(world.up + name))
    read = set(map(name_hash, up))
    unread, fence = doubt.still_unread(copy, own, tag, read), max(own.fence, copy.version[0] + 1)
    fence = fence if copy.version > max(own.version, (own.fence, 0)) else own.fence
    own = replace(own, fence=fence, unread=unread, gaps=gaps.after_reading(own.gaps, read))
    return _with_own(world, Copy(own, ours))._replace(missed=missed, up=up)


def _put(world: World, saved: Saved | None) -> World:
    return _with_own(world, world.disks[0]._replace(saved=saved))


def _commit(world: World) -> World:
    manifest, saved = world.disks[0]
    writes = manifest.version[1] if manifest.version[0] == manifest.fence else 0
    copy = Copy(replace(manifest, version=(manifest.fence, writes + 1)), saved)
    stored = (copy if name in world.up else _disk_of(world, name) for name in NEIGHBOURS)
    return world._replace(disks=(copy, *stored))


def _with_own(world: World, copy: Copy) -> World:
    return world._replace(disks=(copy, *world.disks[1:]))


def _disk_of(world: World, name: str) -> Copy:
    return world.disks[1 + NEIGHBOURS.index(name)]


def cases(quick: bool) -> list[SalvageModel]:
    small = [SalvageModel("hx", 2, 1, running=True), SalvageModel("hx", 2, 1), SalvageModel("h", 2, 1)]
    large = [SalvageModel("hx", 4, 1), SalvageModel("hx", 1, 2, running=True), SalvageModel("h", 1, 2, running=True)]
    return small if quick else [*large, *small]
