"""The join of facts, and the receipts that carry them."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from airfare.model.stream import Stream
from airfare.protocol.ledger.book import Receipt
from airfare.protocol.ledger.census import Census
from airfare.protocol.ledger.facts import (
    Claim,
    Copy,
    End,
    Gone,
    Lapse,
    Lineup,
    Member,
    Panel,
    Replica,
    Revision,
    Row,
    Use,
)
from airfare.protocol.ledger.receipts import Notary

small = st.integers(0, 5)
stamps = st.tuples(small, small)
lineups = st.builds(Lineup, small, small, small, st.just(1), st.just((Replica("x", 2),)), st.just(1))
ROW = Row((1, 1), "s", Stream("s", "d", ((1, 1.0),), 0.0), None, 1, (1, 1), Claim((1, 1), 1, True))
rows = st.builds(
    lambda **fields: replace(ROW, **fields),
    id=st.tuples(st.integers(0, 1), small),
    claim=st.builds(Claim, stamps, small, st.booleans()),
    cap=st.tuples(stamps, small),
    revision=st.builds(Revision, stamps),
    changed=stamps,
    lapse=st.builds(Lapse, small, small),
    end=st.sampled_from(End),
    use=st.sampled_from(Use),
)
facts = st.one_of(
    rows,
    st.builds(Panel, st.integers(0, 1), lineups, st.lists(lineups, max_size=2).map(tuple), st.booleans()),
    st.builds(Member, st.sampled_from("xy"), small),
    st.builds(lambda run, first, more: Gone(run, first, first + more), st.integers(0, 1), small, st.integers(0, 2)),
    st.builds(Census, stamps, st.just(()), st.just(()), st.just(())),
)


def copy_of(some):
    copy = Copy(1)
    for fact in some:
        copy.add(fact)
    return copy


@given(st.lists(facts, max_size=25), st.randoms(), st.integers(0, 25))
def test_any_parts_of_two_copies_join_to_the_same_whatever_their_order(some, rng, cut):
    whole, shuffled = copy_of(some), rng.sample(some, len(some))
    joined = copy_of([*copy_of(shuffled[:cut]).facts(), *copy_of(shuffled[cut:]).facts(), *shuffled[:3]])
    assert set(joined.facts()) == set(whole.facts())
    assert not joined.differences(whole.digests) and not whole.differences(joined.digests)


@given(st.lists(facts, max_size=25), st.lists(facts, max_size=5))
def test_the_buckets_whose_digests_differ_have_all_that_the_other_copy_lacks(common, more):
    ahead, behind = copy_of(common + more), copy_of(common)
    for fact in ahead.facts(ahead.differences(behind.digests)):
        behind.add(fact)
    assert set(behind.facts()) == set(ahead.facts())


@given(st.lists(facts, max_size=25))
def test_what_a_copy_hands_to_its_disk_is_just_its_facts(some):
    copy = copy_of(some)
    assert {fact for fact in copy.unsaved.values() if fact} == set(copy.facts())


RECEIPT = Receipt(ROW, Panel(1, Lineup(1, 1, 1, 1, (Replica("x", 2),), 1)))
OLD_KEY, NEW_KEY = bytes(32), bytes(range(32))


def test_a_receipt_is_accepted_under_any_key_of_its_home():
    assert Notary("h", [NEW_KEY, OLD_KEY]).check(Notary("h", [OLD_KEY]).sign(RECEIPT), "s") == RECEIPT


@pytest.mark.parametrize(("home", "key", "name"), [("g", OLD_KEY, "s"), ("h", NEW_KEY, "s"), ("h", OLD_KEY, "t")])
def test_a_receipt_of_another_home_mesh_or_stream_is_ignored(home, key, name):
    assert Notary(home, [key]).check(Notary("h", [OLD_KEY]).sign(RECEIPT), name) is None


@given(st.text(max_size=4), st.integers(0, 150))
def test_a_damaged_receipt_is_ignored(damage, place):
    notary = Notary("h", [OLD_KEY])
    text = notary.sign(RECEIPT)
    assert notary.check(text[:place] + damage + text[place + 1 :], "s") in (None, RECEIPT)
