# A stream is raised into the air of others just after a relay on their path restarts

**Found by** [the check from outside](independent-check.md), in the run `any-fault`. It is open, and `f82cd07` has it too.

**How it showed.** A relay in mid-path was killed, and was back 0.13 s later. Beyond it, another stream was raised while the senders of the streams through that relay still ran, and a link reached 109%.
A directed repeat had 104.5% for about 0.3 s, in 12 of 12 trials. The simulator shows the same, but the audit passes it.

**Cause.** It is not traced. The next relay seems to free the base layers of the broken streams as soon as it learns of the restart, before their senders have heard.

**What was tried.** Nothing yet.

**Test.** `test_it_is_not_raised_into_their_air_when_a_relay_before_it_restarts_at_once`, in `tests/protocol/test_raises_after_a_restart.py`, is an expected failure.
