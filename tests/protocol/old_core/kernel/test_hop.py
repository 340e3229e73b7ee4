"""The steps of a hop and of a home, one by one. `verify.path` explores them together."""

from airfare.protocol.kernel import hop as kernel
from airfare.protocol.kernel.hop import UNCUT, Hop, HopPhase, HopReport, PathSource, Usage

ALL = HopReport(0, 9)
RESERVED = Hop(reservation=3, promised=3, cut=UNCUT, report=HopReport(5, 3))
IN_USE = Usage(5, 3)


def test_a_new_hop_reserves_nothing_under_a_version_that_upstream_has_not_answered():
    assert kernel.opened(Usage(7, 2)) == Hop(0, 0, UNCUT, HopReport(8, 0))


def test_the_phases():
    empty = kernel.opened(Usage(0, 0))
    hops = empty, kernel.raise_reservation(empty, 1), kernel.cut(RESERVED, 1)
    assert [(hop.phase, hop.kept) for hop in hops] == [
        (HopPhase.EMPTY, 0),
        (HopPhase.RESERVED, 1),
        (HopPhase.CUTTING, 1),
    ]


def test_a_hop_reports_and_promises_what_is_wanted_and_reserved_from_it_on():
    hop = kernel.raise_reservation(kernel.opened(Usage(0, 0)), 3)
    assert kernel.step(hop, Usage(0, 0), HopReport(0, 2), 3) == Hop(3, 2, UNCUT, HopReport(1, 2))
    assert kernel.step(hop, Usage(0, 0), ALL, 9) == Hop(3, 3, UNCUT, HopReport(1, 3))


def test_a_reservation_that_was_never_reported_is_given_back_at_once():
    hop = kernel.raise_reservation(kernel.opened(Usage(0, 0)), 3)
    assert kernel.step(hop, Usage(0, 0), ALL, 1) == Hop(1, 1, UNCUT, HopReport(1, 1))


def test_a_promise_is_kept_until_the_latest_version_is_answered_with_less():
    lowered = kernel.step(RESERVED, IN_USE, ALL, 1)
    assert lowered == Hop(3, 3, UNCUT, HopReport(6, 1))
    assert kernel.step(lowered, Usage(5, 0), ALL, 1) == lowered
    assert kernel.step(lowered, Usage(6, 2), ALL, 1) == Hop(2, 2, UNCUT, HopReport(6, 1))
    assert kernel.step(lowered, Usage(6, 0), ALL, 1) == Hop(1, 1, UNCUT, HopReport(6, 1))


def test_a_cut_is_latched_until_the_promise_has_fallen_to_it():
    cutting = kernel.step(kernel.cut(kernel.cut(RESERVED, 1), 2), IN_USE, ALL, 3)
    assert cutting == Hop(3, 3, 1, HopReport(6, 1))
    assert kernel.step(cutting, Usage(6, 2), ALL, 3).cut == 1
    assert kernel.step(cutting, Usage(6, 1), ALL, 3).cut == UNCUT


def test_a_hop_that_lacks_a_reservation_that_is_counted_on_silences_the_sender():
    restarted = kernel.opened(IN_USE)
    assert kernel.step(restarted, IN_USE, ALL, 3).cut == 0
    assert kernel.step(restarted, Usage(6, 0), ALL, 3).cut == UNCUT


def test_a_hop_answers_the_version_that_it_has_seen_with_its_own_promise():
    assert kernel.usage(RESERVED._replace(promised=2), HopReport(9, 3)) == Usage(9, 2)


def test_a_home_grants_what_is_wanted_and_has_been_reported():
    assert kernel.steer(PathSource(), HopReport(1, 3), 2, now=10, slow_down_s=0.25) == PathSource(2, 2, 0)
    assert kernel.steer(PathSource(2, 2), HopReport(2, 0), 3, now=10, slow_down_s=0.25) == PathSource(2, 2, 0)


def test_a_home_frees_air_only_when_the_sender_has_had_time_to_slow_down():
    def steer(source, wanted, now):
        return kernel.steer(source, ALL, wanted, now, slow_down_s=0.25)

    slowing = steer(PathSource(3, 3), 2, now=10)
    assert slowing == steer(slowing, 2, now=10.2) == PathSource(2, 3, 10.25)
    assert steer(slowing, 2, now=10.25).ceiling == 2
    assert steer(slowing, 1, now=10.125) == PathSource(1, 3, 10.375)
    assert steer(slowing, 4, now=10.125).ceiling == 4
