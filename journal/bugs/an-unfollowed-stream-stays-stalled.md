# An admitted stream that fitted stayed stalled after its home's restart

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**How it showed.** A stream that nobody followed loaded its link to 93.5%. It ran until its home restarted, and never again.

**The cause.** It applied for free air as a start does, and starts are admitted only up to 92%.

**The fix.** A stream that may have been admitted already gets free air up to 94.6%, where any preempted stream resumes. That evicts nobody, so it is right [whether or not the start had its `ok`](an-unanswered-start-evicts.md).
Guards could already tell such a stream, since its terms have no `waited_s`. A stream that was ever followed or capped now has its rank at once.

**The cost.** The starts of a 1.0.0 home look the same, and lose their margin for fades. A stream that was never followed [no longer waits for its own seats to lapse](a-recovered-stream-waits-for-its-own-seat.md).

**The tests.** `test_an_admitted_stream_that_only_just_fits_resumes_after_its_homes_restart_although_nobody_follows_it`, and `test_a_stream_that_was_followed_before_the_crash_has_its_rank_again_with_no_follower`.
