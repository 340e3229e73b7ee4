"""When a home that has restarted may believe the newest replica that it has found.

It cannot tell an old disk from a current one, so it answers nobody until it has one of these proofs.

    proof        needs                                                                         takes
    -----------  ----------------------------------------------------------------------------  -----------------
    QUORUM       a replica on its own disk, and a read quorum of witnesses that kept theirs    a round trip
    CENSUS       a report from every witness and linked neighbour, and a trace of its past     a round trip
    SENDERS      a read quorum, and a sender for each live session that has seen nothing newer `ROLL_CALL_S`
    ABANDONMENT  no sender follows a session that the replica cannot be shown to be right on   `abandon_after_s`
    OPERATOR     `--trust-disk`                                                                a round trip

The first two are exact. The others may overlook a replica that is out of reach, and so overrule it for good.
"""

from collections.abc import Mapping, Set
from enum import Enum, auto
from typing import NamedTuple

from msgspec.structs import replace

from airfare.model.stream import NEVER_SAVED, Version
from airfare.protocol.constants import INCARNATION_LEAP, ROLL_CALL_S
from airfare.protocol.ledger.quorum import configurations, has_read_quorum, members
from airfare.protocol.wire import Manifest


class Proof(Enum):
    QUORUM = auto()
    CENSUS = auto()
    SENDERS = auto()
    ABANDONMENT = auto()
    OPERATOR = auto()


class Disks(NamedTuple):
    """What a home has learned about the disks around it."""

    own: Manifest
    reported: Mapping[str, Manifest]  # by neighbour
    linked: Set[str]  # the neighbours that its radio knows of, whether or not they are up
    alive: Set[str]  # those of them that have not gone silent

    @property
    def manifests(self) -> tuple[Manifest, ...]:
        """Its own comes first, and so wins a tie."""
        return self.own, *self.reported.values()

    @property
    def newest(self) -> Manifest:
        """The newest news of the ledger. It may be a signpost, which has no sessions behind it."""
        return max(self.manifests, key=lambda manifest: manifest.version)

    @property
    def replica(self) -> Manifest:
        """The newest version whose sessions are to be had."""
        replicas = (manifest for manifest in self.manifests if not manifest.signpost)
        return max(replicas, key=lambda manifest: manifest.version)


class Senders(NamedTuple):
    """What a home has learned from the senders that follow streams at it."""

    live: Set[str]  # the streams that the newest replica has, and that have not stopped
    seen: Mapping[str, Version | None]  # the ledger's version that each followed stream's sender has seen, if it says
    waited_s: float
    abandon_after_s: float


def prove(disks: Disks, senders: Senders, trust_disk: bool) -> Proof | None:
    if trust_disk:
        return Proof.OPERATOR if disks.alive <= disks.reported.keys() else None
    version = disks.replica.version
    if any(seen is not None and seen > version for seen in senders.seen.values()):
        return None  # Whatever the disks agree on, a sender has been told of something newer.
    if version == disks.newest.version:
        quorum = _has_quorum(disks)
        if quorum and disks.own.version > NEVER_SAVED:
            return Proof.QUORUM
        if _has_census(disks):
            return Proof.CENSUS
        # An empty disk has forgotten whether it went on without these witnesses, but the senders would know.
        if quorum and senders.waited_s >= ROLL_CALL_S and senders.live and not unproven(senders):
            return Proof.SENDERS
    if senders.waited_s >= senders.abandon_after_s and None not in senders.seen.values():
        return Proof.ABANDONMENT
    return None


def unproven(senders: Senders) -> set[str]:
    """The live streams for which no sender has shown that the replica is current."""
    return {name for name in senders.live if senders.seen.get(name) is None}


def recovered(disks: Disks, proof: Proof) -> Manifest:
    """The newest replica, under an incarnation that no earlier life has used."""
    fence = max(manifest.fence for manifest in disks.manifests)
    exact = proof in (Proof.QUORUM, Proof.CENSUS)
    founding = proof is Proof.OPERATOR and fence == 0
    incarnation = fence + (1 if exact or founding else INCARNATION_LEAP)
    if proof is Proof.OPERATOR:
        return Manifest(incarnation, disks.replica.version)  # Its witnesses are given up for lost.
    return replace(disks.newest, fence=incarnation, version=disks.replica.version, signpost=False)


def _in_force(disks: Disks) -> tuple[Manifest, ...]:
    """The manifests whose witnesses may know more. A life that never got to write may have chosen others."""
    newest = disks.newest
    own_is_later = disks.own.fence > newest.version[0]
    return (newest, disks.own) if own_is_later else (newest,)


def _has_quorum(disks: Disks) -> bool:
    """A witness that has lost its disk has forgotten what it acknowledged, so it has no vote until it is refilled.

    Witnesses that are up are waited for even when a quorum has reported, in case more disks are old than should be.
    """
    awaited = disks.alive - disks.reported.keys()
    if not awaited.isdisjoint(members(disks.newest)):
        return False
    voters = {name for name, manifest in disks.reported.items() if manifest.version > NEVER_SAVED}
    sets = [witnesses for manifest in _in_force(disks) for witnesses in configurations(manifest)]
    return all(has_read_quorum(witnesses, voters) for witnesses in sets)


def _has_census(disks: Disks) -> bool:
    """Neighbours that have never met the home do not show that it is new: the radio may not have found the others."""
    remembered = any(manifest.fence for manifest in disks.manifests)
    witnesses = {name for manifest in _in_force(disks) for name in members(manifest)}
    everyone = witnesses.union(disks.linked)
    return remembered and bool(everyone) and everyone <= disks.reported.keys()
