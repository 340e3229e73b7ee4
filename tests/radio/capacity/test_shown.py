from airfare.radio.capacity.delivery import Counts, Overload
from airfare.radio.capacity.shown import HOLD_S, SAFE, ShownSpeed


def send(shown, since, seconds, *, is_full=True):
    for tick in range(10 * since, 10 * (since + round(seconds))):
        shown.wants_probes(tick / 10, Counts(100_000 * tick, 0), is_full=is_full)


def overloaded():
    shown = ShownSpeed()
    shown.note(0, Overload(10_000, 0.3, 0), 0)
    return shown


def test_a_shown_speed_rises_only_while_it_limits_someone():
    shown = overloaded()
    send(shown, 0, 60, is_full=False)
    assert shown.kbps == SAFE * 10_000
    send(shown, 60, 30)
    assert shown.kbps > 2 * SAFE * 10_000


def test_a_rise_that_finds_the_limit_is_cut_a_little_and_then_held():
    shown = overloaded()
    send(shown, 0, 20)
    risen_kbps = shown.kbps
    shown.note(20, Overload(4000, 0.97, 19.8), 0)
    send(shown, 20, HOLD_S - 1)
    assert shown.kbps == SAFE * risen_kbps


def test_an_overload_from_before_a_cut_is_not_cut_again():
    shown = overloaded()
    shown.note(0.6, Overload(3000, 0.3, 0.1), 0)
    assert shown.kbps == SAFE * 10_000
