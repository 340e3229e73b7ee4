"""The arithmetic of lending, with no kernel."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from airfare.model.stream import Borrowing
from airfare.protocol.ports import GroupCost
from airfare.radio.linux.shaping.classes import STREAMS, Classes, Shaper
from airfare.radio.linux.shaping.lending import LONE_START_SHARE, START_S, START_SHARE, Borrower, Lender, Loans, Use

HUNGRY, RESTING = Use(1000, queued=True), Use(0, queued=False)
FIRST, LAST = Borrowing.FIRST, Borrowing.LAST


def borrower(grant_kbps, borrows, spare=0.0, shared=1.0, lendable=0.0, **mbps):
    """`mbps` has what the stream could carry in each of its groups, with all of the airtime."""
    groups = (GroupCost(ord(group), 1 / (1000 * each), spare, shared, lendable) for group, each in mbps.items())
    return Borrower(grant_kbps, borrows, tuple(groups))


def loans(*streams):
    """Each stream is a borrower and its latest use. All have been sending for a while before that."""
    borrowers, uses = ({number: stream[part] for number, stream in enumerate(streams)} for part in (0, 1))
    lender = Lender()
    for second in range(10):
        lender.note(second, dict.fromkeys(borrowers, HUNGRY))
    lender.note(10, uses)
    return list(lender.lend(10, borrowers).streams.values())


def ceilings(*streams):
    return [loan.ceiling_kbps for loan in loans(*streams)]


def test_a_grant_that_is_left_unused_is_lent_as_airtime_and_not_as_bytes():
    far_film, near_download = borrower(4000, FIRST, g=10), borrower(1000, LAST, g=50)
    film, download = ceilings((far_film, RESTING), (near_download, HUNGRY))
    assert download == pytest.approx(1000 + 5 * 4000)
    assert film >= 4000


def test_a_film_that_wants_more_comes_before_any_download():
    film, download = borrower(4000, FIRST, spare=0.2, g=10), borrower(1000, LAST, spare=0.2, g=50)
    assert ceilings((film, HUNGRY), (download, HUNGRY)) == pytest.approx([6000, 1000])


def test_the_film_with_the_lowest_rate_borrows_first():
    poor, rich = borrower(1000, FIRST, spare=0.1, g=10), borrower(4000, FIRST, spare=0.1, g=10)
    assert ceilings((poor, HUNGRY), (rich, HUNGRY)) == pytest.approx([2000, 4000])


def ceilings_each_second(*reports, others=()):
    """Of a lone download on 20 Mbps. A report has its grant, the spare airtime and the lendable airtime."""
    lender = Lender()
    lender.note(0, {0: HUNGRY})
    borrowers = ({0: borrower(kbps, LAST, spare, lendable=lendable, g=20)} for kbps, spare, lendable in reports)
    return [
        round(lender.lend(second, each | dict(others)).streams[0].ceiling_kbps) for second, each in enumerate(borrowers)
    ]


def test_a_household_keeps_its_ceiling_while_its_stream_is_replaced():
    old, new_is_reserved, both_run = (8000, 0.54, 0.94), (8000, 0.24, 0.94), (14_000, 0.24, 0.94)
    old_has_stopped, new = (6000, 0.24, 0.94), (6000, 0.64, 0.94)
    assert ceilings_each_second(old, new_is_reserved, both_run, old_has_stopped, new) == [18_800] * 5


def test_airtime_that_is_reserved_for_others_is_taken_from_a_loan_at_once():
    assert ceilings_each_second((8000, 0.54, 0.94), (8000, 0.24, 0.64)) == [18_800, 12_800]


def test_the_grant_of_a_borrower_whose_report_leaves_the_group_out_does_not_stay_lent():
    alone, beside_it = (8000, 0.54, 0.94), (8000, 0.24, 0.94)
    others = {1: borrower(6000, LAST, **dict.fromkeys("uvwxyz", 10))}
    assert ceilings_each_second(beside_it, beside_it, others=others) == [12_800] * 2
    assert ceilings_each_second(alone, *[beside_it] * 6, others=others)[-1] == 12_800


def test_a_new_household_borrows_what_one_zone_has_reserved_for_it_while_it_waits_for_the_others():
    assert ceilings_each_second(*[(1, 0.54, 0.94)] * 10) == [18_800] * 10


def test_downloads_get_equal_airtime():
    near, far = borrower(1, LAST, spare=0.6, g=50), borrower(1, LAST, spare=0.6, g=10)
    assert ceilings((near, HUNGRY), (far, HUNGRY)) == pytest.approx([15_000, 3000], rel=0.01)


def test_airtime_is_not_lent_from_one_village_to_another():
    resting, elsewhere = borrower(8000, FIRST, t=100, a=20), borrower(1000, LAST, t=100, b=20)
    assert ceilings((resting, RESTING), (elsewhere, HUNGRY))[1] == pytest.approx(1000)


@pytest.mark.parametrize(("shared", "newcomers"), [(1.0, 1), (0.1, 1), (1.0, 4)])
def test_newcomers_start_fast_on_the_airtime_of_other_relays_borrowers_and_then_keep_to_their_grants(shared, newcomers):
    lender, borrowers = Lender(), dict.fromkeys(range(newcomers), borrower(1, FIRST, shared=shared, g=20))
    for now, kbps in (0, LONE_START_SHARE * shared * 20_000 / newcomers), (START_S / 2, None), (START_S, 1):
        lender.note(now, dict.fromkeys(borrowers, HUNGRY))
        assert kbps is None or lender.lend(now, borrowers).streams[0].ceiling_kbps == pytest.approx(kbps)


def test_a_newcomer_starts_faster_where_its_own_relay_has_airtime_to_lend_it_afterwards():
    lender, borrowers = Lender(), {0: borrower(1, FIRST, g=20), 1: borrower(18_000, LAST, g=20)}
    for second in range(10):
        lender.note(second, {1: HUNGRY})
    assert lender.lend(10, borrowers).streams[0].ceiling_kbps == pytest.approx(START_SHARE * 20_000)


def test_a_newcomer_to_a_crowd_starts_at_twice_an_equal_share():
    lender, borrowers = Lender(), dict.fromkeys(range(20), borrower(1, FIRST, g=20))
    for second in range(10):
        lender.note(second, dict.fromkeys(range(1, 20), HUNGRY))
    assert lender.lend(10, borrowers).streams[0].ceiling_kbps == pytest.approx(2 * 20_000 / 20)


def test_a_starved_film_gets_no_second_quick_start():
    lender, borrowers = Lender(), {0: borrower(1, FIRST, g=20)}
    for second in range(10):
        lender.note(second, {0: Use(32, queued=True)})
    assert lender.lend(10, borrowers).streams[0].ceiling_kbps == 1


@pytest.mark.parametrize(("kbps", "least_s", "most_s"), [(125, 0.3, 0.6), (2000, 0.2, 0.3), (8000, 0.15, 0.3)])
def test_a_slow_borrowers_queue_is_short_in_time(kbps, least_s, most_s):
    classes = Classes()
    classes.change({0x4000: Shaper(kbps, False, FIRST, "next")}, [0x4000], Loans())
    limit = classes.tree[0x4000].leaf.bytes
    assert least_s < limit / 125 / kbps < most_s


RATES = st.floats(1, 20_000)
PATHS = st.dictionaries(st.sampled_from("abcd"), st.floats(1, 100), min_size=1)
USES = st.builds(Use, st.just(0.0) | RATES, st.booleans())


@given(st.lists(st.tuples(RATES, st.sampled_from([FIRST, LAST]), PATHS, USES), min_size=1), st.floats(0, 0.9))
def test_no_grant_is_touched_and_no_group_is_lent_more_than_it_has(drawn, spare):
    streams = [(borrower(kbps, borrows, spare, **path), use) for kbps, borrows, path, use in drawn]
    over = dict.fromkeys(map(ord, "abcd"), -spare)
    for (each, use), loan in zip(streams, loans(*streams), strict=True):
        assert loan.ceiling_kbps >= each.grant_kbps
        sent_kbps = loan.ceiling_kbps if use.queued else min(use.kbps, loan.ceiling_kbps)
        for group in each.groups:
            over[group.group] += group.per_kbps * (sent_kbps - each.grant_kbps)
    assert max(over.values()) < 1e-6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/unequal-shares-behind-a-learned-limit.md")
def test_no_offloaded_packet_outsizes_a_downloads_turn_on_a_radio_that_learns():
    classes = Classes()
    classes.change({STREAMS.start: Shaper(2000, False, LAST, "next", 1)}, [STREAMS.start], Loans())
    download = classes.tree[STREAMS.start]
    assert download.leaf.splits_above_bytes < 2 * download.quantum
