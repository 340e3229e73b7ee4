from types import SimpleNamespace

import pytest

from airfare.daemon.batches import LONGEST_GAP_S, Batches


@pytest.fixture
def timers(monkeypatch):
    timers = []
    loop = SimpleNamespace(time=lambda: 0, call_later=lambda *timer: timers.append(timer))
    monkeypatch.setattr("asyncio.get_running_loop", lambda: loop)
    return timers


def test_a_sender_that_asks_one_thing_after_another_never_waits(timers):
    batches = Batches(len)
    for request in range(100):
        batches.add(request)
        wait_s, release = timers.pop()
        assert wait_s == 0
        release()


def test_requests_after_a_crowd_are_taken_together_in_order_after_a_bounded_wait(timers):
    taken = []
    batches = Batches(lambda items: taken.append(items) or 5000)
    batches.add("crowd")
    timers.pop()[1]()
    batches.add("start")
    batches.add("stop")
    ((wait_s, release),) = timers
    release()
    assert (wait_s, taken[1:]) == (LONGEST_GAP_S, [["start", "stop"]])
