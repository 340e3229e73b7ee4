# A gate ignored the order to stop

**Found by** the survey of `60a44b9`.

**How it showed.** It went on renewing its lease after it was cancelled, and a test hung.

**The cause.** In Python 3.11, `asyncio.wait_for` swallows a cancellation that comes just as its awaitable finishes.

**The fix.** The gate and the enforcer use `asyncio.timeout`, and no `wait_for` is left in what runs on a rooftop. It costs nothing.

**The test.** `test_a_gate_that_is_told_to_stop_just_as_its_relay_answers_does_stop` in `tests/gate/test_gate.py`.
