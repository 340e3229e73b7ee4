# Two chaos runs fail, and are not traced

**How they showed.** Of 600 fresh runs at `fde1957`, two failed, both in good air. In seed 27011636, a ring of ten, a start was admitted at 16.1 s, and base layers then loaded a group to 1.822.
In seed 27012066, a chain of eight, a stream stayed stalled for 2.41 s too long on a whole route.

**Cause and fix.** Neither has been traced, and no fix was tried. Either may be a case of another known issue.

**Test.** `test_a_run_whose_failure_is_not_traced_keeps_its_promise` in `tests/lab/chaos/test_open_failures.py`, which is expected to fail.
