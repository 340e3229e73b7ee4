"""Which viewers the scout takes for cut off, behind one plain router, in simulated time."""

from ipaddress import ip_address, ip_network
from types import SimpleNamespace

import pytest

from airfare.radio.linux.kernel import KernelRoute
from airfare.radio.linux.plain import scout
from airfare.radio.linux.plain.pings import Echo, Echoer

ROUTER, ANN, BOB = map(ip_address, ("10.0.0.2", "10.64.1.1", "10.64.1.7"))
WAY = KernelRoute(1, ROUTER)
ENTRY = SimpleNamespace(prefix=ip_network("10.64.1.0/24"), is_default=False, all_ways=lambda _: [WAY])


class Tail:
    """Bob's router drops pings. Like Linux, the tail reports a missing route only after 2 s with no such packet."""

    def __init__(self, monkeypatch):
        self.now, self.has_route, self.answering, self.absent = 0.0, True, {ROUTER, ANN}, set()
        self.echoes, self._errors, self._unrouted_at = [], [], 0.0
        asker = SimpleNamespace(send=self._ask, unreachable=lambda: self._take(self._errors))
        monkeypatch.setattr(scout, "Asker", lambda: asker)
        self.scout = scout.Scout(SimpleNamespace(entry=lambda _: ENTRY), SimpleNamespace(send=self._ping), None, None)

    def cut_off_after(self, seconds, *viewers):
        for _ in range(10 * seconds):
            self.now += 0.1
            self.scout.router(self.now, WAY)
            targets = [self.scout.destination(self.now, WAY, ENTRY, each) for each in viewers]
            for echo in self._take(self.echoes):
                self.scout.hear(self.now, echo)
            self.scout.read_errors(self.now)
            for target in self.scout.due(self.now):
                self.scout.ping(self.now, target)
        return {each.address for each in targets if each.is_cut_off(self.now)}

    def _take(self, queue):
        return [queue.pop() for _ in list(queue)]

    def _ping(self, _, to, nonce, passes_relays=False):
        if not (self.has_route or to == ROUTER):
            self._unrouted_at = self.now
        elif to in self.answering - self.absent:
            self.echoes.append(Echo(nonce, Echoer.DESTINATION, to, 0))

    def _ask(self, _, to, nonce):
        if to in self.absent if self.has_route else self.now >= self._unrouted_at + 2:
            self._errors.append((nonce, not self.has_route))


@pytest.fixture
def tail(monkeypatch):
    return Tail(monkeypatch)


@pytest.mark.parametrize("viewers", [{BOB}, {ANN, BOB}])
def test_a_silent_viewer_is_not_cut_off_when_the_first_address_of_its_subnet_is_unplugged(tail, viewers):
    assert not tail.cut_off_after(20, *viewers)
    tail.absent = {ANN}
    assert tail.cut_off_after(60, *viewers) == viewers - {BOB}
    tail.absent = {ANN, BOB}
    assert tail.cut_off_after(15, *viewers) == viewers


@pytest.mark.parametrize("answering", [{ROUTER, ANN}, {ROUTER}], ids=["a stand-in", "no stand-in"])
@pytest.mark.parametrize("is_new", [False, True])
def test_a_viewer_is_cut_off_for_as_long_as_a_router_has_no_route_to_it(tail, answering, is_new):
    tail.answering = answering
    assert not tail.cut_off_after(20, *[BOB] * (not is_new))
    tail.has_route = False
    assert tail.cut_off_after(15, BOB) == {BOB}
    assert all(tail.cut_off_after(1, BOB) for _ in range(90))
    tail.has_route = True
    assert not tail.cut_off_after(15, BOB)


def test_an_echo_that_has_queued_for_seven_seconds_still_measures_the_queue(tail):
    viewer = tail.scout.destination(0, WAY, ENTRY, ANN)
    list(tail.scout.take_losses(7))
    assert tail.scout.hear(7, tail.echoes[0]) == (viewer, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a router spares one error after each pause")
def test_ten_viewers_that_answer_no_ping_are_all_cut_off_within_15_s(monkeypatch):
    class Sparing(Tail):
        def _ask(self, *arguments, **options):
            super()._ask(*arguments, **options)
            self._unrouted_at = self.now

    tail, viewers = Sparing(monkeypatch), {BOB + 256 * number for number in range(10)}
    tail.answering = {ROUTER}
    tail.cut_off_after(20, *viewers)
    tail.has_route = False
    assert tail.cut_off_after(15, *viewers) == viewers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a viewer who answers no ping")
def test_a_viewer_that_has_answered_is_cut_off_when_a_router_drops_its_packets_in_silence(tail):
    tail.cut_off_after(20, ANN)
    tail.answering = {ROUTER}
    assert tail.cut_off_after(60, ANN) == {ANN}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing comes from it whether or not it is reached")
def test_a_viewer_that_has_never_answered_is_cut_off_when_a_router_drops_its_packets_in_silence(tail):
    assert not tail.cut_off_after(20, BOB)
    tail.answering = {ROUTER}
    assert tail.cut_off_after(60, BOB) == {BOB}


def test_a_relay_that_is_late_in_sending_a_ping_does_not_count_that_as_its_round_trip(tail):
    tail.scout._pinger.send = lambda *arguments, **options: tail._ping(*arguments, **options) or 0.2
    viewer = tail.scout.destination(0, WAY, ENTRY, ANN)
    assert tail.scout.hear(0.21, tail.echoes[0]) == (viewer, 0.2)


@pytest.mark.parametrize("has_answered", [False, True])
def test_a_viewer_is_not_absent_if_its_router_rejects_pings_at_once(tail, has_answered):
    tail.answering.add(BOB)
    tail.cut_off_after(20, *[BOB] * has_answered)
    tail.absent = {BOB}
    for _ in range(30):
        tail.cut_off_after(1, BOB)
        assert not tail.scout.absent(tail.now)


def test_a_viewer_is_absent_if_its_router_holds_pings_before_it_gives_up(monkeypatch):
    class Holding(Tail):
        def _ask(self, _, to, nonce):
            held.append((nonce, False))

    held, tail = [], Holding(monkeypatch)
    tail.cut_off_after(20, BOB)
    tail._errors += held
    tail.cut_off_after(1, BOB)
    assert tail.scout.absent(tail.now) == {BOB}
