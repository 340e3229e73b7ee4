# A start that is then refused evicts a stream in a fade

**How it showed.** The outside check used to count pending starts among the streams that outrank a preempted one. Without that excuse, six drawn runs had nine preemptions of streams that fitted, at base loads of 62 to 94%. One lasted 6.5 s.

**The cause.** When a link fades, its guard ranks the seat of a pending start with those of admitted streams. It cannot tell whether the home has said `ok` meanwhile.

**It is open.** No fix has been tried. `airfare audit` does not see it.

**The test.** `tests/protocol/test_pending_starts_in_a_fade.py` is an expected failure.
