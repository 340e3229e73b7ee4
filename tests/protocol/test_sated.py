"""A home's word that its borrowers are sated breaks no promise, whenever it comes."""

import pytest
from msgspec.structs import replace

from airfare.model.stream import Borrowing, Match, Start
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Crash, Pause, Restart, Resume, Stop
from tests.protocol.meshes import kept_promises, link, mesh, rates, start


class Fickle(Relay):
    """All of its streams borrow, and it changes its word about them three times a second."""

    def request(self, now, ticket, request):
        if isinstance(request, Start):
            request = replace(request, stream=replace(request.stream, port=None, match=Match(borrows=Borrowing.FIRST)))
        super().request(now, ticket, request)

    def poll(self, now):
        self.note_sated(now, frozenset({"s", "t", "unknown"} if int(3 * now) % 2 else ()))
        return super().poll(now)


@pytest.mark.parametrize("relay", "ab")
@pytest.mark.parametrize(("fault", "recovery"), [(Crash, Restart), (Pause, Resume)])
def test_borrowers_that_keep_turning_sated_survive_a_fault_a_fade_and_a_stop(fault, recovery, relay):
    fading = link("ab", mbps=((0, 20), (22, 4), (28, 20)))
    starts = start(1, "ac", ladder="news"), start(1, "ca", "t", ladder="news")
    scenario = mesh([fading, "bc"], *starts, fault(8, relay), recovery(13, relay), Stop(25, "t"), duration_s=45)
    _, lines = kept_promises(scenario, make_relay=Fickle)
    assert rates(lines, "s")[-1].kbps > 0 == rates(lines, "t")[-1].kbps
