import weakref

from airfare.protocol.clock import Alarm, Clock


def test_cancelled_alarms_let_go_long_before_their_time():
    clock, rung, cancelled = Clock(0), [], []
    Alarm(clock, lambda: rung.append("kept")).within(1)
    for _ in range(2000):
        alarm = Alarm(clock, lambda: rung.append("cancelled"))
        cancelled.append(weakref.ref(alarm.action))
        alarm.within(600)
        alarm.cancel()
    assert sum(action() is not None for action in cancelled) < 300
    clock.now = 700
    clock.ring()
    assert rung == ["kept"]
