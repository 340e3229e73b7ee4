# A start that had waited through a long outage was refused as cancelled

**Found by** a tester who recorded clients' requests.

**How it showed.** A home was off for over ten minutes. A sender that had kept asking was refused as `cancelled`, and gave up.

**The cause.** A start is refused if a stop may have come and been forgotten since it was first sent. A restarted home dated all its earlier forgettings at its start.

**A fix that was undone.** The home dated them by the time of day of its last write. A tester booted a home with its clock an hour slow, and restarted it with the right time. The error passed for an outage, and a late retry undid a confirmed stop, in 2 runs of 2. That is worse than a false refusal.

**The fix.** The refusal stays, and says what is true. Its cause is `restarted`, unless this run has itself seen a stop of that name's hash being forgotten. A new cause, `expired`, was tried first. It changes the wire format, and older libraries cannot read it.

**What is left.** The start is refused although it would fit. The library does not begin it anew by itself, since that could undo a stop.

**The tests.** Those on a long outage in `tests/protocol/test_order_of_requests.py`.
