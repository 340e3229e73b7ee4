"""The rules of recovery, row by row."""

import pytest

from airfare.protocol.constants import INCARNATION_LEAP, ROLL_CALL_S
from airfare.protocol.ledger import quorum
from airfare.protocol.ledger.recovery import Disks, Proof, Senders, prove, recovered, unproven
from airfare.protocol.wire import Manifest

XYZ = ("x", "y", "z")
EMPTY = Manifest()
OLD, NEW = Manifest(3, (3, 40), XYZ), Manifest(3, (3, 41), XYZ)
SIGNPOST = Manifest(3, (3, 42), ("v", "x"), signpost=True)
ABANDON_AFTER_S = 300


def disks(own, linked="xyzd", alive="", **reported):
    return Disks(own, reported, set(linked), set(alive))


def senders(waited_s=0, live="", **seen):
    return Senders(set(live), seen, waited_s, ABANDON_AFTER_S)


def test_quorums():
    assert [(quorum.write_quorum(n), quorum.read_quorum(n)) for n in (1, 2, 3)] == [(1, 1), (2, 1), (2, 2)]
    assert [quorum.reached_by_write_quorum(each) for each in ([5], [5, 7], [7, 3, 5])] == [5, 5, 5]
    assert not quorum.has_read_quorum((), {"x"})


CASES = {
    "two of three": (disks(OLD, x=NEW, y=OLD), senders(), Proof.QUORUM),
    "one of two": (disks(Manifest(3, (3, 1), ("x", "y")), x=Manifest(3, (3, 1), ("x", "y"))), senders(), Proof.QUORUM),
    "one of three": (disks(OLD, x=NEW), senders(), None),
    "an empty witness has no vote": (disks(OLD, x=OLD, y=EMPTY), senders(), None),
    "nor has one with only a fence": (disks(OLD, x=OLD, y=Manifest(4)), senders(), None),
    "a witness that is up is awaited": (disks(OLD, alive="xyz", x=OLD, y=OLD), senders(), None),
    "another neighbour is not": (disks(OLD, alive="xyd", x=OLD, y=OLD), senders(), Proof.QUORUM),
    "the former set needs its quorum": (disks(Manifest(3, (3, 50), ("x",), XYZ), x=NEW), senders(), None),
    "and so does the new": (disks(Manifest(3, (3, 50), ("v",), XYZ), x=NEW, y=NEW), senders(), None),
    "and one that a later life chose": (disks(Manifest(4, (3, 40), ("v",)), x=NEW, y=NEW), senders(), None),
    "but not one that was replaced": (disks(Manifest(3, (3, 9), ("v",)), x=NEW, y=NEW), senders(), Proof.QUORUM),
    "a signpost to something newer": (disks(OLD, "xd", x=NEW, v=EMPTY, d=SIGNPOST), senders(), None),
    "an empty home with a quorum": (disks(EMPTY, x=NEW, y=NEW), senders(), None),
    "and all its witnesses": (disks(EMPTY, x=NEW, y=NEW, z=NEW), senders(), None),
    "and all its neighbours": (disks(EMPTY, x=NEW, y=EMPTY, z=EMPTY, d=EMPTY), senders(), Proof.CENSUS),
    "a witness that the radio has not found": (disks(EMPTY, "x", x=NEW), senders(), None),
    "a neighbour that never met it": (disks(EMPTY, "n", n=EMPTY), senders(), None),
    "founded, with a neighbour": (disks(Manifest(1), "n", n=EMPTY), senders(), Proof.CENSUS),
    "founded, and alone": (disks(Manifest(1), ""), senders(), None),
    "a sender has seen more": (disks(OLD, x=OLD, y=OLD), senders(s=(3, 41)), None),
    "a sender has seen as much": (disks(OLD, x=OLD, y=OLD), senders(s=(3, 40), t=None), Proof.QUORUM),
    "senders vouch": (disks(EMPTY, x=NEW, y=NEW), senders(ROLL_CALL_S, "s", s=(3, 41)), Proof.SENDERS),
    "others may yet come": (disks(EMPTY, x=NEW, y=NEW), senders(ROLL_CALL_S - 1, "s", s=(3, 41)), None),
    "one is absent": (disks(EMPTY, x=NEW, y=NEW), senders(ROLL_CALL_S, "st", s=(3, 41)), None),
    "there are none": (disks(EMPTY, x=NEW, y=NEW), senders(ROLL_CALL_S), None),
    "they do not make up for a quorum": (disks(EMPTY, x=NEW), senders(ROLL_CALL_S, "s", s=(3, 41)), None),
    "abandonment": (disks(OLD), senders(ABANDON_AFTER_S, "st", s=(3, 40)), Proof.ABANDONMENT),
    "too soon for it": (disks(OLD), senders(ABANDON_AFTER_S - 1), None),
    "a follower that shows nothing": (disks(OLD), senders(ABANDON_AFTER_S, s=None), None),
    "a follower that has seen more": (disks(OLD), senders(ABANDON_AFTER_S, s=(4, 1)), None),
}


@pytest.mark.parametrize(("found", "heard", "proof"), CASES.values(), ids=CASES)
def test_proof(found, heard, proof):
    assert prove(found, heard, trust_disk=False) is proof


def test_an_operators_word_waits_only_for_neighbours_that_are_up():
    assert prove(disks(OLD, alive="x"), senders(), trust_disk=True) is None
    assert prove(disks(OLD, alive="x", x=EMPTY), senders(s=(9, 9)), trust_disk=True) is Proof.OPERATOR


def test_only_a_version_vouches_for_a_stream():
    assert unproven(senders(live="stu", s=(0, 0), t=None)) == {"t", "u"}


def test_a_new_incarnation_passes_every_fence_and_leaps_unless_the_proof_is_exact():
    found = disks(OLD, x=NEW, y=Manifest(7))
    assert recovered(found, Proof.QUORUM) == recovered(found, Proof.CENSUS) == Manifest(8, (3, 41), XYZ)
    assert recovered(found, Proof.SENDERS) == Manifest(7 + INCARNATION_LEAP, (3, 41), XYZ)
    assert recovered(found, Proof.OPERATOR) == Manifest(7 + INCARNATION_LEAP, (3, 41))
    assert recovered(disks(EMPTY), Proof.OPERATOR) == Manifest(1)
    assert recovered(disks(EMPTY), Proof.ABANDONMENT) == Manifest(INCARNATION_LEAP)


def test_a_signpost_gives_the_witnesses_and_never_the_sessions():
    found = disks(OLD, d=SIGNPOST)
    assert recovered(found, Proof.ABANDONMENT) == Manifest(3 + INCARNATION_LEAP, (3, 40), ("v", "x"))
