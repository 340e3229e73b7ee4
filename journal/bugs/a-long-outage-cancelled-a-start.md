# A start that had waited through a long outage was refused as cancelled

**Found by** a tester who recorded clients' requests.

**How it showed.** A home was off for over ten minutes. A sender that had kept asking was refused as `cancelled`, and gave up.

**The cause.** A start is refused if a stop may have come and been forgotten since it was first sent. A restarted home dated all its earlier forgettings at its start.

**A fix that was undone.** The home dated them by the time of day of its last write. A tester booted a home with its clock an hour slow, and restarted it with the right time. The error passed for an outage, and a late retry undid a confirmed stop, in 2 runs of 2. That is worse than a false refusal, so the bug is open.

**The test.** The expected failure on a long outage in `tests/protocol/test_order_of_requests.py`.
