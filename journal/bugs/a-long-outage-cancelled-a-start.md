# A start that had waited through a long outage was refused as cancelled

**Found by** a tester who recorded clients' requests.

**How it showed.** A home was off for over ten minutes. A sender that had kept asking was refused as `cancelled`, and gave up.

**The cause.** A start is refused if a stop may have come and been forgotten since it was first sent. A restarted home dated all its earlier forgettings at its start.

**The fix.** It dates them at its last write, which now records the time of day. A clock that has gone back, or a restored disk, gives the old, cautious date. A clock that has jumped ahead can let a retry of over ten minutes pass.

**The cost.** Nine bytes in each write.

**The test.** The one on a long outage in `tests/protocol/test_order_of_requests.py`.
