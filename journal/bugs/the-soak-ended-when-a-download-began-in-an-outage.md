# The soak ended when a download began in an outage

**Found by** a run of `make soak SEED=16 ARGS="--seconds 480"`, which ended with `No route to host`.

**Cause.** A download begins at 420 s, during an outage. The harness expected a connection to succeed or time out.

**Fix.** It tries again each second, and the seconds without a connection count as silent. The story and the limits are as before.

**Result.** That command now plays seeds 16 to 18 to the end. Seeds 17 and 18 passed. Seed 16 failed: after the outage of 8 s, one film was silent for 14 s, against 7 s unshaped.
That looks like one more doubling of TCP's retransmission timer, since a new connection at the same rooftop ran at once, and an unshaped download was silent for 24 s. No packets were captured to confirm it.
