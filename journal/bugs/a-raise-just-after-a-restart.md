# A stream was raised into the air of others just after a relay on their path restarted

**Found by** [the check from outside](../independent-check.md), in the run `any-fault`.

**How it showed.** A relay in mid-path was killed, and was back 0.13 s later. Beyond it, another stream was raised while the senders of the streams through that relay still ran, and a link reached 109%.
A directed repeat had 104.5% for about 0.3 s, in 12 of 12 trials. The simulator showed the same, but the audit passes it.

**Cause.** [An earlier fix](a-quick-restart-frees-air-in-use.md) kept a broken stream's reservation until its sender could have heard, but only if it had upper layers. One with only its base layer was cut down to its seat at once.
A seat keeps starts out, but not upper layers.

**Fix.** Any reservation is kept that long (`Transit._orphan_all`).

**Cost.** Beyond a relay that has restarted, the air of those base layers is free up to 1.8 s later.

**Test.** `test_it_is_not_raised_into_their_air_when_a_relay_before_it_restarts_at_once`, in `tests/protocol/test_raises_after_a_restart.py`. It adds up the senders' rates itself, since the audit still does not count a stream whose path has broken.

A tester of the core found a worse form at the same time: a preempted stream resumed into that air, and the link was at 178% for 0.3 s. The same fix ends that (`tests/protocol/test_resumptions_after_a_restart.py`).
