import pytest

from airfare.radio.capacity.probes import GIVE_UP_S, Prober


class Pair:
    def __init__(self, clock_offset_s=5000):
        self.here, self.there, self.clock_offset_s = Prober(), Prober(), clock_offset_s

    def cross(self, now, wait_s):
        """Returns the receipt, which has yet to come back."""
        return self.there.answer(now + wait_s + self.clock_offset_s, self.here.probe(now, nonce=round(now * 10)))


def test_a_wait_is_measured_although_the_clocks_differ():
    pair = Pair()
    pair.here.take(pair.cross(0, 0.002))
    pair.here.take(pair.cross(1, 0.102))
    assert pair.here.read(1.2).delay_s == pytest.approx(0.1)


def test_a_lost_receipt_is_no_lost_probe():
    pair = Pair()
    pair.cross(0, 0)
    pair.here.take(pair.cross(0.2, 0))
    reading = pair.here.read(0.3)
    assert (reading.delivered, reading.lost) == (2, 0)


def test_a_probe_that_is_overtaken_is_lost():
    pair = Pair()
    pair.here.probe(0, nonce=99)
    pair.here.take(pair.cross(0.2, 0))
    assert pair.here.read(0.3).lost == 1


def test_a_probe_that_is_not_answered_is_late_and_counts_as_lost_once_a_later_one_has_arrived():
    prober = Prober()
    prober.probe(0, nonce=1)
    assert prober.read(0.5).delay_s == 0.5
    assert (prober.read(GIVE_UP_S + 0.1).delay_s, prober.read(GIVE_UP_S + 0.1).lost) == (GIVE_UP_S, 0)
    prober.take(Prober().answer(3, prober.probe(3, nonce=2)))
    assert prober.read(3.1).lost == 1


def test_a_replayed_receipt_counts_for_nothing():
    pair = Pair()
    pair.here.take(receipt := pair.cross(0, 0))
    pair.here.read(0.1)
    pair.here.take(receipt)
    assert pair.here.read(0.2).delivered == 0


@pytest.mark.parametrize("clock_offset_s", [0, 10_000])
def test_a_neighbour_whose_clock_starts_again_shows_no_wait(clock_offset_s):
    pair = Pair()
    pair.here.take(pair.cross(0, 0))
    pair.clock_offset_s = clock_offset_s
    pair.here.take(pair.cross(1, 0))
    assert pair.here.read(1.1).delay_s == 0
