# `send` stopped another program's stream

**Found by** a tester of the clients.

**How it showed.** One program ran `news`. Another called `send` for a different stream of that name, and gave up while the home was down or paused, or in the backoff after a refusal. The first program's acknowledged stream was stopped for good.

**The cause.** A start with no answer may have been admitted, so `send` stops its name when it is closed. A stop ends whatever has the name.

**The fix.** After a refusal, `send` stops nothing. With no answer, its stop carries the start's `asker`, and the home ends only a stream that this asker began. That holds for a stream in doubt too.
If there is no such stream, the home saves no stop, which would bar the name for ten minutes. It voids the name's number, so that no attempt still on its way is judged.

**The cost.** A home of release 1.0.0 ignores the asker, and cannot be mended (`test_a_send_that_is_given_up_leaves_another_programs_stream_at_a_home_of_either_release[1.0.0]`, an expected failure with a stand-in for that release). If a replica of that release has dropped the asker, a stream whose `ok` was lost is left until it is abandoned.

**The tests.** `test_a_send_that_is_given_up_leaves_another_programs_stream_of_that_name`, `test_a_send_that_is_given_up_after_a_refusal_stops_nothing`, `test_the_stop_of_one_asker_leaves_the_stream_of_another` with the two after it, and `test_it_does_return_if_that_stop_was_only_for_another_askers_stream`.
