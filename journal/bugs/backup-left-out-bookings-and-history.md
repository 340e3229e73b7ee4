# The manual's backup left out the bookings and the history

**Found by** the reader who listed the promises.

**How it showed.** The manual said to back up only `/etc/airfare`.

**The cause.** That was written before bookings, the history and `one_disk` existed.

**The fix.** The manual has a table of all that is saved and of its other copies, and the commands for a gateway.

**The test.** None, since only the manual changed.
