from ipaddress import ip_address

import pytest

from airfare.radio.capacity.autorate import QUEUE_S
from airfare.radio.linux.kernel import KernelRoute
from airfare.radio.linux.plain.targets import BURST, Panel, Target

VIEWER, ITS_ROUTER = ip_address("10.64.7.2"), ip_address("10.64.7.1")


def target(*, answers=True):
    made = Target(KernelRoute(1, None), VIEWER, ITS_ROUTER, ITS_ROUTER, 0, 0)
    if answers:
        made.hear(0, made.ping(0))
    return made


def delays_s(waits_s, silent=0):
    """The link's delay after each of 30 ticks, if its destinations' pings wait so long."""
    panel, waits, seen = Panel(), {target(): wait_s for wait_s in waits_s}, []
    panel.seat(0, [*waits, *(target(answers=False) for _ in range(silent))])
    for each in waits:
        panel.note_echo(0, each, 0, 0)
    for tick in range(30):
        pinged = panel.next_to_ping()
        assert len(pinged) <= BURST
        for each in waits.keys() & pinged:
            panel.note_echo(tick / 10, each, tick / 10, waits[each])
        seen.append(panel.delay_s(tick / 10))
    return seen


@pytest.mark.parametrize("count", [1, 10, 3000])
def test_a_queue_that_all_destinations_wait_in_is_seen_within_a_second(count):
    assert set(delays_s([0.2] * count)[9:]) == {0.2}


@pytest.mark.parametrize("count", [1, 10, 60])
def test_a_queue_that_one_destination_is_not_behind_does_not_count(count):
    assert set(delays_s([0.2] * count + [0])) == {0}


def test_a_queue_does_not_count_if_most_destinations_are_silent():
    assert set(delays_s([0.2] * 3, silent=3)) == {0}


def test_a_silent_address_is_measured_by_its_router_until_it_answers_itself():
    viewer = target(answers=False)
    for answering, times in (ITS_ROUTER, range(10)), (VIEWER, range(10, 20)):
        for now in times:
            if (to := viewer.ping(now)) in (answering, ITS_ROUTER):
                viewer.hear(now, to)
        assert viewer.usual_address == answering and viewer.answers(times[-1])


def test_a_destination_that_is_first_pinged_through_a_standing_queue_does_not_take_that_for_its_distance():
    assert target().wait_s(0, 0.35, links_delay_s=0.3) == pytest.approx(0.3)
    assert target().wait_s(0, 0.05, links_delay_s=0.3) == 0
    assert target().wait_s(0, 0.35, links_delay_s=None) > QUEUE_S > target().wait_s(0, 0.12, links_delay_s=None)


def readings(left_at):
    """The delay and the carried rate after each echo. A ping is sent every 0.1 s, after one unit of traffic."""
    panel, viewer = Panel(), target()
    panel.seat(0, [viewer])
    for sent_at in (tick / 10 for tick in range(40)):
        panel.note_echo(now := left_at(sent_at), viewer, sent_at, now - sent_at)
        yield panel.delay_s(now), panel.carried_rate(lambda at: 10 * at)


def test_pings_that_have_waited_through_a_silence_show_no_queue():
    assert max(delay_s for delay_s, _ in readings(lambda at: max(at, 2 + at / 10) if at >= 1 else at)) == 0


def test_a_silence_that_begins_while_a_queue_stands_is_not_taken_for_a_low_rate():
    found = readings(lambda at: max(at + 0.06, 2.06 + (at - 1) / 10) if at >= 1 else at + 0.06)
    assert all(rate > 9 for delay_s, rate in list(found)[4:] if delay_s > QUEUE_S)


def test_pings_that_leave_far_apart_show_a_deep_fade_and_its_rate():
    *_, (delay_s, rate) = readings(lambda at: max(at, 1 + 8 * (at - 1)))
    assert delay_s > 1 and rate == pytest.approx(10 / 8)
