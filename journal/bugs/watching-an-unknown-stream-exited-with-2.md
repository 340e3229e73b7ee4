# `airfare stream watch` exited with 2 for an unknown stream

**Found by** a tester of the command line.

**How it showed.** `airfare stream watch typo` exited with 2, which is for bad input or no answer. `cap`, `stop` and `why` exit with 1 when the relay answers `unknown`.

**The cause.** The library raised the same `Rejected` for that answer as for a bad request.

**The fix.** It raises a subclass, and the command prints the answer as the others do, also with `--json`.

**The test.** `test_watching_an_unknown_stream_exits_with_1_as_that_is_the_relays_answer`.
