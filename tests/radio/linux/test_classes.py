"""The commands for `tc`, against a model of one queue."""

import re

import pytest

from airfare.radio.linux.shaping.classes import LAYERED_QUEUE_BYTES, STREAMS, Classes, Shaper, class_id
from airfare.radio.linux.shaping.lending import Loans
from airfare.radio.settings import LightSettings

FRAMING = 1242 / 1200  # of UDP over IPv4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The queue drains only by what the headers leave over.")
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
