# A start took the air of a link that was down for a moment

**Found by** a tester of the fixes for admission.

**How it showed.** A link with a stream went down for 1.4 s. A start on a rival link got its `ok` meanwhile, and the stream was preempted for good when its link came back.

**Cause.** A link with no capacity is in no group, so its seats counted nowhere.

**Fix.** For 11.8 s, a link that has gone down advertises its last capacity (`was_kbps`), and starts on its rivals leave the airtime that its seats took at that capacity.
If its guard falls silent too, the receiver keeps the seats on the link back in the same way.

**Cost.** If the link stays down and its streams have no other route, a start that does not fit beside them is told to ask again for up to 14 s. It cannot be answered in 10 s: the seats are promised for that long, and until they lapse the link may come back or not.
A capacity has a new field, which is sent only in those seconds. Release 1.0.0 neither sends it nor leaves that air.

**Limits.** The audit still gives a link that is down no seats. A receiver whose radio no longer lists the link at all keeps none.

**Tests.** `tests/protocol/test_seats_on_unmeasured_links.py`. The test that allows 10 s is an expected failure.
