"""Safety owes nothing to policy: every promise but `optimum` holds whatever the prices, wants and limits are."""

import pytest

from airfare.model.stream import Result, State
from airfare_lab import chaos, record
from airfare_lab.policies import relays_with
from tests.lab.chaos.lateness import check_promises
from tests.protocol.meshes import kept_promises, link, mesh, rates, replies, start

SILENT = relays_with("silent")


@pytest.mark.parametrize("ends", ["ab", "ac", "cb"], ids=["same link", "same guard", "another guard"])
def test_upper_layers_make_way_for_a_start_although_policy_limits_nobody(ends):
    links = [link(each, 4.5) for each in ("ab", "ac", "cb")]
    scenario = mesh(links, start(1, "ab", "first", "news"), start(20, ends, "second"), duration_s=26)
    _, lines = kept_promises(scenario, make_relay=SILENT)
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.OK]
    assert [rate.kbps for rate in rates(lines, "first")][-2:] == [4000, 2000]
    assert replies(lines)[-1].t < 23
    assert not any(isinstance(line, record.Thin) for line in lines), "nothing is overloaded, so no packet is dropped"


def test_they_make_way_for_a_preempted_stream_that_has_room_again():
    links = [link("ab", 4.5), link("bc", ((0, 40), (10, 0.4), (20, 40)), channel=2)]
    scenario = mesh(links, start(0, "ac", "first"), start(1, "ab", "second", "news"), duration_s=26)
    _, lines = kept_promises(scenario, make_relay=SILENT)
    assert max(rate.kbps for rate in rates(lines, "second")) == 4000
    assert [rate.state for rate in rates(lines, "first")] == [State.ACTIVE, State.PREEMPTED, State.ACTIVE]


@pytest.mark.slow
@pytest.mark.parametrize("policy", ["silent", "random"])
@pytest.mark.parametrize("seed", range(1, 9))
def test_chaos_breaks_no_promise(policy, seed):
    check_promises(chaos.run(seed, policy))
