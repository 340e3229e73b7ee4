"""The commands for `tc`, against a model of one queue."""

import re

from airfare.radio.linux.shaping.classes import CATCH_UP_CHECKS, LAYERED_QUEUE_BYTES, STREAMS, Classes, Shaper, class_id
from airfare.radio.linux.shaping.lending import Loans
from airfare.radio.settings import LightSettings

FRAMING = 1242 / 1200  # of UDP over IPv4


def test_an_obedient_senders_queue_is_short_again_half_a_minute_after_a_cut_behind_a_key_frame():
    classes, number = Classes("mesh0", LightSettings()), STREAMS.start

    def shape(kbps):
        list(classes.change(None, {number: Shaper(kbps, layered=True)}, Loans()))
        commands = "\n".join(each for each in classes.asked() if f"{class_id(number)} " in each)
        return int(re.search(r"htb rate (\d+)", commands)[1]), int(re.search(r"limit (\d+)", commands)[1])

    shape(4000)
    backlog_bytes = 216_000
    for _ in range(30):
        rate_kbps, limit_bytes = shape(500)
        taken_bytes = min(500 * 125 * FRAMING, max(0, limit_bytes + rate_kbps * 125 - backlog_bytes))
        backlog_bytes = max(0, backlog_bytes + taken_bytes - rate_kbps * 125)
        classes.note_backlogs({class_id(number): backlog_bytes})
    assert backlog_bytes <= LAYERED_QUEUE_BYTES


def rates_after_a_cut(overflowing):
    """At each check, for a queue that never drains."""
    classes, number, rates = Classes("mesh0", LightSettings()), STREAMS.start, []
    for kbps in 4000, *[500] * 100:
        list(classes.change(None, {number: Shaper(kbps, layered=True)}, Loans()))
        rates.append(int(re.search(rf"{class_id(number)} htb rate (\d+)", "\n".join(classes.asked()))[1]))
        classes.note_backlogs({class_id(number): 200_000}, [class_id(number)] * overflowing)
    return rates[1:]


def test_a_sender_that_ignores_a_cut_gets_no_more_than_its_grant():
    assert set(rates_after_a_cut(overflowing=True)) == {530}


def test_a_sender_that_keeps_its_queue_long_on_purpose_does_not_catch_up_for_ever():
    rates = rates_after_a_cut(overflowing=False)
    assert max(rates) == 562 and set(rates[CATCH_UP_CHECKS.stop :]) == {530}
