# A stream that came back preempted a bystander that fitted

**Found by** a tester of the core, in three ways.

**How it showed.** Three streams each took 40% of a group, and never more than two had a claim to it. The lowest was told `preempted` for about 2 s:

- when one crash stalled the first stream for good, and had the second rerouted into the group;
- when the first was stopped, which let the second back in at a distant group;
- when a link was repaired, and the streams changed places.

**Cause.** The second stream contended at once, while the group still had the first one's claim: in a dead relay's advertisement, or six hops behind its stop. A start has 2.5 s of probation for just this race, but a stream that came back had none.

**Fix.** A stream is on probation while it is stalled or preempted, and for 2.5 s after its path is clear. It takes free air at once, but preempts only after that, or if a capacity has just fallen.

**Tests.** The first two of `tests/protocol/test_bystanders.py`.

**Cost.** A stream that comes back, and must preempt another to do so, takes up to 2.5 s longer. Two saved chaos runs now have a start that waits 22 s, and one no longer has.

**What is left.** Probation does not count for 5 s after a capacity nearby has fallen, since a real overload must end in 2 s. The race remains then, as it does for starts.
