"""The life cycles of a neighbour, and lanes over a bad air."""

from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from airfare.protocol.constants import HOP_S, PROBE_S, SILENCE_S, STALL_S
from airfare.protocol.transport.datagram import Header
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.handshake import Handshake, Trust
from airfare.protocol.transport.liveness import PeerState
from airfare.protocol.transport.message import Topic
from airfare.protocol.wire import Page
from tests.protocol.transport.pair import CHANNEL, Pair, met


def test_two_relays_come_to_trust_each_other_and_then_say_nothing():
    pair = Pair()
    assert pair.peer_of("a").handshake.state is Trust.UNKNOWN
    pair.run(2)
    pair.peer_of("a").challenge()
    pair.run(1)
    said = len(pair.sent)
    pair.run(60)
    assert [pair.peer_of(name).handshake.state for name in "ab"] == [Trust.MUTUAL] * 2
    assert len(pair.sent) == said


def test_a_recorded_answer_does_not_bring_back_a_life_that_has_ended():
    pair = met()
    recording = [datagram for _, sender, datagram in pair.sent if sender == "b"]
    pair.start("b")
    pair.run(2)
    for datagram in recording:
        pair.ends["a"].receive(datagram)
    assert (pair.peer_of("a").epoch, pair.ends["a"].listener.restarts) == (pair.ends["b"].epoch, 1)


def test_a_neighbour_that_owes_an_answer_is_late_then_silent_and_is_forgotten_once_its_senders_have_stalled():
    pair = met()
    peer, began = pair.peer_of("a"), pair.clock.now
    pair.delays = lambda sender: []
    peer.expect()
    for until_s, state in (PROBE_S, PeerState.ALIVE), (SILENCE_S, PeerState.LATE), (STALL_S, PeerState.SILENT):
        pair.run(began + until_s - 0.001 - pair.clock.now)
        assert peer.liveness.state is state
    pair.run(0.1)
    assert peer.forgotten
    pair.delays = lambda sender: [0.15]
    pair.run(1)
    assert peer.liveness.state is PeerState.ALIVE


def test_a_neighbour_that_the_radio_finds_is_under_suspicion_until_it_speaks():
    pair = met()
    peer = pair.peer_of("a")
    peer.set_channels(frozenset())
    assert peer.liveness.state is PeerState.SILENT
    peer.set_channels(CHANNEL)
    assert peer.liveness.state is PeerState.LATE
    pair.run(0.31)
    assert peer.liveness.state is PeerState.ALIVE


def test_a_link_that_works_one_way_counts_as_down_at_both_ends_until_it_is_mended():
    pair = met()
    pair.delays = lambda sender: [0.15] if sender == "b" else []
    pair.peer_of("b").expect()
    pair.run(2)
    assert [pair.peer_of(name).alive for name in "ab"] == [False, False]
    pair.delays = lambda sender: [0.15]
    pair.run(1)
    assert [pair.peer_of(name).alive for name in "ab"] == [True, True]


def test_an_overheard_probe_of_a_dead_relay_says_nothing_against_us():
    pair = met()
    dead = pair.ends["a"].peer_named("c")
    dead.set_channels(CHANNEL)
    pair.peer_of("b").expect()
    suspected = []
    for _ in range(100):
        pair.run(0.05)
        suspected.append(not pair.peer_of("b").hears_us)
    assert not dead.alive and not any(suspected)


def test_a_dead_neighbour_is_forgotten_and_stays_so_although_the_radio_keeps_finding_it():
    pair = met()
    peer, forgotten = pair.peer_of("a"), []
    pair.delays = lambda sender: []
    for step in range(20):
        peer.set_channels(CHANNEL if step % 2 else frozenset())
        pair.run(0.6)
        forgotten.append(peer.forgotten)
    assert forgotten == [False] * 3 + [True] * 17


@pytest.mark.parametrize("hop_s", [0.001, 0.15, HOP_S])
def test_timeouts_are_the_promised_ones_on_hops_that_are_fast_enough(hop_s):
    assert met(hop_s).ends["a"].hop_s == HOP_S


@pytest.mark.parametrize("hop_s", [0.25, 0.5, 1.0])
def test_timeouts_follow_a_slow_hop_so_that_an_answer_is_never_late(hop_s):
    pair = met(hop_s)
    peer = pair.peer_of("a")
    assert hop_s <= pair.ends["a"].hop_s <= 1.2 * hop_s
    peer.probe()
    peer.expect()
    for _ in range(50):
        pair.run(hop_s / 10)
        assert not peer.late


def test_one_pause_of_a_neighbour_does_not_stretch_the_timeouts():
    pair = met()
    peer, wakes_at = pair.peer_of("a"), pair.clock.now + 5
    pair.delays = lambda sender: [max(0.15, wakes_at - pair.clock.now) if sender == "a" else 0.15]
    peer.expect()
    for _ in range(100):
        pair.run(0.1)
        assert pair.ends["a"].hop_s == HOP_S


@given(st.integers(0, 2**32), st.floats(0, 0.6))
@settings(max_examples=40, deadline=None, derandomize=True)
def test_a_mirror_ends_equal_to_its_feed_whatever_is_lost_repeated_reordered_or_restarted(seed, loss):
    pair, rng = Pair(), Random(seed)
    pair.delays = lambda sender: [rng.uniform(0, 1) for _ in range(2) if rng.random() > loss**0.5]
    feed = pair.peer_of("a").lane(Topic.LEDGER).feed
    for _ in range(60):
        entry, urgency = Page(rng.randrange(6), 0, rng.randrange(100), False, b""), rng.choice(list(Urgency))
        if rng.random() < 0.3:
            feed.drop(entry.key, urgency)
        else:
            feed.put(entry, urgency)
        if rng.random() < 0.03:
            pair.start("b")
        pair.run(rng.uniform(0, 0.4))
    pair.delays = lambda sender: [0.15]
    pair.run(10)
    assert pair.peer_of("b").lane(Topic.LEDGER).mirror.entries == feed.entries


def test_an_answer_to_a_poll_from_before_the_last_proof_proves_no_epoch():
    """It may be a recording of the neighbour's earlier life, played while the neighbour is down."""
    handshake = Handshake()
    handshake.on_proof(Header(tag=1, counter=1, epoch=7), last_poll=5)
    assert not handshake.is_proof(5) and handshake.is_proof(6)
