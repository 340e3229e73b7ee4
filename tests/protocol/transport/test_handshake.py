"""Which datagrams from before a neighbour's proof are still read."""

from airfare.protocol.transport.datagram import Header
from airfare.protocol.transport.handshake import OVERTAKEN, Handshake

FIRST, SECOND, PROOF = 7, 8, 100  # two epochs, and a counter


def unseen(handshake):
    return [counter for counter in range(PROOF + 1) if not handshake.window.seen(counter)]


def after_proofs(*epochs):
    handshake = Handshake()
    for epoch in epochs:
        handshake.on_proof(Header(0, epoch, PROOF), last_poll=0)
    return handshake


def test_datagrams_that_a_restarted_neighbours_proof_has_overtaken_are_read_unless_they_were_held():
    handshake, held = after_proofs(FIRST), Header(0, SECOND, PROOF - 3)
    handshake.on_other_epoch(held, "message")
    assert handshake.on_proof(Header(0, SECOND, PROOF), last_poll=0) == [(held, "message")]
    assert unseen(handshake) == [each for each in range(PROOF - OVERTAKEN + 1, PROOF) if each != held.counter]


def test_none_is_read_from_the_first_epoch_that_we_verify_since_our_last_run_may_have_read_it():
    assert not unseen(after_proofs(FIRST))


def test_none_is_read_from_an_epoch_that_is_taken_back():
    assert not unseen(after_proofs(FIRST, SECOND, FIRST))
