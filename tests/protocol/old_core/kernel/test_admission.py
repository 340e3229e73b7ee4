from random import Random

from airfare.protocol.constants import ADMIT_LIMIT, MAX_LOAD, REFUSE_LIMIT, RESUME_LIMIT
from airfare.protocol.kernel.admission import Applicant, Seats, Verdict, judge, may_reserve

PROCEED, WAIT, EXPIRING, REFUSE = Verdict


def test_those_that_proceed_fit_and_none_is_refused_for_a_start_or_a_doubtful_seat():
    rng = Random(1)
    for _ in range(1000):
        certain = rng.uniform(0, 0.9)
        total = certain + rng.choice([0, rng.uniform(0, 0.3)])
        seats = Seats(total, rng.uniform(certain, total), certain)
        queue = [Applicant(rng.uniform(0.01, 0.4), rng.random() < 0.7) for _ in range(5)]
        verdicts = list(zip(queue, judge(seats, queue), strict=True))
        taken = sum(each.airtime for each, verdict in verdicts if verdict is PROCEED and each.asking)
        assert not taken or seats.certain + taken <= ADMIT_LIMIT + 1e-9
        assert not taken or seats.total + taken <= RESUME_LIMIT + 1e-9
        assert all(seats.certain + each.airtime > 0.9 for each, verdict in verdicts if verdict is REFUSE)
        assert all(seats.admitted + each.airtime > 0.9 for each, verdict in verdicts if verdict is EXPIRING)


def test_a_start_waits_behind_one_that_asks_but_not_behind_one_that_waits_elsewhere():
    seats = Seats(0.5, 0.5, 0.5)
    assert judge(seats, [Applicant(0.3, asking=True), Applicant(0.3, asking=True)]) == [PROCEED, WAIT]
    assert judge(seats, [Applicant(0.3, asking=False), Applicant(0.3, asking=True)]) == [PROCEED, PROCEED]


def test_a_start_that_does_not_fit_beside_firm_seats_is_refused_and_blocks_nobody():
    assert judge(Seats(0.5, 0.5, 0.5), [Applicant(0.5, True), Applicant(0.1, True)]) == [REFUSE, PROCEED]
    assert judge(Seats(0.5, 0.3, 0.3), [Applicant(0.5, True)]) == [WAIT]
    assert judge(Seats(0.5, 0.5, 0.3), [Applicant(0.5, True)]) == [EXPIRING]


def test_each_limit_may_be_reached():
    assert judge(Seats(0, 0, 0), [Applicant(ADMIT_LIMIT, True)]) == [PROCEED]
    assert judge(Seats(0.5, 0, 0), [Applicant(REFUSE_LIMIT, True)]) == [WAIT]
    assert judge(Seats(0.5, 0.5, 0), [Applicant(REFUSE_LIMIT, True)]) == [EXPIRING]
    assert judge(Seats(RESUME_LIMIT - 0.5, 0, 0), [Applicant(0.5, True)]) == [PROCEED]
    assert may_reserve(0, MAX_LOAD)


def test_a_start_is_not_reserved_in_the_air_of_an_empty_seat():
    assert may_reserve(0.6, 0.3)
    assert not may_reserve(0.7, 0.3)


def test_a_start_that_has_queued_too_long_is_refused_for_the_seats_that_it_missed_even_if_there_is_room_now():
    assert judge(Seats(0.3, 0.3, 0.3), [Applicant(0.3, False, missed=0.4)]) == [REFUSE]
    assert judge(Seats(0.3, 0.3, 0.3), [Applicant(0.3, False, missed=0.3)]) == [PROCEED]
    assert judge(Seats(0.7, 0.3, 0), [Applicant(0.3, False, missed=0.4)]) == [EXPIRING]
    assert judge(Seats(0.7, 0.3, 0), [Applicant(0.3, False, missed=0.3)]) == [WAIT]
    assert judge(Seats(0, 0, 0), [Applicant(0.5, False, missed=REFUSE_LIMIT - 0.5)]) == [PROCEED]


def test_a_start_waits_for_seats_that_are_unseen_and_is_not_refused_for_them():
    assert judge(Seats(0.2, 0.2, 0.2), [Applicant(0.3, True, unseen=0.4)]) == [PROCEED]
    assert judge(Seats(0.2, 0.2, 0.2), [Applicant(0.3, True, unseen=0.5)]) == [WAIT]


def test_a_recovered_stream_is_not_kept_waiting_by_its_own_seat():
    assert judge(Seats(total=0.7, admitted=0.2, certain=0.2), [Applicant(0.5, True, held=0.5)]) == [PROCEED]
