import weakref

from airfare.protocol.clock import Alarm, Clock, VitalAlarm
from airfare.protocol.constants import SLICE
from airfare.protocol.worklist import Worklist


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


def test_a_long_worklist_lets_other_alarms_ring_between_its_slices():
    clock, done = Clock(0), []
    work = Worklist(clock, done.append)
    Alarm(clock, lambda: done.append("heartbeat")).within(0)
    work.add(range(2 * SLICE))
    work.discard(SLICE)
    while clock.deadline() < 1:
        clock.now = clock.deadline()
        clock.ring()
    assert done == [*range(SLICE), "heartbeat", *range(SLICE + 1, 2 * SLICE)]


def test_a_slow_step_rings_every_vital_alarm_and_takes_what_is_hurried_first_in_the_next():
    rung = []
    clock = Clock(0, stopwatch=lambda: len(rung))
    work = [Alarm(clock, lambda n=n: rung.append(n)) for n in range(4)]
    for alarm in [*work, VitalAlarm(clock, lambda: rung.append("heartbeat"))]:
        alarm.within(0)
    clock.ring()
    work[3].hurry()
    clock.ring()
    assert rung == [0, "heartbeat", 3]
