# A start took the air of a stream whose route was withdrawn for a moment

**Found by** a developer reading the code, and by a tester of the fixes for admission.

**How it showed.** A relay restarts, or a link fails for a few seconds, and the routing daemon has no other route. A start beside another link of the route got its `ok` 2 to 3 s after the stream had stalled.
When the route came back, one of the two was preempted for good. The audit passed it, because it took no route for a changed route.

**Cause.** The home closed the old path as soon as the routing daemon left it, and that freed its seats. The new path led nowhere, so it took none.

**Fix.** The session keeps the old path, with seats and no airtime, until the new one has a route or 10.5 s have passed since the stall (`OldPath` in `sessions/session.py`). The audit now counts those seats.

**Cost.** A start that needs that air waits for the seats to lapse, or is refused after about 7 s, as beside any other stalled stream.

**Tests.** `tests/protocol/test_withdrawn_routes.py`.
