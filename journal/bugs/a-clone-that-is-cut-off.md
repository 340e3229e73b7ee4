# A clone stops the streams of an origin that is cut off

This describes release 1.1. The first origin now takes such a stop for an outage, and asks for another stream.

**Found by** a tester of [the fix for clones](cloned-origins-stop-each-others-streams.md). It is open.

**How it showed.** Two machines had one id, name and address. The first one's tunnel to the relay was down for 8 s while the second one's origin started. The first one's viewer got 410 for 30 s.

**Cause.** Streams with our prefix that nobody follows for 3 s are taken for those of our own earlier run.

**Why it is not fixed.** In one history the machine lost its power and has booted again. In the other it lives, cut off, and its copy has just booted. The new origin has the same disk and gets the same listing in both.
In the first it must stop the streams, or their air keeps its own viewers out for five minutes. In the second it must not. The kernel's boot id tells a restart of the program from these two, but not one of them from the other.
The first origin could start its stream again at once, but it cannot tell the clone's stop from an operator's. We keep the power cut, which needs no mistake by the operator.
The stop could carry a cause that tells them apart. But `abandoned` promises that nobody has followed the stream for five minutes, and a new cause could not be read by release 1.0.0, in a client or after a rollback. A further field in the stop, the ledger and the grant could shorten the 30 s. That has not been tried, and the streams would still be stopped.

**Test.** `test_an_origin_does_not_stop_the_streams_of_a_clone_that_is_cut_off_from_the_relay`, in `tests/video/test_streams.py`, is an expected failure.
