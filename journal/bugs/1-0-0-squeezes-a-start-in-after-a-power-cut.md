# In a half-upgraded mesh, a relay of 1.0.0 squeezes a start in after a power cut

**Found by** a tester of the operator's tools, on real processes. It is open.

**How it showed.** Three relays shared a channel that one stream filled. After a power cut, its home booted 3 s later than the others. One of those ran 1.0.0, and admitted a start of a higher priority, which preempted that stream. So it is if all three run 1.0.0. With that relay upgraded, the start is refused.

**Cause.** Release 1.0.0 keeps no air after a restart for streams that have yet to come back. That is by the controls, and was not traced in its code.

**What was tried.** Nothing, since the decision is made by a released program. Upgrading that relay ends it. There is no test, since `make test` does not run the real 1.0.0.
