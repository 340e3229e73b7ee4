# A start was told `conflict` because of one that was then refused

**Found by** a tester of the core, on real processes.

**How it showed.** With no fault, two programs started different streams under one name. The second got `conflict`, and the first was then refused, so no stream of that name ever existed. A cap under the refused start's base layer got `invalid`, and not `unknown`.

**Cause.** A request was compared with any account of its name, even one that was pending or refused.

**Fix.** A refused start is not compared with. A request that is at odds with a pending one waits until that is decided. The first try answered it with `busy`, which made a sender repeat a request that the home can answer in a second.

**Cost.** Such a request waits for as long as the other start does, and then for its own turn. A tester found that toward a dead relay the second of several starts under one name is refused after 12.5 s, and the eighth after 35 s.
That is open: `test_a_start_behind_a_pending_one_of_its_name_is_answered_within_10_s` is an expected failure, beside a test at 15 s.

**Test.** `test_a_start_does_not_conflict_with_one_that_is_then_refused` and the test after it, in `tests/protocol/test_home.py`.
