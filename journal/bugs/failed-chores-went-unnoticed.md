# A long task of the relay could fail unnoticed

**Found by** a study of the design.

**How it showed.** No real trigger was found. An error in the task that stops abandoned streams, watches the gate or tidies bookings would have left the relay running without it.

**The cause.** asyncio reports a task's error only when the task is awaited or freed, and the relay kept a reference to each. A `CancelledError` that escapes from a task is never reported.

**The fix.** Every long task starts through `start_task`, which hands any such end to the loop's exception handler. That ends the process with the reason.

**The test.** `tests/test_tasks.py`.
