"""A running home must not take a copy for its successor's unless something in the copy shows that it is."""

from msgspec.structs import replace

from airfare.protocol.ledger.takeover import is_shown_by
from airfare.protocol.wire.ledgers import Gap, Manifest

OWN = Manifest(2, (2, 5), ("x",), ledger_id=7, voters=("x",))


def gap(since):
    return Gap(since, 99, (1, 1), (1, 1), ())


def test_a_higher_copy_of_an_overlooked_history_is_no_takeover_although_the_home_has_no_gap():
    for incarnation in 4, 16_001:
        stranger = Manifest(incarnation, (incarnation, 1), ("d", "z"), ledger_id=7, voters=("d", "z"))
        assert not is_shown_by(stranger, None, OWN, began_in=2)


def test_an_unread_copy_that_has_the_homes_own_gap_is_one():
    own = replace(OWN, gaps=(gap(2),))
    assert is_shown_by(replace(own, fence=3, version=(3, 1)), None, own, began_in=2)


def test_a_box_that_has_leapt_has_taken_over_only_if_it_had_a_proof():
    by_abandonment = replace(OWN, fence=1002, version=(1002, 1), branches=((1002, 99),))
    assert not is_shown_by(by_abandonment, OWN, OWN, began_in=2)
    assert is_shown_by(replace(by_abandonment, gaps=(gap(1002),)), OWN, OWN, began_in=2)
