"""Losing datagrams in bursts starts no storm of probes and copies, and stalls no stream."""

import pytest

from tests.protocol.transport.bad_air import cell, path, play


@pytest.mark.parametrize("hop_ms", [15, 150])
def test_a_stream_survives_the_loss_of_half_of_all_datagrams(hop_ms):
    assert play(path(4), hop_ms, loss=0.5, seconds=60).stalls_per_min == 0


def test_a_crowded_channel_that_loses_a_third_of_its_datagrams_carries_only_a_few_times_its_heartbeats():
    assert play(cell(5), hop_ms=15, loss=0.3, seconds=10).datagrams_per_s < 10
