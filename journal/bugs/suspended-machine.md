# A home whose machine had been suspended resumed its sender on a dead path

**Found by** the survey of `60a44b9`.

**How it showed.** In the simulator, a home whose clock stood still for 20 s granted a rate for 0.6 s on a path that its neighbours had long given up.

**Cause.** `time.monotonic` stops while a machine is suspended, so the relay did not see that it had been away.

**Fix** (`radio/base.py`). The relay's clock is `CLOCK_BOOTTIME`, so a suspend is a pause like any other. A hypervisor that stops every clock of its guest still hides one.

**Test.** `tests/daemon/test_suspend.py`. It moves that clock, and does not suspend a machine.
