# A start was refused for a stream that had stopped 21 s before

**Found by** a tester of the core, on real processes.

**How it showed.** A sender could not reach its home for 18 s, and said so in `waited_s`. Its start then had to wait beside a dead relay, and was refused as `full` by an empty link. The promise looks back only 6 s.

**Cause.** A start that had queued for 2.5 s was judged against every seat since it was first sent, up to 30 s back. The checkers count their 6 s from the first attempt, so they passed it.

**Fix.** A vacated seat counts for 2.76 s, which leaves the stop and the refusal nine hops each to travel. The checkers have not been changed.

**Cost.** A start that used to be refused in this way waits instead.

**Test.** `tests/protocol/test_stale_refusals.py`.
