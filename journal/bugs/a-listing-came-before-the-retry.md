# A listing just after a restart kept a start waiting for minutes

**Found by** chaos run 50016850.

**How it showed.** A home saved a start and crashed before it answered. The air was full afterwards, and the sender's retries got 503 for over two minutes, although they said `unanswered`.

**Cause.** A start that [has been shown is never refused](listed-and-then-refused.md). Somebody asked about the stream while its home was catching up, and that request was handled just before the sender's retry.
An open map does the same. It is also the usual way for such a start to be shown, since the `ok` is sent at the moment that the start could first be listed.

**Fix.** For 1.5 s after a home has recovered a start that it could still withdraw, listings and `why` wait for its sender. The library asks again within 0.4 s.

**Cost.** The first listing after a restart can take 1.5 s longer, if the home has such a start and its sender is not back.

**Still open.** A sender that comes back later than that, after its stream has been listed, still waits for room.

**Tests.** `test_a_look_just_after_the_restart_waits_for_a_sender_that_is_asking_again`, and `test_a_start_that_somebody_asks_about_while_its_home_catches_up_is_answered`, which replays the run.
