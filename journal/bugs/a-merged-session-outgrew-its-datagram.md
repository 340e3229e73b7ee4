# The largest merged session no longer fitted in a datagram

**Found by** a tester of [the fix for many restarts](twelve-restarts.md), by encoding one. It was not shown on real relays.

**How it showed.** A session with 32 layers, the longest names and 12 absent neighbours took up to 1,387 bytes after a merge, and there is room for 1,369.

**Cause.** That fix added two fields to a doubt, and the test of the largest session left them out.

**Fix.** A merged session names at most ten absent neighbours.

**Cost.** With 11 or 12, it now waits as it does with more.

**Test.** `test_and_after_a_merge`, in `tests/protocol/test_limits.py`.
