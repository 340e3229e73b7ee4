"""What a relay makes of its gate's reports."""

import pytest

from airfare.daemon import gatewatch
from airfare.model.gate import GateLink, GateReport, LinkLoad


def report(kbps, delay_ms):
    load = LinkLoad(kbps, kbps < 16_000, 0, 0, 0, stated_kbps=16_000, delay_ms=delay_ms, streams_kbps=kbps)
    return GateReport(links=(GateLink("north", None, load, load),))


@pytest.mark.parametrize(("first_delay_ms", "expected"), [(None, [6, 6, 6, 5, 16]), (0, [6, 16, 16, 5, 16])])
def test_a_learned_limit_outlasts_a_restart_of_the_gate_but_not_the_end_of_its_fade(
    monkeypatch, first_delay_ms, expected
):
    watch, told = gatewatch.GateWatch(), []
    watch.on_limits = lambda limits, _: told.append(limits["north"] / 1000)
    for now, mbps, delay_ms in (0, 6, 0), (3, 16, first_delay_ms), (5, 16, 300), (6, 5, 0), (21, 16, 0):
        with monkeypatch.context() as patched:
            patched.setattr(gatewatch.time, "monotonic", lambda now=now: now)
            watch.hear(report(1000 * mbps, delay_ms))
    assert told == expected
