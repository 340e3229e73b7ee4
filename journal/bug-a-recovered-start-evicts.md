# A recovered stream that nobody followed evicted another

**How it showed.** A home was away for 30 s, and another stream was admitted into the air of one of its streams, whose sender had gone. The recovered stream waited for air, as it may for 300 s.
When the other's relays restarted, it took their seat, and the other was preempted for good.

**Cause.** Recovered streams need not leave [what a restarted relay owes](bug-forgotten-seats.md), since after a power cut it is owed to them.

**Fix.** One that meets a refusal has lost its air, so it applies again as `displaced`, and then leaves what is owed as a start does. That is a new field of its terms, which release 1.0.0 skips.

**Test.** `test_a_recovered_start_whose_sender_has_gone_does_not_evict_a_stream_whose_guard_was_away`.

**Still open.** It can evict if the other's relays restart before it has met the refusal. That is an expected failure. Making every recovered stream leave what is owed should mend it, but would keep streams stalled for up to 12 s after a power cut.

A third reader tried to have a displaced stream pass for the one to which a restarted relay owes its air, so that a start would take the rest. In 17 variants nothing was evicted.
