"""After a power cut, the seat of a stream whose home is slow to boot is kept, whatever else crosses its links."""

import pytest

from airfare_lab.scenario import Control, Crash, Restart
from tests.protocol.meshes import kept_promises, link, mesh, replies, start
from tests.protocol.zones.relays import make_relay


@pytest.mark.parametrize("control", [Control(150, 20), Control(2, 1)])
def test_a_start_along_the_same_links_does_not_count_as_the_stream_that_is_owed_a_seat(control):
    links = [link(ends, channel=n + 2) for n, ends in enumerate(["ha", "ab", "aw", "hv"])]
    power_cut = [Crash(10, relay) for relay in "habc"] + [Restart(11, relay) for relay in "abc"]
    events = start(0, "hc", "admitted"), *power_cut, start(12, "ac", "newcomer", priority=5), Restart(17, "h")
    _, lines = kept_promises(mesh([*links, link("bc", 0.8)], *events, control=control), make_relay=make_relay)
    assert [reply.result for reply in replies(lines)] == ["ok", "refused"]
